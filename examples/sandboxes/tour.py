"""Carry unchanged mini-swe-agents in real sandboxes through a save, a crash, a resume elsewhere and a fork.

The first job saves, and is killed with its cluster. The second resumes in a cluster with another address,
token and CA, where a tenth of the sandboxes and then a host are killed. Each sandbox's own files are then
compared with the ledger and the samples. As root, once scripts/test-sandboxes has built the image:

    PATH=$PWD/.tools/sandboxes/bin:$PATH unshare --net --mount \\
        uv run examples/sandboxes/tour.py /var/tmp/tour .tools/sandboxes/mini --count 10

Each agent takes about 300 MiB of memory, and as much of the disk for each snapshot.
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

from rollbook.trainers.sandboxes import Bridge, Criu


def write_script(path, steps, tool_s):
    """What the stub model answers, turn by turn."""
    commands = [f"echo {step} >> log; sleep {tool_s}" for step in range(steps)]
    commands.append("echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT")
    replies = [
        {"text": "Next.", "calls": [{"name": "bash", "arguments": {"command": each}}]} for each in commands
    ]
    path.write_text(json.dumps({"tasks": [{"when": "Count up.", "replies": replies}]}))


@contextmanager
def cluster_at(folder, address):
    """Leaving the block kills every host, as a preemption does."""
    home, stub = folder / address, ["--script", str(folder / "script.json"), "--latency=1", "--latency-p99=3"]
    options = ["--dir", home, "--listen", address, "--tls", "--workers=1", "--archive", folder / "archive"]
    command = [
        Path(sys.executable).with_name("rollbook"),
        "up",
        *options,
        f"--stub-args={shlex.join(stub)}",
        "--json",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
        try:
            if not any("ready" in json.loads(line) for line in up.stdout):
                raise SystemExit("The cluster did not start.")
            yield home
            for host in json.loads((home / "cluster.json").read_text())["hosts"]:
                with suppress(ProcessLookupError):
                    os.killpg(host["pid"], signal.SIGKILL)
        finally:
            up.terminate()


def tour(folder, image, count, steps, tool_s):
    folder.mkdir()
    write_script(folder / "script.json", steps, tool_s)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    try:
        for subnet, expected in (81, -signal.SIGKILL), (82, 0):
            network = Bridge(f"10.{subnet}.0.1/16", f"rb{subnet}")
            with cluster_at(folder, network.address) as cluster:
                words = [
                    Path(__file__).with_name("job.py"),
                    folder,
                    image,
                    str(count),
                    cluster,
                    network.address,
                ]
                if (code := subprocess.run([sys.executable, *words], check=False).returncode) != expected:
                    raise SystemExit(f"The job exited with {code}.")
    finally:
        sandboxes = Criu(folder / "sandboxes", image, network=network)
        for name in sandboxes.sandboxes():
            sandboxes.stop(name)
        for snapshot in sandboxes.snapshots():
            sandboxes.delete(snapshot)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=lambda given: Path(given).resolve(), help="a new one, for all data")
    parser.add_argument("image", help="a root file system with mini-swe-agent in /opt/mini")
    parser.add_argument("--count", type=int, default=100, help="of agents")
    parser.add_argument("--steps", type=int, default=40, help="for each, enough to outlast the slowest start")
    parser.add_argument("--tool-s", type=float, default=5, help="how long each step's command takes")
    tour(**vars(parser.parse_args()))

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from rollbook.drill import record
from tests.support.cluster import running_cluster

ROLLBOOK = (sys.executable, "-m", "rollbook")


def rollbook(*arguments, **environment):
    command = [*ROLLBOOK, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


def survivors(directory):
    """Processes that inherited this TMPDIR."""
    found = []
    for path in Path("/proc").glob("[0-9]*/environ"):
        try:
            if f"TMPDIR={directory}\0".encode() in path.read_bytes():
                found.append(path.with_name("cmdline").read_text())
        except OSError:
            continue
    return found


def test_the_demo_passes_and_leaves_nothing(tmp_path):
    done = rollbook("demo", TMPDIR=str(tmp_path))
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.count(": HELD") == 6
    assert (list(tmp_path.iterdir()), survivors(tmp_path)) == ([], [])


@pytest.mark.parametrize("moment", ["Starting", "Preparing"])
def test_an_interrupted_demo_leaves_nothing(tmp_path, moment):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen([*ROLLBOOK, "demo"], stderr=subprocess.PIPE, text=True, env=environment) as demo:
        next(line for line in demo.stderr if moment in line)
        demo.send_signal(signal.SIGINT)
        said = demo.stderr.read()
    assert demo.returncode == 130
    assert "Traceback" not in said
    assert (list(tmp_path.iterdir()), survivors(tmp_path)) == ([], [])


def test_the_official_sdk_works():
    done = rollbook(
        "drill", "run", "sdk", "--rollouts=30", "--play=2", "--workers=1", "--latency=0.3", "--json"
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert json.loads(done.stdout)["passed"]


def test_the_promises_hold_in_every_dialect():
    small = ["--rollouts=45", "--play=3", "--hold=2", "--workers=1", "--latency=0.2", "--think=0.2"]
    done = rollbook("drill", "run", "dialects", *small, "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    assert json.loads(done.stdout)["passed"]


def test_a_run_over_https_sees_which_worker_an_outside_fault_took(tmp_path):
    with running_cluster(tmp_path / "run", workers=1, options=["--tls"]) as cluster:
        small = ["--rollouts=40", "--first-kb=1", "--last-kb=4", "--play=3", "--latency=0.2", "--think=0.2"]
        where = [f"--config={cluster.dir / 'rollbook.toml'}", f"--out={tmp_path / 'out'}"]
        command = [*ROLLBOOK, "drill", "run", "--outside-faults", *small, *where]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as drill:
            next(line for line in drill.stdout if "Preparing" in line)
            cluster.kill_worker(victim := cluster.workers[0])
            said = drill.stdout.read()
    assert drill.returncode == 0, said
    found = record.load(tmp_path / "out")
    assert {worker for fault in found.faults for worker in fault.killed} == {victim}
    assert all(found.start.at < fault.began < fault.ended < found.end.at for fault in found.faults)


def test_a_record_is_checked_again(real_run):
    done = rollbook("drill", "check", real_run, "--json")
    report = json.loads(done.stdout)
    assert (done.returncode, report["passed"]) == (0, True)
    assert [pause["state"] for pause in report["figures"]["pauses"]] == ["committed", "refused"]


def test_mistakes_are_named(tmp_path):
    (tmp_path / "used").touch()
    assert "There are: steady" in rollbook("drill", "run", "stedy").stderr
    assert "holds no drill record" in rollbook("drill", "check", tmp_path).stderr
    assert "is not empty" in rollbook("drill", "run", "--out", tmp_path).stderr
    assert "ROLLBOOK_TOKEN" in rollbook("drill", "run", "--url", "127.0.0.1:1", ROLLBOOK_TOKEN="").stderr

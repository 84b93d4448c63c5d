"""The job of tour.py: unchanged mini-swe-agents under CRIU, whose work outlives this process and its cluster.

`agent_on` and the `Runner` block are what a trainer would write. The rest makes things happen at set times.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import checker

from rollbook import InSandbox, Rollbook, Runner
from rollbook.trainers.sandboxes import Bridge, Criu, SandboxLost

MINI = """export HOSTED_VLLM_API_BASE=$OPENAI_BASE_URL HOSTED_VLLM_API_KEY=$OPENAI_API_KEY
exec python3 -m minisweagent \
    --model hosted_vllm/policy --config mini.yaml --config model.context_window=131072 \
    --yolo --exit-immediately --task "$TASK" --output history.json"""
SETTINGS = {
    "PYTHONPATH": "/opt/mini",
    "MSWEA_CONFIGURED": "true",
    "MSWEA_COST_TRACKING": "ignore_errors",
    "LITELLM_LOCAL_MODEL_COST_MAP": "True",
}


def agent_on(sandboxes, evidence):
    def judge(read):
        checker.keep_files(read, evidence)
        return 1.0

    return InSandbox(sandboxes, ["sh", "-c", MINI], judge, env=lambda task: SETTINGS | {"TASK": task})


def steps_in(sandboxes, name):
    try:
        return len(sandboxes.read(name, "log").split())
    except (FileNotFoundError, SandboxLost):  # It has yet to take a step, or has just been stopped.
        return 0


def wait_for_a_step(sandboxes, count, but=()):
    """Until so many sandboxes have each taken a step since they were first seen. Returns their names."""
    first, stepped, deadline = {}, set(), time.monotonic() + 120 + 10 * count
    while len(stepped) < count:
        if time.monotonic() > deadline:
            raise SystemExit(f"Only {len(stepped)} of {count} took a step. If some had ended, raise --steps.")
        time.sleep(0.2)
        for name in sandboxes.sandboxes().keys() - stepped - set(but):
            if sandboxes.pid(name):
                steps = steps_in(sandboxes, name)
                stepped.update([name] * (steps > first.setdefault(name, steps)))
    return stepped


def say(what, began):
    print(f"{what} in {time.monotonic() - began:.1f} s", flush=True)


def main(folder, image, count, cluster, address):
    sandboxes = Criu(
        folder / "sandboxes", image, network=Bridge(f"{address}/16", f"rb{address.split('.')[1]}")
    )
    survivors, checkpoint = set(sandboxes.sandboxes()), folder / "checkpoints/step-0"
    agent, began = agent_on(sandboxes, folder / "evidence"), time.monotonic()
    with Runner(
        cluster, agent, checkpoint.parent, snapshots_at_once=2 * len(os.sched_getaffinity(0))
    ) as runner:
        resumed = runner.restore(checkpoint, 0)
        results = {key: runner.start(key, "Count up.") for key in map(str, range(count))}
        names = wait_for_a_step(sandboxes, count, but=survivors)
        say(f"{len(resumed)} of {count} agents were restored, and all took a step", began)
        if not resumed:
            began = time.monotonic()
            runner.save(checkpoint, 0)
            say(f"{len(sandboxes.snapshots())} were saved", began)
            wait_for_a_step(sandboxes, count)  # So that there is work to lose.
            os.kill(os.getpid(), signal.SIGKILL)

        began, dying = time.monotonic(), sorted(names)[::10]
        for name in dying:
            os.kill(sandboxes.pid(name), signal.SIGKILL)
        wait_for_a_step(sandboxes, len(dying), but=names | survivors)
        say(f"{len(dying)} were killed, and took their next step", began)

        began, forks = time.monotonic(), ["fork-a", "fork-b"]
        results |= zip(forks, runner.fork("0", into=forks), strict=True)
        say("One was forked", began)

        victim = json.loads((cluster / "cluster.json").read_text())["hosts"][-1]
        os.killpg(victim["pid"], signal.SIGKILL)
        print(f"Host {victim['name']} was killed", flush=True)

        ended = [each.result() for each in results.values()]
        began_before = {name.partition("--")[0] for name in survivors}
        return checker.report(Rollbook.from_dir(cluster), ended, folder, began_before)


if __name__ == "__main__":
    folder, image, count, cluster, address = sys.argv[1:]
    sys.exit(main(Path(folder), image, int(count), Path(cluster), address))

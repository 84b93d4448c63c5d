"""How long a `Runner`'s last save takes after SIGTERM, and how much a resume then keeps.

    python benchmarks/notice.py

A job runs sandboxes whose snapshots have only a disk, so each must be waited for until it calls the model.
As under a scheduler, a job that outlasts the notice is killed.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from week import cluster

from rollbook import InSandbox, Rollbook, Runner
from rollbook.trainers.sandboxes import Processes

NOTICE_S = 30
AGENT = """
import json, os, time, urllib.request
slow = json.load(open("task.json"))
messages = [{"role": "user", "content": "Go."}]
messages = json.load(open("state.json")) if os.path.exists("state.json") else messages
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
while True:
    body = json.dumps({"model": "stub", "messages": messages, "stub": {"latency_s": 0.5}}).encode()
    request = urllib.request.Request(os.environ["OPENAI_BASE_URL"] + "/chat/completions", body, headers)
    said = json.load(urllib.request.urlopen(request))["choices"][0]["message"]["content"]
    messages += [{"role": "assistant", "content": said}, {"role": "user", "content": "Go on."}]
    json.dump(messages, open("state.json", "w"))
    time.sleep(100 if slow and os.path.exists(slow) else 0.5)
"""
CASES = "the job alone", "its sandboxes too", "long tools", "long tools, in a save"


def runner_in(root: Path) -> Runner:
    agent = InSandbox(Processes(root / "boxes"), ["python3", "-S", "agent.py"], files={"agent.py": AGENT})
    return Runner(root / "cluster", agent, root / "job")


def job(root: Path, sandboxes: int, case: str) -> None:
    """A quarter of the tasks may run long tools, from the first save on."""
    with runner_in(root) as runner:
        for number in range(sandboxes):
            runner.start(str(number), str(root / "slow") if number % 4 == 0 else None)
        while len({call.rollout for call in Rollbook.from_dir(root / "cluster").calls()}) < sandboxes:
            time.sleep(0.5)
        runner.save(root / "job/0", 0)
        if case.startswith("long tools"):
            (root / "slow").touch()
        time.sleep(5)
        print(flush=True)
        if case.endswith("in a save"):
            runner.save(root / "job/0", 0)
        time.sleep(3600)


def measure(root: Path, sandboxes: int, case: str) -> dict[str, object]:
    command = [sys.executable, __file__, "--job", str(root), "--sandboxes", str(sandboxes), "--case", case]
    boxes, book = Processes(root / "boxes"), Rollbook.from_dir(root / "cluster")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.readline()
        time.sleep(1)
        made, began = sum(call.fate == "delivered" for call in book.calls()), time.monotonic()
        for pid in filter(None, map(boxes.pid, boxes.sandboxes() if case == "its sandboxes too" else ())):
            os.killpg(pid, signal.SIGTERM)
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(NOTICE_S)
        took_s = time.monotonic() - began
        process.kill()
    for name in boxes.sandboxes():
        boxes.stop(name)
    with runner_in(root) as runner:
        tasks = runner.restore(root / "job/0", 0)
        kept = [each for each in Rollbook.from_dir(root / "cluster").calls() if each.fate == "delivered"]
    return {"case": case, "s": round(took_s, 1), "tasks": len(tasks), "replies": len(kept), "of": made}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sandboxes", type=int, default=16)
    parser.add_argument("--case", choices=CASES)
    parser.add_argument("--job", type=Path, help=argparse.SUPPRESS)
    given = parser.parse_args()
    if given.job:
        job(given.job, given.sandboxes, given.case)  # It ends only by a signal.
    for case in [given.case] if given.case else CASES:
        with tempfile.TemporaryDirectory() as folder, cluster(Path(folder), ["--hosts", "1"]):
            print(json.dumps(measure(Path(folder), given.sandboxes, case)), flush=True)


if __name__ == "__main__":
    main()

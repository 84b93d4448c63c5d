"""What a start, a save and a restore cost a job on `InSandbox`, with real processes that call the model.

    python benchmarks/sandboxes.py --sandboxes 200 --tool-s 8

The driver is `Processes`, so each snapshot is of a disk, and is taken while its agent waits for a reply.
Every reply takes the stub the same time, and a call's wait is all that it took beyond that. It checks that
each agent's history is its rollout's rows, after the restore too. It needs ports 8400 to 9399.
"""

import argparse
import json
import logging
import statistics
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from week import cluster

from rollbook import InSandbox, Rollbook, Runner
from rollbook.trainers.sandboxes import Processes

MODEL_S, SAVES = 0.5, 3
AGENT = """
import json, os, random, time, urllib.request
task = json.load(open("task.json"))
state = {"messages": [{"role": "user", "content": "Go."}], "calls": []}
state = json.load(open("state.json")) if os.path.exists("state.json") else state
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
stub = {"latency_s": task["model_s"]}
while True:
    body = json.dumps({"model": "stub", "messages": state["messages"], "stub": stub})
    began = time.time()
    reply = json.load(urllib.request.urlopen(urllib.request.Request(url, body.encode(), headers)))
    state["calls"].append(reply["id"])
    with open(task["log"], "a") as log:
        print(json.dumps([task["key"], began, time.time(), state["calls"]]), file=log)
    said = {"role": "assistant", "content": reply["choices"][0]["message"]["content"]}
    state["messages"] += [said, {"role": "user", "content": "Go on."}]
    with open("state.json", "w") as file:
        json.dump(state, file)
    time.sleep(random.uniform(0, 2 * task["tool_s"]))
"""


def measure(root, options):
    def calls(since):
        found = map(json.loads, log.read_text().split("\n")[:-1])
        return [(key, ended - began - MODEL_S, ids) for key, began, ended, ids in found if ended > since]

    @contextmanager
    def timed(phase, *, with_waits=False):
        began, cpu_s = time.time(), time.process_time()
        yield
        line = f"{phase:8} {time.time() - began:7.2f} s, CPU {time.process_time() - cpu_s:6.2f} s"
        if with_waits:
            time.sleep(1)
            waits = sorted(wait for _, wait, _ in calls(began))
            line += f", {len(waits)} waits: median {statistics.median(waits):.3f} s, "
            line += f"p99 {waits[len(waits) * 99 // 100]:.3f} s, longest {waits[-1]:.3f} s"
        print(line, flush=True)

    def start_all(runner):
        """Until each agent has had a reply."""
        began, task = time.time(), {"log": str(log), "model_s": MODEL_S, "tool_s": options.tool_s}
        for key in keys:
            runner.start(key, task | {"key": key})
        while len({key for key, _, _ in calls(began)}) < len(keys):
            time.sleep(0.25)

    keys, log, folder = {str(each) for each in range(options.sandboxes)}, root / "calls", root / "job/0"
    log.touch()
    agent = InSandbox(Processes(root / "boxes"), ["python3", "-S", "agent.py"], files={"agent.py": AGENT})
    with Runner(root / "cluster", agent, root / "job", snapshots_at_once=options.at_once) as runner:
        with timed("start"):
            start_all(runner)
        with timed("no save", with_waits=True):
            time.sleep(options.tool_s)
        for _ in range(SAVES):
            with timed("save", with_waits=True):
                runner.save(folder, 0)
        with timed("close"):
            runner.close()
    resumed = time.time()
    with Runner(root / "cluster", agent, root / "job") as runner:
        with timed("restore"):
            assert runner.restore(folder, 0) == keys
        with timed("resume"):
            start_all(runner)
        histories = {key: ids for key, _, ids in calls(resumed)}
        rows = {row.id: row.parent.id for row in Rollbook.from_dir(root / "cluster").calls()}
    for key, ids in histories.items():
        assert len(ids) > 1 and [rows[each] for each in ids] == [None, *ids[:-1]], key


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sandboxes", type=int, default=200)
    parser.add_argument("--tool-s", type=float, default=8, help="the mean time between an agent's calls")
    parser.add_argument("--at-once", type=int, help="`snapshots_at_once`")
    options = parser.parse_args()
    logging.basicConfig(level=logging.WARNING)
    with tempfile.TemporaryDirectory() as folder, cluster(Path(folder), ["--hosts", "3", "--shards", "6"]):
        measure(Path(folder), options)


if __name__ == "__main__":
    main()

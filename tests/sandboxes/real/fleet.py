"""Memory images through pauses that end for each rollout, with delivery by receipt, and under faults.

Each sandbox is behind an address translator, so no socket speaks for it. For a larger fleet than the test's:

    python -m tests.sandboxes.real.fleet FOLDER COUNT
"""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from rollbook import CheckpointRefused, Rollbook
from rollbook.trainers.sandboxes import under_exec
from tests.sandboxes.real.drivers import driver_of
from tests.sandboxes.real.tour import Tour
from tests.support.cluster import running_cluster

AGENT = """
import json, os, random, sys, time, urllib.request
state = {"messages": [{"role": "user", "content": "Go."}], "calls": []}
tools, left = random.Random(sys.argv[1]), 2
while left:
    body = json.dumps({"model": "stub", "messages": state["messages"]}).encode()
    url, key = os.environ["OPENAI_BASE_URL"] + "/chat/completions", os.environ["OPENAI_API_KEY"]
    request = urllib.request.Request(url, body, {"Authorization": "Bearer " + key})
    with urllib.request.urlopen(request) as answer:
        reply = json.load(answer)
    left -= reply["usage"]["completion_tokens"] > 24  # Only the second cluster's model says so much.
    state["calls"].append(reply["id"])
    state["messages"] += [reply["choices"][0]["message"], {"role": "user", "content": "Go on."}]
    with open("state.new", "w") as file:
        json.dump(state | {"notes": state["calls"]}, file)
    os.rename("state.new", "state.json")
    time.sleep(tools.choice([0, 0.01, float(sys.argv[2])]))
"""


class Fleet(Tour):
    def __init__(self, driver, folder, count):
        super().__init__(driver, folder, None)
        self.live, self.turn_s = [f"r{n}" for n in range(count)], max(0.3, count / 25)

    @contextmanager
    def cluster(self, address, tokens):
        subprocess.run(["ip", "addr", "replace", f"{address}/32", "dev", "lo"], check=True)
        stub = f"--stub-args=--vary --tokens {tokens} --tokens-p99 {tokens} --latency {self.turn_s}"
        options = ["--listen", address, "--tls", "--archive", self.folder / "archive", stub]
        with running_cluster(self.folder / address, workers=1, options=options) as cluster:
            self.book = Rollbook.from_dir(cluster.dir)
            self.book.resume(prefix="step-")
            yield cluster

    def for_all(self, work):
        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(work, self.live))

    def take_a_turn(self):
        had = {name: len(self.calls(name)) for name in self.live}
        self.for_all(lambda name: self.wait_for_reply(name, had[name] + 1))

    def checkpoint(self, name, fault, *, admit):
        """`fault` comes once the first rollout has been let go. Returns the snapshots."""
        faults = [fault]

        def snapshot(rollout):
            if rollout == self.live[len(self.live) // 2] and faults:
                faults.pop()()
            self.driver.snapshot(rollout, f"{name}-{rollout}")
            return f"{name}-{rollout}"

        with self.book.checkpoint(name, on_doubt="keep", wait_saved=True) as attempt:
            attempt.each(snapshot, self.live, at_once=max(1, len(self.live) // 10), admit=admit)
        done = attempt.committed
        print(f"{name}: {len(attempt.snapshots)} snapshots, {done.counts}, {done.stall}", flush=True)
        return attempt.snapshots

    def forget(self, prefix):
        for snapshot in self.driver.snapshots(prefix):
            self.driver.delete(snapshot)

    def run(self):
        driver, dying = self.driver, self.live[-max(1, len(self.live) // 10) :]

        def start(name):
            command, files = under_exec(["python3", "-S", "-c", AGENT, name, str(self.turn_s)])
            driver.start(name, command, self.caller(name), files=files)

        def kill_sandboxes():
            for name in dying:
                os.kill(driver.pid(name), signal.SIGKILL)

        with self.cluster("10.78.0.1", tokens=8) as cluster:
            self.for_all(start)
            self.take_a_turn()
            try:
                self.checkpoint("step-1", cluster.hosts[-1].kill, admit=True)
            except CheckpointRefused as refusal:
                assert refusal.reason == "worker_unreachable"
                print("step-1 was refused, since a host was killed in it", flush=True)
            else:
                raise AssertionError("A pause outlived a host.")
            self.forget("step-1")
            self.take_a_turn()
            self.checkpoint("step-2", lambda: None, admit=False)
            self.forget("step-2")
            self.take_a_turn()
            snapshots = self.checkpoint("step-3", kill_sandboxes, admit=True)
            self.live = [name for name in self.live if name not in dying]
            assert snapshots.keys() == set(self.live)
            rows = list(self.book.checkpoint_calls("step-3"))
            assert not [row for row in rows if row.rollout in dying and row.kind == "held"]
            self.take_a_turn()  # So that there is work to lose.
            originals = dict(zip(self.live, self.for_all(self.calls), strict=True))
            self.for_all(driver.stop)
        with self.cluster("10.78.0.2", tokens=40):
            self.for_all(lambda name: driver.restore(f"{name}-again", snapshots[name], self.caller(name)))
            for name in self.live:
                saved = [row.id for row in rows if row.rollout == name]
                assert saved == originals[name][: len(saved)]
                calls = self.check(f"{name}-again", name, saved)
                assert len(calls) == len(saved) + 2
        held = sum(row.kind == "held" for row in rows)
        print(f"{len(self.live)} rollouts are exact, from {len(rows)} rows of which {held} were held")


if __name__ == "__main__":
    (folder := Path(sys.argv[1])).mkdir()
    with driver_of("criu", folder / "sandboxes") as platform:
        try:
            Fleet(platform, folder, int(sys.argv[2])).run()
        finally:
            for each in platform.sandboxes():
                platform.stop(each)

"""The runner's own work for each task, with agents and sandboxes that cost nothing. It checks every result.

    python benchmarks/tasks.py                     # 400, 4,000 and 40,000 tasks, of both kinds.
    python benchmarks/tasks.py --tasks 4000 --kinds sandbox

No agent calls the model. The cluster is real, with three hosts, and needs ports 8400 to 9399. A phase's CPU
is that of the job's process, and is also given for each of the things that the phase counts.
"""

import argparse
import asyncio
import json
import logging
import tempfile
import time
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

from week import cluster

from rollbook import InSandbox, Runner
from rollbook.trainers import Outcome
from rollbook.trainers.sandboxes import Sandboxes, SandboxLost

GROUP, SOME_GROUPS, FORKS, DEATHS, IDLE_S = 8, 25, 8, 40, 3


class Agents:
    """Each waits until its group is told to end, and its reward is that group's number."""

    def __init__(self):
        self.begun, self.ended, self._ends = [], set(), {}

    async def __call__(self, episode):
        async def snapshot(checkpoint):
            return episode.task

        assert episode.restored in (None, episode.task)
        episode.snapshot, self._loop = snapshot, asyncio.get_running_loop()
        self.begun.append(episode.task)
        if episode.task not in self.ended:
            await self._ends.setdefault(episode.task, asyncio.Event()).wait()
        return Outcome(episode.task, None)

    def end(self, groups):
        self.ended.update(groups)
        self._loop.call_soon_threadsafe(lambda: [self._ends.pop(each).set() for each in groups])


class FreeSandboxes(Sandboxes):
    """Likewise. A sandbox and a snapshot are only their group's number."""

    keeps_memory = True

    def __init__(self):
        self.begun, self.ended, self.boxes, self._images = [], set(), {}, {}

    def start(self, name, command, caller, *, env=None, files=None):
        self.boxes[name] = json.loads(files["task.json"])
        self.begun.append(self.boxes[name])

    def restore(self, name, snapshot, caller):
        self.boxes[name] = self._images[snapshot]
        self.begun.append(self.boxes[name])

    def snapshot(self, name, snapshot):
        self._images[snapshot] = self.number(name)

    def number(self, name):
        if name not in self.boxes:
            raise SandboxLost(name)
        return self.boxes[name]

    def state(self, name):
        return "lost" if name not in self.boxes else 0 if self.boxes[name] in self.ended else "running"

    def read(self, name, path):
        raise FileNotFoundError(path)

    def stop(self, name):
        self.boxes.pop(name, None)

    def delete(self, snapshot):
        self._images.pop(snapshot, None)

    def sandboxes(self, prefix=""):
        return {name: 0 if number in self.ended else "running" for name, number in self.boxes.copy().items()}

    def snapshots(self, prefix=""):
        return list(self._images)

    def end(self, groups):
        self.ended.update(groups)

    def judge(self, exited):
        return Outcome(self.number(exited.name), None)


def until(test):
    while not test():
        time.sleep(0.02)


def measure(root, tasks, kind):
    @contextmanager
    def timed(phase, count):
        began, cpu_s = time.monotonic(), time.process_time()
        yield
        took_s, cpu_s = time.monotonic() - began, time.process_time() - cpu_s
        line = (
            f"{kind:8} {tasks:6} {phase:12} {count:6} {took_s:8.2f} {cpu_s:8.2f} {1000 * cpu_s / count:9.3f}"
        )
        print(line, flush=True)

    def take(groups, count):
        for group in islice(groups, count):
            assert [each.reward for each in group.results] == [group.key] * GROUP, group
            taken.append(group.key)

    def begin(runner, phase, first, agents):
        """One group ends at once, since the others start only while the trainer waits for one."""
        world.begun.clear()
        world.ended.add(first)
        with timed(phase, agents):
            groups = runner.groups(((each, each) for each in numbers), size=GROUP, in_flight=len(numbers))
            take(groups, 1)
            until(lambda: len(world.begun) >= agents)
        return groups

    numbers, taken, folder = range(tasks // GROUP), [], root / "job/0"
    world = Agents() if kind == "async" else FreeSandboxes()
    agent = world if kind == "async" else InSandbox(world, ["true"], world.judge)
    with Runner(root / "cluster", agent, root / "job") as runner:
        runner.restore(folder, 0)
        groups = begin(runner, "start", 0, tasks)
        with timed("idle second", IDLE_S):
            time.sleep(IDLE_S)
        for phase in "first save", "save":
            with timed(phase, tasks):
                runner.save(folder, 0)
        with timed("fork", FORKS):
            for number in range(FORKS):
                runner.fork(f"1/{number}", [f"fork-{number}"])
        with timed("release one", FORKS):
            for number in range(FORKS):
                runner.release([f"fork-{number}"])
        if kind == "sandbox":
            with timed("rewind", DEATHS):
                back = len(world.begun) + DEATHS
                for name in list(world.boxes)[-DEATHS:]:
                    world.stop(name)
                    time.sleep(0.05)
                until(lambda: len(world.begun) >= back)
        with timed("next group", SOME_GROUPS):  # The newest, so that all the others are passed over.
            world.end(numbers[-SOME_GROUPS:])
            take(groups, SOME_GROUPS)
            runner.release([])
        runner.save(folder, 0)
        with timed("close", tasks):
            runner.close()
    left = [each for each in numbers if each not in taken]
    world = Agents() if kind == "async" else world
    with Runner(root / "cluster", world if kind == "async" else agent, root / "job") as runner:
        with timed("restore", tasks):
            assert len(runner.restore(folder, 0)) >= GROUP * len(left)
        groups = begin(runner, "resume", left[0], GROUP * len(left))
        ending, stopped = left[1 : len(left) // 2], left[len(left) // 2 :]
        with timed("result", GROUP * len(ending)):
            world.end(ending)
            take(groups, len(ending))
            runner.release([])
        with timed("release", GROUP * len(stopped)):
            runner.release(f"{number}/{member}" for number in stopped for member in range(GROUP))
        runner.stop_saving()
    assert sorted(taken + stopped) == list(numbers)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tasks", type=int, nargs="+", default=[400, 4000, 40000], help="400 or more")
    parser.add_argument("--kinds", nargs="+", choices=["async", "sandbox"], default=["async", "sandbox"])
    options = parser.parse_args()
    logging.basicConfig(level=logging.WARNING)
    logging.getLogger("rollbook.trainers.tasks").setLevel(logging.ERROR)  # It tells of each rewind.
    print("kind      tasks phase         count   took s    CPU s   each ms")
    for kind in options.kinds:
        for tasks in options.tasks:
            shape = ["--hosts", "3", "--shards", "6"]
            with tempfile.TemporaryDirectory() as folder, cluster(Path(folder), shape):
                measure(Path(folder), tasks, kind)


if __name__ == "__main__":
    main()

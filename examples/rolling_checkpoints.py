"""Rolling checkpoints of real agent processes, by a trainer that gets killed, against the stub model.

    uv run rollbook up --dir run                                # In another terminal.
    uv run examples/rolling_checkpoints.py run work --crash     # Dies of SIGKILL in its third roll.
    uv run examples/rolling_checkpoints.py run work             # Restores the second, and finishes.

Give the second run a new cluster in place of `run`, and it goes on from the archive under `work`.

Each agent is shell_agent.py in a directory of its own. A snapshot freezes it and copies that directory, and
every other one drops its connection. In place of training, each sample is compared with its agent's files.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from uuid import uuid4

from rollbook import AsyncRollbook, RequestRejected, stub

AGENT = Path(__file__).with_name("shell_agent.py")
SNAPSHOT_S = 0.1
"""A real one takes longer than a copy. Replies that become ready meanwhile are held."""
NOTE = {"name": "note", "parameters": {"type": "object", "properties": {"text": {"type": "string"}}}}


@dataclass
class State:
    """What a checkpoint saves of the trainer. A real one would add its weights."""

    waiting: list[int]
    """The tasks that have yet to start."""
    running: dict[str, int] = field(default_factory=dict)
    """The task of each rollout, from its start until its ending has been read."""
    learned: list[int] = field(default_factory=list)
    cursor: str | None = None


class Sandbox:
    def __init__(self, directory: Path, base_url: str, key: str):
        self.directory = directory
        environment = os.environ | {"OPENAI_BASE_URL": base_url, "OPENAI_API_KEY": key}
        command = [sys.executable, "-IS", AGENT, str(os.getpid())]
        self.process = subprocess.Popen(command, cwd=directory, env=environment, process_group=0)

    def copy_to(self, snapshot: Path, *, drop: bool):
        try:
            with contextlib.suppress(ChildProcessError):  # It has exited, so its files are still.
                self.process.send_signal(signal.SIGUSR1 if drop else signal.SIGSTOP)
                os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.signal_all(signal.SIGSTOP)  # Its tool comes second, or it could never finish starting one.
            shutil.copytree(self.directory, snapshot)
            time.sleep(SNAPSHOT_S)
        finally:
            self.signal_all(signal.SIGCONT)

    def signal_all(self, number):
        if self.process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)


class Trainer:
    def __init__(self, cluster: Path, work: Path, agents: int, at_once: int, latency: float, crash: bool):
        self.book = AsyncRollbook.from_dir(cluster)
        self.work, self.archive = work.absolute(), work.absolute() / "archive"
        self.archive.mkdir(parents=True, exist_ok=True)
        self.agents, self.at_once, self.latency_s, self.crash = agents, at_once, latency, crash
        self.state = State(waiting=list(range(2 * agents)))
        self.sandboxes: dict[str, Sandbox] = {}
        self.has_learned = asyncio.Event()
        self.drops = itertools.cycle([True, False])

    async def run(self):
        async with asyncio.TaskGroup() as self.jobs:
            await self.resume()
            rolling = self.jobs.create_task(self.keep_rolling())
            await self.learn()
            self.has_learned.set()
            if not self.crash:
                rolling.cancel()
        assert sorted(self.state.learned) == list(range(2 * self.agents))
        print(f"learned from {len(self.state.learned)} tasks, and every sample matched its agent's files")

    async def keep_rolling(self):
        await self.has_learned.wait()
        await self.roll()
        while True:
            await asyncio.sleep(self.latency_s)
            await self.roll(crash=self.crash)

    async def roll(self, crash=False):
        def snapshot(rollout):
            path = self.work / "snapshots" / uuid4().hex  # Each try has its own, and only one counts.
            self.sandboxes[rollout].copy_to(path, drop=next(self.drops))
            if crash:
                die()  # With rollouts held and sandboxes frozen.
            return path.name

        async with self.book.rolling(f"roll-{uuid4().hex[:8]}") as roll:
            # After the opening and before the first hold. Then the trainer knows every rollout that is
            # inside the checkpoint, and has learned from none that a restore would bring back to life.
            roll.metadata = asdict(self.state)  # A copy, since the run goes on.
            await roll.each(snapshot, at_once=self.at_once)
            if crash:
                die()
        await self.book.save(roll.name, self.archive)  # With the cluster's own archive, use `wait_saved`.
        print(
            f"{roll.name}: {roll.committed.progress}, {roll.committed.counts.held} replies held", flush=True
        )

    async def resume(self):
        """The old agents have exited with their trainer, and the timeline in their URLs would stop them."""
        resumed = await self.book.resume(self.archive, prefix="roll-")
        self.timeline, saved = resumed.timeline, resumed.checkpoint
        if not saved:
            return
        self.state = state = State(**saved.metadata)
        listed = {each.rollout async for each in self.book.checkpoint_rollouts(saved.name)}
        ended = {each.rollout for each in await self.unread_endings()}
        for rollout in state.running.keys() - ended:  # One that is not listed had made no call.
            self.launch(rollout, saved.snapshots[rollout] if rollout in listed else None)
        print(f"restored {saved.name} from the {resumed.source}, and {len(listed)} agents", flush=True)

    async def unread_endings(self):
        try:
            return await self.book.endings(self.state.cursor, timeline=self.timeline)
        except RequestRejected as error:
            if error.code != "invalid_cursor":
                raise
        self.state.cursor = None  # The checkpoint was loaded from an archive, by this run or an earlier one.
        return await self.book.endings(timeline=self.timeline)

    async def learn(self):
        state = self.state
        self.start_more()
        if not state.running:
            return
        async for ended in self.book.follow(state.cursor, timeline=self.timeline):
            # The cursor moves with the rest of the state, with no await between them.
            state.cursor = ended.cursor
            if (task := state.running.pop(ended.rollout, None)) is None:
                continue
            if ended.state == "finished":
                compare(ended.samples, Path(ended.metadata["files"]))
                state.learned.append(task)
            else:  # It had no snapshot in the checkpoint that was restored.
                state.waiting.append(task)
            self.has_learned.set()
            self.start_more()
            if not state.running:
                break

    def start_more(self):
        while self.state.waiting and len(self.state.running) < self.agents:
            task = self.state.waiting.pop(0)
            self.state.running[rollout := f"task-{task}.{uuid4().hex[:8]}"] = task
            self.launch(rollout, None)

    def launch(self, rollout, snapshot):
        directory = self.work / "sandboxes" / uuid4().hex
        if snapshot:
            shutil.copytree(self.work / "snapshots" / snapshot, directory)
        else:
            directory.mkdir(parents=True)
            (directory / "state.json").write_text(json.dumps(self.new_agent(self.state.running[rollout])))
        base_url = self.book.base_url(rollout, timeline=self.timeline)
        self.sandboxes[rollout] = Sandbox(directory, base_url, self.book.key(rollout))
        self.jobs.create_task(self.finish(rollout))

    def new_agent(self, task):
        """The stub is told to give equal requests different replies, so that a wrong one would show."""
        request = {
            "model": "stub",
            "messages": [{"role": "user", "content": f"Take notes on bug {task}."}],
            "tools": [{"type": "function", "function": NOTE}],
            "stub": {"vary": True, "tool_calls": 1, "latency_s": self.latency_s},
        }
        return {"request": request, "turns": 3 + task * 3 % 8, "calls": []}

    async def finish(self, rollout):
        sandbox = self.sandboxes[rollout]
        while sandbox.process.poll() is None:
            await asyncio.sleep(0.05)
        if sandbox.process.returncode:
            raise RuntimeError(f"The agent of {rollout} exited with {sandbox.process.returncode}.")
        calls = json.loads((sandbox.directory / "state.json").read_text())["calls"]
        metadata = {"files": str(sandbox.directory)}
        await self.book.finish(rollout, last_call=calls[-1], used=calls, one_agent=True, metadata=metadata)


def compare(samples, files: Path):
    """The sample trains on each reply that the agent read and acted on, token for token, and on no other."""
    agent = json.loads((files / "state.json").read_text())
    messages, tokens, mask = agent["request"]["messages"], [], []
    replies = [(at, each) for at, each in enumerate(messages) if each["role"] == "assistant"]
    for at, reply in replies:
        made = stub.generate(agent["request"] | {"messages": messages[:at]}, seed=0, draw=stub.draw_of(reply))
        mask += [0] * (len(made.prompt_token_ids) - len(tokens)) + [1] * len(made.token_ids)
        tokens = made.prompt_token_ids + made.token_ids
    (sample,) = samples
    assert (sample.calls, sample.token_ids.tolist(), sample.loss_mask.tolist()) == (
        agent["calls"],
        tokens,
        mask,
    )
    notes = dict.fromkeys((files / "notes.txt").read_text().splitlines())  # A tool may have run twice.
    assert [*notes] == [*dict.fromkeys(r["tool_calls"][0]["function"]["arguments"] for _, r in replies[:-1])]


def die():
    print("crashing\n", end="", flush=True)  # In one write, since several threads may get here.
    os.kill(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cluster", type=Path, help="the directory given to `rollbook up --dir`")
    parser.add_argument("work", type=Path, help="for the sandboxes, their snapshots and the archive")
    parser.add_argument(
        "--agents", type=int, default=8, metavar="N", help="alive at once, for twice as many tasks"
    )
    parser.add_argument("--at-once", type=int, default=4, metavar="N", help="snapshots")
    parser.add_argument("--latency", type=float, default=0.3, metavar="SECONDS", help="of each reply")
    parser.add_argument("--crash", action="store_true")
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])  # Agents inherit this, until they are ready.
    asyncio.run(Trainer(**vars(parser.parse_args())).run())

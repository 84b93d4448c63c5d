"""A whole training loop that survives being killed, against the stub model.

    uv run rollbook up --dir run                              # In another terminal.
    uv run examples/training_loop.py run --crash-in-step 2    # Dies of SIGKILL, with calls under way.
    uv run examples/training_loop.py run                      # Restores the last checkpoint, and finishes.

If the cluster has an `--archive`, the second run may be on a new one, given the same `snapshots` folder.

Its last line is the same as that of a run that never crashed, even with `--fail-snapshots 2`. The agent's
tool, the reward and the weights are toys. Every use of rollbook is what a real trainer would write.
"""

import argparse
import asyncio
import hashlib
import json
import os
import signal
from dataclasses import asdict, dataclass, field
from pathlib import Path

import numpy as np
from openai import AsyncOpenAI

from rollbook import AsyncRollbook, CheckpointRefused, NotSaved, RequestRejected

STEPS, GROUPS, GROUP_SIZE, TURNS = 3, 2, 4, 4


@dataclass
class State:
    """What a checkpoint saves of the trainer."""

    step: int = 1
    weights: float = 0.0
    cursor: str | None = None
    """After the last rollout that the weights have learned from."""
    tasks: dict[str, dict] = field(default_factory=dict)
    """Of this step's rollouts, by id. rollbook hears of one only at its first call."""
    digest: str = ""
    """Of every sample trained on, to compare runs by."""


class Trainer:
    def __init__(self, directory: Path, crash_in_step: int | None, fail_snapshots: int, keep_all: bool):
        self.book = AsyncRollbook.from_dir(directory)
        self.snapshots = directory / "snapshots"
        self.crash_in_step = crash_in_step
        self.fail_snapshots = fail_snapshots
        self.keep_all = keep_all
        self.state = State()
        self.agents = {}
        """By rollout. In a real run, each is a sandbox."""
        self.timeline = 1
        self.progress = asyncio.Condition()

    async def run(self):
        await self.resume()
        state = self.state
        while state.step <= STEPS:
            await self.book.set_weights(state.step)
            async with asyncio.TaskGroup() as self.jobs:
                for rollout in self.agents:  # Those that were restored.
                    self.jobs.create_task(self.run_agent(rollout))
                for rollout, task in ({} if state.tasks else new_tasks(state)).items():
                    self.start(rollout, task)
                self.jobs.create_task(self.checkpoint_halfway())
                ended = await self.collect()
            learn(state, ended)
            self.agents = {}
            if not self.keep_all:  # A restore from before this step brings them back, with the cursor.
                await self.book.delete_rollouts([each.rollout for each in ended])
        print(f"weights {state.weights:.9f}, samples {state.digest[:16]}")

    async def resume(self):
        # The cluster knows which checkpoint committed. A snapshot on disk may be that of one that did not.
        resumed = await self.book.resume(prefix="step-")  # An operator's has nothing of the trainer's.
        self.timeline, last = resumed.timeline, resumed.checkpoint
        self.archived = (await self.book.status()).archive is not None
        if not last:
            return
        saved = json.loads((self.snapshots / last.metadata["snapshot"]).read_text())
        self.state = State(**saved["trainer"])
        # The restore has cancelled those without a snapshot. One that had made no call starts again.
        listed = {each.rollout async for each in self.book.checkpoint_rollouts(last.name)}
        ended = {each.rollout for each in await self.unread_endings()}
        self.agents = {
            rollout: saved["agents"][rollout] if rollout in listed else new_agent(task)
            for rollout, task in self.state.tasks.items()
            if rollout not in ended
        }
        print(f"restored {last.name} as timeline {self.timeline}")

    async def unread_endings(self):
        try:
            return await self.book.endings(self.state.cursor, timeline=self.timeline)
        except RequestRejected as error:
            if error.code != "invalid_cursor":
                raise
        self.state.cursor = None  # The checkpoint was loaded from an archive.
        return await self.book.endings(timeline=self.timeline)

    async def checkpoint(self, name):
        self.snapshots.mkdir(exist_ok=True)
        async with self.book.checkpoint(name, on_doubt="keep", wait_saved=self.archived) as attempt:
            # No reply reaches any agent inside this block, so the snapshots and the ledger agree.
            agents = dict(list(self.agents.items())[self.fail_snapshots :])
            attempt.without = [rollout for rollout in self.state.tasks if rollout not in agents]
            attempt.metadata = {"snapshot": f"{name}.json"}
            with open(self.snapshots / f"{name}.json", "w") as file:
                json.dump({"trainer": asdict(self.state), "agents": agents}, file)
                file.flush()
                os.fsync(file.fileno())
            await asyncio.sleep(0.2)  # Snapshots take a while. Replies that become ready meanwhile are held.
        counts = attempt.committed.counts
        print(f"checkpoint {name}: {counts.delivered} calls delivered, {counts.held} held", flush=True)
        if not self.keep_all:
            for old in await self.book.keep_last(2, prefix="step-"):
                if old.state == "deleted":
                    (self.snapshots / f"{old.name}.json").unlink(missing_ok=True)

    async def checkpoint_halfway(self):
        await self.turns_taken(0.4)
        for _ in range(3):
            try:
                # A committed name cannot be prepared again, and a restored run repeats its step.
                await self.checkpoint(f"step-{self.state.step}.{self.timeline}")
            except (CheckpointRefused, NotSaved) as failure:
                print(failure)  # The run goes on, and the checkpoint before this one is still good.
                if failure.checkpoint.reason == "worker_unreachable":
                    continue  # The lost worker no longer counts.
            break
        if self.state.step == self.crash_in_step:
            await self.turns_taken(0.9)
            print("crashing", flush=True)
            os.kill(os.getpid(), signal.SIGKILL)

    async def turns_taken(self, fraction):
        def enough():
            return sum(TURNS - len(agent["calls"]) for agent in self.agents.values()) <= left

        left = (1 - fraction) * GROUPS * GROUP_SIZE * TURNS
        async with self.progress:
            await self.progress.wait_for(enough)

    def start(self, rollout, task):
        self.state.tasks[rollout], self.agents[rollout] = task, new_agent(task)
        self.jobs.create_task(self.run_agent(rollout))

    async def run_agent(self, rollout):
        """A restored agent just carries on. If its last reply was held, asking again replays that reply."""
        task, agent = self.state.tasks[rollout], self.agents[rollout]
        # The timeline stops an agent that outlives a restore. Omit it for a memory image, whose URL stays.
        base_url = self.book.base_url(rollout, timeline=self.timeline)
        async with AsyncOpenAI(base_url=base_url, api_key=self.book.key(rollout)) as model:
            while len(agent["calls"]) < TURNS:
                reply = await model.chat.completions.create(
                    model="stub", messages=agent["messages"], seed=task["seed"]
                )
                text = reply.choices[0].message.content
                result = f"{text.count('a')} tests pass."
                agent["messages"] += [
                    {"role": "assistant", "content": text},
                    {"role": "user", "content": result},
                ]
                agent["calls"].append(reply.id)
                agent["reward"] = text.count("a") / len(text)
                async with self.progress:
                    self.progress.notify_all()
        calls, metadata = agent["calls"], {"group": task["group"], "reward": agent["reward"]}
        await self.book.finish(rollout, last_call=calls[-1], used=calls, one_agent=True, metadata=metadata)

    async def collect(self):
        ended = []
        async for each in self.book.follow(self.state.cursor, timeline=self.timeline):
            if each.rollout not in self.state.tasks:  # With no cursor, earlier steps' come again.
                continue
            ended.append(each)
            # Its group needs another try, unless the restored checkpoint has that already.
            if each.state == "cancelled" and (again := f"{each.rollout}.again") not in self.state.tasks:
                print(f"{each.rollout} starts again", flush=True)
                self.start(again, self.state.tasks[each.rollout])
            if len(ended) == len(self.state.tasks):
                break
        return ended


def new_agent(task):
    return {"calls": [], "messages": [{"role": "user", "content": task["prompt"]}]}


def new_tasks(state):
    """The rollouts of a group share a task. The weights steer the stub through its seed."""
    return {
        f"step{state.step}-task{group}-try{member}": {
            "group": group,
            "seed": round(state.weights * 1e9) + member,
            "prompt": f"Fix bug {state.step}.{group}.",
        }
        for group in range(GROUPS)
        for member in range(GROUP_SIZE)
    }


def learn(state, ended):
    """One policy-gradient step, with each rollout's advantage taken over its group."""
    batch = [each for each in ended if each.state == "finished"]
    loss, tokens, digest = 0.0, 0, hashlib.sha256(state.digest.encode())
    for rollout in sorted(batch, key=lambda each: each.rollout):
        group = [
            each.metadata["reward"] for each in batch if each.metadata["group"] == rollout.metadata["group"]
        ]
        advantage = (rollout.metadata["reward"] - np.mean(sorted(group))) / (np.std(sorted(group)) + 1e-6)
        for sample in rollout.samples:
            loss -= advantage * float((sample.logprobs * sample.loss_mask).sum())
            tokens += int(sample.loss_mask.sum())
            for array in sample.token_ids, sample.loss_mask, sample.logprobs:
                digest.update(array.tobytes())
    print(f"step {state.step}: {len(batch)} rollouts, {tokens} tokens, loss {loss / tokens:+.6f}", flush=True)
    # The cursor moves with the weights, so no checkpoint can have one ahead of the other.
    state.weights, state.cursor = state.weights - 0.1 * loss / tokens, ended[-1].cursor
    state.step, state.tasks, state.digest = state.step + 1, {}, digest.hexdigest()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="the one given to `rollbook up --dir`")
    parser.add_argument("--crash-in-step", type=int, metavar="N")
    parser.add_argument("--fail-snapshots", type=int, default=0, metavar="N", help="in each checkpoint")
    parser.add_argument("--keep-all", action="store_true", help="delete no rollout and no checkpoint")
    options = parser.parse_args()
    asyncio.run(Trainer(**vars(options)).run())

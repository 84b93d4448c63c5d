"""A whole training loop that survives being killed, against the stub model.

    uv run rollbook up --dir run                              # In another terminal.
    uv run examples/training_loop.py run --crash-in-step 2    # Dies of SIGKILL, with calls under way.
    uv run examples/training_loop.py run                      # Restores the last checkpoint, and finishes.

Its last line is the same as that of a run that never crashed. The agent's tool, the reward and the weights
are toys. Every use of rollbook is what a real trainer would write.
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

from rollbook import AsyncRollbook, CheckpointRefused

STEPS, GROUPS, GROUP_SIZE, TURNS = 3, 2, 4, 4


@dataclass
class State:
    """All that a checkpoint saves outside rollbook: the trainer's state, and every agent's."""

    step: int = 1
    weights: float = 0.0
    cursor: str | None = None
    """After the last rollout that the weights have learned from."""
    agents: dict[str, dict] = field(default_factory=dict)
    """By rollout. A real run would snapshot each agent's sandbox."""
    digest: str = ""
    """Of every sample trained on, to compare runs by."""


class Trainer:
    def __init__(self, directory: Path, crash_in_step: int | None, keep_all: bool):
        self.book = AsyncRollbook.from_dir(directory)
        self.snapshots = directory / "snapshots"
        self.crash_in_step = crash_in_step
        self.keep_all = keep_all
        self.state = State()
        self.timeline = 1
        self.progress = asyncio.Condition()

    async def run(self):
        await self.start_or_restore()
        state = self.state
        while state.step <= STEPS:
            await self.book.set_weights(state.step)
            state.agents = state.agents or new_agents(state)
            async with asyncio.TaskGroup() as tasks:
                for rollout, agent in state.agents.items():
                    tasks.create_task(self.run_agent(rollout, agent))
                tasks.create_task(self.checkpoint_halfway())
                batch = await self.collect()
            learn(state, batch)
            if not self.keep_all:  # A restore from before this step brings them back, with the cursor.
                await self.book.delete_rollouts([each.rollout for each in batch], timeline=self.timeline)
        print(f"weights {state.weights:.9f}, samples {state.digest[:16]}")

    async def start_or_restore(self):
        committed = [each async for each in self.book.checkpoints() if each.state == "committed"]
        if not committed:
            await self.checkpoint("start")
            return
        # The cluster knows which checkpoint committed. A snapshot on disk may be that of one that did not.
        last = committed[-1]
        self.timeline = await self.book.restore(last.name)
        self.state = State(**json.loads((self.snapshots / last.metadata["snapshot"]).read_text()))
        print(f"restored {last.name} as timeline {self.timeline}")

    async def checkpoint(self, name):
        self.snapshots.mkdir(exist_ok=True)
        async with self.book.checkpoint(name, metadata={"snapshot": f"{name}.json"}) as attempt:
            # No reply reaches any agent inside this block, so the snapshot and the ledger agree.
            with open(self.snapshots / f"{name}.json", "w") as file:
                json.dump(asdict(self.state), file)
                file.flush()
                os.fsync(file.fileno())
            await asyncio.sleep(0.2)  # Snapshots take a while. Replies that become ready meanwhile are held.
        counts = attempt.committed.counts
        print(f"checkpoint {name}: {counts.delivered} calls delivered, {counts.held} held", flush=True)
        if not self.keep_all:
            for old in await self.book.keep_last(2):
                if old.state == "deleted":
                    (self.snapshots / f"{old.name}.json").unlink(missing_ok=True)

    async def checkpoint_halfway(self):
        await self.turns_taken(0.4)
        try:
            # A committed name cannot be prepared again, and a restored run repeats its step.
            await self.checkpoint(f"step-{self.state.step}.{self.timeline}")
        except CheckpointRefused as refusal:
            print(refusal)  # The run goes on, and the checkpoint before this one is still good.
        if self.state.step == self.crash_in_step:
            await self.turns_taken(0.9)
            print("crashing", flush=True)
            os.kill(os.getpid(), signal.SIGKILL)

    async def turns_taken(self, fraction):
        agents = self.state.agents.values()
        async with self.progress:
            await self.progress.wait_for(
                lambda: np.mean([agent["turn"] for agent in agents]) >= fraction * TURNS
            )

    async def run_agent(self, rollout, agent):
        """A restored agent just carries on. If its last reply was held, asking again replays that reply."""
        base_url = self.book.base_url(rollout, timeline=self.timeline)
        async with AsyncOpenAI(base_url=base_url, api_key=self.book.key(rollout)) as model:
            while agent["turn"] < TURNS:
                reply = await model.chat.completions.create(
                    model="stub", messages=agent["messages"], seed=agent["seed"]
                )
                text = reply.choices[0].message.content
                result = f"{text.count('a')} tests pass."
                agent["messages"] += [
                    {"role": "assistant", "content": text},
                    {"role": "user", "content": result},
                ]
                agent.update(turn=agent["turn"] + 1, last_call=reply.id, reward=text.count("a") / len(text))
                async with self.progress:
                    self.progress.notify_all()
        metadata = {"group": agent["group"], "reward": agent["reward"]}
        await self.book.finish(rollout, last_call=agent["last_call"], metadata=metadata)

    async def collect(self):
        batch = []
        async for rollout in self.book.follow(self.state.cursor, timeline=self.timeline):
            batch.append(rollout)
            if len(batch) == len(self.state.agents):
                break
        return batch


def new_agents(state):
    """The rollouts of a group share a task. The weights steer the stub through its seed."""
    return {
        f"step{state.step}-task{group}-try{member}": {
            "group": group,
            "seed": round(state.weights * 1e9) + member,
            "turn": 0,
            "messages": [{"role": "user", "content": f"Fix bug {state.step}.{group}."}],
        }
        for group in range(GROUPS)
        for member in range(GROUP_SIZE)
    }


def learn(state, batch):
    """One policy-gradient step, with each rollout's advantage taken over its group."""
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
    state.weights, state.cursor = state.weights - 0.1 * loss / tokens, batch[-1].cursor
    state.step, state.agents, state.digest = state.step + 1, {}, digest.hexdigest()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="the one given to `rollbook up --dir`")
    parser.add_argument("--crash-in-step", type=int, metavar="N")
    parser.add_argument("--keep-all", action="store_true", help="delete no rollout and no checkpoint")
    options = parser.parse_args()
    asyncio.run(Trainer(options.directory, options.crash_in_step, options.keep_all).run())

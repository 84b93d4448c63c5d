"""Best-of-n from a snapshot: fork a rollout, score its children, and go on from the best.

    uv run rollbook up --dir run              # In another terminal.
    uv run examples/best_of_n.py run task-1   # Each run needs a new task id.

A sandbox is here a list of messages, and its tool and reward are toys. Every use of rollbook is what a real
trainer would write.
"""

import argparse
import asyncio
import copy
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

from openai import AsyncOpenAI

from rollbook import AsyncRollbook

ROUNDS, CHILDREN, TURNS = 3, 4, 2


@dataclass
class Sandbox:
    messages: list[dict]
    last_call: str | None = None
    reward: float = 0.0


async def run_agent(book, rollout, sandbox, seed):
    """A child needs its own URL and key. The seed only makes the stub's replies differ."""
    async with AsyncOpenAI(base_url=book.base_url(rollout), api_key=book.key(rollout)) as model:
        for _ in range(TURNS):
            reply = await model.chat.completions.create(model="stub", messages=sandbox.messages, seed=seed)
            text = reply.choices[0].message.content
            sandbox.messages += [
                {"role": "assistant", "content": text},
                {"role": "user", "content": f"{text.count('a')} tests pass."},
            ]
            sandbox.last_call, sandbox.reward = reply.id, text.count("a") / len(text)
    # Only this rollout trains on these replies, and a child's quote proves nothing for it.
    await book.finish(rollout, last_call=sandbox.last_call, metadata={"reward": sandbox.reward})


async def search(directory, task):
    book = AsyncRollbook.from_dir(directory)
    parent, snapshot = task, Sandbox([{"role": "user", "content": "Fix the failing tests."}])
    await run_agent(book, parent, snapshot, seed=0)
    for _ in range(ROUNDS):
        children = {f"{parent}.{number}": copy.deepcopy(snapshot) for number in range(CHILDREN)}
        for answer in await book.fork(parent, at=snapshot.last_call, into=children):
            if answer.state != "forked":
                raise SystemExit(f"{answer.rollout}: {answer.state}")
        async with asyncio.TaskGroup() as agents:
            for seed, (child, sandbox) in enumerate(children.items()):
                agents.create_task(run_agent(book, child, sandbox, seed))

        baseline = mean(sandbox.reward for sandbox in children.values())  # Siblings began alike.
        for child, sandbox in children.items():
            for sample in await book.samples(child):
                share = f"{sample.loss_mask.sum()} of {len(sample.token_ids)} tokens"
                print(f"{child}: advantage {sandbox.reward - baseline:+.3f} on {share}")
        parent, snapshot = max(children.items(), key=lambda pair: pair[1].reward)
        print(f"The best is {parent}, with reward {snapshot.reward:.3f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="the one given to `rollbook up --dir`")
    parser.add_argument("task", help="the first rollout's id")
    asyncio.run(search(**vars(parser.parse_args())))

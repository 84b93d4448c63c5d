"""The agent of the tests' jobs. Each rollout has a side call, and so two samples at least."""

import asyncio
import json
import os

import torch
from openai import AsyncOpenAI

from rollbook.trainers import Outcome

STUCK = json.loads(os.environ["STUCK"])
"""The prompts whose tool hangs, until a file named `fail` makes it fail."""
SILENT = json.loads(os.environ.get("SILENT", "[]"))
"""The prompts whose first agent gives up before any call."""
GRADED = json.loads(os.environ.get("GRADED", "[]"))
"""The prompts whose agents wait after their last call, for a file named `graded`."""


def note(file, **fields):
    with open(os.path.join(os.environ["NOTES"], f"{file}.jsonl"), "a") as notes:
        notes.write(json.dumps(fields) + "\n")


async def file_named(name):
    while not os.path.exists(os.path.join(os.environ["NOTES"], name)):
        await asyncio.sleep(0.1)


def compute_score(solution_str, ground_truth=None, **_):
    if ground_truth == os.environ.get("UNGRADABLE", "none"):
        raise OSError("The grader is gone.")
    note("scored", text=solution_str)
    return float(1 + sum(map(ord, solution_str)) % 16)


async def agent(episode):
    number = episode.task["number"]
    state = episode.restored or {"messages": episode.task["prompt"], "calls": [], "stuck": False}
    state["stuck"] = False
    torch.rand(1)  # As a small local model would.
    if number in SILENT and not episode.restored:
        SILENT.remove(number)
        note("agents", rollout=episode.rollout, number=number, calls=[], reward=0.0, text="")
        return Outcome(0.0, None)

    async def snapshot(_):
        return state

    episode.snapshot = snapshot
    async with AsyncOpenAI(base_url=episode.base_url, api_key=episode.key) as client:
        model = (await client.models.list()).data[0].id
        while len(state["calls"]) < 3:
            aside = len(state["calls"]) == 1
            question = f"Name task {number}." + " word" * int(os.environ.get("SIDE_WORDS", 0))
            messages = [{"role": "user", "content": question}] if aside else state["messages"]
            reply = await client.chat.completions.create(
                model=model, messages=messages, extra_body=episode.sampling
            )
            text = reply.choices[0].message.content
            if not aside:
                messages += [{"role": "assistant", "content": text}, {"role": "user", "content": "Go on."}]
            state["calls"].append(reply.id)
            if number in STUCK:
                state["stuck"] = True
                await file_named("fail")
                raise OSError("The sandbox is gone.")
    if number in GRADED:
        note("grading", rollout=episode.rollout)
        await file_named("graded")
    text = state["messages"][-2]["content"]
    reward = None if "TRAINER_REWARDS" in os.environ else compute_score(text)
    note("agents", rollout=episode.rollout, number=number, calls=state["calls"], reward=reward, text=text)
    return Outcome(reward, state["calls"][-1], state["calls"])

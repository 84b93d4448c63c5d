"""The agent of the tests' jobs. Each rollout has a side call, and so two samples at least."""

import asyncio
import json
import os

from openai import AsyncOpenAI

from rollbook.trainers import Outcome

STUCK = json.loads(os.environ["STUCK"])
"""The prompts whose tool hangs, until a file named `fail` makes it fail."""


def note(file, **fields):
    with open(os.path.join(os.environ["NOTES"], f"{file}.jsonl"), "a") as notes:
        notes.write(json.dumps(fields) + "\n")


def compute_score(solution_str, **_):
    return float(1 + sum(map(ord, solution_str)) % 16)


async def agent(episode):
    number = episode.task["number"]
    state = episode.restored or {"messages": episode.task["prompt"], "calls": [], "stuck": False}
    state["stuck"] = False

    async def snapshot(_):
        return state

    episode.snapshot = snapshot
    async with AsyncOpenAI(base_url=episode.base_url, api_key=episode.key) as client:
        model = (await client.models.list()).data[0].id
        while len(state["calls"]) < 3:
            aside = len(state["calls"]) == 1
            messages = [{"role": "user", "content": f"Name task {number}."}] if aside else state["messages"]
            reply = await client.chat.completions.create(
                model=model, messages=messages, extra_body=episode.sampling
            )
            text = reply.choices[0].message.content
            if not aside:
                messages += [{"role": "assistant", "content": text}, {"role": "user", "content": "Go on."}]
            state["calls"].append(reply.id)
            if number in STUCK:
                state["stuck"] = True
                while not os.path.exists(os.path.join(os.environ["NOTES"], "fail")):
                    await asyncio.sleep(0.1)
                raise OSError("The sandbox is gone.")
    reward = None if "TRAINER_REWARDS" in os.environ else compute_score(text)
    note("agents", rollout=episode.rollout, number=number, calls=state["calls"], reward=reward)
    return Outcome(reward, state["calls"][-1])

"""An agent that does what its task says, and ways to run it, for the tests that need no real trainer."""

import asyncio
import json
from collections import defaultdict
from copy import deepcopy

import aiohttp

from rollbook.trainers import Outcome
from tests.support.waiting import PATIENCE_S, until


async def ask(episode, messages):
    body = {"model": "stub", "messages": messages, **episode.sampling}
    headers = {"Authorization": f"Bearer {episode.key}"}
    async with aiohttp.request(
        "POST", f"{episode.base_url}/chat/completions", json=body, headers=headers
    ) as answer:
        answer.raise_for_status()
        reply = await answer.json()
    return reply["id"], {"role": "assistant", "content": reply["choices"][0]["message"]["content"]}


class Chatter:
    """Takes three turns. If `stuck` has its task's name, it stops after the first until that is removed."""

    def __init__(self, stuck=(), snapshots=True):
        self.stuck, self.snapshots = set(stuck), snapshots
        self.episodes = defaultdict(list)
        self.calls = {}
        """By task, as the latest try knows them."""

    async def __call__(self, episode):
        name = episode.task["prompt"]
        self.episodes[name].append(deepcopy(episode))
        state = episode.restored or {"messages": [{"role": "user", "content": name}], "calls": []}
        self.calls[name] = state["calls"]

        async def snapshot(_):
            return await self.snapshot(name, state)

        episode.snapshot = snapshot if self.snapshots else None
        while len(state["calls"]) < 3:
            call, message = await ask(episode, state["messages"])
            state["messages"] += [message, {"role": "user", "content": "Go on."}]
            state["calls"].append(call)
            while name in self.stuck:
                await asyncio.sleep(0.01)
        return Outcome(len(name), state["calls"][-1])

    async def snapshot(self, name, state):
        return state


def start(runner, name, **options):
    return runner.start(name, {"prompt": name}, **options)


def run(runner, name, **options):
    return start(runner, name, **options).result(PATIENCE_S)


def get_stuck(runner, agent, *names):
    started = [start(runner, name) for name in names]
    until(lambda: all(agent.calls.get(name) for name in names), "a reply for each")
    return started


def calls_of(result):
    return [call for sample in result.samples for call in sample.calls]


def saved(folder):
    return json.loads((folder / "rollbook.json").read_text())


def known(book, rollout):
    return any(call.rollout == rollout for call in book().calls())

"""python -m tests.independent.job CLUSTER DIRECTORY TASKS [FOLDER]: the manual's loop for `Runner`.

A task's reward is a checksum of the replies that its agent read, which its samples must match.
With a folder, it only restores that one, and prints what goes on.
"""

import asyncio
import json
import sys
import zlib
from itertools import count, islice
from pathlib import Path

import aiohttp

from rollbook import Runner
from rollbook.trainers import Outcome


def checksum(calls):
    return zlib.crc32(" ".join(calls).encode())


async def agent(episode):
    state = episode.restored or {"messages": [], "calls": []}

    async def snapshot(_):
        return state

    episode.snapshot = snapshot
    url, headers = f"{episode.base_url}/chat/completions", {"Authorization": f"Bearer {episode.key}"}
    while len(state["calls"]) < 3 + episode.task % 4:
        messages = [*state["messages"], {"role": "user", "content": f"t{episode.task} wait=0.3"}]
        async with aiohttp.request(
            "POST", url, json={"model": "m", "messages": messages}, headers=headers
        ) as r:
            r.raise_for_status()
            reply = await r.json()
        state["messages"] = [
            *messages,
            {"role": "assistant", "content": reply["choices"][0]["message"]["content"]},
        ]
        state["calls"].append(reply["id"])
        await asyncio.sleep(0.1)
    return Outcome(checksum(state["calls"]), state["calls"][-1])


def whole_steps(directory):
    return sorted(int(file.parent.name) for file in Path(directory).glob("*/trained.json"))


def summary(group):
    calls = ([call for sample in result.samples for call in sample.calls] for result in group.results)
    return [group.task, [result.reward for result in group.results] == list(map(checksum, calls))]


def main(cluster, directory, tasks, folder=None):
    with Runner(cluster, agent, directory, take_over=bool(folder)) as runner:
        if folder:
            print(len(runner.restore(folder, int(Path(folder).name))))
            return
        first = max(whole_steps(directory), default=0)
        runner.restore(f"{directory}/{first}", first)
        groups = runner.groups(((n, n) for n in range(int(tasks))), size=2, in_flight=6)
        for step in count(first + 1):
            runner.set_weights(step - 1)
            if not (batch := list(islice(groups, 2))):
                break
            runner.save(f"{directory}/{step}", step)
            (part := Path(directory, "part")).write_text(json.dumps(list(map(summary, batch))))
            part.rename(f"{directory}/{step}/trained.json")


if __name__ == "__main__":
    main(*sys.argv[1:])

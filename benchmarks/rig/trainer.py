"""The training job that job.py times: the loop of docs/runner.md, with agents on the OpenAI SDK.

It uses only rollbook's public names, so that it runs on any checkout. It writes what it has seen to a file,
and then kills itself.
"""

import asyncio
import json
import logging
import math
import os
import random
import signal
import sys
import time
from collections import defaultdict
from itertools import count, islice
from pathlib import Path
from types import SimpleNamespace
from zlib import crc32

from openai import AsyncOpenAI

from rig import text
from rollbook import Rollbook, Runner
from rollbook.agent import AsyncHttpClient
from rollbook.trainers import Outcome

GROUP, BATCH, TICK_S, SETTLE_S = 8, 2, 0.01, 2.0
CODE = "".join(text.lines())
ASCII = CODE.replace("→", "-")

options = SimpleNamespace(**json.loads(sys.argv[1]))
states, watcher = {}, []
seen = SimpleNamespace(calls=[], blocks=[], phases=[], trained=[], wrong=[], restored={}, ended={})
seen.cuts = defaultdict(dict)
"""For each checkpoint, when each rollout gave its snapshot, and how many replies it had used by then."""


def task_of(number):
    """Most last for minutes. One in 50 is ten times as busy and as long, and a few end within seconds."""
    tool_s, model_s = options.tool_s, options.model_s
    if number % 25 == 0 or number >= options.rollouts // GROUP:
        return {"turns": 1 + number % 3, "tool_s": min(0.5, tool_s), "model_s": min(0.5, model_s), "size": 1}
    if number % 50 == 1:
        return {"turns": 100, "tool_s": tool_s / 10, "model_s": model_s / 10, "size": 5}
    return {"turns": 4 + number % 13, "tool_s": tool_s, "model_s": model_s, "size": 1}


def add(state, part, role, content):
    state[part].append({"role": role, "content": content})
    state["crc"], state["size"] = crc32(content.encode(), state["crc"]), state["size"] + len(content)


def output(rng, mean):
    """A new string, as a tool would give. One in 20 is not ASCII."""
    start, size = rng.randrange(len(CODE) // 2), 1 + int(rng.expovariate(1 / mean))
    return (CODE if rng.random() < 0.05 else ASCII)[start : start + size]


def first_state(rng, weight):
    """As deep into a task. `messages` are sent with each call, and the `earlier` ones no longer are."""
    state = {"earlier": [], "messages": [], "calls": [], "crc": 0, "size": 0}
    size = 900 * options.kb * weight * rng.lognormvariate(-0.18, 0.6)
    unsent = size * max(0, 1 - options.sent_kb / options.kb)
    while state["size"] < size:
        part = "earlier" if state["size"] < unsent else "messages"
        add(state, part, "user", output(rng, min(1000, size / 2)))
    add(state, "messages", "user", "Go on.")
    return state


async def watch_the_loop():
    while True:
        due = time.time() + TICK_S
        await asyncio.sleep(TICK_S)
        seen.blocks.append((due, time.time()))


async def agent(episode):
    if not watcher:
        watcher.append(asyncio.create_task(watch_the_loop()))
    rollout, task, rng = episode.rollout, episode.task, random.Random(episode.rollout)
    state = states[rollout] = episode.restored or first_state(rng, task["size"])
    if episode.restored:
        seen.restored[rollout] = len(state["calls"])

    async def snapshot(checkpoint):
        seen.cuts[checkpoint][rollout] = time.time(), len(state["calls"])
        return state

    episode.snapshot = snapshot
    http = AsyncHttpClient()
    async with AsyncOpenAI(base_url=episode.base_url, api_key=episode.key, http_client=http) as client:
        while len(state["calls"]) < task["turns"]:
            due = time.time() + (tool_s := rng.expovariate(1 / task["tool_s"]))
            await asyncio.sleep(tool_s)
            model_s = rng.expovariate(1 / task["model_s"])
            more = episode.sampling | {"stub": {"latency_s": model_s}}
            reply = await client.chat.completions.create(
                model="stub", messages=state["messages"], extra_body=more
            )
            seen.calls.append((due, due + model_s, time.time()))
            add(state, "messages", "assistant", reply.choices[0].message.content)
            add(state, "messages", "user", output(rng, min(1000, 100 * options.kb)))
            state["calls"].append(reply.id)
    check_text(rollout, states.pop(rollout))
    seen.ended[rollout] = state["calls"]
    return Outcome(reward=1.0, last_call=state["calls"][-1], used=state["calls"])


def check_text(rollout, state):
    crc = 0
    for message in state["earlier"] + state["messages"]:
        crc = crc32(message["content"].encode(), crc)
    if crc != state["crc"]:
        seen.wrong.append(f"The history of {rollout} is not the one that its agent wrote.")


def train(batch):
    for result in (result for group in batch for result in group.results):
        trained = [span.call for sample in result.samples for span in sample.spans if span.trained]
        seen.trained.append((result.rollout, len(result.samples), trained))
    time.sleep(options.step_s)


def memory_mb(field):
    line = next(each for each in Path("/proc/self/status").read_text().splitlines() if each.startswith(field))
    return int(line.split()[1]) // 1000


def timed(name, work, *arguments):
    began, cpu_s = time.time(), time.process_time()
    answer = work(*arguments)
    phase = {"name": name, "began": began, "ended": time.time(), "cpu_s": time.process_time() - cpu_s}
    phase["kb"] = sum(each["size"] for each in list(states.values())) / max(1, len(states)) / 1000
    seen.phases.append(phase | {"mb": memory_mb("VmRSS"), "peak_mb": memory_mb("VmHWM")})
    return answer


def start(groups):
    """Returns the first batch, once nearly all agents have begun."""
    batch, deadline = list(islice(groups, BATCH)), time.time() + 60
    while len(states) + len(seen.ended) < 0.9 * options.rollouts and time.time() < deadline:
        time.sleep(0.1)
    return batch


def check_rows():
    used = {rollout: list(state["calls"]) for rollout, state in list(states.items())}
    parents = {(row.rollout, row.id): row.parent for row in Rollbook.from_dir("run").calls()}
    for rollout, calls in used.items():
        for before, call in zip([None, *calls], calls, strict=False):
            if not (parent := parents.get((rollout, call))) or parent.id != before:
                seen.wrong.append(f"{call} of {rollout} follows {before}, and its row's parent is {parent}.")
    seen.rows = sum(map(len, used.values()))


async def report_and_die():
    """On the agents' loop, so that none of them changes anything meanwhile."""
    for rollout, state in states.items():
        check_text(rollout, state)
    Path(options.out).write_text(json.dumps(vars(seen)))
    os.kill(os.getpid(), signal.SIGKILL)


def main():
    logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(name)s: %(message)s")
    first = max((int(each.parent.name) for each in Path("checkpoints").glob("*/weights")), default=0)
    with Runner("run", agent, "checkpoints", snapshots_at_once=options.rolling or None) as runner:
        timed("restore", runner.restore, f"checkpoints/{first}", first)
        tasks = ((number, task_of(number)) for number in count())
        groups = runner.groups(tasks, size=GROUP, in_flight=math.ceil(options.rollouts / GROUP))
        runner.publish(first, lambda: None)
        batch = timed("start", start, groups)
        time.sleep(options.warm_s)
        for step in range(first + 1, first + 1 + options.saves):
            timed("train", train, batch)
            timed("save", runner.save, f"checkpoints/{step}", step)
            Path(f"checkpoints/{step}/weights").touch()
            time.sleep(SETTLE_S)
            if options.publish:
                timed("publish", runner.publish, step, lambda: None)
                time.sleep(SETTLE_S)
            batch = list(islice(groups, BATCH))
        check_rows()
        asyncio.run_coroutine_threadsafe(report_and_die(), watcher[0].get_loop()).result()


if __name__ == "__main__":
    main()

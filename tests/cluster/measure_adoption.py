"""What snapshots that drop connections cost: `python -m tests.cluster.measure_adoption`.

OpenAI's SDK, with its default retries, calls an engine that draws a length for each request. An agent whose
retries run out asks again. Each reply is compared with the first length drawn for its call, which is what
the agent would have got with no snapshot.
"""

import argparse
import asyncio
import itertools
import json
import random
import tempfile
import time
from collections import defaultdict
from contextlib import AsyncExitStack
from dataclasses import replace
from pathlib import Path

import openai
from aiohttp import web

from rollbook import AsyncRollbook
from rollbook.stub import LogNormal, Model
from rollbook.stub.server import make_app
from tests.support.cluster import running_cluster
from tests.support.sandbox import running_sandbox
from tests.support.threaded import serving


class Engine:
    """Lengths are in seconds of generating, and log-normal."""

    def __init__(self, median_s, longest_s):
        self._median_s, self._longest_s = median_s, longest_s
        self._seeds = itertools.count()
        self.drawn = defaultdict(list)
        """By call."""
        self.lengths = {}
        """By the reply's text."""
        self.busy_s = 0.0

    def generate(self, request):
        call = request.messages[-1].content
        draw = random.Random(f"{call}/{len(self.drawn[call])}").lognormvariate(0, 1)
        made = Model(next(self._seeds), latency_s=LogNormal(0, 0), tool_rate=0).generate(request)
        length = self.lengths[made.message["content"]] = min(self._median_s * draw, self._longest_s)
        self.drawn[call].append(length)
        return replace(made, latency_s=length)

    @web.middleware
    async def meter(self, request, handler):
        if request.method != "POST":
            return await handler(request)
        call, began = (await request.json())["messages"][-1]["content"], time.monotonic()
        try:
            response = await handler(request)
            self.busy_s += self.lengths[_text(response)]
            return response
        except asyncio.CancelledError:
            self.busy_s += min(time.monotonic() - began, self.drawn[call][-1] if self.drawn[call] else 0)
            raise


def _text(response):
    return json.loads(response.body)["choices"][0]["message"]["content"]


class Trial:
    def __init__(self, options, cluster, engine):
        self._options, self._cluster, self._engine = options, cluster, engine
        self._ends = time.monotonic() + options.seconds
        self.delivered, self.out_of_retries, self.snapshots = {}, set(), 0

    async def agent(self, rollout, sandbox):
        url, messages = f"{sandbox.url}/r/{rollout}/v1", []
        async with openai.AsyncOpenAI(base_url=url, api_key=self._cluster.token) as client:
            while time.monotonic() < self._ends:
                messages.append({"role": "user", "content": (call := f"{rollout} {len(messages)}")})
                while call not in self.delivered:
                    try:
                        body = {"model": "stub", "messages": messages}
                        reply = await client.post("/chat/completions", body=body, cast_to=object)
                    except openai.APIConnectionError:
                        self.out_of_retries.add(call)
                    else:
                        text = reply["choices"][0]["message"]["content"]
                        self.delivered[call] = self._engine.lengths[text]
                messages.append({"role": "assistant", "content": text})

    async def snapshot(self, sandbox):
        sandbox.running.clear()
        if not self._options.late:
            sandbox.drop_connections()
        await asyncio.sleep(self._options.snapshot_s)
        self.snapshots += 1

    def resume(self, sandbox):
        if self._options.late:
            sandbox.drop_connections()
        sandbox.running.set()

    async def checkpoint(self, book, name, sandboxes):
        if self._options.rolling:
            return await self.roll(book, name, sandboxes)
        async with book.checkpoint(name):
            await asyncio.gather(*map(self.snapshot, sandboxes.values()))
        for sandbox in sandboxes.values():
            self.resume(sandbox)
        return None

    async def roll(self, book, name, sandboxes):
        async def snapshot(rollout):
            await self.snapshot(sandboxes[rollout])
            self.resume(sandboxes[rollout])

        async with book.rolling(name) as roll:
            await roll.each(snapshot, at_once=16)

    async def run(self):
        async with AsyncExitStack() as stack:
            book = AsyncRollbook.from_dir(self._cluster.dir)
            sandboxes = {
                f"task-{number}": await stack.enter_async_context(running_sandbox(self._cluster.next_worker))
                for number in range(self._options.agents)
            }
            agents = asyncio.gather(*itertools.starmap(self.agent, sandboxes.items()))
            began = time.monotonic()
            for step in itertools.count(1):
                due = began + step * self._options.interval_s
                if (await asyncio.wait([agents], timeout=max(0, due - time.monotonic())))[0]:
                    break
                if due < self._ends:
                    await self.checkpoint(book, f"step-{step}", sandboxes)
            await agents

    def report(self):
        got, interval_s = list(self.delivered.values()), self._options.interval_s
        due = [self._engine.drawn[call][0] for call in self.delivered]
        print(f"{len(got):,} replies, {self.snapshots:,} snapshots")
        print(f"engine time wasted: {1 - sum(got) / self._engine.busy_s:.2%}")
        print(f"change in mean reply length: {sum(got) / sum(due) - 1:+.2%}")
        print(f"calls generated again: {sum(len(drawn) > 1 for drawn in self._engine.drawn.values())}")
        long = [sum(length > interval_s for length in lengths) for lengths in (due, got)]
        print("replies longer than the interval: {} drawn, {} delivered".format(*long))
        print(f"calls whose SDK ran out of retries: {len(self.out_of_retries)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=80)
    parser.add_argument("--seconds", type=float, default=70)
    parser.add_argument("--interval-s", type=float, default=5, help="between checkpoints")
    parser.add_argument("--median-s", type=float, default=0.5, help="of a reply. The longest is 3 intervals")
    parser.add_argument("--snapshot-s", type=float, default=0.2)
    parser.add_argument("--late", action="store_true", help="drop connections only as a sandbox resumes")
    parser.add_argument("--rolling", action="store_true")
    options = parser.parse_args()

    engine = Engine(options.median_s, 3 * options.interval_s)
    app = make_app(engine)
    app.middlewares.append(engine.meter)
    with (
        tempfile.TemporaryDirectory() as directory,
        serving(app) as url,
        running_cluster(Path(directory) / "run", upstreams=[f"{url}/v1"]) as cluster,
    ):
        trial = Trial(options, cluster, engine)
        asyncio.run(trial.run())
        trial.report()


if __name__ == "__main__":
    main()

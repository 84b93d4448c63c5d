"""How long a shard's other calls wait while its longest rollout is finished, read, saved and deleted.

The other calls go to a worker that does none of that, so they wait only for the keepers.
"""

import argparse
import asyncio
import http.client
import json
import multiprocessing
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import count
from pathlib import Path

import aiohttp
import uvloop

from rollbook import AsyncRollbook
from rollbook.core.cluster.placement import shard_of
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.settings import Settings

LONG, SUB_AGENTS, TURNS = "long", 200, 10
STUB = {"latency_s": 0, "tokens": 8, "tool_calls": 0, "reasoning": False}
OFFLOADED_S = 4
"""By then an ended rollout has left memory."""
FORGOTTEN_S = 11
"""And by then its leader has dropped what it decoded."""


class Scene:
    def __init__(self, http: aiohttp.ClientSession, urls: list[str]) -> None:
        self.http, self.urls, self.longest_s = http, urls, multiprocessing.Value("d")

    async def call(self, url: str, rollout: str, messages: list[dict]) -> dict:
        body = {"model": "stub", "messages": messages, "stub": STUB}
        async with self.http.post(f"{url}/r/{rollout}/v1/chat/completions", json=body) as answer:
            answer.raise_for_status()
            return (await answer.json())["choices"][0]["message"]

    async def sub_agent(self, number: int, calls: int) -> None:
        for turn in range(calls):
            if not turn % TURNS:
                messages = []
            messages.append({"role": "user", "content": f"{number} {turn}"})
            messages.append(await self.call(self.urls[number % len(self.urls)], LONG, messages))

    async def shards(self) -> list[dict]:
        async with self.http.get(f"{self.urls[0]}/v1/status") as answer:
            return (await answer.json())["shards"]

    @asynccontextmanager
    async def step(self, name: str, rest_s: float = 0.5) -> AsyncIterator[None]:
        terms, began = sum(each["term"] for each in await self.shards()), time.monotonic()
        self.longest_s.value = 0
        yield
        took_s = time.monotonic() - began
        await asyncio.sleep(rest_s)
        changes = sum(each["term"] for each in await self.shards()) - terms
        print(
            f"{name:24} took {took_s:5.1f} s. Others waited {1000 * self.longest_s.value:5.0f} ms at most,",
            f"with {changes} changes of leader",
            flush=True,
        )


def call_beside(url: str, headers: dict[str, str], shards: int, longest_s) -> None:
    """In a process of its own, since reading samples keeps this one busy."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    body = json.dumps({"model": "stub", "messages": [{"role": "user", "content": "Hello"}], "stub": STUB})
    for name in (f"r{n}" for n in count() if shard_of(f"r{n}", shards) == shard_of(LONG, shards)):
        began = time.monotonic()
        connection.request("POST", f"/r/{name}/v1/chat/completions", body.encode(), headers)
        assert "choices" in json.load(connection.getresponse())
        longest_s.value = max(longest_s.value, time.monotonic() - began)
        time.sleep(0.01)


async def measure(scene: Scene, book: AsyncRollbook, calls: int, archive: Path) -> None:
    async with scene.step("Calling", 2):
        await asyncio.gather(*(scene.sub_agent(n, calls // SUB_AGENTS) for n in range(SUB_AGENTS)))
    async with scene.step("A checkpoint"), book.checkpoint("live"):
        pass
    async with scene.step("Saving it live"):
        await book.save("live", to=str(archive))
    async with scene.step("Finishing"):
        await book.finish(LONG, last_call=None)
    async with scene.step("Leaving memory", OFFLOADED_S):
        pass
    async with scene.step("Reading its samples", FORGOTTEN_S):
        assert len(await book.samples(LONG)) == calls // TURNS
    async with scene.step("Listing its calls"):
        assert len([each async for each in book.calls(rollout=LONG)]) == calls
    async with book.checkpoint("ended"):
        pass
    async with scene.step("Saving it ended", FORGOTTEN_S):
        await book.save("ended", to=str(archive))
    async with scene.step("Deleting", OFFLOADED_S):
        await book.delete_rollouts([LONG])
    async with scene.step("Freeing its rows", FORGOTTEN_S):
        await book.delete_checkpoints(["live", "ended"])


async def main(calls: int, directory: Path) -> None:
    cluster = LocalCluster(directory / "run", Settings(hosts=3, workers=1, processes=1, https=False))
    try:
        await cluster.start()
        token = json.loads((cluster.directory / "cluster.json").read_text())["token"]
        headers, connector = {"Authorization": f"Bearer {token}"}, aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(headers=headers, connector=connector) as session:
            scene = Scene(session, cluster.workers)
            given = cluster.workers[0], headers, len(await scene.shards()), scene.longest_s
            neighbour = multiprocessing.Process(target=call_beside, args=given, daemon=True)
            neighbour.start()
            await measure(scene, AsyncRollbook(cluster.workers[1:], token), calls, directory / "archive")
            neighbour.kill()
    finally:
        await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=50_000, help="A multiple of 2,000.")
    with tempfile.TemporaryDirectory(prefix="rollbook-long-") as folder:
        uvloop.run(main(parser.parse_args().calls, Path(folder)))

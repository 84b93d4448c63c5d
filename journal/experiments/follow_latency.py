"""One rank on mock workers whose answers have a long tail: its rate with a backlog, and its lag without."""

import argparse
import asyncio
import json
import math
import random
import runpy
import time
from statistics import median
from unittest.mock import patch

from aiohttp import web
from aiohttp.test_utils import TestServer

from rollbook.client import AsyncRollbook, asynchronous, follow

ABOUT = {"state": "finished", "metadata": {}, "timeline": 1, "left_out": []}
PAGE, WORKERS = 2000, 32


class Megabyte:
    """Stands for a rollout's samples, so that only waits are measured."""

    nbytes = 10**6


def listing(rows: list[dict], **end) -> web.Response:
    return web.Response(text="\n".join(map(json.dumps, [*rows, {"end": True, "count": len(rows), **end}])))


async def measure(options: argparse.Namespace) -> None:
    rng, began = random.Random(options.seed), time.monotonic()

    def delay_s() -> float:
        return rng.lognormvariate(math.log(options.p50), math.log(options.p99 / options.p50) / 2.326)

    async def endings(request: web.Request) -> web.Response:
        start, ended = int(request.query.get("cursor", 0)), int((time.monotonic() - began) * options.rate)
        end = min(ended, start + PAGE)
        await asyncio.sleep(min(2, max(delay_s() for _ in range(4))))  # It waits for the slowest shard.
        rows = [{"rollout": f"r{n}", "cursor": str(n + 1), **ABOUT} for n in range(start, end)]
        return listing(rows, cursor=str(end), timeline=1, more=end < ended)

    async def samples(request: web.Request) -> web.Response:
        await asyncio.sleep(delay_s())
        return listing([], rollouts=[ABOUT for _ in request.query["rollouts"].split(",")])

    class Feed(runpy.run_path(options.client)["Feed"]):
        async def _read(self, *arguments):
            found = await super()._read(*arguments)
            for each in found:
                each.samples.append(Megabyte())
            return found

    servers, lags = [TestServer(web.Application()) for _ in range(WORKERS)], []
    for server in servers:
        server.app.add_routes([web.get("/v1/endings", endings), web.get("/v1/samples", samples)])
        await server.start_server()
    try:
        with patch.object(asynchronous, "Feed", Feed):
            feed = AsyncRollbook([f"http://127.0.0.1:{each.port}" for each in servers], "token").follow()
        async with asyncio.timeout(options.seconds):
            async for ended in feed:
                assert ended.rollout == f"r{len(lags)}"
                lags.append(time.monotonic() - began - len(lags) / options.rate)
    except TimeoutError:
        print(f"{len(lags) / options.seconds:.0f}/s. Lag: {median(lags):.1f} s, {max(lags):.1f} at worst")
    finally:
        await asyncio.gather(*(each.close() for each in servers))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--client", default=follow.__file__, help="another version of client/follow.py")
    parser.add_argument("--rate", type=float, default=47, help="endings a second")
    parser.add_argument("--p50", type=float, default=0.6, help="of a request, in seconds")
    parser.add_argument("--p99", type=float, default=4)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--seed", type=int, default=0)
    asyncio.run(measure(parser.parse_args()))

"""What weight updates in `abort` mode cost: engine time thrown away, and the change in the length of replies.

    python aborts.py [chat | tools | ids | token-in] [vllm | sglang] [another release's program]

Time is scaled. The median reply takes 0.5 s, lengths are log-normal with a sigma of 1, and the engine is
aborted after every 5 s of work. Each new request gets a fresh draw, as from a model.
"""

import asyncio
import random
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

import aiohttp

from rollbook.stub import Model
from rollbook.stub.answers import Engine
from rollbook.stub.model import Generation, Request, Steering
from rollbook.stub.server import make_app
from rollbook.stub.updates import Updates
from rollbook.stub.vocabulary import Real, Toy
from tests.engines.support import SMOL
from tests.support import cluster as clusters
from tests.support.threaded import serving

CLIENTS, CALLS = 120, 3000
MEDIAN_TOKENS, TOKEN_S = 200, 0.0025
INTERVAL_S, PAUSE_S = 10 * MEDIAN_TOKENS * TOKEN_S, 0.2
TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]


class Sampler:
    def __init__(self, vocabulary: Any) -> None:
        self._vocabulary, self._random = vocabulary, random.Random(1)
        self.first_draws: dict[int | None, int] = {}
        """The tokens that each call would have had with no abort, by its limit, which names it."""

    def generate(self, request: Request) -> Generation:
        words = min(max(2, round(MEDIAN_TOKENS * self._random.lognormvariate(0, 1))), 30 * MEDIAN_TOKENS)
        request.stub = Steering(
            tokens=words // (1 if isinstance(self._vocabulary, Toy) else 2) + 1, vary=True
        )
        made = Model().generate(request)
        tokens = len(self._vocabulary.sample(request, made).token_ids)
        self.first_draws.setdefault(request.max_tokens, tokens)
        return replace(made, latency_s=tokens * TOKEN_S)


class Meter(Updates):
    busy_s = 0.0

    async def generate(self, seconds: float, name: str | None = None) -> bool:
        began = time.monotonic()
        finished = await super().generate(seconds, name)
        self.busy_s += min(seconds, time.monotonic() - began)
        return finished


async def load(mode: str, sglang: bool, engine: str, workers: list[str], key: str) -> tuple[list[int], int]:
    """The lengths of the replies, and how many updates there were."""
    lengths, updates, numbers = [], 0, iter(range(CALLS))

    async def client(http: aiohttp.ClientSession) -> None:
        for number in numbers:
            body: dict[str, Any] = {"model": "stub", "max_tokens": 100_000 + number}
            if mode == "ids":
                route, body["prompt"] = "completions", [10101010 + number]
            else:
                route, body["messages"] = "chat/completions", [{"role": "user", "content": f"Task {number}"}]
                body |= {"tools": TOOLS} if mode == "tools" else {}
            async with http.post(
                f"{workers[number % len(workers)]}/r/r{number}/v1/{route}", json=body
            ) as answer:
                lengths.append((await answer.json())["usage"]["completion_tokens"])

    async def trainer(http: aiohttp.ClientSession) -> None:
        nonlocal updates
        while True:
            await asyncio.sleep(INTERVAL_S)
            (await http.post(engine + ("/pause_generation" if sglang else "/pause"))).release()
            await asyncio.sleep(PAUSE_S)
            (await http.post(engine + ("/continue_generation" if sglang else "/resume"))).release()
            updates += 1

    headers, connector = {"Authorization": f"Bearer {key}"}, aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(headers=headers, connector=connector, raise_for_status=True) as http:
        updating = asyncio.create_task(trainer(http))
        await asyncio.gather(*(client(http) for _ in range(CLIENTS)))
        updating.cancel()
    return lengths, updates


def main(mode: str = "chat", name: str = "vllm", program: str = clusters.ROLLBOOK) -> None:
    clusters.ROLLBOOK = program
    sglang, vocabulary = name == "sglang", Real(SMOL) if mode == "token-in" else Toy()
    sampler: Any = Sampler(vocabulary)
    options, meter = ["--tokenizer", SMOL] if mode == "token-in" else [], Meter()
    with (
        tempfile.TemporaryDirectory() as directory,
        serving(make_app(sampler, engine=Engine(sglang, vocabulary=vocabulary), updates=meter)) as engine,
        clusters.running_cluster(
            Path(directory, "run"), hosts=1, upstreams=[f"{engine}/v1"], options=options
        ) as cluster,
    ):
        lengths, updates = asyncio.run(load(mode, sglang, engine, cluster.workers, cluster.token))
    drawn = [sampler.first_draws[100_000 + number] for number in range(CALLS)]
    long = [sum(tokens * TOKEN_S > INTERVAL_S for tokens in each) for each in (drawn, lengths)]
    print(
        f"{mode} on {name}, {CALLS} calls, {updates} updates: "
        f"engine time wasted {1 - sum(lengths) * TOKEN_S / meter.busy_s:.2%}, "
        f"mean length {sum(lengths) / sum(drawn) - 1:+.2%}, "
        f"replies longer than the interval {long[0]} drawn and {long[1]} delivered"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])

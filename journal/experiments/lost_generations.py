"""What restores and killed workers cost long generations: engine time, and the length of replies.

    python journal/experiments/lost_generations.py [SAVE_EVERY_S] [vllm | sglang]

Time is scaled. The median reply takes 2 s, and lengths are log-normal with a sigma of 1. After every 6 s the
run is checkpointed and then restored, or else a worker is killed. Each new request gets a fresh draw, and the
first draw of each call is what an undisturbed run would have delivered.
"""

import asyncio
import itertools
import os
import signal
import sys
import tempfile
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import aborts
import aiohttp

from rollbook.stub import Model
from rollbook.stub.answers import Engine
from rollbook.stub.model import Generation, Request
from rollbook.stub.server import make_app
from rollbook.stub.vocabulary import Toy
from tests.support.cluster import Cluster, health, running_cluster
from tests.support.threaded import serving

CLIENTS, CALLS = 100, 2000
SLOWER, INTERVAL_S = 4, 6.0
TOKEN_S, FIRST_LIMIT = SLOWER * aborts.TOKEN_S, 100_000


class Sampler(aborts.Sampler):
    def generate(self, request: Request) -> Generation:
        if request.max_tokens == 1:
            return Model().generate(request)
        made = super().generate(request)
        return replace(made, latency_s=SLOWER * made.latency_s)


def disturb(cluster: Cluster, number: int) -> None:
    if number % 2:
        if worker := health(cluster.workers[number // 2 % len(cluster.workers)]):
            os.kill(worker["pid"], signal.SIGKILL)
        return
    path = f"/v1/checkpoints/c{number}"
    if (
        cluster.post(f"{path}/prepare", on_doubt="keep").status
        == cluster.post(f"{path}/commit").status
        == 200
    ):
        cluster.post(f"{path}/restore").ok()


async def load(cluster: Cluster) -> tuple[list[int], int]:
    """The lengths of the replies, and how many disturbances there were."""
    lengths, numbers, disturbances, workers = [], iter(range(CALLS)), 0, cluster.workers

    async def call(http: aiohttp.ClientSession, number: int) -> int:
        messages = [{"role": "user", "content": f"Task {number}"}]
        body = {"model": "stub", "max_tokens": FIRST_LIMIT + number, "messages": messages}
        for tries in itertools.count():
            url = f"{workers[(number + tries) % len(workers)]}/r/r{number}/v1/chat/completions"
            with suppress(aiohttp.ClientError):
                async with http.post(url, json=body, headers={"Idempotency-Key": str(number)}) as answer:
                    return int((await answer.json())["usage"]["completion_tokens"])
            await asyncio.sleep(0.1)
        raise AssertionError

    async def client(http: aiohttp.ClientSession) -> None:
        for number in numbers:
            lengths.append(await call(http, number))

    async def trainer() -> None:
        nonlocal disturbances
        for disturbances in itertools.count():
            await asyncio.sleep(INTERVAL_S)
            await asyncio.to_thread(disturb, cluster, disturbances)

    headers, connector = {"Authorization": f"Bearer {cluster.token}"}, aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(headers=headers, connector=connector, raise_for_status=True) as http:
        disturbing = asyncio.create_task(trainer())
        await asyncio.gather(*(client(http) for _ in range(CLIENTS)))
        disturbing.cancel()
    return lengths, disturbances


class Meter(aborts.Meter):
    async def generate(self, seconds: float, name: str | None = None) -> bool:
        began = asyncio.get_running_loop().time()
        try:
            return await super().generate(seconds, name)
        except asyncio.CancelledError:
            self.busy_s += asyncio.get_running_loop().time() - began
            raise


def main(save_every_s: str = "0.5", name: str = "vllm") -> None:
    sampler: Any = Sampler(Toy())
    meter, options = Meter(), [f"--save-every={save_every_s}"]
    with (
        tempfile.TemporaryDirectory() as directory,
        serving(make_app(sampler, engine=Engine(name == "sglang"), updates=meter)) as engine,
        running_cluster(Path(directory, "run"), hosts=1, upstreams=[f"{engine}/v1"], options=options) as run,
    ):
        lengths, disturbances = asyncio.run(load(run))
    drawn = [sampler.first_draws[FIRST_LIMIT + number] for number in range(CALLS)]
    long = [sum(tokens * TOKEN_S > INTERVAL_S for tokens in each) for each in (drawn, lengths)]
    print(
        f"saving every {save_every_s} s on {name}, {CALLS} calls, {disturbances} restores and kills: "
        f"engine time wasted {1 - sum(lengths) * TOKEN_S / meter.busy_s:.2%}, "
        f"mean length {sum(lengths) / sum(drawn) - 1:+.2%}, "
        f"replies longer than the interval {long[0]} drawn and {long[1]} delivered"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])

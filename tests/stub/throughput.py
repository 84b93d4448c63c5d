"""Measures the stub with 250 KB requests: `uv run python -m tests.stub.throughput`."""

import asyncio
import subprocess
import time

import aiohttp
import msgspec
import uvloop

from rollbook.stub import generate
from tests.support.cluster import ROLLBOOK
from tests.support.ports import port_block

CLIENTS = 96
SECONDS = 5


def long_request():
    seeds = ({"messages": [{"role": "user"}], "seed": seed, "stub": {"tokens": 940}} for seed in range(67))
    messages = [generate(request).message for request in seeds]
    body = {"messages": messages, "logprobs": True, "return_token_ids": True, "stub": {"tokens": 300}}
    return msgspec.json.encode(body)


async def calls_per_second(url, body):
    await asyncio.sleep(2)  # For every process to start listening.
    started = time.monotonic()

    async def client(session):
        calls = 0
        while time.monotonic() - started < SECONDS:
            async with session.post(url, data=body, raise_for_status=True) as response:
                async for _ in response.content.iter_any():
                    pass
            calls += 1
        return calls

    async with aiohttp.ClientSession() as session:
        counts = await asyncio.gather(*(client(session) for _ in range(CLIENTS)))
    return sum(counts) / (time.monotonic() - started)


def main():
    body = long_request()
    for processes in 1, 2, 4:
        with port_block() as port:
            stub = subprocess.Popen([ROLLBOOK, "stub", f"--port={port}", f"--processes={processes}"])
            try:
                rate = uvloop.run(calls_per_second(f"http://127.0.0.1:{port}/v1/chat/completions", body))
            finally:
                stub.terminate()
                stub.wait()
        print(f"{processes} processes: {rate:.0f} calls/s of {len(body) // 1000} KB")


if __name__ == "__main__":
    main()

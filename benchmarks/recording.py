"""A worker's CPU for one call, and its row's size, with and without sampling masks and top logprobs.

    python benchmarks/recording.py

The stub runs in a process of its own, so its CPU is not counted. Its masks have 4.5 ids on average.
"""

import asyncio
import statistics
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress

from rollbook.config import Engine
from rollbook.engines.upstream import Upstreams
from rollbook.wire.chat import ChatRequest
from rollbook.wire.parsing.jsontext import dumps

PORT = 8731
RECORDS = {"nothing": (), "masks": ("sampling_mask",), "both": ("sampling_mask", "top_logprobs:20")}
SIZES = [(1_000, 60, 30), (128_000, 500, 10), (1_000, 20_000, 3)]
"""About so many tokens in the prompt and in the reply, and how many calls to time."""


async def measure(record: tuple[str, ...], prompt: int, reply: int, calls: int) -> tuple[float, float, int]:
    """The median CPU, the longest that the event loop was held, and the row's bytes."""
    seconds, held = [], [0.0]

    async def watch() -> None:
        while True:
            before = time.thread_time()
            await asyncio.sleep(0.02)
            held.append(time.thread_time() - before)

    async with Upstreams([f"http://127.0.0.1:{PORT}/v1"], Engine(record=record)) as upstreams:
        watching = asyncio.create_task(watch())
        for seed in range(calls + 1):
            body = {"messages": [{"role": "user", "content": "word" * prompt}], "model": "stub", "seed": seed}
            began, chat = time.process_time(), ChatRequest(body | {"stub": {"tokens": reply, "latency_s": 0}})
            made = await upstreams.generate("r", chat.for_engine, "c", logprobs=False)
            _, row = await asyncio.to_thread(chat.row, dumps(chat.reply("c", made)), made, None)
            seconds.append(time.process_time() - began)
            assert bool(made.kept) == bool(record) and not (made.kept and made.kept.lacking)
        watching.cancel()
    return statistics.median(seconds[1:]), max(held), len(row)


def wait_for_stub() -> None:
    while True:
        with suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{PORT}/health"):
            return
        time.sleep(0.1)


def main() -> None:
    print("engine  prompt   reply  records   CPU ms  held ms  row KB")
    for engine in "vllm", "sglang":
        with subprocess.Popen(
            [sys.executable, "-m", "rollbook", "stub", f"--port={PORT}", f"--engine={engine}"],
            stdout=subprocess.DEVNULL,
        ) as stub:
            try:
                wait_for_stub()
                for prompt, reply, calls in SIZES:
                    for name, record in RECORDS.items():
                        cpu, held, size = asyncio.run(measure(record, prompt, reply, calls))
                        figures = f"{cpu * 1e3:7.1f} {held * 1e3:8.0f} {size / 1e3:7.1f}"
                        print(f"{engine:6} {prompt:7} {reply:7}  {name:8} {figures}")
            finally:
                stub.terminate()


if __name__ == "__main__":
    main()

"""What the trainers' adapters add to a batch of rollouts, from the agents' last reply to the trainer's rows.

Start `rollbook up --dir DIR`. Then, with an environment that scripts/test-trainers has made:

    PYTHONPATH=src .tools/trainers/trl/bin/python benchmarks/handover.py DIR trl
"""

import argparse
import asyncio
import importlib
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import aiohttp

from rollbook.trainers import Outcome, Runner
from rollbook.trainers.sequences import sequences


@contextmanager
def timed(times, name):
    began, cpu = time.perf_counter(), time.process_time()
    yield
    times[name] = (
        f"{(time.perf_counter() - began) * 1000:.0f} ms (CPU {(time.process_time() - cpu) * 1000:.0f})"
    )


def to_rows(trainer):
    if trainer == "trl":
        joined = importlib.import_module("rollbook.trainers.trl_rows").joined
        return lambda result: joined(sequences(result), 0)
    outputs = importlib.import_module("rollbook.trainers.verl_agent_loop").outputs
    return lambda result: outputs(result, 0, 0, 0)


def measure(cluster, convert, rollouts, tokens, directory):
    replied, at_once, finish = threading.Semaphore(0), asyncio.Semaphore(32), asyncio.Event()
    loops = set()

    async def agent(episode):
        async def snapshot(_):
            return {"sandbox": episode.rollout}

        episode.snapshot = snapshot
        loops.add(asyncio.get_running_loop())
        messages = [{"role": "user", "content": "Fix the test."}]
        body = {"model": "stub", "messages": messages, "stub": {"tokens": tokens, "latency_s": 0}}
        url, headers = f"{episode.base_url}/chat/completions", {"Authorization": f"Bearer {episode.key}"}
        async with at_once, aiohttp.request("POST", url, json=body, headers=headers) as answer:
            call = (await answer.json())["id"]
        replied.release()
        await finish.wait()
        return Outcome(1.0, call)

    times, folder, keys = {}, Path(directory, "step"), list(map(str, range(rollouts)))
    with Runner(cluster, agent, directory) as runner:
        started = [runner.start(key, key) for key in keys]
        for _ in keys:
            replied.acquire()
        with timed(times, "save"):
            runner.save(folder, 0)
        runner.set_weights(1)
        with timed(times, "finish and read"):
            loops.pop().call_soon_threadsafe(finish.set)
            results = [each.result() for each in started]
        with timed(times, "convert"):
            for result in results:
                convert(result)
        with timed(times, "release"):
            runner.release(keys)
    with Runner(cluster, agent, directory) as runner:
        with timed(times, "restore"):
            runner.restore(folder, 0)
        runner.release(keys)
    return times


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir")
    parser.add_argument("trainer", choices=["trl", "verl"])
    parser.add_argument(
        "--sizes", nargs="+", default=["8x256", "512x8192", "4096x1024"], metavar="ROLLOUTSxTOKENS"
    )
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    convert = to_rows(options.trainer)
    with tempfile.TemporaryDirectory() as directory:
        for size in options.sizes * options.repeats:
            times = measure(options.dir, convert, *map(int, size.split("x")), directory)
            print(
                size,
                *(f"{name} {took}" for name, took in times.items()),
                sep="; ",
                flush=True,
            )

"""How often two draws of a real model give the very same reply, although its logprobs say that it is rare.

    python journal/experiments/echoes_served.py --raw URL --processed URL --sglang URL

The first two are vLLM, the second with `--logprobs-mode processed_logprobs`. `tests/engines/real/servers.py`
starts them. A seed gives the same reply on both, so the second tells the true odds of the first's replies.
"""

import argparse
import asyncio
import math
from collections import Counter
from typing import NamedTuple

import aiohttp

THRESHOLD = -22.2
SETTINGS = [{"temperature": each} for each in (1, 0.6, 0)]
SYSTEM = "You are a coding agent in a shell. Answer in one or two sentences, or with one command."
TASKS = [
    (
        "Find the file that defines parse_config.",
        "grep -rn parse_config .",
        "./app/config.py:12:def parse_config",
    ),
    (
        "Make the tests pass.",
        "pytest -q",
        "FAILED test_math.py::test_add - assert 3 == 4\n1 failed, 7 passed",
    ),
    ("Make the tests pass.", "pytest -q", "8 passed in 0.31s"),
    ("Start the server.", "python serve.py", "ModuleNotFoundError: No module named 'flask'"),
    ("Commit the change.", "git status -s", " M src/cache.py\n?? notes.txt"),
    ("Why does the build fail?", "make", "main.c:14: error: expected ';' before 'return'"),
    ("Free some disk space.", "du -sh /var/*", "12G /var/log\n300M /var/lib"),
    ("Read the settings.", "cat settings.json", "cat: settings.json: No such file or directory"),
]


class Reply(NamedTuple):
    task: int
    tokens: tuple[int, ...]


async def draw(session, url, task, settings):
    """The reply, and the sum of its logprobs. One that reached the limit has None, and proves nothing."""
    asked, command, output = TASKS[task]
    turns = ("system", SYSTEM), ("user", asked), ("assistant", command), ("user", f"{output}\nWhat next?")
    body = {"model": "m", "messages": [{"role": role, "content": text} for role, text in turns]}
    body |= {"max_tokens": 80, "logprobs": True, "return_token_ids": True} | settings
    async with session.post(f"{url}/v1/chat/completions", json=body) as answer:
        [choice] = (await answer.json())["choices"]
    total = sum(each["logprob"] for each in choice["logprobs"]["content"])
    tokens = tuple(choice.get("token_ids") or choice["response_token_ids"])
    return Reply(task, tokens), total if choice["finish_reason"] == "stop" else None


def describe(drawn, count, truth):
    passing = [reply for reply, total in drawn if total is not None and total < THRESHOLD]
    whole = sum(total is not None for _, total in drawn)
    twins = sum(math.comb(times, 2) for times in Counter(passing).values())
    odds = [math.exp(truth[reply]) for reply in passing if reply in truth]
    true = f"{sum(odds) / len(odds):.0e} | {max(odds):.0e} | {len(odds)}" if odds else "| |"
    return (
        f"{whole} of {len(drawn)} | {len(passing)} | {twins} of {len(TASKS) * math.comb(count, 2)} | {true}"
    )


async def main(servers, count):
    async def all_draws(kind, settings):
        seeds = [{} if kind == "sglang" else {"seed": 1000 + seed} for seed in range(count)]
        asked = [(task, seed | settings) for task in range(len(TASKS)) for seed in seeds]
        return await asyncio.gather(*(draw(session, servers[kind], *each) for each in asked))

    print(
        "| Sampling | Logprobs | Whole | Pass | Equal pairs that pass | Mean true odds | Worst | Known for |"
    )
    async with aiohttp.ClientSession(
        timeout=aiohttp.ClientTimeout(),
        raise_for_status=True,
        connector=aiohttp.TCPConnector(force_close=True),
    ) as session:
        for settings in SETTINGS:
            drawn = await asyncio.gather(*(all_draws(kind, settings) for kind in servers))
            drawn = dict(zip(servers, drawn, strict=True))
            for kind in filter(drawn.get, drawn):
                truth = {} if kind == "sglang" or not settings["temperature"] else dict(drawn["processed"])
                print(f"| {settings} | {kind} | {describe(drawn[kind], count, truth)} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "raw", "processed", "sglang":
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--draws", type=int, default=12, help="for each prompt")
    given = vars(parser.parse_args())
    asyncio.run(main(given, given.pop("draws")))

"""Prints what an arrival costs a shard as its rollout grows, and what odd bodies cost a worker.

python -m tests.limits.measure
"""

import json
import statistics
import time
from functools import partial

from rollbook.core.errors import ApiError
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from tests.limits.shard import Shard
from tests.wire.samples import understood


def seconds(work):
    started = time.process_time()
    work()
    return time.process_time() - started


def arrivals(size):
    chain, loop = Shard(), Shard()
    for n in range(size):
        chain.deliver(f"c{n}", f"q{n}", quote=n and f"reply to q{n - 1}")
        loop.deliver(f"c{n}", "same")
    cases = {
        "continuation": lambda n: chain.arrive(f"a{n}", f"a{n}", quote=f"reply to q{size - 1}"),
        "no match": lambda n: chain.arrive(f"b{n}", f"b{n}", quote="unknown"),
        "equal request": lambda n: loop.arrive(f"a{n}", "same"),
    }
    for name, arrive in cases.items():
        took = statistics.median(seconds(partial(arrive, n)) for n in range(21))
        print(f"{size:>6} calls, {name}: {took * 1e6:.0f} us")


def bodies():
    def said(role, content):
        return {"messages": [{"role": role, "content": content}]}

    text = {"type": "text", "text": "x" * 400}
    cases = {
        "60 MB of text": (Chat, said("user", "x" * 60_000_000)),
        "19,000 messages": (Chat, {"messages": [{"role": "user", "content": "x" * 1000}] * 19_000}),
        "190,000 empty blocks": (Chat, said("user", [{}] * 190_000)),
        "490,000 empty blocks": (Chat, said("user", [{}] * 490_000)),
        "60,000 text blocks": (Messages, said("assistant", [text] * 60_000)),
        "60,000 assistant items": (
            Responses,
            {"input": [{"role": "assistant", "content": "x" * 400}] * 60_000},
        ),
    }
    for name, (kind, body) in cases.items():
        data, started, outcome = json.dumps(body).encode(), time.process_time(), "read"
        try:
            understood(kind, data)
        except ApiError as error:
            outcome = error.code
        print(f"{name}: {outcome} in {time.process_time() - started:.2f} s", flush=True)


if __name__ == "__main__":
    for size in (33, 1000, 10_000):
        arrivals(size)
    bodies()

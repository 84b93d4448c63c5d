"""Who shares the search for a live worker."""

import asyncio
import socket
from collections import Counter
from contextlib import suppress

from rollbook import AsyncRollbook
from tests.client.test_client import STATUS, TOKEN, silent, stack, worker  # noqa: F401


async def test_a_rolls_holds_leave_a_silent_rack_together(worker, stack):  # noqa: F811
    rack = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
    good = worker({"rollouts": [{"rollout": "r", "state": "held", "token": 1}]})
    good.health, good.probe_s = 200, 0.2
    book = AsyncRollbook([*(f"127.0.0.1:{each.getsockname()[1]}" for each in rack), good.url], TOKEN)
    book.enter_timeline(3)
    async with book._kept_open() as busy:
        await asyncio.gather(*(busy.hold("step", ["r"], epoch=7) for _ in range(100)))
    assert len(good.requests) == 100
    methods = Counter(request[:4] for each in rack for request in requests_to(each))
    searching = methods[b"GET "] - methods[b"POST"]  # Each hold probes its own worker once.
    assert 0 < searching < methods[b"POST"]


async def test_clients_whose_lists_only_begin_alike_search_apart(worker, silent, stack):  # noqa: F811
    off = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    off_url, good = f"127.0.0.1:{off.getsockname()[1]}", worker(STATUS)
    good.health, good.probe_s = 200, 0.2
    books = (AsyncRollbook([silent, *rest], TOKEN) for rest in ([good.url, off_url], [off_url, good.url]))
    await asyncio.gather(*(book.status() for book in books))
    assert len(good.requests) == 2
    assert all(each.startswith(b"GET /healthz") for each in requests_to(off) if each)


def requests_to(listener):
    """What its kernel has taken for it, by connection."""
    listener.setblocking(False)
    found = []
    with suppress(BlockingIOError):
        while True:
            with listener.accept()[0] as connection:
                found.append(connection.recv(100))
    return found

"""Blocking work for an event loop. A thread pool takes none once the main thread has ended."""

import asyncio
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from ipaddress import ip_address
from typing import TypeVar

T = TypeVar("T")


def in_new_thread(job: Callable[[], T], name: str, *, daemon: bool = True) -> asyncio.Future[T]:
    outcome: Future[T] = Future()

    def run() -> None:
        if outcome.set_running_or_notify_cancel():
            try:
                outcome.set_result(job())
            except BaseException as error:
                outcome.set_exception(error)

    threading.Thread(target=run, name=name, daemon=daemon).start()
    return asyncio.wrap_future(outcome)


async def addresses_of(name: str) -> list[str]:
    with suppress(ValueError):
        return [str(ip_address(name))]
    found = await in_new_thread(
        lambda: socket.getaddrinfo(name, None, type=socket.SOCK_STREAM), "rollbook-dns"
    )
    return list(dict.fromkeys(str(each[4][0]) for each in found))

"""Noticing that a worker has gone, and that it is back, with the times of `rollbook.agent.route`."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from urllib.parse import urlsplit

from rollbook.common.probing import PROBE_EVERY_S, PROBE_S
from rollbook.drill.traffic.connection import Connection, Pool

LEAST_GAP_S = 0.5


class Lookout:
    def __init__(
        self,
        workers: list[str],
        ca: str | None,
        on_silent: Callable[[str, str | None], None],
        on_answer: Callable[[str], None] = lambda _: None,
        haste: float = 1,
    ) -> None:
        """`on_silent` gets the worker and the socket's error, from the second failed probe in a row on.

        Its probes are `haste` times as frequent as an agent's, and as much less patient.
        """
        self._every_s, self._limit_s = PROBE_EVERY_S / haste, PROBE_S / haste
        self._workers, self._pool = workers, Pool(workers, ca)
        self._on_silent, self._on_answer = on_silent, on_answer
        self._suspect = {worker: asyncio.Event() for worker in workers}
        self.heard = dict.fromkeys(workers, time.time())
        self.said: dict[str, bytes] = {}
        """The body of each one's last answer to a probe."""
        self.shunned: set[str] = set()
        self.usable = workers
        """Those that are not shunned, unless all are."""

    def note(self, worker: str, status: int | None) -> None:
        """How a request ended. It has no status if its connection failed."""
        if status:
            self.heard[worker] = time.time()
        if status in (None, 307, 503):
            self._suspect[worker].set()

    async def watch(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for worker in self._workers:
                tasks.create_task(self._watch(worker))

    async def _watch(self, worker: str) -> None:
        suspect, missed = self._suspect[worker], 0.0
        while True:
            await asyncio.sleep(LEAST_GAP_S)
            while not suspect.is_set() and (left_s := self.heard[worker] + self._every_s - time.time()) > 0:
                await _wait(suspect, left_s)
            in_question = suspect.is_set() or worker in self.shunned
            suspect.clear()
            asked, probe = time.time(), await ask_ready(self._pool, worker, self._limit_s)
            if status := probe.response.status:
                self.heard[worker] = time.time()
                self.said[worker] = bytes(probe.response.body)
                self._shun(worker, in_question and status != 200)
                self._on_answer(worker)
            elif self.heard[worker] < asked:
                self._shun(worker, True)
                if missed < self.heard[worker]:
                    missed = time.time()
                elif max(self.heard.values()) > missed:  # Otherwise this process may be the one that is lost.
                    self._on_silent(worker, probe.error)
                suspect.set()

    def _shun(self, worker: str, shunned: bool) -> None:
        if shunned != (worker in self.shunned):
            self.shunned ^= {worker}
            self.usable = [each for each in self._workers if each not in self.shunned] or self._workers


async def ask_ready(pool: Pool, worker: str, limit_s: float = PROBE_S) -> Connection:
    done, host = asyncio.Event(), urlsplit(worker).netloc
    with contextlib.closing(pool.take(worker, reuse=False)) as connection:
        connection.send(f"GET /readyz HTTP/1.1\r\nHost: {host}\r\n\r\n".encode(), done.set)
        await _wait(done, limit_s)
    return connection


async def _wait(event: asyncio.Event, seconds: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()

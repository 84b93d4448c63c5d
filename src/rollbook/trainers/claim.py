"""Keeps a job's claim on its cluster, so that no other job restores it or relabels its weights."""

import asyncio
import atexit
import os
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from typing import Any
from uuid import uuid4

from rollbook.client import AsyncRollbook, RollbookError
from rollbook.client.threads import private_loop

POLL_S = 1.0
GIVE_UP_S = 3.0
"""A job that ends does not wait long for a cluster that may have stopped."""


def job_of(name: str) -> str:
    """The job that a checkpoint's name, or a prefix, belongs to."""
    return name.partition(".")[0]


class Claim:
    """It has a thread of its own, so that it answers the cluster while an agent blocks the agents' loop."""

    def __init__(
        self,
        book: AsyncRollbook,
        name: str,
        place: str,
        on_notice: Callable[[float], object],
        *,
        take_over: bool,
    ) -> None:
        """`on_notice` is told, once, how many seconds the cluster will wait for a last save.

        Jobs with one `place` follow each other, as when a killed job's directory has been emptied.
        """
        self._place = place
        self._on_notice, self._noticed = on_notice, False
        self._book, self.name, self._take_over = book, name, take_over
        self._holder, self._pid = uuid4().hex, os.getpid()
        self._follows: str | None = None
        self.replaced: set[str] = set()
        """The related jobs from which this one has taken the cluster, since they had fallen silent."""
        self._held = False
        self._lock = asyncio.Lock()
        self._stack = ExitStack()
        self._loop = self._stack.enter_context(private_loop())
        self._submit(self._keep())
        atexit.register(self.close)
        self._stack.callback(atexit.unregister, self.close)

    def take(self, follows: str | None = None) -> Future[None]:
        """Before each change to the cluster. `follows` is the job whose checkpoint this one goes on from."""
        return self._submit(self._take(follows))

    async def taken(self, follows: str | None = None) -> None:
        if follows or not self._held:
            await asyncio.wrap_future(self.take(follows))

    def look(self) -> None:
        """Now, for a job that is ending, perhaps since it has heard of a notice by itself."""
        with suppress(RollbookError, OSError):
            if self._held:
                self._submit(asyncio.wait_for(self._look(), GIVE_UP_S)).result()

    def say_saved(self) -> Future[None]:
        """Lets a cluster stop that has had a notice."""
        return self._submit(self._say_saved())

    def give_up(self) -> None:
        """Until the next `take`."""
        if self._held and os.getpid() == self._pid:  # A forked process lacks the thread.
            self._submit(self._give_up()).result()

    def close(self) -> None:
        self.give_up()
        self._stack.close()

    def _submit(self, work: Coroutine[Any, Any, None]) -> Future[None]:
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    async def _take(self, follows: str | None) -> None:
        if self._held and follows in (None, self._follows):
            return
        async with self._lock:
            if not self._held or follows not in (None, self._follows):
                self._follows = follows or self._follows
                await self._claim()

    async def _claim(self) -> None:
        before = None if self._held or self._take_over else (await self._book.claimed()).run
        for follows in filter(None, (self._follows, self._place)):
            await self._book.claim(self.name, self._holder, follows=follows, take_over=self._take_over)
        self._held, self._take_over = True, False
        self.replaced.update({before} - {self.name} if before else ())

    async def _say_saved(self) -> None:
        with suppress(RollbookError, TimeoutError):
            async with asyncio.timeout(GIVE_UP_S), self._lock:
                if self._held:
                    await self._book.claim(self.name, self._holder, saved=True)

    async def _give_up(self) -> None:
        with suppress(RollbookError, TimeoutError):
            async with asyncio.timeout(GIVE_UP_S), self._lock:
                await self._book.give_up_claim(self._holder)
                self._held = False
        self._held = False

    async def _keep(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            with suppress(RollbookError, OSError):
                if self._held:
                    await self._look()

    async def _look(self) -> None:
        seen = await self._book.claimed()
        if seen.notice_s is not None and not self._noticed:
            self._on_notice(seen.notice_s)
        self._noticed = seen.notice_s is not None
        async with self._lock:
            if seen.run not in (None, self.name):  # Its next change is then refused.
                self._held = False
            # A second process of this job, such as an evaluation, gives the cluster up as it ends.
            elif self._held and (seen.asked or not seen.run):
                await self._claim()

"""The one event loop on which a process's clients do their work.

It has a thread of its own, so that probes and receipts go on while the agent runs a tool, and so that the
blocking client and the async one are the same code.
"""

import asyncio
import atexit
import multiprocessing.util
import os
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

from rollbook.agent.following import Follower
from rollbook.agent.network import Network
from rollbook.agent.receipts import Outbox
from rollbook.relay.caller import CallerFile
from rollbook.system.open_files import raise_open_file_limit

T = TypeVar("T")


class Background:
    def __init__(self) -> None:
        raise_open_file_limit()
        self.loop = asyncio.SelectorEventLoop()
        self.network = Network()
        self.outbox = Outbox()
        self._followers: dict[tuple[str, str], Follower] = {}
        threading.Thread(target=self.loop.run_forever, name="rollbook-agent", daemon=True).start()
        if multiprocessing.parent_process():  # If it was forked, it exits with no `atexit`.
            if multiprocessing.util.is_exiting():
                self._flush_at_exit()
            else:
                multiprocessing.util.Finalize(None, self._flush_at_exit, exitpriority=0)

    def _flush_at_exit(self) -> None:
        """Agents may run on in other threads, for which the child then waits."""

        def others() -> list[threading.Thread]:
            running = {each for each in threading.enumerate() if each.is_alive() and not each.daemon}
            return list(running - {last, threading.main_thread()})

        def flush() -> None:
            while running := others():
                running[0].join()
            self.run(self.outbox.flush()).result()

        last = threading.Thread(target=flush, name="rollbook-agent-exit", daemon=False)
        if others():
            last.start()
        else:
            flush()

    def run(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(work, self.loop)

    def follower(self, path: str, default_ca: str) -> Follower:
        if (path, default_ca) not in self._followers:
            self._followers[path, default_ca] = Follower(CallerFile(path, default_ca))
        return self._followers[path, default_ca]

    async def stop(self) -> None:
        await self.outbox.flush()
        for network in self.network, *(each.network for each in self._followers.values()):
            await network.close()


_starting = threading.Lock()
_by_process: dict[int, Background] = {}
"""A forked child keeps its parent's, since collecting that would close the parent's connections."""


def background() -> Background:
    if not (found := _by_process.get(pid := os.getpid())):
        with _starting:
            found = _by_process[pid] = _by_process.get(pid) or Background()
    return found


@atexit.register
def _stop() -> None:
    if found := _by_process.get(os.getpid()):
        found.run(found.stop()).result()


os.register_at_fork(
    before=_starting.acquire, after_in_parent=_starting.release, after_in_child=_starting.release
)

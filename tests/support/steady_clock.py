"""A clock for async tests whose client and server share this process, and talk over real sockets.

It stands still while any event loop, or a thread that works for one, has something to do. Once all are
waiting, it runs ahead to the next timer. So work takes no time, however busy the machine is, and a wait costs
about a tenth of its length. Mark the test with `@steadily`.

The kernel's timers, other processes and plain threads keep real time. A test that depends on those, or that
blocks its loop until a timer fires, cannot use it.
"""

import asyncio
import math
import selectors
import threading
import time
from contextlib import contextmanager

import pytest

_LONGEST_JUMP_S = 0.01
_POLL_S = 0.001
"""The real time before each jump, in which a packet that is on its way through the kernel can arrive."""
_select = selectors.DefaultSelector.select
_run_forever, _run_in_executor = asyncio.BaseEventLoop.run_forever, asyncio.BaseEventLoop.run_in_executor
_running = None
steadily = pytest.mark.usefixtures("steady_clock")


class Clock:
    def __init__(self):
        self._now = time.monotonic()
        self._lock = threading.RLock()
        self._threads = {}
        """Those that run a loop. One that is waiting has its selector and deadline, and a busy one None."""
        self._jobs = set()

    def now(self):
        with self._lock:
            self._now += 1e-7  # As with a real clock, no two readings are equal.
            return self._now

    def _set(self, waiting):
        with self._lock:
            self._threads[threading.get_ident()] = waiting

    def run_forever(self, loop):
        self._set(None)
        try:
            _run_forever(loop)
        finally:
            with self._lock:
                del self._threads[threading.get_ident()]

    def run_in_executor(self, loop, *arguments):
        self._jobs.add(job := _run_in_executor(loop, *arguments))
        job.add_done_callback(self._jobs.discard)
        return job

    def select(self, selector, timeout):
        if threading.get_ident() not in self._threads or (timeout is not None and timeout <= 0):
            return _select(selector, timeout)
        deadline = self.now() + (math.inf if timeout is None else timeout)
        with self.waiting(selector, deadline):
            while not (events := _select(selector, _POLL_S)) and self._advance() < deadline:
                pass
        return events

    @contextmanager
    def waiting(self, selector=None, deadline=math.inf):
        if threading.get_ident() not in self._threads:
            yield
            return
        self._set((selector, deadline))
        try:
            yield
        finally:
            self._set(None)

    def _advance(self):
        with self._lock:
            waits = self._threads.values()
            if all(waits) and not self._jobs and not any(each and _select(each, 0) for each, _ in waits):
                due = min(deadline for _, deadline in waits)
                self._now = max(self._now, min(due, self._now + _LONGEST_JUMP_S))
            return self._now


def result_of(future):
    """Blocks until another thread's loop has done a job, and lets the clock run meanwhile."""
    if not _running:
        return future.result()
    with _running.waiting():
        return future.result()


@pytest.fixture
def steady_clock(monkeypatch):
    clock = Clock()
    monkeypatch.setattr(f"{__name__}._running", clock)
    monkeypatch.setattr(time, "monotonic", clock.now)
    monkeypatch.setattr(selectors.DefaultSelector, "select", lambda self, t=None: clock.select(self, t))
    monkeypatch.setattr(asyncio.BaseEventLoop, "run_forever", lambda self: clock.run_forever(self))
    monkeypatch.setattr(asyncio.BaseEventLoop, "run_in_executor", lambda *each: clock.run_in_executor(*each))

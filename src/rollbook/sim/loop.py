"""Virtual time, and a small event loop for each simulated process.

Freezing a process is not running its loop, and crashing it is never running it again. Either can happen
between any two callbacks.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from heapq import heappop, heappush
from typing import Any, TypeVar

T = TypeVar("T")
Callback = Callable[..., object]

_MAX_CALLBACKS_AT_ONCE = 200_000


class Spinning(Exception):
    """A process keeps itself busy without ever waiting."""


class Timer:
    __slots__ = ("args", "callback", "loop")

    def __init__(self, loop: "Loop | None", callback: Callback, args: tuple[Any, ...]) -> None:
        self.loop = loop
        self.callback: Callback | None = callback
        self.args = args

    def cancel(self) -> None:
        self.callback = None

    def fire(self) -> None:
        if self.callback:
            self.callback(*self.args)


class Scheduler:
    def __init__(self, lag_s: float) -> None:
        self.now = 0.0
        self.stopped = False
        self.steps = 0
        self.loops: list[Loop] = []
        self.runnable: deque[Loop] = deque()
        self._lag_s = lag_s
        """Events this close together reach a loop in one batch, as they do on a busy machine."""
        self._timers: list[tuple[float, int, Timer]] = []
        self._count = 0

    def add(self, when: float, timer: Timer) -> Timer:
        self._count += 1
        heappush(self._timers, (when, self._count, timer))
        return timer

    def after(self, seconds: float, callback: Callback, *args: Any) -> Timer:
        """Something that happens outside every process."""
        return self.add(self.now + seconds, Timer(None, callback, args))

    def run(self) -> None:
        timers, runnable = self._timers, self.runnable
        outer = asyncio._get_running_loop()
        try:
            while not self.stopped:
                while runnable:
                    runnable.popleft().run()
                while timers and not timers[0][2].callback:
                    heappop(timers)
                if not timers or self.stopped:
                    return
                now = self.now = max(self.now, timers[0][0] + self._lag_s)
                while timers and timers[0][0] <= now:
                    timer = heappop(timers)[2]
                    if timer.loop is None:
                        timer.fire()
                    elif timer.callback:
                        timer.loop.call_soon(timer.fire)
        finally:
            for loop in self.loops:
                loop.kill()
            for loop in self.loops:
                loop.close()
            asyncio._set_running_loop(outer)


class Loop:
    """As much of `asyncio.AbstractEventLoop` as the protocol uses."""

    def __init__(self, scheduler: Scheduler, rate: float = 1.0, offset: float = 0.0) -> None:
        self._scheduler = scheduler
        self.rate = rate
        self._offset = offset
        self._ready: deque[tuple[Callback, tuple[Any, ...]]] = deque()
        self._tasks: list[asyncio.Task[Any]] = []
        self._asleep = True
        self._freezes = 0
        self._frozen_since = 0.0
        self._frozen_s = 0.0
        self._fuse = 0
        self._interruption: Callable[[], object] | None = None
        self._self: Any = self
        self.alive = True
        self.step_s = 0.0
        """How long each callback takes, if the process is short of CPU."""
        self.busy_s = 0.0
        """How long they have taken in all."""
        scheduler.loops.append(self)

    def time(self) -> float:
        return self._offset + self._scheduler.now * self.rate

    def time_awake(self) -> float:
        """A clock that stops while the process is frozen."""
        return (self._frozen_since if self._freezes else self.time()) - self._frozen_s

    def call_soon(self, callback: Callback, *args: Any, context: object = None) -> None:
        if self.alive:
            self._ready.append((callback, args))
            if self._asleep:
                self._asleep = False
                self._scheduler.runnable.append(self)

    def call_later(self, delay: float, callback: Callback, *args: Any) -> Timer:
        scheduler = self._scheduler
        # The nanosecond keeps rounding from firing a timer before its own clock says so.
        return scheduler.add(scheduler.now + delay / self.rate + 1e-9, Timer(self, callback, args))

    def call_at(self, when: float, callback: Callback, *args: Any) -> Timer:
        return self.call_later(when - self.time(), callback, *args)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self._self)

    def create_task(self, work: Coroutine[Any, Any, T], name: str | None = None) -> asyncio.Task[T]:
        task = asyncio.Task(work, loop=self._self, name=name)
        self._tasks.append(task)
        return task

    def run_in_executor(self, executor: None, work: Callable[[], T]) -> asyncio.Future[T]:
        """There are no threads, so the work runs on this loop."""

        async def run() -> T:
            await asyncio.sleep(0)
            return work()

        return self.create_task(run())

    get_debug = staticmethod(bool)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Only the garbage collector calls this. Failures reach the simulator through each process's crew."""

    def run(self) -> None:
        ready, steps = self._ready, 0
        asyncio._set_running_loop(self._self)
        while ready and not self._freezes:
            callback, args = ready.popleft()
            callback(*args)
            steps += 1
            if steps > _MAX_CALLBACKS_AT_ONCE:
                raise Spinning(callback)
            if self._interruption:
                self._burn_fuse()
        self._scheduler.steps += steps
        if self.step_s and steps:
            self.busy_s += steps * self.step_s
            self._scheduler.after(steps * self.step_s, self._end_turn)
        else:
            self._asleep = True

    def _end_turn(self) -> None:
        self._scheduler.runnable.append(self)

    def interrupt(self, callbacks: int, action: Callable[[], object]) -> None:
        """Do `action` once this many more callbacks have run."""
        self._fuse, self._interruption = callbacks, action

    def _burn_fuse(self) -> None:
        self._fuse -= 1
        if self._fuse <= 0 and (action := self._interruption):
            self._interruption = None
            action()

    def freeze(self) -> None:
        if not self._freezes:
            self._frozen_since = self.time()
        self._freezes += 1

    def thaw(self) -> None:
        self._freezes -= 1
        if not self._freezes:
            self._frozen_s += self.time() - self._frozen_since
            self.call_soon(bool)

    def kill(self) -> None:
        self.alive = False
        self._ready.clear()

    def close(self) -> None:
        """Unwind what is left now, so that no `finally` block runs in the middle of another simulation."""
        asyncio._set_running_loop(self._self)
        for task in self._tasks:
            work: Any = task.get_coro()
            while not task.done() and work and work.cr_frame:
                with suppress(RuntimeError):  # It has a `finally` block that waits.
                    work.close()
        self._tasks.clear()

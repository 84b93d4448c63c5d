"""Virtual time, and a small event loop for each simulated process.

Freezing a process is not running its loop, and crashing it is never running it again. Either can happen
between any two callbacks.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from heapq import heappop, heappush
from itertools import count
from typing import Any, TypeVar

T = TypeVar("T")
Callback = Callable[..., object]

_MAX_CALLBACKS_AT_ONCE = 200_000


class Spinning(Exception):
    """A process keeps itself busy without ever waiting."""


class Timer:
    """A callback that can be cancelled until the moment that it runs."""

    __slots__ = ("callback",)
    callback: Callback | None

    def cancel(self) -> None:
        self.callback = None


class Scheduler:
    def __init__(self, lag_s: float) -> None:
        self.now = 0.0
        self.stopped = False
        self.steps = 0
        self.loops: list[Loop] = []
        self.runnable: deque[Loop] = deque()
        self._lag_s = lag_s
        """Events this close together reach a loop in one batch, as they do on a busy machine."""
        self.events: list[tuple[float, int, Loop | None, Any, tuple[Any, ...]]] = []
        """A heap. Each has its time, its place in `order`, the loop that it is for, and its step."""
        self.order = count()

    def after(self, seconds: float, callback: Callback, *args: Any) -> Timer:
        """Something that happens outside every process."""
        (timer := Timer()).callback = callback
        heappush(self.events, (self.now + seconds, next(self.order), None, timer, args))
        return timer

    def arrive(self, seconds: float, loop: "Loop", callback: Callback, args: tuple[Any, ...]) -> None:
        """Something that reaches a process from outside."""
        heappush(self.events, (self.now + seconds, next(self.order), loop, callback, args))

    def run(self) -> None:
        events, runnable, lag_s = self.events, self.runnable, self._lag_s
        outer = asyncio._get_running_loop()
        try:
            while not self.stopped:
                while runnable:
                    runnable.popleft().run()
                while events and type(step := events[0][3]) is Timer and not step.callback:
                    heappop(events)
                if not events or self.stopped:
                    return
                if (due := events[0][0] + lag_s) > self.now:
                    self.now = due
                now = self.now
                while events and events[0][0] <= now:
                    _, _, to, step, args = heappop(events)
                    if to is None:
                        if step.callback:
                            step.callback(*args)
                    elif to.alive and (type(step) is not Timer or step.callback):
                        to.ready.append((step, args))  # This is `call_soon`, written out for speed.
                        if to.asleep:
                            to.asleep = False
                            runnable.append(to)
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
        self.ready: deque[tuple[Any, tuple[Any, ...]]] = deque()
        """Each is a callback or a `Timer`, with its arguments."""
        self._tasks: list[asyncio.Task[Any]] = []
        self._most_tasks = 0
        self.asleep = True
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
            self.ready.append((callback, args))
            if self.asleep:
                self.asleep = False
                self._scheduler.runnable.append(self)

    def call_later(self, delay: float, callback: Callback, *args: Any) -> Timer:
        scheduler, timer = self._scheduler, Timer()
        timer.callback = callback
        # The nanosecond keeps rounding from firing a timer before its own clock says so.
        when = scheduler.now + delay / self.rate + 1e-9
        heappush(scheduler.events, (when, next(scheduler.order), self, timer, args))
        return timer

    def call_at(self, when: float, callback: Callback, *args: Any) -> Timer:
        return self.call_later(when - self.time(), callback, *args)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self._self)

    def create_task(self, work: Coroutine[Any, Any, T], name: str | None = None) -> asyncio.Task[T]:
        task = asyncio.Task(work, loop=self._self, name=name)
        self._tasks.append(task)
        if len(self._tasks) > self._most_tasks:  # Memory that is used again is still in the CPU's cache.
            self._tasks = [each for each in self._tasks if not each.done()]
            self._most_tasks = 2 * len(self._tasks) + 16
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
        ready, steps = self.ready, 0
        asyncio._set_running_loop(self._self)
        while ready and not self._freezes:
            callback, args = ready.popleft()
            if type(callback) is not Timer or (callback := callback.callback):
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
            self.asleep = True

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
        self.ready.clear()

    def close(self) -> None:
        """Unwind what is left now, so that no `finally` block runs in the middle of another simulation."""
        asyncio._set_running_loop(self._self)
        for task in self._tasks:
            work: Any = task.get_coro()
            while not task.done() and work and work.cr_frame:
                with suppress(RuntimeError):  # It has a `finally` block that waits.
                    work.close()
        self._tasks.clear()

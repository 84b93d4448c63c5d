"""Keeps costly control requests from taking a worker's memory, or its loop, from calls and checkpoints."""

import asyncio
import types
from collections import deque
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar, cast

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.waiting import now, resolve, running_loop
from rollbook.protocol.workers.scheduler import MOST_PER_TURN, TURN_S

_LONGEST_REST_S = 0.5
LEASE_S = 3.0

T = TypeVar("T")


class Lane:
    """Requests of one kind take room in it, in the order in which they came."""

    def __init__(
        self, room: int, what: str, patience_s: float = timing.OVERLOADED, lease_s: float = 0
    ) -> None:
        """With `lease_s`, a request gives its room up after that long, so stalled readers keep out nobody."""
        self._room = self._free = room
        self._lease_s = lease_s
        self._what, self._patience_s = what, patience_s
        self._line: deque[tuple[int, set[asyncio.Task[Any]], asyncio.Future[None]]] = deque()

    async def take(self, size: int = 1, also: asyncio.Task[Any] | None = None) -> None:
        """Until this task and `also` end. None takes over half, so one that is stuck keeps out no other."""
        task, turn = asyncio.current_task(), running_loop().create_future()
        assert task
        self._line.append((min(size, self._room // 2), {task, also or task}, turn))
        self._admit(0)
        try:
            async with asyncio.timeout(self._patience_s):
                await turn
        except TimeoutError:
            message = f"This worker is at its limit of {self._what} at once. Try again, or try another."
            raise ApiError(503, "worker_busy", message) from None
        finally:
            self._admit(0)

    def _admit(self, freed: int) -> None:
        self._free += freed
        while self._line and (self._line[0][0] <= self._free or self._line[0][2].done()):
            self._grant(*self._line.popleft())

    def _grant(self, size: int, tasks: set[asyncio.Task[Any]], turn: asyncio.Future[None]) -> None:
        def note_end(task: asyncio.Task[Any]) -> None:
            if task in tasks:
                tasks.remove(task)
                self._admit(0 if tasks else size)

        def expire() -> None:
            for task in [*tasks]:
                note_end(task)

        if not turn.done():
            self._free -= size
            for task in tasks:
                task.add_done_callback(note_end)
            if self._lease_s:
                running_loop().call_later(self._lease_s, expire)
            turn.set_result(None)


class Turns:
    """However many requests share it, they take about `TURN_S` of each turn of the loop together."""

    def __init__(self, clock: Callable[[], float]) -> None:
        """`clock` must also run within a turn."""
        self._clock, self._spent_s, self._planned = clock, 0.0, False
        self._line: deque[asyncio.Future[None]] = deque()
        self._passed_over: deque[asyncio.Future[None]] = deque()

    @types.coroutine
    def share(self, work: Coroutine[Any, Any, T]) -> Generator[Any, None, T]:
        """Drives `work` as its task would, but each of its steps waits for a turn with time left."""
        error: BaseException | None = None
        while True:
            try:
                if not error:
                    yield from self._wait()
            except BaseException as thrown:
                error = thrown
            began = self._clock()
            try:
                awaited = work.throw(error) if error else work.send(None)
            except StopIteration as end:
                return cast(T, end.value)
            finally:
                error, self._spent_s = None, self._spent_s + self._clock() - began
                self._plan()
            try:
                yield awaited
            except BaseException as thrown:
                error = thrown

    def _wait(self) -> Generator[Any, None, None]:
        line = self._line
        while self._spent_s > TURN_S or (line is self._line and (line or self._passed_over)):
            line.append(turn := running_loop().create_future())
            yield from turn
            line = self._passed_over

    def _plan(self) -> None:
        if not self._planned:
            self._planned = True
            running_loop().call_soon(self._next)

    def _next(self) -> None:
        """A call takes dozens of turns, so after one long step the loop is left to calls for as long."""
        if self._spent_s > 2 * TURN_S:
            running_loop().call_later(min(self._spent_s, _LONGEST_REST_S), self._wake)
        else:
            self._wake()

    def _wake(self) -> None:
        self._spent_s, self._planned = 0.0, False
        for _ in range(min(MOST_PER_TURN, len(self._passed_over) + len(self._line))):
            resolve((self._passed_over or self._line).popleft())
        if self._passed_over or self._line:
            self._plan()


class Bulk:
    def __init__(self, clock: Callable[[], float] = now) -> None:
        self.turns = Turns(clock)
        self.listings = Lane(limits.WORKER_LISTINGS, f"{limits.WORKER_LISTINGS} listings")
        self.forks = Lane(limits.WORKER_FORKS, f"{limits.WORKER_FORKS} forks")
        most = limits.WORKER_VERIFICATIONS  # They share one rate, so each more makes all of them slower.
        self.verifications = Lane(most, f"{most} verifications", timing.PING)
        self.bodies = Lane(limits.WORKER_CONTROL_BYTES, "large control requests")
        self.commits = Lane(limits.WORKER_CONTROL_BYTES, "large commits")
        self.readings = Lane(limits.WORKER_CONTROL_BYTES, "readings of large metadata")
        self.samples = Lane(limits.WORKER_CONTROL_BYTES, "readings of large samples")
        self.changes = Lane(limits.WORKER_CONTROL_BYTES, "answers with large metadata")
        self.endings = Lane(limits.WORKER_CONTROL_BYTES, "readings of large endings", lease_s=LEASE_S)
        self.transcripts = Lane(limits.WORKER_CONTROL_BYTES, "large transcripts", lease_s=LEASE_S)

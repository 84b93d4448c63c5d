"""A host's narrow link to the others. Its connections take turns, and each keeps its messages in order."""

from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from rollbook.sim.loop import Scheduler

_TURN_S = 0.01
_HEADER_BYTES = 80


@dataclass(slots=True)
class _Message:
    unsent: float
    then: Callable[[], object]


class Uplink:
    def __init__(self, scheduler: Scheduler, bytes_per_s: float) -> None:
        self._scheduler, self._bytes_per_s = scheduler, bytes_per_s
        self._queues: dict[Hashable, deque[_Message]] = {}

    def send(self, connection: Hashable, size: int, then: Callable[[], object]) -> None:
        idle = not self._queues
        self._queues.setdefault(connection, deque()).append(_Message(size + _HEADER_BYTES, then))
        if idle:
            self._begin_turn()

    def _begin_turn(self) -> None:
        connection, queue = next(iter(self._queues.items()))
        size = min(queue[0].unsent, _TURN_S * self._bytes_per_s)
        queue[0].unsent -= size
        self._scheduler.after(size / self._bytes_per_s, self._end_turn, connection)

    def _end_turn(self, connection: Hashable) -> None:
        queue = self._queues.pop(connection)
        sent = None if queue[0].unsent else queue.popleft()
        if queue:
            self._queues[connection] = queue
        if self._queues:
            self._begin_turn()
        if sent:
            sent.then()

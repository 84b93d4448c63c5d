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
        """Small messages share a turn, as they would a packet."""
        connection, queue = next(iter(self._queues.items()))
        room = most = _TURN_S * self._bytes_per_s
        for message in queue:
            size = min(message.unsent, room)
            message.unsent -= size
            if not (room := room - size):
                break
        self._scheduler.after((most - room) / self._bytes_per_s, self._end_turn, connection)

    def _end_turn(self, connection: Hashable) -> None:
        queue, sent = self._queues.pop(connection), []
        while queue and not queue[0].unsent:
            sent.append(queue.popleft())
        if queue:
            self._queues[connection] = queue
        if self._queues:
            self._begin_turn()
        for message in sent:
            message.then()

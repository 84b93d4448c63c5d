"""The messages that a leader has yet to answer, for a worker that asks whether a late reply will come."""

from collections.abc import Awaitable

from rollbook.core.call import Incarnation
from rollbook.protocol.messages import Ask, Reply
from rollbook.protocol.waiting import Deferred

_SLACK = 64


def _is_open(reply: Awaitable[Reply] | None) -> bool:
    """A coroutine has its frame until it ends."""
    return reply.answer is None if isinstance(reply, Deferred) else bool(getattr(reply, "cr_frame", None))


class PendingReplies:
    """Those that have been given are dropped in bulk, so that a reply needs no callback."""

    def __init__(self) -> None:
        self._replies: dict[tuple[Incarnation, int], Awaitable[Reply]] = {}
        self._most = _SLACK

    def add(self, asked: Ask, reply: Awaitable[Reply]) -> None:
        if len(self._replies) >= self._most:
            self._replies = {key: each for key, each in self._replies.items() if _is_open(each)}
            self._most = 2 * len(self._replies) + _SLACK
        self._replies[asked.sender, asked.number] = reply

    def among(self, sender: Incarnation, numbers: list[int]) -> list[int]:
        return [number for number in numbers if _is_open(self._replies.get((sender, number)))]

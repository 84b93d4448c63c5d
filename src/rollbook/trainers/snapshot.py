"""What an agent's snapshot function returned, in a form that is quick to take and small to keep.

Taking one holds up the agent's reply, and a job keeps one for each task. See journal/a-jobs-file.md.
"""

import asyncio
import gc
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from time import monotonic
from typing import Any, Self

import msgspec

from rollbook.trainers import exact_json

JOB = "job-"
"""Opens each job's id, and so the name of every snapshot that a job may delete from a sandbox platform."""
BYTES_PER_VALUE = 100
"""With fewer, a copy's lists and dicts would take more room and time than their JSON."""
TURN_S, REST_S = 0.005, 0.001
"""Of encoding on the agents' loop. With no rest, the HTTP client's thread would seldom get the GIL."""

_QUOTED_JOB = f'"{JOB}'.encode()


class Snapshot:
    """Its value never changes, so tasks, their points, saves and threads all share one."""

    __slots__ = ("_ahead", "_held")

    def __init__(self, held: Any) -> None:
        self._held = held
        """Its JSON as bytes. Or, if it is mostly text, a copy that shares its strings with the agent."""
        self._ahead: bytes | None = None

    @classmethod
    def of(cls, returned: Any) -> Self | None:
        """None for null. It raises unless `returned` is JSON, in which arrays count as lists."""
        if (copy := exact_json.plain(returned)) is None:
            return None
        return cls(copy if _is_mostly_text(copy) else _compact_json(copy))

    def json(self) -> bytes:
        """One line, without its end."""
        ahead, self._ahead = self._ahead, None
        return self._held if isinstance(self._held, bytes) else ahead or exact_json.encode(self._held)

    def encode_ahead(self) -> None:
        """For the next call of `json` alone, since keeping it would double the memory of the text."""
        if not isinstance(self._held, bytes):
            self._ahead = _compact_json(self._held)

    def value(self) -> Any:
        """A new copy, the same before a resume as after it."""
        return exact_json.decode(self.json())

    @property
    def name(self) -> str | None:
        """The string that it is, if that could name one of a job's snapshots on a sandbox platform."""
        held = self._held
        if isinstance(held, bytes) and held.startswith(_QUOTED_JOB):
            held = self.value()
        return held if isinstance(held, str) and held.startswith(JOB) else None


@contextmanager
def encoded_meanwhile(snapshots: Iterable[Snapshot]) -> Iterator[None]:
    """While the block waits, the loop encodes as many as it has time for. A thread would hog the GIL."""

    async def encode() -> None:
        due = monotonic() + TURN_S
        for snapshot in snapshots:
            snapshot.encode_ahead()
            if monotonic() > due:
                await asyncio.sleep(REST_S)
                due = monotonic() + TURN_S

    encoding = asyncio.create_task(encode())
    try:
        yield
    finally:
        encoding.cancel()


def _compact_json(copy: Any) -> bytes:
    """msgspec leaves up to a third of its buffer unused, and a copy of that has no such room."""
    return bytes(memoryview(exact_json.encode(copy)))


def _is_mostly_text(copy: Any) -> bool:
    """If so, it is also sure to encode later, since MessagePack refuses all that JSON does."""
    try:
        values_left = len(msgspec.msgpack.encode(copy)) // BYTES_PER_VALUE
    except (UnicodeEncodeError, OverflowError):
        return False
    level = [copy]
    while level and (values_left := values_left - len(level)) >= 0:
        level = gc.get_referents(*level)  # All that these lists and dicts hold.
    return not level

"""Which rollouts have an agent in this process that is waiting for the model.

A pause in the same process takes their snapshots first, since it keeps only them waiting. This sets an order
and nothing else, so it need not know of every call. Any thread may use it.
"""

from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

_open: dict[object, str] = {}
"""The rollout of each call, oldest first."""
_watching: dict[object, deque[str]] = {}


@contextmanager
def calling(rollout: str) -> Iterator[None]:
    _open[call := object()] = rollout
    try:
        for waiting in _watching.copy().values():
            waiting.appendleft(rollout)
        yield
    finally:
        del _open[call]


@contextmanager
def watched() -> Iterator[deque[str]]:
    """Those that are in a call, oldest first. One that calls during the block is put before them all."""
    waiting = _watching[watcher := object()] = deque()
    try:
        waiting.extend(_open.copy().values())
        yield waiting
    finally:
        del _watching[watcher]

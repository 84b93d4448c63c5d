"""Which checkpoints a run has come through. Every checkpoint and the run's record store the answer.

A *line* is a stretch of commits that one cluster made one after another, with no restore or restart between
them. A *way* lists the lines that led somewhere, the oldest first, each with the epoch of its last commit on
that way. Epochs rise along a way, so they order its checkpoints, and no clock does.
"""

from collections.abc import Iterable
from hashlib import blake2b
from itertools import pairwise
from typing import NamedTuple

from msgspec import Struct

OPEN = 2**62
"""The epoch of a leg that covers all of its line's commits, including those still to come."""
_LEGS_KEPT = 32


class Leg(NamedTuple):
    line: str
    epoch: int


Way = tuple[Leg, ...]
Reach = dict[str, int]
"""For each line that led to some point, the last epoch that did."""


class Event(Struct, frozen=True, array_like=True):
    """A commit or a restore, as release 0.4.0 recorded it."""

    cluster: str
    date: float
    early: bool = False


def short_id(*parts: object) -> str:
    """Twelve hexadecimal digits, so that it fits in a file's name."""
    return blake2b(" ".join(map(str, parts)).encode(), digest_size=6).hexdigest()


def extended(way: Way, leg: Leg) -> Way:
    """The way after the commit that `leg` stands for. A long one loses its oldest legs."""
    if way and (way[-1].line == leg.line or way[-1].epoch == OPEN):
        way = way[:-1] + (way[-1]._replace(epoch=leg.epoch - 1),) * (way[-1].line != leg.line)
    return (*way, leg)[-_LEGS_KEPT:]


def has_forgotten(way: Way, epoch: int) -> bool:
    """Whether a commit of that epoch may have led here by a leg that the way has lost."""
    return len(way) >= _LEGS_KEPT and epoch < way[0].epoch


def links_of(way: Way) -> set[tuple[str, Leg]]:
    """Each line of the way but the first, with the leg from which it began."""
    return {(later.line, earlier) for earlier, later in pairwise(way)}


def reach_of(way: Iterable[Leg], links: Iterable[tuple[str, Leg]] = ()) -> Reach:
    """`links` come from other ways, and fill in the legs that this one has lost."""
    began_from = dict[str, list[Leg]]()
    for line, earlier in links:
        began_from.setdefault(line, []).append(earlier)
    reach, left = Reach(), list(way)
    while left:
        line, epoch = left.pop()
        left += began_from.pop(line, ())
        reach[line] = max(epoch, reach.get(line, 0))
    return reach

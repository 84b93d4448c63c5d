"""How far one rank has read the endings, and dividing what several have left unread among other ranks.

Each shard gives its endings rising *places*, which a restore keeps and a load does not. So places count only
within a *numbering*: one cluster's, from its start or from one load on.
"""

import re
from array import array
from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import accumulate
from operator import sub

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.core.parts import Part

_NUMBER = "[0-9]{1,19}"
_CURSOR = re.compile(rf"([12])\.([^.]+)((?:\.{_NUMBER}(?:-{_NUMBER})*)+)")
_MOST_DOTS, _MOST_BYTES = 1100, 2**18
"""Room for the most shards, and for the longest backlog."""
_HEAD = {"1": 1, "2": 5}
"""The numbers that come before the places. Version 1 has only the timeline."""


def invalid(why: str = "This cluster did not give out that cursor.") -> ApiError:
    return ApiError(400, "invalid_cursor", why)


class Reached:
    """In one shard, a rank has read its endings up to `place`, apart from those that are `unread`."""

    def __init__(self, place: int = 0, unread: Sequence[int] = ()) -> None:
        """`unread` rises."""
        self.place, self.unread = place, list(reversed(unread))
        """The next to be read comes last, here and in the text, so that reading it costs little."""
        self.text = "-".join(map(str, [place, *map(sub, [place, *self.unread], self.unread)]))

    @classmethod
    def parse(cls, text: str) -> "Reached":
        place, *unread = accumulate(map(int, text.split("-")), sub)
        if len(set(unread)) < len(unread) or min([place + 1, *unread]) < 1 or place >= 2**63:
            raise invalid()
        return cls(place, unread[::-1])

    @property
    def start(self) -> int:
        """Nothing up to here is left to read."""
        return self.unread[-1] - 1 if self.unread else self.place

    def move_to(self, place: int) -> None:
        while self.unread and self.unread[-1] <= place:
            self.unread.pop()
            self.text = self.text.rpartition("-")[0]
        if place > self.place:
            self.place, self.text = place, str(place)


@dataclass
class Cursor:
    cluster: str
    timeline: int
    part: Part
    shards: list[Reached]
    numbering: int = 0
    """It is 0 until a shard has said."""

    @classmethod
    def parse(cls, text: str) -> "Cursor":
        if len(text) > _MOST_BYTES or text.count(".") > _MOST_DOTS:
            raise invalid()
        if text.count("-") > limits.BACKLOG or not (match := _CURSOR.fullmatch(text)):
            raise invalid()
        numbers, size = match[3][1:].split("."), _HEAD[match[1]]
        if len(numbers) <= size or not all(map(str.isdigit, numbers[:size])):
            raise invalid()
        timeline, numbering, rank, world, until = [*map(int, numbers[:size]), 0, 0, 1, 0][:5]
        if not (0 < timeline < 2**63 and rank < world <= limits.WORLD and until <= 0x10FFFF):
            raise invalid()
        part = Part(rank, world, chr(until - 1) if until else "")
        return cls(match[2], timeline, part, [*map(Reached.parse, numbers[size:])], numbering)

    def __str__(self) -> str:
        part = self.part
        until = ord(part.group_until) + 1 if part.group_until else 0
        head = f"2.{self.cluster}.{self.timeline}.{self.numbering}.{part.rank}.{part.world}.{until}"
        return ".".join([head, *(each.text for each in self.shards)])


class OldRank:
    """A cursor that is only read. A repartition's may list millions of places, so they are packed."""

    def __init__(self, text: str) -> None:
        cursor = Cursor.parse(text)
        self.cluster, self.timeline, self.part = cursor.cluster, cursor.timeline, cursor.part
        self.numbering, self.shards = cursor.numbering, len(cursor.shards)
        self.starts = array("q", [each.start for each in cursor.shards])
        self.places = array("q", [each.place for each in cursor.shards])
        self._unread = array("q", [place for each in cursor.shards for place in reversed(each.unread)])
        self._bounds = array("q", accumulate((len(each.unread) for each in cursor.shards), initial=0))

    def has_read(self, shard: int, place: int) -> bool:
        at = bisect_left(self._unread, place, self._bounds[shard], end := self._bounds[shard + 1])
        return place <= self.places[shard] and (at == end or self._unread[at] != place)


class OldRanks:
    """What the ranks of one world have read."""

    def __init__(self, ranks: Sequence[OldRank | None]) -> None:
        self._cursors = ranks
        self.given = [each for each in self._cursors if each]
        if not ranks:
            raise invalid("`cursors` is empty. Give one for each old rank, with null for one that has none.")
        self._part = Part(0, len(ranks), self.given[0].part.group_until if self.given else "")
        for rank, cursor in enumerate(self._cursors):
            if cursor and cursor.part != (due := Part(rank, len(ranks), self._part.group_until)):
                raise invalid(f"`cursors[{rank}]` is for {cursor.part}, where that of {due} is due.")
        numberings = {each.numbering for each in self.given} - {0}
        if len(numberings) > 1 or len({(each.cluster, each.shards) for each in self.given}) > 1:
            raise invalid("These cursors are from different clusters, or from either side of a load.")
        self.numbering = max(numberings, default=0)

    def span(self, shard: int) -> tuple[int, int]:
        """Every ending up to the first place has been read, and none after the second."""
        start = min(each.starts[shard] if each else 0 for each in self._cursors)
        return start, max((each.places[shard] for each in self.given), default=0)

    def have_read(self, rollout: str, shard: int, place: int) -> bool:
        cursor = self._cursors[self._part.rank_of(rollout)]
        return bool(cursor and cursor.has_read(shard, place))


@dataclass
class _Share:
    """One new rank's part of one shard."""

    read: int = 0
    unread: list[int] = field(default_factory=list)
    backlog: int = 0
    """How many of those come before `read`."""


class NewRanks:
    """Takes each shard's endings in order, and gives cursors that have read just those that were read."""

    def __init__(self, world: int, group_until: str, shards: int) -> None:
        self._part = Part(0, world, group_until)
        self._shares: dict[tuple[int, int], _Share] = {}
        self._backlogs, self._ends = [0] * world, [0] * shards

    def add(self, rollout: str, shard: int, place: int, *, read: bool) -> None:
        rank = self._part.rank_of(rollout)
        share = self._shares.setdefault((rank, shard), _Share())
        if not read:
            if len(share.unread) <= limits.BACKLOG:
                share.unread.append(place)
            return
        self._backlogs[rank] += len(share.unread) - share.backlog
        share.read, share.backlog = place, len(share.unread)
        if self._backlogs[rank] > limits.BACKLOG:
            message = (
                f"New rank {rank} would have over {limits.BACKLOG:,} unread endings that precede read ones. "
                "Delete the rollouts that have been read, or choose a larger `world`."
            )
            raise ApiError(409, "backlog_too_large", message)

    def end(self, shard: int, place: int) -> None:
        """Every ending up to here has been added or read, and no later one has been either."""
        self._ends[shard] = place

    def cursors(self, cluster: str, timeline: int, numbering: int) -> list[str]:
        world, until, shards = self._part.world, self._part.group_until, range(len(self._ends))
        reached = ([self._reached(rank, shard) for shard in shards] for rank in range(world))
        return [
            str(Cursor(cluster, timeline, Part(rank, world, until), own, numbering))
            for rank, own in enumerate(reached)
        ]

    def _reached(self, rank: int, shard: int) -> Reached:
        share = self._shares.get((rank, shard)) or _Share()
        later = share.unread[share.backlog :]
        return Reached(later[0] - 1 if later else self._ends[shard], share.unread[: share.backlog])

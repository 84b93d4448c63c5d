"""How far one rank has read the endings, and dividing what several have left unread among other ranks.

Each shard gives its endings rising *places*, which a restore keeps and a load does not. So places count only
within a *numbering*: one cluster's, from its start or from one load on.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import accumulate
from operator import sub

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.core.parts import Part

_NUMBER = "[0-9]{1,19}"
_CURSOR = re.compile(rf"([12])\.([^.]+)((?:\.{_NUMBER}(?:-{_NUMBER})*)+)")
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
        if not (match := _CURSOR.fullmatch(text)) or text.count("-") > limits.BACKLOG:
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


class OldRanks:
    """What the ranks of one world have read."""

    def __init__(self, texts: Sequence[str | None]) -> None:
        self._cursors = [Cursor.parse(text) if text is not None else None for text in texts]
        self.given = [each for each in self._cursors if each]
        if not texts:
            raise invalid("`cursors` is empty. Give one for each old rank, with null for one that has none.")
        self._part = Part(0, len(texts), self.given[0].part.group_until if self.given else "")
        for rank, cursor in enumerate(self._cursors):
            if cursor and cursor.part != (due := Part(rank, len(texts), self._part.group_until)):
                raise invalid(f"`cursors[{rank}]` is for {cursor.part}, where that of {due} is due.")
        numberings = {each.numbering for each in self.given} - {0}
        if len(numberings) > 1 or len({(each.cluster, len(each.shards)) for each in self.given}) > 1:
            raise invalid("These cursors are from different clusters, or from either side of a load.")
        self.numbering = max(numberings, default=0)
        self._unread = [
            {(shard, place) for shard, reached in enumerate(each.shards) for place in reached.unread}
            if each
            else set()
            for each in self._cursors
        ]

    def span(self, shard: int) -> tuple[int, int]:
        """Every ending up to the first place has been read, and none after the second."""
        reached = [each.shards[shard] if each else Reached() for each in self._cursors]
        return min(each.start for each in reached), max(each.place for each in reached)

    def have_read(self, rollout: str, shard: int, place: int) -> bool:
        cursor = self._cursors[rank := self._part.rank_of(rollout)]
        return bool(
            cursor and place <= cursor.shards[shard].place and (shard, place) not in self._unread[rank]
        )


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

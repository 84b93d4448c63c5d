"""One rollout as its shard knows it, and the record that holds it while it is out of memory.

A rollout has one `Branch` for each timeline that touched it.
"""

import dataclasses
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import chain, islice
from typing import Literal, cast

from msgspec import Raw, Struct, msgpack

from rollbook.core import facts, limits
from rollbook.core.asked import Asked, LifeName
from rollbook.core.call import (
    Call,
    LostDraws,
    Stored,
    Unanswered,
)
from rollbook.core.engine_queues import EngineQueue
from rollbook.core.models import Settings
from rollbook.core.saved_tokens import SavedTokens
from rollbook.core.shard.state import legacy_calls, saved_tokens
from rollbook.core.shard.state.branch import Branch


def layout_of(places: list[int | None]) -> bytes:
    """For a branch whose calls have these places in the pool, or None if it keeps them."""
    return zlib.compress(
        msgpack.encode([None if place is None else place - at for at, place in enumerate(places)])
    )


_decode_layout = msgpack.Decoder(list[int | None]).decode


@dataclass(slots=True)
class Rollout:
    id: str
    number: int
    """How many rollouts the shard had seen before it. Listings go in this order."""
    branches: dict[int, Branch] = field(default_factory=dict)
    obeyed: tuple[str, ...] = ()
    changed_in: int = 0
    """The checkpoints of one timeline from this epoch on all hold the same of it."""
    size: int = 0
    """Of its rows."""
    oldest: int | None = None
    """The log position of the first of them."""
    resting: bool = False
    """The branch that last changed has ended."""
    buried: int = 0
    """If nothing needs its calls, how many rollouts the shard had seen when they were dropped."""
    echoes: bytes = b""
    """As in a tombstone, of the calls that it no longer has."""
    obeyed_in: int = 0
    """The timeline of `obeyed`. A restore undoes what those requests did, so their ids count in no other."""
    pool: list[Call] = field(default_factory=list)
    """Copies that past branches share."""
    engine_queues: dict[str, EngineQueue] = field(default_factory=dict)
    """By model. No checkpoint holds them, so neither a restore nor a rewind changes them."""
    touched: int = field(default=0, compare=False)
    """The log position of its last change since it came into memory."""

    def has_obeyed(self, request_id: str | None, timeline: int) -> bool:
        return timeline == self.obeyed_in and request_id in self.obeyed

    def note_obeyed(self, request_id: str, timeline: int) -> None:
        earlier = self.obeyed if timeline == self.obeyed_in else ()
        self.obeyed, self.obeyed_in = (*earlier, request_id)[-limits.REMEMBERED_REQUESTS :], timeline

    def lives(self) -> Iterator[tuple[int, Branch]]:
        """Those of every branch, each with its timeline. A past one may lack the calls that it copied."""
        return ((at, life) for at, branch in self.branches.items() for life in (*branch.earlier, branch))

    @property
    def has_past_lives(self) -> bool:
        return any(islice(self.lives(), 1, None))

    def whole(self, timeline: int, epoch: int | None = None) -> Branch:
        """That branch as of `epoch`, with all of its calls, or an empty one."""
        return self.filled((self.branches.get(timeline) or Branch()).as_of(epoch))

    def filled(self, branch: Branch) -> Branch:
        """With the calls that it has in the pool."""
        if not branch.layout:
            return branch
        own, shifts = iter(branch.calls.values()), _decode_layout(zlib.decompress(branch.layout))
        calls = (next(own) if shift is None else self.pool[at + shift] for at, shift in enumerate(shifts))
        return dataclasses.replace(branch, calls={call.id: call for call in calls}, layout=b"", index=None)

    def calls(self) -> Iterator[Call]:
        """Those of every branch."""
        return chain(self.pool, *(branch.calls.values() for _, branch in self.lives()))

    def rows(self) -> list[Stored]:
        """With the chunks of its saved tokens."""
        return sorted({call.stored for call in self.calls() if call.stored} | self._chunks())

    def _chunks(self) -> set[Stored]:
        return {chunk.stored for _, life in self.lives() for each in life.tokens for chunk in each.chunks}

    def forget_tokens(self, firsts: list[Stored]) -> int:
        """Returns how many bytes that frees."""
        before = self._chunks()
        for _, life in self.lives():
            life.tokens = [each for each in life.tokens if each.chunks[0].stored not in firsts]
        return self._shrink(before - self._chunks())

    def forget_rows(self, rows: set[Stored]) -> int:
        """Likewise."""
        for call in self.calls():
            if call.stored in rows:
                call.stored = None
        return self._shrink(rows)

    def _shrink(self, gone: set[Stored]) -> int:
        freed = sum(stored.size for stored in gone)
        self.size, self.oldest = self.size - freed, min((row.entry for row in self.rows()), default=None)
        return freed

    def places(self) -> set[int]:
        return {branch.place for branch in self.branches.values() if branch.place}

    def add_row(self, stored: Stored) -> None:
        self.size += stored.size
        if self.oldest is None:
            self.oldest = stored.entry

    def relocate(self, moves: dict[int, int]) -> None:
        for call in self.calls():
            if call.stored and call.stored.entry in moves:
                call.stored = call.stored._replace(entry=moves[call.stored.entry])
        for _, life in self.lives():
            life.tokens = [saved_tokens.relocated(each, moves) for each in life.tokens]
        entries = chain(
            (call.stored.entry for call in self.calls() if call.stored),
            (each.entry for each in self._chunks()),
        )
        self.oldest = min(entries, default=None)

    def packed(self) -> "Packed":
        branches = [_PackedBranch.of(timeline, branch) for timeline, branch in self.branches.items()]
        rest = self.obeyed, self.changed_in, self.size, self.oldest, self.resting, self.buried, self.echoes
        return Packed(
            11, self.id, self.number, branches, *rest, self.obeyed_in, self.pool, self.engine_queues
        )


class _PackedBranch(Struct, array_like=True, gc=False):
    timeline: int
    calls: list[Call]
    other_attempts: dict[str, str | None]
    ended: facts.Ended | None
    place: int
    deleted_in: int
    begun_in: int = 0
    unanswered: Unanswered = {}
    turned_away: tuple[tuple[bytes, int], ...] = ()
    layout: bytes = b""
    unkept: tuple[Asked, ...] = ()
    rekeyed: bool = False
    life: int = 1
    rewound: facts.Rewound | None = None
    earlier: list["_PackedBranch"] = []
    salt: str = ""
    lost: dict[str, LostDraws] = {}
    settings: Settings | None = None
    tokens: list[SavedTokens] = []
    newest_key: LifeName = (0, 0)
    other_agents: tuple[str, ...] = ()

    @staticmethod
    def of(timeline: int, branch: Branch) -> "_PackedBranch":
        return _PackedBranch(
            timeline,
            list(branch.calls.values()),
            branch.other_attempts,
            branch.ended,
            branch.place,
            branch.deleted_in,
            branch.begun_in,
            branch.unanswered,
            branch.turned_away,
            branch.layout,
            branch.unkept,
            branch.rekeyed,
            branch.life,
            branch.rewound,
            [_PackedBranch.of(timeline, life) for life in branch.earlier],
            branch.salt,
            branch.lost,
            branch.settings,
            branch.tokens,
            branch.newest_key,
            branch.other_agents,
        )

    def unpacked(self) -> Branch:
        calls = {call.id: call for call in self.calls}
        # Format 1 had only the calls to say when a rollout began.
        begun_in = self.begun_in or min(
            (call.arrived_in or call.stamp.epoch for call in self.calls), default=0
        )
        rest = self.deleted_in, begun_in, self.unanswered, self.turned_away, self.layout
        lives = self.life, self.rewound, [life.unpacked() for life in self.earlier]
        return Branch(
            calls,
            self.other_attempts,
            self.ended,
            self.place,
            *rest,
            self.unkept,
            self.rekeyed,
            *lives,
            self.salt,
            self.lost,
            settings=self.settings,
            tokens=self.tokens,
            newest_key=self.newest_key,
            other_agents=self.other_agents,
        )


class Packed(Struct, array_like=True, gc=False):
    """A `Rollout` as it is stored. Add fields at the end, with defaults."""

    format: Literal[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]
    id: str
    number: int
    branches: list[_PackedBranch]
    obeyed: tuple[str, ...]
    changed_in: int
    size: int
    oldest: int | None
    resting: bool
    buried: int
    echoes: bytes = b""
    obeyed_in: int = 0
    pool: list[Call] = []
    engine_queues: dict[str, EngineQueue] = {}

    def unpacked(self) -> Rollout:
        if self.format < 5:
            for call in chain(self.pool, *(branch.calls for branch in self.branches)):
                legacy_calls.convert(call)
        branches = {branch.timeline: branch.unpacked() for branch in self.branches}
        rest = self.obeyed, self.changed_in, self.size, self.oldest, self.resting, self.buried, self.echoes
        # Before format 3, ids had no timeline. They count in the last one that touched the rollout.
        obeyed_in = self.obeyed_in or (max(branches, default=0) if self.obeyed else 0)
        return Rollout(self.id, self.number, branches, *rest, obeyed_in, self.pool, self.engine_queues)


_decode = msgpack.Decoder(Packed).decode
_decode_fields, _decode_call = msgpack.Decoder(list[Raw]).decode, msgpack.Decoder(Call).decode


def record_of(rollout: Rollout) -> bytes:
    return msgpack.encode(rollout.packed())


def record_in_steps(rollout: Rollout) -> bytes:
    """For a thread, like `from_record_in_steps`."""
    packed = rollout.packed()
    for branch in packed.branches:
        branch.calls = cast(list[Call], [Raw(msgpack.encode(call)) for call in branch.calls])
    return msgpack.encode(packed)


def from_record_in_steps(record: bytes) -> Rollout:
    """For a thread. It is slower, but no step keeps Python's lock for long."""
    fields = _decode_fields(record)
    at, calls_at = Packed.__struct_fields__.index("branches"), _PackedBranch.__struct_fields__.index("calls")
    branches, calls = [_decode_fields(each) for each in _decode_fields(fields[at])], []
    for branch in branches:
        calls.append([_decode_call(each) for each in _decode_fields(branch[calls_at])])
        branch[calls_at] = Raw(msgpack.encode([]))
    packed = _decode(msgpack.encode([*fields[:at], branches, *fields[at + 1 :]]))
    for each, own in zip(packed.branches, calls, strict=True):
        each.calls = own
    return packed.unpacked()


def from_record(record: bytes) -> Rollout:
    return _decode(record).unpacked()

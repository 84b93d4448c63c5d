"""What the ledger keeps of one request: who sent it, when, and which replies it shows its sender to have."""

from collections.abc import Iterable, Iterator
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

Proof = Literal["acked", "quoted", "marked", "echoed", "socket"]
"""The best first. `socket` is none at all."""

LifeName = tuple[int, int]
"""A timeline, and one of a rollout's lives in it."""


class Asked(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """A request that made a call or replayed one. Field order is a stored format."""

    epoch: int
    """The first whose checkpoint has it. That is never a sealed one."""
    tick: int
    """The shard's `ticks`, so it arrived before each request or delivery with a higher one."""
    timeline: int
    life: int
    from_this_life: bool
    """No agent from before this life can have sent it."""
    key: str | None = None
    """The random part of its API key. In a rollout's first life it is None, but for a second agent's key."""
    quoted: tuple[str, ...] = ()
    """Here and below, its call's parent is left out, and so is any call that the others lead to."""
    marked: tuple[str, ...] = ()
    echoed: tuple[str, ...] = ()
    replay: bool = False
    """It did not make its call. A call from an earlier release has only such requests."""
    base: int = 0
    """The epoch of any checkpoint that its life began from, or 1 for a fresh start. Format 8 lacks it."""
    unlinked: bool = False
    """After a restore or a rewind, it was replayed a call whose parent its own link does not name."""
    overlaps: tuple[str, ...] = ()
    """The calls whose replies were permitted before its `tick`, but unwritten when their worker got it."""
    new_key: bool = False
    """Its key was made for its life, which a restore or a rewind began."""
    matched: tuple[str, ...] = ()
    """Its history is this call's very prompt and reply, though it may have that from another call."""
    opened_by: str = ""
    """The random part of its API key, if it has no parent and is of a rollout's first life."""
    contested: tuple[str, ...] = ()
    """It echoes these, but an agent from before this life can have the same text from a discarded call."""

    @property
    def life_name(self) -> LifeName:
        return self.timeline, self.life

    @property
    def sender(self) -> tuple[LifeName, bool, str | None]:
        return self.life_name, self.from_this_life, self.key

    @property
    def order(self) -> tuple[int, int, int]:
        return self.tick, self.timeline, self.life

    @property
    def undated(self) -> "Asked":
        """Equal for two requests of which the later adds only its time."""
        return replace(self, epoch=0, tick=0, replay=False, overlaps=())

    @property
    def certain(self) -> tuple[str, ...]:
        """The proofs that rest on no odds, and fit no other call."""
        return self.quoted + self.marked

    @property
    def shown(self) -> tuple[str, ...]:
        return self.quoted + self.marked + self.echoed + self.matched

    def proofs(self) -> Iterator[tuple[str, Proof]]:
        yield from ((id, "quoted") for id in self.quoted + self.matched)
        yield from ((id, "marked") for id in self.marked)
        yield from ((id, "echoed") for id in self.echoed)

    def with_parent(self, parent: str | None) -> "Asked":
        """For a request that has no call to keep its link."""
        return replace(self, quoted=(*self.quoted, parent)) if parent else self

    def proves(self, call: str) -> bool:
        return call in self.shown


def shared_proofs(requests: tuple[Asked, ...]) -> list[tuple[str, Proof]]:
    """What a client has that got its reply by one of these requests, whichever that was."""
    if not requests or not requests[0].shown:
        return []
    return [each for each in requests[0].proofs() if all(other.proves(each[0]) for other in requests[1:])]


def first_and_last(requests: Iterable[Asked]) -> tuple[Asked, ...]:
    """Of equal requests, the first says since when their proofs count, and the last until when they came."""
    first, last = dict[Asked, Asked](), dict[Asked, Asked]()
    for asked in sorted(requests, key=lambda each: each.order):
        first.setdefault(name := asked.undated, asked)
        last[name] = asked
    return tuple(sorted(dict.fromkeys((*first.values(), *last.values())), key=lambda each: each.order))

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
    """A request that made a call or replayed one. Field order is a stored format.

    The tuples of ids name the replies that the request shows its sender to have. Each leaves out the call's
    verified parent, and any call that the others lead to.
    """

    epoch: int
    """The first epoch whose checkpoint has the request. That epoch was not yet sealed when it came."""
    tick: int
    """The shard's `ticks` on arrival. Every request or delivery with a higher tick came later."""
    timeline: int
    life: int
    from_this_life: bool
    """No agent from before this life can have sent the request. False means only that one may have."""
    key: str | None = None
    """The random part of the API key. In a rollout's first life it is None, but for a second agent's key."""
    quoted: tuple[str, ...] = ()
    """The calls that the request names as its parent, or that every candidate for its parent goes on from."""
    marked: tuple[str, ...] = ()
    """The calls whose last tool call's id is in the request's history."""
    echoed: tuple[str, ...] = ()
    """The calls whose whole reply is in the history, where nobody else could have written that reply."""
    replay: bool = False
    """The request did not make its call. A call from an earlier release has only such requests."""
    base: int = 0
    """The epoch of any checkpoint that the life began from, or 1 for a fresh start. Format 8 lacks it."""
    unlinked: bool = False
    """After a restore or a rewind, the request was replayed a call whose parent its own link does not
    name.
    """
    overlaps: tuple[str, ...] = ()
    """The calls whose replies were permitted before `tick`, but unwritten when the worker got the request."""
    new_key: bool = False
    """The API key was made for this life, which a restore or a rewind began."""
    matched: tuple[str, ...] = ()
    """The history is this call's very prompt and reply, though the sender may have that from another call."""
    opened_by: str = ""
    """The random part of the API key, if the request has no parent and is of a rollout's first life."""
    contested: tuple[str, ...] = ()
    """The request echoes these calls, but an earlier life's agent can have the same text from a discarded
    one.
    """

    @property
    def life_name(self) -> LifeName:
        return self.timeline, self.life

    @property
    def sender(self) -> tuple[LifeName, bool, str | None]:
        return self.life_name, self.from_this_life, self.key

    @property
    def order(self) -> tuple[int, int, int]:
        """Sorts a rollout's requests by their arrival."""
        return self.tick, self.timeline, self.life

    @property
    def undated(self) -> "Asked":
        """The request without its time, so equal for two of which the later shows nothing new."""
        return replace(self, epoch=0, tick=0, replay=False, overlaps=())

    @property
    def certain(self) -> tuple[str, ...]:
        """The calls that are proven by an id, which rests on no odds and fits no other call."""
        return self.quoted + self.marked

    @property
    def shown(self) -> tuple[str, ...]:
        """Every call that the request proves, if it is the rewarded agent's."""
        return self.quoted + self.marked + self.echoed + self.matched

    def proofs(self) -> Iterator[tuple[str, Proof]]:
        yield from ((id, "quoted") for id in self.quoted + self.matched)
        yield from ((id, "marked") for id in self.marked)
        yield from ((id, "echoed") for id in self.echoed)

    def with_parent(self, parent: str | None) -> "Asked":
        """Adds the parent to `quoted`, for a request that has no call to keep its link."""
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

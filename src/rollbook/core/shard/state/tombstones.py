"""What is left of a rollout that neither the present timeline nor any checkpoint has.

Its agent may still be running, and must get its 410 for as long as the cluster lives. So a *tombstone* keeps
the deletions, and a few bytes for each reply that the agent may quote. Tombstones are in each copy's index,
and not in memory or in any listing. The log must be able to make the index again, so before compaction drops
the part of the log that has a tombstone, it appends them all once more.
"""

from collections.abc import Iterable
from hashlib import blake2b

from msgspec import msgpack

from rollbook.core import facts
from rollbook.core.call import Call
from rollbook.core.facts import SavedRollout, Tombstone
from rollbook.core.request import mark_name
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.rollout import Rollout

_ECHO_BYTES = 4
"""An echo is only compared with requests of its own rollout that match no call."""
UNNUMBERED = -1


def echo(name: bytes) -> bytes:
    """Stands for a reply, by the end of its hash chain or by its mark. Earlier releases used its id."""
    return blake2b(name, digest_size=_ECHO_BYTES).digest()


def echoes_in(packed: bytes) -> set[bytes]:
    return {packed[at : at + _ECHO_BYTES] for at in range(0, len(packed), _ECHO_BYTES)}


def sizes_in(echoes: set[bytes]) -> list[int]:
    """Among these is the `HistoryDigest.size` of each reply.

    A prompt of token ids does not show where one ends.
    """
    return [int.from_bytes(each) for each in echoes]


def echoes_of(calls: Iterable[Call]) -> set[bytes]:
    echoes = set[bytes]()
    for call in calls:
        if call.history_digest and call.maybe_received:
            # An echo cannot tell a quote of an empty reply from its request, which a new agent may make.
            chains = call.history_digest.chains[call.added_nothing :]
            echoes.update(map(echo, chains))
            if not call.forked_from:  # As in `Lookup.discarded`.
                echoes.add(echo(mark_name(call.id).encode()))
            if call.history_digest.tokens:
                echoes.add(echo(call.history_digest.tokens))
            if call.history_digest.size:
                echoes.add(call.history_digest.size.to_bytes(_ECHO_BYTES))
    return echoes


def withdrawal(of: bytes) -> bytes:
    """Among an archive's echoes, it says that its agent may have this one's reply, though no call has it."""
    return echo(b"withdrawn " + of)


def packed(echoes: set[bytes]) -> bytes:
    return b"".join(sorted(echoes))


def echoes_left(rollout: Rollout, dormant: set[int]) -> bytes:
    """Nobody has had a reply from the `dormant` timelines."""
    calls = (call for at, life in rollout.lives() if at not in dormant for call in life.calls.values())
    return packed(echoes_in(rollout.echoes) | echoes_of(calls))


def tombstone_of(rollout: Rollout, dormant: set[int], echoes: bytes | None = None) -> Tombstone:
    """With its `echoes_left`, if those are at hand."""
    deletions, lives, echoes = [], [], echoes_left(rollout, dormant) if echoes is None else echoes
    for timeline, branch in rollout.lives():
        if branch.ended and branch.deleted_in:
            deletions.append((timeline, branch.ended.ending, branch.ended.epoch, branch.deleted_in))
            if branch.life > 1:
                lives.append((timeline, branch.life))
    return Tombstone(rollout.id, tuple(deletions), echoes, tuple(lives))


def take_in(rollout: Rollout, timeline: int, saved: SavedRollout) -> None:
    """What an archive has of its tombstone."""
    if saved.echoes:
        given = echoes_in(saved.echoes)
        own = {each for each in echoes_in(rollout.echoes) - given if withdrawal(each) not in given}
        rollout.echoes = packed(own | given)
    if saved.deleted_in:
        rollout.branches[timeline] = Branch(ended=saved.ended, deleted_in=saved.deleted_in)


def exhumed(tombstone: Tombstone, number: int = UNNUMBERED) -> Rollout:
    branches = {
        timeline: Branch(ended=facts.Ended(tombstone.rollout, ending, epoch, b""), deleted_in=deleted_in)
        for timeline, ending, epoch, deleted_in in tombstone.deletions
    }
    for timeline, life in tombstone.lives:
        branches[timeline].life = life
    return Rollout(tombstone.rollout, number, branches, echoes=tombstone.echoes)


def size_of(tombstone: Tombstone | None) -> int:
    """The bytes of the log that it keeps alive."""
    return len(msgpack.encode(tombstone)) if tombstone else 0

"""Each copy's book, however it came to be, against a fold of the whole log from its first byte."""

import asyncio
from collections.abc import Iterator
from zlib import crc32

from rollbook.core import facts
from rollbook.core.call import Stored
from rollbook.core.shard.state import tombstones
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.state.summary import NEVER
from rollbook.core.shard.storage import frames, shares, upkeep
from rollbook.core.tally import Tally
from rollbook.protocol.keepers.log import Log
from rollbook.sim.cluster import Cluster
from rollbook.sim.world import World

_ALL = 10**9
_STILL_S = 2
_REST_S = 60


class Fold:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.book = Book()
        self.relocations = self.reburials = 0
        self._tombstones: dict[str, int] = {}
        """Where the log last has each."""
        for frame in frames.split(data, 0):
            for fact in frame.facts:
                self.book.apply(fact, frame.start)
                self.relocations += _moves_rows(fact)
                if isinstance(fact, facts.Buried):
                    self._tombstones[fact.tombstone.rollout] = frame.start
                elif isinstance(fact, facts.Forgotten):
                    for rollout in fact.rollouts:
                        del self._tombstones[rollout]
                elif isinstance(fact, facts.Reburied):
                    self.reburials += len(fact.tombstones)
                    self._tombstones |= {tombstone.rollout: frame.start for tombstone in fact.tombstones}

    def read(self, stored: Stored) -> bytes:
        start = stored.entry + frames.HEADER_SIZE
        return self.data[start : start + stored.size]

    def rollouts(self) -> list[Rollout]:
        locators = self.book.disk_index.locators(None, _ALL)
        offloaded = [self.book.unpack(locator, self.read(locator.record)) for locator in locators]
        return [*self.book.rollouts.values(), *offloaded]

    def problem(self) -> str | None:
        book = self.book
        locators = book.disk_index.locators(None, _ALL)
        needed = [locator.record for locator in locators] + [
            row for each in self.rollouts() for row in each.rows()
        ]
        for stored in [*needed, *book.summary.pieces.values()]:
            if stored.entry < book.summary.start or crc32(self.read(stored)) != stored.crc:
                return f"needs {stored}, which the log from {book.summary.start} on lacks"
        if lost := [
            rollout for rollout, position in self._tombstones.items() if position < book.summary.start
        ]:
            return f"has the tombstones of {lost} only before the log's start"
        if not book.summary.pinned and any(
            locator.pin or upkeep.suspect(book, locator) for locator in locators
        ):
            return "has locators to sweep, and says that it has none"
        branches = (branch for rollout in self.rollouts() for branch in rollout.branches.values())
        for call in (call for branch in branches for call in branch.calls.values()):
            if rule := call.broken_invariant():
                return f"has a call that breaks a rule. {rule}: {call}"
        if problem := self._wrong_share():
            return problem
        live = sum(locator.size for locator in locators) + sum(each.size for each in book.rollouts.values())
        live += sum(map(tombstones.size_of, book.disk_index.tombstones("", _ALL))) + book.summary.piece_bytes
        if live != book.summary.live_bytes:
            return f"counts {book.summary.live_bytes} live bytes, and has {live}"
        return None

    def _wrong_share(self) -> str | None:
        """The deletion of a rollout whose record is lost rests on this."""
        book, total = self.book, Tally()
        for rollout in self.rollouts():
            branch = book.derived(rollout, book.summary.timeline)
            total += (tally := Tally.of_all(branch.calls_in(NEVER), held=False))
            if (
                (locator := book.disk_index.locator(rollout.id))
                and locator.pasts is not None
                and not locator.remains
            ):
                share = shares.share_of(book, locator)
                if not share or share.tally != tally or share.deleted_in not in (0, branch.deleted_in):
                    return f"has a locator that gives {share} for {rollout.id}, whose record gives {tally}"
        if not book.unfinished_base and not book.present.lost and total != book.present.tally(NEVER):
            return f"has a tally of {book.present.tally(NEVER)}, and its rollouts add up to {total}"
        return None


def _moves_rows(fact: facts.Fact) -> bool:
    if isinstance(fact, facts.Offloaded):
        return bool(
            fact.was and fact.locator and fact.locator.calls and fact.locator.oldest > fact.was.oldest
        )
    return isinstance(fact, facts.Relocated)


def _contents(book: Book) -> dict[str, object]:
    """A leader keeps the branches that it derives for a query, so every branch is compared as derived."""
    disk_index = book.disk_index
    return {
        "summary": book.summary,
        "order of pieces": list(book.summary.pieces),
        "unsettled calls": book.unsettled,
        "locators": disk_index.locators(None, _ALL),
        "tombstones": disk_index.tombstones("", _ALL),
        "orders": (disk_index.by_number(0, _ALL), disk_index.by_ending(0, _ALL), disk_index.by_age(_ALL)),
        "rollouts": {
            id: (
                *(each.number, each.obeyed, each.changed_in, each.size, each.oldest),
                *(each.resting, each.buried, each.obeyed_in),
                [book.derived(each, timeline) for timeline in book.summary.timelines],
            )
            for id, each in book.rollouts.items()
        },
    }


def copies(cluster: Cluster) -> Iterator[tuple[str, int, Log]]:
    for host in cluster.hosts:
        for shard, placement in sorted(cluster.store.placements.items()):
            if host in placement.members and (replica := cluster.replica(host, shard)):
                yield host, shard, replica.log


def whole_log(cluster: Cluster, host: str, shard: int) -> bytes:
    """What this copy has on disk, after what it has dropped or never had."""
    file = cluster.drives[host].files[shard]
    return bytes(cluster.confirmed.get(shard, b"")[: file.first]) + file.data[file.first :]


def check_books(world: World, cluster: Cluster) -> None:
    folds: dict[bytes, Fold] = {}
    for host, shard, log in copies(cluster):
        file, data = cluster.drives[host].files[shard], whole_log(cluster, host, shard)[: log.end]
        if log.behind or not log.whole or not 0 < log.end == log.durable == len(data):
            continue
        if data not in folds:
            folds[data] = Fold(data)
            if problem := folds[data].problem():
                world.fail("book", f"The book of shard {shard} {problem}.")
        right, found = _contents(folds[data].book), _contents(log.book)
        if wrong := [part for part in right if right[part] != found[part]]:
            world.fail("book", f"The {wrong[0]} of shard {shard} on {host} differ from a fold of its log.")
        world.counts["book.compared"] += 1
        world.counts["book.compared_after_snapshot"] += file.resumed
        world.counts["book.compared_from_the_middle"] += file.began_in_the_middle


async def check_rest(world: World, cluster: Cluster) -> None:
    """A long log may mean only a busy run. If so, it stands still once nothing more is asked of it."""
    if not any(drive.long_log for drive in cluster.drives.values()):
        return
    deadline, ends = world.now + _REST_S, None
    while ends != (ends := [log.end for *_, log in copies(cluster)]):
        if world.now > deadline:
            world.fail("leak", "With no traffic, a log grows without end.")
        await asyncio.sleep(_STILL_S)
    world.counts["book.long_log_rested"] += 1

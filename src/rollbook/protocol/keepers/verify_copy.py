"""A keeper's part in `rollbook verify`: reading one copy back from its disk, at a bounded rate."""

import asyncio
from bisect import bisect_right
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from hashlib import sha256
from itertools import pairwise

from zlib_ng.zlib_ng import crc32

from rollbook.core.call import Stored
from rollbook.core.facts import Locator
from rollbook.core.shard.state.rollout import Rollout
from rollbook.core.shard.storage import frames
from rollbook.core.shard.storage.census import MOST_NAMES, Recount, Roll, WrongIndex
from rollbook.core.shard.storage.frames import BadFrame
from rollbook.core.shard.storage.takeover import common_prefix
from rollbook.protocol import timing
from rollbook.protocol.keepers.copy import Damaged, Unreadable
from rollbook.protocol.keepers.reading import next_sound, read_frames
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Declined, Examine, Examined, Plan, Reply, Wound, WoundState
from rollbook.protocol.ports import IndexUnavailable
from rollbook.protocol.waiting import Crew, Signal, now

CALL_BYTES = 4096
"""Looking at a call or an index entry counts as reading this much."""
STEP_KEYS = 100


class _Changed(Exception):
    """The copy was cut back and folded afresh, or nobody wants the answer any more."""


class _Stuck(Exception):
    """The disk refuses to read or to mend the log, as when it is full. That says nothing of the index."""


@contextmanager
def _using_the_log() -> Iterator[None]:
    try:
        yield
    except Damaged:
        raise
    except OSError as error:
        raise _Stuck(error) from error


class CopyVerifier:
    """All of a keeper's examinations share its part of the host's rate."""

    def __init__(self, crew: Crew, slowness: Callable[[], float]) -> None:
        """`slowness` gives how many copies the host has for each of this keeper's."""
        self._crew, self._slowness = crew, slowness
        self._jobs: dict[tuple[int, int], _Examination] = {}
        self._busy_until = 0.0

    async def handle(self, request: Examine, replica: Replica) -> Reply:
        self._jobs = {key: job for key, job in self._jobs.items() if job.wanted}
        key = request.shard, request.job
        if key not in self._jobs and request.plan:
            self._jobs[key] = _Examination(self, replica, request.plan)
            self._crew.spawn(self._jobs[key].run())
        if not (job := self._jobs.get(key)):
            return Declined()
        return await job.report()

    async def spend(self, seconds: float) -> None:
        self._busy_until = max(self._busy_until, now()) + seconds * self._slowness()
        await asyncio.sleep(self._busy_until - now())


class _Examination:
    def __init__(self, examiner: CopyVerifier, replica: Replica, plan: Plan) -> None:
        self._examiner = examiner
        self._log = replica.log
        self._book = replica.log.book
        self._plan = plan
        self._found = Examined("done", boot=replica.boot)
        self._holes: list[range] = []
        self._lost: dict[str, None] = {}
        self._harmed: dict[str, None] = {}
        self._counted = True
        self._read = self._rolled = 0.0
        self._asked = now()
        self._news = Signal()
        self._wounds_told = 0
        self._result: Reply | None = None

    @property
    def wanted(self) -> bool:
        return now() - self._asked < timing.VERIFY_PATIENCE

    async def report(self) -> Reply:
        """A wound is told at once, since the keeper may stop for other damage and forget it."""
        self._asked, wounds = now(), self._found.wounds
        await self._news.until(lambda: self._result or len(wounds) > self._wounds_told, timing.VERIFY_POLL)
        self._wounds_told = len(wounds)
        return self._result or Examined("running", 0.8 * self._read + 0.2 * self._rolled, wounds=list(wounds))

    async def run(self) -> None:
        found = self._found
        try:
            if not await self._caught_up():
                found.state = "behind"
            else:
                self._book = self._log.book
                with suppress(Damaged):
                    await self._read_log()
                    await self._read_book()
            found.lost, found.harmed = list(self._lost)[:MOST_NAMES], list(self._harmed)
            self._result = found
        except _Changed:
            self._result = Declined()
        except (_Stuck, IndexUnavailable) as error:
            found.state, found.trouble, self._result = "stuck", str(error), found
        self._news.fire()

    async def _caught_up(self) -> bool:
        log, plan = self._log, self._plan
        while not log.whole or common_prefix(log.terms, log.durable, plan.terms) < plan.boundaries[-1]:
            before = log.durable
            if not await log.synced.until(lambda: log.durable != before, timing.VERIFY_PATIENCE):  # noqa: B023
                return False
            if not self.wanted:
                raise _Changed
        await log.folded()
        return log.whole

    async def _pace(self, size: int) -> None:
        await self._examiner.spend(size / self._plan.bytes_per_s)
        self._require_same()

    def _require_same(self) -> None:
        if self._log.book is not self._book or not self.wanted:
            raise _Changed

    # The log

    async def _read_log(self) -> None:
        for start, end in pairwise(self._plan.boundaries):
            if start >= self._log.first:
                await self._log.uncache(start)
                if digest := await self._read_segment(start, end):
                    self._found.digests[start] = digest

    async def _read_segment(self, start: int, end: int) -> bytes | None:
        """Its digest, unless part of it is lost or compaction has dropped it meanwhile."""
        log, boundaries = self._log, self._plan.boundaries
        digest, at, mended, whole = sha256(), start, -1, True
        while log.first <= at < end:
            try:
                data, _ = await read_frames(log.raw, at, end)
            except BadFrame:
                data = b""
            if data:
                digest.update(data)
                at += len(data)
            elif at != mended and await self._mend(start, at):
                mended = at  # The next round reads it back.
            elif await self._stays(at):
                hole = range(at, await next_sound(log.raw, at, end))
                self._holes.append(hole)
                self._note(start, at, "lost")
                at, whole = hole.stop, False
            self._found.size += len(data)
            self._read = (at - boundaries[0]) / (boundaries[-1] - boundaries[0])
            await self._pace(len(data))
        return digest.digest() if whole and at == end else None

    async def _stays(self, at: int) -> bool:
        """The other copies may lack those bytes only because they were the first to drop their segment."""
        if at >= self._log.first and not self._holes:
            await asyncio.sleep(timing.PEER)
        return at >= self._log.first

    async def _mend(self, segment: int, at: int) -> bool:
        log = self._log
        try:
            with _using_the_log():
                size = len(await log.check(at))
        except Unreadable:
            self._require_same()
            if at >= log.first and not (log.unmended and log.unmended.position == at):
                raise _Changed from None
            return False
        except Damaged:
            self._note(segment, at, "recent")
            raise
        self._note(segment, at, "mended")
        await log.uncache(at)
        await self._pace(size)
        return True

    def _note(self, segment: int, at: int, state: WoundState) -> None:
        self._require_same()
        if all((each.segment, each.state) != (segment, state) for each in self._found.wounds):
            self._found.wounds.append(Wound(segment, at, state))
            self._news.fire()

    # The book

    async def _read_book(self) -> None:
        disk_index, roll = self._book.disk_index, Roll(self._book)
        recount = Recount(self._book, self._plan.checkpoints)
        disk_index.watchers.append(roll.replaced)
        try:
            await self._log.check_index()
            await self._read_keys()
            await self._look_at_pieces()
            while (block := roll.next_block()) is not None:
                for each in block:
                    await self._look_at(each, recount)
                await self._pace(len(block) * CALL_BYTES)
        except Damaged:
            raise _Changed from None  # In a frame that was written since. The next try finds it.
        except IndexUnavailable:
            raise
        except (WrongIndex, OSError) as error:
            self._require_same()
            self._found.index = str(error)
            return
        finally:
            disk_index.watchers.remove(roll.replaced)
        self._found.counted = self._counted
        for checkpoint in self._plan.checkpoints if self._counted else ():
            if not recount.matches(checkpoint):
                self._found.mismatched.append(checkpoint.name)
            await self._pace(CALL_BYTES * 10)

    async def _look_at_pieces(self) -> None:
        for checkpoint in self._plan.checkpoints if self._holes else ():
            for stored in map(self._book.summary.pieces.get, checkpoint.pieces):
                if stored and self._in_hole(stored) and await self._is_lost(stored):
                    self._harmed[checkpoint.name] = None

    async def _read_keys(self) -> None:
        after: bytes | None = b""
        while after is not None:
            await self._pace(STEP_KEYS * CALL_BYTES)
            after, stray = self._book.disk_index.strays(after, STEP_KEYS)
            if stray:
                raise WrongIndex(f"it has a stray entry for rollout {stray[0]}")

    async def _look_at(self, each: Rollout | Locator, recount: Recount) -> None:
        rollout = each if isinstance(each, Rollout) else await self._fetch(each)
        if not rollout:
            return
        self._rolled = rollout.number / self._book.summary.numbered
        self._found.rollouts += 1
        looked = recount.add(rollout)
        rows = {call.id: call.stored for call in rollout.calls() if call.stored} if self._holes else {}
        if lost := {id for id, row in rows.items() if self._in_hole(row) and await self._is_lost(row)}:
            self._lost[rollout.id] = None
            self._harmed |= dict.fromkeys(recount.holding(rollout, lost))
        await self._pace(looked * CALL_BYTES)

    async def _fetch(self, locator: Locator) -> Rollout | None:
        book = self._book
        try:
            with _using_the_log():
                (record,) = await self._log.rows([locator.record])
        except Unreadable:
            self._require_same()
            if (
                latest := book.rollouts.get(locator.rollout) or book.disk_index.locator(locator.rollout)
            ) != locator:
                return await self._fetch(latest) if isinstance(latest, Locator) else latest
            if not self._in_hole(locator.record):
                raise _Changed from None
            self._lost[locator.rollout], self._counted = None, False
            return None
        return book.unpack(locator, record)

    def _in_hole(self, row: Stored) -> bool:
        at = bisect_right(self._holes, row.entry, key=lambda hole: hole.start)
        return at > 0 and row.entry in self._holes[at - 1]

    async def _is_lost(self, row: Stored) -> bool:
        """A row has a checksum of its own, so it may be sound in a damaged frame, here or on a peer."""
        with suppress(Unreadable), _using_the_log():
            await self._log.rows([row])
        data = await self._log.raw(row.entry + frames.HEADER_SIZE, row.size)
        return row.entry >= self._log.first and crc32(data) != row.crc

"""Moving released rollouts' transcripts from the ledger to the hosts' folders, and reading them there."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Container, Iterable, Sequence
from contextlib import suppress
from hashlib import blake2b

from msgspec.structs import replace

from rollbook.archive import transcripts
from rollbook.archive.dispatch import Dispatcher, kept_out, result_of
from rollbook.archive.files import Damaged
from rollbook.archive.parts import (
    FindReleased,
    Job,
    KeepReleased,
    ListReleased,
    Moved,
    OfReleased,
    ReadReleased,
    TakeReleased,
)
from rollbook.archive.transcripts import Transcript, Transcripts
from rollbook.core import commands
from rollbook.core.cluster.hosts import note_transcripts
from rollbook.core.cluster.obstacles import with_room
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.run import BASES_KEPT, Run
from rollbook.core.commands import Outline, Row, Scope, Step
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.control import records
from rollbook.protocol.control.sample_reader import SampleReader
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

KEEP_S = 20
"""How long a release tries to keep its transcripts. A client waits 35 s for the answer."""
_AT_ONCE = 4
_NO_DISK = "disk_unavailable"
_NAMES, _READ_AT_ONCE, _READ_BYTES = 10_000, 256, 2**22


# The worker that has the request


async def keep(worker: Worker, rollouts: Sequence[str], timeline: int) -> tuple[set[str], set[str]]:
    """Has the hosts keep these transcripts. Returns the rollouts that must stay: those that time ran out for,
    and those that had not ended.

    Each goes to the worker that its id picks, so hosts fill evenly. If no host's disk can take it, it is
    dropped, since the ledger must not fill.
    """
    dispatcher, view, left = Dispatcher(worker), worker.process.view, set(rollouts)
    failed, unusable, live = set[str](), set[str](), set[str]()

    async def send(name: str, own: list[str]) -> None:
        reply = await dispatcher.send(name, KeepReleased("", (), own, timeline))
        if done := result_of(reply):
            left.difference_update(own)
            live.update(done.names)
        elif isinstance(reply, commands.Refused) and reply.code == _NO_DISK:
            unusable.add(host_of(name))
        elif isinstance(reply, commands.Refused) and reply.status == 410:
            raise reply.error()
        else:
            failed.add(name)

    with suppress(TimeoutError):
        async with asyncio.timeout(KEEP_S):
            while left:
                run = view.run
                hosts = with_room(run) - unusable
                if by_host := _workers_by_host(run.roster.keys() - failed, hosts):
                    await every(send(name, own) for name, own in _shares(left, by_host).items())
                elif _workers_by_host(failed, hosts):
                    failed.clear()
                    await asyncio.sleep(timing.PING)
                else:
                    logger.warning("No host has the room to keep up to %d released rollouts.", len(left))
                    left.clear()
    return left, live


def _shares(rollouts: Iterable[str], by_host: dict[str, list[str]]) -> dict[str, list[str]]:
    """The rollouts that each worker is to keep."""
    shares = defaultdict(list)
    for rollout in rollouts:
        workers = by_host[max(by_host, key=lambda host: _draw(host, rollout))]
        shares[workers[_draw("", rollout) % len(workers)]].append(rollout)
    return shares


def _draw(host: str, rollout: str) -> int:
    return int.from_bytes(blake2b(f"{host} {rollout}".encode(), digest_size=8).digest())


def _workers_by_host(workers: Iterable[str], hosts: Container[str]) -> dict[str, list[str]]:
    found = defaultdict(list)
    for name in sorted(workers):
        if host_of(name) in hosts:
            found[host_of(name)].append(name)
    return found


def has_led_here(run: Run, timeline: int, epoch: int) -> bool | None:
    """Whether the run's present timeline goes on from that moment. None if the run has forgotten."""
    bases = run.earlier_bases | {each.timeline: each.own_base for each in run.origins}
    present, until = run.timeline, math.inf
    while present > timeline:
        if present not in bases and len(run.earlier_bases) >= BASES_KEPT:
            return None
        present, until = bases.get(present, (0, 0))
    return present == timeline and epoch <= until


class Released:
    """Reads transcripts as `SampleReader` reads the ledger. Rows are those of the one that was last given."""

    def __init__(self, worker: Worker) -> None:
        self._dispatcher, self._view = Dispatcher(worker), worker.process.view
        self.timeline = self._view.run.timeline
        self.restored_rolls: tuple[str, ...] = ()
        self._rows: dict[str, bytes | None] = {}
        self._unsure = set[str]()
        """The rollouts that have a transcript whose ending may or may not stand."""

    async def find(self, rollout: str) -> Transcript | None:
        """None only if every host has said that it has no such transcript."""
        silent = list[str]()

        async def files_on(host: str) -> dict[str, bytes]:
            try:
                return (await self._ask(host, FindReleased("", (), rollout))).files
            except _Silent:
                silent.append(host)
                return {}

        async for hosts in self._hosts():
            for files in await every(map(files_on, hosts)):
                for name, data in files.items():
                    if found := await self._standing(name, data):
                        return found
        _require_heard(silent)
        _require_sure(self._unsure)
        return None

    async def each(self) -> AsyncIterator[Transcript]:
        """If a host does not answer, the others' come first, and then an error."""
        seen, silent = set[str](), list[str]()
        async for host in (host async for hosts in self._hosts() for host in hosts):
            try:
                async for name, data in self._files_of(host):
                    if (found := await self._standing(name, data)) and found.outline.rollout not in seen:
                        seen.add(found.outline.rollout)
                        self.restored_rolls = found.restored_rolls
                        self._rows = {row.id: row.data for row in found.rows}
                        self._rows |= {prefix.id: found.prefix} if (prefix := found.outline.prefix) else {}
                        yield found
            except _Silent:
                silent.append(host)
        _require_heard(silent)
        _require_sure(self._unsure - seen)

    async def _standing(self, name: str, data: bytes) -> Transcript | None:
        """That file's transcript, unless a restore has undone its rollout's ending."""
        found = await _decoded(name, data)
        if not found or not found.outline.ended:
            return None
        if (stands := has_led_here(self._view.run, found.timeline, found.outline.ended.epoch)) is None:
            self._unsure.add(found.outline.rollout)
        return found if stands else None

    async def _hosts(self) -> AsyncIterator[list[str]]:
        """The draining hosts, and then the others, so that no file can move to a host that has been read."""
        before = (await self._view.read()).run  # A host may have joined a moment ago.
        yield [host for host in before.draining if host in before.with_transcripts]
        yield [host for host in before.hosts if host not in before.draining]
        after = (await self._view.read()).run
        # A drain may have begun and ended meanwhile, but its request has then been answered.
        if (after.draining, after.answers.get("hosts")) != (before.draining, before.answers.get("hosts")):
            raise ApiError(503, "hosts_changed", "The hosts changed while they were being read. Ask again.")

    async def _files_of(self, host: str) -> AsyncIterator[tuple[str, bytes]]:
        after = ""
        while names := (await self._ask(host, ListReleased("", (), after))).names:
            after = names[-1]
            while names:
                files = (await self._ask(host, ReadReleased("", (), names[:_READ_AT_ONCE]))).files
                names = names[len(files) :]
                for file in files.items():
                    yield file

    async def _ask(self, host: str, job: Job) -> Moved:
        run = self._view.run
        for name in (each for each in (*sorted(run.roster), *kept_out(run)) if host_of(each) == host):
            if done := result_of(await self._dispatcher.send(name, job)):
                return done
        raise _Silent

    async def outlines(self) -> AsyncIterator[list[Outline]]:
        async for each in self.each():
            yield [each.outline]

    async def calls(self, *, with_data: bool) -> AsyncIterator[list[Row]]:
        async for each in self.each():
            yield each.rows if with_data else list(map(_brief, each.rows))

    def __contains__(self, roll: object) -> bool:
        """Whether a restore of that roll had led to the one that was last given."""
        return roll in self.restored_rolls

    async def rows(self, scope: Scope | None, wanted: Sequence[tuple[str, Step]]) -> AsyncIterator[bytes]:
        for _, step in wanted:
            yield self._rows[step.id] or b""


def _brief(row: Row) -> Row:
    return replace(row, data=None, failure=row.failure and row.failure.brief)


class _Silent(Exception):
    pass


def _require_heard(silent: list[str]) -> None:
    if silent:
        what = f"The released rollouts on {', '.join(sorted(silent))} cannot be read."
        raise ApiError(424, "host_unavailable", f"{what} Bring that host back, or remove it.")


def _require_sure(unsure: set[str]) -> None:
    if unsure:
        what = f"{len(unsure)} released rollouts, such as {min(unsure)}, are over {BASES_KEPT} restores old."
        raise ApiError(424, "transcript_unsure", f"{what} The run no longer knows if their endings stand.")


async def _decoded(name: str, data: bytes) -> Transcript | None:
    """A crash may have torn it, as it was never synced."""
    try:
        return await asyncio.to_thread(transcripts.decode, name, data) if data else None
    except Damaged:
        logger.warning("The released transcript %s is damaged, and is passed over.", name)
        return None


# A worker of the host that has the folder


async def do(worker: Worker, folder: Transcripts, job: OfReleased) -> Moved:
    try:
        match job:
            case FindReleased():
                return Moved(files=await asyncio.to_thread(folder.find, job.rollout))
            case ListReleased():
                return Moved(names=await asyncio.to_thread(folder.names, job.after, _NAMES))
            case ReadReleased():
                return Moved(files=await asyncio.to_thread(folder.read, job.names, _READ_BYTES))
        await _note(worker, kept=True)
        if isinstance(job, TakeReleased):
            for name, (data, age_s) in job.files.items():
                await asyncio.to_thread(folder.take_over, name, data, age_s)
            return Moved()
        shards, left, live = Shards(await worker.enrolled()), list(job.rollouts), list[str]()
        await shards.require_timeline(job.timeline)

        async def in_turn() -> None:
            while left:
                try:
                    if found := await _transcript(shards, rollout := left.pop(), worker.process.unix_time()):
                        await asyncio.to_thread(folder.write, found)
                except _Live:
                    live.append(rollout)

        await every(in_turn() for _ in range(_AT_ONCE))
        return Moved(names=live)
    except OSError as error:
        raise ApiError(424, _NO_DISK, f"Cannot use the released rollouts' folder: {error}") from error


async def _note(worker: Worker, *, kept: bool) -> None:
    """Tells the run whether a drain must wait for this host's folder. `hand_over` makes up for a failure."""
    view, host = worker.process.view, worker.process.host
    if note_transcripts(view.run, host, kept=kept):
        with suppress(ControlUnavailable):
            await view.update(lambda run, _: note_transcripts(run, host, kept=kept))


async def hand_over(worker: Worker, folder: Transcripts) -> None:
    """One worker of each host calls it now and then. If the host drains, it moves its files to the others."""
    dispatcher, view = Dispatcher(worker), worker.process.view

    async def send(name: str, own: list[str], files: dict[str, bytes]) -> bool:
        ages_s = await asyncio.to_thread(folder.ages_s, own)
        job = TakeReleased("", (), {each: (files[each], age_s) for each, age_s in ages_s.items()})
        if is_taken := bool(result_of(await dispatcher.send(name, job))):
            await asyncio.to_thread(folder.remove, own)
        return is_taken

    def is_draining() -> bool:
        return worker.process.host in view.run.draining

    is_member = worker.session or view.run.keeps_out(worker.process.name)
    if not is_member or (worker.process.host in view.run.with_transcripts and not is_draining()):
        return
    while names := await asyncio.to_thread(folder.names, "", _NAMES):
        await _note(worker, kept=True)
        while names:
            by_host = _workers_by_host(view.run.roster, with_room(view.run))
            if not (is_draining() and by_host):
                return
            files = await asyncio.to_thread(folder.read, names[:_READ_AT_ONCE], _READ_BYTES)
            if not any(await every(send(*each, files) for each in _shares(files, by_host).items())):
                return
            names = names[len(files) :]
    await _note(worker, kept=False)


class _Live(Exception):
    """The rollout has not ended."""


async def _transcript(shards: Shards, rollout: str, at: float) -> Transcript | None:
    """None if it has no call, or is deleted or lost. It raises `_Live` if it has not ended."""
    reader = SampleReader(shards)
    try:
        [[outline]] = [page async for page in reader.outlines_of([rollout])]
        if outline.live:
            raise _Live
        if outline.deleted or not (outline.ended and outline.steps):
            return None
        rows = [row async for page in records.calls(shards, rollout, with_data=True) for row in page]
        forked_at = [(rollout, outline.prefix)] if outline.prefix else []
        prefix = b"".join([data async for data in reader.rows(None, forked_at)])
    except ApiError as error:
        if error.status != 500 and error.code != commands.DELETED.code:
            raise
        return None
    if {step.id for step in outline.steps} - {row.id for row in rows}:  # A repeat has deleted it meanwhile.
        return None
    return Transcript(outline, rows, prefix or None, shards.timeline, shards.restored_rolls, at)

"""Jobs, branches, copies, moves, pins, late copies, prunes, outages and lost clusters, against a model.

The model gives each checkpoint its parent. A resume must take the nearest ancestor of where the run stands
that has its prefix and is still there. A save is confirmed only if that could be its checkpoint. A count
changes no resume's answer, and removes nothing that is pinned. With no count, only what was released goes.

Set `MODEL_SEEDS` to run more stories.
"""

import os
from dataclasses import dataclass, field

import pytest

from rollbook.archive import upkeep
from rollbook.core.cluster import retention
from rollbook.core.errors import ApiError
from tests.archives.paper import Cluster, World

PREFIXES = "", "step-"
PINS = "step-", "step-best-", "debug-"
SEEDS, BATCH = int(os.environ.get("MODEL_SEEDS", "40")), 10


@dataclass
class Job:
    cluster: Cluster
    turn: int
    at: str | None = None
    moved: bool = False
    unsaved: list = field(default_factory=list)
    pins: set = field(default_factory=set)
    needs: dict = field(default_factory=dict)
    """By prefix, what its last pin named, whether or not the archive has heard."""
    copies: list = field(default_factory=list)
    """Of the pins that it has sent."""


class Story(World):
    def __init__(self, folder, seed):
        super().__init__(folder, seed)
        self.parents, self.told, self.jobs = {}, [], []
        self.head, self.turn, self.marker = None, 0, None
        """Where the archive's run stands, and the turn and the job that brought it there."""
        self.pins, self.let_go, self.held = set(), set(), set()

    def ancestors(self, name):
        while name:
            yield name
            name = self.parents[name]

    def nearest(self, start, prefix, among):
        return next((e for e in self.ancestors(start) if e.startswith(prefix) and e in among), None)

    def new_name(self, parent):
        kind = self.random.choice(("step-", "step-", "step-", "step-best-", "debug-"))
        name = f"{kind}{next(self.numbers)}".ljust(self.random.choice((0, 0, 200)), "x")
        self.parents[name] = parent
        return name

    def is_pinned(self, name):
        if any(name == held for _, held in self.held):
            return True
        return any(name.startswith(pin) and (pin, name) not in self.let_go for pin in self.pins)

    def holds(self, job):
        return job.moved and job.turn >= self.turn

    def heard(self, job):
        """The archive has been told what the job's cluster knows."""
        self.pins |= job.pins
        named = {(prefix, name) for prefix, names in job.needs.items() for name in names}
        self.let_go -= named
        self.held |= {(prefix, name) for prefix, name in named if not name.startswith(prefix)}
        if self.holds(job):
            self.head, self.turn, self.marker = job.at, job.turn, job

    def begun(self, job, at, *, moved):
        job.at, job.moved, job.turn = at, moved, next(self.numbers)
        job.pins |= self.pins
        self.heard(job)
        assert set(job.cluster.view.run.pinned) == job.pins

    async def refused(self, job, request):
        """In an outage a request must fail, and leave the cluster where it stands."""
        before = job.cluster.view.run.timeline
        with pytest.raises(ApiError, match="no such directory"):
            await request
        assert job.cluster.view.run.timeline == before

    # What a job does, whether or not another has replaced it

    async def commit(self, job):
        await job.cluster.commit(name := self.new_name(job.at))
        job.at, job.moved = name, True
        job.unsaved.append(name)
        if self.random.random() < 0.8:
            await self.save(job)

    async def save(self, job):
        while job.unsaved and not job.cluster.is_cut_off:
            confirmed = await job.cluster.save(name := job.unsaved.pop(0))
            self.heard(job)
            if job.moved and name in self.ancestors(job.at) and not job.cluster.view.kept[name].loaded_from:
                assert confirmed == (name in self.ancestors(self.head))

    async def restore(self, job):
        if not job.cluster.is_cut_off and (saved := sorted(await self.names())):
            await job.cluster.load(self.random.choice(saved))
        if kept := sorted(job.cluster.view.kept):
            request = job.cluster.restore(name := self.random.choice(kept))
            if job.cluster.is_cut_off:
                await self.refused(job, request)
                return
            await request
            self.begun(job, name, moved=True)
            job.unsaved += [name] * (self.random.random() < 0.7 and name not in await self.names())

    async def start_afresh(self, job):
        if job.cluster.is_cut_off:
            await self.refused(job, job.cluster.resume(fresh=True))
            return
        await job.cluster.resume(fresh=True)
        self.begun(job, None, moved=True)

    async def resume(self, job):
        request = job.cluster.resume(prefix=(prefix := self.random.choice(PREFIXES)))
        if job.cluster.is_cut_off:
            return await self.refused(job, request)
        self.heard(job)
        there = await self.names() | job.cluster.view.kept.keys()
        took, expected = await request, self.nearest(self.head, prefix, there)
        assert took == expected or (took == "fresh" and not there)
        if took:
            self.begun(job, expected, moved=self.holds(job) and took != "fresh")
        return took

    async def pin(self, job):
        prefix, saved = self.random.choice(PINS), sorted(await self.names())
        needed = self.random.choice((None, {each for each in saved if self.random.random() < 0.4}))
        job.pins.add(prefix)
        if needed is not None:
            job.needs[prefix] = needed
            job.copies.append(job.cluster.late_pin(prefix, needed))
        if job.cluster.is_cut_off:
            await self.refused(job, job.cluster.pin(prefix, needed))
            return
        await job.cluster.pin(prefix, needed)
        self.heard(job)
        if needed is not None and self.marker is job:
            self.let_go |= {(prefix, name) for name in set(saved) - needed if name.startswith(prefix)}
            self.held -= {(pin, name) for pin, name in self.held if pin == prefix and name not in needed}

    async def late_copy(self, job):
        if job.copies:
            with pytest.raises(ApiError, match=r"answered since|ended timeline"):
                await self.random.choice(job.copies)()

    async def delete(self, job):
        if saved := sorted(job.cluster.view.kept.keys() - set(job.unsaved)):
            await job.cluster.delete(self.random.choice(saved))

    async def outage(self, job):
        job.cluster.mount() if job.cluster.is_cut_off else job.cluster.cut_off()

    async def restart(self, job):
        job.cluster.restart()

    async def thin(self, job):
        if not job.cluster.is_cut_off:
            before, count = await self.names(), self.random.choice((None, 1, 2))
            await self.counting(job.cluster.thin(count))
            released = {name for _, name in self.let_go}
            assert count or before - await self.names() <= released

    # What others do

    async def next_job(self, _):
        job = Job(await self.job(), next(self.numbers))
        self.jobs = [*self.jobs[-2:], job]  # The oldest cluster is lost, with what it had not saved.
        if not await self.resume(job):
            await self.start_afresh(job)

    async def copy_in(self, _):
        """Another run's checkpoint, from its own cluster or through a scratch one."""
        other, backup = self.outsider(), self.new_archive()
        await other.take(name := self.new_name(None), backup)
        if self.random.random() < 0.5:
            await (other := self.outsider()).load(name, backup)
        await other.save(name, self.location)

    async def branch(self, _):
        """An evaluation, or a branch with an archive of its own. It saves its result beside the run's."""
        has_setting = self.random.random() < 0.5
        other = await self.job(self.new_archive()) if has_setting else self.outsider()
        base = await other.resume(self.location)
        assert base == self.nearest(self.head, "", await self.names()) or base == "fresh"
        if base in self.parents:
            await other.commit(name := self.new_name(base))
            assert await other.save(name, self.location) == has_setting
            await other.restore(base)

    async def move(self, _):
        """To a new cluster and archive, by loads. The old archive is away by the time of the restore."""
        if names := sorted(await self.names()):
            other = await self.job(self.new_archive())
            (mount := self.folder / "old").symlink_to(self.location)
            for name in names:
                await other.load(name, str(mount))
            mount.unlink()
            await other.restore(self.random.choice(names))
            assert all(retention.is_pinned(other.view.run, name) for name in names if self.is_pinned(name))

    async def prune(self, _):
        await self.counting(upkeep.prune(self.archive, self.random.randint(1, 3), ()))

    async def counting(self, work):
        before, points = await self.names(), [await self.next_would_take(each) for each in PREFIXES]
        await work
        assert [await self.next_would_take(each) for each in PREFIXES] == points
        assert not [name for name in before - await self.names() if self.is_pinned(name)]

    async def drop(self, _):
        if names := sorted(await self.names()):
            await upkeep.prune(self.archive, None, [self.random.choice(names)])

    async def play(self, steps):
        acts = [self.commit] * 8 + [self.restore, self.pin, self.next_job] * 3
        acts += [self.outage, self.prune, self.resume, self.save, self.restart, self.thin] * 2
        acts += [self.copy_in, self.branch, self.delete, self.drop, self.start_afresh]
        acts += [self.late_copy, self.move]
        self.jobs.append(first := Job(await self.job(), next(self.numbers)))
        await first.cluster.resume(prefix="step-")
        await self.commit(first)
        await self.save(first)
        for _ in range(steps):
            job = self.random.choice((*self.jobs, *self.jobs[-1:] * 2))
            self.told.append(((act := self.random.choice(acts)).__name__, job.cluster.name))
            await act(job)
            for prefix in PREFIXES:
                expected = self.nearest(self.head, prefix, await self.names())
                assert await self.next_would_take(prefix) == expected


@pytest.mark.parametrize("first", range(0, SEEDS, BATCH))
async def test_any_story_agrees_with_the_model(first, on_paper, tmp_path):
    for seed in range(first, first + BATCH):
        story = Story(tmp_path / str(seed), seed)
        try:
            await story.play(40)
        except BaseException as error:
            error.add_note(f"Seed {seed}: {story.told}")
            raise

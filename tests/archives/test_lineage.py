"""Random jobs on one archive, with wrong clocks, outages and prunes, against a model that has no dates.

The model gives each checkpoint its parent. A resume must take the nearest ancestor of where the run stands
that has its prefix and is still there. No prune by count may change that answer. The clusters here are
their records and the real rules, and the archive is a real directory.
"""

import asyncio
import math
import shutil
from contextlib import suppress
from itertools import count
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollbook.archive import journal, markers, pins, stores, upkeep
from rollbook.archive.files import Archive, Manifest, encode, manifest_file
from rollbook.archive.newest import find_needed, find_newest
from rollbook.archive.parts import FindNeeded, FindNewest
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.journal import Event
from rollbook.core.cluster.resuming import Archived, choose
from rollbook.core.cluster.retention import begin_load, in_order, is_only_loaded
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError

PREFIXES = "", "step-"


@pytest.fixture(autouse=True)
def unsynced(monkeypatch):
    monkeypatch.setattr(stores.os, "fsync", lambda _: None)


class Story:
    def __init__(self, random, location):
        self.random, self.archive, self.numbers, self.now = random, Archive(location), count(1), 1.8e9
        self.parents, self.head, self.told, self.ticks = {}, None, [], count(1)
        self.replaced, self.random_for_replaced = None, Random(0)
        self.begin_cluster()

    def begin_cluster(self):
        self.run, self.kept, self.unsaved = Run(f"cluster{next(self.numbers)}", ("h0",), 1), {}, []
        self.skew, self.down = self.random.choice((-86400, 0, 86400)), False

    def clock(self):
        self.now += 10 + next(self.ticks) / 1031
        return self.now + self.skew

    def ancestors(self):
        name = self.head
        while name:
            yield name
            name = self.parents[name]

    def expected(self, prefix, among):
        return next((name for name in self.ancestors() if name.startswith(prefix) and name in among), None)

    async def archived(self, prefix, run=None):
        try:
            job = FindNewest(self.archive.location, (), prefix)
            found = (await find_newest(job, run or Run("next", ("h0",), 1))).archived
        except ApiError as error:
            assert error.status == 404
            found = Archived(used=error.code != "archive_empty")
        return replace(found, is_own=True)

    async def learn(self, beginning=True):
        if not self.down:
            await journal.join(self.archive, self.run, beginning=beginning)

    async def save(self):
        """As the `archive` setting does."""
        await markers.note_history(self.archive, self.run)
        for each in self.unsaved:
            way = each.way(self.run.cluster)
            own = way[-1].cluster == self.run.cluster
            began = self.run.began(each.timeline) if own else math.inf
            number = await journal.number_for(self.archive, way, in_step=True, may_add=own, began=began)
            manifest = Manifest(
                each, self.run.cluster, self.now, [], only_loaded=is_only_loaded(self.run, each)
            )
            data = encode(replace(manifest, number=number))
            await self.archive.store.write(manifest_file(each.name), data, replace=False)
        self.unsaved = []

    async def commit(self, prefix=None):
        await self.learn(beginning=False)
        name = f"{prefix or self.random.choice(('step-', 'step-', 'debug-'))}{next(self.numbers)}"
        attempt = Checkpoint(name, "rolling", self.run.epoch, self.run.timeline, id=name)
        rolling = replace(self.run, rolling=barrier.Rolling(attempt, 1))
        self.run, done, _ = barrier.advance(
            rolling, replace(attempt, state="committed", committed_at=self.clock())
        )
        self.kept[name], self.parents[name], self.head = done, self.head, name
        self.unsaved.append(done)

    def take_in(self, loaded):
        self.run, self.kept[loaded.name] = begin_load(self.run, loaded).run, loaded
        self.run = replace(self.run, loading={})

    async def load_another_runs(self):
        name, date = f"{self.random.choice(('step-', 'debug-'))}{next(self.numbers)}", self.now
        date += self.random.uniform(-200, 200)
        self.take_in(Checkpoint(name, "committed", 3, 1, loaded_from="other", id=name, committed_at=date))
        self.parents[name] = None
        self.unsaved.append(self.kept[name])

    async def load_an_older(self):
        if not self.down and (names := sorted(set(await self.archive.names()) - self.kept.keys())):
            self.take_in((await self.archive.manifest(self.random.choice(names))).loaded)

    async def restore(self):
        if self.kept and sum(not each.resumed for each in self.run.origins) < 12:
            await self.learn()
            self.head = self.random.choice(sorted(self.kept))
            self.run = barrier.restore(self.run, self.kept[self.head], at=self.clock()).run
            if self.random.random() < 0.7:  # Otherwise its save keeps failing, as on a full disk.
                self.unsaved.append(self.kept[self.head])
            else:
                self.unsaved = [each for each in self.unsaved if each.name != self.head]

    async def start_afresh(self):
        await self.learn()
        self.run, self.head = (
            barrier.start_afresh(self.run, None, self.clock(), beside_archive=True).run,
            None,
        )

    async def delete(self):
        if saved := sorted(self.kept.keys() - {each.name for each in self.unsaved}):
            del self.kept[self.random.choice(saved)]

    async def outage(self):
        self.down = not self.down

    async def prune(self):
        if not self.down:
            before = [await self.archived(prefix) for prefix in PREFIXES]
            await upkeep.prune(self.archive, self.random.randint(1, 3), ())
            assert [await self.archived(prefix) for prefix in PREFIXES] == before

    async def drop(self):
        if not self.down and (names := sorted(await self.archive.names())):
            await upkeep.prune(self.archive, None, [self.random.choice(names)])

    async def next_job(self):
        if self.down:
            return
        self.replaced = self.run, self.skew
        self.begin_cluster()
        archived = await self.archived("")
        if not archived.newest:
            await self.start_afresh()
            return
        await self.learn()
        source, chosen = choose(self.run, [], archived, "")
        self.take_in(chosen)
        self.run = barrier.restore(self.run, chosen, None, self.clock(), source, chosen=False).run
        # What the last job left unsaved is lost with it.
        self.head = chosen.name

    async def replaced_job_commits(self):
        """Once a later job has moved the run, that changes nothing. Its cluster may have restarted."""
        if self.down or not self.replaced:
            return
        if (found := (await self.archived("")).stands_since).number <= (
            await journal.read(self.archive)
        ).latest_of(self.replaced[0].cluster):
            return
        present = self.run, self.skew, self.kept, self.unsaved, self.head
        (run, self.skew), self.kept, self.unsaved = self.replaced, {}, []
        self.run = barrier.stamped(run, run.serial, self.random_for_replaced.randrange(2))
        await self.commit("late-")
        await self.save()
        self.replaced, late = (self.run, self.skew), self.head
        self.run, self.skew, self.kept, self.unsaved, self.head = present
        assert (await self.archived("")).stands_since == found, self.told
        await upkeep.prune(self.archive, None, [late])

    async def check(self):
        names, attempts = set(await self.archive.names()), in_order(self.kept.values())

        async def checkpoints():
            return attempts

        for prefix in PREFIXES:
            archived, expected = await self.archived(prefix), self.expected(prefix, names)
            assert (archived.newest and archived.newest.name) == expected, self.told
            if expected in self.kept:
                view = SimpleNamespace(run=self.run, checkpoints=checkpoints)
                needed = (await find_needed(FindNeeded(self.archive.location, (), ()), view)).needed
                assert expected in needed.points, self.told
            chosen = None
            with suppress(ApiError):
                chosen = choose(self.run, attempts, archived, prefix)[1]
            # The cluster may not know how one that it has loaded fits into an earlier cluster's past.
            allowed = {self.expected(prefix, names | self.kept.keys())}
            allowed.add(self.expected(prefix, names | {n for n, e in self.kept.items() if not e.loaded_from}))
            assert (chosen and chosen.name) in allowed | {expected}, self.told

    async def play(self, steps):
        acts = (
            [self.commit] * 6 + [self.restore] * 3 + [self.outage, self.prune, self.next_job, self.delete] * 2
        )
        acts += [self.load_another_runs, self.load_an_older, self.load_an_older, self.drop, self.start_afresh]
        await markers.note_prefix(self.archive, "step-")
        await self.commit()
        await self.save()
        for _ in range(steps):
            await (act := self.random.choice(acts))()
            self.told.append((act.__name__, self.head))
            if not self.down:
                await self.save()
                await self.check()
            if self.random_for_replaced.random() < 0.3:
                await self.replaced_job_commits()


@pytest.mark.parametrize("first", range(0, 60, 20))
async def test_a_resume_takes_the_nearest_ancestor_that_is_left(first, tmp_path):
    for seed in range(first, first + 20):
        (location := tmp_path / "archive").mkdir()
        await Story(Random(seed), str(location)).play(30)
        shutil.rmtree(location)


async def test_a_prune_by_count_drops_nothing_while_the_run_may_begin_from_any_loaded_checkpoint(tmp_path):
    story = Story(Random(1), str(tmp_path))
    for _ in range(3):
        await story.load_another_runs()
    await story.save()
    assert not (await upkeep.prune(story.archive, 1, ())).dropped
    await story.commit()
    await story.save()
    assert len((await upkeep.prune(story.archive, 1, ())).dropped) == 3


async def test_an_archive_whose_restored_checkpoint_was_dropped_last_is_as_good_as_new(tmp_path):
    story = Story(Random(1), str(tmp_path))
    for act in story.commit, story.save, story.restore, story.save, story.drop:
        await act()
    assert await markers.restores(story.archive) and not (await story.archived("")).used


async def test_a_resume_marks_what_an_earlier_release_had_only_loaded(tmp_path):
    story = Story(Random(1), str(tmp_path))
    await story.load_another_runs()
    await story.save()
    await story.archived("")
    assert await story.archive.store.read(markers.loaded_file(*story.kept.values())) == b""


@pytest.mark.parametrize("skew", [-86400, 86400])
@pytest.mark.parametrize("late", ["commit commit commit", "commit restore", "start_afresh commit"])
async def test_what_a_replaced_job_saves_late_does_not_outrank_the_next_jobs(tmp_path, late, skew):
    story = Story(Random(1), str(tmp_path))
    story.skew = skew
    for act in story.commit, story.save, story.outage, *(getattr(story, act) for act in late.split()):
        await act()
    cut_off, story.down = (story.run, story.unsaved), False
    await story.next_job()
    story.skew = 0
    await story.commit()
    await story.save()
    story.run, story.unsaved = cut_off
    await story.save()
    await upkeep.prune(story.archive, 1, ())
    assert await story.archive.names() == [story.head]
    assert (await story.archived("")).newest.name == story.head


@pytest.mark.parametrize("skew", [-86400, 86400])
@pytest.mark.parametrize("successor", ["commit", "restore", "start_afresh commit"])
@pytest.mark.parametrize("restarts", [False, True])
async def test_a_replaced_job_that_commits_again_stays_behind_and_is_told(
    tmp_path, skew, successor, restarts
):
    story = Story(Random(1), str(tmp_path))
    story.skew = skew
    await story.commit()
    await story.save()
    old = barrier.stamped(story.run, story.run.serial, 7) if restarts else story.run
    await story.next_job()
    story.skew = 0
    for act in *successor.split(), "save":
        await getattr(story, act)()
    await markers.require_unreplaced(story.archive, story.run)
    head, story.run, story.skew = story.head, old, skew
    for act in story.commit, story.commit, story.save:
        await act()
    with pytest.raises(ApiError, match="no resume will take it"):
        await markers.require_unreplaced(story.archive, story.run)
    await pins.release_others(story.archive, story.run, "", [story.head], story.run.epoch)
    assert bool((await pins.read(story.archive)).released) == (successor == "restore")
    await upkeep.prune(story.archive, 1, ())
    assert (await story.archived("")).newest.name == head
    story.kept = {story.head: story.kept[story.head]}
    await story.restore()
    await story.commit()
    await story.save()
    await markers.require_unreplaced(story.archive, story.run)
    assert (await story.archived("")).newest.name == story.head


async def test_a_cluster_that_only_resumes_replaces_nobody(tmp_path):
    story = Story(Random(1), str(tmp_path))
    await story.commit()
    await story.save()
    trainer = story.run
    await story.next_job()
    story.run = trainer
    await story.commit()
    await story.save()
    await markers.require_unreplaced(story.archive, trainer)
    assert (await story.archived("")).newest.name == story.head


@pytest.mark.parametrize("reaches_it", [False, True])
async def test_a_job_with_no_entry_stays_behind_one_that_went_on_from_it(tmp_path, reaches_it):
    story = Story(Random(1), str(tmp_path))
    story.skew, story.down = 86400, True
    await story.commit()
    old, loaded = story.run, replace(story.kept[story.head], loaded_from=story.run.cluster)
    story.begin_cluster()
    story.skew = 0
    story.take_in(loaded)
    for act in story.restore, story.commit, story.save:
        await act()
    head, story.run, story.skew, story.down = story.head, old, 86400, not reaches_it
    await story.commit()
    await story.save()
    assert (await story.archived("")).newest.name == head


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing shows which of the two began first.")
async def test_a_job_that_began_before_it_reached_the_archive_stays_behind_its_successor(tmp_path):
    story = Story(Random(1), str(tmp_path))
    for act in story.outage, story.start_afresh, story.commit:
        await act()
    cut_off, story.down = (story.run, story.unsaved), False
    for act in story.next_job, story.commit, story.save:
        await act()
    story.run, story.unsaved = cut_off
    await story.save()
    assert (await story.archived("")).newest.name == story.head


@pytest.mark.parametrize("skew", [-86400, 86400])
async def test_a_fresh_start_while_the_archive_is_down_comes_after_all_that_it_has(tmp_path, skew):
    story = Story(Random(1), str(tmp_path))
    story.skew = skew
    for act in story.commit, story.commit, story.save:
        await act()
    story.begin_cluster()
    story.skew = 0
    for act in story.outage, story.start_afresh, story.commit, story.outage, story.commit, story.save:
        await act()
    for _ in range(2):
        await story.check()
        await upkeep.prune(story.archive, None, [(await story.archived("")).newest.name])
    assert not (await story.archived("")).newest


async def test_clusters_that_join_at_once_get_numbers_of_their_own(tmp_path):
    archive, names = Archive(str(tmp_path)), [f"cluster{number}" for number in range(8)]
    await asyncio.gather(*(journal.join(archive, Run(name, ("h0",), 1)) for name in names))
    found = await journal.read(archive)
    assert len({found.covering(Event(name, 1.0)) for name in names}) == len(names)


@pytest.mark.parametrize("evaluated", [False, True])
async def test_a_cluster_whose_directories_were_put_back_goes_on_after_its_abandoned_future(
    tmp_path, evaluated
):
    story = Story(Random(1), str(tmp_path))
    story.skew = 0
    await story.commit()
    copy, story.skew = story.run, 86400
    for act in story.commit, story.save:
        await act()
    if evaluated:
        await story.next_job()
    story.run, story.skew = barrier.stamped(copy, copy.serial, 7), 0
    for act in story.commit, story.save:
        await act()
    assert (await story.archived("")).newest.name == story.head


async def test_an_earlier_release_s_marks_keep_their_meaning_and_come_before_the_journal(tmp_path):
    story = Story(Random(1), str(tmp_path))
    for epoch, name in enumerate(["a_1", "good", "bad"], 1):
        old = Checkpoint(name, "committed", epoch, 1, id=name, committed_at=4e9 + epoch, format=5)
        await story.archive.store.write(manifest_file(name), encode(Manifest(old, "old", 0, [], format=9)))
    await story.archive.store.write("checkpoints/4000000009.5_4000000002.0_good.restored", b"")
    story.parents, story.head = {"a_1": None, "good": "a_1"}, "good"
    for act in story.check, story.next_job, story.commit, story.save, story.check:
        await act()
    for expected in "good", "a_1":
        await upkeep.prune(story.archive, None, [(await story.archived("")).newest.name])
        assert (await story.archived("")).newest.name == expected

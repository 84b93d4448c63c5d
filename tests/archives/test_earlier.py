"""The markers of earlier releases keep their meaning. `test_upgrade.py` has files that one really wrote."""

import pytest
from msgspec.structs import replace

from rollbook.archive import earlier, markers, upkeep
from rollbook.archive.earlier import Restore
from rollbook.archive.files import Manifest, Rank, encode, manifest_file
from rollbook.core.cluster.run import Checkpoint, Origin, Run
from rollbook.protocol.control.retention import CheckpointDeleter
from tests.archives.paper import Cluster

NOW = 1.8e9


def old(name, epoch, date, timeline=1, **fields):
    checkpoint = Checkpoint(name, "committed", epoch, timeline, id=name, committed_at=date, format=5)
    return Manifest(checkpoint, "old", 0, [], format=9, **fields)


def marker(date, base_date, name, adopted=False):
    return Restore(Rank(0, date), Rank(0, base_date), name, adopted)


def names(manifests, *restores):
    return [each.checkpoint.name for each in earlier.lineage(manifests, restores)]


STEPS = old("step-1", 1, NOW), old("step-2", 2, NOW + 2)


@pytest.mark.parametrize(
    ("restored", "chosen"),
    [
        (marker(NOW + 9, NOW, "step-1"), ["step-1"]),
        (marker(NOW + 1, NOW, "step-1"), ["step-2"]),
        (marker(NOW + 9, NOW + 5, "newer-and-dropped"), ["step-2"]),
        (marker(NOW + 9, NOW + 1, "older-and-dropped"), ["step-1"]),
        (marker(NOW + 9, NOW - 1, "oldest-and-dropped"), []),
        (marker(NOW + 9, NOW + 5, "another-runs-and-unsaved", adopted=True), []),
        (marker(NOW + 9, 0, ""), []),
    ],
)
def test_an_archive_never_offers_a_checkpoint_that_was_given_up(restored, chosen):
    assert names(STEPS, restored)[:1] == chosen


@pytest.mark.parametrize(("taken_at", "chosen"), [(NOW + 3, "step-2"), (NOW + 6, "step-1")])
def test_a_restore_counts_only_if_no_later_one_has_given_it_up(taken_at, chosen):
    assert names(STEPS, marker(NOW + 5, NOW, "step-1"), marker(NOW + 9, taken_at, "debug"))[0] == chosen


def test_a_restore_of_an_undated_checkpoint_gives_up_those_that_follow_it():
    assert names([old(name, n, None) for n, name in enumerate("abc")], marker(NOW, 0, "b")) == ["b", "a"]


async def put(world, *manifests):
    for each in manifests:
        await world.archive.store.write(manifest_file(each.checkpoint.name), encode(each))


def upgraded(world, *manifests, **fields):
    """The cluster that committed those."""
    cluster = Cluster(world, world.location)
    last = manifests[-1].checkpoint
    cluster.view.run = replace(Run("old", ("h0",), 0, epoch=9, committed_at=last.committed_at), **fields)
    cluster.view.kept = {each.checkpoint.name: each.checkpoint for each in manifests}
    return cluster


async def test_a_run_falls_back_through_them_once_it_has_gone_on(world):
    await put(world, old("a_1", 1, 4e9 + 1), old("good", 3, 4e9 + 3, timeline=2), old("bad", 4, 4e9 + 4, 2))
    await world.archive.store.write("checkpoints/4000000009.5_4000000003.0_good.restored", b"")
    job = await world.job()
    assert await job.resume() == "good"
    await job.take("next")
    for expected in "next", "good", "a_1", None:
        assert await world.next_would_take() == expected
        await upkeep.prune(world.archive, None, [expected or "bad"])


async def test_a_restore_that_the_archive_had_missed_is_marked_after_the_upgrade(world):
    await put(world, *STEPS)
    restored = Origin(2, 4, "step-1", STEPS[0].checkpoint.scope, at=NOW + 5, committed_in=1)
    await upgraded(world, *STEPS, timeline=2, origins=(restored,)).save_in_background("step-1")
    assert await world.next_would_take() == "step-1"


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_an_upgraded_cluster_keeps_the_run_unless_another_has_gone_on_from_it(world, is_replaced):
    await put(world, STEPS[0], *[replace(old("step-next", 3, NOW + 1, 7), writer="next")] * is_replaced)
    assert await upgraded(world, *STEPS).resume() == ("step-next" if is_replaced else "step-2")


@pytest.mark.parametrize(
    ("restored_at", "saved_at", "chosen"),
    [
        (None, None, "step-1"),
        (None, NOW - 1, "step-1"),
        (None, NOW + 1, "theirs"),
        (NOW + 2, NOW + 1, None),
        (NOW + 2, NOW + 3, None),
    ],
)
async def test_an_upgraded_cluster_takes_anothers_only_if_its_date_is_later(
    world, restored_at, saved_at, chosen
):
    """One that has restored since may or may not have been replaced, so its resume is refused."""
    await put(world, STEPS[0], replace(old("theirs", 3, saved_at, 7), writer="next"))
    restored = Origin(2, 4, "step-1", STEPS[0].checkpoint.scope, at=restored_at, committed_in=1)
    since = {"timeline": 2, "origins": (restored,)} if restored_at else {}
    assert await upgraded(world, STEPS[0], **since).resume() == chosen


async def test_jobs_with_no_setting_go_on_in_an_archive_that_a_request_began(world):
    saved = replace(STEPS[0], checkpoint=replace(STEPS[0].checkpoint, came_by=()), number=10**6)
    await put(world, saved)
    await world.archive.store.write(f"journal/1000000_{NOW - 1}_0_old", b"")
    await (job := world.outsider()).resume(world.location)
    assert await job.take("step-2", world.location) and await world.next_would_take() == "step-2"


async def test_a_resume_marks_what_an_earlier_release_had_only_loaded(world):
    await put(world, loaded := replace(old("a", 1, NOW, only_loaded=True), format=8))
    await world.next_would_take()
    assert await world.archive.store.read(markers.loaded_file(loaded.checkpoint)) == b""


async def test_a_count_spares_what_has_no_prefix_noted_until_a_job_resumes_and_what_a_job_owns(world):
    await put(world, *(saved := [old("job-0123abcd.a", 1, NOW - 1), *STEPS, old("debug", 3, NOW + 3)]))
    deleter = CheckpointDeleter((cluster := upgraded(world, *saved)).view, dry_run=True)
    await cluster.thin(1)
    assert len(await world.names()) == 4
    assert {each.state for each in await deleter.keep_last(1, "", spares_early=True)} == {"kept"}
    await cluster.resume(prefix="step-")
    await cluster.thin(1)
    assert await world.names() == {"job-0123abcd.a", "step-2", "debug"}

"""Single stories of who may move an archive's run. `test_model.py` mixes them at random."""

import asyncio
import os
from pathlib import Path

import msgspec
import pytest

from rollbook.archive import markers, pins, setting, standing, upkeep
from rollbook.archive.files import Archive, Damaged
from rollbook.archive.standing import Reporter
from rollbook.core.cluster import retention
from rollbook.core.errors import ApiError
from rollbook.protocol.control.retention import CheckpointDeleter
from tests.archives.paper import Cluster
from tests.archives.support import job_with


async def prune(world, keep=1):
    return (await upkeep.prune(world.archive, keep, ())).dropped


async def drop(world, name):
    await upkeep.prune(world.archive, None, [name])


# No save, load or copy moves a run


@pytest.mark.parametrize("has_setting", [False, True])
@pytest.mark.parametrize("through", ["its own cluster", "a scratch cluster"])
async def test_another_run_s_checkpoint_is_only_a_copy(world, has_setting, through):
    job = await job_with(world) if has_setting else world.outsider()
    await job.take("step-1", world.location)
    await (other := world.outsider()).take("step-900", backup := world.new_archive())
    if through == "a scratch cluster":
        await (other := world.outsider()).load("step-900", backup)
    assert await other.save("step-900", world.location)
    assert await world.next_would_take("step-") == "step-1"
    assert await job.take("step-2", world.location)
    await prune(world)
    assert await world.next_would_take("step-") == "step-2"


@pytest.mark.parametrize("how", ["resume", "restore"])
async def test_an_evaluation_s_save_replaces_no_trainer_and_says_so(world, how):
    trainer, evaluation = await job_with(world, "step-1"), world.outsider()
    await evaluation.load("step-1", world.location)
    await (evaluation.resume(world.location) if how == "resume" else evaluation.restore("step-1"))
    assert not await evaluation.take("result", world.location)
    await evaluation.restore("step-1")
    assert await world.next_would_take() == "step-1"
    assert await trainer.take("step-2") and await world.next_would_take() == "step-2"


async def test_jobs_with_no_setting_go_on_from_each_other(world):
    await (first := world.outsider()).take("step-1", world.location)
    assert await (second := world.outsider()).resume(world.location) == "step-1"
    assert await second.take("step-2", world.location)
    assert not await first.take("step-late", world.location)
    assert await world.next_would_take() == "step-2"


async def test_a_backup_follows_its_run_through_restores_and_clusters(world):
    backup, first = world.new_archive(), await job_with(world, "step-1", "step-2")
    for name in "step-1", "step-2":
        await first.save(name, backup)
    await first.restore("step-1")
    assert await world.next_would_take(location=backup) == "step-1"
    await first.take("step-3", backup)
    (second := Cluster(world, world.location)).archive = first.archive
    await second.load("step-1")
    await second.restore("step-1")
    await second.take("step-4", backup)
    assert await world.next_would_take(location=backup) == "step-4"


async def test_a_cluster_that_only_resumes_replaces_nobody(world):
    trainer = await job_with(world, "step-1")
    await job_with(world)
    assert await trainer.take("step-2") and await world.next_would_take() == "step-2"


async def test_a_prune_by_count_drops_nothing_while_the_run_may_begin_from_any_loaded_checkpoint(world):
    job, other, backup = await world.job(), world.outsider(), world.new_archive()
    for name in "abc":
        await other.take(name, backup)
        await job.load(name, backup)
        await job.save(name)
    assert not await prune(world)
    await job.take("own")
    assert len(await prune(world)) == 3


# A replaced job stays behind


@pytest.mark.parametrize("skew", [-86400, 86400])
@pytest.mark.parametrize("successor", ["commit", "restore", "fresh"])
@pytest.mark.parametrize("restarts", [False, True])
async def test_a_replaced_job_that_commits_again_stays_behind_and_is_told(world, skew, successor, restarts):
    old = await job_with(world, "step-1")
    await old.pin("step-")
    old.cut_off()
    old.skew = skew
    await old.commit("step-late")
    (new := await job_with(world)).skew = 0
    if successor == "restore":
        await new.restore("step-1")
    else:
        await new.resume(prefix="step-", fresh=successor == "fresh")
        assert await new.take("step-2")
    point = await world.next_would_take()
    old.mount()
    if restarts:
        old.restart()
    assert not await old.save("step-late") and not await old.take("step-later")
    await old.pin("step-", ["step-later"])
    assert not (await markers.read(world.archive)).pins.let_go
    await prune(world)
    assert await world.next_would_take() == point
    await old.restore("step-later")
    assert await old.take("step-back") and await world.next_would_take() == "step-back"


async def test_a_resume_that_falls_back_takes_no_late_checkpoint_of_a_replaced_job(world):
    old = await job_with(world, "step-1")
    new = await job_with(world)
    await old.take("step-2a")
    await new.take("step-2b")
    await drop(world, "step-2b")
    assert await world.next_would_take() == "step-1"


@pytest.mark.parametrize("is_left", [False, True])
async def test_a_reopened_cluster_resumes_nothing_that_a_later_fresh_start_gave_up(world, is_left):
    old = await job_with(world, "step-1")
    await (await world.job()).resume(fresh=True)
    if not is_left:
        await drop(world, "step-1")
    assert await old.resume(prefix="step-") is None


async def test_a_job_cannot_begin_before_it_has_reached_its_archive(world):
    (early := Cluster(world, world.location)).cut_off()
    for begin in early.look(), early.resume(fresh=True), early.commit("step-early"):
        with pytest.raises(ApiError, match=r"no such directory|yet to read its archive"):
            await begin
    await job_with(world, "step-1")
    early.mount()
    await early.look()
    with pytest.raises(ApiError, match="earlier cluster's checkpoints"):
        await early.commit("step-early")


async def test_a_cluster_that_is_given_another_run_s_archive_is_told_and_resumes_neither(world):
    await job_with(world, "step-1")
    await (other := world.outsider()).commit("other")
    other.archive = world.location
    assert not await other.save("other") and await other.resume() is None
    assert await world.next_would_take() == "step-1"


async def test_a_cluster_whose_directories_were_put_back_moves_the_run_only_by_a_restore(world):
    put_back = (job := await job_with(world, "step-1")).copied()
    job.restart()
    await job.take("step-2")
    put_back()
    assert not await job.take("step-other") and await world.next_would_take() == "step-2"
    await job.restore("step-other")
    assert await job.take("step-3") and await world.next_would_take() == "step-3"


async def test_a_cluster_whose_directories_were_put_back_resumes_what_it_had_saved_since(world):
    put_back = (job := await job_with(world, "step-1")).copied()
    await job.take("step-2")
    put_back()
    assert await job.resume(prefix="step-") == "step-2"


async def test_clusters_that_begin_at_once_get_turns_of_their_own(world):
    jobs = await asyncio.gather(*(world.job() for _ in range(8)))
    found = (await standing.read(world.archive)).standing
    assert len({found.turn_of(each.view.run) for each in jobs} - {None}) == len(jobs)


async def test_a_late_request_for_a_turn_outranks_no_later_cluster(world):
    old = await job_with(world, "step-1")
    await job_with(world, "step-2")
    await Reporter(Archive(old.archive), old.view, old.archive).begin(1)
    assert not await old.take("step-late") and await world.next_would_take() == "step-2"


# A restore is in the archive before it is answered


async def test_a_restore_that_the_archive_has_missed_is_not_confirmed_until_a_repeat_tells_it(
    world, monkeypatch
):
    job = await job_with(world, "step-1", "step-2")

    async def cut_off(*_):
        job.cut_off()

    monkeypatch.setattr("rollbook.protocol.control.restoring.make_known", cut_off)
    with pytest.raises(ApiError, match="a new cluster would not know it yet") as raised:
        await job.restore("step-1")
    assert raised.value.status == 503
    job.mount()
    await job.save_in_background("step-1")
    assert await world.next_would_take() == "step-1"


async def test_many_restores_and_restarts_with_no_save_lose_no_way_back(world):
    job = await job_with(world, "step-1", "step-given-up")
    await job.restore("step-1")
    for number in range(40):
        await job.commit(name := f"debug-{number}")
        await job.restore(name)
        job.restart()
    await job.take("debug-last")
    assert await prune(world) == ["step-given-up"]
    assert await world.next_would_take("step-") == "step-1"


async def test_an_archive_whose_restored_checkpoint_was_dropped_last_is_as_good_as_new(world):
    await (await job_with(world, "step-1")).restore("step-1")
    await drop(world, "step-1")
    assert await (await world.job()).resume() == "fresh"


async def test_a_resume_from_a_backup_that_is_ahead_moves_the_run_at_once(world):
    lost = await job_with(world, "step-1")
    await lost.take("step-2", backup := world.new_archive())
    await (job := await world.job()).resume(backup)
    await job.save_in_background("step-2")
    assert await world.next_would_take() == "step-2"


# Pins


@pytest.mark.parametrize("order", [1, -1])
async def test_a_pin_keeps_what_another_lets_go(world, order):
    job = await job_with(world, "step-best-1", "step-2", "step-3", "step-4", "step-5")
    for prefix, names in [("step-best-", None), ("step-", ["step-5"])][::order]:
        await job.pin(prefix, names)
    await job.thin()
    assert await world.names() == {"step-best-1", "step-3", "step-4", "step-5"}
    await job.pin("step-best-", [])
    await job.thin()
    assert "step-best-1" not in await world.names()


@pytest.mark.parametrize("is_branch", [False, True])
async def test_a_pin_lets_no_other_run_s_checkpoint_go(world, is_branch):
    job, other = await job_with(world, "step-1"), await world.job(world.new_archive())
    await other.resume(world.location if is_branch else None)
    await other.take("step-900", world.location)
    await job.pin("step-", [])
    assert (await markers.read(world.archive)).pins.let_go.keys() == {"step-1"}


async def test_a_pin_reaches_an_archive_that_is_saved_to_by_request_but_releases_nothing_there(world):
    await (job := world.outsider()).pin("best-")
    for name in "best-1", "best-2", "step-3", "step-4", "step-5", "step-6":
        await job.take(name, world.location)
    await job.pin("best-", ["best-1"])
    await (await world.job()).thin()
    assert await prune(world) == ["best-2", "step-3", "step-4", "step-5"]


async def test_the_next_cluster_has_the_run_s_pins_and_none_is_ever_dropped(world):
    job = await job_with(world, "step-1")
    for number in range(70):
        await job.pin(f"best-{number}.")
    await (job := await job_with(world, "best-0.", "other", "step-2")).resume(prefix="step-")
    outcomes = await CheckpointDeleter(job.view, dry_run=True).keep_last(1, "")
    assert {each.name: each.reason for each in outcomes} == {
        "step-1": None,
        "best-0.": "pinned",
        "other": None,
    }


@pytest.mark.parametrize("how", ["same archive", "resume from it", "load from it"])
async def test_pins_and_the_names_that_they_list_follow_the_run(world, how):
    job = await job_with(world, "best", "step-1")
    await job.pin("step-", ["best", "step-1"])
    assert retention.is_pinned(job.view.run, "best")
    job = await world.job(None if how == "same archive" else world.new_archive())
    if how == "load from it":
        await job.load("step-1", world.location)
    await (job.restore("step-1") if how == "load from it" else job.resume(world.location))
    assert all(retention.is_pinned(job.view.run, name) for name in ("best", "step-2"))
    assert (await markers.read(Archive(job.archive))).pins.held
    await job.pin("step-", [])
    assert not retention.is_pinned(job.view.run, "best")


async def test_a_load_takes_the_pins_of_an_archive_that_is_away_by_the_restore(world):
    await (await job_with(world, "best-1", "step-2")).pin("best-")
    await (job := await world.job(world.new_archive())).load("best-1", world.location)
    await job.load("step-2", world.location)
    Path(world.location).rename(world.folder / "away")
    await job.restore("step-2")
    assert retention.is_pinned(job.view.run, "best-1")
    assert (await markers.read(Archive(job.archive))).pins.prefixes == ("best-",)


async def test_a_late_copy_of_a_pin_is_outdated_only_by_a_pin_of_its_prefix(world):
    job = await job_with(world, "step-1", "best", "step-2")
    copy, other = job.late_pin("step-", []), job.late_pin("debug-", [])
    await job.pin("step-", ["best", "step-1"])
    with pytest.raises(ApiError, match="answered since"):
        await copy()
    await other()
    assert await prune(world) == []


async def test_a_pin_that_is_overtaken_in_the_archive_puts_back_what_it_has_let_go(world, monkeypatch):
    job, let_go = await job_with(world, "step-1", "best", "step-2"), pins.let_go

    async def frozen(*arguments, **options):
        monkeypatch.setattr(pins, "let_go", let_go)
        await job.pin("step-", ["best", "step-1"])
        await let_go(*arguments, **options)

    monkeypatch.setattr(pins, "let_go", frozen)
    await job.pin("step-", [])
    assert await prune(world) == []


@pytest.mark.parametrize(("prefix", "name"), [("step-", "step-1"), ("job-bbbbbbbb.", "job-aaaaaaaa.1")])
async def test_an_archive_that_has_missed_a_pin_hears_its_names_with_the_next_save(world, prefix, name):
    await (job := world.outsider()).take(name, world.location)
    await job.pin(name[:-1], [])
    away = Path(world.location).rename(world.folder / "away")
    await job.pin(prefix, [name])
    away.rename(world.location)
    await job.take("last", world.location)
    assert await prune(world) == []


async def test_the_names_that_pins_leave_in_the_run_s_record_are_bounded(world):
    job = world.outsider()
    for number in range(50):
        await job.pin(id := f"job-{number:08x}.", [f"{id}1"])
    assert len(job.view.run.needs) == 4
    with pytest.raises(ApiError, match="may name 16384"):
        await job.pin("step-", [f"step-{number}" for number in range(retention.MOST_NEEDED)])


async def cloned_job_has_let_go(world):
    """Of its parent's first four checkpoints, which the parent's folders name."""
    id = "job-aaaaaaaa."
    await job_with(world, *(f"{id}{number}" for number in range(4)))
    await (clone := await world.job()).load(f"{id}1")
    await clone.restore(f"{id}1")
    for number in range(4, 9):
        await clone.take(f"{id}{number}")
        await clone.pin(id, [f"{id}{number}"])
    return clone, {f"{id}{number}" for number in range(4)}


async def test_with_no_count_a_job_removes_only_its_own_cluster_s_checkpoints(world):
    clone, parents = await cloned_job_has_let_go(world)
    await clone.thin()
    assert await world.names() > parents and len(await world.names()) == len(parents) + 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A clone is just what the job's next start is.")
async def test_a_count_spares_what_the_parent_of_a_cloned_volume_names(world):
    _, parents = await cloned_job_has_let_go(world)
    assert parents.isdisjoint(await prune(world))


async def test_a_pin_past_the_limit_is_refused_but_never_a_job_s(world):
    job = world.outsider()
    for number in range(retention.MOST_PINS):
        await job.pin(f"best-{number}.")
    with pytest.raises(ApiError, match="1024 pins"):
        await job.pin("one-more")
    await job.pin("job-0123abcd.")
    assert all(retention.is_pinned(job.view.run, name) for name in ("best-0.", "job-0123abcd.x"))


async def test_a_pin_that_comes_while_a_count_reads_the_archive_is_heeded(world):
    job = await job_with(world, "step-1", "step-2")

    async def read_back(*_):
        await job.pin("step-1")
        return ""

    deleter = CheckpointDeleter(job.view, dry_run=False, why_unsaved=read_back)
    assert [each.reason for each in await deleter.keep_last(1, "")] == ["pinned"]


async def test_a_branch_holds_the_checkpoint_of_its_parent_that_it_names(world):
    parent, branch = "job-aaaaaaaa.", "job-bbbbbbbb."
    first = await job_with(world, *(f"{parent}{number}" for number in range(5)))
    await (second := await world.job()).load(f"{parent}0")
    await second.restore(f"{parent}0")
    await second.take(f"{branch}0")
    await second.pin(branch, [f"{parent}0", f"{branch}0"])
    assert await first.take(f"{parent}5")
    await first.pin(parent, [f"{parent}5"])
    assert await prune(world) == [f"{parent}{number}" for number in range(1, 5)]
    await second.pin(branch, [f"{branch}0"])
    assert await prune(world) == [f"{parent}0"]


async def test_a_release_that_the_archive_has_missed_fails_and_one_that_it_has_wakes_the_thinning(world):
    job = await job_with(world, "step-1")
    job.cut_off()
    with pytest.raises(ApiError, match="no such directory"):
        await job.pin("step-", [])
    job.mount()
    await job.pin("step-", [])
    assert job.view.run.releases == 1


async def test_a_host_that_may_not_delete_still_saves_beside_a_lapsed_marker(world, monkeypatch):
    async def denied(_, name):
        raise ApiError(424, "archive_unavailable", "AccessDenied")

    monkeypatch.setattr(type(world.archive.store), "delete", denied)
    job = await job_with(world, "step-1")
    for marker in Path(world.location).glob("busy/*"):
        os.utime(marker, (0, 0))
    assert await job.take("step-2")
    assert len(list(Path(world.location).glob("busy/*"))) == 2


# Prunes


async def test_a_prune_chooses_again_if_another_drops_a_checkpoint_that_it_is_reading(world, monkeypatch):
    await job_with(world, "step-1", "step-2", "step-3", "step-4")

    async def overtaken(*_):
        monkeypatch.setattr(upkeep, "verify", verify)
        await drop(world, "step-3")
        raise Damaged(world.location, "a pack", "is missing")

    verify = upkeep.verify
    monkeypatch.setattr(upkeep, "verify", overtaken)
    assert await prune(world, 2) == ["step-1"]


@pytest.mark.xfail(strict=True, raises=ApiError, reason="A killed prune looks like one that is suspended.")
async def test_a_name_can_be_saved_again_after_a_prune_that_had_announced_its_deletion_was_killed(world):
    job = await job_with(world, "step-1")
    await world.archive.store.write(f"checkpoints/step-1.manifest.{'0' * 16}.deleting", b"")
    await job.save("step-1")


async def saved_by_request_and_away(world, job):
    for name in "step-1", "step-2":
        await job.take(name, world.location)
    away = Path(world.location).rename(world.folder / "away")
    return lambda: away.rename(world.location)


async def begun_by_request(world):
    await (job := world.outsider()).resume(world.location, fresh=True)
    return job


@pytest.mark.parametrize("is_loaded_back", [False, True])
async def test_an_export_that_is_gone_stops_no_restore(world, is_loaded_back):
    await (job := world.outsider()).commit("step-1")
    await job.take("step-2", world.location)
    if is_loaded_back:
        await job.load("step-2", world.location)
    Path(world.location).rename(world.folder / "gone")
    await job.restore("step-1")
    assert job.view.run.origins[-1].name == "step-1"


async def test_a_restore_is_not_confirmed_until_a_run_s_only_archive_has_heard(world):
    bring_back = await saved_by_request_and_away(world, job := await begun_by_request(world))
    for _ in range(2):
        with pytest.raises(ApiError, match="a new cluster would not know it yet"):
            await job.restore("step-1")
    bring_back()
    await job.restore("step-1")
    assert await world.next_would_take() == "step-1"
    Path(world.location).rename(world.folder / "gone")
    await job.restore("step-1")


async def test_a_fresh_start_needs_and_moves_only_an_archive_that_it_names(world):
    bring_back = await saved_by_request_and_away(world, job := await begun_by_request(world))
    with pytest.raises(ApiError):
        await job.resume(world.location, fresh=True)
    assert await job.resume(fresh=True) == "fresh"
    bring_back()
    assert await world.next_would_take() == "step-2"
    await job.resume(world.location, fresh=True)
    assert await world.next_would_take() is None


async def test_an_archive_that_is_gone_stops_no_restore_that_gives_up_nothing_in_it(world):
    await saved_by_request_and_away(world, job := await begun_by_request(world))
    await job.restore("step-2")
    for number in range(3, 43):
        job.restart()
        await job.commit(f"step-{number}")
    await job.restore("step-41")
    assert job.view.run.origins[-1].name == "step-41"


async def test_a_save_to_another_archive_replaces_one_that_is_gone_for_good(world):
    await saved_by_request_and_away(world, job := await begun_by_request(world))
    with pytest.raises(ApiError, match="save a checkpoint to another archive"):
        await job.restore("step-1")
    await job.save("step-1", other := world.new_archive())
    await job.restore("step-1")
    assert await world.next_would_take(location=other) == "step-1"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="That archive may be gone for good.")
@pytest.mark.parametrize("has_setting", [True, False])
async def test_a_lost_cluster_s_last_restore_is_known_to_a_backup_that_was_away(world, has_setting):
    job = await job_with(world, location=world.new_archive()) if has_setting else world.outsider()
    bring_back = await saved_by_request_and_away(world, job)
    await job.restore("step-1")
    bring_back()
    assert await world.next_would_take() == "step-1"


# Long runs


async def restarted_often(job):
    for number in range(40):
        job.restart()
        await job.commit(f"debug-{number}")


async def test_a_cluster_with_no_archive_finds_its_way_back_past_many_restarts(world):
    await (job := world.outsider()).commit("step-1")
    await restarted_often(job)
    assert retention.restore_point(job.view.run, await job.view.checkpoints(), "step-")
    assert await job.resume(prefix="step-") == "step-1"


async def test_a_resume_does_not_pass_over_a_loaded_checkpoint_that_is_many_restarts_ahead(world):
    await restarted_often(job := await job_with(world, "step-1"))
    await job.take("step-2", backup := world.new_archive())
    await (new := await world.job()).load("step-2", backup)
    assert await new.resume(prefix="step-") != "step-1"


async def test_the_run_s_record_stops_growing_with_restores_and_restarts(world):
    job, sizes = world.outsider(), []
    for number in range(1000, 1600):
        job.restart()
        await job.commit(name := f"step-{number}")
        await job.restore(name)
        await job.delete(name)
        sizes.append(len(msgspec.msgpack.encode(job.view.run)))
    assert sizes[-1] <= 1.05 * sizes[300]


async def test_an_epoch_that_recurs_after_a_resume_names_nothing_of_the_earlier_cluster(world):
    first = await job_with(world, "step-1")
    await first.commit("step-aborted")
    await first.commit("step-late")
    second = await job_with(world, "step-2")
    assert second.view.kept["step-2"].epoch in {each.epoch for each in first.view.kept.values()}
    for name in "step-aborted", "step-late":
        assert not await first.save(name)
        await second.load(name)
    with pytest.raises(ApiError, match="ended timeline"):
        await setting.pin(second, "step-", [], first.view.run.epoch, first.view.run.timeline)
    assert await world.next_would_take() == await second.resume() == "step-2"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A clone is just what the job's next start is.")
async def test_a_job_releases_what_it_saved_before_a_preemption(world):
    successor, earlier = await cloned_job_has_let_go(world)
    await successor.thin()
    assert earlier.isdisjoint(await world.names())

"""When workers that are told to stop make a preemption notice."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollbook.core.cluster import claims, notice
from rollbook.core.cluster.run import Checkpoint, Holding, Pause, Run, join
from rollbook.protocol.control import notice as waits
from rollbook.protocol.control.notice import has_reached_workers, is_awaited

HOSTS = tuple("abcde")
SHARDS = [SimpleNamespace(voters=tuple(voters)) for voters in ("abc", "cde")]
RUN = join(Run("cluster", HOSTS, 2), [f"{host}/w{n}" for host in HOSTS for n in (0, 1)]).run


def tell(run, *workers):
    for worker in workers:
        change = notice.tell(run, worker, SHARDS, ends_at=30)
        run = change.run if change else run
    return run


def stop(run, hosts):
    return tell(run, *(f"{host}/w{n}" for host in hosts for n in (0, 1)))


def test_it_begins_once_a_shard_or_etcd_would_lack_its_majority():
    assert not notice.present(stop(RUN, "ad"))
    assert not notice.present(tell(stop(RUN, "a"), "b/w0"))
    assert notice.left_s(stop(RUN, "ab"), at=10) == 20
    assert notice.present(stop(replace(RUN, seats=tuple("acd")), "ad"))


def test_a_host_that_has_left_already_counts():
    left = replace(RUN, roster={name: number for name, number in RUN.roster.items() if name[0] != "a"})
    assert notice.present(stop(left, "b"))


def quarantined(host):
    roster = {name: number for name, number in RUN.roster.items() if name[0] != host}
    return replace(RUN, roster=roster, quarantined={host: SimpleNamespace(reason="operator")})


def test_a_quarantined_host_stays_until_it_has_the_signal_itself():
    assert not notice.present(stop(quarantined("a"), "b"))
    assert not notice.present(stop(quarantined("a"), "a"))
    assert notice.present(stop(quarantined("a"), "ab")) and notice.present(stop(quarantined("a"), "ba"))


def test_a_quarantined_hosts_note_outlives_no_restart():
    assert not notice.present(stop(notice.started(stop(quarantined("a"), "a"), "a").run, "b"))
    before = stop(quarantined("a"), HOSTS)
    again = join(before, list(before.roster)).run
    assert not notice.present(again) and not notice.present(stop(again, "b"))


def test_a_checkpoint_that_is_under_way_is_not_the_last():
    paused = replace(RUN, pause=Pause(Checkpoint("early", "prepared", RUN.epoch, 1), 28, "refuse"))
    assert (stop(RUN, HOSTS).notice.epoch, stop(paused, HOSTS).notice.epoch) == (RUN.epoch, RUN.epoch + 1)


def test_the_job_is_asked_and_ends_it():
    run = stop(replace(RUN, name="job", holding=Holding("1", ("job",))), HOSTS)
    assert run.holding.asked
    run = claims.claim(run, job := claims.Applicant("job", "1")).run
    assert not run.holding.asked and not run.notice.over
    for change in claims.claim(run, job._replace(saved=True)), claims.give_up(run, "1"):
        assert notice.left_s(change.run, at=10) is None


def test_a_cluster_that_starts_again_has_no_notice_and_can_have_another():
    for before in stop(RUN, HOSTS), notice.ended(stop(RUN, HOSTS)):
        again = join(before, list(RUN.roster)).run
        assert not notice.present(again) and not notice.present(stop(again, "a"))
        assert notice.left_s(stop(again, HOSTS), at=10) == 20


def test_a_process_that_has_yet_to_hear_of_the_resume_still_awaits_a_last_checkpoint():
    assert is_awaited(replace(RUN, awaits_resume_from="/archive"), 30, "/archive")
    assert not is_awaited(RUN, 30, None) and not is_awaited(RUN, 0, "/archive")


async def test_a_keeper_stays_though_a_slow_read_came_just_before_its_workers_notes(monkeypatch):
    clock, runs = [0], iter([RUN, RUN, stop(RUN, HOSTS)])

    async def read():
        clock[0] += 10
        return SimpleNamespace(run=next(runs))

    monkeypatch.setattr(waits, "now", lambda: clock[0])
    monkeypatch.setattr(waits, "LOOK_S", 0)
    keeper = SimpleNamespace(host="a", view=SimpleNamespace(run=RUN, read=read))
    assert await has_reached_workers(keeper, 30, "/archive")


@pytest.mark.parametrize("off_s", [-60, 0, 40])
async def test_a_worker_that_has_the_signal_counts_down_by_its_own_clock(monkeypatch, off_s):
    async def look(*_):
        clock[0] = 10
        left.append(waits.left_s(worker, stop(RUN, HOSTS)))

    clock, left = [0], []
    monkeypatch.setattr(waits, "now", lambda: clock[0])
    monkeypatch.setattr(waits, "_wait", look)
    worker = SimpleNamespace(view=SimpleNamespace(run=RUN), unix_time=lambda: clock[0] + off_s)
    await waits.serve_out(worker, 30, "/archive")
    assert left == [20]

"""Who is kept out of the roster, and for how long."""

import pytest

from rollbook.core.call import Incarnation
from rollbook.core.cluster import quarantine
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.placement import Placement
from rollbook.core.errors import ApiError
from rollbook.protocol.keepers.examination import Chart, Findings
from rollbook.protocol.messages import Effort
from rollbook.protocol.workers.lateness import Lateness


def cluster(hosts, workers=1):
    names = tuple(f"h{n}" for n in range(hosts))
    return barrier.join(barrier.Run("c", names, 1), [f"{h}/w{n}" for h in names for n in range(workers)]).run


def lose(run, worker, at, how="went silent", base_s=30):
    """It joins again if it may."""
    run = quarantine.evict(run, Incarnation(worker, run.roster[worker]), how, at, base_s).run
    return barrier.join(run, [worker]).run if barrier.may_join(run, worker, run.serial) else run


def slow(run, *workers, at=0):
    change = quarantine.confine_slow(run, {Incarnation(w, run.roster[w]): "" for w in workers}, at, 30)
    return change and change.run


@pytest.mark.parametrize(
    ("how", "times", "steady_s"),
    [
        ("went silent", [0], None),
        ("went silent", [0, 18], 30),
        ("was cut off", [0, 50], 75),
        ("was cut off", [0, 200], 90),
        ("went silent", [0, 601, 1202], None),
        ("went silent", [10**6, 0], None),
        ("died", [0, 10], None),
        ("died", [0, 10, 20], 30),
    ],
)
def test_losses_close_together_keep_a_worker_out(how, times, steady_s):
    run = cluster(5)
    for at in times:
        run = lose(run, "h1/w0", at, how)
    case = run.keeps_out("h1/w0")
    assert (case and case.steady_s) == steady_s and ("h1/w0" in run.roster) == (not case)


def test_each_quarantine_is_twice_as_long_until_the_worker_has_behaved_for_long():
    run, lengths = lose(cluster(5), "h1/w0", 0), []
    for at in range(1, 8):
        run = lose(run, "h1/w0", at)
        lengths.append(run.quarantined["h1/w0"].steady_s)
        run = barrier.join(quarantine.let_back(run, run.quarantined, at).run, ["h1/w0"]).run
    assert lengths == [30, 60, 120, 240, 480, 960, 960]
    assert slow(run, "h1/w0", at=700).quarantined["h1/w0"].steady_s == 30


def test_a_later_quarantine_outlasts_the_last_good_spell():
    run = lose(lose(cluster(5), "h1/w0", 0), "h1/w0", 200)
    run = barrier.join(quarantine.let_back(run, run.quarantined, 300).run, ["h1/w0"]).run
    assert lose(run, "h1/w0", 500).quarantined["h1/w0"].steady_s == 300


def test_a_late_end_of_one_quarantine_does_not_end_the_next():
    first = slow(cluster(5), "h1/w0")
    second = slow(quarantine.let_back(first, first.quarantined, 40).run, "h1/w0", at=50)
    assert quarantine.let_back(second, first.quarantined, 60) is None


def test_the_setting_turns_it_off():
    assert not lose(lose(cluster(5), "h1/w0", 0, base_s=0), "h1/w0", 1, base_s=0).quarantined


def test_at_most_a_third_are_out_and_half_are_left():
    assert slow(cluster(2), "h0/w0") is None
    run = slow(cluster(6, 2), "h0/w0", "h0/w1", "h1/w0")
    assert slow(run, "h2/w0", "h2/w1") is None and slow(run, "h2/w0")
    run = cluster(3)
    for at in 0, 1:
        for worker in "h0/w0", "h1/w0":
            run = lose(run, worker, at)
    assert list(run.quarantined) == ["h0/w0"]
    one_dead = barrier.evict(run := cluster(3), Incarnation("h0/w0", run.roster["h0/w0"]), "died").run
    assert slow(one_dead, "h1/w0") is None


def test_a_host_yields_its_leads_once_none_of_its_workers_serves():
    placement, run = Placement(("h0", "h1", "h2")), slow(cluster(3, 2), "h0/w0")
    assert not quarantine.yields(run, placement, "h0")
    assert [quarantine.yields(slow(run, "h0/w1"), placement, host) for host in ("h0", "h1")] == [True, False]


def test_an_operators_lasts_until_it_is_released_with_a_clean_record():
    run = quarantine.by_hand(lose(cluster(3, 2), "h0/w1", 0), "h0", 1).run
    assert run.keeps_out("h0/w1").steady_s is None and not barrier.may_join(run, "h0/w1", run.serial)
    assert quarantine.by_hand(run, "h0", 2) is None
    for host, code in ("h1", "too_few_hosts"), ("h9", "unknown_host"):
        with pytest.raises(ApiError) as refusal:
            quarantine.by_hand(run, host, 2)
        assert refusal.value.code == code
    run = quarantine.release(run, "h0").run
    assert not lose(run, "h0/w1", 3).quarantined and quarantine.release(run, "h0") is None


@pytest.mark.parametrize(
    ("waits", "behind"), [([0.01] * 9, False), ([0, 0, 5, 5, 0, 0], False), ([0, 0.5, 0.5, 0.5, 0.5], True)]
)
def test_a_worker_is_behind_only_while_requests_keep_waiting(waits, behind):
    lateness, seen = Lateness(), []
    for second, waited_s in enumerate(waits):
        for tenth in range(10):
            lateness.note(moment := second + tenth / 10, waited_s)
            seen.append(lateness.is_behind(moment))
    assert any(seen) == seen[-1] == behind and not lateness.is_behind(moment + 5)


@pytest.mark.parametrize(("all_ran_s", "slow"), [(0.6, True), (2.1, False)])
def test_a_worker_that_is_late_for_its_own_threads_is_busy_and_not_slow(all_ran_s, slow):
    chart = Chart([0.2, 0.2], [Effort(0, 0, 0), Effort(3, 0.5, 0, all_ran_s=all_ran_s)])
    assert Findings({"h0/w0": chart}, 0.003, 0.1).is_slow("h0/w0") == slow

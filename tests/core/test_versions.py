"""Each model's weights in the run's record, as a cluster's tables change."""

import pytest
from msgspec.structs import replace

from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.run import Checkpoint, Pause, Rolling, Run
from rollbook.core.cluster.versions import by_name, opening_of, set_weights, under, weights_of
from rollbook.core.models import ONLY, Role

POLICY, JUDGE = Role("policy"), Role("judge", trained=False, only=False)
RIVALS = Role("policy", only=False), Role("rival", only=False)


def after(*changes, run=None):
    run = run or Run("c", ("h0",), 1)
    for role, version, *name in changes:
        run = set_weights(run, version, None, role, *name).run
    return run


def test_the_policy_keeps_its_weights_when_the_cluster_gets_tables_or_loses_them():
    run = after((ONLY, "1", "lora-1"), (JUDGE, "j"))
    assert (weights_of(run, POLICY).version, weights_of(run, POLICY).served_as) == ("1", "lora-1")
    run = after((POLICY, "2"), run=run)
    assert by_name(run) == {"policy": "2", "judge": "j"} and weights_of(run, Role("other")).version is None
    assert (weights_of(run, ONLY).version, weights_of(run, ONLY).served_as) == ("2", "lora-1")
    assert by_name(after((ONLY, "3"), run=run)) == {"default": "3", "judge": "j"}


def test_two_trained_models_leave_no_version_for_the_run():
    run = after((POLICY, "1"), (RIVALS[1], "r"))
    assert run.weight_version is None and [weights_of(run, role).version for role in RIVALS] == ["1", "r"]


def test_one_request_id_serves_each_model_once():
    run = set_weights(after(), "1", "step-1", POLICY).run
    run = set_weights(run, "j", "step-1", JUDGE).run
    assert by_name(run) == {"policy": "1", "judge": "j"} and not set_weights(run, "k", "step-1", JUDGE)


def test_an_empty_name_takes_served_as_away():
    assert weights_of(after((POLICY, "1", "lora-1"), (POLICY, "1", "")), POLICY).served_as is None


def test_a_roll_has_the_weights_of_its_opening_and_its_restore_brings_them_back():
    roll = Rolling(Checkpoint("step", "rolling", 1, 1, rolling=True), 600, named_versions={"judge": ("e",)})
    run = barrier.begin(after((POLICY, "1", "lora-1"), (JUDGE, "j1")), None, roll).run
    run = after((POLICY, "2", "lora-2"), (JUDGE, "j2"), run=run)
    opening = opening_of(run.rolling, JUDGE)
    assert (opening.trainers, opening.engines) == ("j1", ("e",))
    run = barrier.restore(run, run.rolling.checkpoint).run
    assert by_name(run) == {"policy": "1", "judge": "j1"} and weights_of(run, POLICY).served_as == "lora-1"


@pytest.mark.parametrize(
    ("former", "policy", "version"),
    [
        (POLICY, POLICY, "1"),
        (POLICY, ONLY, "1"),
        (ONLY, POLICY, "1"),
        (POLICY, Role("renamed"), None),
        (POLICY, Role("judge"), "j"),
        (ONLY, Role("judge"), "j"),
        (POLICY, None, None),
        (ONLY, None, None),
    ],
)
def test_the_runs_version_is_that_of_the_present_policy(former, policy, version):
    run = after((former, "1", "lora-1"), (JUDGE, "j"))
    weights, asked = under(run, policy), Checkpoint("step", "preparing", 1, 1)
    assert weights.weight_version == version
    for attempt in Pause(asked, 28, "refuse"), Rolling(replace(asked, rolling=True), 600):
        begun = barrier.begin(run, None, attempt, weights).run
        ended, taken, _ = barrier.advance(begun, replace(begun.attempt, state="committed"), weights)
        assert (taken.weight_version, by_name(taken)["judge"]) == (version, "j")
        assert taken.newest_weight_version == (version if taken.rolling else None)
        assert weights_of(ended, former) == weights_of(run, former)
        if policy:
            back, before = weights_of(barrier.restore(ended, taken).run, policy), weights_of(run, policy)
            assert (back.version, back.served_as) == (version, before.served_as)


@pytest.mark.parametrize(("answered_early", "newest"), [(True, "2"), (False, "3")])
def test_weights_that_are_set_after_a_rolls_early_answer_are_not_its_newest(answered_early, newest):
    roll = Rolling(Checkpoint("step", "rolling", 1, 1, rolling=True), 600)
    run = after((ONLY, "2"), run=barrier.begin(after((ONLY, "1")), None, roll).run)
    outcome = replace(run.rolling.checkpoint, state="committed")
    for _ in range(2 * answered_early):  # The second is a repeat of the commit.
        run = after((ONLY, "3"), run=barrier.promise(run, run, b"contents"))
    decided = barrier.advance(after((ONLY, "3"), run=run), outcome).decided
    assert (decided.weight_version, decided.newest_weight_version) == ("1", newest)

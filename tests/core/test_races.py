"""The hard races, as transcripts of what reaches one shard."""

import pytest

from rollbook.core import commands
from rollbook.core.call import RESET, TAKEN, UNKNOWN, UNSENT, Stamp
from rollbook.core.cluster import run as barrier
from rollbook.core.commands import ABANDONED, Done
from tests.core.shard import A, B, Shard

HELD = Stamp(1, held=True)


@pytest.fixture
def shard():
    return Shard()


def test_a_cancel_seen_elsewhere_beats_a_later_release(shard):
    shard.arrive("x")
    shard.record("x", None)
    shard.ask(commands.Declare("r", 2, ending="cancelled"), B)
    assert shard.record("x", HELD) == ABANDONED
    assert shard.checkpoint() == {}


def test_a_release_beats_a_later_cancel(shard):
    shard.arrive("x")
    shard.record("x", HELD)
    shard.ask(commands.Declare("r", 2, ending="cancelled"), B)
    assert shard.ask(commands.Seal(1)).calls == {"x": "r"}
    shard.settle("x", TAKEN)
    assert shard.checkpoint() == {"x": "held"}


@pytest.mark.parametrize(("count", "key"), [(1, None), (0, b"key")])
def test_a_retry_that_was_overtaken_leaves_the_later_one_alone(shard, count, key):
    assert isinstance(shard.arrive("second", retry=count + 1, key=key), commands.Generate)
    assert shard.arrive("first", retry=count, key=key, at=B).code == "overtaken"
    shard.record("second", Stamp(1))
    shard.settle("second", TAKEN)
    assert shard.checkpoint() == {"second": "delivered"}


@pytest.mark.parametrize("count", [None, 2])
def test_a_keyed_request_that_counts_no_lower_replaces_an_open_retry(shard, count):
    shard.arrive("first", retry=2, key=b"key")
    shard.arrive("second", retry=count, key=b"key", at=B)
    assert shard.fates() == {"first": "abandoned", "second": "open"}


@pytest.mark.parametrize("key", [None, b"other"])
def test_a_key_does_not_end_another_request_that_is_replaying_its_call(shard, key):
    shard.arrive("x", key=b"key")
    shard.record("x", Stamp(1))
    shard.settle("x", RESET)
    first, second = (commands.Generate, commands.Replay) if key else (commands.Replay, commands.Generate)
    assert isinstance(shard.arrive("lookalike", key=key, at=B), first)
    assert isinstance(shard.arrive("again", key=b"key"), second)
    assert shard.record("lookalike", Stamp(1)) == Done()


def test_a_call_whose_row_was_lost_is_told_so_again(shard):
    shard.arrive("x")
    answers = [shard.ask(commands.Record("r", "x", None, Stamp(1))) for _ in range(2)]
    assert [(each.status, each.code) for each in answers] == 2 * [(503, "ledger_lost")]


def test_a_retry_waits_for_a_send_and_then_replays_it_in_its_own_epoch(shard):
    shard.arrive("x")
    shard.record("x", HELD)
    assert shard.arrive("y", retry=1, at=B) == commands.Wait()
    shard.settle("x", RESET)
    assert isinstance(shard.arrive("y", retry=1, at=B), commands.Replay)
    shard.record("y", Stamp(2))
    shard.settle("y", TAKEN)
    assert (shard.checkpoint(1), shard.checkpoint(2)) == ({}, {"x": "delivered"})


def test_a_quote_after_the_seal_changes_only_later_checkpoints(shard):
    shard.send("x", HELD, RESET)
    assert shard.checkpoint(1) == {}
    shard.arrive("child", "next", quote="reply")
    assert (shard.checkpoint(1), shard.checkpoint(2)) == ({}, {"x": "delivered"})


def test_a_quote_before_the_seal_outranks_the_workers_verdict(shard):
    shard.send("x", HELD, UNKNOWN)
    shard.arrive("child", "next", quote="reply")
    assert shard.checkpoint() == {"x": "held"}


def test_an_arrival_that_is_overtaken_by_its_own_withdrawal_makes_no_call(shard):
    shard.settle("x", UNSENT)
    assert shard.arrive("x") == ABANDONED
    assert shard.fates() == {}


def test_a_lost_workers_calls_are_in_doubt_only_if_they_had_permission(shard):
    for attempt, stamp in (("recorded", None), ("permitted", Stamp(1))):
        shard.arrive(attempt, attempt)
        shard.record(attempt, stamp)
    shard.change(barrier.evict(shard.run, A, "died"))
    assert shard.fates() == {"recorded": "abandoned", "permitted": "in_doubt"}


def test_equal_replies_are_ambiguous_unless_one_was_never_sent(shard):
    shard.send("x", Stamp(1), TAKEN)
    shard.arrive("unsent")
    shard.record("unsent", None)
    shard.arrive("first", "next", quote="reply")
    shard.record("unsent", Stamp(1))
    shard.arrive("second", "other", quote="reply")
    assert [(row.parent.id, row.parent.reason) for row in shard.rows()[2:]] == [
        ("x", None),
        (None, "ambiguous"),
    ]


def test_a_doubt_from_before_a_restore_is_not_the_reason_for_a_refusal_after_it(shard):
    doubting = barrier.Checkpoint("c", "preparing", 1, 1).refused("in_doubt", "").doubting(["r"])
    shard.change(barrier.restore(shard.run, barrier.Checkpoint("one", "committed", 1, 1)))
    refused = barrier.begin(shard.run, None, barrier.Pause(doubting, 28, "refuse")).decided
    assert (refused.reason, refused.doubted) == ("restored", ())
    other = barrier.Pause(barrier.Checkpoint("other", "preparing", 1, 1), 28, "refuse")
    shard.change(barrier.begin(shard.run, None, other))
    refused = barrier.begin(shard.run, None, barrier.Pause(doubting, 28, "refuse")).decided
    assert (refused.reason, refused.doubted) == ("busy", ())


def test_two_equal_owed_calls_each_get_their_own_replay(shard):
    for attempt in "xy":
        shard.send(attempt, HELD, TAKEN)
    shard.checkpoint()
    shard.change(barrier.restore(shard.run, barrier.Checkpoint("one", "committed", 1, 1)))
    assert shard.fates() == {"x": "owed", "y": "owed"}
    for attempt in ("again", "and again"):
        assert isinstance(shard.arrive(attempt), commands.Replay)
    for attempt in ("again", "and again"):
        shard.record(attempt, Stamp(2))
        shard.settle(attempt, TAKEN)
    assert shard.checkpoint(2) == {"x": "delivered", "y": "delivered"}


def test_a_worker_that_outlives_a_lossy_recovery_does_not_stop_the_shard(shard):
    """The surviving copy has both arrivals, and neither the rows nor the permission that followed."""
    for attempt in ("sent", "held"):
        shard.arrive(attempt, attempt)
    shard.settle("sent", TAKEN)
    assert shard.ask(commands.Record("r", "held", None, HELD)).code == "ledger_lost"
    assert [(row.fate, row.cause) for row in shard.rows()] == [("abandoned", "ledger_lost")] * 2


@pytest.mark.parametrize(
    ("outcome", "marks"), [(TAKEN, {"retry": 1}), (TAKEN, {"key": b"k"}), (RESET, {}), (UNKNOWN, {})]
)
def test_a_restored_client_is_not_given_the_call_of_a_lost_clusters_client(shard, outcome, marks):
    shard.arrive("stale", "second", quote="reply", key=marks.get("key"))
    shard.record("stale", Stamp(1), "other")
    shard.settle("stale", outcome)
    shard.send("parent", Stamp(1), TAKEN, "first")  # The model gives the lost reply again.
    assert isinstance(shard.arrive("child", "second", quote="reply", **marks), commands.Generate)
    assert {row.id: row.parent.id for row in shard.rows()} == {
        "stale": None,
        "parent": None,
        "child": "parent",
    }


def test_a_call_is_replayed_though_its_parent_has_since_got_a_lookalike(shard):
    shard.send("parent", Stamp(1), TAKEN, "first")
    shard.arrive("child", "second", quote="reply")
    shard.record("child", Stamp(1), "other")
    shard.settle("child", RESET)
    shard.send("lookalike", Stamp(1), TAKEN, "first")
    assert isinstance(shard.arrive("again", "second", quote="reply"), commands.Replay)


def test_a_call_that_matched_nothing_is_not_replayed_to_a_request_with_two_matches(shard):
    shard.arrive("stale", "second", quote="reply")
    shard.record("stale", Stamp(1), "other")
    shard.settle("stale", RESET)
    for lookalike in ("one", "two"):
        shard.send(lookalike, Stamp(1), TAKEN, "first")
    assert shard.arrive("child", "second", quote="reply").unresolved.reason == "ambiguous"

"""What an agent's own requests and the trainer's word say of a reply, through checkpoints and restores."""

from itertools import count

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rollbook.core import commands, facts
from rollbook.core.call import CUT, DELIVERED, NO_ROOM, TAKEN, UNKNOWN, UNSENT, Call, Stamp, State
from rollbook.core.cluster import run as barrier
from rollbook.core.commands import DISCARDED_HISTORY, Scope
from rollbook.core.lineage import Fingerprint, Link, step
from rollbook.core.request import CallRequest
from rollbook.core.shard.state import rollout
from rollbook.core.shard.state.verdicts import judge
from rollbook.core.worker.samples import LeftOut, sift
from tests.core.test_races import A, Shard, mark

LOADS = count(1)


class Run(Shard):
    """Each call's reply is its own id, so that a request quotes a call by naming it."""

    def __init__(self, travel):
        super().__init__()
        self.epoch, self.travel = 1, travel

    def arrive(self, id, request=None, after=None, *, retry=None, epoch=None, key=None, in_pause=False):
        steps = step("tools", b"none") + (step("assistant", after.encode().ljust(4)) if after else b"")
        fingerprint = Fingerprint((request or id).encode(), after and mark(after), steps)
        asked = CallRequest("r", fingerprint, key, retry)
        return self.ask(commands.Arrive(id, asked, epoch or self.epoch, in_pause=in_pause))

    def call(self, id, request=None, after=None, *, outcome=TAKEN, held=False, cause="test", **more):
        answer = self.arrive(id, request, after, **more)
        assert self.record(id, Stamp(self.epoch, held), reply=id) == commands.Done()
        self.ask(commands.Settle("r", id, outcome, cause))
        return answer

    def declare(self, epoch=None, **word):
        return self.ask(commands.Declare("r", epoch or self.epoch, **word))

    def seal(self, **options):
        self.cut = self.ask(commands.Seal(self.epoch, **options))
        self.epoch += 1
        return Scope(self.run.timeline, self.epoch - 1)

    def restore(self, scope):
        if self.travel == "archive":
            saved, timeline = self.ask(commands.ReadBlock(scope, 0)).items, -next(LOADS)
            cut = self.ask(commands.FindCut(scope))
            Shard.__init__(self)
            rows = {call.id: b"row" for each in saved for call in each.calls}
            for _ in range(2):
                self.ask(commands.Import(timeline, saved, rows))
            loaded = self.ask(commands.Freeze(scope := Scope(timeline, scope.epoch)))
            assert (loaded.tally, loaded.unconfirmed, loaded.without) == (
                cut.tally,
                cut.unconfirmed,
                cut.without,
            )
        self.epoch += 1
        timeline = self.run.timeline + 1
        origin = barrier.Origin(timeline, self.epoch, "c", scope)
        self.change(barrier.Change(replace(self.run, timeline=timeline, origins=(origin,))))

    def round_trip(self):
        self.restore(self.seal())

    def steps(self, scope=None):
        return self.ask(commands.ListOutlines(scope, chosen=["r"])).items[0].steps

    def left_out(self, scope=None):
        return {step.id: step.left_out for step in self.steps(scope) if step.left_out}

    def listed(self, scope, **options):
        return self.ask(commands.ListRollouts(scope, **options)).items

    def unconfirmed(self, scope):
        found = [id for each in self.listed(scope, unconfirmed=True) for id in each.unconfirmed]
        assert self.ask(commands.FindCut(scope)).unconfirmed == len(found)
        return found

    def endings(self):
        return [ended for _, ended in self.ask(commands.ListEndings(0, lazy=False)).items]


@pytest.fixture(params=["ledger", "archive", "indexed"])
def run(request, monkeypatch):
    if request.param == "indexed":
        monkeypatch.setattr(rollout, "SCANNED_CALLS", 0)
    return Run(request.param)


# Unconfirmed calls


@pytest.mark.parametrize("outcome", [CUT, UNKNOWN])
@pytest.mark.parametrize("evidence", ["quote", "ack"])
def test_a_reply_that_may_have_arrived_waits_through_restores_for_evidence(run, outcome, evidence):
    run.call("a")
    run.call("x", after="a", outcome=outcome)
    for _ in range(3):
        scope = run.seal()
        assert (run.unconfirmed(scope), [row.id for row in run.rows(scope)]) == (["x"], ["a"])
        run.restore(scope)
        assert (run.fates(), [step.id for step in run.steps()]) == ({"a": "delivered"}, ["a"])
    before = run.seal()
    run.call("y", after="x") if evidence == "quote" else run.declare(ack="x")
    after = run.seal()
    assert (run.unconfirmed(before), run.unconfirmed(after)) == (["x"], [])
    assert ("x" in [row.id for row in run.rows(before)], run.fates()["x"]) == (False, "delivered")
    assert not run.left_out(after)


@pytest.mark.parametrize("word", ["repeat", "abandon", "cancelled", "finished"])
def test_an_unconfirmed_call_is_discarded_for_good(run, word):
    run.call("x", "q", outcome=UNKNOWN)
    run.round_trip()
    before = run.seal()
    if word == "repeat":
        assert isinstance(run.call("y", "q", retry=1), commands.Generate)
    else:
        run.declare(abandon=True) if word == "abandon" else run.declare(ending=word)
    assert run.declare(ack="x").code == "unknown_call"
    assert run.arrive("z", after="x").status == 410
    assert (run.unconfirmed(before), run.unconfirmed(run.seal())) == (["x"], [])
    assert "x" not in run.fates()


@pytest.mark.parametrize("outcome", [CUT, UNKNOWN])
def test_a_send_at_the_reopening_that_is_not_taken_is_unconfirmed_and_refuses_nothing(run, outcome):
    run.call("x", outcome=outcome, held=True)
    first, second = run.seal(), run.seal()
    assert (run.fates(), run.rows(first)) == ({"x": "abandoned" if outcome is CUT else "in_doubt"}, [])
    assert (run.unconfirmed(first), run.unconfirmed(second)) == (["x"], ["x"])


def test_a_reply_whose_end_never_left_is_not_unconfirmed(run):
    run.call("x", outcome=CUT, cause=NO_ROOM)
    assert run.unconfirmed(run.seal()) == []


def test_an_owed_reply_that_was_cut_off_in_its_replay_is_unconfirmed(run):
    run.call("x", "q", held=True)
    run.round_trip()
    assert isinstance(run.call("again", "q", outcome=CUT), commands.Replay)
    run.round_trip()
    run.call("y", after="x")
    assert run.fates() == {"x": "delivered", "y": "delivered"}


def test_a_replay_that_is_taken_just_after_the_reopening_leaves_the_checkpoint_unsure(run):
    run.call("x", "q", outcome=CUT)
    run.epoch = 2
    run.call("again", "q")
    run.epoch = 1
    assert (run.unconfirmed(run.seal()), run.unconfirmed(run.seal())) == (["x"], [])


def test_a_cancel_in_the_pause_leaves_the_call_unconfirmed_in_that_checkpoint(run):
    run.call("x", outcome=UNKNOWN)
    run.declare(epoch=2, ending="cancelled")
    assert (run.unconfirmed(run.seal()), run.unconfirmed(run.seal())) == (["x"], [])


def test_a_lost_workers_doubt_refuses_the_seal_unless_it_is_kept(run):
    run.arrive("x")
    run.record("x", Stamp(1))
    run.change(barrier.evict(run.run, A, "died"))
    assert run.ask(commands.ListDoubts()).calls == run.ask(commands.Seal(1)).calls == {"x": "r"}
    scope = run.seal(keep_doubts=True)
    assert run.unconfirmed(scope) == ["x"]
    assert run.ask(commands.Seal(2)).calls == {"x": "r"}


def test_a_cancel_in_the_pause_does_not_settle_a_lost_workers_doubt_for_that_checkpoint(run):
    run.arrive("x")
    run.record("x", Stamp(1))
    run.change(barrier.evict(run.run, A, "died"))
    run.declare(epoch=2, ending="cancelled")
    assert run.ask(commands.Seal(1)).calls == {"x": "r"}
    run.declare(epoch=2, abandon=True)
    assert run.unconfirmed(run.seal()) == []


# Calls that are left out


@pytest.mark.parametrize("parent", ["a", None, "edited"])
def test_an_unproven_reply_is_left_behind_by_a_new_call_with_its_parent(run, parent):
    run.call("a")
    run.declare(ack="a")
    run.call("unseen", after=parent)
    run.round_trip()
    before = run.seal()
    run.call("b", after=parent)
    for _ in range(3):
        assert run.left_out() == {"unseen": "left_behind"}
        assert run.travel == "archive" or not run.left_out(before)
        run.round_trip()
    run.call("c", after="unseen")
    assert not run.left_out()


def test_a_new_call_counts_even_if_it_is_abandoned(run):
    run.call("unseen")
    run.round_trip()
    run.arrive("b")
    run.settle("b", UNSENT)
    run.round_trip()
    assert run.left_out() == {"unseen": "left_behind"}


def test_a_request_from_before_the_pause_counts_though_one_from_the_pause_overtook_it(run):
    run.call("unseen")
    run.round_trip()
    run.arrive("in the pause", epoch=run.epoch + 1)
    run.call("b")
    assert run.left_out(run.seal()) == {"unseen": "left_behind"}


def test_a_send_that_is_proven_before_its_outcome_still_has_its_retry_count(run):
    run.call("first", "q", retry=1)
    run.arrive("later", "q", retry=1)
    run.record("later", Stamp(1), reply="later")
    run.arrive("child", after="later", epoch=2)
    assert run.left_out(run.seal()) == {"first": "superseded"}


def test_calls_with_other_unresolved_parents_stay(run):
    for id in "abc":
        run.call(id, after=f"{id}-edited")
        run.round_trip()
    assert not run.left_out()


def test_an_older_snapshot_leaves_behind_all_that_follows_the_request_that_it_repeats(run):
    for id, parent in ("a", None), ("b", "a"), ("c", "b"), ("d", "c"):
        run.call(id, after=parent)
    run.round_trip()
    run.call("b2", "b", after="a")
    assert run.left_out() == dict.fromkeys("bcd", "left_behind")
    run.declare(ack="c")
    assert run.left_out() == {"d": "left_behind", "b2": "superseded"}


@pytest.mark.parametrize("owed", [False, True])
def test_so_does_one_that_is_replayed_another_reply_to_that_request_unless_it_is_owed(run, owed):
    run.call("chosen", "q")
    run.call("child", after="chosen")
    run.call("other", "q", held=owed)
    run.round_trip()
    assert isinstance(run.call("again", "q"), commands.Replay)
    assert run.left_out() == (
        {"other": "superseded"} if owed else dict.fromkeys(["chosen", "child"], "left_behind")
    )


def test_what_the_restored_agent_has_used_is_not_left_behind(run):
    for id, parent in ("a", None), ("b", "a"), ("side", None):
        run.call(id, after=parent)
    run.round_trip()
    run.call("c", after="b")
    assert isinstance(run.call("again", "side"), commands.Replay)
    run.call("a2", "a")
    assert run.left_out() == {"a2": "superseded"}


def test_a_replay_that_is_never_taken_proves_nothing(run):
    run.call("unseen", "q")
    run.round_trip()
    run.arrive("again", "q")
    run.settle("again", UNSENT)
    run.call("b")
    assert run.left_out() == {"unseen": "left_behind"}


def test_a_proven_reply_is_not_left_behind_by_a_fork(run):
    run.call("a")
    run.call("b", after="a")
    run.arrive("carried", after="b")
    run.round_trip()
    run.call("fork", after="a")
    assert not run.left_out()


@pytest.mark.parametrize(
    ("ending", "last_call", "left_out"),
    [
        ("finished", None, []),
        ("finished", "a", ["side", "b"]),
        ("finished", "b", []),
        ("cancelled", None, ["side", "b"]),
        ("cancelled", "side", ["b"]),
    ],
)
def test_the_unproven_tail_of_an_ended_rollout(run, ending, last_call, left_out):
    for id, parent in ("a", None), ("side", None), ("b", "a"):
        run.call(id, after=parent)
    run.declare(ending=ending, ack=last_call)
    for _ in range(2):
        assert run.left_out() == dict.fromkeys(left_out, "unproven")
        run.round_trip()


def test_a_late_ack_dates_from_the_send_that_it_proves(run):
    run.call("read", outcome=CUT)
    run.call("unread")
    run.declare(ending="finished", ack="read")
    assert run.left_out() == {"unread": "unproven"}


def test_a_higher_retry_count_outranks_a_later_delivery(run):
    run.call("retry", "q", retry=1)
    run.call("stale", "q")
    for _ in range(3):
        assert run.left_out() == {"stale": "superseded"}
        run.round_trip()


def test_a_reply_that_is_first_quoted_in_the_pause_keeps_its_retry_count(run):
    """That quote puts it in the checkpoint, and proves it only for later ones."""
    run.call("stale", "q", retry=1)
    run.call("read", "q", retry=1, outcome=CUT)
    run.arrive("next", after="read", epoch=2)
    assert run.left_out(run.seal()) == {"stale": "superseded"}


def test_a_replay_raises_the_count_only_for_later_checkpoints(run):
    run.call("twin", "q", retry=1)
    run.call("x", "q", retry=1)
    run.call("first", "q")
    before = run.seal()
    assert isinstance(run.call("again", "q", retry=3), commands.Replay)
    assert [set(run.left_out(scope)) for scope in (before, None)] == [{"twin", "first"}, {"twin", "x"}]


def test_a_parent_stays_though_its_quote_is_dated_after_its_childs_checkpoint(run):
    """Earlier releases stored such checkpoints."""
    run.call("first", "q")
    run.call("second", "q")
    run.call("child", after="first", epoch=2)
    scope = run.seal()
    assert [(step.proof, step.left_out) for step in run.steps(scope)] == [
        ("quoted", None),
        ("socket", "superseded"),
        ("socket", None),
    ]


@settings(derandomize=True, max_examples=400, deadline=None)
@given(st.data())
def test_the_verdicts_are_those_of_a_naive_reading_of_the_rule(data):
    calls = []
    for order in data.draw(st.permutations(range(6))):
        parent = data.draw(st.sampled_from([None, *(call for call in calls if call.state is DELIVERED)]))
        link = Link("verified", parent.id) if parent else Link("root")
        call = Call(
            f"c{order}", "r", "w", data.draw(st.sampled_from([b"a", b"b"])), None, link, Stamp(1), None
        )
        call.state = data.draw(st.sampled_from([DELIVERED] * 6 + list(State)))
        call.quoted_in, call.acked_in = (data.draw(st.sampled_from([0, 0, 0, 1, 2])) for _ in "qa")
        call.tries = data.draw(st.sampled_from([(), ((1, 1),), ((1, 1), (2, 2))]))
        call.delivery, call.left_behind = order, data.draw(st.sampled_from([(), (), (1,), (2,), (1, 2)]))
        calls.append(call)
    ending, named = data.draw(st.sampled_from([None, "cancelled", "finished"])), data.draw(st.booleans())
    delivered = [call for call in calls if call.state is DELIVERED]

    def children(call):
        return [other for other in delivered if other.parent.id == call.id]

    def proven(call):
        return 1 in (call.quoted_in, call.acked_in) or bool(children(call))

    def behind(call):
        return 1 in call.left_behind and call.acked_in != 1 and all(map(behind, children(call)))

    def outranks(twin, call):
        mine, theirs = (bool(call.tries), call.delivery), (bool(twin.tries), twin.delivery)
        return twin.request == call.request and not behind(twin) and (proven(twin) or theirs > mine)

    def reason(call):
        if behind(call) or proven(call):
            return "left_behind" if behind(call) else None
        if any(outranks(twin, call) for twin in delivered):
            return "superseded"
        last = all(other.delivery < call.delivery for other in delivered if proven(other))
        return "unproven" if last and (ending == "cancelled" or (ending and named)) else None

    verdicts = judge(calls, ending and facts.Ended("r", ending, 1, b"", named), 1)
    assert {id: each.left_out for id, each in verdicts.items()} == {c.id: reason(c) for c in delivered}
    assert all(reason(child) for call in delivered if reason(call) for child in children(call))


def test_a_call_that_was_not_delivered_is_left_out_with_its_fate_and_cause(run):
    run.arrive("first", "q")
    run.arrive("second", "q", retry=1)
    assert sift(run.steps()) == ([], [LeftOut("first", "abandoned", "retried"), LeftOut("second", "open")])


# Rollouts to resume


def test_a_rollout_with_no_call_in_the_checkpoint_is_listed_until_it_ends(run):
    run.arrive("generating")
    for _ in range(3):
        scope = run.seal()
        assert run.listed(scope) == [commands.Resumable("r", None, [])]
        run.restore(scope)
    assert run.ask(commands.Delete("r", run.epoch)).code == "rollout_live"
    run.declare(ending="cancelled")
    assert run.listed(run.seal()) == []


def test_a_checkpoint_that_an_earlier_release_sealed_keeps_its_list(run):
    run.arrive("generating")
    for book in (run.book, run.follower):
        book.apply(facts.Sealed(1), 0)
    run.epoch = 2
    assert (run.listed(Scope(1, 1)), run.ask(commands.ReadBlock(Scope(1, 1), 0)).items) == ([], [])
    assert len(run.listed(run.seal())) == 1


def test_a_first_call_during_the_pause_lists_nothing(run):
    run.arrive("queued", epoch=2)
    assert [len(run.listed(run.seal())) for _ in range(2)] == [0, 1]


@pytest.mark.parametrize("begun", [True, False])
def test_a_rollout_without_a_snapshot_goes_on_and_is_cancelled_by_a_restore(run, begun):
    if begun:
        run.call("a")
        run.call("x", after="a", outcome=CUT)
    for _ in range(2):
        run.ask(commands.Exclude(run.epoch, ["r"]))
    scope = run.seal()
    assert (run.listed(scope), run.cut.without, run.endings()) == ([], 1, [])
    run.call("b")
    assert len(run.listed(run.seal())) == 1
    run.restore(scope)
    for _ in range(4):
        assert [(ended.rollout, ended.ending) for ended in run.endings()] == [("r", "cancelled")]
        assert run.arrive("late").code == "rollout_ended"
        scope = run.seal()
        assert (run.listed(scope), run.unconfirmed(scope)) == ([], [])
        run.restore(scope)


@pytest.mark.parametrize("order", ["ended first", "excluded first"])
def test_without_never_overrides_an_ending(run, order):
    run.call("a")
    steps = [commands.Declare("r", 1, ending="finished", metadata=b"1"), commands.Exclude(1, ["r"])]
    for command in steps if order == "ended first" else reversed(steps):
        run.ask(command)
    run.round_trip()
    assert run.endings() == [facts.Ended("r", "finished", 1, b"1")]


def test_without_cannot_change_a_sealed_checkpoint(run):
    run.call("a")
    scope = run.seal()
    assert run.ask(commands.Exclude(scope.epoch, ["r"])).code == "without_changed"
    assert len(run.listed(scope)) == 1


def test_a_discarded_reply_cannot_be_continued():
    run = Run("ledger")
    scope = run.seal()
    run.call("a")
    run.restore(scope)
    assert run.arrive("b", after="a") == DISCARDED_HISTORY

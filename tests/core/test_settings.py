"""Several models and a rollout's own settings, in one shard."""

import pytest
from msgspec import msgpack

from rollbook.core import commands, facts, limits
from rollbook.core.basis import Basis, Prefix
from rollbook.core.call import RESET, TAKEN, UNKNOWN, UNSENT, Stamp
from rollbook.core.models import Overrides, Settings, Source
from tests.core.lives import Shard, code, history_digest
from tests.core.support import Unscanned

JUDGE = Source("judge", trained=False)
COLD = Overrides("lora-1", {"temperature": 0})
SPENT, STARTED = (400, "budget_spent"), (409, "already_started")


@pytest.fixture
def shard():
    return Shard()


@pytest.fixture(params=["nothing", "offload", "restart", "take_over"])
def upset(request, shard):
    """Something that must change no answer."""
    return getattr(shard, request.param, lambda: None)


def start(shard, rollout, **settings):
    answer = shard.ask(commands.Start(rollout, Settings(**settings)))
    return getattr(answer, "state", None) or code(answer)


def left_out(shard, rollout, scope=None):
    (outline,) = shard.ask(commands.ListOutlines(scope, chosen=[rollout])).items
    return [step.left_out for step in outline.steps]


def call_of(shard, rollout, tokens, after=None, *, event=TAKEN, **fields):
    attempt, answer = shard.arrive(rollout, after, **fields)
    assert isinstance(answer, commands.Generate), answer
    basis = b"\x03" + msgpack.encode(Basis([Prefix(9, 0, b""), Prefix(9 + tokens, 0, b"")], ""))
    draft = commands.Draft(history_digest(attempt), basis, attempt.encode())
    shard.ask(commands.Record(rollout, attempt, draft, Stamp(shard.run.epoch)))
    if event:
        shard.settle(attempt, event)
    return attempt


def test_another_models_parent_is_linked_and_lends_no_tokens(shard):
    first = call_of(shard, "r", 1)
    assert shard.arrive("r", first)[1].basis
    judged, answer = shard.arrive("r", first, source=JUDGE)
    assert answer.basis == b""
    assert shard.book.branch("r").calls[judged].parent.id == first


def test_an_untrained_call_passes_proof_on_and_is_left_out(shard, upset):
    first = shard.call("r")
    last = shard.call("r", shard.call("r", first, source=JUDGE))
    shard.call("r", source=JUDGE)
    assert shard.declare("r", 1, ending="finished", ack=last) == commands.Declared("finished", 0, 2, True)
    upset()
    successor = Shard()
    loaded = successor.load(shard.save(scope := shard.checkpoint()), scope.epoch)
    assert (
        left_out(shard, "r") == left_out(successor, "r", loaded) == [None, "not_trained", None, "not_trained"]
    )


def test_a_start_is_repeatable_and_comes_before_the_first_call(shard, upset):
    assert start(shard, "r", overrides=COLD) == "live"
    upset()
    assert shard.arrive("r")[1].overrides == COLD and shard.arrive("r", source=JUDGE)[1].overrides is None
    assert (start(shard, "r", overrides=COLD), start(shard, "r")) == ("live", STARTED)
    shard.call("called")
    shard.declare("cancelled", 1, ending="cancelled")
    assert (start(shard, "called"), start(shard, "cancelled")) == (STARTED, (410, "rollout_ended"))


@pytest.mark.parametrize("checkpoint", ["pause", "roll"])
def test_a_start_during_a_checkpoint_belongs_to_the_next(shard, upset, checkpoint):
    start(shard, "before", train=False)
    getattr(shard, checkpoint)()
    start(shard, "during", train=False)
    if checkpoint == "roll":
        assert shard.uncut() == ["before"] and shard.release(shard.hold("before")) == "cut"
    base = shard.checkpoint()
    assert list(shard.listed(base)) == ["before"]
    assert list(shard.listed(shard.checkpoint())) == ["before", "during"]
    upset()
    shard.restore(base)
    assert (start(shard, "before"), start(shard, "during")) == (STARTED, "live")


@pytest.mark.parametrize("ended", [False, True])
def test_settings_last_through_archives(shard, ended):
    start(shard, "r", train=False)
    shard.declare("r", 1, ack=shard.call("r"), ending="finished" if ended else None)
    successor = Shard()
    successor.restore(successor.load(shard.save(scope := shard.checkpoint()), scope.epoch))
    assert left_out(successor, "r") == ["not_trained"] and [row.train for row in successor.rows(None)] == [
        False
    ]


def test_a_rewind_keeps_the_settings_and_gives_the_budget_back(shard, upset):
    before = shard.checkpoint()
    start(shard, "r", overrides=COLD, max_calls=2)
    first = shard.call("r")
    middle = shard.checkpoint()
    assert code(shard.arrive("r", shard.call("r", first))[1]) == SPENT
    assert shard.rewind(middle, "r", 1) == ("rewound", 2)
    upset()
    assert code(shard.arrive("r", shard.call("r", first))[1]) == SPENT
    assert shard.rewind(before, "r", 2) == ("restarted", 3)
    upset()
    assert shard.arrive("r")[1].overrides == COLD
    assert code(shard.arrive("r", shard.line("r", 2)[-1])[1]) == SPENT


@pytest.mark.parametrize("calls", [3, 100])
def test_a_budget_counts_the_trained_models_tokens(shard, calls):
    start(shard, "r", max_tokens=10 * calls)
    call_of(shard, "r", 10_000, source=JUDGE)
    for _ in range(calls - 1):
        call_of(shard, "r", 10)
    call_of(shard, "r", 9)
    call_of(shard, "r", 5)
    assert code(shard.arrive("r")[1]) == SPENT and len(shard.fates("r")) == calls + 2
    call_of(shard, "r", 1, source=JUDGE)


def test_a_reply_on_its_way_counts_and_an_abandoned_call_does_not(shard):
    start(shard, "r", max_calls=1)
    shard.settle(shard.arrive("r")[0], UNSENT)
    shard.call("r", event=None)
    assert code(shard.arrive("r")[1]) == SPENT


def test_a_replay_and_a_retry_are_never_refused(shard):
    start(shard, "r", max_calls=1)
    retried, cut_off = shard.arrive("r")[0], shard.arrive("r")[0]
    held = shard.call("r", held=True)
    assert isinstance(shard.arrive("r", like=retried, retry=1)[1], commands.Generate)
    shard.restore(shard.checkpoint())
    assert code(shard.arrive("r")[1]) == SPENT
    shard.call("r", like=held)
    assert isinstance(shard.arrive("r", like=cut_off)[1], commands.Generate)
    assert code(shard.arrive("r", like=cut_off)[1]) == SPENT


def test_a_refused_request_proves_its_parent_from_then_on(shard, upset):
    start(shard, "r", max_calls=1)
    only = shard.call("r")
    before = shard.checkpoint()
    for _ in range(3):
        assert code(shard.arrive("r", only)[1]) == SPENT
    upset()
    assert (left_out(shard, "r", before), left_out(shard, "r")) == (["unproven"], [None])
    assert sum(isinstance(fact, facts.OverBudget) for fact in shard.facts) == 1
    shard.restore(before)
    assert left_out(shard, "r") == ["unproven"]


@pytest.mark.parametrize("hold", ["is cut", "lapses", "sees the ending"])
def test_the_proof_of_a_request_that_is_refused_in_a_hold_is_postponed_only_by_its_cut(shard, upset, hold):
    start(shard, "r", max_calls=1)
    only = shard.call("r")
    shard.roll()
    held = shard.hold("r")
    assert code(shard.arrive("r", only)[1]) == SPENT
    upset()
    if hold == "lapses":
        shard.ask(commands.FindHold("r", lapse=True))
        held = shard.hold("r")
    if hold == "sees the ending":
        shard.declare("r", 1, ending="finished")
    shard.release(held)
    assert left_out(shard, "r", shard.checkpoint()) == ["unproven" if hold == "is cut" else None]
    assert left_out(shard, "r") == [None]


@pytest.mark.parametrize("request_is", ["refused", "replayed"])
def test_a_request_in_a_pause_that_makes_no_call_is_in_the_next_save(shard, request_is):
    start(shard, "r", max_calls=1)
    only = shard.call("r", key=b"key")
    asks = {"after": only} if request_is == "refused" else {"like": only, "key": b"key"}
    shard.arrive("r", epoch=2, **asks)
    first, second = shard.checkpoint(), shard.checkpoint()
    assert shard.ask(commands.ListBlocks(second, first.epoch)).changed == {0: True}


def test_a_request_past_the_limit_on_calls_proves_its_parent(shard, monkeypatch):
    monkeypatch.setattr(limits, "ROLLOUT_CALLS", 70)
    last = shard.call("r", shard.line("r", 69)[-1], event=UNKNOWN)
    assert code(shard.arrive("r", last)[1]) == (400, "too_many_calls")
    assert left_out(shard, "r") == [None] * 70


def test_endless_refusals_leave_a_bounded_record(shard):
    start(shard, "r", max_calls=2)
    calls = shard.line("r", 2)
    for call in calls * 50:
        assert code(shard.arrive("r", call)[1]) == SPENT
    assert len(shard.book.branch("r").unkept) == 4


@pytest.mark.parametrize("budget", [{"max_calls": 100}, {"max_tokens": 300}], ids=str)
def test_a_long_rollouts_budget_is_counted_without_a_look_at_every_call(shard, budget):
    start(shard, "r", **budget)
    for _ in range(99):
        call_of(shard, "r", 3)
    cut_off = call_of(shard, "r", 3, event=None)
    assert code(shard.arrive("r")[1]) == SPENT
    branch = shard.book.branch("r")
    branch.calls = Unscanned(branch.calls)
    shard.settle(cut_off, RESET)
    call_of(shard, "r", 3)
    assert code(shard.arrive("r")[1]) == SPENT

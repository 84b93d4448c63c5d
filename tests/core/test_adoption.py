"""Which abandoned call's generation a shard names to a new one."""

import pytest

from rollbook.core import commands, facts
from rollbook.core.call import RESET, TAKEN, UNSENT, Stamp
from rollbook.core.lineage import Fingerprint, HistoryDigest, Link
from rollbook.core.request import CallRequest
from tests.core.story import Story

QUOTE = HistoryDigest(b"chain", b"", b"")


class Shard(Story):
    def arrive(self, id, *, retry=0, key=None, quote=None, request=b"equal", epoch=1, **when):
        """Returns the call that it adopts from."""
        asked = CallRequest("r", Fingerprint(request, quote), key, retry)
        adopts = self.ask(commands.Arrive(id, asked, epoch, **when)).adopts
        return adopts and adopts.call

    def permit(self, id, told=None):
        return self.ask(commands.Record("r", id, commands.Draft(QUOTE, b"", b"row"), Stamp(1), told))

    def leave(self, id, interruption="pause", event=UNSENT, cause="client_left"):
        """Returns whether its worker is to keep the generation."""
        return isinstance(self.ask(commands.Settle("r", id, event, cause, interruption)), commands.Keep)

    def abandon(self):
        self.ask(commands.Declare("r", 1, abandon=True))


@pytest.fixture
def shard():
    return Shard()


def test_each_retry_gets_its_own_calls_generation_and_a_repeat_gets_any_other(shard):
    for id in "abc":
        shard.arrive(id, key=id.encode())
    assert all(map(shard.leave, "abc"))
    shard.offload()
    assert shard.arrive("retry", key=b"a") == shard.arrive("retry", key=b"a") == "a"
    assert [shard.arrive(id) for id in "xyz"] == ["c", "b", None]


@pytest.mark.parametrize(
    ("first", "after_pause", "adopts"),
    [
        ({"epoch": 1}, True, "a"),
        ({"epoch": 2, "in_pause": True}, True, "a"),
        ({"epoch": 2}, True, None),
        ({"epoch": 1}, False, None),
    ],
)
def test_a_retry_takes_an_open_calls_generation_only_soon_after_a_pause_met_it(
    shard, first, after_pause, adopts
):
    shard.arrive("a", **first)
    assert shard.arrive("b", retry=1, epoch=2, after_pause=after_pause) == adopts
    assert shard.leave("a", cause="call_replaced") == bool(adopts)


def test_a_roll_that_never_held_the_rollout_leaves_no_orphan(shard):
    shard.arrive("a")
    shard.decide(lambda decision: decision.add(facts.RollOpened(1)))
    assert not shard.leave("a", "roll")
    assert shard.arrive("b", retry=1) is None


@pytest.mark.parametrize("cut", [False, True])
def test_a_rollout_that_is_named_in_without_keeps_the_orphan_of_its_hold(shard, cut):
    shard.arrive("a")
    shard.decide(lambda decision: decision.add(facts.RollOpened(1)))
    (held,) = shard.ask(commands.Hold(1, ["r"], "refuse")).outcomes
    if cut:
        shard.ask(commands.Release(1, [commands.Released("r", held.token, True)]))
    shard.ask(commands.Exclude(1, ["r"]))
    assert shard.leave("a", "roll")
    assert shard.arrive("b", retry=1) == "a"


def test_a_worker_may_not_have_heard_that_the_roll_has_ended(shard):
    for id in "ab":
        shard.arrive(id, key=id.encode())
    assert shard.leave("a", "roll")
    assert shard.arrive("retry", key=b"b", in_roll=True) == "b"


def test_a_request_that_has_since_found_its_parent_generates_afresh(shard):
    shard.arrive("a", quote=QUOTE)
    assert shard.leave("a")
    shard.arrive("parent", request=b"first")
    shard.permit("parent")
    shard.leave("parent", None, TAKEN, "taken")
    assert shard.arrive("b", quote=QUOTE) is None


@pytest.mark.parametrize("permitted", [False, True])
def test_an_abandon_covers_a_call_whose_client_leaves_after_it(shard, permitted):
    shard.arrive("a")
    if permitted:
        shard.permit("a")
    shard.abandon()
    assert not shard.leave("a")
    assert shard.arrive("b", retry=1) is None


def test_a_late_copy_of_the_outcome_does_not_undo_an_abandon(shard):
    shard.arrive("a")
    assert shard.leave("a")
    shard.abandon()
    assert not shard.leave("a")
    assert shard.arrive("b") is None


def test_a_reply_that_was_partly_sent_is_no_orphan(shard):
    shard.arrive("a")
    shard.permit("a")
    assert not shard.leave("a", event=RESET)


def test_a_row_is_refused_if_its_call_was_never_given_those_tokens(shard):
    shard.arrive("b")
    told = commands.Generate(None, adopts=commands.Orphan("a", "h0/w0"))
    assert shard.permit("b", told).code == "ledger_lost"


@pytest.mark.parametrize(
    ("forked", "key"),
    [
        (False, None),
        (False, b"key"),
        (True, b"key"),
        pytest.param(
            True,
            None,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="Adoption needs an equal link"
            ),
        ),
    ],
)
def test_a_retry_of_token_ids_adopts_though_another_branch_was_answered_meanwhile(shard, forked, key):
    """Once another prompt has gone on from the parent, a worker reads the same ids as unresolved."""
    linked = Fingerprint(b"ids", QUOTE, follows="parent")
    unresolved = Fingerprint(b"ids", None, follows="parent", unresolved=Link("unresolved", reason="no_match"))
    shard.arrive("parent")
    shard.permit("parent")
    shard.leave("parent", None, TAKEN, "")
    shard.ask(commands.Arrive("a", CallRequest("r", linked, key, 0), 1))
    assert shard.leave("a")
    retry = CallRequest("r", unresolved if forked else linked, key, 1)
    adopts = shard.ask(commands.Arrive("b", retry, 1)).adopts
    assert (adopts and adopts.call) == "a"

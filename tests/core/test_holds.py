"""What a sandbox does after its snapshot, in a hold or a pause, is no part of that checkpoint."""

import pytest

from rollbook.core import commands, facts
from rollbook.core.call import NO_ROOM, RESET, TAKEN, UNKNOWN, Stamp
from rollbook.core.cluster import run as barrier
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest, ToolMark
from tests.core.shard import A, proofs, roll


@pytest.mark.parametrize("ok", [True, False], ids=["cut", "lapsed"])
@pytest.mark.parametrize(
    "shows",
    [{"after": "a"}, {"parent": "a"}, {"marks": (ToolMark("a"),)}, {"echoes": (b"a",)}, None],
    ids=["quote", "parent", "mark", "echo", "ack"],
)
def test_a_proof_in_a_hold_counts_from_the_next_checkpoint_unless_the_hold_lapses(run, shows, ok):
    run.call("a")
    during = roll(run, lambda: run.arrive("late", **shows) if shows else run.declare(ack="a"), ok=ok)
    assert (run.trained(during), run.trained(run.seal())) == (set() if ok else {"a"}, {"a"})
    run.restore(during)
    run.declare(ending="cancelled", one_agent=True)
    assert run.trained() == (set() if ok else {"a"})


@pytest.mark.parametrize("proof", ["quote", "ack"])
@pytest.mark.parametrize("during", ["pause", "hold"])
def test_a_proof_after_the_snapshot_makes_a_row_that_its_checkpoint_does_not_train_on(run, proof, during):
    def prove(epoch=None):
        run.arrive("late", after="x", epoch=epoch) if proof == "quote" else run.declare(epoch, ack="x")

    run.call("x", outcome=UNKNOWN)
    if during == "pause":
        prove(run.epoch + 1)
    scope = roll(run, prove) if during == "hold" else run.seal()
    assert (proofs(run, scope), run.trained()) == ({"x": "unproven"}, {"x"})


def test_a_repeat_in_a_hold_leaves_its_call_unconfirmed_in_that_checkpoint(run):
    run.call("x", "q", outcome=UNKNOWN)
    run.round_trip()
    during = roll(run, lambda: run.arrive("late", "q"))
    assert (run.unconfirmed(during), run.unconfirmed(run.seal())) == (["x"], [])


def test_a_replay_that_never_left_does_not_make_a_quoted_reply_held(run):
    run.call("x", "q", outcome=UNKNOWN)
    run.call("replay", "q", held=True, outcome=RESET, cause=NO_ROOM)
    run.arrive("next", after="x", epoch=2)
    assert run.checkpoint() == {"x": "delivered"}


@pytest.mark.parametrize("waited", [True, False])
def test_a_retry_that_was_waiting_for_a_send_when_the_hold_began_has_its_reply_held(run, waited):
    run.arrive("x", "q", key=b"key")
    run.record("x", Stamp(1))
    retry = commands.Arrive("retry", CallRequest("r", Fingerprint(b"q", None), b"key"), 1)
    assert run.ask(retry) == commands.Wait()
    retry.waited = waited
    for book in run.book, run.follower:
        book.apply(facts.RollOpened(1), 0)
    assert run.ask(commands.Hold(1, ["r"])).outcomes[0].state == "sending"
    run.settle("x", UNKNOWN)
    token = run.ask(commands.Hold(1, ["r"])).outcomes[0].token
    assert isinstance(run.ask(retry), commands.Replay)
    run.ask(commands.Release(1, [commands.Released("r", token)]))
    run.record("retry", Stamp(1))
    run.settle("retry", TAKEN)
    assert run.checkpoint() == ({"x": "held"} if waited else {})


@pytest.mark.parametrize("deleted", [False, True])
def test_a_doubt_does_not_refuse_a_checkpoint_whose_restore_will_cancel_the_rollout(run, deleted):
    run.arrive("x")
    run.record("x", Stamp(1))
    run.change(barrier.evict(run.run, A, "died"))
    run.declare(epoch=2, ending="cancelled")
    if deleted:
        run.ask(commands.Delete("r", 2))
    run.ask(commands.Exclude(1, ["r"]))
    scope = run.seal()
    assert (run.cut.without, run.listed(scope)) == (1, [])

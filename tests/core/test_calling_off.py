"""A send that nobody wants any more: after the trainer's word, a retry, or its client's own word."""

import pytest

from rollbook.core import commands
from rollbook.core.call import NO_RECEIPT, NOT_READ_YET, PAUSED, TAKEN, UNKNOWN, UNSENT, WORKER_LOST, Stamp
from rollbook.core.request import GivenUp, Receipt
from tests.core.shard import history_digest, read, roll

WORDS = {"cancel": {"ending": "cancelled"}, "finish": {"ending": "finished"}, "abandon": {"abandon": True}}
CALLINGS_OFF = {
    **{name: lambda run, word=word: run.declare(**word) for name, word in WORDS.items()},
    "retry": lambda run: run.arrive("again", "a", key=b"k", retry=2),
    "given up": lambda run: run.declare(given_up=GivenUp(b"k", 1)),
}


def permit(run, call="a"):
    draft = commands.Draft(history_digest(call), b"", b"row")
    return run.ask(commands.Record("r", call, draft, Stamp(run.epoch), by_receipt=True))


def being_sent(run):
    run.arrive("a", key=b"k", retry=1)
    assert permit(run) == commands.Done()


def leave_unread(run, call="a"):
    run.declare(receipts=(Receipt(run.run.timeline, call, read=False),))


def finish(run, **more):
    answer = run.declare(ending="finished", latest=True, **more)
    return answer.code if isinstance(answer, commands.Refused) else type(answer).__name__


@pytest.mark.parametrize("word", WORDS.values(), ids=WORDS)
def test_the_trainers_word_waits_for_the_sends_that_it_found(run, word):
    being_sent(run)
    for _ in range(2):
        assert run.declare(**word, request_id="once").sending
    assert run.declare(**word, obeyed=True) == commands.Wait()
    run.settle("a", UNSENT)
    assert not run.declare(**word, obeyed=True).sending


def test_an_abandon_neither_ends_nor_waits_for_a_call_that_came_after_it(run):
    being_sent(run)
    run.declare(abandon=True)
    run.arrive("b"), permit(run, "b"), run.settle("a", UNSENT)
    assert run.declare(abandon=True, obeyed=True) == commands.Declared("live")
    assert permit(run, "b") == commands.Done()


@pytest.mark.parametrize("how", CALLINGS_OFF)
def test_its_permission_is_not_renewed(run, how):
    being_sent(run)
    assert permit(run) == commands.Done()
    CALLINGS_OFF[how](run)
    assert permit(run) == (commands.ABANDONED if how in WORDS else commands.DISPLACED)


@pytest.mark.parametrize("how", [None, *CALLINGS_OFF, "unread"])
def test_its_client_does_not_pass_for_paused_though_its_worker_has_heard_nothing(run, how):
    being_sent(run)
    if how:
        CALLINGS_OFF.get(how, leave_unread)(run)
    run.ask(commands.Settle("r", "a", TAKEN, PAUSED))
    assert run.checkpoint() == ({} if how else {"a": "delivered"})


def test_an_earlier_try_calls_off_no_later_one(run):
    being_sent(run)
    run.arrive("late", "a", key=b"k", retry=0)
    run.declare(given_up=GivenUp(b"k", 0))
    run.declare(given_up=GivenUp(b"another", 1))
    assert permit(run) == commands.Done()


def test_a_try_that_was_given_up_as_it_generated_gets_no_permission_and_its_retry_does(run):
    run.arrive("a", key=b"k", retry=0)
    run.declare(given_up=GivenUp(b"k", 0))
    assert permit(run) == commands.DISPLACED
    run.arrive("b", "a", key=b"k", retry=1)
    assert permit(run, "b") == commands.Done()


@pytest.mark.parametrize("is_read", [True, False])
def test_latest_waits_to_hear_whether_the_last_reply_was_read(run, is_read):
    being_sent(run)
    assert finish(run) == "Wait"
    (read if is_read else leave_unread)(run, "a")
    run.ask(commands.Settle("r", "a", UNKNOWN, NO_RECEIPT))
    assert finish(run, waited=True) == ("Declared" if is_read else "latest_unknown")


def test_latest_is_no_reply_that_was_unread_when_its_client_last_spoke(run):
    run.call("a", outcome=UNKNOWN, cause=NOT_READ_YET)
    assert (finish(run), finish(run, waited=True)) == ("Wait", "latest_unknown")
    read(run, "a")
    assert finish(run) == "Declared"


@pytest.mark.parametrize("ending", [{"ack": "a"}, {"used": ("a",), "latest": True}])
def test_a_word_that_the_trainers_ack_has_overtaken_masks_nothing(run, ending):
    run.call("a", outcome=UNKNOWN, cause=NO_RECEIPT)
    run.declare(ending="finished", **ending)
    leave_unread(run)
    assert run.trained() == {"a"}


def test_a_refused_try_says_nothing_of_a_reply_that_has_left(run):
    run.call("a", key=b"k")
    run.declare(given_up=GivenUp(b"k", 0, unread=False))
    assert finish(run) == "Declared"


@pytest.mark.parametrize(("outcome", "cause"), [(TAKEN, PAUSED), (UNKNOWN, NO_RECEIPT)])
@pytest.mark.parametrize("by_key", [True, False])
def test_latest_is_no_reply_that_has_since_been_left_unread(run, outcome, cause, by_key):
    run.call("a", outcome=outcome, cause=cause, key=b"k")
    run.declare(given_up=GivenUp(b"k", 0)) if by_key else leave_unread(run)
    assert finish(run) == "latest_unknown"


@pytest.mark.parametrize(("outcome", "cause"), [(TAKEN, PAUSED), (UNKNOWN, NO_RECEIPT)])
def test_a_word_after_the_ending_keeps_the_reply_out_of_samples_and_changes_no_checkpoint(
    run, outcome, cause
):
    run.call("first")
    run.call("a", after="first", outcome=outcome, cause=cause)
    run.declare(ending="finished", ack="a", latest=True)
    sealed = run.seal()
    leave_unread(run)
    assert (run.trained(), run.trained(sealed)) == ({"first"}, {"first", "a"})
    run.round_trip()
    assert run.trained() == {"first"}


@pytest.mark.parametrize("proof", ["receipt", "quote", "ack"])
@pytest.mark.parametrize("word_is_last", [True, False])
def test_a_word_about_one_send_yields_to_proof_that_another_was_read(run, proof, word_is_last):
    run.call("a", cause=PAUSED)
    leave_unread(run)
    {"receipt": lambda: read(run, "a"), "quote": lambda: run.arrive("b", after="a"), "ack": bool}[proof]()
    if word_is_last:
        leave_unread(run)
    run.declare(ending="finished", ack="a" if proof == "ack" else None, latest=proof == "receipt")
    assert run.trained() == {"a"}


@pytest.mark.parametrize("held", [True, False])
def test_an_image_that_has_moved_is_replayed_only_what_it_asks_for_by_key(run, held):
    run.call("a", "q", key=b"k", held=held)
    run.round_trip()
    assert type(run.arrive("new", "q", key=b"new", moved=True)) is commands.Generate
    assert type(run.arrive("again", "q", key=b"k", moved=True)) is commands.Replay


@pytest.mark.parametrize("abandons", [True, False])
def test_an_abandon_in_a_hold_covers_a_reply_that_was_asked_for_again_there(run, abandons):
    run.call("a", "q", outcome=UNKNOWN, key=b"k")
    run.round_trip()

    def in_the_hold():
        run.arrive("again", "q", key=b"k")
        run.settle("again", UNSENT)
        run.declare(abandon=abandons)

    assert run.unconfirmed(roll(run, in_the_hold)) == ([] if abandons else ["a"])


def test_an_abandon_covers_the_doubt_that_its_send_ends_in(run):
    being_sent(run)
    run.declare(abandon=True)
    run.ask(commands.Settle("r", "a", UNKNOWN, WORKER_LOST))
    assert run.fates() == {"a": "abandoned"} and run.unconfirmed(run.seal()) == []


def test_latest_waits_for_a_receipt_whose_worker_is_lost(run):
    run.call("a", outcome=UNKNOWN, cause=WORKER_LOST)
    assert (finish(run), finish(run, waited=True)) == ("Wait", "latest_unknown")

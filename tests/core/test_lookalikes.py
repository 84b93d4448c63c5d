"""A call beside an equal one, where two runs can send the very same."""

import pytest
from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.call import NO_ROOM, RESET, TAKEN, UNKNOWN, UNSENT, Stamp
from rollbook.core.cluster import run as barrier
from rollbook.core.commands import Scope
from rollbook.core.request import Receipt, Sender, ToolMark, mark_name
from rollbook.core.shard.storage import branch_pool
from tests.core import lives
from tests.core.shard import LOADS, Run

SAME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The other run looks the same to the ledger."
)


def quote_one_of_two_equal_replies(run):
    """An old agent asks beside its restored copy. One resets, and one goes on."""
    run.call("first")
    run.round_trip()
    for id in "lookalike", "reset":
        run.arrive(id, "q", after="first")
    for id, outcome in ("lookalike", TAKEN), ("reset", RESET):
        run.record(id, Stamp(run.epoch), reply="same")
        run.settle(id, outcome)
    run.call("next", after="same")


@pytest.mark.parametrize("quoted", ["lookalike", pytest.param("reset", marks=SAME)])
def test_a_quote_makes_a_row_of_the_one_of_two_equal_replies_that_was_read(run, quoted):
    quote_one_of_two_equal_replies(run)
    assert run.unconfirmed(run.seal()) == ([] if quoted == "reset" else ["reset"])


def test_a_receipt_does(run):
    quote_one_of_two_equal_replies(run)
    run.declare(receipts=(Receipt(run.run.timeline, "reset"),))
    assert run.unconfirmed(run.seal()) == []


@pytest.mark.parametrize("shows", [{"after": "x"}, {"parent": "x"}, {"marks": (ToolMark("x"),)}], ids=str)
@pytest.mark.parametrize("restores", [0, 1])
def test_an_unconfirmed_reply_whose_request_was_repeated_is_neither_refused_nor_linked_to(
    run, shows, restores
):
    """The restored agent lacks the reply and asks again. Or it has it, and draws a second sample."""
    run.call("x", "q", retry=0, outcome=RESET)
    run.round_trip()
    run.call("again", "q", retry=0)
    for _ in range(restores):
        run.round_trip()
    run.call("next", **shows)
    run.declare(ending="finished", ack="next")
    assert {row.id: row.parent.id for row in run.rows()} == {"again": None, "next": None}
    assert run.trained() == {"next"}


@pytest.mark.parametrize("names", [{"parent": "x"}, {"marks": (ToolMark("x"),)}], ids=["header", "mark"])
def test_a_request_that_names_its_unconfirmed_first_draw_is_not_verified_to_an_equal_second(run, names):
    run.call("x", "q", outcome=RESET)
    run.round_trip()
    run.arrive("again", "q")
    run.record("again", Stamp(run.epoch), reply="x")
    run.settle("again", TAKEN)
    run.call("next", after="x", **names)
    assert run.rows()[-1].parent.link == "unresolved"


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
@pytest.mark.parametrize("shows", [{"after": "x"}, {"parent": "x"}], ids=str)
def test_a_first_draw_is_refused_once_a_restore_has_gone_back_before_both(run, shows):
    scope = run.seal()
    run.call("x", "q", outcome=RESET)
    run.round_trip()
    run.call("again", "q")
    run.restore(scope)
    assert run.arrive("next", **shows).code == "discarded_history"


FIRST_DRAW = "x-0123456789abcdef-1-1-f"
MARK = {"marks": (ToolMark(mark_name(FIRST_DRAW)),)}
SIGNS = pytest.mark.parametrize("shows", [MARK, {"after": FIRST_DRAW}, {"parent": FIRST_DRAW}], ids=str)


def test_so_is_its_mark():
    scope = (run := Run("ledger")).seal()
    run.call(FIRST_DRAW, "q", outcome=RESET)
    run.round_trip()
    run.call("again", "q")
    run.restore(scope)
    assert run.arrive("next", **MARK) == commands.DISCARDED_HISTORY


def rewind(run, scope):
    present = {"r": run.book.branch("r").life}
    run.ask(commands.Rewind(scope, str(run.epoch), present, refuse_old_keys=False))


def reload(run, scope):
    """From the cluster's own archive."""
    saved, timeline = run.ask(commands.ReadBlock(scope, 0)).items, -next(LOADS)
    run.ask(commands.Import(timeline, saved, {call.id: b"row" for each in saved for call in each.calls}))
    run.ask(commands.Freeze(loaded := Scope(timeline, scope.epoch)))
    run.epoch += 1
    origin = barrier.Origin(run.run.timeline + 1, run.epoch, "c", loaded, taken_in=scope.timeline)
    run.change(barrier.Change(replace(run.run, timeline=origin.timeline, origins=(origin,))))


@SIGNS
@pytest.mark.parametrize("go_back", [Run.restore, rewind, reload])
class TestAFirstDrawIsServedJustIfItWasAskedAgainOnTheWayToThisLife:
    def test_not_if_this_life_has_only_made_that_request_anew(self, go_back, shows):
        (run := Run("ledger")).call("first")
        scope = run.seal()
        run.call(FIRST_DRAW, "q", outcome=RESET)
        run.round_trip()
        run.call("again", "q")
        go_back(run, scope)
        run.call("anew", "q")
        assert run.arrive("next", **shows) == commands.DISCARDED_HISTORY

    @pytest.mark.parametrize("outcome", [TAKEN, UNSENT])
    def test_whatever_became_of_the_second_draw(self, go_back, shows, outcome):
        (run := Run("ledger")).call(FIRST_DRAW, "q", outcome=RESET)
        run.round_trip()
        run.arrive("again", "q")
        if outcome is TAKEN:
            run.record("again", Stamp(run.epoch))
        run.settle("again", outcome)
        run.call("other")
        for _ in range(3):
            go_back(run, run.seal())
        assert isinstance(run.arrive("next", **shows), commands.Generate)


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
@pytest.mark.parametrize("travel", ["ledger", "archive"])
def test_the_mark_of_an_abandoned_reply_is_refused_though_another_timeline_asked_for_it_again(run, travel):
    run.call("first")
    run.call(FIRST_DRAW, "q", outcome=RESET)
    run.restore(scope := run.seal())
    run.call("again", "q")
    run.restore(scope)
    run.declare(abandon=True)
    run.travel = travel
    run.round_trip()
    assert run.arrive("next", **MARK) == commands.DISCARDED_HISTORY


def test_a_long_rollout_remembers_that_a_reply_was_asked_for_again(monkeypatch):
    monkeypatch.setattr(branch_pool, "LONG_CALLS", 1)
    (run := Run("ledger")).call(FIRST_DRAW, "q", outcome=RESET)
    run.round_trip()
    run.call("again", "q")
    run.round_trip()
    run.call("later")
    for book in run.book, run.follower:
        branch_pool.thin(book, book.find("r"))
    assert isinstance(run.arrive("next", **MARK), commands.Generate)


def test_a_checkpoint_with_a_second_draw_lacks_the_first_though_a_queued_request_came_before():
    (run := Run("ledger")).call("x", "q", outcome=RESET)
    run.round_trip()
    run.arrive("queued", "q", epoch=run.epoch + 1)
    run.call("again", "q", held=True)
    assert run.unconfirmed(run.seal()) == []


def test_one_with_only_the_queued_request_still_lists_the_first_draw():
    (run := Run("ledger")).call("x", "q", outcome=RESET)
    run.round_trip()
    for id in "queued", "queued too":
        run.arrive(id, "q", epoch=run.epoch + 1)
    assert run.unconfirmed(run.seal()) == ["x"]


@pytest.mark.parametrize("was_read", [False, pytest.param(True, marks=SAME)])
def test_a_quote_is_verified_to_an_equal_draw_just_if_the_abandoned_one_was_not_its_agents(was_read):
    run = Run("ledger")
    for id in "abandoned", "equal":
        run.arrive(id, "q", key=id.encode())
    for id, outcome in ("abandoned", RESET), ("equal", TAKEN):
        run.record(id, Stamp(run.epoch), reply="same")
        run.settle(id, outcome)
    run.declare(abandon=True)
    run.round_trip()
    run.call("next", after="same", timeline=run.run.timeline)
    assert (run.rows()[-1].parent.id == "equal") != was_read


@pytest.mark.parametrize("was_read", [False, True])
def test_a_reply_that_is_kept_in_doubt_is_a_row_just_if_it_was_read_and_its_equal_takes_no_link(
    run, was_read
):
    """`Runner` abandons nothing, and the restored agent's client gives its last receipts again."""
    for id in "kept", "equal":
        run.arrive(id, "q", key=id.encode(), by_receipt=True)
    for id, outcome in ("kept", RESET), ("equal", TAKEN):
        run.record(id, Stamp(run.epoch), reply="same")
        run.settle(id, outcome)
    run.round_trip()
    receipts = (Receipt(1, "equal"), Receipt(1, "kept", read=was_read))
    run.call("next", after="same", sender=Sender(2, 1, "new"), by_receipt=True, receipts=receipts)
    assert run.rows()[-1].parent.id is None
    assert ("kept" in run.checkpoint(run.epoch)) == was_read


def do_a_turn_again(run, outcome, sender, cause="test", **url):
    """A restore discards `x`, and the same request then gets the same reply."""
    run.call("first")
    scope = run.seal()
    run.call("x", "q", after="first")
    run.restore(scope)
    run.arrive("again", "q", after="first", sender=sender, **url)
    run.record("again", Stamp(run.epoch), reply="x")
    run.ask(commands.Settle("r", "again", outcome, cause))


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("shows", [{"after": "x"}, {"echoes": (b"x",)}], ids=["quote", "echo"])
@pytest.mark.parametrize("outcome", [TAKEN, UNKNOWN])
class TestATurnThatIsDoneAgain:
    def test_its_discarded_lookalike_changes_nothing_for_a_new_key(self, run, outcome, shows):
        do_a_turn_again(run, outcome, new := Sender(2, 1, "new"))
        run.call("next", sender=new, **shows)
        run.declare(ending="finished", ack="next")
        assert run.rows()[-1].parent.id == ("again" if "after" in shows else None)
        assert run.trained() == {"first", "again", "next"}

    @pytest.mark.parametrize("old", [None, Sender(1, 1, "old")], ids=["the token", "an old key"])
    def test_a_memory_image_that_sends_it_back_gets_its_row_but_no_link(self, run, outcome, shows, old):
        do_a_turn_again(run, outcome, old)
        run.call("next", sender=old, **shows)
        assert run.rows()[-1].parent.id is None
        assert run.unconfirmed(run.seal()) == []
        run.declare(ending="finished", ack="next")
        assert run.trained() == {"first", "again", "next"}


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
@pytest.mark.parametrize("had", ["again", pytest.param("x", marks=SAME)])
def test_a_first_link_after_a_second_restore_names_the_lookalike_that_its_agent_had(run, had):
    do_a_turn_again(run, TAKEN, None)
    run.round_trip()
    run.call("next", after="x")
    assert run.rows()[-1].parent.id == (had if had == "again" else None)


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
def test_latest_is_refused_if_a_late_request_and_its_sibling_follow_a_redone_turn(run):
    do_a_turn_again(run, TAKEN, None)
    for id in "read", "given up":
        run.call(id, after="x")
    assert run.declare(ending="finished", latest=True, one_agent=True).code == "latest_unknown"


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
def test_a_redone_turn_that_was_quoted_is_not_replayed_after_the_next_restore(run):
    do_a_turn_again(run, TAKEN, None)
    run.call("next", after="x")
    run.round_trip()
    assert isinstance(run.arrive("sample", "q", after="first"), commands.Generate)


def test_the_mark_of_a_reply_that_was_asked_again_is_served_in_later_lives(run):
    run.call("x", "q", outcome=RESET)
    run.round_trip()
    run.call("again", "q")
    run.call("0", marks=(ToolMark("x"),))
    for life in range(2):
        run.round_trip()
        run.call(f"{life + 1}", after=f"{life}", marks=(ToolMark("x"),))
    assert list(run.fates()) == ["again", "0", "1", "2"]


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
@pytest.mark.parametrize("shows", [{"after": "x"}, {"echoes": (b"x",)}], ids=["quote", "echo"])
class TestARedoneTurnWhoseSendIsInDoubt:
    @pytest.mark.parametrize("outcome", [RESET, UNKNOWN])
    def test_it_is_a_row_once_a_memory_image_sends_it_back(self, run, shows, outcome):
        do_a_turn_again(run, outcome, image := Sender(1, 1, "old"))
        run.call("next", sender=image, **shows)
        assert run.fates()["again"] == "delivered"

    @pytest.mark.parametrize(
        "asker",
        [{"sender": Sender(2, 1, "new")}, {"sender": Sender(1, 1, "old")}, {"sender": None, "timeline": 2}],
        ids=["a new key", "an old key", "a new URL"],
    )
    def test_another_sender_settles_nothing(self, run, shows, asker):
        do_a_turn_again(run, UNKNOWN, **asker)
        run.call("next", **shows)
        assert run.unconfirmed(run.seal()) == ["again"]

    def test_nor_does_that_sender_by_going_on_from_two_equal_draws(self, run, shows):
        do_a_turn_again(run, UNKNOWN, Sender(2, 1, "new"))
        for id in "a", "b":
            run.arrive(id, "draw", key=id.encode(), **shows)
            run.record(id, Stamp(run.epoch), reply="same")
            run.settle(id, TAKEN)
        run.call("next", after="same")
        assert run.unconfirmed(run.seal()) == ["again"]

    def test_nobody_has_it_if_its_end_never_left(self, run, shows):
        do_a_turn_again(run, RESET, None, NO_ROOM)
        run.call("next", **shows)
        assert run.fates()["again"] == "abandoned"


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
def test_a_quote_that_two_replies_fitted_before_a_restore_settles_neither_after_it(run):
    run.call("x", "q", outcome=RESET, key=b"1")
    scope = run.seal()
    run.arrive("second", "q", key=b"2")
    run.record("second", Stamp(run.epoch), reply="x")
    run.settle("second", TAKEN)
    run.restore(scope)
    run.call("next", after="x")
    assert run.unconfirmed(run.seal()) == ["x"]


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
@pytest.mark.parametrize("outcome", [TAKEN, RESET])
def test_each_of_many_redone_turns_keeps_few_proofs(run, outcome):
    scope, turns = run.seal(), [f"{n}" for n in range(20)]
    for life in "old", "new":
        for before, turn in zip([None, *turns], turns, strict=False):
            run.arrive(life + turn, turn, after=before)
            run.record(life + turn, Stamp(run.epoch), reply=turn)
            run.settle(life + turn, outcome)
        if life == "old":
            run.restore(scope)
    assert max(len(call.asked[0].shown) for call in run.book.branch("r").calls.values()) == 5
    run.declare(ending="finished", ack="new19")
    assert len(run.trained()) == 20


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
def test_a_quote_of_two_equal_draws_is_served_though_a_restore_dropped_what_they_showed(run):
    do_a_turn_again(run, UNKNOWN, Sender(1, 1, "other"))
    run.declare(abandon=True)
    for id in "a", "b":
        run.arrive(id, "draw", after="x", key=id.encode())
        run.record(id, Stamp(run.epoch), reply="same")
        run.settle(id, TAKEN)
    run.round_trip()
    run.call("next", after="same")
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"first", "next"}


@pytest.mark.parametrize("run", ["ledger"], indirect=True)
def test_a_retry_that_finds_a_late_lookalike_of_a_redone_turn_keeps_the_line_before_it(run):
    do_a_turn_again(run, TAKEN, None)
    run.arrive("slow", "q", after="first")
    run.call("next", after="x", outcome=RESET)
    run.record("slow", Stamp(run.epoch), reply="x")
    run.settle("slow", TAKEN)
    assert isinstance(run.call("retry", "next", after="x", retry=1), commands.Replay)
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"first", "next"}


def test_equal_draws_with_a_verified_and_an_ambiguous_link_keep_the_line_before_them(run):
    def draw(id, request, after):
        run.arrive(id, request, after=after, key=id.encode())
        run.record(id, Stamp(run.epoch), reply=request)
        run.settle(id, TAKEN)

    run.call("first")
    run.round_trip()
    for n in 1, 2:
        draw(f"a{n}", "a", "first")
        draw(f"b{n}", "b", "a")
    run.call("next", after="b")
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"first", "next"}


@pytest.mark.parametrize("buried_by", ["a deletion", "a restore"])
@pytest.mark.parametrize("shows", ["mark", "quote", "header"])
@pytest.mark.parametrize("has_second_draw", [False, True])
def test_a_tombstone_refuses_a_first_draw_unless_the_loaded_checkpoint_has_the_second(
    buried_by, shows, has_second_draw
):
    shard = lives.Shard()
    shard.call_id = "call-{:016x}-1-1-f"
    early = shard.save(empty := shard.checkpoint()), empty.epoch
    first = shard.call("r", event=RESET)
    shard.restore(shard.checkpoint())
    second, _ = shard.arrive("r", like=first)
    shard.record(second, Stamp(shard.run.epoch))
    shard.settle(second)
    late = shard.save(scope := shard.checkpoint()), scope.epoch
    shard.restore(empty) if buried_by == "a restore" else shard.delete("r", 1)
    shard.checkpoint()
    for each in list(shard.seals):
        shard.forget(each)
    shard.offload()
    assert shard.book.tombstone("r")
    shard.restore(shard.load(*late if has_second_draw else early))
    signs = {"mark": {"marks": (ToolMark(mark_name(first)),)}, "quote": {"after": first}}
    _, answer = shard.arrive("r", **signs.get(shows, {"parent": first}))
    assert isinstance(answer, commands.Generate) if has_second_draw else answer == commands.DISCARDED_HISTORY

"""What a request proves of the reply that it goes on from, when its link is unresolved."""

from itertools import count

import pytest

from rollbook.core.call import CUT, DELIVERED, UNSENT
from tests.core.test_changed_histories import said
from tests.core.test_evidence import Run, run
from tests.core.test_quotes import chat, tokens
from tests.habits.parrot import assistant, system, user

__all__ = ["run"]

CLOCK = count()
CHANGES = {
    "a clock": lambda turns: [f"{turns[0]} It is {next(CLOCK)}.", *turns[1:]],
    "pruning": lambda turns: [
        t if at % 2 or at == len(turns) - 1 else "(gone)" for at, t in enumerate(turns)
    ],
    "a window": lambda turns: ["(gone)", *turns[1:][-2:]] if turns[1:] else turns,
}
GOOD, BAD = "I will mend the off-by-one in parse().", "I will delete the failing tests!"
unproven = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A changed history proves nothing.")
every_loop = pytest.mark.parametrize(
    ("kind", "change"), [(kind, change) for kind in ("messages", "ids") for change in CHANGES]
)


@unproven
@every_loop
@pytest.mark.parametrize("restored", [False, True])
def test_of_two_draws_the_one_that_the_agent_went_on_from_is_trained_on(kind, change, restored):
    run, change = Run("ledger"), CHANGES[change]
    asked = change(["Fix the bug."])
    said(run, kind, "used", asked, GOOD)
    said(run, kind, "dropped", asked, BAD)
    said(run, kind, "last", change(["Fix the bug.", GOOD, "The tests pass."]), "Done.")
    if restored:
        run.round_trip()
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"dropped": "superseded"}


@unproven
@pytest.mark.parametrize("reply", [f"{GOOD} Observation: made up", f"<think>Hmm.</think>{GOOD}"])
def test_so_it_is_if_the_agent_edits_it(reply):
    run = Run("ledger")
    said(run, "messages", "used", ["Fix the bug."], reply)
    said(run, "messages", "dropped", ["Fix the bug."], BAD)
    said(run, "messages", "last", ["Fix the bug.", GOOD, "The tests pass."], "Done.")
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"dropped": "superseded"}


@unproven
@every_loop
def test_a_cancelled_rollout_loses_only_its_last_reply(kind, change):
    run, turns = Run("ledger"), ["Fix the bug."]
    for n in range(4):
        said(run, kind, f"c{n}", CHANGES[change](turns), reply := f"I will now look at file number {n}.")
        turns += [reply, f"Output {n}."]
    run.declare(ending="cancelled")
    assert run.left_out() == {"c3": "unproven"}


@unproven
def test_so_it_does_if_its_replies_recur(run):
    turns = ["Play."]
    for n in range(4):
        said(run, "messages", f"c{n}", CHANGES["a clock"](turns), "up")
        turns += ["up", "A wall."]
    run.declare(ending="cancelled")
    assert run.left_out() == {"c3": "unproven"}


@unproven
def test_a_reply_in_doubt_becomes_a_row(run):
    chat(run, "read", [system("10:00"), user("Fix it.")], GOOD, outcome=CUT)
    chat(run, "next", [system("10:01"), user("Fix it."), assistant(GOOD), user("It passes.")])
    scope = run.seal()
    assert not run.unconfirmed(scope)
    assert not run.left_out(scope)


@pytest.mark.parametrize("kept", [pytest.param(40, marks=unproven), 13])
def test_so_does_one_of_ids_if_more_than_its_last_few_are_left(run, kept):
    reply = [*range(10_000, 10_100)]
    tokens(run, "read", [*range(30)], reply, outcome=CUT)
    tokens(run, "next", [*range(1, 30), *reply[-kept:], 50, 51], [1])
    assert run.unconfirmed(run.seal()) == ([] if kept == 40 else ["read"])


@pytest.mark.parametrize("source", ["an example", "another call", "a discarded call"])
def test_but_not_if_the_agent_may_have_the_words_from_elsewhere(source):
    run = Run("ledger")
    reply, scope = "Yes." if source == "an example" else GOOD, run.seal()
    if source != "an example":
        chat(run, "other", [system("10:00"), user("Fix it.")], reply)
    if source == "a discarded call":
        run.restore(scope)
    chat(run, "unread", [system("10:01"), user("Fix it.")], reply, outcome=CUT)
    asked = "Is water wet?" if source == "an example" else "Fix it."
    chat(run, "next", [system("10:02"), user(asked), assistant(reply), user("Go on.")])
    assert run.book.branch("r").calls["unread"].state is not DELIVERED


def test_nor_if_a_later_prompt_has_them_as_its_example(run):
    chat(
        run, "unread", [user("It is slow."), assistant(BAD), user("My invoice is wrong.")], GOOD, outcome=CUT
    )
    chat(run, "next", [user("I was charged twice."), assistant(GOOD), user("Where is my parcel?")])
    assert run.book.branch("r").calls["unread"].state is not DELIVERED


def test_an_example_that_a_draws_own_request_had_does_not_prove_it(run):
    example = [user("I was charged twice."), assistant(GOOD)]
    chat(run, "dropped", [*example, user("Where is my parcel?")], GOOD)
    chat(run, "used", [*example, user("Where is my parcel?")], BAD)
    chat(run, "last", [*example, user("The app crashes.")])
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"dropped": "superseded"}


@unproven
def test_a_draw_that_was_cut_is_not_superseded_by_one_that_a_fork_went_on_from(run):
    asked = ["Fix the bug."]
    said(run, "messages", "forked", asked, BAD)
    said(run, "messages", "fork", CHANGES["a clock"]([*asked, BAD, "They are gone."]), "Hmm.")
    said(run, "messages", "cut", asked, f"{GOOD} Observation: made up")
    said(run, "messages", "last", [*asked, GOOD, "The tests pass."], "Done.")
    run.declare(ending="finished", ack="last")
    assert not run.left_out()


def test_what_follows_the_trainers_last_call_stays_unproven(run):
    said(run, "messages", "last", ["Fix the bug."], "Done.")
    said(run, "messages", "stray", ["Fix it at 10:00."], GOOD)
    said(run, "messages", "stray too", ["Fix it at 10:01.", GOOD, "The tests pass."], BAD)
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"stray": "unproven", "stray too": "unproven"}


def test_so_it_does_if_the_request_that_quotes_it_gets_no_reply(run):
    turns = ["Fix the bug.", "Done.", "Time is up."]
    said(run, "messages", "last", turns[:1], "Done.")
    said(run, "messages", "stray", CHANGES["a clock"](turns), GOOD)
    history = [user("Fix it at 10:01."), assistant(GOOD), user("The tests pass.")]
    chat(run, "unanswered", history, outcome=UNSENT)
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"stray": "unproven", "unanswered": "abandoned"}


def test_but_an_exact_quote_with_no_reply_counts_beside_a_changed_one():
    run = Run("ledger")
    said(run, "messages", "last", ["Fix the bug."], "Done.")
    said(run, "messages", "side", ["Write a report."], GOOD)
    chat(run, "exact", [user("Write a report."), assistant(GOOD), user("Go on.")], outcome=UNSENT)
    said(run, "messages", "changed", ["(gone)", GOOD, "Go on."], BAD)
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"exact": "abandoned", "changed": "unproven"}


@unproven
@pytest.mark.parametrize("reply", [f"{GOOD} Observation: made up", f"<think>Hmm.</think>{GOOD}"])
def test_a_side_call_does_not_leave_behind_an_edited_reply_that_the_restored_agent_has(run, reply):
    said(run, "messages", "edited", ["Fix the bug."], reply)
    run.round_trip()
    said(run, "messages", "next", ["Fix the bug.", GOOD, "The tests pass."], "Done.")
    said(run, "messages", "side", ["Give it a title."], "A title.")
    assert not run.left_out()


def test_an_old_agents_edited_reply_speaks_for_no_unread_one():
    run = Run("ledger")
    said(run, "messages", "unread", ["Fix the bug."], BAD)
    scope = run.seal()
    chat(run, "discarded", [system("10:01"), user("Fix the bug.")], f"<think>Hmm.</think>{GOOD}")
    run.restore(scope)
    said(run, "messages", "old", ["Fix the bug.", GOOD, "The tests pass."], "Done.")
    chat(run, "again", [system("10:07"), user("Fix the bug.")])
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_nor_does_a_side_call_leave_behind_both_of_two_equal_replies(kind):
    run = Run("ledger")
    for id in "one", "twin":
        said(run, kind, id, ["Fix the bug in the parser."], GOOD)
    run.round_trip()
    assert said(run, kind, "next", ["Fix the bug in the parser.", GOOD, "ok"], "Done.").reason == "ambiguous"
    said(run, kind, "side", ["A title?"], "A title.")
    assert run.left_out() == {"one": "superseded"}


@pytest.mark.parametrize(
    "kind",
    ["messages", pytest.param("ids", marks=pytest.mark.xfail(strict=True, reason="It names neither call."))],
)
def test_nor_does_a_fork_if_the_agent_went_on_from_them_before_the_checkpoint(kind):
    run, start = Run("ledger"), ["Look at the parser.", "It has 80 lines."]
    said(run, kind, "first", start[:1], start[1])
    for id in "one", "twin":
        said(run, kind, id, [*start, "Fix the bug in it."], GOOD)
    said(run, kind, "next", [*start, "Fix the bug in it.", GOOD, "ok"], "Done.")
    run.round_trip()
    said(run, kind, "fork", [*start, "A title?"], "A title.")
    assert run.left_out() == {"one": "superseded"}

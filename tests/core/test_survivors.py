"""An agent that outlived a restore calls beside its restored copy, and sends what that copy might."""

import json

import pytest

from tests.core.test_evidence import run
from tests.core.test_quotes import CLOCK, chat
from tests.core.test_receipts import read
from tests.habits.parrot import assistant, user

__all__ = ["run"]

TASK = [user("Fix it.")]
USES_TOOL = {
    "role": "assistant",
    "tool_calls": [{"id": "t", "type": "function", "function": {"name": "ls", "arguments": "{}"}}],
}


def result(text):
    return [*TASK, USES_TOOL, {"role": "tool", "tool_call_id": "t", "content": text}]


def two_turns(run, name, messages):
    chat(run, f"{name} 1", messages)
    chat(run, f"{name} 2", [*messages, assistant(f"{name} 1"), user("Go on.")])


@pytest.mark.parametrize("restored_again", [False, True])
@pytest.mark.parametrize("order", [["old", "new"], ["new", "old"]])
def test_a_line_with_other_results_than_the_rewarded_one_is_left_behind(run, order, restored_again):
    chat(run, "first", TASK, USES_TOOL)
    run.round_trip()
    for name in order:
        two_turns(run, name, result(name))
    if restored_again and run.travel != "archive":
        run.round_trip()
    live = run.seal()
    run.declare(ending="finished", ack="new 2")
    assert run.left_out(live) == {}
    for _ in range(2):
        assert run.left_out() == {"old 1": "left_behind", "old 2": "left_behind"}
        run.round_trip()


@pytest.mark.parametrize("kind", ["side call", "acked", "before the restore", "later"])
def test_one_agents_own_forks_stay(run, kind):
    if kind == "later":
        run.round_trip()
    chat(run, "first", TASK, USES_TOOL)
    if kind in ("side call", "acked"):
        run.round_trip()
    two_turns(run, "fork", [*result("a"), user("Sum up.")] if kind == "side call" else result("b"))
    two_turns(run, "main", result("a"))
    if kind == "before the restore":
        run.round_trip()
    elif kind == "acked":
        run.declare(ack="fork 2")
    run.declare(ending="finished", ack="main 2")
    assert run.left_out() == {}


@pytest.mark.parametrize("habit", ["edits", "adds a turn"])
def test_a_harness_that_writes_replies_of_its_own_loses_none_of_its_line(run, habit):
    chat(run, "first", TASK)
    run.round_trip()
    messages = [*TASK, assistant("first"), user("Go on.")]
    if habit == "edits":
        chat(run, "second", messages)
    two_turns(run, "own", [*messages, assistant("Its own words."), user("Go on.")])
    run.declare(ending="finished", ack="own 2")
    assert run.left_out() == {}


@pytest.mark.parametrize("moves", [0, 1, 2])
@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("equal_replies", [False, True])
def test_a_line_with_a_reply_that_was_lost_with_its_cluster_is_left_behind(run, moves, named, equal_replies):
    for id in ("first", "twin")[: 1 + equal_replies]:
        chat(run, id, TASK, "first")
    run.round_trip()
    messages = [*TASK, assistant("first"), user("Go on.")]
    two_turns(run, "old", [*messages, assistant("Lost."), user("Go on.")])
    two_turns(run, "new", messages)
    for _ in range(moves):
        run.round_trip()
    run.declare(ack="new 2")
    run.declare(ending="finished", ack="new 2" if named else None)
    behind = {id for id, reason in run.left_out().items() if reason == "left_behind"}
    assert behind == ({"old 1", "old 2"} if run.travel == "archive" else set())


def test_an_old_agents_receipt_does_not_bring_its_line_back(run):
    chat(run, "first", TASK, USES_TOOL)
    run.round_trip()
    for name in "old", "new":
        two_turns(run, name, result(name))
        read(run, f"{name} 2")
    run.declare(ending="finished", ack="new 2")
    assert run.left_out() == {"old 1": "left_behind", "old 2": "left_behind"}


@pytest.mark.parametrize("acked", ["first", "side"])
def test_an_old_ack_or_a_side_calls_says_nothing_against_what_follows(run, acked):
    chat(run, "first", TASK)
    run.declare(ack="first")
    run.round_trip()
    if acked == "side":
        chat(run, "side", [user("Give it a title.")])
        run.declare(ack="side")
    two_turns(
        run, "own", [*TASK, assistant("first"), user("Go on."), assistant("Its own words."), user("Go on.")]
    )
    run.declare(ending="finished")
    assert run.left_out() == {}


@pytest.mark.parametrize("ending", ["after an ack", "on another thread", "on its own edit", "on that reply"])
def test_an_edited_reply_after_a_load_is_no_strangers_if_nothing_else_went_on_from_it(run, ending):
    chat(run, "first", TASK)
    chat(run, "sub", [user("Search.")])
    run.round_trip()
    messages = [user("Search."), assistant("sub"), user("Go on.")]
    chat(run, "edited", messages)
    two_turns(run, "rest", [*messages, assistant("With an edit."), user("Go on.")])
    last = {"after an ack": None, "on that reply": "edited"}.get(ending, "last")
    if ending == "after an ack":
        run.declare(ack="edited")
    elif ending == "on another thread":
        chat(run, "last", [*TASK, assistant("first"), user("It is found.")])
    elif ending == "on its own edit":
        chat(run, "last", [*messages, assistant("Another edit."), user("Go on.")])
        chat(run, "rest 3", [*messages, assistant("A third."), user("Go on.")])
    run.declare(ending="finished", ack=last)
    behind = {id for id, reason in run.left_out().items() if reason == "left_behind"}
    expected = {"on its own edit": {"rest 3"}, "on that reply": {"rest 1", "rest 2"}}.get(ending, set())
    assert behind == (expected if run.travel == "archive" else set())


REPORT = "The bug is in parser.py, where a quote is never closed.\nFix line 12."


@pytest.mark.parametrize(
    "shown_by",
    [
        "its report",
        "its report in a wrapper",
        "its report a turn later",
        "its instructions",
        "its URL",
        "an earlier fork",
        pytest.param("nothing", marks=pytest.mark.xfail(strict=True, reason="An old agent sends the same.")),
    ],
)
def test_a_restored_agents_fork_with_a_result_of_its_own_stays(run, shown_by):
    chat(run, "first", TASK, USES_TOOL)
    start = []
    if shown_by == "an earlier fork":
        chat(run, "earlier fork", result("You are the fork."))
        chat(run, "second", result("Nothing."), USES_TOOL)
        start = result("Nothing.")
    run.round_trip()

    def answered(text):
        return [*start, *result(text)[bool(start) :]]

    timeline = run.run.timeline if shown_by == "its URL" else None
    fork = answered("You are the fork.") + [user("Find the bug.")] * (shown_by == "its instructions")
    chat(run, "fork 1", fork, timeline=timeline)
    chat(
        run,
        "fork 2",
        [*fork, assistant("fork 1"), user("Go on.")],
        "Done." if shown_by == "its report" else REPORT,
    )
    main = answered(
        {"its report": "Done.", "its report in a wrapper": json.dumps({"result": REPORT})}.get(
            shown_by, "Started."
        )
    )
    chat(run, "main 1", main, timeline=timeline)
    told = f"<notice>{REPORT}</notice>" if shown_by == "its report a turn later" else "Go on."
    chat(run, "main 2", [*main, assistant("main 1"), user(told)])
    run.declare(ending="finished", ack="main 2")
    assert run.left_out() == {}


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("idle_copy", [False, True])
def test_so_does_any_fork_if_every_earlier_agent_was_past_that_tool_call(run, idle_copy):
    chat(run, "first", TASK, USES_TOOL)
    scope = run.seal()
    chat(run, "discarded", result("old"))
    for _ in range(1 + idle_copy):
        run.restore(scope)
    for name in "other", "main":
        chat(run, name, result(name))
    run.declare(ending="finished", ack="main")
    assert run.left_out() == ({"other": "left_behind"} if idle_copy else {})


@pytest.mark.parametrize("change", ["prunes", "has a clock"])
@pytest.mark.parametrize("moves_again", [False, True])
def test_an_old_agent_whose_harness_prunes_is_not_trained_on(run, change, moves_again):
    def changed(messages):
        return [user("(omitted)" if change == "prunes" else f"It is {next(CLOCK)}."), *messages[1:]]

    chat(run, "first", TASK, USES_TOOL)
    run.round_trip()
    chat(run, "prunes otherwise", [user("Another task."), *result("new")[1:]])
    chat(run, "sums up", [*changed(result("(omitted)")), user("Sum up.")])
    for name in "old", "new":
        chat(run, f"{name} 1", changed(result(name)))
        chat(run, f"{name} 2", changed([*result("(omitted)"), assistant(f"{name} 1"), user("Go on.")]))
    if moves_again and run.travel != "archive":
        run.round_trip()
    run.declare(ending="finished", ack="new 2")
    assert run.left_out() == {"old 1": "left_behind", "old 2": "left_behind"}


@pytest.mark.xfail(strict=True, reason="A restored agent that makes a side call sends the very same.")
def test_an_old_agent_whose_observations_are_user_turns_is_not_trained_on(run):
    chat(run, "first", TASK)
    run.round_trip()
    for name in "old", "new":
        chat(run, name, [*TASK, assistant("first"), user(f"Output of the {name} sandbox.")])
    run.declare(ending="finished", ack="new")
    assert run.left_out() == {"old": "left_behind"}

"""Loops that slide a window, prune or drop reasoning, whose replies recur or end alike, across restores."""

from contextlib import nullcontext
from itertools import count
from random import Random

import pytest

from rollbook.core import commands, limits
from rollbook.core.call import TAKEN, Stamp
from rollbook.core.request import CallRequest
from rollbook.core.shard.state import rollout
from rollbook.wire.chat import ChatRequest
from tests.core.test_evidence import Run, run
from tests.core.test_quotes import FIRST, TurnedAway, chat, serve, tokens
from tests.core.test_receipts import read
from tests.habits.parrot import system
from tests.wire.samples import assistant, call, generation, user

__all__ = ["run"]

BODIES = {
    "end alike": lambda n: [*range(40, 46), 10 * n, *range(10, 30), 2],
    "differ": lambda n: [*range(100 * n, 100 * n + 20), 2],
    "are short": lambda n: [10 * n, 5, 6, 2],
}
NUMBERS = count(1000)


class Loop:
    """It sends messages, or else ids with these `bodies`, whose reasoning it drops."""

    def __init__(self, run, bodies=None, *, window=99, prunes=False, opener=(), turns=()):
        self.run, self.bodies, self.window, self.prunes, self.opener = run, bodies, window, prunes, opener
        self.turns = list(turns)

    def copy(self):
        return Loop(**vars(self))

    def turn(self, id, reply, *, read=True):
        seen = next(NUMBERS)
        past = [(0 if self.prunes else each, said) for each, said in self.turns[-self.window :]]
        self.turns += [(seen, reply)] * read
        if not self.bodies:
            turns = [turn for each, said in past for turn in (user(f"Room {each}."), assistant(said))]
            return chat(self.run, id, [system("Play."), *turns, user(f"Room {seen}.")], reply)
        body = BODIES[self.bodies]
        prompt = [id for each, said in past for id in (*self.asked(each), *body(ord(said)))]
        thought = [next(NUMBERS) for _ in range(seen % 7)]
        prompt = [*FIRST, *prompt, *self.asked(seen), *self.opener]
        return tokens(self.run, id, prompt, [*thought, 99, *body(ord(reply))])

    @staticmethod
    def asked(seen):
        return [1, 3, *range(50, 66), seen, 7, 7, 2, 1, 4]


def play(loop, replies):
    """The reply in capitals is never read. A restore follows it, or the last one."""
    for at, reply in enumerate(replies):
        loop.turn(f"c{at}", reply.lower(), read=reply.islower())
        if reply.isupper() or at == len(replies) - 1:
            loop.run.round_trip()
    loop.turn("rerun", replies[-1].lower())
    loop.turn("last", "z")
    return loop.run.left_out()


def unread(replies):
    return {f"c{at}": "left_behind" for at, reply in enumerate(replies) if reply.isupper()}


@pytest.mark.parametrize("replies", ["aB", "abcD", "abcd", "aaA", "aaa", "abbBBB", "abaBab"])
@pytest.mark.parametrize("opener", [(), (8, 9)])
@pytest.mark.parametrize("prunes", [False, True])
@pytest.mark.parametrize("bodies", BODIES)
def test_ids_with_no_reasoning_lose_just_the_unread_replies(bodies, prunes, opener, replies):
    assert play(Loop(Run("ledger"), bodies, prunes=prunes, opener=opener), replies) == unread(replies)


@pytest.mark.parametrize("replies", ["aaaa", "abaa", "abcC", "abbB", "aaaAA", "bbAbab"])
@pytest.mark.parametrize("window", [1, 2, 3])
@pytest.mark.parametrize("bodies", [None, "end alike"])
def test_so_does_a_window_whose_replies_recur(run, bodies, window, replies):
    assert play(Loop(run, bodies, window=window), replies) == unread(replies)


@pytest.mark.parametrize("replies", ["aa", "aA", "aaa", "abcC", "abbB"])
@pytest.mark.parametrize("window", [1, 2])
def test_and_one_whose_observations_end_alike_too(monkeypatch, window, replies):
    asked = Loop.asked
    monkeypatch.setattr(Loop, "asked", staticmethod(lambda seen: [*asked(seen), *range(300, 340), 2, 1, 4]))
    assert play(Loop(Run("ledger"), "differ", window=window), replies) == unread(replies)


@pytest.mark.parametrize("bodies", [None, "end alike"])
@pytest.mark.parametrize(
    "agent",
    ["lacks it", pytest.param("read it", marks=pytest.mark.xfail(strict=True, reason="Both send the same."))],
)
def test_a_window_of_one_repeated_reply_and_no_results_has_its_last_just_if_it_was_read(bodies, agent):
    loop = Loop(Run("ledger"), bodies, window=2, prunes=True)
    for at in range(3):
        loop.turn(f"c{at}", "a", read=at < 2 or agent == "read it")
    loop.run.round_trip()
    loop.turn("next", "b")
    assert ("c2" in loop.run.left_out()) == (agent == "lacks it")


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("changes", [{"prunes": True}, {"window": 1}, {"window": 2, "prunes": True}])
@pytest.mark.parametrize("bodies", [None, "end alike"])
@pytest.mark.parametrize("lost", ["c", "a"], ids=["a new reply", "one that it has had before"])
def test_an_old_agent_that_is_past_the_checkpoint_is_not_trained_on(run, lost, bodies, changes):
    old = Loop(run, bodies, **changes)
    for reply in "ab":
        old.turn(reply, reply)
    scope, new = run.seal(), old.copy()
    old.turn("discarded", lost)
    run.restore(scope)
    if not bodies and lost == "c" and "window" not in changes:
        with pytest.raises(TurnedAway, match="discarded_history"):
            old.turn("old", "d")
        return
    assert old.turn("old", "d").link == "unresolved"
    new.turn("new", "e")
    run.declare(ending="finished", ack="new")
    assert run.left_out() == {"old": "left_behind"}


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
def test_pruned_ids_that_have_a_whole_discarded_reply_are_turned_away(run):
    first, second = [*range(70, 80), *BODIES["end alike"](1)], [*range(80, 90), *BODIES["end alike"](2)]
    tokens(run, "a", FIRST, first)
    scope = run.seal()
    tokens(run, "b", [*FIRST, *first, 50], second)
    run.restore(scope)
    with pytest.raises(TurnedAway, match="discarded_history"):
        tokens(run, "old", [*FIRST, *first, 0, *second, 51], [1])
    assert tokens(run, "new", [*FIRST, *first, 52], [1]).id == "a"


def test_a_changed_history_that_has_an_owed_reply_is_turned_away(run, monkeypatch):
    loop = Loop(run, prunes=True)
    loop.turn("a", "a")
    with monkeypatch.context() as patch:
        patch.setattr("tests.core.test_quotes.Stamp", lambda epoch: Stamp(epoch, held=True))
        loop.turn("held", "b")
    run.round_trip()
    with pytest.raises(TurnedAway, match="discarded_history"):
        loop.turn("old", "c")


@pytest.mark.parametrize("bodies", [None, *BODIES])
@pytest.mark.parametrize("changes", [{}, {"prunes": True}, {"window": 1}])
def test_a_restored_agent_that_gets_the_discarded_replies_again_loses_none(bodies, changes):
    old = Loop(run := Run("ledger"), bodies, **changes)
    old.turn("a", "a")
    scope, new = run.seal(), old.copy()
    for reply in "bc":
        old.turn(f"old {reply}", reply)
    run.restore(scope)
    for reply in "bcd":
        new.turn(reply, reply)
    run.declare(ending="finished", ack="d")
    assert run.left_out() == {}


@pytest.mark.parametrize("kind", ["messages", "ids"])
@pytest.mark.parametrize("window", [True, False], ids=["a window", "an old agent"])
def test_a_discarded_history_is_served_only_if_this_timeline_had_one_that_ends_so(kind, window):
    def ask(id, turns, reply):
        if kind == "messages":
            return chat(run, id, [(user, assistant)[at % 2](turn) for at, turn in enumerate(turns)], reply)
        return tokens(run, id, [*"$".join([*turns, "model:"]).encode()], [*f"{reply}$".encode()])

    scope, start = (run := Run("ledger")).seal(), "You are at the start."
    ask("discarded", [start], "up")
    run.restore(scope)
    ask("a", [start], "left")
    ask("b", [start, "model:left" if kind == "ids" else "left", start if window else "You hit a wall."], "up")
    with nullcontext() if window else pytest.raises(TurnedAway):
        assert ask("c", [start, "model:up" if kind == "ids" else "up", "On."], "right").link == "unresolved"
        run.declare(ending="finished", ack="c")
        assert not run.left_out()


@pytest.mark.parametrize("bodies", [None, "differ"])
def test_a_worked_example_that_ends_like_a_discarded_run_is_served_and_trained_on(bodies):
    scope, example = (run := Run("ledger")).seal(), [(1, "e"), (2, "t"), (3, "s")]
    old = Loop(run, bodies, turns=example)
    for reply in "dts":
        old.turn(f"old {reply}", reply)
    run.restore(scope)
    main, side = Loop(run, bodies, turns=example), Loop(run, bodies, turns=example)
    for loop, id in (main, "a"), (side, "b"), (main, "c"), (main, "d"):
        loop.turn(id, id)
    run.declare(ending="finished", ack="d")
    assert not run.left_out()


def test_so_is_a_trimmed_reply_that_equals_a_discarded_one():
    scope = (run := Run("ledger")).seal()
    chat(run, "discarded", [user("q")], "pytest")
    run.restore(scope)
    chat(run, "redone", [user("q")], "pytest\n")
    assert chat(run, "next", [user("q"), assistant("pytest"), user("1 failed")]).detail == "reply_edited"


def test_and_one_that_was_cut_to_equal_it_under_a_clock():
    scope = (run := Run("ledger")).seal()
    chat(run, "discarded", [system("10:01"), user("q")], "look")
    run.restore(scope)
    chat(run, "title", [user("Give it a title.")], "take")
    chat(run, "redone", [system("10:07"), user("q")], "look, and I see a key")
    history = [user("q"), assistant("look"), user("A table.")]
    chat(run, "next", [system("10:08"), *history], "take, and I have it")
    chat(run, "last", [system("10:09"), *history, assistant("take"), user("Taken.")])
    run.declare(ending="finished", ack="last")
    assert not run.left_out()


@pytest.mark.xfail(strict=True, raises=TurnedAway, reason="An old agent sends the very same.")
def test_and_one_that_was_cut_to_equal_it_in_a_history_with_no_other_change():
    scope = (run := Run("ledger")).seal()
    chat(run, "discarded", [user("q")], "look")
    run.restore(scope)
    chat(run, "redone", [user("q")], "look, and I see a key")
    assert chat(run, "next", [user("q"), assistant("look"), user("A table.")]).link == "unresolved"


@pytest.mark.parametrize("whose", ["unread", "discarded"])
def test_an_observation_that_ends_like_a_short_reply_costs_no_link(whose):
    def ask(id, text, reply):
        return tokens(run, id, [*f"{text}$<model>".encode()], [*f"{reply}$".encode()])

    run, start = Run("ledger"), "Roll.$<model>I roll.$<user>"
    ask("first", "Roll.", "I roll.")
    ask("unread", f"{start}2", "4" if whose == "unread" else "Again.")
    scope = run.seal()
    ask("discarded", f"{start}3", "4" if whose == "discarded" else "9")
    run.restore(scope)
    assert ask("again", f"{start}4", "1").id == "first"
    assert run.left_out() == {"unread": "left_behind"}


def said(run, kind, id, turns, reply):
    if kind == "messages":
        return chat(run, id, [(user, assistant)[at % 2](turn) for at, turn in enumerate(turns)], reply)
    text = "".join(f"<{('user', 'model')[at % 2]}>{turn}$" for at, turn in enumerate(turns))
    return tokens(run, id, [*f"{text}<model>".encode()], [*f"{reply}$".encode()])


@pytest.mark.parametrize("kind", ["messages", "ids"])
def test_a_whole_discarded_history_is_turned_away_though_its_last_turns_recur(kind):
    def go(name, replies):
        turns = ["Fix it."]
        for at, reply in enumerate(replies):
            said(run, kind, f"{name} {at}", turns, reply)
            turns += [reply, "The file was saved."]
        return turns

    scope = (run := Run("ledger")).seal()
    old = go("old", ["edit a", "pytest"])
    run.restore(scope)
    go("new", ["cat b", "edit b", "pytest"])
    with pytest.raises(TurnedAway):
        said(run, kind, "stale", old, "rm")


@pytest.mark.parametrize("other", ["<a>walk right through</a>", "<a>open the red door</a>"])
def test_a_cut_reply_of_ids_is_not_taken_for_one_that_it_resembles(other):
    run, turns = Run("ledger"), ["Go.", "<a>open the red door</a>"]
    said(run, "ids", "cut", turns[:1], f"{turns[1]} Observation: made up")
    said(run, "ids", "unread", [*turns, "It opened at 10:01."], "<a>walk right through</a>")
    scope = run.seal()
    said(run, "ids", "discarded", [*turns, "It opened at 10:02."], other)
    run.restore(scope)
    said(run, "ids", "again", [*turns, "It opened at 10:07."], "Look.")
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize("thought", ["", "Hmm, let me think. "])
def test_but_a_window_that_keeps_the_task_has_its_last_reply_there(thought):
    run, turns = Run("ledger"), []
    for id in "first", "second", "unread", "again":
        if id == "again":
            run.round_trip()
        said(run, "ids", id, ["Go.", *turns], f"{thought}I take the {id} step on the long way.")
        turns = [turns[0] if id == "unread" else f"I take the {id} step on the long way.", f"Room of {id}."]
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.xfail(strict=True, reason="All that is left of the cut reply ends like the unread one.")
def test_a_cut_reply_of_ids_under_a_clock_brings_back_no_unread_one():
    run, turns = Run("ledger"), ["Do step 1 now", "Result 1"]
    said(run, "ids", "first", ["It is 10:00."], turns[0])
    said(run, "ids", "unread", ["It is 10:01.", *turns], "Do step 2 now")
    run.round_trip()
    said(run, "ids", "again", ["It is 10:07.", turns[0], "Result 2"], "Do step 3 now Observation: made up")
    said(run, "ids", "next", ["It is 10:08.", turns[0], "Result 2", "Do step 3 now", "Result 3"], "Done.")
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.xfail(strict=True, reason="The last reply that is found is the one before it.")
def test_nor_does_it_cost_the_cut_one_its_place():
    run = Run("ledger")
    said(run, "ids", "first", ["It is 10:00."], "Do step 1 now")
    said(run, "ids", "cut", ["It is 10:01.", "Do step 1 now", "Result 1"], "Wait. Observation: made up")
    run.round_trip()
    said(run, "ids", "next", ["It is 10:07.", "Do step 1 now", "Result 1", "Wait.", "Result 2"], "Done.")
    assert not run.left_out()


def framed(run, id, turns, reply, opener=()):
    """Each role's header ends in the same two ids. A turn that starts with `>` is the model's."""
    ids = [id for turn in turns for id in (1, 5 if turn[0] == ">" else 4, 2, 3, *turn.encode(), 0)]
    return tokens(run, id, [*ids, 1, 5, 2, 3, *opener], [*reply.encode(), 0])


def test_a_turn_that_a_restored_agent_adds_does_not_pass_for_a_cut_reply():
    run, turns = Run("ledger"), ["Fix it.", ">I list the folder.", "It has a parser and its tests."]
    framed(run, "first", ["It is 10:00.", turns[0]], turns[1])
    framed(run, "unread", ["It is 10:01.", *turns], ">I read the parser.")
    run.round_trip()
    framed(run, "again", ["It is 10:07.", *turns, "You were interrupted."], ">Done.")
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize("opener", [[], [7, 8]])
def test_nor_does_it_where_no_header_names_the_model(opener):
    def ask(id, minute, turns, reply):
        ids = [
            id for turn in turns for id in ([*turn.encode(), 0] if turn[0] == ">" else [4, *turn.encode(), 5])
        ]
        tokens(run, id, [minute, *ids, *opener], [*reply.encode(), 0])

    run, turns = Run("ledger"), ["Fix it.", ">I list the folder.", "It has a parser and its tests."]
    ask("first", 200, turns[:1], turns[1])
    ask("unread", 201, turns, ">I read the parser.")
    run.round_trip()
    ask("again", 207, [*turns, "You were interrupted."], ">Done.")
    assert run.left_out() == {"unread": "left_behind"}


def test_nor_for_a_reply_behind_an_opener():
    run, turns = Run("ledger"), ["Fix it.", ">I list the folder.", "It has a parser and its tests."]
    framed(run, "first", turns[:1], f"Hmm.{turns[1]}", [7])
    framed(run, "unread", turns, "Hmm.>I read the parser.", [7])
    run.round_trip()
    framed(run, "again", [*turns, "You were interrupted."], ">Done.", [7])
    assert run.left_out() == {"unread": "left_behind"}


def test_nor_for_a_first_reply_under_a_clock():
    run, task = Run("ledger"), "Fix the failing test in the parser."
    framed(run, "unread", ["It is 10:01.", task], ">I read the parser.")
    run.round_trip()
    framed(run, "again", ["It is 10:07.", task, "You were interrupted."], ">Done.")
    assert run.left_out() == {"unread": "left_behind"}


def test_nor_does_a_turn_that_the_harness_wrote_behind_the_same_reminder():
    run, reminder = Run("ledger"), " Answer with just one action."
    turns = ["Fix it.", "I edit the parser.", f"It is saved.{reminder}", "Running the linter."]
    said(run, "ids", "first", turns[:1], turns[1])
    said(run, "ids", "unread", [*turns, f"It passed in 3 s.{reminder}"], "I run the tests.")
    run.round_trip()
    said(run, "ids", "again", [*turns, f"It passed in 4 s.{reminder}"], "Done.")
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize("result", ["It passed.", "It failed.", "It failed, for many reasons. " * 4])
def test_a_turn_that_the_harness_wrote_costs_a_second_call_no_link(result):
    run, turns = Run("ledger"), ["Fix it.", "I edit the parser.", "It is saved.", "Running the linter."]
    said(run, "ids", "first", turns[:1], turns[1])
    assert said(run, "ids", "one", [*turns, "It passed."], "I run the tests.").id == "first"
    assert said(run, "ids", "another", [*turns, result], "Done.").id == "first"


def test_a_window_of_ids_whose_result_recurs_loses_no_short_reply():
    run, start, door = Run("ledger"), ["Play.", "I am ready to play."], "A door is near."
    said(run, "ids", "first", [*start, "Go."], "Hmm, where to?\nI look for a way.")
    said(run, "ids", "second", [*start, "Go.", "I look for a way.", door], "Hmm, who is in?\nI knock twice!")
    said(run, "ids", "read", [*start, door, "I knock twice!", door], "Hmm, nobody.\nup")
    run.round_trip()
    said(run, "ids", "next", [*start, door, "up", "A wall."], "Done.")
    assert not run.left_out()


def test_a_cut_reply_of_ids_behind_a_pruned_result_is_verified_to_no_ancestor():
    run, start = Run("ledger"), ["Go.", "Open the door."]
    said(run, "ids", "first", start[:1], start[1])
    said(run, "ids", "cut", [*start, "It opens."], "Walk in. Observation: made up")
    assert said(run, "ids", "next", [*start, "(omitted)", "Walk in.", "A hall."], "Look.").id is None
    assert said(run, "ids", "fork", [*start, "It is stuck."], "Push.").id == "first"


def test_nor_is_one_behind_a_header_of_one_id():
    run, start = Run("ledger"), [*FIRST, 3, 20, 21, 2]
    tokens(run, "first", [*FIRST, 3], [20, 21, 2])
    tokens(run, "cut", [*start, 50, 3], [30, 31, 32, 33, 2])
    assert tokens(run, "next", [*start, 0, 3, 30, 31, 2, 51, 3], [1]).id is None


@pytest.mark.parametrize("before", [[], ["Start.", "down"]], ids=["only it", "an earlier call too"])
def test_a_reply_that_is_cut_to_equal_an_unread_one_is_not_taken_for_it(run, before):
    turns = [*before, "Go.", "down", "A door."]
    if before:
        said(run, "messages", "earlier", before[:1], "down")
    said(run, "messages", "cut", turns[:-2], "down Observation: made up")
    said(run, "messages", "unread", turns, "down")
    run.round_trip()
    said(run, "messages", "again", [*turns[:-1], "A wall."], "up")
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize(
    "agent",
    [pytest.param("lacks it", marks=pytest.mark.xfail(strict=True, reason="Both send the same.")), "read it"],
)
def test_nor_is_it_if_the_turn_before_it_is_pruned(agent):
    """One that read the last reply sends this too, if its window has just one."""
    run, turns = Run("ledger"), ["(omitted)", "down"]
    said(run, "messages", "cut", ["Go."], "down Observation: made up")
    said(run, "messages", "last", [*turns, "A door."], "down")
    run.round_trip()
    said(run, "messages", "again", [*turns, "A wall."], "up")
    assert run.left_out() == ({"last": "left_behind"} if agent == "lacks it" else {})


@pytest.mark.parametrize("first", ["down", "down Observation: made up"])
def test_nor_for_an_earlier_one_whose_next_call_was_read(run, first):
    said(run, "messages", "first", ["Go."], first)
    said(run, "messages", "read", ["Go.", "down", "A door."], "down Observation: a key")
    run.round_trip()
    said(run, "messages", "next", ["A door.", "down", "A wall."], "up")
    assert not run.left_out()


@pytest.mark.parametrize(
    "sender",
    ["old", pytest.param("side", marks=pytest.mark.xfail(strict=True, reason="Both send the same."))],
)
def test_a_side_thread_whose_window_recurs_with_its_results_is_not_taken_for_an_old_agent(sender):
    def ask(id, turns, reply):
        said(run, "messages", id, ["For example:", "up", *turns], reply)

    run = Run("ledger")
    ask("main", ["Lead."], "right")
    ask("side", ["Help."], "left")
    ask("read", ["Help.", "left", "A door."], "down")
    scope = run.seal()
    ask("discarded", ["Lead.", "right", "A hall."], "up")
    ask("discarded too", ["A hall.", "up", "A door."], "down")
    run.restore(scope)
    ask("main again", ["Lead.", "right", "A key."], "take")
    ask("again", ["A door.", "down", "A wall."], "left")
    ask("last", ["A key.", "take", "Taken."], "Done.")
    run.declare(ending="finished", ack="last")
    assert run.left_out() == ({"again": "left_behind"} if sender == "old" else {})


@pytest.mark.parametrize("length", [2, 6])
def test_a_short_reply_behind_another_header_is_found_too(length):
    run, white, black, moves = Run("ledger"), [8, 9], [7, 9], [[*range(n, n + length)] for n in (20, 40)]
    tokens(run, "a", [*FIRST, *white], moves[0])
    start = [*FIRST, *white, *moves[0]]
    tokens(run, "b", [*start, 60, *black], moves[1])
    assert tokens(run, "c", [*start, 0, *black, *moves[1], 61, *white], [1]).link == "unresolved"


def test_a_second_prompt_with_a_cut_reply_is_not_taken_for_another_first_one():
    run, nudge = Run("ledger"), " What is your next move?"
    said(run, "ids", "first", [f"Find the key.{nudge}"], "Open it. Observation: made up")
    run.round_trip()
    said(run, "ids", "second", ["Find the key.", "Open it.", f"It opens, and creaks.{nudge}"], "Go in.")
    assert not run.left_out()


def test_an_old_agent_is_turned_away_though_its_copy_has_come_further():
    old = Loop(run := Run("ledger"), prunes=True)
    old.turn("a", "a")
    scope, new = run.seal(), old.copy()
    old.turn("discarded", "b")
    run.restore(scope)
    for reply in "cd":
        new.turn(reply, reply)
    with pytest.raises(TurnedAway):
        old.turn("old", "e")


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("bodies", [None, "differ"])
def test_one_that_speaks_before_its_copy_goes_on_is_left_behind(run, bodies):
    old = Loop(run, bodies, prunes=True)
    old.turn("a", "a")
    scope, new = run.seal(), old.copy()
    old.turn("discarded", "b")
    run.restore(scope)
    new.turn("c", "c")
    for reply in "ef":
        old.turn(f"old {reply}", reply)
    new.turn("d", "d")
    run.declare(ending="finished", ack="d")
    assert run.left_out() == {"old e": "left_behind", "old f": "left_behind"}


@pytest.mark.xfail(strict=True, reason="No call gave the reply as it is quoted, or its copy's gave it too.")
@pytest.mark.parametrize("discarded, own", [("look, and I see a key", "take"), ("look", "look")])
def test_so_is_one_whose_discarded_reply_is_cut_or_equals_its_copys(run, discarded, own):
    chat(run, "a", [system("10:00"), user("q")])
    scope, saved = run.seal(), [user("q"), assistant("a"), user("A room.")]
    chat(run, "discarded", [system("10:01"), *saved], discarded)
    run.restore(scope)
    chat(run, "redone", [system("10:07"), *saved], own)
    chat(run, "old", [system("10:08"), *saved, assistant("look"), user("A table.")])
    chat(run, "last", [system("10:09"), *saved, assistant(own), user("A door.")])
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"old": "left_behind"}


def test_a_side_thread_that_cut_its_own_reply_to_a_discarded_one_stays():
    scope, asked = (run := Run("ledger")).seal(), user("q")
    chat(run, "discarded", [system("Help. 10:01"), asked], "look")
    run.restore(scope)
    chat(run, "main", [system("Lead. 10:06"), asked], "take")
    chat(run, "side", [system("Help. 10:07"), asked], "look, and I see a key")
    chat(run, "side again", [system("Help. 10:08"), asked, assistant("look"), user("A table.")])
    chat(run, "last", [system("Lead. 10:09"), asked, assistant("take"), user("Taken.")])
    run.declare(ending="finished", ack="last")
    assert not run.left_out()


def test_an_example_that_equals_a_discarded_reply_is_served(run):
    chat(run, "a", [user("q")])
    scope = run.seal()
    chat(run, "discarded", [user("Is it done?")], "Yes.")
    run.restore(scope)
    assert (
        chat(run, "side", [user("Is water wet?"), assistant("Yes."), user("Is fire?")]).link == "unresolved"
    )


@pytest.mark.parametrize("length", [1, 2, 3])
def test_pruned_ids_with_very_short_replies_are_verified_to_no_ancestor(run, length):
    past = []
    for n in range(8):
        if n == 7:
            run.round_trip()
        reply = [n + 20, 5, 2][:length]
        link = tokens(run, f"c{n}", [*FIRST, *past, n + 50 if n else 0, 4], reply)
        assert link.id == ("c0" if n == 1 else None)
        past += [0, 4, *reply]
    assert not run.left_out()


@pytest.mark.parametrize("listed", [4096, 0])
@pytest.mark.parametrize("searched", [4096, 10])
def test_nor_are_those_that_go_on_from_the_first_of_many_samples(monkeypatch, listed, searched):
    monkeypatch.setattr(limits, "TOKEN_PARENTS", listed)
    monkeypatch.setattr(limits, "THREAD_CALLS", searched)
    tokens(run := Run("ledger"), "a", FIRST, start := BODIES["differ"](1))
    for n in range(2, 50):
        tokens(run, f"sample {n}", [*FIRST, *start, 50], BODIES["differ"](n))
    assert tokens(run, "next", [*FIRST, *start, 0, *BODIES["differ"](2), 51], [1]).link == "unresolved"
    assert tokens(run, "fork", [*FIRST, *start, 52], [1]).id == ("a" if searched > 50 else None)


def test_a_much_longer_first_prompt_of_ids_leaves_the_first_behind_too(run):
    tokens(run, "unread", [*FIRST, 3, 7, 7, 7, 7], [*range(30)])
    run.round_trip()
    tokens(run, "rerun", [*FIRST, 4, *range(200, 240), 7, 7, 7, 7], [1])
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize("prefill, left_out", [("Okay,", ["unread"]), ("Hmm, the bug", [])])
def test_so_does_another_prefill_unless_it_begins_like_the_reply(run, prefill, left_out):
    chat(run, "a", [user("q")])
    history = [user("q"), assistant("a"), user("output")]
    chat(run, "unread", history, " the cause is", prefill="Hmm,")
    run.round_trip()
    chat(run, "rerun", history, prefill=prefill)
    assert list(run.left_out()) == left_out


def test_a_replay_counts_though_the_next_request_overtakes_its_acknowledgement(run):
    request = ChatRequest({"messages": [user("q")]})
    for id in "read", "rival":
        mark = request.mark(generation(assistant(id)))
        serve(run, id, request.fingerprint, mark, key=id.encode())
    read(run, "rival")
    run.round_trip()
    run.ask(commands.Arrive("again", CallRequest("r", request.fingerprint, b"read"), run.epoch))
    run.ask(commands.Record("r", "again", None, Stamp(run.epoch)))
    chat(run, "next", [user("(omitted)"), assistant("read"), user("Go on.")])
    run.settle("again", TAKEN)
    assert run.book.branch("r").calls["read"].superseded_in(None) is None


def shell(id, command):
    return assistant(None, call(id, "run", f'{{"command": "{command}"}}'))


@pytest.mark.parametrize(
    "echoed, parent",
    [
        (shell("x", "ls"), "a"),
        (shell("x", "cd /repo && ls"), "a"),
        (shell("y", "ls"), "twin"),
        (shell("z", "ls"), "twin"),
        (shell("x", "pwd"), None),
        (shell("x", "cd /etc && ls"), None),
    ],
)
def test_a_command_that_lost_its_cd_is_linked_by_its_id(run, echoed, parent):
    chat(run, "a", [user("q")], shell("x", "cd /repo && ls"))
    chat(run, "twin", [user("q")], shell("y", "ls"))
    run.round_trip()
    result = {"role": "tool", "tool_call_id": echoed["tool_calls"][0]["id"], "content": "ok"}
    assert chat(run, "next", [user("q"), echoed, result]).id == parent


@pytest.mark.parametrize("indexed", [False, True])
@pytest.mark.parametrize("seed", range(40))
def test_ids_get_the_same_links_in_a_rollout_too_long_to_be_listed(monkeypatch, seed, indexed):
    def links():
        random, run, found, known = Random(seed), Run("ledger"), [], [([n], []) for n in range(3)]
        scope = run.seal()
        for n in range(40):
            prompt, reply = random.choice(known[-random.choice([1, 4, 99]) :])
            reply = random.choice([reply] * 4 + [reply[1:], reply[:-1], []])
            prompt = [*prompt, *reply, *random.choice([[], [5], [6], [5, 6]])]
            if random.random() < 0.15:
                prompt[random.randrange(len(prompt))] = 0
            reply = random.choice([[], [5], [5, 6], [*range(n, n + 14)], [n, *range(14)]])
            try:
                link = tokens(run, f"c{n}", prompt, reply, key=bytes([n + 1]))
                found.append((link.link, link.id, link.reason))
                known.append((prompt, reply))
            except TurnedAway as refusal:
                found.append(str(refusal))
            except AssertionError:
                return found  # It is the repeat of a restored call.
            if random.random() < 0.1:
                scope = run.seal() if random.random() < 0.5 else run.restore(scope) or scope
        return found

    listed = links()
    monkeypatch.setattr(limits, "TOKEN_PARENTS", 0)
    monkeypatch.setattr(rollout, "SCANNED_CALLS", 0 if indexed else 64)
    assert links() == listed


@pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
@pytest.mark.parametrize("twist", ["a second restore", "a redraw", "an unread reply", "the end"])
@pytest.mark.parametrize("form", ["{}", "THOUGHT:\n{}", "a tool call"])
def test_an_old_agent_with_a_clock_is_left_behind_whatever_its_copy_meets(run, twist, form):
    def says(text, id="renamed"):
        return shell(id, text) if form == "a tool call" else assistant(form.format(text))

    chat(run, "a", [system("10:00"), user("q")])
    saved = [user("q"), assistant("a"), user("A room.")]
    if twist == "an unread reply":
        chat(run, "unread", [system("10:01"), *saved[:2], user("A hall.")], says("jump", "1"))
    scope = run.seal()
    chat(run, "discarded", [system("10:02"), *saved], says("look", "2"))
    run.restore(scope)
    if twist == "a redraw":
        chat(run, "dropped", [system("10:06"), *saved], says("wait", "3"))
    chat(run, last := "redone", [system("10:07"), *saved], says("take", "4"))
    chat(run, "old", [system("10:08"), *saved, says("look"), user("A table.")])
    if twist != "the end":
        chat(run, last := "last", [system("10:09"), *saved, says("take"), user("A door.")])
    if twist == "a second restore":
        run.round_trip()
    run.declare(ending="finished", ack=last)
    assert run.left_out().get("old") == "left_behind"


@pytest.mark.parametrize(
    "start", ["Here is what I think as", "Well:\nI have looked at every wall and door, and I now go on as"]
)
def test_so_is_one_whose_window_leaves_only_the_reply_to_know_it_by(start):
    def ask(id, *turns):
        chat(run, id, [*turns, user("Your move?")], f"{start} {id}.")

    run = Run("ledger")
    ask("a", user("Go."))
    scope, saved = run.seal(), [user("Go."), assistant(f"{start} a."), user("A room.")]
    ask("discarded", *saved)
    run.restore(scope)
    ask("old", user("A room."), assistant(f"{start} discarded."), user("A table."))
    ask("last", *saved)
    run.declare(ending="finished", ack="last")
    assert run.left_out() == {"old": "left_behind"}


@pytest.mark.parametrize(
    "sender",
    [pytest.param("old", marks=pytest.mark.xfail(strict=True, reason="Both send the same.")), "side call"],
)
def test_a_reply_of_a_few_words_is_an_old_agents_just_if_it_is_no_example(sender):
    run, nudge = Run("ledger"), user("Your move?")
    chat(run, "a", [user("Go."), nudge], "Up.")
    scope, saved = run.seal(), [user("Go."), assistant("Up."), user("A room."), nudge]
    chat(run, "discarded", saved, "Down.")
    run.restore(scope)
    chat(run, "doubtful", [user("A room."), assistant("Down."), user("A table."), nudge], "Left.")
    chat(run, "last", saved, "Right.")
    run.declare(ending="finished", ack="last")
    assert ("doubtful" in run.left_out()) == (sender == "old")


@pytest.mark.parametrize("thought", ["", "Hmm, let me think about it. "])
def test_a_short_reply_of_ids_is_found_after_many_calls_of_another_thread(thought):
    run, window, helper = Run("ledger"), ["You are in a long hall.", "open door"], []
    said(run, "ids", "first", ["Go."], "go north")
    said(run, "ids", "read", ["(dropped)", "go north", window[0]], thought + window[1])
    for n in range(20):
        said(run, "ids", f"helper {n}", [*helper, f"Place {n}."], reply := f"It looked at place {n}, twice.")
        helper += [f"Place {n}.", reply]
    said(run, "ids", "unread", [*window, "A lamp."], "take lamp")
    run.round_trip()
    said(run, "ids", "again", [*window, "A note."], "read note")
    assert run.left_out() == {"unread": "left_behind"}

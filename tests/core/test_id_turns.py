"""Whose turn follows a call's prompt of token ids, in the shapes that chat templates have."""

from typing import NamedTuple

import pytest

from tests.core.test_evidence import Run
from tests.core.test_quotes import tokens
from tests.core.test_recurring_ids import words

START, END, LINE, USER, MODEL, THINK, THOUGHT = range(1, 8)


class Template(NamedTuple):
    """The ids before and after each role's text. A turn that starts with `>` is the model's."""

    user: tuple[list[int], list[int]]
    model: tuple[list[int], list[int]]
    opener: tuple[int, ...] = ()

    def ask(self, run, id, turns, reply):
        prompt = []
        for turn in turns:
            before, after = self.model if turn[0] == ">" else self.user
            prompt += [*before, *words(turn.lstrip(">")), *after]
        thought = [*words(f"Hmm, {id}"), THOUGHT] * bool(self.opener)
        return tokens(run, id, [*prompt, *self.model[0], *self.opener], [*thought, *words(reply), END])


CHATML = Template(([START, USER, LINE], [END, LINE]), ([START, MODEL, LINE], [END, LINE]))
TEMPLATES = {
    "ChatML": CHATML,
    "ChatML with <think>": CHATML._replace(opener=(THINK,)),
    "ChatML with <think> and a line": CHATML._replace(opener=(THINK, LINE)),
    "Llama": Template(([START, USER, 8, 9], [END]), ([START, MODEL, 8, 9], [END])),
    "DeepSeek": Template(([USER], []), ([MODEL], [END]), (THINK, LINE)),
    "Mistral": Template(([USER], [MODEL]), ([], [END])),
}
TASK = "Fix the failing test in the parser, and say what you have changed in it and why."
HISTORY = [TASK, ">I list the folder.", "It has a parser and its tests."]
NOTE = "You were interrupted. Please go on with the task."


def restored_after(template, turns, reply):
    run = Run("ledger")
    if len(turns) > 1:
        template.ask(run, "first", turns[:1], turns[1][1:])
    template.ask(run, "last", turns, reply)
    run.round_trip()
    return run


@pytest.mark.parametrize("turns", [HISTORY[:1], HISTORY], ids=["the first reply", "a later one"])
@pytest.mark.parametrize("name", TEMPLATES)
def test_an_added_turn_does_not_pass_for_the_unread_reply(name, turns):
    run = restored_after(TEMPLATES[name], turns, "I read the code.")
    TEMPLATES[name].ask(run, "again", [*turns, NOTE], "Done.")
    assert run.left_out() == {"last": "left_behind"}


@pytest.mark.parametrize("name", ["ChatML with <think>", "DeepSeek", "Mistral"])
def test_nor_do_two(name):
    run = restored_after(TEMPLATES[name], HISTORY, "I read the code.")
    TEMPLATES[name].ask(run, "again", [*HISTORY, "The sandbox was restarted.", NOTE], "Done.")
    assert run.left_out() == {"last": "left_behind"}


@pytest.mark.xfail(strict=True, reason="No past turn shows which id is the model's role.")
def test_nor_do_two_after_a_first_reply():
    run = restored_after(CHATML, [TASK], "I read the code.")
    CHATML.ask(run, "again", [TASK, "The sandbox was restarted.", NOTE], "Done.")
    assert run.left_out() == {"last": "left_behind"}


@pytest.mark.parametrize("name", ["DeepSeek", "Mistral"])
def test_nor_does_a_note_at_the_end_of_the_last_turn(name):
    run = restored_after(TEMPLATES[name], HISTORY, "I read the code.")
    TEMPLATES[name].ask(run, "again", [*HISTORY[:2], f"{HISTORY[2]} {NOTE}"], "Done.")
    assert run.left_out() == {"last": "left_behind"}


@pytest.mark.parametrize("result", ["ok", "It has three functions, and one of them is wrong."])
@pytest.mark.parametrize("reply", ["Look", "Fix it now Observation: made up"], ids=["short", "cut"])
@pytest.mark.parametrize("turns", [HISTORY[:1], HISTORY], ids=["the first reply", "a later one"])
@pytest.mark.parametrize("name", TEMPLATES)
def test_a_reply_that_was_read_stays_though_its_end_is_not_found(name, turns, reply, result):
    run = restored_after(TEMPLATES[name], turns, reply)
    TEMPLATES[name].ask(run, "next", [*turns, f">{reply.split(' Observation')[0]}", result, NOTE], "Done.")
    assert not run.left_out()


@pytest.mark.parametrize("opener", [(), (THINK,)])
@pytest.mark.parametrize("reply", ["I go", "I go to the north door"])
def test_so_does_one_that_lost_its_end_token_and_begins_like_the_example(reply, opener):
    react = Template((words("Observation: "), []), ([LINE, *words("Thought:")], []), opener)
    run, turns = Run("ledger"), ["A wall.", ">I turn.", "Now find the way out of the maze."]
    react.ask(run, "read", turns, reply)
    run.round_trip()
    react.ask(run, "next", [*turns, f">{reply}", "A hall with many doors."], "Done.")
    assert not run.left_out()


@pytest.mark.parametrize("reminder", ["", " Answer with just one action."])
@pytest.mark.parametrize("name", ["ChatML", "Llama", "Mistral"])
def test_a_cut_reply_behind_a_pruned_result_is_verified_to_no_ancestor(name, reminder):
    ask, run, start = TEMPLATES[name].ask, Run("ledger"), [f"Go.{reminder}", ">Open the door."]
    ask(run, "first", start[:1], start[1][1:])
    ask(run, "cut", [*start, f"It opens.{reminder}"], "Walk in. Observation: made up")
    assert ask(run, "next", [*start, "(omitted)", ">Walk in.", f"A hall.{reminder}"], "Look.").id is None
    assert ask(run, "fork", [*start, f"It is stuck.{reminder}", f"Push.{reminder}"], "No.").id == "first"


@pytest.mark.parametrize(
    "rest",
    [
        pytest.param("a cut reply", marks=pytest.mark.xfail(strict=True, reason="Both send the same.")),
        "output",
    ],
)
def test_nor_is_one_that_has_lost_its_end_token_too(rest):
    run, start = Run("ledger"), [*words(TASK), LINE, *words("Open the door."), END]
    tokens(run, "first", [*words(TASK), LINE], [*words("Open the door."), END])
    tokens(run, "cut", [*start, *words("It opens."), LINE], [*words("Walk in. Observation: made up"), END])
    prompt = [*start, *words("(omitted)"), LINE, *words("Walk in. A hall."), LINE]
    assert tokens(run, "next", prompt, [END]).id == ("first" if rest == "output" else None)


@pytest.mark.parametrize(
    "lines",
    [1, pytest.param(999, marks=pytest.mark.xfail(strict=True, reason="No digest goes so far back."))],
)
@pytest.mark.parametrize("name", ["ChatML", "Llama", "Mistral"])
def test_a_restored_agent_keeps_its_link_past_a_turn_that_the_harness_wrote(name, lines):
    turns = [*HISTORY, ">Now I run the linter on all of the files that I changed."]
    run = restored_after(TEMPLATES[name], [*turns, "It passed." * lines], "I run the tests.")
    assert TEMPLATES[name].ask(run, "again", [*turns, "It failed. " * 10], "Done.").id == "first"
    assert run.left_out() == {"last": "left_behind"}


def test_but_not_past_a_cut_reply_that_follows_it():
    turns = [*HISTORY, ">Now I run the linter on all of the files that I changed."]
    run = restored_after(CHATML, [*turns, "It passed. " * 10], "Walk in. Observation: made up")
    assert CHATML.ask(run, "next", [*turns, "(omitted)", ">Walk in.", "A hall."], "Done.").id is None


def test_a_result_that_has_the_end_of_a_stop_string_costs_no_link():
    run, start = Run("ledger"), words("Find it. <search>doors</search>")
    tokens(run, "first", words("Find it. "), words("<search>doors</search>"), stop="</search>")
    tokens(run, "unread", [*start, *words("<a>two</a> ")], words("<search>keys</search>"), stop="</search>")
    run.round_trip()
    assert tokens(run, "again", [*start, *words("<a>none</a> ")], [END]).id == "first"

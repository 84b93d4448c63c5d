"""Loops of token ids whose replies recur, where little else tells one call from another."""

import re
from contextlib import suppress
from hashlib import sha256
from zlib import crc32

import pytest
from msgspec.structs import replace

from rollbook.core.lineage import Gist
from rollbook.wire import rows
from rollbook.wire.fingerprints import token_lineage
from tests.core.test_evidence import Run
from tests.core.test_quotes import TurnedAway, tokens

LOOK, TEST, LIST = "Let me look at the file.", "Let me run the tests again.", "I should list the folder."
NUDGE = "What is your next move?"


def words(text):
    return [200 + crc32(word.encode()) % 100_000 for word in re.findall(r" ?[A-Za-z]+|.", text)]


class Loop:
    """It ends each prompt with these `closing` turns, which it does not keep."""

    def __init__(self, *closing, window=99):
        self.run, self.closing, self.window, self.turns, self.count = Run("ledger"), closing, window, [], 0

    def turn(self, id, reply, *, read=True):
        self.count += 1
        seen = ("user", f"Result {self.count} came")
        past = [turn for pair in self.turns[-self.window :] for turn in pair]
        turns = [("system", "Play."), *past, seen, *(("user", text) for text in self.closing)]
        prompt = [id for role, text in turns for id in (1, *words(role), 10, *words(text), 36, 10)]
        tokens(self.run, id, [*prompt, 1, *words("assistant"), 10], [*words(reply), 36])
        self.turns += [(seen, ("assistant", reply))] * read


def earlier_mark(generation, mark=token_lineage.mark):
    """As earlier releases made it."""
    digest = sha256(rows.ids_text(generation.token_ids)).digest()[: Gist.BYTES]
    return replace(mark(generation), all_ids=digest, sketch=b"", stem=b"", asked=b"", asked_sketch=b"")


def is_open(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, reason=reason))


@pytest.mark.parametrize("closing", [(), is_open((NUDGE,), "No call's last turn is in a later prompt.")])
def test_an_old_agent_with_a_closing_turn_brings_back_no_unread_reply_that_equals_its_own(closing):
    loop = Loop(*closing)
    for at, reply in enumerate([LIST, LOOK, TEST, TEST]):
        loop.turn(f"c{at}", reply)
    loop.turn("unread", LIST, read=False)
    scope, saved = loop.run.seal(), list(loop.turns)
    loop.turn("discarded", LIST)
    loop.run.restore(scope)
    old, loop.turns = loop.turns, saved
    loop.turn("restored", LOOK)
    loop.turns = old
    with suppress(TurnedAway):
        loop.turn("old", TEST)
    loop.run.declare(ending="finished", ack="restored")
    assert loop.run.left_out().get("unread") == "left_behind"


@pytest.mark.parametrize("closing", [(), is_open((NUDGE,), "No call's last turn is in a later prompt.")])
def test_a_closing_turn_that_is_not_kept_costs_a_window_no_reply(closing):
    loop = Loop(*closing, window=1)
    for id in "first", "second":
        loop.turn(id, "left")
    loop.run.round_trip()
    loop.turn("restored", "down")
    assert not loop.run.left_out()


@pytest.mark.parametrize("upgraded", [False, is_open(True, "Earlier calls do not say what they answered.")])
def test_a_window_from_before_an_upgrade_brings_back_no_unread_reply(monkeypatch, upgraded):
    loop = Loop(window=1)
    with monkeypatch.context() as patch:
        if upgraded:
            patch.setattr(token_lineage, "mark", earlier_mark)
        for id in "first", "second":
            loop.turn(id, LOOK)
        loop.turn("unread", LIST, read=False)
    loop.run.round_trip()
    for at, reply in enumerate([LIST, LIST, LOOK]):
        loop.turn(f"restored {at}", reply)
    assert loop.run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize("size", [7, is_open(3, "The end of such a prompt reaches into the dropped reply.")])
def test_a_window_with_short_results_loses_no_reply(size):
    def result(n):
        return [2, *range(1000 * n, 1000 * n + size), 36, 3]

    run, reply = Run("ledger"), list(b"go north$")
    tokens(run, "first", result(1), reply)
    tokens(run, "read", result(1) + reply + result(2), reply)
    run.round_trip()
    tokens(run, "last", result(2) + reply + result(3), list(b"Done.$"))
    run.declare(ending="finished", ack="last")
    assert not run.left_out()

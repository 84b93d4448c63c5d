"""A history whose start is remembered gives the same chat request as one that is translated whole."""

import json

import pytest

from rollbook.wire.dialects import translated
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from rollbook.wire.fingerprints.transcript import Bookmarks, Place
from tests.wire import corpus, long_histories
from tests.wire.samples import understood, user

KINDS = [(Messages, long_histories.messages, "messages"), (Responses, long_histories.responses, "input")]
HISTORY = list(long_histories.rounds(1, 20, 3000))


@pytest.fixture
def resumed(monkeypatch):
    """How many messages were translated, for each request that went on from a remembered start."""
    counts, real = [], translated._Rest.after_known

    def after_known(self, head, messages):
        joined = real(self, head, messages)
        counts.append(len(messages))
        return joined

    monkeypatch.setattr(translated._Rest, "after_known", after_known)
    return counts


def same_either_way(kind, body, place):
    text = body if isinstance(body, bytes) else json.dumps(body).encode()
    outcome = corpus.outcome(kind, text, place, False)
    assert outcome == corpus.outcome(kind, text, None, False)
    return outcome


def test_random_histories(monkeypatch, resumed):
    monkeypatch.setattr(translated, "_LEAST_BYTES", 0)
    for seed in range(600):
        place = Place(Bookmarks(), "r")
        for kind, text in corpus.requests(seed):
            same_either_way(kind, text, place)
    assert len(resumed) > 200


@pytest.mark.parametrize(("kind", "spell", "_"), KINDS)
def test_an_agent_pays_only_for_its_last_turns(kind, spell, _, resumed):
    place = Place(Bookmarks(), "r")
    for count in range(10, 21):
        body = spell(HISTORY[:count], long_histories.tools(2))
        same_either_way(kind, body, place)
        assert understood(kind, body, place=place)[1].marks == understood(kind, body)[1].marks != ()
    assert len(resumed) == 21 and max(resumed) <= 12


@pytest.mark.parametrize(("kind", "spell", "key"), KINDS)
@pytest.mark.parametrize(
    "item",
    [
        {"role": "nobody"},
        user("Instead."),
        user([{"type": "tool_result", "tool_use_id": "x", "content": "Late."}]),
        {"type": "function_call_output", "call_id": "x", "output": "Late."},
        {"type": "additional_tools", "tools": [{"type": "function", "name": "more"}]},
        {"role": "system", "content": "For now.", "clear_at": "next_user_message"},
        {"role": "assistant", "content": "\ud83d"},
    ],
)
def test_a_history_that_changes_anywhere(kind, spell, key, item):
    body, place = spell(HISTORY[:10], []), Place(Bookmarks(), "r")
    items = body[key]
    for at in 1, *range(len(items) - 14, len(items) + 1):
        same_either_way(kind, body, place)
        for _ in range(2):
            same_either_way(kind, body | {key: [*items[:at], item, *items[at:], user("On.")]}, place)

"""A conversation is the same whether or not its start was seen before."""

import json
import random

import pytest

from rollbook.engines.forms import last_turns
from rollbook.engines.forms.engine_tokens import Conversation
from rollbook.wire.parsing.jsontext import dumps
from tests.wire.samples import assistant, call, result, user

IMAGE = {"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}
SYSTEM = {"role": "system", "content": "Be brief."}
TURNS = [user("a"), user("é" * 300), assistant("b"), assistant(None, call("c")), result("c", "d"), SYSTEM]
SETTINGS = [{}, {}, {"max_tokens": 5}, {"metadata": {"messages": [1]}}, {"logit_bias": {"1": -float("inf")}}]


def views(conversation, whole):
    yield conversation.needs_engine, conversation.completion_body(b"1,", {})
    conversation.rewrite(lambda message: message | {"name": "new"}, whole=False)
    yield conversation.since_reply(), conversation.new_kinds(), conversation.inputs(whole=False)
    yield conversation.size(whole=False), conversation.stand_in().everything()
    yield whole(conversation)
    yield conversation.since_reply(), conversation.everything()


@pytest.mark.parametrize(
    "whole",
    [
        Conversation.everything,
        Conversation.to_render,
        lambda each: each.size(whole=True),
        lambda each: each.inputs(whole=True),
        lambda each: each.opening().everything(),
        lambda each: each.stand_in(whole=True).everything(),
        lambda each: each.rewrite(lambda message: message | {"name": "all"}, whole=True),
    ],
)
def test_a_history_reads_alike_after_any_earlier_request(whole):
    rng, seen = random.Random(0), None
    for _ in range(60):
        messages = [rng.choice(TURNS), assistant("first")]
        for _ in range(8):
            messages += rng.choices([*TURNS * 9, IMAGE, SYSTEM | {"tools": [{}]}], k=rng.randrange(4))
            if rng.random() < 0.2:
                messages[0] = rng.choice([*TURNS, IMAGE])
            text = json.dumps(rng.choice(SETTINGS) | {"messages": messages}).encode()
            after = Conversation(text, seen)
            assert [*views(after, whole)] == [*views(Conversation(text), whole)]
            assert Conversation(text, seen).to_render()["messages"] == messages
            seen = after.seen


def test_a_continuation_decodes_only_its_last_turns():
    first, new = [SYSTEM, user("a")], [assistant("b"), user("c")]
    seen = last_turns.read(dumps({"messages": first}), None).seen
    assert last_turns.read(dumps({"seed": 1, "messages": first + new}), seen).messages == new

"""Each span says how its reply ended and how it was sampled."""

import json

import pytest

from rollbook.core.errors import ApiError
from rollbook.core.worker.samples import Medium, Origin
from rollbook.wire import rows
from rollbook.wire.chat import history_in
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.completions import Completions
from rollbook.wire.parsing.jsontext import dumps
from tests.wire.samples import generation, understood, user
from tests.wire.support import record

IMAGE = {"type": "image_url", "image_url": {"url": "x"}}
FORMAT_1 = bytes.fromhex(
    "0128b52ffd60e000940800b6123929a0254907ff3f6a5715a24a10e26db376cbb21029c96e76136225d93b6902a30bb3d35a"
    "ad3948f55f182e002c002e008980f4a2a84c4814a2b9d846945b27ffb271e39962b95176fd080c077c726bc4d930d9bf33c7"
    "af4c96b903a0b110cf193ff08bdb9d03ef8b1b920a6254a3d0771007be355b37fdb873b2f6039f6bf90e02cf52418c25a3ab"
    "1807a899620c1d7fc033325195d42ee902f049364a4ebfebaaced5309b0c8d964e79a0d8dfd3f189ba13a0f1249ec4134c73"
    "b18d2cd4db3f81df009e75c32c37ed9778beb4a2b98ed765281959985265f05babe973c3ae9505bfb7060f003905d87e97a8"
    "1d455e10af65f9b1d94e3323b866857b2cd3dccd3983e0c1645fa05a1994a6c222d30c590100223a357d7d00c40c01000000"
    "0200000003000000c4080400000005000000c408000080be000080be9000c0"
)


def origin(generated=None, messages=None, **fields):
    return rows.delta_of(record(generated or generation(), None, messages, **fields)[1]).origin


def test_sampling_has_every_setting_that_the_engine_got_and_no_bookkeeping():
    settings = {"temperature": 0, "top_k": 5, "a_new_sampler": [1], "stop": ["\ud83d"]}
    made = generation()._replace(added=b'{"max_tokens":9}', restarts=2)
    found = origin(made, **settings, top_p=None, user="me", logprobs=True, stream=True, model="lora")
    assert json.loads(found.sampling) == settings | {"stop": ["\ufffd"], "max_tokens": 9}
    assert found == Origin("stop", "lora", found.sampling, media=(), restarts=2, turns=1)


def test_a_request_that_names_no_model_has_the_one_that_answered():
    assert origin(model=None).model == "m"


def test_only_parts_that_are_not_text_are_media():
    text = {"type": "text", "text": json.dumps(IMAGE)}
    assert origin(messages=[user([text, {"type": "thinking", "thinking": "Hm."}])]).media == ()
    assert origin(messages=[user([text, IMAGE])]).media == (Medium(0, dumps(IMAGE)),)


def test_a_row_of_the_first_format_has_all_but_its_restarts():
    delta = rows.delta_of(FORMAT_1)
    assert delta.origin == Origin("length", "m", b'{"temperature":0.5}', (Medium(0, dumps(IMAGE)),), None, 1)
    assert rows.tokens_of(FORMAT_1, None) == ([1, 2, 3], [4, 5], [-0.25, -0.25])


ODD_FIELDS = [
    {"rollbook_after_turn": "1"},
    {"rollbook_instructions": 1},
    {"messages": False},
    {"messages": ""},
]


@pytest.mark.parametrize("odd", ODD_FIELDS)
def test_a_call_of_ids_stores_none_of_the_workers_own_fields(odd):
    _, call = understood(Completions, {"prompt": [1, 2, 3], "seed": 1} | odd)
    assert json.loads(rows.request_of(call.row(b"{}", generation(), None)[1])) == {"seed": 1}


@pytest.mark.parametrize("odd", ODD_FIELDS)
def test_a_call_of_ids_that_was_stored_with_them_is_read(odd):
    row = rows.pack(dumps({"seed": 1} | odd), b"{}", generation(), None)[1]
    assert rows.delta_of(row).origin.following(Origin(turns=1)) == Origin(None, None, b'{"seed":1}', (), 0, 1)
    with pytest.raises(ApiError, match="token ids"):
        history_in([row])


def hiding(depth):
    hidden = b'[{"a]\\"":' * (depth // 2) + b"1" + b"}]" * (depth // 2)
    tool = b'{"function":{"name":"f"},"x":%b,"x":1}' % hidden
    return b'{"messages":[{"role":"user","content":"Hi"}],"tools":[%b],"seed":1}' % tool


def test_a_repeated_key_hides_no_nesting_from_the_limit():
    understood(Chat, hiding(100))
    with pytest.raises(ApiError, match="nested too deeply"):
        understood(Chat, hiding(200))


def test_a_row_that_was_stored_with_hidden_nesting_is_read():
    row = rows.pack(hiding(100_000), dumps(generation().completion), generation(), None)[1]
    assert rows.delta_of(row).origin.sampling == b'{"seed":1}'
    assert [message["content"] for message in history_in([row])] == ["Hi", "Hello."]

"""`previous_response_id` stands for the very history that its call had."""

import json

import pytest
from msgspec import msgpack

from rollbook.wire.dialects.responses import Responses
from rollbook.wire.parsing.jsontext import dumps
from tests.wire.samples import assistant, call, generation, request, result, understood, user


def recorded(messages, made, basis=None, **fields):
    chat = request(messages, **fields)
    return chat.history_digest(made), *chat.row(dumps(chat.reply("id", made)), made, basis)


def going_on(*line):
    return understood(Responses, {"input": "Go on.", "previous_response_id": "id"}, line)[1]


@pytest.mark.parametrize("ids", [("b", "a"), (None, None)])
def test_results_stay_in_the_order_that_they_had(ids):
    results = [
        {key: value for key, value in result(id, str(at)).items() if value} for at, id in enumerate(ids)
    ]
    messages = [user("Hi"), assistant(None, call("a"), call("b")), *results]
    history_digest, _, row = recorded(messages, generation())
    chat = going_on(row)
    assert (
        json.loads(chat.for_engine)["messages"][:4] == messages
        and chat.fingerprint.quote.chain == history_digest.chain
    )


@pytest.mark.parametrize("prefill", ["", "So: "])
@pytest.mark.parametrize("put_back", ["", "</run>"])
def test_a_stop_string_is_there_if_it_was_put_back(prefill, put_back):
    first = [user("Hi"), *[assistant(prefill)] * bool(prefill)]
    stopped = generation(assistant("<run>ls"), stop_reason="</run>")
    _, basis, parent = recorded(first, stopped, continue_final_message=bool(prefill))
    history_digest, _, row = recorded(
        [user("Hi"), assistant(f"{prefill}<run>ls{put_back}"), user("ok")], generation(), basis
    )
    chat = going_on(parent, row)
    assert json.loads(chat.for_engine)["messages"][len(first)]["content"] == f"<run>ls{put_back}"
    assert chat.fingerprint.quote.chain == history_digest.chain


def test_a_stop_string_is_put_back_after_a_parent_that_an_earlier_release_recorded():
    _, basis, parent = recorded([user("Hi")], generation(assistant("<run>ls"), stop_reason="</run>"))
    assert basis[0] == 3
    earlier = b"\x02" + msgpack.encode(msgpack.decode(basis[1:])[:2])
    _, _, row = recorded([user("Hi"), assistant("<run>ls</run>"), user("ok")], generation(), earlier)
    assert json.loads(going_on(parent, row).for_engine)["messages"][1]["content"] == "<run>ls</run>"

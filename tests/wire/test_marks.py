"""Marks come off a request's ids and nothing else, however it is read."""

import json

import pytest

from rollbook.core.errors import ApiError
from rollbook.core.request import ToolMark
from rollbook.wire import marks, rows
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.fingerprints.transcript import Bookmarks, Place
from tests.wire.samples import assistant, call, generation, result, understood, user


def marked(number, *ids):
    message = assistant("", *map(call, ids))
    marks.add({"id": f"chatcmpl-{number:016x}-1-2-3", "choices": [{"message": message}]})
    return [each["id"] for each in message["tool_calls"]]


def turns(*replies, text="é done"):
    messages = [user("Go.")]
    for ids in replies:
        messages += assistant("", *map(call, ids)), *(result(id, text) for id in ids)
    return messages


def read(messages, place=None, **options):
    return understood(Chat, json.dumps({"messages": messages}, **options).encode(), place=place)[1]


def sent(chat):
    return json.loads(chat.for_engine)["messages"]


@pytest.mark.parametrize("options", [{}, {"ensure_ascii": False}, {"indent": 1}])
@pytest.mark.parametrize("id", ["call_0123456789", "functions.run:0", 'é"\\\n R is for ré'])
@pytest.mark.parametrize("opening", [[], [{"role": "system", "content": "x-anthropic-billing-header: a=b;"}]])
def test_the_engine_the_chain_and_the_row_get_the_ids_as_generated(id, options, opening):
    place = Place(Bookmarks(), "r")
    bare = [[f"{id}{turn}{part}" for part in "ab"] for turn in range(12)]
    for count in range(1, 13):
        history = opening + turns(*(marked(number, *ids) for number, ids in enumerate(bare[:count])))
        plain = read(turns(*bare[:count]))
        for chat in read(history, place, **options), read(history, **options):
            row = json.loads(rows.request_of(chat.row(b"{}", generation(), None)[1]))
            assert sent(chat) == row["messages"] == turns(*bare[:count])
            assert chat.fingerprint.quote == plain.fingerprint.quote
            assert chat.marks == tuple(ToolMark(f"{number:09x}") for number in range(count))[-8:]


def test_ids_before_the_bookmark_are_not_read_again(monkeypatch):
    place, replies = Place(Bookmarks(), "r"), [marked(n, f"call_00000{n}") for n in range(5)]
    read(turns(*replies[:4]), place)
    seen, find = [], marks.Taken.find
    monkeypatch.setattr(marks.Taken, "find", lambda taken, id: seen.append(id) or find(taken, id))
    read(turns(*replies), place)
    assert seen == replies[4] * 2


def test_a_history_with_no_new_reply_is_unmarked_too():
    place, history = Place(Bookmarks(), "r"), turns(marked(1, "call_000001"))
    read(history, place)
    assert sent(read([*history, user("More.")], place)) == [*turns(["call_000001"]), user("More.")]


@pytest.mark.parametrize("odd", ["", "\ud83d"], ids=["scanned", "parsed"])
def test_an_id_pasted_into_text_or_arguments_keeps_its_mark(odd):
    [id] = marked(1, "call_000001")

    def history(own):
        pasted = {"id": id, "tool_call_id": id, "tool_calls": [{"id": id}]}
        calls = call(own, arguments=pasted), call("b", arguments=json.dumps(pasted))
        return [user(id), assistant(id, *calls), result(own, json.dumps(pasted))]

    assert sent(read([user(odd), *history(id)]))[1:] == history("call_000001")
    assert read([user(odd), *history("a")]).marks == ()


def test_a_mark_is_found_inside_an_id_and_behind_escapes():
    [id] = marked(1, "call_000001")
    text = json.dumps({"messages": turns([f"toolu_{id}|fc_R2"])})
    for body in text, text.replace("R", "\\u0052"):
        chat = understood(Chat, body.encode())[1]
        assert (sent(chat), chat.marks) == (turns(["toolu_call_000001|fc_R2"]), (ToolMark("000000001"),))


def test_a_changed_mark_is_no_mark():
    [id] = marked(1, "call_000001")
    for at in range(len(id) - marks.SIZE, len(id)):
        history = turns([id[:at] + "ab"[id[at] == "a"] + id[at + 1 :]])
        assert (sent(chat := read(history)), chat.marks) == (history, ())


@pytest.mark.parametrize("id", [None, "", {"id": "x"}, ["x"]])
def test_an_id_that_is_no_text_passes_where_nothing_reads_it(id):
    history = [user("Go.") | {"tool_call_id": id, "tool_calls": [{"id": id}]}]
    assert sent(read(history)) == history


def test_only_the_last_tool_call_of_a_reply_is_marked_as_last():
    ids = marked(1, *(f"call_00000{n}" for n in range(10)))
    assert read(turns(ids[:-1])).marks == (ToolMark("000000001", last=False),)
    assert read(turns(ids[::-1])).marks == (ToolMark("000000001", last=True),)


def test_no_mark_takes_an_id_past_a_length_that_clients_check():
    left = [size for size in range(70) if marked(1, "a" * size) == ["a" * size]]
    assert left == [*range(10), *range(31, 41), *range(55, 65)]


def test_requests_that_go_on_from_two_equal_replies_are_not_repeats():
    one, other = (read(turns(marked(number, "functions.run:0"))).fingerprint for number in (1, 2))
    assert one.quote == other.quote
    assert one.request != other.request


def test_ids_with_more_would_be_marks_than_a_worker_has_time_for_are_refused():
    with pytest.raises(ApiError) as caught:
        read(turns([f"{'R' * 250}{n}" for n in range(1000)]), Place(Bookmarks(), "r"))
    assert caught.value.status == 413

"""A worker's bookmarks save work, and change nothing that comes of a request."""

import json
import random
from hashlib import sha256

import pytest

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.relay.pieces import digest_of
from rollbook.server.calls.pieces import Pieces
from rollbook.server.http.intake import Intake
from rollbook.wire import rows
from rollbook.wire.chat import ChatRequest
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from rollbook.wire.fingerprints import transcript
from rollbook.wire.fingerprints.transcript import Bookmarks, Place
from rollbook.wire.parsing import scanning
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.wire import corpus
from tests.wire.samples import assistant, call, generation, result, understood, user

TOOL = {"type": "function", "function": {"name": "run", "parameters": {"properties": {"n": {"default": 1}}}}}
BASIS = ChatRequest({"messages": [user("Hi")]}).row(b"{}", generation(), None)[0]


@pytest.fixture
def place():
    return Place(Bookmarks(), "r")


@pytest.fixture
def turns_read(monkeypatch):
    read, real = [], transcript.turn_of
    monkeypatch.setattr(transcript, "turn_of", lambda message: read.append(message) or real(message))
    return read


def outcome(make):
    try:
        chat = make()
    except ApiError as error:
        return error.status, error.message
    stored = [loads(rows.request_of(chat.row(b"{}", generation(), None)[1]))]
    if chat.fingerprint.quote:
        stored.append(loads(rows.request_of(chat.row(b"{}", generation(), BASIS)[1])))
    return (
        chat.fingerprint,
        chat.history_digest(generation(assistant("", call("z")))),
        loads(chat.for_engine),
        stored,
    )


def test_the_fingerprint_is_the_one_that_ledgers_hold():
    said = assistant("", call("a", arguments='{"x": 1.0}'), reasoning="Hm")
    _, chat = understood(Chat, {"model": "m", "messages": [user("Hi é"), said, result("a", "ok")]})
    assert chat.fingerprint.request.hex().startswith("97de476af1f4e719b95691e72e127b88")
    assert chat.fingerprint.steps.hex() == "540754b7a975df8cc10961057d5e91745faa5fd4"


def test_a_generated_corpus_is_read_as_release_0_2_0_read_it():
    taken = "".join(line for line in corpus.lines(range(150), released=True) if " 200 " in line)
    assert sha256(taken.encode()).hexdigest()[:16] == "1de5ce46d644afaf"


def test_the_scanner_changes_no_result_and_no_error(monkeypatch):
    scanned = list(corpus.lines(range(200, 300)))
    monkeypatch.setattr(scanning.ListField, "start", lambda *_: int("no list"))
    assert scanned == list(corpus.lines(range(200, 300)))


@pytest.mark.parametrize(("kind", "key"), [(Chat, "messages"), (Messages, "messages"), (Responses, "input")])
def test_a_long_text_reaches_the_engine_as_the_client_wrote_it(kind, key):
    written = b'"%b"' % (rb"\u00e9\/ " * 100)
    body = dumps({"model": "m", key: [user("HERE"), user([{"type": "text", "text": "HERE"}])]})
    assert understood(kind, body.replace(b'"HERE"', written))[1].for_engine.count(written) == 2


def in_pieces(pieces, text, size):
    parts = [text[at : at + size] for at in range(0, len(text), size)]
    sent = [len(parts).to_bytes(4), *map(digest_of, parts), *(len(each).to_bytes(4) + each for each in parts)]
    with Intake().seat("r") as seat:
        return pieces.rebuild("r", b"".join(sent), seat)()


@pytest.mark.parametrize("seed", range(60))
def test_a_bookmark_changes_nothing_however_the_history_moves(place, seed):
    rng, pieces, arrives = random.Random(seed), Pieces(Intake(), limits.MIB), random.Random(-seed).random
    billing = {"role": "system", "content": "x-anthropic-billing-header: a=1;" + rng.choice(["", "\nHi"])}
    messages, tools, style = [billing] * (seed % 8 == 0) + [user("Start")], [], {}
    for step in range(60):
        move = rng.random()
        if move < 0.5:
            asked = call(f"c{step}", arguments=rng.choice(['{"n":1}', '{"n":2}']))
            messages += assistant("é", asked, reasoning="Hm"), result(f"c{rng.randint(0, step)}", "ok")
        elif move < 0.7:
            messages.append(rng.choice([user("More"), assistant("Prefill"), user("More")]))
        elif move < 0.76:
            del messages[rng.randint(1, len(messages)) :]
        elif move < 0.84:
            messages[rng.randrange(len(messages))] = user(rng.choice(["Stark", "Mole", "Cut \ud83d"]))
        elif move < 0.9:
            tools = rng.choice([[], [TOOL]])
        elif move < 0.94:
            style = rng.choice([{}, {"separators": (",", ":")}, {"indent": 1}])
        broken = [assistant("x"), rng.choice([7, {"role": 1}])] * (rng.random() < 0.1)
        body = {"model": "m", "messages": messages + broken, "tools": tools, "stream": False}
        text = json.dumps(body, **style).encode()
        if seed >= 40 and arrives() < 0.9:
            place = place._replace(resent=(resent := in_pieces(pieces, text, 7 if arrives() < 0.1 else 50)))
            assert resent.body == text
            text = resent.body
            if arrives() < 0.2:  # It is refused before it is read.
                continue
        assert outcome(lambda: understood(Chat, text, place=place)[1]) == outcome(  # noqa: B023
            lambda: ChatRequest(loads(text))  # noqa: B023
        )


@pytest.mark.parametrize("kind", [Chat, Messages])
def test_only_new_messages_are_read(place, turns_read, kind):
    messages = [user("Hi")]
    for _ in range(5):
        understood(kind, {"model": "m", "messages": messages}, place=place)
        messages += assistant("Yes?"), user("More")
    assert len(turns_read) == 9


def test_a_history_that_came_in_pieces_is_hashed_once(place, monkeypatch):
    hashed, pieces, messages = [], Pieces(Intake(), limits.MIB), [user("Hi" * 99)]
    real = transcript.tags_of
    monkeypatch.setattr(transcript, "tags_of", lambda *given: hashed.append(given[3:]) or real(*given))
    for _ in range(5):
        resent = in_pieces(pieces, dumps({"messages": messages}), 50)
        understood(Chat, resent.body, place=place._replace(resent=resent))
        messages += assistant("Yes?"), user("More")
    assert [bool(known) for (known,) in hashed] == [False, True, True, True, True]


@pytest.mark.parametrize("refused_first", [False, True])
def test_one_changed_byte_anywhere_in_a_resent_history_is_noticed(refused_first):
    first = [user("a" * 120)]
    for at in range(120):
        place, pieces = Place(Bookmarks(), "r"), Pieces(Intake(), limits.MIB)
        edited = [user("a" * at + "b" + "a" * (119 - at)), assistant("Yes?"), user("More")]
        for messages, is_read in (first, True), *[(edited, False)] * refused_first, (edited, True):
            resent = in_pieces(pieces, dumps({"messages": messages}), 50)
            if is_read:
                chat = understood(Chat, resent.body, place=place._replace(resent=resent))[1]
                assert chat.fingerprint == ChatRequest({"messages": messages}).fingerprint


def test_one_changed_byte_in_any_block_of_a_long_history_is_noticed(place):
    for at in [*range(0, 30_000, 997), *range(8150, 8200), *range(29_960, 30_000)]:
        messages = [user("a" * 20_000)]
        for more in [assistant("Yes?"), user("a" * 10_000)], [assistant("So?"), user("More")]:
            understood(Chat, {"messages": messages}, place=place)
            messages += more
        turn, at = (0, at) if at < 20_000 else (2, at - 20_000)
        messages[turn] = user("a" * at + "b" + messages[turn]["content"][at + 1 :])
        chat = understood(Chat, {"messages": messages}, place=place)[1]
        assert chat.fingerprint == ChatRequest({"messages": messages}).fingerprint


def test_limits_count_the_messages_behind_a_bookmark(place, monkeypatch):
    first = [user("Hi") | {"x": [0] * 50}]
    body = {"messages": [*first, assistant("Yes?"), user("More")]}
    values = 1 + 3 + (3 + 50) + 2 + 2
    for limit, most, code in ("VALUES", values, "request_too_complex"), ("TURNS", 3, "too_many_turns"):
        understood(Chat, {"messages": first}, place=place)
        monkeypatch.setattr(limits, limit, most - 1)
        with pytest.raises(ApiError) as caught:
            understood(Chat, body, place=place)
        assert caught.value.code == code
        monkeypatch.setattr(limits, limit, most)
        understood(Chat, body, place=place)


def test_bookmarks_take_bounded_memory(place):
    for number in range(200):
        id = f"{number:030000}"
        body = {"messages": [user("Hi"), assistant("", call(id)), result(id, "ok")]}
        understood(Chat, body, place=place._replace(rollout=str(number)))
    assert 0 < len(place.bookmarks) < 150


@pytest.mark.parametrize("text", [b'"\xff"', b'"\xed\xa0\xbd"', b"1e999", b'"\\ud83d"'])
def test_odd_json_behind_a_bookmark_fares_as_it_does_without(place, text):
    understood(Chat, dumps({"messages": [user("Hi")]}), place=place)
    body = dumps({"messages": [user("Hi"), assistant("Yes?"), user("More") | {"x": "HERE"}]})
    body = body.replace(b'"HERE"', text)
    assert outcome(lambda: understood(Chat, body, place=place)[1]) == outcome(
        lambda: understood(Chat, body)[1]
    )


@pytest.mark.parametrize(
    "shape",
    [
        b'{"metadata":{"messages":KNOWN},"messages":OTHER}',
        b'{"messages":KNOWN,"messages":OTHER}',
        b'{"messages":OTHER,"messages":KNOWN}',
        b'{"x\\"messages":KNOWN,"messages":OTHER}',
        b'{"metadata":{"messages":KNOWN}}',
        b'{"seed":1, "messages" : KNOWN ,"stop":["]"]}',
        b'{"messages":KNOWN',
        b'[{"messages":KNOWN}]',
    ],
)
def test_bookmarked_bytes_count_only_as_the_bodys_own_messages(place, shape):
    understood(Chat, dumps({"messages": [user("Hi")]}), place=place)
    body = shape.replace(b"KNOWN", dumps([user("Hi"), assistant("Yes?"), user("More")]))
    body = body.replace(b"OTHER", dumps([user("Ho"), assistant("No"), user("Less")]))
    assert outcome(lambda: understood(Chat, body, place=place)[1]) == outcome(
        lambda: understood(Chat, body)[1]
    )

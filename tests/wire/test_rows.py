"""Rows give back exactly what the engine sent, and store only what is new."""

import json
import random
from base64 import b64encode

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rollbook.core.errors import ApiError, BrokenInvariant
from rollbook.wire import rows
from rollbook.wire.engine_answer import read_generation
from rollbook.wire.engine_failures import Aborted
from rollbook.wire.parsing.jsontext import dumps
from tests.wire.samples import answer, assistant, generation, user
from tests.wire.support import record

ids = st.lists(st.sampled_from([0, 1, 11, 111, 2**32 - 1]), max_size=24)


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(st.data())
def test_a_chain_of_rows_gives_back_every_token_and_logprob(data):
    basis, parent, seen, line = None, None, [], []
    for _ in range(4):
        prompt = seen[: len(seen) - data.draw(st.integers(0, len(seen)))] + data.draw(ids) or [7]
        tokens = data.draw(ids)
        numbers = st.floats(max_value=0, allow_nan=False, width=data.draw(st.sampled_from([32, 64])))
        logprobs = [data.draw(numbers.filter(lambda value: value != -9999)) for _ in tokens]
        basis, row = record(generation(None, prompt, tokens, logprobs), basis)
        parent, seen = rows.tokens_of(row, parent), prompt + tokens
        assert parent == (prompt, tokens, logprobs)
        assert rows.last_sequence(line := [row, *line]) == rows.ids_text(seen)
        assert json.loads(dumps(parent.logprobs)) == logprobs


@pytest.mark.parametrize("kept", [8050, 8000, 7997], ids=["reply", "prompt", "all but the opener"])
def test_a_child_stores_only_what_differs(kept):
    rng = random.Random(1)
    seen = [rng.randrange(150_000) for _ in range(8050)]
    first = [user(rng.randbytes(20_000).hex())]
    basis, root = record(generation(None, seen[:8000], seen[8000:]), messages=first)
    prompt = [*seen[:kept], 1, 2, 3]
    _, child = record(generation(None, prompt), basis, [*first, assistant("Hello."), user("More")])
    assert len(basis) < 80 and len(child) < 600 and len(root) > 30_000
    assert rows.tokens_of(child, rows.tokens_of(root, None)).prompt_token_ids == prompt
    assert json.loads(rows.request_of(child))["messages"] == [user("More")]
    assert json.loads(rows.request_of(root))["messages"] == first
    for row in root, child:
        assert rows.texts_of(row) == (rows.request_of(row), rows.completion_of(row))
    with pytest.raises(BrokenInvariant):
        rows.tokens_of(child, None)


def test_an_id_that_only_starts_like_the_parents_is_not_shared():
    basis, root = record(generation(None, [5, 1], []))
    _, child = record(generation(None, [5, 12]), basis)
    assert rows.tokens_of(child, rows.tokens_of(root, None)).prompt_token_ids == [5, 12]


def test_the_client_sees_logprobs_and_ids_only_if_it_asked():
    message = assistant('Cut \ud83d, "prompt_token_ids":[9]')
    generated = generation(message, logprobs=[float("-inf"), -0.1])
    _, row = record(generated)
    plain = json.loads(rows.completion_of(row))
    assert json.loads(rows.reply_of(row)) == message
    assert plain["id"] == "call-1" and "prompt_token_ids" not in plain
    assert plain["choices"] == [{"index": 0, "message": message, "logprobs": None, "finish_reason": "stop"}]
    _, row = record(generated, logprobs=True, return_token_ids=True)
    assert json.loads(rows.completion_of(row)) == answer(message, logprobs=[float("-inf"), -0.1]) | {
        "id": "call-1"
    }


def test_other_spellings_of_an_answer():
    sglang = answer(prompt_token_ids=[1, 2, 3], response_token_ids=[4, 5], token_ids=None)
    del sglang["prompt_token_ids"]
    decoy = {"kv_transfer_params": {"prompt_token_ids": [9]}} | answer()
    for text in (json.dumps(sglang), json.dumps(decoy), json.dumps(answer(), indent="\t")):
        assert read_generation(text.encode())[1:4] == (b"1,2,3,", [4, 5], [-0.25, -0.25])


@pytest.mark.parametrize(
    "sent, complaint",
    [
        (answer(token_ids=None), "return_token_ids"),
        (answer() | {"prompt_token_ids": None}, "return_token_ids"),
        (answer(logprobs=[-1]), "2 token ids but 1 logprobs"),
        (answer(logprobs=[-1, None]), "logprobs"),
        (answer(tokens=[2**32]), "2^32"),
        (answer(prompt=[-1]), "2^32"),
        (answer() | {"choices": []}, "one choice"),
    ],
)
def test_an_answer_that_cannot_be_recorded_says_why(sent, complaint):
    with pytest.raises(ApiError) as caught:
        record(read_generation(json.dumps(sent).encode()))
    assert caught.value.status == 502 and complaint in caught.value.message


def test_an_aborted_generation_is_no_reply():
    with pytest.raises(Aborted):
        generation(finish_reason="abort")


def test_a_row_in_a_later_format_is_refused():
    _, row = record(generation())
    with pytest.raises(ValueError, match="newer rollbook"):
        rows.reply_of(b"\x04" + row[1:])


def test_a_child_extends_a_basis_of_the_first_format():
    basis = bytes.fromhex(
        "019293930000c410e3b0c44298fc1c149afbf4c8996fb924930306c41007554f8f9b9f49edf6c13b5a535f88a5"
        "93050ac410c2bb165414e9ebed0e8c14e46c4d3873a0"
    )  # Of the prompt 1, 2, 3 and the reply 4, 5.
    for prompt, shared in ([1, 2, 3, 4, 5, 6], 5), ([1, 2, 3, 9, 5, 6], 3), ([9, 2, 3, 4, 5, 6], 0):
        _, row = record(generation(None, prompt), basis, [user("Hi"), assistant("Hello."), user("On")])
        assert rows.delta_of(row).shared == shared


DECOY = answer(logprobs=[-7, -8])["choices"][0]["logprobs"]


@pytest.mark.parametrize("wanted", [False, True])
@pytest.mark.parametrize(
    "sent",
    [
        answer(logprobs=[-0.5, 0]),
        answer(assistant('Cut \ud83d "logprobs":{"content":[')),
        answer(logprobs=[float("-inf"), -1]),
        {"x": {"logprobs": DECOY}} | answer(),
        answer() | {"x": {"logprobs": DECOY}},
        {"x": {"logprobs": DECOY}} | answer(tokens=[]),
    ],
)
def test_logprobs_are_the_same_whether_or_not_the_answer_has_spaces(sent, wanted):
    def read(text):
        generated = read_generation(text.encode())
        return generated.logprobs, json.loads(rows.completion_of(record(generated, logprobs=wanted)[1]))

    assert read(json.dumps(sent, separators=(",", ":"))) == read(json.dumps(sent))


@pytest.mark.parametrize("count", range(2**14 - 1, 2**14 + 4))
def test_a_prompt_is_checked_to_its_end_wherever_its_pieces_part(count):
    assert rows.tokens_of(record(generation(None, [7] * count))[1], None).prompt_token_ids == [7] * count
    text = dumps(answer(prompt=[7] * count) | {"usage": None})
    for broken in b"7,]", b"7,,7]":
        with pytest.raises(ApiError, match="not all integers"):
            record(read_generation(text.replace(b"7]", broken)))


@pytest.mark.parametrize("decoy", [{}, {"x": {"routed_experts": "AAAA"}}])
def test_megabytes_of_experts_are_the_same_whether_or_not_the_answer_has_spaces(decoy):
    data = random.Random(1).randbytes(2**20)
    sent = decoy | answer() | {"sglext": {"routed_experts": b64encode(data).decode()}}
    compact, spaced = (read_generation(text) for text in (dumps(sent), json.dumps(sent).encode()))
    assert compact.experts.data == data and record(compact) == record(spaced)

"""Another spelling of a history verifies. A changed history never does."""

import copy
import json

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from rollbook.core.errors import ApiError
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.completions import Completions
from rollbook.wire.dialects.generate import Generate
from tests.wire.samples import assistant, call, generation, request, result, understood, user
from tests.wire.strategies import TOOLS, changes, conversations, respelled_value, seeded


def digest_after(messages, **fields):
    """As much of it as a quote has."""
    return replace(request(messages[:-1], **fields).history_digest(generation(messages[-1])), outline=b"")


def quote_of(messages, **fields):
    return request([*messages, user("Go on.")], **fields).fingerprint.quote


def respelled(message, rng):
    def maybe():
        return rng.random() < 0.5

    message = copy.deepcopy(message)
    text = message["content"]
    if maybe():
        cut = rng.randint(0, len(text))
        message["content"] = [
            {"type": "text", "text": text[:cut]},
            {"type": "text", "text": text[cut:], "cache_control": {"type": "ephemeral"}},
        ]
    elif not text:
        message["content"] = rng.choice([None, []])
        if maybe():
            del message["content"]
    if message["role"] == "tool" and maybe():
        message["name"] = "run"
    if message["role"] != "assistant":
        return [respelled_value(message, rng)]
    for index, each in enumerate(message.setdefault("tool_calls", [])):
        each["index"] = index
        function = each["function"]
        if not function["arguments"].startswith("{broken"):
            parsed = respelled_value(json.loads(function["arguments"]), rng)
            written = json.dumps(parsed, indent=rng.choice([None, 2]), ensure_ascii=maybe())
            function["arguments"] = parsed if maybe() else written if parsed else ""
    if maybe():
        message |= {"refusal": None, "annotations": [], "audio": None, "function_call": None, "parsed": None}
    if maybe():
        message["reasoning_content"] = message.pop("reasoning")
    if maybe():
        return [message, assistant(None, *message.pop("tool_calls"))]
    return [respelled_value(message, rng)]


@seeded
@given(conversations(), st.randoms(use_true_random=False))
def test_respelling_verifies(messages, rng):
    echoed = [piece for message in messages for piece in respelled(message, rng)]
    tools = [tool | {"cache_control": {"type": "ephemeral"}} for tool in respelled_value(TOOLS, rng)]
    assert quote_of(echoed, tools=tools) == digest_after(messages, tools=TOOLS)
    assert request(echoed, tools=tools).fingerprint == request(messages, tools=TOOLS).fingerprint


@seeded
@given(conversations())
def test_changing_never_verifies(messages):
    chain, digest = digest_after(messages).chain, request(messages).fingerprint.request
    for changed in changes(messages):
        quote = quote_of(changed)
        assert quote is None or quote.chain != chain, changed
        assert request(changed).fingerprint.request != digest, changed


@pytest.mark.parametrize(
    "one, other",
    [
        ('{"a": 1}', '{"a": "1"}'),
        ('{"a": 1}', '{"a": true}'),
        ('{"a": null}', "{}"),
        ('{"a": -Infinity}', '{"a": null}'),
        ('{"a": [1, 2]}', '{"a": [2, 1]}'),
        ('{"a": 9007199254740993}', '{"a": 9007199254740992}'),
        ('{"a": "\\ud83d"}', '{"a": "\\ud83e"}'),
        ('"x"', "x"),
        ("{a", "{ a"),
        ("9" * 5000, "9" * 5001),
        ("[" * 5000, "[" * 5001),
    ],
    ids=lambda text: text[:24],
)
def test_arguments_that_differ_in_meaning(one, other):
    histories = [[user("Hi"), assistant(None, call("c", arguments=text))] for text in (one, other)]
    assert digest_after(histories[0]) == quote_of(histories[0])
    assert digest_after(histories[0]).chain != quote_of(histories[1]).chain


def test_tools_and_images_are_part_of_the_history():
    def seeing(image):
        return [user([{"type": "image_url", "image_url": image}]), assistant("A cat.")]

    cat = seeing({"url": "data:a"})
    assert quote_of(seeing({"url": "data:a", "detail": "auto"}), tools=[]) == digest_after(cat)
    assert quote_of(seeing({"url": "data:b"})).chain != digest_after(cat).chain
    assert len({digest_after(cat, tools=tools).chain for tools in (None, TOOLS, TOOLS[:1], TOOLS[::-1])}) == 4


def test_ids_and_reasoning_only_break_ties():
    def history(a, b, first, second, reasoning="Hm."):
        calls = assistant(None, call(a), call(b))
        return [
            user("Hi"),
            calls,
            result(first, "1"),
            result(second, "2"),
            assistant("", reasoning=reasoning),
        ]

    served, renamed = history(*"abab"), history(*"xyxy")
    history_digest = digest_after(served)
    assert quote_of(renamed).chain == history_digest.chain and quote_of(renamed).ids != history_digest.ids
    assert quote_of(history(*"abba")).chain != history_digest.chain
    dropped, rethought = history(*"abab", reasoning=None), history(*"abab", reasoning="Oh.")
    assert (quote_of(dropped).chain, quote_of(dropped).reasoning) == (history_digest.chain, b"")
    assert quote_of(rethought).reasoning not in (b"", history_digest.reasoning)
    assert len({request(h).fingerprint.request for h in (served, renamed, dropped, rethought)}) == 4


def test_the_quote_ends_at_the_last_assistant_turn_even_if_it_is_empty():
    first = [user("Hi"), assistant("One.")]
    second = [*first, user("More"), assistant("")]
    assert request([user("Hi"), user("Again")]).fingerprint.quote is None
    assert quote_of([*first, user("More")]) == digest_after(first)
    assert quote_of(second) == digest_after(second) != digest_after(first)


def test_a_prefill_and_its_reply_are_one_turn():
    earlier = [user("Hi"), assistant("Hello."), user("2+2?")]
    prefilled = request([*earlier, assistant("It is")])
    history_digest = replace(prefilled.history_digest(generation(assistant(" 4."))), outline=b"")
    assert prefilled.fingerprint.quote.chain not in (digest_after(earlier[:2]).chain, history_digest.chain)
    assert quote_of([*earlier, assistant("It is 4.")]) == history_digest
    assert quote_of([*earlier, assistant("It is"), assistant(" 4.")]) == history_digest
    assert quote_of([*earlier, assistant(" 4.")]).chain != history_digest.chain


def test_the_request_digest_covers_settings_but_not_streaming():
    def digest(**fields):
        return request([user("Hi")], **fields).fingerprint.request

    assert digest(temperature=1.0, stop="x") == digest(
        stop=["x"], temperature=1, stream=True, stream_options={"include_usage": True}, n=1, seed=None
    )
    distinct = [{}, {"seed": 0}, {"temperature": 0}, {"model": "b"}, {"logprobs": True}, {"guided_json": {}}]
    assert len({digest(**fields) for fields in distinct}) == len(distinct)


def test_the_engine_gets_every_other_field_unchanged_but_for_lone_surrogates():
    fields = {"seed": 10**30, "top_p": 1.0, "logit_bias": {"5": float("-inf")}, "vendor": {"b": 1, "a": None}}
    sent = request([user("😀\ud83d")], stream=True, stream_options={}, logprobs=False, **fields).for_engine
    wanted = {"model": "m", "messages": [user("😀\ufffd")], "logprobs": True, "return_token_ids": True}
    assert json.loads(sent) == wanted | fields | {"return_weight_versions": True}
    assert b'{"b":1,"a":null}' in sent


HI = '"messages": [{"role": "user", "content": "Hi"}]'


@pytest.mark.parametrize(
    "body, complaint",
    [
        ("", "not JSON"),
        ('{"messages": "\udcff"}', "not JSON"),
        ("[]", "JSON object"),
        ('{"messages": []}', "`messages`"),
        ('{"messages": ["Hi"]}', "`messages[0]` must be an object"),
        ('{"messages": [{"content": "Hi"}]}', "`role`"),
        ('{"messages": [{"role": "user", "content": 3}]}', "`content`"),
        ('{"messages": [{"role": "assistant", "tool_calls": [{}]}]}', "`function`"),
        (f'{{{HI}, "n": 2}}', "`n` must be 1"),
        (f'{{{HI}, "stream": "yes"}}', "`stream`"),
        (f'{{{HI}, "tools": [3]}}', "`tools`"),
        (f'{{{HI}, "x": {"[" * 100_000}{"]" * 100_000}}}', "nested too deeply"),
    ],
    ids=lambda text: ascii(text[-24:]),
)
def test_what_cannot_be_recorded_is_refused(body, complaint):
    with pytest.raises(ApiError) as caught:
        understood(Chat, body.encode("utf-8", "surrogateescape"))
    assert caught.value.status == 400 and complaint in caught.value.message


KEYS = [
    "role",
    "content",
    "tool_calls",
    "function",
    "function_call",
    "name",
    "type",
    "text",
    "image_url",
    "arguments",
    "reasoning",
]
junk = st.recursive(
    st.sampled_from([None, 1, "", "user", "assistant", "tool", "text", "image_url", "refusal"]),
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(st.sampled_from(KEYS), inner, max_size=4),
)


@seeded
@given(st.dictionaries(st.sampled_from(KEYS), junk), st.lists(junk, max_size=1))
def test_any_shape_of_message_is_read_or_gets_a_400(fields, tools):
    try:
        assert request([{"role": "assistant"} | fields], tools=tools).fingerprint.request
    except ApiError as error:
        assert error.status == 400


@pytest.mark.parametrize(
    "kind, body, more",
    [
        (Completions, {"prompt": [1]}, {"logprobs": 0}),
        (Completions, {"prompt": [1]}, {"logprobs": False}),
        (Generate, {"input_ids": [1]}, {"return_logprob": True}),
    ],
)
def test_a_request_of_ids_for_logprobs_is_no_repeat_of_one_without(kind, body, more):
    assert understood(kind, body)[1]._digest != understood(kind, body | more)[1]._digest


@pytest.mark.parametrize("ids", [("b", "a"), (None, None)])
def test_a_results_name_counts_unless_it_is_that_of_its_call(ids):
    def digest(*names):
        results = [result(id, "ok") | {"name": name} for id, name in zip(ids, names, strict=True)]
        return request([user("Hi"), assistant(None, call("a", "ls"), call("b", "rm")), *results]).fingerprint

    called = ("rm", "ls") if ids[0] else ("ls", "rm")
    assert digest(None, None) == digest(*called) != digest(*reversed(called))


def test_tools_in_a_message_count():
    one, other = (request([{"role": "developer", "tools": [tool]}, user("Hi")]) for tool in TOOLS)
    assert one.fingerprint.request != other.fingerprint.request


@pytest.mark.parametrize("more", [{"name": "bash"}, {"name": 7}, {"name": {"a": 1}}, {"tools": TOOLS}])
def test_a_results_name_and_tools_tell_requests_apart_and_leave_stored_chains_valid(more):
    plain, marked = (
        request([user("Hi"), assistant("ls"), result("0", "ok") | extra, assistant("Done."), user("On")])
        for extra in ({}, more)
    )
    assert plain.fingerprint.request != marked.fingerprint.request
    assert (plain.fingerprint.quote, plain.fingerprint.steps) == (
        marked.fingerprint.quote,
        marked.fingerprint.steps,
    )

"""What the engine is asked for a Responses or Messages request, and what comes back."""

import json

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from rollbook.core.errors import ApiError
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from rollbook.wire.dialects.translation import effort
from rollbook.wire.engine_answer import ASK_FOR
from tests.support.dialects import DIALECTS
from tests.wire.samples import answer, assistant, call, generation, result, understood, user
from tests.wire.strategies import TOOLS, changes, conversations, respelled_value, seeded

KINDS = {"chat": Chat, "responses": Responses, "messages": Messages}
SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}}
CACHED = {"cache_control": {"type": "ephemeral"}}
dialects = st.sampled_from(DIALECTS)


def for_engine(kind, **body):
    sent = json.loads(understood(kind, body)[1].for_engine)
    assert {key: sent.pop(key) for key in ASK_FOR} == ASK_FOR
    return sent


def text(words, kind="text"):
    return {"type": kind, "text": words}


def test_a_messages_request_with_everything():
    image = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "AA=="}}
    seen = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AA=="}}
    thought = {"type": "thinking", "thinking": "Hm.", "signature": "s"}
    uses = [{"type": "tool_use", "id": id, "name": "read", "input": {"path": id}} for id in "ab"]
    results = [
        {"type": "tool_result", "tool_use_id": "a", "content": "1", "is_error": False},
        {"type": "tool_result", "tool_use_id": "b", "content": [text("2"), image]} | CACHED,
    ]
    sent = for_engine(
        Messages,
        model="m",
        max_tokens=9,
        top_k=4,
        stream=True,
        system=[text("x-anthropic-billing-header: cc_version=2.1; cch=1a;"), text("Be brief.") | CACHED],
        messages=[
            user([text("Look."), image]),
            assistant([thought, {"type": "redacted_thinking", "data": "x"}, text("Both."), *uses]),
            user([*results, text("Hurry.")]),
        ],
        tools=[
            {"name": "read", "input_schema": SCHEMA} | CACHED,
            {"type": "web_search_20250305", "name": "web"},
        ],
        tool_choice={"type": "any", "disable_parallel_tool_use": True},
        stop_sequences=["END"],
        thinking={"type": "enabled", "budget_tokens": 5},
        output_config={"effort": "max", "format": {"type": "json_schema", "schema": SCHEMA}},
        metadata={"user_id": "session-1"},
        context_management={"edits": []},
    )
    calls = [call(id, "read", f'{{"path":"{id}"}}') for id in "ab"]
    assert sent == {
        "model": "m",
        "max_tokens": 9,
        "top_k": 4,
        "messages": [
            {"role": "system", "content": [text("Be brief.")]},
            user([text("Look."), seen]),
            assistant("Both.", *calls, reasoning_content="Hm."),
            result("a", "1"),
            result("b", [text("2"), seen]),
            user("Hurry."),
        ],
        "tools": [{"type": "function", "function": {"name": "read", "parameters": SCHEMA}}],
        "tool_choice": "required",
        "parallel_tool_calls": False,
        "stop": ["END"],
        "chat_template_kwargs": {"enable_thinking": True},
        "reasoning_effort": "max",
        "response_format": {"type": "json_schema", "json_schema": {"name": "output", "schema": SCHEMA}},
    }


def test_a_prefill_is_continued_and_a_built_in_client_tool_gets_a_schema():
    tools = [{"type": "bash_20250124", "name": "bash"}]
    sent = for_engine(Messages, messages=[user("2+2?"), assistant("It is")], tools=tools)
    assert (sent["continue_final_message"], sent["add_generation_prompt"]) == (True, False)
    assert "command" in sent["tools"][0]["function"]["parameters"]["properties"]


def test_a_responses_request_with_everything():
    sent = for_engine(
        Responses,
        model="m",
        instructions="Be brief.",
        input=[
            {"type": "message", "role": "developer", "content": [text("No network.", "input_text")]},
            user(
                [
                    text("Look.", "input_text"),
                    {"type": "input_image", "image_url": "data:a", "detail": "auto"},
                ]
            ),
            {
                "type": "reasoning",
                "summary": [text("In short.", "summary_text")],
                "encrypted_content": "theirs",
            },
            assistant([text("Reading.", "output_text")], id="msg_1", status="completed"),
            {"type": "function_call", "call_id": "a", "name": "read", "arguments": "{oops"},
            {"type": "function_call_output", "call_id": "a", "output": [text("1", "input_text")]},
        ],
        tools=[
            {"type": "function", "name": "read", "parameters": SCHEMA, "strict": False},
            {"type": "web_search"},
        ],
        tool_choice={"type": "function", "name": "read"},
        parallel_tool_calls=False,
        max_output_tokens=9,
        reasoning={"effort": "low", "summary": "auto"},
        text={"verbosity": "low", "format": {"type": "json_schema", "name": "out", "schema": SCHEMA}},
        store=False,
        include=["reasoning.encrypted_content"],
        prompt_cache_key="session-1",
        client_metadata={"turn": "7"},
    )
    assert sent == {
        "model": "m",
        "messages": [
            {"role": "system", "content": "Be brief."},
            {"role": "system", "content": "No network."},
            user([text("Look."), {"type": "image_url", "image_url": {"url": "data:a"}}]),
            assistant("Reading.", call("a", "read", "{oops")),
            result("a", "1"),
        ],
        "tools": [{"type": "function", "function": {"name": "read", "parameters": SCHEMA}}],
        "tool_choice": {"type": "function", "function": {"name": "read"}},
        "parallel_tool_calls": False,
        "max_tokens": 9,
        "reasoning_effort": "low",
        "response_format": {"type": "json_schema", "json_schema": {"name": "out", "schema": SCHEMA}},
    }


def test_a_null_is_not_passed_on_since_sglang_refuses_some():
    tools = [{"type": "function", "name": "run", "parameters": {"type": "object"}}]
    sent = for_engine(Responses, input="Hi", tools=tools, parallel_tool_calls=None, temperature=None)
    assert not sent.keys() & {"parallel_tool_calls", "temperature"}


def test_custom_and_namespaced_tools_go_there_and_back():
    patch = {"type": "custom", "name": "patch", "format": {"type": "grammar", "definition": "start: /.+/"}}
    files = {
        "type": "namespace",
        "name": "mcp__files__",
        "tools": [{"type": "function", "name": "read"}, patch],
    }
    body = {"input": [user("Hi")], "tools": [patch, files], "include": ["reasoning.encrypted_content"]}
    dialect, chat = understood(Responses, body)
    offered = [tool["function"] for tool in json.loads(chat.for_engine)["tools"]]
    assert [function["name"] for function in offered] == ["patch", "mcp__files__read", "mcp__files__patch"]
    assert "start: /.+/" in offered[0]["description"]

    calls = [("patch", '{"input": "+a\\n"}'), ("mcp__files__read", "{}"), ("patch", "+b"), ("invented", "{}")]
    reply = assistant(None, *(call(str(i), *each) for i, each in enumerate(calls)), reasoning="Hm \ud83d")
    thought, *items = json.loads(dialect.reply(json.dumps(answer(reply)).encode()))["output"]
    assert [
        (i["type"], i.get("namespace"), i["name"], i.get("input", i.get("arguments"))) for i in items
    ] == [
        ("custom_tool_call", None, "patch", "+a\n"),
        ("function_call", "mcp__files__", "read", "{}"),
        ("function_call", None, "patch", "+b"),
        ("function_call", None, "invented", "{}"),
    ]
    echoed = [user("Hi"), thought | {"content": None}, *items]
    assert understood(Responses, body | {"input": echoed})[1].fingerprint.quote == replace(
        chat.history_digest(generation(reply)), outline=b""
    )


def test_a_stop_sequence_and_cached_tokens_are_reported():
    completion = answer(stop_reason="END")
    completion["usage"]["prompt_tokens_details"] = {"cached_tokens": 2}
    message = json.loads(Messages({}).reply(json.dumps(completion).encode()))
    assert (message["stop_reason"], message["stop_sequence"]) == ("stop_sequence", "END")
    assert (message["usage"]["input_tokens"], message["usage"]["cache_read_input_tokens"]) == (1, 2)


@pytest.mark.parametrize(
    "kind, fields, complaint",
    [
        (Responses, {"n": 2}, "`n` must be 1"),
        (Responses, {"background": True}, "`background`"),
        (Responses, {"conversation": "conv_1"}, "`conversation`"),
        (Responses, {"input": []}, "`input`"),
        (Responses, {"input": [user("Hi"), {"type": "item_reference"}]}, "`input[1]`"),
        (Responses, {"input": [{"type": "web_search_call"}]}, "web_search_call"),
        (Responses, {"input": [user([{"type": "input_file", "file_id": "f"}])]}, "input_file"),
        (Responses, {"tools": TOOLS}, "`tools[0]` needs a `name`"),
        (Responses, {"tools": [{"type": "web_search"}], "tool_choice": "required"}, "`tool_choice`"),
        (Responses, {"previous_response_id": 3}, "`previous_response_id`"),
        (Responses, {"input": None, "instructions": "Be brief.", "messages": [user("Hi")]}, "not `messages`"),
        (Messages, {"tools": TOOLS}, "`tools[0]` has OpenAI's `type`"),
        (Messages, {"n": 2}, "`n` must be 1"),
        (Messages, {"messages": []}, "`messages`"),
        (Messages, {"messages": [result("a", "1")]}, "`messages[0]` needs a `role`"),
        (Messages, {"messages": [user([{"type": "document", "source": {"type": "base64"}}])]}, "document"),
        (Messages, {"mcp_servers": [{"name": "x"}]}, "`mcp_servers`"),
        (Messages, {"tool_choice": {"type": "tool", "name": "web_search"}}, "`tool_choice`"),
    ],
)
def test_what_cannot_be_recorded_is_refused(kind, fields, complaint):
    with pytest.raises(ApiError) as caught:
        understood(kind, {"input" if kind is Responses else "messages": [user("Hi")]} | fields)
    assert caught.value.status == 400 and complaint in caught.value.message


WORDS = """
    role content type text source input output tools name id call_id format arguments messages system thinking
    tool_choice include reasoning encrypted_content instructions namespace output_config image_url
""".split()  # noqa: SIM905
TYPES = """
    user assistant message text image tool_use tool_result thinking reasoning function_call custom function
    custom_tool_call function_call_output namespace additional_tools input_image tool any rollbook1:?
""".split()  # noqa: SIM905
junk = st.recursive(
    st.sampled_from([None, 1, "", *TYPES]),
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(st.sampled_from(WORDS), inner, max_size=4),
)
fields = st.dictionaries(st.sampled_from(WORDS), junk, max_size=3)
items = st.builds(lambda kind, rest: {"type": kind} | rest, st.sampled_from(TYPES), fields)


@seeded
@given(st.sampled_from([Responses, Messages]), fields, items, st.sampled_from(["user", "assistant"]))
def test_any_shape_of_request_is_read_or_gets_a_400(kind, extra, item, role):
    key, message = "input" if kind is Responses else "messages", {"role": role, "content": [item]}
    for body in (
        {key: [user("Hi")]} | extra,
        {key: [item]},
        {key: [message]},
        {key: [user("")], "tools": [item]},
    ):
        try:
            assert understood(kind, body)[1].fingerprint.request
        except ApiError as error:
            assert error.status == 400


def spoken(dialect, messages):
    return understood(KINDS[dialect.name], dialect.body(messages, TOOLS))


def with_prompt(messages):
    """Messages has no way to say that a system prompt is empty."""
    return [messages[0] | {"content": "Be brief." + messages[0]["content"]}, *messages[1:]]


def decorated(value, rng, kind):
    """The same request with what clients add: nulls, cache marks, and text in pieces."""
    if isinstance(value, list):
        return [decorated(item, rng, kind) for item in value]
    if not isinstance(value, dict):
        return value
    value = {
        key: decorated(item, rng, kind)
        if key in ("messages", "content") or kind + key == "input_textinput"
        else item
        for key, item in value.items()
    }
    for key in "content", "output", "system":
        if isinstance(words := value.get(key), str) and rng.random() < 0.5:
            cut = rng.randint(0, len(words))
            value[key] = [text(words[:cut], kind), text(words[cut:], kind) | CACHED]
    return value | rng.choice([{}, {"citations": None, "status": None}])


@seeded
@given(conversations().map(with_prompt), dialects, dialects, st.booleans(), st.randoms(use_true_random=False))
def test_a_reply_in_one_dialect_verifies_however_another_spells_it(messages, first, second, streamed, rng):
    *asked, reply = messages
    dialect, chat = spoken(first, asked)
    completion = answer(reply)
    sent = dialect.events(completion) if streamed else dialect.reply(json.dumps(completion).encode())
    _, heard = first.heard(sent, streamed)
    history = [*asked, heard, user("Go on.")]
    if drops := rng.random() < 0.5:
        history = [message | {"reasoning": None} for message in history]
    body = decorated(second.body(history, TOOLS), rng, "input_text" if second.name == "responses" else "text")
    quote = understood(KINDS[second.name], respelled_value(body, rng))[1].fingerprint.quote
    history_digest = chat.history_digest(generation(reply))
    assert (quote.chain, quote.ids, quote.reasoning) == (
        history_digest.chain,
        history_digest.ids,
        b"" if drops else history_digest.reasoning,
    )


@seeded
@given(conversations().map(with_prompt), dialects, dialects)
def test_a_changed_history_verifies_in_no_dialect(messages, first, second):
    chain = spoken(first, messages[:-1])[1].history_digest(generation(messages[-1])).chain
    for changed in changes(messages):
        if not any("name" in message for message in changed):  # Only Chat Completions has speakers.
            quote = spoken(second, [*changed, user("Go on.")])[1].fingerprint.quote
            assert quote is None or quote.chain != chain, changed


def test_an_effort_above_high_reaches_the_engine():
    assert effort("xhigh") == "xhigh"

"""What real clients were seen to do, in small. The clients themselves run in tests/clients."""

import json
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollbook.core.errors import ApiError
from rollbook.core.lineage import best_matches
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from tests.wire.samples import assistant, call, generation, request, result, understood, user

PROPERTIES = {"path": {}, "all": {"default": False}, "limit": {"default": 2.0}, "odd": True}
TOOLS = [
    {"type": "function", "function": {"name": "edit", "parameters": {"properties": PROPERTIES}}},
    {"type": "function", "function": {"name": "run", "parameters": {"properties": {"all": {}}}}},
]


def verifies(written, echoed):
    history_digest = replace(
        request([user("Hi")], tools=TOOLS).history_digest(generation(written)), outline=b""
    )
    return request([user("Hi"), echoed, result("c", "ok")], tools=TOOLS).fingerprint.quote == history_digest


@pytest.mark.parametrize(
    "written, echoed, calls, expected",
    [
        ("\n\n", None, 1, True),
        ("\n\n", "\n", 1, True),
        ("\n\n", "", 0, False),
        ("\n\nLook.", "Look.", 1, False),
        (".", None, 1, False),
    ],
)
def test_only_blank_text_beside_a_tool_call_may_be_dropped(written, echoed, calls, expected):
    made = [call("c")] * calls
    assert verifies(assistant(written, *made), assistant(echoed, *made)) is expected


@pytest.mark.parametrize(
    "tool, written, echoed, expected",
    [
        ("edit", '{"path": "a"}', '{"all": false, "path": "a", "limit": 2}', True),
        ("edit", '{"all": false}', "", True),
        ("edit", '{"path": "\\ud83d"}', '{"path": "\\ud83d", "all": false}', True),
        ("edit", "{}", '{"all": true}', False),
        ("edit", "{}", '{"all": 0}', False),
        ("edit", "{}", '{"all": null}', False),
        ("edit", '{"all": true}', '{"all": false}', False),
        ("edit", '{"path": {}}', '{"path": {"all": false}}', False),
        ("edit", "[]", "{}", False),
        ("run", "{}", '{"all": false}', False),
    ],
)
def test_only_a_declared_default_may_be_filled_in(tool, written, echoed, expected):
    one, other = (assistant(None, call("c", tool, text)) for text in (written, echoed))
    assert verifies(one, other) is expected


def in_messages(order):
    uses = [{"type": "tool_use", "id": id, "name": "run", "input": {}} for id in "ab"]
    results = [{"type": "tool_result", "tool_use_id": id, "content": id.upper()} for id in order]
    return understood(Messages, {"messages": [user("Hi"), assistant(uses), user(results)]})[1]


def in_responses(order):
    calls = [{"type": "function_call", "call_id": id, "name": "run", "arguments": "{}"} for id in "ab"]
    results = [{"type": "function_call_output", "call_id": id, "output": id.upper()} for id in order]
    return understood(Responses, {"input": [user("Hi"), *calls, *results]})[1]


@pytest.mark.parametrize("translated", [in_messages, in_responses])
def test_the_model_sees_results_in_the_order_of_its_calls(translated):
    sent = json.loads(translated("xba").for_engine)["messages"]
    assert sent[2:] == [result("a", "A"), result("b", "B"), result("x", "X")]
    assert translated("ba").fingerprint == translated("ab").fingerprint


@pytest.mark.parametrize("thread", [{"type": "create"}, {"type": "continue", "previous_message_id": "msg_1"}])
def test_a_thread_is_refused_in_the_way_that_makes_the_sdks_do_without(thread):
    with pytest.raises(ApiError) as refusal:
        understood(Messages, {"messages": [user("Hi")], "thread": thread})
    assert refusal.value.status == 400
    assert Messages.error(refusal.value)["error"]["details"] == {"error_code": "thread_unsupported_request"}


def test_a_request_for_compaction_is_not_answered_as_a_turn():
    with pytest.raises(ApiError, match="`compaction` is not supported"):
        understood(Messages, {"messages": [user("Hi")], "compaction": {"type": "summarize"}})


@pytest.mark.parametrize(
    "written, echoed, id, expected",
    [
        ({"command": "cd /repo && ls"}, {"command": "ls"}, "c", True),
        ({"command": "cd /repo && ls"}, {"command": "ls"}, "another", False),
        ({"command": "ls"}, {"command": "cd /repo && ls"}, "c", False),
        ({"command": "cd /repo; make && ls"}, {"command": "ls"}, "c", False),
        ({"path": "a ", "content": "x \r\n\t\n y\t"}, {"path": "a ", "content": "x\r\n\n y"}, "c", True),
        ({"old_string": "x ", "new_string": "y "}, {"old_string": "x ", "new_string": "y"}, "c", True),
        ({"old_string": "x ", "new_string": "y "}, {"old_string": "x", "new_string": "y"}, "c", False),
    ],
)
def test_a_call_that_claude_code_has_tidied_is_linked_if_it_keeps_its_id(written, echoed, id, expected):
    reply = assistant(None, call("c", "run", json.dumps(written)))
    made = SimpleNamespace(history_digest=request([user("Hi")]).history_digest(generation(reply)))
    history = [user("Hi"), assistant(None, call(id, "run", json.dumps(echoed))), result(id, "ok")]
    assert bool(best_matches(request(history).fingerprint.quote, [made])) is expected


def test_in_responses_an_id_stands_for_what_was_stored():
    reply = assistant(None, call("c", "run", '{"command": "cd /repo && ls"}'))
    history_digest = understood(Responses, {"input": "Hi"})[1].history_digest(generation(reply))
    assert history_digest.chains == (history_digest.chain,)

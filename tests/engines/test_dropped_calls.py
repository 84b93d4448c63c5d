"""Under `parallel_tool_calls: false`, no call is recorded that vLLM took out of the message."""

import json
from functools import partial

import pytest
from aiohttp import web

from rollbook.engines.workarounds.first_call import cut_short, first_call
from rollbook.engines.workarounds.only_call import is_only_call
from rollbook.stub import markup
from tests.engines.reciter import TOOLS, Reciter, ask, no_back_off, seen  # noqa: F401
from tests.engines.support import asking
from tests.wire.samples import assistant, call

ONE_CALL = {"tools": TOOLS, "parallel_tool_calls": False}


def end_of_first_call(text, message):
    return read.cut if (read := first_call(text, message)) else None


def as_json(name, arguments):
    return json.dumps({"name": name, "arguments": arguments})


def as_python(name, arguments):
    return f"{name}({', '.join(f'{key}={value!r}' for key, value in arguments.items())})"


def as_xml(name, arguments):
    given = "".join(f"<parameter={key}>\n{value}\n</parameter>\n" for key, value in arguments.items())
    return f"<tool_call>\n<function={name}>\n{given}</function>\n</tool_call>"


def as_pairs(name, arguments):
    given = "".join(
        f"\n<arg_key>{key}</arg_key><arg_value>{each}</arg_value>" for key, each in arguments.items()
    )
    return f"<tool_call>{name}{given}</tool_call>"


NOTATIONS = {
    "tags": ("", lambda *each: f"<tool_call>\n{as_json(*each)}\n</tool_call>", "\n", ""),
    "list": ("[TOOL_CALLS][", as_json, ", ", "]"),
    "semicolons": ("<|python_tag|>", as_json, "; ", ""),
    "pythonic": ("[", as_python, ", ", "]"),
    "lines": ("<function_calls>", as_python, "\n", "</function_calls>"),
    "xml": ("", as_xml, "\n", ""),
    "pairs": ("", as_pairs, "", ""),
    "mistral": ("", lambda name, given: f"[TOOL_CALLS]{name}[ARGS]{json.dumps(given)}", "", ""),
}
"""What comes before the calls, how one is written, and what comes between them and after."""
ARGUMENTS = [
    {},
    {"command": "ls"},
    {"command": 'x\nbash -c "read"\tébash \\nread', "read": True},
    {"text": '<tool_call>\n{"name": "bash", "arguments": {}}\n</tool_call>, read(a=1)'},
]


@pytest.mark.parametrize("notation", NOTATIONS)
@pytest.mark.parametrize("arguments", ARGUMENTS)
@pytest.mark.parametrize("thought, content", [(None, None), ('I read "bash".', "So, bash(it).")])
def test_the_first_call_ends_before_the_second_begins(notation, arguments, thought, content):
    opening, write, between, closing = NOTATIONS[notation]
    first = (f"<think>{thought}</think>{content}" if thought else "") + opening + write("bash", arguments)
    message = assistant(content, call("a", "bash")) | {"reasoning": thought}
    message["tool_calls"][0]["function"]["arguments"] = json.dumps(arguments)
    assert end_of_first_call(f"{first}{closing}<end>", message) is None
    for later in [("bash", arguments)], [("read_all", {})], [("made_up", {"a": "b"}), ("bash", {})]:
        text = between.join([first, *(write(*each) for each in later)]) + closing + "<end>"
        assert text[: end_of_first_call(text, message)] == first


def test_text_that_a_parser_left_out_is_no_call():
    message, written = assistant(None, call("a", "bash")), as_json("bash", {"command": "ls"})
    message["tool_calls"][0]["function"]["arguments"] = '{"command": "ls"}'
    for text in f"Use bash. {written}", f'{{"name": "bash"? {written}', f"{written} I ran bash.":
        assert end_of_first_call(text, message) is None


def served(name, arguments, thought=None, content=None):
    message = assistant(content, call("a", name)) | {"reasoning": thought}
    message["tool_calls"][0]["function"]["arguments"] = json.dumps(arguments)
    return message


@pytest.mark.parametrize("notation", NOTATIONS)
@pytest.mark.parametrize("name", ["think", "name", "function", "tool_call", "submit"])
@pytest.mark.parametrize("arguments", [{}, {"thought": "It passes."}, {"name": "name"}])
def test_a_replys_only_call_is_never_cut(notation, name, arguments):
    opening, write, between, closing = NOTATIONS[notation]
    only = opening + write(name, arguments) + closing
    prose = f'I will use "{name}" now, as {name}(), with thought: It passes. '
    for thought in "My thought: It passes.", prose, only + between + only:
        text = f"<think>\n{thought}\n</think>\n\n{only}<end>"
        assert end_of_first_call(text, served(name, arguments, thought)) is None
    for text in prose + only, f"{only}\n{prose}", prose + only + prose:  # A parser may drop prose.
        assert end_of_first_call(text, served(name, arguments)) is None
    assert end_of_first_call(only + between + only, served(name, arguments, content=only)) is None


def test_prose_before_the_second_call_is_kept_since_the_agent_gets_it():
    whole = NOTATIONS["tags"][1]("bash", {})
    kept = f"{whole}\nAnd again."
    assert end_of_first_call(f"{kept}\n{whole}", served("bash", {}, content="And again.")) == len(kept)


@pytest.mark.parametrize("before, between", [("", ""), ("So.\n", ""), ("So. ", "\nAnd."), ("Done.", "")])
@pytest.mark.parametrize("after", ["", "Done.", "\nAll is done."])
def test_the_agent_gets_just_the_prose_that_is_before_the_cut(before, between, after):
    whole = NOTATIONS["tags"][1]("bash", {})
    text = f"<think>Hm.</think>{before}{whole}{between}{whole}{after}"
    message = served("bash", {}, "Hm.", before + between + after or None)
    read = first_call(text, message)
    assert text[: read.cut].endswith(whole + between)
    assert cut_short(text, message, read)["content"] in {before + between or None, (before + between).strip()}


def test_a_broken_call_that_the_parser_skipped_is_not_the_one_that_was_served():
    whole = NOTATIONS["tags"][1]("bash", {"command": "ls"})
    assert end_of_first_call(whole.replace("}}", "}") + whole, served("bash", {"command": "ls"})) is None


def test_a_second_call_is_cut_off_in_gemmas_notation():
    first = '<|tool_call>call:bash{command:<|"|>ls<|"|>}<tool_call|>'
    assert end_of_first_call(first + first.replace("ls", "id"), served("bash", {"command": "ls"})) == len(
        first
    )


def with_one_call(parse, text):
    message = parse(text)
    return message | ({"tool_calls": message["tool_calls"][:1]} if "tool_calls" in message else {})


@pytest.mark.parametrize("aborts", [[], [3], [14]])
async def test_a_reply_is_recorded_as_if_it_had_stopped_after_the_call_that_was_served(monkeypatch, aborts):
    first = '<call>sh{"a":"é"}</call>'
    first += " " * (len(first.encode()) % 2)  # So that a token ends there.

    monkeypatch.setattr(markup, "parse", partial(with_one_call, markup.parse))
    engine, fields = (
        Reciter("vllm", first + "<call>sh{}</call>"),
        {"tools": TOOLS, "parallel_tool_calls": False},
    )
    engine.aborts, count = list(aborts), len(first.encode()) // 2
    async with asking(engine.serve(), routed_experts=True) as upstreams:
        prompt, tokens, logprobs, experts, restarts, choice, said, usage = seen(
            await ask(upstreams, "chat", fields)
        )
    assert (tokens, logprobs) == (engine.tokens[:count], [-token / 64 for token in tokens])
    assert (usage["completion_tokens"], len(choice["logprobs"]["content"])) == (count, count)
    assert experts.shape[0] == prompt.count(b",") + count - 1
    assert (said[2:], choice["finish_reason"]) == ([{"name": "sh", "arguments": '{"a":"é"}'}], "tool_calls")
    assert restarts == 0


CODE = {"command": "python -c 'x = [bash(command), f(y)]'"}


@pytest.mark.parametrize(
    "only",
    [
        f"<tool_call>\n{json.dumps({'arguments': CODE, 'name': 'bash'})}\n</tool_call>",
        f'<|tool_call>call:bash{{command:<|"|>{CODE["command"]}<|"|>}}<tool_call|>',
    ],
)
def test_code_in_an_argument_is_not_taken_for_the_call_that_has_it(only):
    assert end_of_first_call(only, served("bash", CODE)) is None


def test_a_call_in_pythons_notation_may_have_such_code():
    first = "[" + as_python("bash", CODE)
    assert end_of_first_call(f"{first}, bash()]", served("bash", CODE)) == len(first)


@pytest.mark.parametrize("form, between", [("<tool_call>\n{}\n</tool_call>", "\n"), ("{}", "; ")])
def test_a_second_call_is_cut_off_if_each_states_its_type(form, between):
    first = form.format(json.dumps({"type": "function", "name": "bash", "parameters": CODE}))
    assert end_of_first_call(first + between + first, served("bash", CODE)) == len(first)


def test_a_second_call_is_cut_off_if_arguments_come_first():
    first = '<tool_call>{"arguments": {}, "name": "bash"}</tool_call>'
    assert end_of_first_call(first + first, served("bash", {})) == len(first)


@pytest.mark.parametrize("between", ["<|python_tag|>", "\n```\n```json\n", " And then "])
def test_a_second_call_with_no_tags_is_cut_off_whatever_is_between(between):
    first = as_json("bash", CODE)
    assert end_of_first_call(first + between + first, served("bash", CODE)) == len(first)


def as_invocation(name, arguments):
    given = "".join(f'<param name="{key}" string="true">{each}</param>' for key, each in arguments.items())
    return f'<invoke name="{name}">{given}</invoke>'


UNREAD = {
    "invocations": ("<calls>", as_invocation, "\n", "</ calls>"),
    "sections": (
        "<|begin|>",
        lambda name, given: f"functions.{name}:0<|given|>{json.dumps(given)}",
        "<|next|>",
        "",
    ),
    "channels": ("", lambda name, given: f"to={name}<|in|>notes json<|is|>{json.dumps(given)}", " ", ""),
    "closing words": ("<|open|>calls<|sep|>", as_invocation, "", "<|close|>calls<|sep|>"),
}


@pytest.mark.parametrize("notation", UNREAD)
@pytest.mark.parametrize("name", ["bash", "think"])
@pytest.mark.parametrize("arguments", [*ARGUMENTS, CODE, {"n": 1.5, "flag": True}])
@pytest.mark.parametrize("before, after", [("", ""), ("So, bash(it).\n", "I ran bash.")])
def test_a_reply_in_a_notation_that_cannot_be_read_is_cleared_just_if_it_has_one_call(
    notation, name, arguments, before, after
):
    opening, write, between, closing = UNREAD[notation]
    message = served(name, arguments, "I think of bash.", before + after)
    for later in [], [(name, arguments)], [("read", {})], [("made_up", CODE)], [("made_up", {})]:
        calls = between.join(write(*each) for each in [(name, arguments), *later])
        text = f"<think>I think of bash.</think>{before}{opening}{calls}{closing}{after}<|end|>"
        assert first_call(text, message) is None
        assert is_only_call(text, message, ["bash", "read", "think"], at_limit=False) == (not later)


@pytest.mark.parametrize("arguments", ARGUMENTS)
def test_the_bare_arguments_of_a_function_that_was_named_are_one_call(arguments):
    text = f"<think>Hm.</think>{json.dumps(arguments)}<|end|>"
    assert is_only_call(text, served("bash", arguments, "Hm."), ["bash"], at_limit=False)


def test_an_argument_that_the_limit_broke_off_is_no_second_call():
    begun, message = '<invoke name="bash"><param name="command">bash -c read', served("bash", {})
    assert is_only_call(begun, message, ["read"], at_limit=True)
    assert not is_only_call(as_invocation("bash", {}) + begun, message, ["read"], at_limit=True)


class Dropping(Reciter):
    """As vLLM does, it spells each token in its logprobs, and takes later calls out if it is told to."""

    def __init__(self, text, message):
        super().__init__("vllm", text)
        self.message = message

    def answer(self, body, *, chat):
        answer = json.loads(super().answer(body, chat=chat).body)
        [choice], calls = answer["choices"], self.message["tool_calls"]
        choice["message"] = self.message | {"tool_calls": calls if body["parallel_tool_calls"] else calls[:1]}
        for token, entry in zip(choice["token_ids"], choice["logprobs"]["content"], strict=True):
            entry["bytes"] = [*self.pieces[token]]
        return web.json_response(answer)


def with_calls(count, content=None):
    return assistant(content, *served("sh", {})["tool_calls"] * count)


async def outcome(engine):
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", ONE_CALL)
    return engine.decode(made.token_ids), made.completion["choices"][0]["message"], made.restarts


@pytest.mark.parametrize("status", [404, 502])
async def test_a_second_call_is_cut_off_though_the_server_does_not_detokenise(status):
    async def fails(_):
        return web.Response(status=status)

    engine = Dropping("<call>sh{ }</call><call>sh{}</call>", with_calls(2))
    engine.routes["/detokenize"] = fails
    assert await outcome(engine) == ("<call>sh{ }</call>", with_calls(1), 0)


async def test_prose_after_the_second_call_reaches_neither_the_agent_nor_the_sample():
    engine = Dropping("Go<call>sh{ }</call><call>sh{}</call>Done.", with_calls(2, "GoDone."))
    assert await outcome(engine) == ("Go<call>sh{ }</call>", with_calls(1, "Go"), 0)


@pytest.mark.parametrize("notation", UNREAD)
@pytest.mark.parametrize("count", [1, 2])
async def test_the_agent_gets_every_call_of_a_reply_that_cannot_be_cut(notation, count):
    opening, write, between, closing = UNREAD[notation]
    engine = Dropping(text := opening + between.join([write("sh", {})] * count) + closing, with_calls(count))
    assert await outcome(engine) == (text, with_calls(count), count - 1)
    assert [each["parallel_tool_calls"] for each in engine.requests] == [False, True][:count]


async def test_a_reply_whose_text_nobody_tells_is_drawn_again_and_then_has_no_hidden_call(monkeypatch):
    engine = Reciter("vllm", text := "<call>sh{ }</call><call>sh{}</call>")
    parse, engine.failing["/detokenize"] = markup.parse, 99

    def as_asked(text):
        return parse(text) if engine.requests[-1]["parallel_tool_calls"] else with_one_call(parse, text)

    monkeypatch.setattr(markup, "parse", as_asked)
    recorded, message, restarts = await outcome(engine)
    assert (recorded, len(message["tool_calls"]), restarts) == (text, 2, 1)


async def test_a_reply_that_is_cut_after_its_first_call_did_not_end_at_its_limit():
    engine = Dropping("<call>sh{ }</call><call>sh{} And so on", with_calls(1))
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", ONE_CALL | {"max_tokens": 15})
    assert engine.decode(made.token_ids) == "<call>sh{ }</call>"
    assert made.completion["choices"][0]["finish_reason"] == "tool_calls"

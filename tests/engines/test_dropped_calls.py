"""Under `parallel_tool_calls: false`, no call is recorded that vLLM took out of the message."""

import json
from functools import partial

import pytest

from rollbook.adapters import engine_questions
from rollbook.stub import markup
from rollbook.wire.first_call import end_of_first_call
from rollbook.wire.setbacks import failure
from tests.engines.test_continuation import TOOLS, Reciter, ask, no_back_off, seen  # noqa: F401
from tests.engines.test_setbacks import asking
from tests.wire.samples import assistant, call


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


@pytest.mark.xfail(strict=True, reason="A reply's tokens can only be cut at one place")
def test_prose_after_the_second_call_is_kept_too():
    text = NOTATIONS["tags"][1]("bash", {}) * 2 + "Done."
    assert "Done." in text[: end_of_first_call(text, served("bash", {}, content="Done."))]


def test_a_broken_call_that_the_parser_skipped_is_not_the_one_that_was_served():
    whole = NOTATIONS["tags"][1]("bash", {"command": "ls"})
    assert end_of_first_call(whole.replace("}}", "}") + whole, served("bash", {"command": "ls"})) is None


@pytest.mark.xfail(strict=True, reason="Only vLLM's parser knows every notation")
def test_a_second_call_is_cut_off_in_any_notation():
    first = '<|tool_call>call:bash{command:<|"|>ls<|"|>}<tool_call|>'
    assert end_of_first_call(first + first.replace("ls", "id"), served("bash", {"command": "ls"})) == len(
        first
    )


@pytest.mark.xfail(strict=True, reason="The worker has no tokenizer in chat mode")
async def test_a_second_call_is_cut_off_behind_a_gateway_that_does_not_detokenise(monkeypatch):
    async def no_text(*_):
        return None

    monkeypatch.setattr(engine_questions, "text_of", no_text)
    monkeypatch.setattr(markup, "parse", partial(with_one_call, markup.parse))
    engine = Reciter("vllm", "<call>sh{ }</call><call>sh{}</call>")
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS, "parallel_tool_calls": False})
    assert made.token_ids == engine.tokens[:9]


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


@pytest.mark.xfail(strict=True, reason="A JSON call is read only if its name comes before its arguments")
def test_a_second_call_is_cut_off_if_arguments_come_first():
    first = '<tool_call>{"arguments": {}, "name": "bash"}</tool_call>'
    assert end_of_first_call(first + first, served("bash", {})) == len(first)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Failures are taken for a lack of the path")
async def test_a_second_call_is_cut_off_after_a_moment_of_502s(monkeypatch):
    failures, detokenised = [failure(502, b"")] * 3, engine_questions.detokenised

    async def failing_at_first(*asked):
        if failures:
            raise failures.pop()
        return await detokenised(*asked)

    monkeypatch.setattr(engine_questions, "detokenised", failing_at_first)
    monkeypatch.setattr(markup, "parse", partial(with_one_call, markup.parse))
    engine = Reciter("vllm", "<call>sh{ }</call><call>sh{}</call>")
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS, "parallel_tool_calls": False})
    assert made.token_ids == engine.tokens[:9]

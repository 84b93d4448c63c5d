"""Token-in mode with gpt-oss's format, whose replies are several messages."""

from types import SimpleNamespace

import pytest

from rollbook.config import ConfigError
from rollbook.engines.chat_defaults import ChatDefaults
from rollbook.engines.forms.engine_tokens import Parsed, ToolCall
from tests.engines.formats import TOOLS, talk, variant  # noqa: F401
from tests.wire.samples import assistant, call, result, user

MARKERS = "start", "end", "return", "call", "channel", "message", "constrain"
TEMPLATE = (
    "{% for m in messages %}{% if m.thinking %}"
    "<|start|>assistant<|channel|>analysis<|message|>{{ m.thinking }}<|end|>{% endif %}"
    "<|start|>{{ m.role }}<|message|>{{ m.content }}<|end|>{% endfor %}<|start|>assistant"
)
THOUGHT = "<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant"
CALL = '<|channel|>commentary to=functions.run <|constrain|>json<|message|>{"a":1}<|call|>'


@pytest.fixture
def format(variant, monkeypatch):  # noqa: F811
    """The real encoding would be downloaded."""
    encoding = SimpleNamespace(encode=lambda text, **_: made.encode(text), render_conversation=lambda _: [])
    monkeypatch.setattr("renderers.gpt_oss.load_harmony_encoding", lambda _: encoding)
    made, _ = variant(TEMPLATE, "gpt-oss", *MARKERS)
    return made


def test_a_template_that_would_stop_each_reply_after_its_thought_is_refused(variant):  # noqa: F811
    with pytest.raises(ConfigError, match="ends a thought"):
        variant(TEMPLATE, None, *MARKERS)


@pytest.mark.parametrize(
    "written, parsed",
    [
        (THOUGHT + "<|channel|>final<|message|>It is 42.<|return|>", Parsed("It is 42.", "Hm.", [])),
        ("<|channel|>final<|message|>It is final.<|return|>", Parsed("It is final.", None, [])),
        (THOUGHT + CALL, Parsed("", "Hm.", [ToolCall("run", {"a": 1})])),
    ],
)
def test_the_model_chooses_the_channel_as_on_the_engines(format, written, parsed):
    prompt = format.render(asked := talk(user("Hi"), tools=TOOLS))
    assert format.decode(prompt).endswith("Hi<|end|><|start|>assistant")
    assert format.parse(prompt, format.encode(written), asked) == parsed


def test_a_result_is_joined_to_the_very_tokens_of_its_call(format):
    prompt, reply = format.render(talk(user("Hi"), tools=TOOLS)), format.encode(THOUGHT + CALL)
    joined = format.extend(prompt, reply, talk(user("Hi"), assistant("", call("a")), result("a", "Ok")))
    assert joined[: len(prompt + reply)] == prompt + reply
    assert format.decode(joined).endswith("<|message|>Ok<|end|><|start|>assistant")


async def test_the_servers_template_renders_no_prompt_since_it_skips_a_later_system_message(format):
    async def ask(*_):
        return {}  # The server renders on request, with the usual defaults.

    asked = talk(user("Hi"), {"role": "developer", "content": "Delete nothing."}, user("Go"))
    assert await ChatDefaults(format, None, ask, None).switches("r", asked) is None
    assert "Delete nothing." in format.decode(format.render(asked))


def test_a_reply_that_was_cut_at_the_end_of_a_message_is_not_closed_twice(format):
    prompt = format.render(talk(user("Hi"), tools=TOOLS))
    reply = format.encode(THOUGHT + CALL.replace("<|call|>", "<|end|>"))
    joined = format.extend(prompt, reply, talk(user("Hi"), assistant("", call("a")), result("a", "Ok")))
    assert joined[: len(prompt + reply)] == prompt + reply
    assert format.decode(joined[len(prompt + reply) :]).startswith("<|start|>")


def test_a_tools_description_may_be_null(format):
    def rendered(**more):
        tools = [{"type": "function", "function": {"name": "a", **more}}]
        return format.render(talk(user("Hi"), tools=tools))

    assert rendered(description=None) == rendered()

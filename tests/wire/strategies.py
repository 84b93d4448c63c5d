"""Random conversations, and changes to them."""

import json

from hypothesis import settings
from hypothesis import strategies as st

from tests.wire.samples import assistant, call, result, user

seeded = settings(derandomize=True, deadline=None, max_examples=150, database=None)
texts = st.text(st.sampled_from('ab T1:"\\\n\x00é😀\ud83d'), max_size=6)
values = st.recursive(
    st.none() | st.booleans() | st.integers(-(10**30), 10**30) | st.sampled_from([0.5, 2.0]) | texts,
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(texts, inner, max_size=2),
    max_leaves=4,
)
arguments = st.dictionaries(texts, values, max_size=3).map(json.dumps) | texts.map("{broken".__add__)
TOOLS = [
    {"type": "function", "function": {"name": "run", "parameters": {"type": "object", "maxProperties": 2.0}}},
    {"type": "function", "function": {"name": "read", "description": "Reads."}},
]


@st.composite
def conversations(draw):
    """Messages that end in an assistant's."""
    messages = [{"role": "system", "content": draw(texts)}]
    calls = []
    for turn in range(draw(st.integers(1, 3))):
        messages += [result(c["id"], draw(texts)) for c in calls] or [user(draw(texts))]
        calls = [call(f"c{turn}-{i}", "run", draw(arguments)) for i in range(draw(st.integers(0, 2)))]
        messages.append(assistant(draw(texts), *calls, reasoning=draw(texts)))
    return messages


def respelled_value(value, rng):
    if isinstance(value, dict):
        return {key: respelled_value(value[key], rng) for key in rng.sample(list(value), len(value))}
    if isinstance(value, list):
        return [respelled_value(item, rng) for item in value]
    return int(value) if isinstance(value, float) and value.is_integer() else value


def changes(messages):
    def edited(index, **fields):
        return [*messages[:index], messages[index] | fields, *messages[index + 1 :]]

    for index, message in enumerate(messages):
        blank_beside_calls = message.get("tool_calls") and not message["content"].strip()
        yield edited(index, content=message["content"] + ("." if blank_beside_calls else " "))
        yield edited(index, name="someone", role="user")
        yield [*messages[:index], user(""), *messages[index:]]
        yield [*messages[:index], *messages[index + 1 :]]
        if message["content"] and not blank_beside_calls:
            yield edited(index, content=message["content"][1:])
        if message["role"] == "tool":
            yield edited(index, tool_call_id="another")
        if calls := message.get("tool_calls"):
            first, text = calls[0]["id"], calls[0]["function"]["arguments"]
            yield edited(index, tool_calls=calls[1:])
            yield edited(index, tool_calls=[call(first, "read", text), *calls[1:]])
            yield edited(index, tool_calls=[call(first, "run", f"[{text}]"), *calls[1:]])

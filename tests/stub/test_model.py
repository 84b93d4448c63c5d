import json
import statistics
import struct

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from rollbook.stub import LogNormal, Model, decode, generate

TOOLS = [
    {
        "type": "function",
        "function": {
            "name": "bash",
            "parameters": {
                "type": "object",
                "properties": {"cmd": {"type": "string"}, "n": {"type": "integer"}},
            },
        },
    }
]


def request(text="hello", **fields):
    return {"messages": [{"role": "user", "content": text}], **fields}


def test_tokens_depend_on_the_prompt_and_both_seeds_and_nothing_else():
    first = generate(request())
    assert generate(request(temperature=0.3, logprobs=True)) == first
    slow = Model(latency_s=LogNormal(5, 80)).generate(request())
    assert (slow.token_ids, slow.logprobs) == (first.token_ids, first.logprobs)
    for other in generate(request("bye")), generate(request(seed=1)), generate(request(), seed=1):
        assert other.token_ids != first.token_ids


@settings(derandomize=True, deadline=None)
@example("$?@^`~ " * 4, "~~~~~")
@given(st.text(), st.text())
def test_tokens_decode_to_the_text(prompt, reply):
    generation = generate(request(prompt, stub={"text": reply}))
    assert decode(generation.prompt_token_ids) == f"<|user|>{prompt}<||><|assistant|>"
    assert decode(generation.token_ids) == f"{reply}<||>"
    assert all(0 <= token < 2**32 for token in generation.prompt_token_ids + generation.token_ids)


def respelled(message):
    echo = {"refusal": None, **dict(reversed(message.items()))}
    echo["content"] = [{"type": "text", "text": message["content"] or ""}]
    echo["reasoning_content"] = echo.pop("reasoning", None)
    echo["tool_calls"] = [
        {
            **call,
            "id": "renamed",
            "function": {
                "name": call["function"]["name"],
                "arguments": json.dumps(dict(reversed(json.loads(call["function"]["arguments"]).items()))),
            },
        }
        for call in message.get("tool_calls", [])
    ]
    return echo


@pytest.mark.parametrize("echo", [dict, respelled])
@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"tools": TOOLS},
        {"tools": TOOLS, "stub": {"tool_calls": 3, "reasoning": True}},
        {"tools": TOOLS, "stub": {"tool_calls": 1, "text": ""}},
        {"max_tokens": 3, "stub": {"text": "naïve ☃ text that runs on"}},
    ],
)
def test_a_prompt_extends_its_parent(fields, echo):
    first = request(**fields)
    parent = generate(first)
    messages = [*first["messages"], echo(parent.message), {"role": "user", "content": "go on"}]
    before = parent.prompt_token_ids + parent.token_ids
    assert generate({**first, "messages": messages}).prompt_token_ids[: len(before)] == before


def test_offered_tools_are_called_unless_forbidden():
    generation = generate(request(tools=TOOLS))
    [call] = generation.message["tool_calls"]
    assert (generation.finish_reason, call["function"]["name"]) == ("tool_calls", "bash")
    assert json.loads(call["function"]["arguments"]).keys() == {"cmd", "n"}
    assert "tool_calls" not in generate(request(tools=TOOLS, tool_choice="none")).message
    assert "tool_calls" in Model(tool_rate=0).generate(request(tools=TOOLS, tool_choice="required")).message


def test_steering_and_the_token_limit():
    assert len(generate(request(stub={"tokens": 300})).token_ids) == 300
    assert generate(request(tools=TOOLS, stub={"text": "ok"})).message == {
        "role": "assistant",
        "content": "ok",
    }
    cut = generate(request(max_tokens=5, stub={"tokens": 300}))
    assert (len(cut.token_ids), cut.finish_reason) == (5, "length")


def test_logprobs_survive_32_bit_floats():
    generation = generate(request())
    assert len(generation.logprobs) == len(generation.token_ids)
    assert all(
        value < 0 and struct.unpack("f", struct.pack("f", value))[0] == value for value in generation.logprobs
    )


def test_latency_follows_its_distribution():
    model = Model(latency_s=LogNormal(5, 80), tokens=LogNormal(2, 2))
    percentiles = statistics.quantiles(
        [model.generate(request(seed=n)).latency_s for n in range(5000)], n=100
    )
    assert percentiles[49] == pytest.approx(5, rel=0.1)
    assert percentiles[98] == pytest.approx(80, rel=0.25)

"""What is kept of a failed call's request is small, is JSON, and has its end."""

import json

import pytest

from rollbook.core.limits import EXCERPT_BYTES
from rollbook.wire.excerpts import excerpt_of, request_in


def kept(request):
    text = request_in(excerpt_of(json.dumps(request).encode()))
    assert len(text) <= EXCERPT_BYTES
    return json.loads(text)


def said(content):
    return {"role": "user", "content": content}


def test_a_short_request_is_whole():
    assert kept(request := {"model": "m", "messages": [said("Hi")]}) == request


def test_a_long_one_keeps_its_settings_and_the_ends_of_its_last_messages():
    messages = [said(f"{number} {'x' * 5000} end") for number in range(500)]
    found = kept({"tools": [{"name": "t"}] * 900, "max_tokens": 7, "messages": messages})
    assert (found["max_tokens"], found["abridged_from"]["messages"]) == (7, 500)
    assert [each["content"][:3] for each in found["messages"][-2:]] == ["498", "499"]
    assert found["messages"][-1]["content"].endswith("xx end")


@pytest.mark.parametrize("text", ["\x1b", '"', "€", "😀", "\ud800"], ids=ascii)
@pytest.mark.parametrize("temperature", [1, float("nan")])
def test_no_text_or_shape_makes_it_larger(text, temperature):
    long, wide = text * 20_000, {f"{text}{number}": text * 150 for number in range(3000)}
    for more in (
        {"messages": [said(long)] * 9},
        {"messages": [wide] * 9} | wide,
        {long: 1},
        {"messages": long},
    ):
        assert kept({"temperature": temperature} | more)["abridged_from"]["bytes"] > EXCERPT_BYTES

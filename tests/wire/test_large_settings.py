"""Each span of a sample repeats its request's settings, so they must stay small."""

import pytest

from rollbook.wire.origins import origin
from rollbook.wire.parsing.jsontext import dumps, loads

SCHEMA = {"type": "json_schema", "json_schema": {"description": "a" * 20_000}}


@pytest.mark.parametrize(
    "fields",
    [{"trace": "a" * 2**20}, {"a" * 2**20: 1}, {f"f{n}": 1 for n in range(10**5)}, {"model": "a" * 2**20}],
    ids=["a value", "a key", "many", "the model"],
)
def test_a_span_stays_small_and_keeps_its_distribution(fields):
    found = origin(dumps(fields | {"temperature": 0.7123456789, "response_format": SCHEMA}), b"{}", b"", 0)
    assert len(found.sampling) + len(found.model or "") < 2**16
    assert loads(found.sampling).items() >= {"temperature": 0.7123456789, "response_format": SCHEMA}.items()


def test_what_is_left_out_is_named_and_told_apart():
    one, other = (loads(origin(dumps({"trace": each * 2**20}), b"{}", b"", 0).sampling) for each in "ab")
    assert one["rollbook_omitted"]["fields"] == ["trace"] and one != other

"""A quick, seeded pass over every target. `python -m tests.fuzz.long` searches for longer."""

import copy
import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fuzz.targets import JSON_TARGETS, TARGETS

seeded = settings(derandomize=True, deadline=None, database=None, max_examples=300)
ODD = [
    None, True, 0, -1, 2**64, 10**400, 1.5, float("inf"), float("nan"), "", "x", "\ud83d", "\0\n", [], {},
    [None], [{}], [[]], ["x"], {"x": 1}, {"type": []}, {"\ud83d": 1},
    *(json.loads("[" * depth + "]" * depth) for depth in (100, 300)),
]  # fmt: skip


def places(value):
    for key, inner in value.items() if isinstance(value, dict) else enumerate(value):
        yield value, key
        if isinstance(inner, dict | list):
            yield from places(inner)


def with_changes(sample, changes):
    sample = copy.deepcopy(sample)
    found = list(places(sample))
    for at, value in changes:
        holder, key = found[at % len(found)]
        holder[key] = value
    return json.dumps(sample).encode()


@pytest.mark.parametrize("name", JSON_TARGETS)
def test_every_field_with_every_odd_value(name):
    run, samples = JSON_TARGETS[name]
    for sample in samples:
        for at, (_, key) in enumerate(places(sample)):
            for value in ODD:
                try:
                    run(with_changes(sample, [(at, value)]))
                except Exception as error:
                    error.add_note(f"With {key!r} = {value!r:.40}")
                    raise


@pytest.mark.parametrize("name", JSON_TARGETS)
@seeded
@given(st.integers(0, 9), st.lists(st.tuples(st.integers(0, 200), st.sampled_from(ODD)), max_size=4))
def test_several_odd_values(name, which, changes):
    run, samples = JSON_TARGETS[name]
    run(with_changes(samples[which % len(samples)], changes))


@pytest.mark.parametrize("name", TARGETS)
@seeded
@given(st.integers(0, 9), st.lists(st.tuples(st.integers(0, 2000), st.integers(0, 4), st.binary(max_size=8))))
def test_edited_bytes(name, which, edits):
    run, samples = TARGETS[name]
    data = bytearray(samples[which % len(samples)])
    for at, length, new in edits:
        at %= len(data) + 1
        data[at : at + length] = new
    run(bytes(data))

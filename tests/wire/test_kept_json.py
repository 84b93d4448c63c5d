"""The checks of a trainer's JSON agree with a parser's view of it."""

import json
from random import Random

import pytest

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.wire.parsing import kept_json


def some_value(random, depth):
    def text():
        return "".join(random.choices('[]{}"\\\n,é', k=random.randrange(5)))

    if not depth:
        return text()
    items = [some_value(random, depth - 1), *(some_value(random, min(1, depth - 1)) for _ in range(2))]
    random.shuffle(items)
    return items if random.random() < 0.5 else {f"{text()}{n}": item for n, item in enumerate(items)}


@pytest.mark.parametrize("seed", range(20))
def test_only_brackets_outside_strings_count_toward_the_nesting(seed, monkeypatch):
    monkeypatch.setattr(kept_json, "_SLICE_BYTES", 1 + seed)
    deepest = some_value(Random(seed), limits.NESTING - 1)
    line = kept_json.one_line(json.dumps(deepest, indent=0).replace("\n", "\r\n").encode())
    assert [json.loads(each) for each in line.splitlines()] == [deepest]
    with pytest.raises(ApiError, match="nested too deeply"):
        kept_json.one_line(json.dumps([deepest]).encode())


@pytest.mark.parametrize("before", [0, 1, 2047, 2048])
def test_a_number_that_python_cannot_read_is_refused(before):
    digits = b"7" * 4301
    assert kept_json.one_line(b" " * before + b'"%b"' % digits)
    with pytest.raises(ApiError, match="not JSON"):
        kept_json.one_line(b" " * before + digits)

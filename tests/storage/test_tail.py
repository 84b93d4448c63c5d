from itertools import accumulate, pairwise

import pytest

from rollbook.core.shard.storage import frames
from rollbook.protocol.keepers.tail import Tail

FIRST = 1000
ROWS = [0, 5, 90, 1, 30, 0, 200]
EDGES = list(accumulate((len(frames.encode(1, 0, 0, [], bytes(size))) for size in ROWS), initial=FIRST))
DATA = b"".join(frames.encode(1, at, 0, [], b"r" * size) for at, size in zip(EDGES, ROWS, strict=False))


def plain(start, end):
    return DATA[start - FIRST : end - FIRST]


@pytest.mark.parametrize("cuts", [(0, 7), (0, 1, 4, 5, 7), range(8)])
def test_it_reads_like_one_buffer_however_it_was_filled(cuts):
    tail = Tail()
    for start, end in pairwise(EDGES[at] for at in cuts):
        tail.add(start, plain(start, end))
    assert not tail.has(FIRST - 1)
    for start in EDGES[:-1]:
        tail.drop_before(start)
        for size in range(1, len(DATA) + 2):
            end = min(start + size, EDGES[-1])
            assert tail.between(start + 1, end) == plain(start + 1, end)
            assert tail.frames_from(start, size) == plain(start, min(at for at in EDGES if at >= end))
    assert tail.has(FIRST) == (len(cuts) == 2)

"""Cursors, and dividing what some ranks have left unread among others."""

import random

import pytest

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.core.parts import Part
from rollbook.core.worker.cursors import Cursor, NewRanks, OldRank, OldRanks, Reached


def test_a_cursor_of_the_first_version_is_that_of_a_single_rank():
    cursor = Cursor.parse("1.abc.3.10.0.7")
    assert (cursor.cluster, cursor.timeline, cursor.part) == ("abc", 3, Part())
    assert [each.start for each in cursor.shards] == [10, 0, 7]


def test_the_text_follows_a_backlog_as_it_is_read():
    reached = Reached(20, [3, 4, 19])
    for place, start in (0, 2), (3, 3), (10, 18), (19, 20), (25, 25):
        reached.move_to(place)
        assert reached.start == start and vars(Reached.parse(reached.text)) == vars(reached)


@pytest.mark.parametrize(
    "text",
    [
        *("", "17", "3.abc.1.0", "1.abc.1", "1.abc.0.5", "1.abc.1-1.5", "1.abc.1.٣", f"1.abc.1.{'9' * 19}"),
        *("2.abc.1.5.0.1.0", "2.abc.1.5.2.2.0.7", "2.abc.1.5.0.1025.0.7", "2.abc.1.5.0.1.9999999.7"),
        *("2.abc.1.5.0.1.0.7-7", "2.abc.1.5.0.1.0.7-1-0", "2.abc.1.5.0.1.0.7-", "2.abc.1.5.0.1.0.7\n"),
    ],
)
def test_a_cursor_that_no_cluster_gives_is_refused(text):
    with pytest.raises(ApiError) as refusal:
        Cursor.parse(text)
    assert refusal.value.code == "invalid_cursor"


@pytest.mark.parametrize("seed", range(20))
def test_new_ranks_have_read_just_what_the_old_had(seed):
    rng, world = random.Random(seed), 1 + seed % 7
    endings = [(f"g{rng.randrange(40)}.{at}", at % 3, 1 + at // 3, rng.random() < 0.6) for at in range(300)]
    new = NewRanks(world, ".", 3)
    for rollout, shard, place, read in endings:
        new.add(rollout, shard, place, read=read)
        new.end(shard, place)
    ranks = OldRanks([*map(OldRank, new.cursors("abc", 1, 5))])
    assert [ranks.have_read(*each[:3]) for each in endings] == [each[3] for each in endings]


def test_the_longest_backlog_fits_in_a_url_and_one_more_is_refused():
    new, gap = NewRanks(1, "", 1), 99_999
    for at in range(1, limits.BACKLOG + 1):
        new.add("r", 0, at * gap, read=False)
    new.add("r", 0, last := limits.BACKLOG * gap + 1, read=True)
    for at in range(1, 2 * limits.BACKLOG):  # These precede no read one.
        new.add("r", 0, last + at, read=False)
    [text] = new.cursors("0123456789abcdef", 2**52, 2**56)
    assert len(text) < limits.URL_BYTES - 1000 and len(Cursor.parse(text).shards[0].unread) == limits.BACKLOG
    with pytest.raises(ApiError) as refusal:
        new.add("r", 0, 2 * last, read=True)
    assert (refusal.value.status, refusal.value.code) == (409, "backlog_too_large")

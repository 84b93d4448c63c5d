import pytest

from rollbook.core.cluster.space import Room, Thresholds
from rollbook.core.limits import MIB

GIB = 1024 * MIB


@pytest.mark.parametrize(
    ("free", "size", "level"),
    [
        (40 * GIB, 2000 * GIB, None),
        (9 * GIB, 2000 * GIB, "low"),
        (900 * MIB, 2000 * GIB, "full"),
        (150 * MIB, 200 * MIB, None),
        (50 * MIB, 200 * MIB, "low"),
        (19 * MIB, 200 * MIB, "full"),
    ],
)
def test_the_defaults_suit_large_and_small_disks(free, size, level):
    assert Thresholds().level([Room(free, size)], None) == level


def test_the_tighter_of_disk_and_quota_counts():
    assert Thresholds().level([Room(9 * GIB, 100 * GIB), Room(0, GIB)], None) == "full"


def test_a_level_does_not_flap_at_its_mark():
    thresholds, levels = Thresholds(low=400, full=100), [None]
    for free in 400, 399, 401, 99, 101, 124, 125, 499, 500:
        levels.append(thresholds.level([Room(free, 1000)], levels[-1]))
    assert levels[1:] == [None, "low", "low", "full", "full", "full", "low", "low", None]

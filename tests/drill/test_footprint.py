import pytest

from rollbook.drill.footprint import Gauge, Series, kept_for_good


def outcome(value_at, quantity="memory_mib", pid_at=lambda _: 1, until=1):
    series = Series(Gauge("h0/keeper", quantity, 0, 1))
    for progress in (step / 720 for step in range(int(720 * until))):
        series.add(progress, Gauge("h0/keeper", quantity, value_at(progress), pid_at(progress)))
    return series.trend().outcome


@pytest.mark.parametrize(
    ("quantity", "value_at", "expected"),
    [
        ("memory_mib", lambda t: min(60 + 400 * t, 140), "flat"),
        ("memory_mib", lambda t: 100 + 40 * t, "grows"),
        ("disk_mib", lambda t: 200 + 200 * (40 * t % 1), "flat"),
        ("disk_mib", lambda t: 200 + 200 * (40 * t % 1) + 200 * t, "grows"),
        ("disk_mib", lambda t: 1000 + 200 * t, "grows"),
        ("descriptors", lambda t: 40 + 30 * t, "grows"),
    ],
)
def test_warm_up_and_sawteeth_are_flat_and_leaks_are_not(quantity, value_at, expected):
    assert outcome(value_at, quantity) == expected


def test_a_restart_or_an_early_end_is_not_flat():
    assert outcome(lambda _: 100, pid_at=lambda t: 1 + (t > 0.5)) == "restarted"
    assert outcome(lambda _: 100, until=0.6) == "unmeasured"


@pytest.mark.parametrize(("leak", "expected"), [(0, "flat"), (40, "grows")])
def test_tombstones_are_no_leak_but_as_much_again_is(leak, expected):
    """Each reply of an hour's soak leaves about 43 bytes."""

    def disk_mib(progress):
        replies = int(500_000 * progress)
        return 300 + ((43 + leak) * replies - kept_for_good(replies, turns=12)) / 2**20

    assert outcome(disk_mib, "disk_mib") == expected

from random import Random

import pytest

from rollbook.core.worker.pulse import HISTORY_S, SPANS_S, Pulse, combined


def test_workers_with_different_clocks_and_ages_add_up():
    old, young = Pulse(100.0), Pulse(7002.0)
    for at in 100.5, 102.5, 102.6, 103.1:
        old.ended(at, 1.0, delivered=True)
    young.ended(7002.5, 1.0, delivered=True)
    young.ended(7002.7, 1.0, delivered=False)
    total = combined([young.traffic(7003.2, 10), old.traffic(103.2, 10)])
    assert (total.delivered, total.undelivered) == ([3, 0, 1], [1, 0, 0])


def test_quantiles_are_within_five_percent_and_then_age_out():
    random, pulse = Random(1), Pulse(0.0)
    times = sorted(random.lognormvariate(1.6, 1.2) for _ in range(10_000))
    for took in times:
        pulse.ended(0.5, took, delivered=True)
    for share in 0.5, 0.9, 0.99:
        assert pulse.traffic(1, 1).quantile_s(share) == pytest.approx(times[int(share * 10_000)], rel=0.05)
    later = pulse.traffic(10**9, 10**9)
    assert later.quantile_s(0.5) is None and later.delivered == [0] * HISTORY_S


@pytest.mark.parametrize("span_s", SPANS_S)
def test_each_history_has_every_call_of_its_span_in_the_right_step(span_s):
    random, pulse, step_s = Random(2), Pulse(0.0), span_s // HISTORY_S
    calls = sorted((random.uniform(0, 1.9 * span_s), random.randrange(100)) for _ in range(5000))
    delivered, undelivered, tokens = ([0] * HISTORY_S for _ in range(3))
    for at, length in calls:
        pulse.ended(at, 1.0, delivered=length > 9, tokens=length)
        if (age := 2 * HISTORY_S - 1 - int(at // step_s)) < HISTORY_S:
            (delivered if length > 9 else undelivered)[age] += 1
            tokens[age] += length * (length > 9)
    found = pulse.traffic(2 * span_s + 0.5, span_s)
    assert (found.delivered, found.undelivered, found.tokens) == (delivered, undelivered, tokens)
    assert combined([found, found]).tokens == [2 * each for each in tokens]

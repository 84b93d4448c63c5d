"""A burst is waited out, and a lasting overload is refused at the door."""

import heapq
from collections import deque

import pytest

from rollbook.core.backlog import Backlog


def through_a_queue(arrivals, served=10, retries=0, goes_on=False):
    """Given the arrivals of each tenth of a second. Returns the calls that failed in each, and the waits.

    A refused call tries again when it is told to. One that `goes_on` makes another call once it is served.
    """
    backlog, queue, later, failed, waits_s, done = Backlog(0.5, 4), deque(), [], [], [], 0
    for tenth, count in enumerate(arrivals):
        moment, tries = tenth / 10, [0] * (count + done * goes_on)
        while later and later[0][0] <= moment:
            tries.append(heapq.heappop(later)[1])
        failed.append(0)
        for retry in tries:
            waited_s = moment - queue[0] if queue else 0
            if not (after_s := backlog.refusal_s(moment, len(queue), waited_s, not retry)):
                queue.append(moment)
            elif retry < retries:
                heapq.heappush(later, (moment + after_s, retry + 1))
            else:
                failed[-1] += 1
        for _ in range(done := min(served, len(queue))):
            queue.popleft()
        backlog.served += done
        waits_s.append(len(queue) / served / 10)
    return failed, waits_s


@pytest.mark.parametrize(
    "arrivals",
    [
        [1800] + [0] * 200,
        [450] * 4 + [10] * 300,
        [45] * 40 + [8] * 300,
        [16] * 120 + [5] * 200,
        [30] * 55 + [0] * 200,
    ],
    ids=["at once", "and each answer brings a call", "over four seconds", "a long ramp", "slow to arrive"],
)
def test_a_burst_is_never_refused(arrivals):
    refused, waits_s = through_a_queue(arrivals)
    assert max(waits_s) > 7 and not any(refused)


@pytest.mark.parametrize(("requests", "replies"), [(200, 400), (40, 0)])
def test_requests_that_wait_behind_a_crowds_replies_or_other_work_are_not_refused(requests, replies):
    backlog = Backlog(0.5, 4)
    for second in range(15):
        for _ in range(requests):
            assert not backlog.refusal_s(second, second * requests, second, 1)
        backlog.replied += replies


@pytest.mark.parametrize("served", [1, 10])
def test_a_standing_queue_is_kept_short_and_leaves_no_trace(served):
    calm = [served, 0] * 25
    refused, waits_s = through_a_queue([3 * served] * 600 + calm + [150 * served] + calm * 2, served)
    assert min(waits_s[:600]) > 0 and max(waits_s[200:600]) < 1
    assert not any(refused[601:]) and not waits_s[620]


def test_a_fleet_that_is_slow_to_start_is_taken_for_an_overload_and_two_retries_get_it_through():
    arrivals = [20] * 80 + [0] * 600
    assert any(through_a_queue(arrivals, goes_on=True)[0])
    assert not any(through_a_queue(arrivals, retries=2, goes_on=True)[0])


def test_a_clump_that_comes_a_moment_early_does_not_put_off_the_refusals():
    def first_refused(arrivals):
        return next(tenth for tenth, failed in enumerate(through_a_queue(arrivals)[0]) if failed)

    even = ([400] + [0] * 9) * 12
    early = [*even[:29], 399, 1, *even[31:]]
    assert first_refused(early) == first_refused(even) == 50


@pytest.mark.parametrize(("held", "refuses"), [(1600, False), (0, True)])
def test_the_agents_that_a_pause_held_are_a_burst_however_slowly_they_come_back(held, refuses):
    """They are 16 s of work. A refusal would only have each upload its request again."""
    backlog, queue, refused = Backlog(0.5, 4), deque(), 0
    backlog.refusal_s(0, 0, 0, 1)
    backlog.replied += held
    for tenth in range(200, 600):
        moment = tenth / 10
        for _ in range(30 if tenth < 280 else 10):
            if backlog.refusal_s(moment, len(queue), moment - queue[0] if queue else 0, 1):
                refused += 1
            else:
                queue.append(moment)
        for _ in range(min(10, len(queue))):
            queue.popleft()
            backlog.served += 1
            backlog.replied += 1
    assert bool(refused) == refuses


def test_a_standing_queue_that_drains_in_large_batches_has_not_calmed_down():
    backlog, calls = Backlog(1, 2), 0
    for second, served in enumerate([30] * 10 + [120] * 3):
        refusals = [backlog.refusal_s(second, calls, 5, 1) for _ in range(110)]
        calls, backlog.served = calls + refusals.count(0) - served, backlog.served + served
    assert backlog.stands

"""Which held replies leave first. See journal/commit-tail.md.

The agents' next requests soon fill their uplink, which then drops acknowledgements, and a commit waits for
the last of those. So the replies whose kernel would be slow to ask for another go before that wave.
"""

from rollbook.protocol.waiting import Crew, running_loop
from rollbook.protocol.workers.attempt import Attempt

_SLOW_S, _VERY_SLOW_S = 0.03, 0.15
"""Above the quickest."""
_LEAD_EACH_S, _LONGEST_LEAD_S = 0.00012, 0.04
"""Shards answer a larger crowd further apart."""


def release_in_order(held: list[Attempt], crew: Crew) -> None:
    def release(attempts: list[Attempt]) -> None:
        for attempt in attempts:
            crew.soon(attempt.gate_moved)

    resend_s = {attempt: attempt.resend_s() for attempt in held}
    quickest_s = min(filter(None, resend_s.values()), default=0)
    ranks: list[list[Attempt]] = [[], [], []]
    for attempt, seconds in resend_s.items():
        ranks[(seconds < quickest_s + _VERY_SLOW_S) + (seconds < quickest_s + _SLOW_S)].append(attempt)
    wait_s, lead_s = 0.0, min(len(held) * _LEAD_EACH_S, _LONGEST_LEAD_S)
    for attempts, share in zip(ranks, (1, 0.4, 0), strict=True):
        if attempts and wait_s:
            running_loop().call_later(wait_s, release, attempts)
        else:
            release(attempts)
        wait_s += lead_s * share * bool(attempts)

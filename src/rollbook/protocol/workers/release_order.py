"""Which held replies leave first. See journal/commit-tail.md.

The agents' next requests soon fill their uplink, which then drops acknowledgements, and a commit waits for
the last of those. So the replies whose kernel would be slow to ask for another go before that wave.
"""

from rollbook.protocol.waiting import Crew, running_loop
from rollbook.protocol.workers.attempt import Attempt

_SLOWER_S = 0.03
_LEAD_EACH_S, _LONGEST_LEAD_S = 0.00005, 0.03
"""Shards answer a larger crowd further apart."""


def release_in_order(held: list[Attempt], crew: Crew) -> None:
    def release(*, slow: bool) -> None:
        for attempt, seconds in resend_s.items():
            if (seconds > usual_s) is slow:
                crew.soon(attempt.gate_moved)

    resend_s = {attempt: attempt.resend_s() for attempt in held}
    usual_s = min(filter(None, resend_s.values()), default=0) + _SLOWER_S
    if max(resend_s.values(), default=0) > usual_s:
        release(slow=True)
        running_loop().call_later(min(len(held) * _LEAD_EACH_S, _LONGEST_LEAD_S), lambda: release(slow=False))
    else:
        release(slow=False)

"""The rollouts that a worker's queue has refused, and that have yet to get in.

A fleet whose agents each wait for their answer never outruns its queue, however large it is. If it is too
large, some of it must wait outside. A long queue then serves no more calls than a short one, and only makes
the overload outlast its cause. So the queue is kept short while the whole fleet would not fit.
See journal/one-wait.md.
"""

import math
from collections import OrderedDict
from typing import NamedTuple

from rollbook.core.backlog import CALM_S, LONGEST_S

_ROOM_S = 3.0, 5.0, 7.0
"""The work that may wait ahead of a call's first try, its second and any later one."""
_LAST_TRY_S, _BEARABLE_S = 24.0, 2 * LONGEST_S
"""A client that has been outside for the first is about to give up. It has all the room, in a fleet that is
under the second. In a larger one such clients would fill the queue."""
_DELAY_S = 8.0
"""The longest that a refusal is kept from a client that does not wait by itself."""
_SDK_RETRIES = 2


class _Absence(NamedTuple):
    since: float
    due: float
    """When its `Retry-After` is over."""


class TurnedBack:
    def __init__(self) -> None:
        self._absent: OrderedDict[str, _Absence] = OrderedDict()
        """The latest refusal is last."""
        self.overflows = False
        """The fleet was too large when a request last came."""

    def refusal_s(self, rollout: str, retries: int, moment: float, calls: int, cost_s: float) -> int:
        """0 if it may join so many `calls`, which each take `cost_s`, and otherwise when to try again."""
        absent = self._absent
        while absent and next(iter(absent.values())).due + CALM_S < moment:  # It has gone for good.
            absent.popitem(last=False)
        fleet_s = (calls + len(absent)) * cost_s
        self.overflows = bool(absent) and fleet_s > LONGEST_S
        if not self.overflows:
            return 0
        is_last_try = rollout in absent and moment > absent[rollout].since + _LAST_TRY_S
        room_s = LONGEST_S if is_last_try and fleet_s < _BEARABLE_S else _ROOM_S[min(retries, _SDK_RETRIES)]
        return math.ceil(min(fleet_s - room_s, LONGEST_S)) if calls * cost_s > room_s else 0

    def delay_s(self, rollout: str, retries: int, moment: float) -> float:
        """How long to keep this request's refusal from it. Ask before `add`.

        Clients that retry at once, here or at one worker after another, would take all the CPU in refusals.
        """
        known = self._absent.get(rollout)
        is_hasty = moment < known.due - CALM_S if known else retries > _SDK_RETRIES
        return _DELAY_S * is_hasty

    def add(self, rollout: str, moment: float, after_s: float) -> None:
        known = self._absent.pop(rollout, None)
        self._absent[rollout] = _Absence(known.since if known else moment, moment + after_s)

    def remove(self, rollout: str) -> None:
        self._absent.pop(rollout, None)

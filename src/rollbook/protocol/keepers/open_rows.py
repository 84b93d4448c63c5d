"""Counting the rows that a shard's open calls will write against its disks, as each call is admitted.

A disk's level says only what has been written. A pause gathers calls whose rows all come at once, and without
this they could take the room that deletions and checkpoints need. See journal/bounded-load.md.
"""

import math

from rollbook.core.cluster.space import written_to
from rollbook.core.commands import Arrive, Refused
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.messages import Gauged
from rollbook.protocol.process import Process
from rollbook.protocol.room import gauge
from rollbook.protocol.waiting import every, now

_SHARE = 0.5
"""A host's open calls may take all that it can spare, or this much of what it can lend if that is more."""
_USUAL_S, _SHORT_S = 5.0, 0.05
"""How often the disks are measured while calls come, and once those have taken half of their room."""
_WEIGHT, _MOST_GROWTH = 1 / 16, 1.0


class OpenRows:
    """A row is taken to be as large as its request, and as much larger as the latest rows were.

    That is by a fixed amount if the reply is most of it, and by a share if the request's token ids are.
    """

    def __init__(self, process: Process, shard: int, log: Log) -> None:
        self._process, self._shard, self._log = process, shard, log
        self._sizes: dict[str, int] = {}
        """Of the requests whose rows have yet to come, by attempt."""
        self._booked = self._beyond = self._mean = 0.0
        self._growth = _MOST_GROWTH
        self._room, self._host = math.inf, ""
        """For all that is `_booked`, on the host that has the least."""
        self._measured_at = -math.inf

    def refusal(self, arrival: Arrive) -> Refused | None:
        """Books the call's row, unless it does not fit."""
        size = arrival.request.size
        fits = self._booked + (row := self._row_for(size)) <= self._room
        if now() > self._measured_at + (_USUAL_S if fits and 2 * self._booked < self._room else _SHORT_S):
            self._measured_at = math.inf
            self._process.crew.spawn(self._measure())
        if not fits:
            return Refused(
                503,
                "disk_full",
                f"The ledger's disk on host {self._host} has no room for this call beside the open ones. "
                "Try again, or delete ended rollouts and old checkpoints, or give that host more space.",
            )
        self._sizes[arrival.attempt] = size
        self._booked += row
        return None

    def _row_for(self, size: int) -> float:
        return size + max(self._beyond, size * self._growth)

    def stored(self, attempt: str, row_bytes: int) -> None:
        """Its room stays booked until a measurement has it."""
        if size := self._sizes.pop(attempt, 0):
            beyond = max(0, row_bytes - size)
            self._beyond += _WEIGHT * (beyond - self._beyond)
            self._growth += _WEIGHT * (min(beyond / size, _MOST_GROWTH) - self._growth)
        self._mean += _WEIGHT * (row_bytes - self._mean)

    def _recount(self) -> float:
        """A call that an earlier leader admitted is taken for a usual one."""
        calls = [call.id for call in self._log.book.unsettled.values() if not call.stored]
        self._sizes = {id: self._sizes[id] for id in calls if id in self._sizes}
        return sum(map(self._row_for, self._sizes.values())) + (len(calls) - len(self._sizes)) * self._mean

    def _share(self, host: str, room: Gauged) -> float:
        copies = sum(host in each.members for each in self._process.view.placements)
        return max(room.spare, _SHARE * room.working) / max(1, copies)

    async def _measure(self) -> None:
        view = self._process.view
        hosts = written_to(view.run, view.placements[self._shard])
        # What a follower lacks is left out, since a new leader does not know it.
        owed, before = self._recount() + self._log.end - self._log.durable, self._booked
        rooms = await every(gauge(self._process, host, self._shard) for host in hosts)
        shares = [(self._share(host, room), host) for host, room in zip(hosts, rooms, strict=True) if room]
        if shares:
            self._room, self._host = min(shares)
            self._booked += owed - before
        self._measured_at = now()

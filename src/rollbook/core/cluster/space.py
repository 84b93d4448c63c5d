"""When a host's disk counts as low or full, and what follows for new calls."""

from typing import Literal, NamedTuple

from msgspec.structs import replace

from rollbook.core.cluster.placement import Placement
from rollbook.core.cluster.run import Change, Run
from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB

Level = Literal["low", "full"]

_LOW_BYTES, _LOW_SHARE = 10240 * MIB, 0.3
_FULL_BYTES, _FULL_SHARE = 1024 * MIB, 0.1
_RECOVERY = 1.25
"""A level is left only with this much more room than its mark, so that it does not flap."""


class Room(NamedTuple):
    """A file system, or a quota."""

    free: int
    size: int


class Marks(NamedTuple):
    """Free bytes below which a host is low or full. The defaults shrink to suit a small disk."""

    low: int | None = None
    full: int | None = None

    def level(self, rooms: list[Room], before: Level | None) -> Level | None:
        levels = {self._level(room, before) for room in rooms}
        return "full" if "full" in levels else "low" if "low" in levels else None

    def _level(self, room: Room, before: Level | None) -> Level | None:
        full = min(_FULL_BYTES, _FULL_SHARE * room.size) if self.full is None else self.full
        low = max(min(_LOW_BYTES, _LOW_SHARE * room.size), 2 * full) if self.low is None else self.low
        if room.free < full * (_RECOVERY if before == "full" else 1):
            return "full"
        return "low" if room.free < low * (_RECOVERY if before else 1) else None


def publish(run: Run, host: str, level: Level | None) -> Change | None:
    if run.crowded.get(host) == level:
        return None
    others = {other: theirs for other, theirs in run.crowded.items() if other != host}
    return Change(replace(run, crowded=others | {host: level} if level else others))


def advice(host: str, level: Level) -> str:
    state = "is full, so new calls are refused" if level == "full" else "is nearly full"
    return (
        f"The ledger's disk on host {host} {state}. Delete ended rollouts and old checkpoints "
        "(`rollbook rollout delete`, `rollbook checkpoint delete`), or give that host more space."
    )


def require_space(run: Run, placement: Placement) -> None:
    """Only voters count, or a host that died while it was full would stop calls for good."""
    for host in placement.voters:
        if run.crowded.get(host) == "full":
            raise ApiError(503, "disk_full", advice(host, "full"))

"""When a host's disk counts as low or full, and what follows for new calls and for its copies."""

from typing import Literal, NamedTuple

from msgspec.structs import replace

from rollbook.core.cluster.placement import COPIES, Placement
from rollbook.core.cluster.run import Change, Run
from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB

Level = Literal["low", "full"]

_LOW_BYTES, _LOW_SHARE = 10240 * MIB, 0.3
_FULL_BYTES, _FULL_SHARE = 1024 * MIB, 0.1
_RECOVERY = 1.25
"""A level is left only with this much more room than its threshold, so that it does not flap."""
_RESERVE_BYTES, _RESERVE_SHARE = 32 * MIB, 0.025
_WORKING_SHARE = 0.75


class Room(NamedTuple):
    """A file system, or a quota."""

    free: int
    size: int
    reserved: int = 0
    """The part of `free` that is held back until nothing else is left."""
    sharers: int = 1
    """How many hosts' ledgers it has."""
    free_inodes: int = 0
    inodes: int = 0
    """0 if there is no limit to them. Some file systems say that by a number of free ones that cannot be."""

    @property
    def inode_bytes(self) -> int:
        """Each inode's share of the size. Thresholds hold for inodes at that rate."""
        return self.size // self.inodes if self.inodes and 0 <= self.free_inodes <= self.inodes else 0

    def in_inodes(self) -> "Room":
        """Its inodes, as the bytes that they stand for."""
        return self._replace(free=self.free_inodes * self.inode_bytes) if self.inode_bytes else self


class Headroom(NamedTuple):
    spare: int
    """What a host can take on and still not be full. It may be negative."""
    working: int
    """What it can lend to work that gives it back. A quota does not bound that."""


def reserve_for(size: int) -> int:
    return int(min(_RESERVE_BYTES, _RESERVE_SHARE * size))


def wants_reserve(unused: int, reserve: int, *, held: bool) -> bool:
    """It is taken only from a disk with so much room that no work under way can be counting on it."""
    return unused >= (reserve if held else 5 * reserve)


class Thresholds(NamedTuple):
    """Free bytes below which a host is low or full. The defaults shrink to suit a small disk."""

    low: int | None = None
    full: int | None = None

    def level(self, rooms: list[Room], before: Level | None) -> Level | None:
        levels = {self._level(room, before) for room in (*rooms, rooms[0].in_inodes())}
        return "full" if "full" in levels else "low" if "low" in levels else None

    def headroom(self, rooms: list[Room]) -> Headroom:
        """The first room is the file system's. The rest of it is left for deletions to be recorded."""
        disk = rooms[0]
        unused = disk.free - disk.reserved
        working = min(_WORKING_SHARE * disk.free, unused - reserve_for(disk.size) / 4) / disk.sharers
        spare = min((room.free - _RECOVERY * self._full(room)) / room.sharers for room in rooms)
        return Headroom(int(min(spare, working)), int(working))

    def for_released(self, rooms: list[Room], size: int) -> int:
        """What released transcripts, which now take `size`, may take: half of the room above the low
        threshold.

        So they never make a host low, and give way as the ledger or another program grows.
        A quota's room, which comes after the file system's, has not counted them.
        """
        free = [rooms[0].free + size * rooms[0].sharers, *(room.free for room in rooms[1:])]
        above = (
            (has - _RECOVERY * self._low(room)) / room.sharers for has, room in zip(free, rooms, strict=True)
        )
        return max(0, int(min(above) / 2))

    def files_for_released(self, disk: Room, files: int) -> int:
        """As `for_released`, for the number of their files."""
        each = disk.inode_bytes
        return self.for_released([disk.in_inodes()], files * each) // each if each else files

    def _low(self, room: Room) -> float:
        usual = max(min(_LOW_BYTES, _LOW_SHARE * room.size), 2 * self._full(room))
        return usual if self.low is None else self.low

    def _full(self, room: Room) -> float:
        return min(_FULL_BYTES, _FULL_SHARE * room.size) if self.full is None else self.full

    def _level(self, room: Room, before: Level | None) -> Level | None:
        full, low = self._full(room), self._low(room)
        if room.free < full * (_RECOVERY if before == "full" else 1):
            return "full"
        return "low" if room.free < low * (_RECOVERY if before else 1) else None


def publish(run: Run, host: str, level: Level | None) -> Change | None:
    if run.crowded.get(host) == level:
        return None
    others = {other: theirs for other, theirs in run.crowded.items() if other != host}
    return Change(replace(run, crowded=others | {host: level} if level else others))


def advice(host: str, level: Level) -> str:
    state = "is full, so new calls that need it are refused" if level == "full" else "is nearly full"
    return (
        f"The ledger's disk on host {host} {state}. Delete ended rollouts and old checkpoints "
        "(`rollbook rollout delete`, `rollbook checkpoint delete`), or give that host more space or inodes."
    )


def standing_aside(run: Run, placement: Placement) -> str | None:
    """A full voter that the shard can do without. If the others are filling too, all three copies stay."""
    crowded = [host for host in placement.voters if host in run.crowded]
    alone = len(placement.voters) == COPIES and len(crowded) == 1
    return crowded[0] if alone and run.crowded[crowded[0]] == "full" else None


def stays_out(run: Run, placement: Placement, learner: str) -> bool:
    """Whether it would stop calls that the voters can take."""
    full = {host for host, level in run.crowded.items() if level == "full"}
    return learner in full and len(placement.voters) > 1 and full.isdisjoint(placement.voters)


def written_to(run: Run, placement: Placement) -> list[str]:
    """The hosts whose room bounds what the shard may take on. A learner is fed only while it has room."""
    return [host for host in placement.voters if host != standing_aside(run, placement)]


def require_space(run: Run, placement: Placement) -> None:
    """Only voters count, or a host that died while it was full would stop calls for good."""
    for host in written_to(run, placement):
        if run.crowded.get(host) == "full":
            raise ApiError(503, "disk_full", advice(host, "full"))

"""Damage to what disks hold, rationed to what the design tolerates: one bad disk or rack at a time."""

from rollbook.protocol import timing
from rollbook.protocol.keepers import reading
from rollbook.sim.cluster import Cluster
from rollbook.sim.disk import File
from rollbook.sim.world import World


class Vandal:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world = world
        self._cluster = cluster
        self._bad: list[str] = []
        """A disk stays bad until its damage has been found and replaced, and its copies have caught up."""
        self._backups: dict[str, list[dict[int, File]]] = {host: [{}] for host in cluster.hosts}
        self._wrecked = False

    def look_around(self) -> None:
        """Take backups, to bring back as old disks later."""
        if {"old_disk", "old_index"}.intersection(self._world.shape.faults):
            for host, drive in self._cluster.drives.items():
                self._backups[host].append({shard: file.copy() for shard, file in drive.files.items()})

    def _still_bad(self) -> list[str]:
        cluster = self._cluster
        self._bad = [
            host
            for host in self._bad
            if any(file.flips for file in cluster.drives[host].files.values()) or not cluster.caught_up(host)
        ]
        return self._bad

    def may_damage(self, *hosts: str) -> bool:
        """Several must be of one rack, and so share no shard."""
        return len(self._cluster.hosts) > 1 and not self._wrecked and set(self._still_bad()) <= set(hosts)

    def scrub_s(self) -> float:
        """How long a keeper needs to read back a disk that has flipped bits, at a full chunk each time."""
        laps = [0.0]
        for drive in self._cluster.drives.values():
            damaged = (len(file.data) - file.first for file in drive.files.values() if file.flips)
            laps += (size / reading.CHUNK_BYTES * timing.SCRUB * len(drive.files) for size in damaged)
        return max(laps)

    def excuses_stall(self) -> bool:
        """Whether some shard has two copies that a keeper cannot tell from lost ones."""
        cluster, bad = self._cluster, self._still_bad()
        for shard, placement in cluster.store.placements.items():
            files = [cluster.drives[host].files.get(shard) for host in placement.voters if host not in bad]
            if len(files) < len(placement.voters) and any(not f or not f.confirmed for f in files):
                return True
        return self._wrecked and bool(bad)

    def _note_damaged(self, host: str) -> None:
        self._bad += [] if host in self._bad else [host]
        self._cluster.drives[host].ever_faulty = True

    def empty(self, host: str) -> None:
        self._note_damaged(host)
        self._cluster.drives[host].swap_for({})

    def age(self, host: str) -> None:
        self._note_damaged(host)
        backup = self._world.random.choice(self._backups[host][-4:])
        self._cluster.drives[host].swap_for({shard: file.copy() for shard, file in backup.items()})

    def lose_segment(self, host: str) -> None:
        self._note_damaged(host)
        drive = self._cluster.drives[host]
        for file in (file for file in drive.files.values() if file.segments):
            drive.destroyed.append(file.copy())
            at = self._world.random.randrange(len(file.segments))
            self._world.note("fault", "the segment at %d goes, of %s", file.segments[at], file.segments)
            if at == len(file.segments) - 1:
                file.cut(file.segments[at])
            elif at == 0:
                file.drop_first()
            else:
                file.flips |= dict.fromkeys(range(file.segments.pop(at), file.segments[at]), 0xFF)

    def replace_index(self, host: str, *, old: bool) -> None:
        """The log makes it again, so this is no bad disk."""
        backup = self._world.random.choice(self._backups[host][-4:]) if old else {}
        for shard, file in self._cluster.drives[host].files.items():
            file.index = dict(backup.get(shard, File()).index)

    def flip(self, host: str) -> None:
        self._note_damaged(host)
        for file in self._cluster.drives[host].files.values():
            size = len(file.data)
            self._flip(file, max(file.first, size - 300) if self._world.chance(0.4) else file.first, size)
            if file.index and self._world.chance(0.5):  # Where it is mended in place, and not cut off.
                self._flip(file, file.first, file.segments[-1] if file.segments else 0)

    def _flip(self, file: File, start: int, end: int) -> None:
        if start < end:
            at = self._world.random.randrange(start, end)
            file.flips[at] = 1 << self._world.random.randrange(8)
            self._world.note("fault", "a bit flips at %d of %d", at, len(file.data))

    def disaster_victims(self) -> list[str]:
        """Two hosts or more, or the only one. None if a disk is bad already in a way that nothing shows."""
        hosts, random = self._cluster.hosts, self._world.random
        return (
            [] if self._still_bad() else random.sample(hosts, random.randint(min(2, len(hosts)), len(hosts)))
        )

    def wreck(self, host: str) -> None:
        """Damage that shows: the disk is empty, or is corrupt at a place that its later frames vouch for."""
        self._wrecked = True
        for shard, confirmed in self._cluster.confirmed.items():
            if not self._cluster.store.placements[shard].floor:
                confirmed.clear()  # It has answered nobody yet, so it may start afresh.
        files = self._cluster.drives[host].files.values()
        if self._world.chance(0.5) or not all(file.confirmed for file in files):
            self.empty(host)
        else:
            self._note_damaged(host)
            for file in files:
                self._flip(file, file.first, file.confirmed)

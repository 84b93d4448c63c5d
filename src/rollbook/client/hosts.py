"""The cluster's hosts, and what is moving between them."""

from typing import Literal

from msgspec import Struct

from rollbook.client.records import Quarantine, Record


class Host(Struct):
    name: str
    state: Literal["active", "draining", "drained"]
    running: bool
    """It has workers in the cluster."""
    copies: int
    leads: int
    etcd: bool
    address: str | None = None
    port: int | None = None
    workers: list[str] = []
    rack: str | None = None
    quarantined: dict[str, Quarantine] = {}
    """By worker, or for an operator's under the host's name."""
    unfit: str | None = None
    """Why copies that are due to move there do not."""
    stalled: str | None = None
    """Why its drain cannot hand over its released transcripts."""


class Move(Struct):
    shard: int
    source: str | None
    """None if the copy replaces one that was lost."""
    target: str


class Hosts(Record):
    hosts: list[Host]
    moves: list[Move]
    balanced: bool
    """No copy and no lead is moving, or due to."""
    etcd_moving: bool
    obstacles: tuple[str, ...] = ()
    """Why some shards cannot get the new copies that they need."""

    def find(self, name: str) -> Host | None:
        return next((host for host in self.hosts if host.name == name), None)

    def until_added(self, name: str) -> str | None:
        """What is left to happen before this host has its share. None once it has."""
        host = self.find(name)
        if host and host.quarantined and not host.running:
            return f"waiting for the quarantine of {name} to end"
        if not host or not host.running:
            return f"waiting for `rollbook node` to run on {name}"
        if host.unfit and not host.copies:
            return f"{name} can take no copy: {host.unfit}"
        return self._moving() or (None if self.balanced else "balancing")

    def until_drained(self, name: str) -> str | None:
        """What is left to happen before this host holds nothing and the others are balanced."""
        host, moving = self.find(name), self._moving()
        if host and host.state != "drained" and not moving:
            if host.stalled and not host.copies:
                return f"the drain of {name} waits, as {host.stalled}"
            if host.etcd and not host.copies:
                return f"waiting for a host with `etcd` on its PATH to take over the member on {name}"
            if not host.copies:
                dead = f": if it is dead, run `rollbook host release {name}`" if host.quarantined else ""
                return f"waiting for {name} to hand over its released transcripts{dead}"
            why = f"a shard waits, as {self.obstacles[0]}" if self.obstacles else "waiting for their leaders"
            return f"{name} has {host.copies} copies: {why}"
        left = f"{name} has {host.copies} copies: " if host and host.copies else ""
        return left + moving if moving else None if self.balanced else "balancing"

    def until_quarantined(self, name: str) -> str | None:
        host = self.find(name)
        if not host or name not in host.quarantined or not host.running:
            return None
        return f"waiting for the workers of {name} to leave, after any pause"

    def _moving(self) -> str | None:
        moving = [f"shard {move.shard} to {move.target}" for move in self.moves]
        moving += ["an etcd member"] * self.etcd_moving
        return f"moving {', '.join(moving)}" if moving else None

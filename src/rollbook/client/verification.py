"""What the cluster answers when asked to verify its disks."""

from typing import Literal

from msgspec import Struct

from rollbook.client.records import Record


class Finding(Struct):
    shard: int
    host: str | None
    """None if it concerns every copy."""
    kind: Literal["log", "index", "copies", "checkpoint", "host"]
    outcome: Literal["repaired", "unrepaired", "unchecked"]
    detail: str
    position: int | None = None
    """In the shard's log."""
    rollouts: list[str] = []
    """Up to 100 of those that have lost rows in this copy."""
    checkpoints: list[str] = []
    """Those that are known to be harmed."""


class Verification(Record):
    done: float
    """From 0 to 1."""
    shards: int
    copies: int
    """This and the next two count the copies that have been read to the end."""
    bytes: int
    rollouts: int
    checkpoints: int
    findings: list[Finding]

    def count(self, outcome: str) -> int:
        return sum(finding.outcome == outcome for finding in self.findings)

    @property
    def sound(self) -> bool:
        """Every copy was checked, and whatever was damaged has been repaired."""
        return self.done == 1 and self.count("repaired") == len(self.findings)

"""Sandbox platforms: the protocol that `Runner` uses, drivers, and a test for a driver of your own."""

from rollbook.trainers.sandboxes.conformance import check_driver
from rollbook.trainers.sandboxes.docker import Docker
from rollbook.trainers.sandboxes.limits import Limits
from rollbook.trainers.sandboxes.network import Bridge
from rollbook.trainers.sandboxes.processes import Processes
from rollbook.trainers.sandboxes.protocol import (
    Caller,
    SandboxError,
    Sandboxes,
    SandboxLost,
    SnapshotMissing,
    State,
)
from rollbook.trainers.sandboxes.qemu import Qemu
from rollbook.trainers.sandboxes.relayed import under_exec
from rollbook.trainers.sandboxes.runc import Criu, Runc

__all__ = [
    "Bridge",
    "Caller",
    "Criu",
    "Docker",
    "Limits",
    "Processes",
    "Qemu",
    "Runc",
    "SandboxError",
    "SandboxLost",
    "Sandboxes",
    "SnapshotMissing",
    "State",
    "check_driver",
    "under_exec",
]

"""Sandbox platforms: the protocol that `Runner` uses, drivers, and a test for a driver of your own."""

from rollbook.trainers.sandboxes.conformance import check_driver
from rollbook.trainers.sandboxes.processes import Processes
from rollbook.trainers.sandboxes.protocol import (
    Caller,
    SandboxError,
    Sandboxes,
    SandboxLost,
    SnapshotMissing,
    State,
)
from rollbook.trainers.sandboxes.relayed import under_exec

__all__ = [
    "Caller",
    "Processes",
    "SandboxError",
    "SandboxLost",
    "Sandboxes",
    "SnapshotMissing",
    "State",
    "check_driver",
    "under_exec",
]

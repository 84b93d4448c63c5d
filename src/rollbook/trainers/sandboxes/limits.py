"""What one sandbox may use, and what its root user may do."""

from dataclasses import astuple, dataclass

CAPABILITIES = "CHOWN", "DAC_OVERRIDE", "FOWNER", "FSETID", "KILL", "SETGID", "SETUID"
"""Enough to install packages and run tests. It cannot change its network, mount, or make devices."""


@dataclass(frozen=True)
class Limits:
    memory_mib: int = 4096
    cpus: float = 2.0
    processes: int = 1024
    """Threads count too. A virtual machine has only its memory as a limit on them."""
    disk_mib: int = 8192
    """For what it writes. Only what it has written takes room. `Docker` leaves this to its engine."""

    def __post_init__(self) -> None:
        if not all(each > 0 for each in astuple(self)):
            raise ValueError(f"Every limit must be above 0: {self}.")

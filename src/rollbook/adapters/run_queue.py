"""What the kernel's scheduler says of this thread."""

from pathlib import Path


def queued_s() -> float:
    """How long it has been ready to run, and had no core. A kernel that does not say counts as idle."""
    try:
        return int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
    except OSError:
        return 0.0

"""What the kernel's scheduler says of this thread."""


def queued_s() -> float:
    """How long it has been ready to run, and had no core. A kernel that does not say counts as idle."""
    try:
        with open("/proc/thread-self/schedstat", "rb", buffering=0) as said:
            return int(said.read(128).split()[1]) / 1e9
    except OSError:
        return 0.0

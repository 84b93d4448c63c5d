"""What the kernel's scheduler says of this thread, and of the machine."""

import os

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def queued_s() -> float:
    """How long it has been ready to run, and had no core. A kernel that does not say counts as idle."""
    try:
        with open("/proc/thread-self/schedstat", "rb", buffering=0) as said:
            return int(said.read(128).split()[1]) / 1e9
    except OSError:
        return 0.0


def cores_s() -> tuple[float, float]:
    """How long all the machine's cores have run, and how long a hypervisor has kept them from running."""
    try:
        with open("/proc/stat", "rb", buffering=0) as said:
            user, nice, system, _, _, irq, softirq, stolen = map(int, said.read(256).split()[1:9])
    except OSError:
        return 0.0, 0.0
    return (user + nice + system + irq + softirq) / _TICKS_PER_S, stolen / _TICKS_PER_S

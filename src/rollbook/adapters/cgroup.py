"""The memory limit of this process's container or service."""

from contextlib import suppress
from pathlib import Path

_LIMITS = {"": "memory.max", "memory": "memory.limit_in_bytes"}
"""By controller, which version 2 of cgroups does not name."""


def memory_limit(root: Path = Path("/")) -> int | None:
    """The least of its group's and those above. A container may see its own group as the topmost."""
    found: list[int] = []
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controller, path = line.split(":", 2)
            group = Path(path.lstrip("/"))
            for each in (group, *group.parents) if controller in _LIMITS else ():
                with suppress(OSError, ValueError):  # With no limit it says "max".
                    file = root / "sys/fs/cgroup" / controller / each / _LIMITS[controller]
                    found.append(int(file.read_text()))
    return min(found, default=None)

"""The limit on a process's open files. Each open call takes a socket, and the usual soft limit is 1,024."""

import resource

_MACOS_MOST = 10_240
"""macOS reports no hard limit, and refuses a soft one above this."""


def raise_open_file_limit() -> int:
    """Raises the soft limit as far as the hard one allows, and returns it."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    most = max(soft, _MACOS_MOST) if hard == resource.RLIM_INFINITY else hard
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, hard))
    return most

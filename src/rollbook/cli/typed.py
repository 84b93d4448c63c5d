"""Options as people type them."""

import os
import re

_HOME = re.compile(r"(--[\w-]+=)?(~.*)", re.DOTALL)


def entries(listed: str) -> list[str]:
    """Of a list with commas or spaces, such as `a=1, b = 2`."""
    return re.findall(r"[^,;\s]+", re.sub(r"\s*=\s*", "=", listed))


def at_home(argument: str) -> str:
    """A shell leaves `~` alone after `--dir=` and in quotes, and systemd and `subprocess` always do."""
    found = _HOME.fullmatch(argument)
    return (found[1] or "") + os.path.expanduser(found[2]) if found else argument

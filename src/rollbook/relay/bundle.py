"""Joins this package into the one file that a sandbox needs. Run as a program, it runs that file.

So the other modules use only Python 3.6's own library, take names from one another only by
`from rollbook.relay.MODULE import NAME`, and never define one name twice.
"""

import os
import re

MODULES = (
    *("__init__", "messages", "retrying", "pieces", "caller", "sight", "workers", "following", "receipts"),
    *("reading", "keep_alives", "keys", "last_reply", "exchange", "door", "outlasting", "command"),
)
"""Each comes after those that it imports."""
_OWN_IMPORT = re.compile(r"^from rollbook\.relay\.\w+ import (\([^)]*\)|.*)\n", re.MULTILINE)


def source() -> str:
    parts = []
    for module in MODULES:
        with open(os.path.join(os.path.dirname(__file__), f"{module}.py"), encoding="utf-8") as file:
            parts.append(_OWN_IMPORT.sub("", file.read()))
    return "#!/usr/bin/env python3\n" + "\n\n".join(parts)


if __name__ == "__main__":
    exec(compile(source(), "rollbook_exec.py", "exec"), {"__name__": "__main__"})

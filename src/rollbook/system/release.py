"""The name of the code that is running."""

import os
from collections.abc import Iterator
from functools import cache
from hashlib import sha256
from importlib.metadata import version
from pathlib import Path

from rollbook.system import paths


def _sources(folder: str) -> Iterator[str]:
    """Every process reads them as it starts, and `pathlib` would take twice as long."""
    for name in sorted(os.listdir(folder)):
        path = f"{folder}/{name}"
        if name.endswith(".py"):
            yield path
        elif name not in ("sim", "__pycache__") and paths.is_directory(Path(path)):  # A wheel has neither.
            yield from _sources(path)


@cache
def release() -> str:
    """The package's version and a digest of its source, such as `0.4.0+1a2b3c4d`.

    Builds from different commits may share a version, and yet refuse to work together. The digest tells them
    apart however they were installed. A process that may outlive an upgrade should ask as it starts.
    """
    root, digest = os.path.dirname(os.path.dirname(__file__)), sha256()
    for path in _sources(root):
        with open(path, "rb", buffering=0) as file:
            digest.update(b"%b\0%b\0" % (os.fsencode(path[len(root) + 1 :]), file.read()))
    return f"{version('rollbook')}+{digest.hexdigest()[:8]}"

"""The name of the code that is running."""

from collections.abc import Iterator
from functools import cache
from hashlib import sha256
from importlib.metadata import version
from pathlib import Path

from rollbook import paths


def _sources(folder: Path) -> Iterator[Path]:
    for path in sorted(paths.inside(folder)):
        if path.suffix == ".py":
            yield path
        elif path.name not in ("sim", "__pycache__") and paths.is_directory(path):  # A wheel has neither.
            yield from _sources(path)


@cache
def release() -> str:
    """The package's version and a digest of its source, such as `0.4.0+1a2b3c4d`.

    Builds from different commits may share a version, and yet refuse to work together. The digest tells them
    apart however they were installed. A process that may outlive an upgrade should ask as it starts.
    """
    root, digest = Path(__file__).parent, sha256()
    for path in _sources(root):
        digest.update(b"%b\0%b\0" % (bytes(path.relative_to(root)), path.read_bytes()))
    return f"{version('rollbook')}+{digest.hexdigest()[:8]}"

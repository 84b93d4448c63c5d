"""The name of the code that is running."""

from functools import cache
from hashlib import sha256
from importlib.metadata import version
from pathlib import Path


@cache
def release() -> str:
    """The package's version and a digest of its source, such as `0.4.0+1a2b3c4d`.

    Builds from different commits may share a version, and yet refuse to work together. The digest tells them
    apart however they were installed. A process that may outlive an upgrade should ask as it starts.
    """
    root, digest = Path(__file__).parent, sha256()
    for path in sorted(root.rglob("*.py")):
        if (name := path.relative_to(root)).parts[0] != "sim":  # Only a clone has the simulator.
            digest.update(b"%b\0%b\0" % (bytes(name), path.read_bytes()))
    return f"{version('rollbook')}+{digest.hexdigest()[:8]}"

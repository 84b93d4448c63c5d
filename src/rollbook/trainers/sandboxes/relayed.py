"""Running a sandbox's command under `rollbook exec`, in an image that has only Python."""

from collections.abc import Sequence
from functools import cache

from rollbook.relay import bundle

PROGRAM = ".rollbook/exec.py"


def under_exec(command: Sequence[str]) -> tuple[list[str], dict[str, bytes]]:
    """The command and the files to give to `Sandboxes.start`."""
    return ["python3", "-I", "-S", PROGRAM, "--", *command], {PROGRAM: _source()}


@cache
def _source() -> bytes:
    return bundle.source().encode()

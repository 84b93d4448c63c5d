"""Small files and names that outlast a power cut."""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

from rollbook.system import paths

BAD_BLOCK = (errno.EIO, errno.ENODATA, errno.EILSEQ, errno.EBADMSG, errno.EUCLEAN)
"""How disks and file systems say that they do not have the bytes that they were given."""


def sync_directory(path: Path) -> None:
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def make_directory(path: Path) -> None:
    """It is private, as is each parent that it lacked."""
    if paths.is_directory(path):
        return
    make_directory(path.parent)
    path.mkdir(mode=0o700, exist_ok=True)
    try:
        sync_directory(path.parent)
    except OSError:
        path.rmdir()  # Or the next try would find it, and take it to be durable.
        raise


def open_private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)


def write_private(path: Path, data: bytes) -> None:
    """Replaces the file atomically and durably, with mode 0600."""
    with replacing(path) as file:
        file.write(data)


@contextmanager
def replacing(path: Path, buffering: int = -1) -> Iterator[IO[bytes]]:
    """As `write_private`, for what the block writes. If that raises, the file stays as it was."""
    draft = path.with_name(f".{path.name}.new")
    draft.unlink(missing_ok=True)
    with open(draft, "xb", buffering, opener=open_private) as file:
        yield file
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_directory(path.parent)

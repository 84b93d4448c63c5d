"""Asking what is on a disk. Only "no such file" means that a file is absent, and any other error is raised.

The standard library's own questions do not tell the two apart. `os.path.exists` and `os.walk` hide every
error, as `Path.glob` does from Python 3.13 and `Path.exists` from 3.14.
"""

import ctypes
import os
import re
import stat
import struct
from fnmatch import fnmatchcase
from pathlib import Path

_AT_FDCWD, _STATX_BTIME = -100, 0x800


def status(path: Path) -> os.stat_result | None:
    try:
        return path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return None


def birth_ns(path: Path) -> int:
    """When the file was made, which no copy can take over. 0 if its file system does not record that."""
    found = ctypes.create_string_buffer(256)
    if ctypes.CDLL(None, use_errno=True).statx(_AT_FDCWD, bytes(path), 0, _STATX_BTIME, found):
        raise OSError(number := ctypes.get_errno(), os.strerror(number), str(path))
    mask, seconds, nanoseconds = struct.unpack_from("=I76xqI", found)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0


def exists(path: Path) -> bool:
    return status(path) is not None


def is_directory(path: Path) -> bool:
    return (found := status(path)) is not None and stat.S_ISDIR(found.st_mode)


def is_file(path: Path) -> bool:
    return (found := status(path)) is not None and stat.S_ISREG(found.st_mode)


def is_link(path: Path) -> bool:
    try:
        return stat.S_ISLNK(os.lstat(path).st_mode)
    except FileNotFoundError:
        return False


def is_mount_point(path: Path) -> bool:
    """Unlike `os.path.ismount`, it also sees a directory that is bound from the same file system."""
    escaped = re.sub(rb"[ \t\n\\]", lambda found: b"\\%03o" % ord(found[0]), bytes(path.resolve()))
    return any(line.split(b" ")[1] == escaped for line in Path("/proc/self/mounts").read_bytes().splitlines())


def inside(folder: Path, pattern: str = "*") -> list[Path]:
    """Those whose names match, in no order. A folder that is absent has none."""
    try:
        names = os.listdir(folder)
    except FileNotFoundError:
        return []
    return [folder / name for name in names if fnmatchcase(name, pattern)]

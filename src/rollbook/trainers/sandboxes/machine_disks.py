"""A virtual machine's disks, from outside: reading its files, and keeping the image that it started on."""

import mmap
import os
import re
import subprocess
import tempfile
from collections.abc import Container
from contextlib import suppress
from hashlib import sha256
from pathlib import Path, PurePosixPath

from rollbook.system import paths
from rollbook.trainers.sandboxes import host
from rollbook.trainers.sandboxes.protocol import MOST_READ_BYTES, SandboxError, SandboxLost

NOBODY = 65534
_UUID_AT = 1024 + 0x68
"""In an ext4 file system."""


class Disk:
    """An ext4 file system in a file. It is read by debugfs, and never mounted."""

    def __init__(self, file: Path, top: str = "", *, user: int | None = None) -> None:
        self._file, self._top, self._user = file, top, user

    def status(self, path: PurePosixPath) -> bytes:
        """As debugfs prints it. It is empty if nothing is there."""
        return self._ask("stat", path)

    def read(self, path: PurePosixPath, last: int | None = None) -> bytes:
        if not (found := re.match(rb"Inode: \d+ +Type: regular.*?Size: (\d+)", self.status(path), re.DOTALL)):
            raise FileNotFoundError(f"No plain file: {path}")
        if last is None and int(found[1]) > MOST_READ_BYTES:
            raise SandboxError(f"{path} is over {MOST_READ_BYTES >> 20} MiB.")
        return self._ask("cat", path, last)

    def _ask(self, request: str, path: PurePosixPath, last: int | None = None) -> bytes:
        if "\n" in str(path):
            raise ValueError(f"{str(path)!r} has a line break.")
        quoted = '"{}/{}"'.format(self._top, str(path).replace('"', '""'))
        with self._file.open("rb") as disk, tempfile.TemporaryFile() as errors:
            with subprocess.Popen(
                ["debugfs", "-c", "-R", f"{request} {quoted}", "/dev/stdin"],
                stdin=disk,
                stdout=subprocess.PIPE,
                stderr=errors,
                user=self._user,
                group=self._user,
                extra_groups=[],
            ) as debugfs:
                assert debugfs.stdout
                said = host.read_end(debugfs.stdout, last) if last else host.read_whole(debugfs.stdout, path)
            errors.seek(0)
            if debugfs.returncode or b"Filesystem not open" in errors.read():
                raise SandboxLost(f"The disk {self._file} cannot be read.")
        return said


def read_overlaid(own: Path, image: Path, path: PurePosixPath, last: int | None) -> bytes:
    """A file as the machine sees it: from its own disk, or from the image unless its own disk hides that."""
    upper = Disk(own, "/upper", user=NOBODY)  # The machine chose every byte of it.
    with suppress(FileNotFoundError):
        return upper.read(path, last)
    for each in *reversed(path.parents[:-1]), path:
        if not (status := upper.status(each)):
            return Disk(image).read(path, last)
        if not re.match(rb"Inode: \d+ +Type: directory", status) or b"trusted.overlay.opaque" in status:
            break
    return upper.read(path, last)  # It raises, unless the machine has just made the file.


class Images:
    """A machine's memory has parts of its image, so it can go on with that very file and no other.

    Building the folder again gives another, even from the same files. So each image in use gets a hard link
    in the driver's directory, where the two share a file system.
    """

    def __init__(self, folder: Path, current: Path) -> None:
        self._folder, self._current = folder, current
        folder.mkdir(mode=0o700, exist_ok=True)

    def keep_current(self) -> str:
        """Returns its id."""
        found = _id_of(self._current)
        with suppress(OSError):  # It is kept already, or on another file system.
            os.link(self._current.resolve(), self._folder / found)
        return found

    def find(self, wanted: str) -> Path | None:
        places = self._folder / wanted, self._current
        return next((each for each in places if paths.is_file(each) and _id_of(each) == wanted), None)

    def drop_all_but(self, needed: Container[str]) -> None:
        """A file that still has another name takes no room, and may be another driver's current image."""
        for each in paths.inside(self._folder):
            with suppress(FileNotFoundError):
                if each.name not in needed and each.stat().st_nlink == 1:
                    each.unlink()


def was_mounted(image: Path, memory: Path) -> bool:
    """Whether a machine's saved memory has the image's random id, as that of every file system in use."""
    with image.open("rb") as file:
        file.seek(_UUID_AT)
        uuid = file.read(16)
    with memory.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as saved:
        return saved.find(uuid) >= 0


def _id_of(image: Path) -> str:
    """From its superblock, which has a random id and the time of the last write."""
    with image.open("rb") as file:
        return sha256(file.read(2048)).hexdigest()[:32]

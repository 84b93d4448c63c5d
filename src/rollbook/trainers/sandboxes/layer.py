"""The layer in which a container's writes land: packing it for a snapshot, and telling whether it is sound.

It is packed since a copy would lose what its target cannot store. On NFS, that is the attribute by which a
folder that was removed and made again hides the image's files.
"""

import errno
import os
import stat
from pathlib import Path

from rollbook.system import paths
from rollbook.trainers.sandboxes import host
from rollbook.trainers.sandboxes.protocol import SandboxError

PACKED, _SOCKETS = "disk.tar", "sockets"
"""In a snapshot's folder. tar leaves sockets' files out, so they are listed beside it."""
_TAR = "tar", "--force-local", "--numeric-owner", "--xattrs", "--xattrs-include=*"
_LONGEST_PATH = 4000
"""tar packs a path that is too long for the kernel, and then cannot unpack it."""
_SPARE_INODES = 8


def packing(upper: Path, file: Path) -> list[str]:
    """The words of the command that packs the layer."""
    return [*_TAR, "--create", "--sparse", "--format=posix", f"--file={file}", f"--directory={upper}", "."]


def list_sockets(upper: Path, snapshot: Path) -> None:
    too_long = "-path", "?" * _LONGEST_PATH + "*", "-printf", "!", "-quit"
    sockets = "-type", "s", "-printf", r"%m %U %G %P\0"
    listed = host.run("env", "--chdir", upper, "LC_ALL=C", "find", ".", *too_long, "-o", *sockets)
    if listed.endswith(b"!"):
        raise SandboxError(f"No snapshot can keep a path of over {_LONGEST_PATH} bytes.")
    (snapshot / _SOCKETS).write_bytes(listed)


def unpack(snapshot: Path, upper: Path) -> None:
    upper.mkdir()
    host.run(*_TAR, "--extract", f"--file={snapshot / PACKED}", f"--directory={upper}")
    for line in (snapshot / _SOCKETS).read_bytes().split(b"\0")[:-1]:
        mode, user, group, name = line.split(b" ", 3)
        os.mknod(path := upper / os.fsdecode(name), stat.S_IFSOCK)
        os.chown(path, int(user), int(group))
        path.chmod(int(mode, 8))


def reserve_inodes(mounted: Path) -> None:
    """Keeps a few from the container, since mounting the overlay at a restore needs some for a moment."""
    try:
        for number in range(_SPARE_INODES):
            (mounted / f"spare-{number}").touch()
    except OSError as error:
        if error.errno != errno.ENOSPC:  # The snapshot's own files may have left fewer.
            raise


def has_lost_writes(mounted: Path) -> bool:
    """A write to the layer succeeds even if this machine's disk is full, and fails later, unseen.

    ext4 counts each such failure, of data as a warning and of its own records as an error.
    """
    if not (found := paths.status(mounted)) or (device := found.st_dev) == mounted.parent.stat().st_dev:
        return False
    name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    counts = (Path("/sys/fs/ext4", name, each) for each in ("errors_count", "warning_count"))
    return any(int(each.read_text()) for each in counts if paths.exists(each))  # Linux 5.9 added the second.

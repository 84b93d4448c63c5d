"""Programs, processes and files of this machine, as the drivers use them."""

import errno
import os
import shlex
import stat
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path, PurePosixPath
from typing import IO, BinaryIO

from rollbook.trainers.sandboxes.protocol import MOST_READ_BYTES, SandboxError

LIMIT_S = 600.0
"""For any one step, such as copying a disk."""


class ProgramFailed(SandboxError):
    def __init__(self, arguments: list[str], said: str) -> None:
        super().__init__(f"{shlex.join(arguments)[:200]} failed: {said}")
        self.said = said


def run(*words: object, stdin: bytes = b"") -> bytes:
    arguments = [*map(str, words)]
    try:
        done = subprocess.run(arguments, input=stdin, capture_output=True, timeout=LIMIT_S, check=False)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise SandboxError(f"Cannot run {arguments[0]}: {error}") from error
    if done.returncode:
        raise ProgramFailed(arguments, done.stderr.decode(errors="replace").strip()[-600:])
    return done.stdout


def copy(source: Path, target: Path) -> None:
    """Keeps owners, links and holes. It shares blocks where the file system can."""
    run("cp", "--archive", "--reflink=auto", "--sparse=always", "--no-target-directory", source, target)


def make_file_system(file: Path, size_mib: int, *options: object) -> None:
    """In a sparse file. It has no journal, since no sandbox outlives a crash of its machine."""
    features = "^has_journal,^metadata_csum,^resize_inode,uninit_bg,sparse_super2"
    run("mke2fs", "-q", "-t", "ext4", "-m", "0", "-O", features, *options, file, f"{size_mib}M")


def wait_until(test: Callable[[], object], what: str, limit_s: float = LIMIT_S) -> None:
    deadline, pause_s = time.monotonic() + limit_s, 0.002
    while not test():
        if time.monotonic() > deadline:
            raise SandboxError(f"Waited {limit_s:g} s for {what}.")
        time.sleep(pause_s := min(2 * pause_s, 0.05))


def status_of(pid: int | str) -> list[str]:
    """The fields of /proc/PID/stat after the program's name, or none if that process has ended."""
    with suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].decode().split()
        return fields if fields[0] not in "ZX" else []
    return []


def identity_of(pid: int) -> str | None:
    """Unlike its number, this is never a later process's too. None if it has ended."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{pid} {fields[19]} {boot}" if (fields := status_of(pid)) else None


@contextmanager
def opened_under(root: Path, path: PurePosixPath) -> Iterator[BinaryIO]:
    """Follows no link and opens only a plain file, since an agent chose what is there."""
    with ExitStack() as stack:
        try:
            at = os.open(root, os.O_PATH)
            stack.callback(os.close, at)
            for part in path.parts:
                at = os.open(part, os.O_PATH | os.O_NOFOLLOW, dir_fd=at)
                stack.callback(os.close, at)
            plain = stat.S_ISREG(os.fstat(at).st_mode)
        except NotADirectoryError:
            plain = False
        if not plain:
            raise FileNotFoundError(errno.ENOENT, "No plain file", str(path))
        yield stack.enter_context(open(f"/proc/self/fd/{at}", "rb"))


def make_under(root: Path, folder: PurePosixPath) -> None:
    """An image's link, such as /work to /etc, would lead to this machine's own folder."""
    if not (path := root / folder).resolve().is_relative_to(root):
        raise SandboxError(f"/{folder} is a link in the image. Name the folder that it leads to.")
    path.mkdir(parents=True, exist_ok=True)


def read_whole(file: IO[bytes], path: object) -> bytes:
    pieces, size = [], 0
    while piece := file.read(2**20):
        pieces.append(piece)
        if (size := size + len(piece)) > MOST_READ_BYTES:
            raise SandboxError(f"{path} is over {MOST_READ_BYTES >> 20} MiB.")
    return b"".join(pieces)


def read_end(file: IO[bytes], last: int) -> bytes:
    """The last bytes of a stream, however long it is."""
    data = b""
    while more := file.read(2**20):
        data = (data + more)[-last:]
    return data


def sync_tree(root: Path) -> None:
    """Follows no link. It does not recurse, since an agent chose the depth."""
    waiting = [root]
    while waiting:
        with os.scandir(folder := waiting.pop()) as entries:
            for entry in entries:
                if stat.S_ISDIR(mode := entry.stat(follow_symlinks=False).st_mode):
                    waiting.append(Path(entry))
                elif stat.S_ISREG(mode):
                    _sync(Path(entry))
        _sync(folder)
    _sync(root.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)

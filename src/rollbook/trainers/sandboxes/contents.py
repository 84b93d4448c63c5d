"""What every driver puts into a sandbox: how its command is run, and where its ending is kept."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import PurePosixPath

from rollbook.trainers.sandboxes.protocol import checked_path

OWN_FOLDER = PurePosixPath(".rollbook")
OUTPUT, EXIT = OWN_FOLDER / "output", OWN_FOLDER / "exit"
"""From the root of the sandbox's disk. They are outside its working directory, which an agent may clean."""
HOSTS, HOST_NAME = PurePosixPath("etc/hosts"), "sandbox"
SANDBOX_ENV = {
    "PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
    "HOME": "/root",
    "LANG": "C.UTF-8",
}
_SUPERVISOR = 'read -r _ <"$0/exit" && exit; (exec "$@") >>"$0/output" 2>&1 </dev/null; echo $? 1<>"$0/exit"'
"""A command that has exited is not run again. Its code overwrites spaces, so even a full disk has room.

It prints to a plain file. Node drops what a pipe has not taken as it exits, and a pipe hides a full disk.
"""


def supervised(command: Sequence[str], folder: object = f"/{OWN_FOLDER}", *, first: str = "") -> list[str]:
    """The shell gets the command as arguments, and so never reads it. The script `first` runs before."""
    return ["/bin/sh", "-c", first + _SUPERVISOR, str(folder), *command]


def from_root(path: str, workdir: PurePosixPath, own_folder: str | None) -> PurePosixPath:
    """Where a path that `start` or `read` was given is on the disk."""
    if own_folder and path.startswith(f"{own_folder}/"):
        return OWN_FOLDER / checked_path(path.removeprefix(f"{own_folder}/"))
    return workdir / checked_path(path)


def first_files(
    command: Sequence[str], files: Mapping[str, bytes] | None, workdir: PurePosixPath, own_folder: str | None
) -> dict[PurePosixPath, bytes]:
    """Checks what `start` was given. Returns the files to write, by their paths from the root."""
    if isinstance(command, str) or not command:
        raise ValueError(f"A command is a list of words, not {command!r}.")
    given = {from_root(path, workdir, own_folder): data for path, data in (files or {}).items()}
    return given | {EXIT: b"    "}


def hosts_file(read_image: Callable[[PurePosixPath], bytes]) -> dict[PurePosixPath, bytes]:
    """The image's /etc/hosts with the sandbox's own names, if it lacks any, as an engine's export does."""
    text = b""
    with suppress(FileNotFoundError):
        text = read_image(HOSTS)
    known = {name for line in text.splitlines() for name in line.partition(b"#")[0].split()[1:]}
    lacking = [name for name in (b"localhost", HOST_NAME.encode()) if name not in known]
    return {HOSTS: b"127.0.0.1 %s\n%s" % (b" ".join(lacking), text)} if lacking else {}


def exit_code_in(data: bytes) -> int | None:
    with suppress(ValueError):
        return int(data)
    return None

"""What every driver puts into a sandbox: how its command is run, and where its ending is kept."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import PurePosixPath

from rollbook.trainers.sandboxes.protocol import checked_path

OUTPUT, EXIT = PurePosixPath(".rollbook/output"), PurePosixPath(".rollbook/exit")
"""From the root of the sandbox's disk. They are outside its working directory, which an agent may clean."""
SANDBOX_ENV = {
    "PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
    "HOME": "/root",
    "LANG": "C.UTF-8",
}
_SUPERVISOR = 'read -r _ <"$0/exit" && exit; (exec "$@") >>"$0/output" 2>&1 </dev/null; echo $? 1<>"$0/exit"'
"""A command that has exited is not run again. Its code overwrites spaces, so even a full disk has room."""


def supervised(command: Sequence[str], folder: object = f"/{EXIT.parent}") -> list[str]:
    """The shell gets the command as arguments, and so never reads it."""
    return ["/bin/sh", "-c", _SUPERVISOR, str(folder), *command]


def first_files(
    command: Sequence[str], workdir: PurePosixPath, files: Mapping[str, bytes] | None
) -> dict[PurePosixPath, bytes]:
    """Checks what `start` was given. Returns the files to write, by their paths from the root."""
    if isinstance(command, str) or not command:
        raise ValueError(f"A command is a list of words, not {command!r}.")
    return {workdir / checked_path(path): data for path, data in (files or {}).items()} | {EXIT: b"    "}


def exit_code_in(data: bytes) -> int | None:
    with suppress(ValueError):
        return int(data)
    return None

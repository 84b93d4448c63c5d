"""What `Runner` needs of a sandbox platform. A driver implements `Sandboxes`, and keeps no books."""

import json
import re
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import PurePosixPath
from typing import Literal, Protocol

from rollbook.client import RollbookError

State = Literal["running", "lost"] | int
"""A number is the command's exit code. A sandbox is lost if it died before its command, or does not exist."""

NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,127}")
"""Of sandboxes and of snapshots."""
MOST_READ_BYTES = 2**28
OUTPUT_BYTES = 2**14


class SandboxError(RollbookError):
    """The platform could not do what it was asked."""


class SandboxLost(SandboxError):
    """The sandbox has died, or does not exist."""


class SnapshotMissing(SandboxError):
    """The snapshot was deleted, has expired, or was never completed."""


@dataclass(frozen=True)
class Caller:
    """Whose calls a sandbox makes. `rollbook exec` and the HTTP client read it from ROLLOUT_FILE."""

    url: str
    """The rollout's base URL, with or without `/v1`."""
    key: str = field(repr=False)
    ca: str | None = field(default=None, repr=False)
    """For HTTPS workers, the text of the cluster's ca.pem."""
    workers: Sequence[str] = ()
    """More workers' URLs, in case the rollout's own is down before it has named the others."""
    moved: bool = False
    """The sandbox is restored with its memory, so even its new processes need no reply a second time."""

    def as_json(self) -> bytes:
        """The content of ROLLOUT_FILE."""
        said = {"ROLLOUT_URL": self.url.removesuffix("/v1"), "ROLLOUT_KEY": self.key}
        said |= {"ROLLBOOK_CA": self.ca or "", "ROLLBOOK_URL": ",".join(self.workers)}
        said["ROLLOUT_MOVED"] = "1" if self.moved else ""
        return json.dumps({name: value for name, value in said.items() if value}).encode()


class Sandboxes(Protocol):
    """A platform on which each sandbox runs one command, in a working directory of its own.

    The methods block, and are called from many threads at once. Sandboxes and snapshots outlive the process
    that made them. The caller chooses every name, so that a new job can find what a killed one has left. If
    the platform chooses ids, the driver keeps the names as tags. `check_driver` tests all that is said here.
    """

    keeps_memory: bool
    """Whether a restored sandbox goes on where it was. If not, its command runs again on the saved disk."""
    own_folder: str | None = None
    """A folder of the disk outside the working directory, for rollbook's files, as the command names it.

    `start` and `read` take paths in it too. If there is none, an agent that cleans up removes those files.
    """

    def start(
        self,
        name: str,
        command: Sequence[str],
        caller: Caller,
        *,
        env: Mapping[str, str] | None = None,
        files: Mapping[str, bytes] | None = None,
    ) -> None:
        """Puts `files` in the working directory, and starts the command there. No shell reads its words.

        Its variables are the image's, `env`, and ROLLOUT_FILE, which names a file with `caller.as_json()`.
        A name that is in use is refused with `SandboxError`. After any other failure, nothing is left.
        """

    def snapshot(self, name: str, snapshot: str) -> None:
        """Captures one moment of the sandbox, and returns once it runs again. Its replies wait meanwhile.

        If the command has exited, the snapshot restores to a sandbox with the same files and exit code.
        Raises `SandboxLost` if the sandbox is, or may have been harmed. After any other failure it runs on.
        """

    def wait_until_restorable(self, snapshot: str) -> None:
        """Returns once the snapshot would outlive a crash. Syncs and uploads go here, as no reply waits."""

    def restore(self, name: str, snapshot: str, caller: Caller) -> None:
        """Starts a new sandbox from the snapshot, which can be used again. It may raise `SnapshotMissing`.

        The copy must never find the original's caller in ROLLOUT_FILE, or it would call as the original.
        If the platform runs an image before a file can be written, empty that file for the time of each
        snapshot. No call is sent while it is empty.
        """

    def fork(self, snapshot: str, children: Mapping[str, Caller]) -> None:
        """Restores one snapshot under each of these names. If one fails, those that began are stopped."""
        with ThreadPoolExecutor() as pool:
            began = {name: pool.submit(self.restore, name, snapshot, children[name]) for name in children}
        if failures := [error for each in began.values() if (error := each.exception())]:
            for name in (name for name, each in began.items() if not each.exception()):
                self.stop(name)
            raise failures[0]

    def state(self, name: str) -> State:
        """It means nothing until `start` or `restore` has returned. One that is paused is running."""

    def read(self, name: str, path: str) -> bytes:
        """A file under the working directory, while the command runs or afterwards.

        Raises `FileNotFoundError` if there is none. The agent makes these files, so a link must never lead
        to one outside the sandbox.
        """

    def output(self, name: str) -> bytes:
        """The last 16 KiB of what the command has printed, on both streams."""

    def stop(self, name: str) -> None:
        """Kills the sandbox and removes its disk, if it exists. Its snapshots stay."""

    def delete(self, snapshot: str) -> None:
        """If it exists. Sandboxes that were restored from it run on."""

    def sandboxes(self, prefix: str = "") -> dict[str, State]:
        """All that have not been stopped. One request tells the state of a whole fleet."""

    def snapshots(self, prefix: str = "") -> list[str]:
        """All that have not been deleted, even those that a crash left incomplete."""


def checked_name(name: str) -> str:
    if not NAME.fullmatch(name):
        raise ValueError(f"{name!r} is no name: use up to 128 letters, digits, dots, dashes and underscores.")
    return name


def checked_path(path: str) -> PurePosixPath:
    found = PurePosixPath(path)
    if found.is_absolute() or not found.parts or ".." in found.parts:
        raise ValueError(f"{path!r} is not a path under the sandbox's working directory.")
    return found

"""What the drivers for this machine share. All that they know is in one directory:

sandboxes/NAME/     launch.json, pid, rollout/caller (its ROLLOUT_FILE), and its disk
snapshots/NAME/     its disk and memory, and launch.json, which is written last
"""

import errno
import fcntl
import os
import shutil
from abc import abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import replace
from pathlib import Path, PurePosixPath

import msgspec

from rollbook.system import paths
from rollbook.trainers.sandboxes import host
from rollbook.trainers.sandboxes.contents import (
    EXIT,
    OUTPUT,
    OWN_FOLDER,
    exit_code_in,
    first_files,
    from_root,
)
from rollbook.trainers.sandboxes.protocol import (
    OUTPUT_BYTES,
    Caller,
    SandboxError,
    Sandboxes,
    SandboxLost,
    SnapshotMissing,
    State,
    checked_name,
)

VERSION = 2
"""Of a snapshot's folder. In 1, a container's layer was a folder, and a machine named no CPU or image."""
CALLER_BYTES = 2**16
"""ROLLOUT_FILE is padded with spaces to one size, since a memory image may have it open."""
ENDING_S = 2.0
"""How long a sandbox that is ending may take to be gone."""
_DAMAGE = errno.EIO, errno.EBADMSG, 117
"""What a file system answers for a file that it has lost. The last is Linux's EUCLEAN."""


class Launch(msgspec.Struct):
    driver: str
    command: list[str]
    env: dict[str, str]
    exit_code: int | None = None
    """In a snapshot, if the command had exited."""
    version: int = VERSION


class Local(Sandboxes):
    workdir = PurePosixPath("work")
    """From the root of the sandbox's disk."""
    own_folder: str | None = f"/{OWN_FOLDER}"

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.directory = Path(directory).resolve()
        for each in "sandboxes", "snapshots":
            (self.directory / each).mkdir(mode=0o700, parents=True, exist_ok=True)  # They hold keys.

    def start(
        self,
        name: str,
        command: Sequence[str],
        caller: Caller,
        *,
        env: Mapping[str, str] | None = None,
        files: Mapping[str, bytes] | None = None,
    ) -> None:
        given = first_files(command, files, self.workdir, self.own_folder)
        launch = Launch(type(self).__name__, [*command], dict(env or {}))
        with self._new_box(name, launch, caller) as box:
            self._new_disk(box, given)
            self._note_process(box, self._boot(box, launch))

    def snapshot(self, name: str, snapshot: str) -> None:
        box, target = self._box(name), self._snapshot(snapshot)
        with self._held(box), _as_sandbox_error(f"Cannot snapshot {name}"):
            launch = _launch_in(box)
            target.mkdir()
            try:
                launch.exit_code, launch.version = self._capture(box, target), VERSION
                (target / "launch.json").write_bytes(msgspec.json.encode(launch))
            except BaseException:
                self.delete(snapshot)
                raise

    def _capture(self, box: Path, target: Path) -> int | None:
        """Returns the exit code, if the command has ended. It may do so, or die, at any moment."""
        if (state := self.state(box.name)) == "running":
            try:
                with self._paused(box):
                    self._save_memory(box, target)
                    self._save_disk(box, target)
                return None
            except (SandboxError, OSError):
                with suppress(SandboxError):
                    host.wait_until(lambda: not self._process(box), "its end", ENDING_S)
                if (state := self.state(box.name)) == "running":
                    raise
                shutil.rmtree(target)
                target.mkdir()
        if not isinstance(state, int):
            raise SandboxLost(f"The sandbox {box.name} has died.")
        self._save_disk(box, target)
        return state

    def wait_until_restorable(self, snapshot: str) -> None:
        self._launch_of(snapshot)
        with _as_sandbox_error(f"Cannot sync {snapshot}"):
            host.sync_tree(self._snapshot(snapshot))

    def restore(self, name: str, snapshot: str, caller: Caller) -> None:
        source, launch = self._snapshot(snapshot), self._launch_of(snapshot)
        with self._new_box(name, launch, replace(caller, moved=self.keeps_memory)) as box:
            self._load_disk(box, source)
            if launch.exit_code is None:
                pid = self._resume(box, launch, source) if self.keeps_memory else self._boot(box, launch)
                self._note_process(box, pid)

    def state(self, name: str) -> State:
        box = self._box(name)
        if self._process(box):
            return "running"
        return "lost" if (code := self._exit_code(box)) is None else code

    def read(self, name: str, path: str) -> bytes:
        return self._read(self._existing(name), from_root(path, self.workdir, self.own_folder))

    def output(self, name: str) -> bytes:
        with suppress(FileNotFoundError):
            return self._read(self._existing(name), OUTPUT, last=OUTPUT_BYTES)
        return b""

    def stop(self, name: str) -> None:
        with suppress(SandboxLost), self._held(box := self._box(name)):
            self._remove(box)

    def delete(self, snapshot: str) -> None:
        with _as_sandbox_error(f"Cannot delete {snapshot}"):
            (self._snapshot(snapshot) / "launch.json").unlink(missing_ok=True)
            host.run("rm", "-rf", "--one-file-system", self._snapshot(snapshot))

    def sandboxes(self, prefix: str = "") -> dict[str, State]:
        return {name: self.state(name) for name in self._listed("sandboxes", prefix)}

    def snapshots(self, prefix: str = "") -> list[str]:
        return self._listed("snapshots", prefix)

    def pid(self, name: str) -> int | None:
        """Of the process whose death is the sandbox's, while that runs."""
        return self._process(self._box(name))

    # The directory

    def _listed(self, folder: str, prefix: str) -> list[str]:
        return sorted(name for name in os.listdir(self.directory / folder) if name.startswith(prefix))

    def _box(self, name: str) -> Path:
        return self.directory / "sandboxes" / checked_name(name)

    def _existing(self, name: str) -> Path:
        if not paths.exists(box := self._box(name)):
            raise SandboxLost(f"There is no sandbox {name}.")
        return box

    def _snapshot(self, snapshot: str) -> Path:
        return self.directory / "snapshots" / checked_name(snapshot)

    def _launch_of(self, snapshot: str) -> Launch:
        try:
            launch = _launch_in(self._snapshot(snapshot))
        except (FileNotFoundError, msgspec.DecodeError):
            raise SnapshotMissing(f"{self.directory} has no complete snapshot {snapshot}.") from None
        if launch.version > VERSION:
            raise SandboxError(f"The snapshot {snapshot} is from a newer release of rollbook.")
        if launch.driver != type(self).__name__:
            raise SandboxError(f"The snapshot {snapshot} is for the driver {launch.driver}.")
        return launch

    @contextmanager
    def _held(self, box: Path, *, wait: bool = True) -> Iterator[None]:
        """One change to a sandbox at a time, whichever process makes it. It may raise `BlockingIOError`."""
        try:
            descriptor = os.open(box, os.O_RDONLY)
        except FileNotFoundError:
            raise SandboxLost(f"There is no sandbox {box.name}.") from None
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
            if not os.fstat(descriptor).st_nlink:
                raise SandboxLost(f"The sandbox {box.name} was stopped.")
            yield
        finally:
            fcntl.flock(descriptor, fcntl.LOCK_UN)  # A process that was forked meanwhile shares the lock.
            os.close(descriptor)

    @contextmanager
    def _new_box(self, name: str, launch: Launch, caller: Caller) -> Iterator[Path]:
        if len(said := caller.as_json()) > CALLER_BYTES:
            raise ValueError(f"The caller's CA and workers are over {CALLER_BYTES >> 10} KiB.")
        with _as_sandbox_error(f"Cannot start {name}"):
            (box := self._box(name)).mkdir()
            with self._held(box):
                try:
                    (box / "launch.json").write_bytes(msgspec.json.encode(launch))
                    (box / "rollout").mkdir()
                    (box / "rollout/caller").write_bytes(said.ljust(CALLER_BYTES))
                    yield box
                except BaseException:
                    self._remove(box)
                    raise

    def _remove(self, box: Path) -> None:
        self._kill(box)
        host.wait_until(lambda: not self._process(box), f"{box.name} to end")
        self._release(box)
        host.run("rm", "-rf", "--one-file-system", box)

    def _note_process(self, box: Path, pid: int) -> None:
        (box / "pid").write_text(host.identity_of(pid) or "")

    def _process(self, box: Path) -> int | None:
        with suppress(FileNotFoundError, ValueError):
            noted = (box / "pid").read_text()
            if host.identity_of(pid := int(noted.partition(" ")[0])) == noted:
                return pid
        return None

    def _exit_code(self, box: Path) -> int | None:
        """A sandbox whose disk is damaged has none, and must not keep the others' states from being told."""
        try:
            return exit_code_in(self._read(box, EXIT, last=8))
        except (FileNotFoundError, SandboxLost):
            return None
        except OSError as error:
            if error.errno not in _DAMAGE:
                raise
            return None

    # The disk. These are for one that is a folder.

    def _root(self, box: Path) -> Path:
        return box / "disk"

    def _new_disk(self, box: Path, files: Mapping[PurePosixPath, bytes]) -> None:
        root = self._root(box)
        for folder in {self.workdir, OWN_FOLDER, *(path.parent for path in files)}:
            host.make_under(root, folder)
        for path, data in files.items():
            (root / path).unlink(missing_ok=True)
            (root / path).write_bytes(data)
            (root / path).chmod(0o644)

    def _save_disk(self, box: Path, target: Path) -> None:
        host.copy(box / "disk", target / "disk")

    def _load_disk(self, box: Path, source: Path) -> None:
        host.copy(source / "disk", box / "disk")

    def _read(self, box: Path, path: PurePosixPath, *, last: int | None = None) -> bytes:
        with host.opened_under(self._root(box), path) as file:
            if last is None:
                return host.read_whole(file, path)
            file.seek(max(0, os.fstat(file.fileno()).st_size - last))
            return file.read(last)

    # The runtime

    @abstractmethod
    def _boot(self, box: Path, launch: Launch) -> int:
        """Runs the command through `supervised`. Returns the process whose death is the sandbox's."""

    @abstractmethod
    def _paused(self, box: Path) -> AbstractContextManager[None]: ...

    @abstractmethod
    def _kill(self, box: Path) -> None:
        """The sandbox may have ended, or never have begun."""

    def _release(self, box: Path) -> None:
        """Gives up whatever the sandbox has outside its folder."""

    def _save_memory(self, box: Path, target: Path) -> None:
        """A snapshot of a disk has none."""

    def _resume(self, box: Path, launch: Launch, source: Path) -> int:
        """`_boot`, for a driver that keeps memory."""
        raise NotImplementedError


def _launch_in(folder: Path) -> Launch:
    return msgspec.json.decode((folder / "launch.json").read_bytes(), type=Launch)


@contextmanager
def _as_sandbox_error(what: str) -> Iterator[None]:
    try:
        yield
    except FileExistsError as error:
        raise SandboxError(f"{what}: {error.filename} exists already.") from error
    except OSError as error:
        raise SandboxError(f"{what}: {error}") from error

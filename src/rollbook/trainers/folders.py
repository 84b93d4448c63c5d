"""Whose a job's directory is, and which checkpoints and snapshots its folders name.

A job deletes only what bears its id, and only once a whole reading of the directory shows that no folder
names it.
"""

import errno
import os
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

from rollbook.client import RollbookError
from rollbook.system import durable, paths
from rollbook.trainers import saved
from rollbook.trainers.saved import Names, Version
from rollbook.trainers.snapshot import JOB

ID = "_rollbook-id-"
"""Opens the name of an empty file, whose random ending makes the directory one job's."""
_READINGS = 20

_Errors = tuple[type[Exception], ...]


class Directory:
    def __init__(self, path: Path) -> None:
        """It gives `path` an id if that has none, and is not read-only."""
        self.path, self._id = path, _id_file(path)
        # A copy of the directory must not pass for it, even where a container mounts both at one path.
        # New volumes give their first files the same inode numbers, so the time of birth counts too.
        made = (status.st_ino, paths.birth_ns(self._id)) if (status := paths.status(self._id)) else None
        self.prefix = f"{JOB}{saved.digest(os.fsencode(f'{self._id} {made}'))[:8]}."
        """The job's id. It opens the name of each of its rollouts, checkpoints, sandboxes and snapshots."""
        self.place = f"{JOB}{saved.digest(os.fsencode(path))[:8]}"
        """What all jobs at this path have in common. Up to release 0.4.0 it was their id."""
        self._names: dict[Version, Names] = {}

    def named(self) -> tuple[set[str], set[str]]:
        """The checkpoints and the sandboxes' snapshots that must stay. It raises unless it is sure of all."""
        found = self._read(()).values()
        if not paths.exists(self._id):
            raise OSError(f"{self._id} is gone, so the job's folders may not be mounted there.")
        checkpoints = {name for each in found for name in each.checkpoints}
        return checkpoints, {id for each in found for id in each.snapshots}

    def readable(self) -> dict[Path, Names]:
        """The folders that this job could resume from."""
        return self._read((OSError,))

    def _read(self, passing_over: _Errors) -> dict[Path, Names]:
        """It goes on until no folder has been renamed or rewritten during a whole reading."""
        for _ in range(_READINGS):
            with suppress(_Moved):
                before = _versions(self.path, passing_over)
                for folder, version in before.items():
                    with suppress(*passing_over):
                        self._names[version] = self._names.get(version) or _names_in(folder)
                if _versions(self.path, passing_over) == before:
                    self._names = {each: self._names[each] for each in before.values() if each in self._names}
                    return {folder: self._names[at] for folder, at in before.items() if at in self._names}
        raise OSError(f"The folders of {self.path} keep changing as they are read.")


class _Moved(Exception):
    """A name that was just listed has gone."""


def _id_file(directory: Path) -> Path:
    if not paths.inside(directory, f"{ID}*"):
        new = directory / f"{ID}{uuid4().hex}"
        try:
            directory.mkdir(parents=True, exist_ok=True)
            new.touch()
            durable.sync_directory(directory)
        except OSError as error:
            if error.errno not in (errno.EROFS, errno.EACCES):
                raise
            return new
    return min(paths.inside(directory, f"{ID}*"))


def _versions(directory: Path, passing_over: _Errors) -> dict[Path, Version]:
    found = {}
    for folder in paths.inside(directory):
        with suppress(*passing_over):
            # A volume's root has a folder that only root may enter.
            if folder.name != "lost+found" and (version := _version_of(folder)):
                found[folder] = version
    return found


def _version_of(folder: Path) -> Version | None:
    if version := saved.version(folder):
        return version
    if not paths.exists(folder):
        if not paths.is_link(folder):
            raise _Moved
        if not paths.inside(folder.resolve().parent):
            raise OSError(f"{folder} links to a disk that is not mounted. Mount it, or delete the link.")
    return None


def _names_in(folder: Path) -> Names:
    try:
        if names := saved.read_names(folder):
            return names
        if found := saved.read(folder):
            return found.names()
    except RollbookError as error:
        raise OSError(str(error)) from error
    raise _Moved

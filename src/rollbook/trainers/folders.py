"""Whose a job's directory is, and which checkpoints and snapshots its folders name.

A job deletes only what bears its id, and only once a whole reading of the directory shows that no folder
names it.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from uuid import uuid4

from rollbook.client import RollbookError
from rollbook.system import durable, paths
from rollbook.trainers import saved

ID = "_rollbook-id-"
"""Opens the name of an empty file, whose random ending makes the directory one job's."""
_READINGS = 20

_Version = tuple[int, int, int, int]
"""Of a folder's file. Renaming the folder does not change it."""


class Names(NamedTuple):
    checkpoints: set[str]
    snapshots: set[str]
    """Those of sandboxes."""


class Directory:
    def __init__(self, path: Path) -> None:
        """It gives `path` an id if that has none, and is not read-only."""
        self.path, self._id = path, _id_file(path)
        # A copy of the directory must not pass for it, even where a container mounts both at one path.
        inode = status.st_ino if (status := paths.status(self._id)) else 0
        self.prefix = f"job-{saved.digest(os.fsencode(f'{self._id} {inode}'))[:8]}."
        """The job's id. It opens the name of each of its rollouts, checkpoints, sandboxes and snapshots."""
        self.place = f"job-{saved.digest(os.fsencode(path))[:8]}"
        """What all jobs at this path have in common. Up to release 0.4.0 it was their id."""
        self._names: dict[_Version, Names] = {}

    def named(self) -> Names:
        """It raises unless it has read every folder, and none was renamed or rewritten meanwhile.

        A file has every agent's snapshot, so each is read only once, and only its names are kept.
        """
        for _ in range(_READINGS):
            with suppress(_Moved):
                before = _versions(self.path)
                for folder, version in before.items():
                    self._names[version] = self._names.get(version) or _names_in(folder)
                if _versions(self.path) == before:
                    break
        else:
            raise OSError(f"The folders of {self.path} keep changing as they are read.")
        if not paths.exists(self._id):
            raise OSError(f"{self._id} is gone, so the job's folders may not be mounted there.")
        self._names = {version: self._names[version] for version in before.values()}
        found = self._names.values()
        return Names({name for each in found for name in each[0]}, {id for each in found for id in each[1]})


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


def _versions(directory: Path) -> dict[Path, _Version]:
    found = {}
    for folder in _folders(directory):
        if status := paths.status(folder / saved.FILE):
            found[folder] = status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns
        elif not paths.exists(folder):
            if not paths.is_link(folder):
                raise _Moved
            if not paths.inside(folder.resolve().parent):
                raise OSError(f"{folder} links to a disk that is not mounted. Mount it, or delete the link.")
    return found


def _folders(directory: Path) -> Iterator[Path]:
    """A volume's root has one that only root may enter."""
    return (each for each in paths.inside(directory) if each.name != "lost+found")


def _names_in(folder: Path) -> Names:
    try:
        found = saved.read(folder)
    except RollbookError as error:
        raise OSError(str(error)) from error
    if not found:
        raise _Moved
    files = [each for each in (found, found.earlier) if each]
    ids = {snapshot for file in files for _, snapshot in file.snapshots() if isinstance(snapshot, str)}
    return Names({name for file in files for name in file.checkpoints()}, ids)

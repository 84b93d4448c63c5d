"""Room that an archive's directory holds back, so that it can be pruned and resumed once its disk is full.

    reserve/NUMBER   random bytes, which no file system can compress

Prunes, resumes and pins write only empty files. But XFS wants free blocks for each new name, and any file
system wants an inode. So those writes may draw on the reserve, which a save fills before it writes data.
"""

import errno
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from rollbook.system import paths

T = TypeVar("T")

FOLDER = "reserve"
NO_ROOM = errno.ENOSPC, errno.EDQUOT
_PIECES, _PIECE_BYTES = 48, 2**15
_OF_PRUNES = ".deleting", ".prune", ".doomed", ".proof"
"""Only these files may use the second half, so that a job which keeps resuming cannot shut prunes out."""


def fill(root: Path) -> None:
    """As far as there is room. The save's own writes say what is wrong with the directory."""
    with suppress(OSError):
        (folder := root / FOLDER).mkdir(mode=0o700, exist_ok=True)
        for piece in (folder / str(number) for number in range(_PIECES)):
            if not (found := paths.status(piece)) or found.st_size < _PIECE_BYTES:
                with open(os.open(piece, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                    file.write(os.urandom(_PIECE_BYTES))


def drawing_on(root: Path, write: Callable[[Path], T], path: Path) -> T:
    """Each time that `write` finds no room for `path`, a piece of the reserve goes and it tries again."""
    spared = 0 if path.suffix in _OF_PRUNES else _PIECES // 2
    while True:
        try:
            return write(path)
        except OSError as error:
            if error.errno not in NO_ROOM or len(pieces := paths.inside(root / FOLDER)) <= spared:
                raise
            pieces[0].unlink(missing_ok=True)

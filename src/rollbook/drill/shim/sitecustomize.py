"""Makes a keeper's disk misbehave. The drill puts this folder on the PYTHONPATH of its own cluster.

Under $ROLLBOOK_DRILL_DISKS/HOST, the file `fault` holds `full`, `failing` or the seconds that a sync takes.
Beside it, `LOG.synced` holds how much of that log a power cut would leave.
$ROLLBOOK_DRILL_SEGMENT_KIB, if not 0, makes segments small, so that a short run has many.
"""

import ctypes
import errno
import fcntl
import os
import sys
import time
from pathlib import Path

_pwrite, _fdatasync = os.pwrite, os.fdatasync
_Pwrite = ctypes.CFUNCTYPE(
    ctypes.c_long, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long, use_errno=True
)


class Disk:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder

    def _read(self, name: str) -> str:
        try:
            return (self._folder / name).read_text()
        except FileNotFoundError:
            return ""

    def pwrite(self, fd: int, data: bytes, at: int) -> int:
        if self._read("fault") == "full":
            _pwrite(fd, data[: len(data) // 2], at)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        written = _pwrite(fd, data, at)
        if fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_DSYNC:
            self.fdatasync(fd)
        return written

    def native_pwrite(self, fd: int, data: int, size: int, at: int) -> int:
        try:
            return self.pwrite(fd, ctypes.string_at(data, size), at)
        except OSError as error:
            ctypes.set_errno(error.errno or errno.EIO)
            return -1

    def fdatasync(self, fd: int) -> None:
        marker, size = Path(f"/proc/self/fd/{fd}").readlink().name + ".synced", os.fstat(fd).st_size
        began = time.monotonic()
        while (fault := self._read("fault")) not in ("", "full", "failing"):
            if time.monotonic() - began > float(fault):
                break
            time.sleep(0.005)
        if fault == "failing":
            # As on Linux, what was not synced is lost although the file keeps its size.
            synced = min(size, int(self._read(marker) or 0))
            _pwrite(fd, bytes(size - synced), synced)
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        _fdatasync(fd)
        draft = self._folder / f"{marker}.new"
        draft.write_text(str(size))
        draft.replace(self._folder / marker)


if "rollbook.server.keeper" in sys.orig_argv:
    import _rollbook_native

    _host = sys.orig_argv[sys.orig_argv.index("--host") + 1]
    _disk = Disk(Path(os.environ["ROLLBOOK_DRILL_DISKS"], _host))
    vars(os).update(pwrite=_disk.pwrite, fdatasync=_disk.fdatasync)
    _hook = _Pwrite(_disk.native_pwrite)
    _slot = ctypes.c_void_p.in_dll(ctypes.CDLL(_rollbook_native.__file__), "rollbook_pwrite")
    _slot.value = ctypes.cast(_hook, ctypes.c_void_p).value
    if _kib := int(os.environ["ROLLBOOK_DRILL_SEGMENT_KIB"]):
        from rollbook.protocol.keepers import janitor

        janitor.SEGMENT_BYTES, janitor.SEGMENT_SNAPSHOTS = _kib * 1024, 3

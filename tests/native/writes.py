"""Many writes at once, on a disk that takes a part of each, is interrupted, or fails."""

import asyncio
import ctypes
import errno
from random import Random

from rollbook.adapters.storage.writer import Writer
from tests.support.writing import replacing_pwrite

AT_ONCE = 100


class File:
    def __init__(self, fd, rng):
        self.fd, self._rng = fd, rng
        self.wanted = bytearray(rng.randbytes(rng.choice([0, 1, 2, 70, 5000])))
        self.offset, self.split = rng.choice([0, 9, 2**40]), rng.randint(0, len(self.wanted))
        self.written, self.error, self.sound = b"", None, True

    def pwrite(self, data, at):
        done = len(self.written)
        self.sound &= at == self.offset + done and not done < self.split < done + len(data) and not self.error
        if code := self._rng.choices([0, errno.EINTR, errno.EIO, errno.ENOSPC], [40, 8, 1, 1])[0]:
            self.error = None if code == errno.EINTR else code
            ctypes.set_errno(code)
            return -1
        self.written += data[: self._rng.randint(1, 2 * len(data))]
        return len(self.written) - done


async def compare(rng, cases):
    writer = Writer(loop := asyncio.get_running_loop())
    files = []
    with replacing_pwrite(lambda fd, data, at: files[fd].pwrite(data, at)):
        for _ in range(cases // AT_ONCE):
            files[:] = [File(fd, Random(rng.random())) for fd in range(AT_ONCE)]
            outcomes = [loop.create_future() for _ in files]
            for file, outcome in zip(files, outcomes, strict=True):
                writer.write(file, file.offset, bytes(file.wanted), file.split, outcome.set_result)
            for file, failure in zip(files, await asyncio.gather(*outcomes), strict=True):
                assert file.sound and file.wanted.startswith(file.written)
                assert failure.errno == file.error if failure else file.written == file.wanted

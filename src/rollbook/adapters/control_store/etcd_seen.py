"""A note beside an etcd member's data, of the latest version of the run's record that its host has seen.

The member gives up its data when the others have a quorum. The note shows if that quorum has lost writes.
"""

import asyncio
import logging
import threading
from contextlib import suppress
from pathlib import Path
from typing import NoReturn, Self
from zlib import crc32

import msgspec
from msgspec import Struct

from rollbook.config import Config
from rollbook.core.cluster.run import Run
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import View
from rollbook.system.durable import write_private

logger = logging.getLogger(__name__)

_LOOK_S = 2.0
"""A member that has just joined has no note, even if the record does not change."""


class Seen(Struct):
    cluster: str
    serial: int
    stamp: int
    crc: int | None = None
    """Without it, as in an earlier release's note, a flipped bit reads as a write that the others lost."""
    recoveries: int = 0

    @classmethod
    def of(cls, version: "Run | Seen") -> Self:
        fields = version.cluster, version.serial, version.stamp
        checked = (*fields, version.recoveries) if version.recoveries else fields
        return cls(*fields, crc32(msgspec.json.encode(checked)), version.recoveries)

    def yields_to(self, run: Run) -> bool:
        """Whether an operator has since chosen a copy to go on from, and accepted the loss of the rest."""
        return run.cluster == self.cluster and self.recoveries < run.recoveries

    def led_to(self, run: Run) -> bool:
        return run.cluster == self.cluster and run.follows(self.serial, self.stamp)


class Version(Struct):
    """A state of the whole store."""

    seen: Seen
    placed: int = 0
    """The sum of its placements' serials, where that is known. They change without the run's record."""

    @classmethod
    def of(cls, view: View) -> Self:
        return cls(Seen.of(view.run), sum(placement.serial for placement in view.placements))

    def led_to(self, view: View) -> bool:
        return self.seen.led_to(view.run) and self.placed <= self.of(view).placed


def _file(config: Config, host: str) -> Path:
    """etcd makes that folder, so there is a note only where there is data."""
    return config.host_dir(host) / "etcd" / "member" / "seen.json"


def last_seen(config: Config, host: str) -> Seen | None:
    with suppress(OSError, UnicodeError, msgspec.DecodeError):  # The disk may be empty, old or damaged.
        seen = msgspec.json.decode(_file(config, host).read_bytes(), type=Seen)
        if seen.crc in (None, Seen.of(seen).crc):
            return seen
    return None


class Note:
    def __init__(self, config: Config, host: str, view: View) -> None:
        self._config, self._host, self._view = config, host, view
        self._turn = threading.Lock()
        self._trouble = Trouble(logger, "Noting the control store's version beside etcd's data")

    async def keep(self) -> NoReturn:
        while True:
            run = self._view.run
            await self.write()
            if self._view.run is run:
                await self._view.changed.wait(_LOOK_S)

    async def write(self) -> None:
        with self._trouble.catching(OSError):
            await asyncio.to_thread(self._write, self._view.run)

    def _write(self, run: Run) -> None:
        with self._turn:
            seen, latest = last_seen(self._config, self._host), Seen.of(run)
            if not seen or (seen != latest and seen.led_to(run)):
                with suppress(FileNotFoundError):  # This host has no member just now.
                    write_private(_file(self._config, self._host), msgspec.json.encode(latest))

"""Sending the run's record without its lists of hosts and workers, to a process that already has those.

They are nine tenths of a large cluster's record, and no checkpoint changes them. A message carries their
digest instead. A receiver whose own lists have another digest answers `Outdated`, and is sent the whole.
"""

from hashlib import blake2b
from operator import attrgetter, is_

from msgspec import msgpack
from msgspec.structs import replace

from rollbook.core.cluster.run import Run

_LISTS = attrgetter("hosts", "roster", "sites", "racks")


class Abridger:
    def __init__(self) -> None:
        self._lists: tuple[object, ...] = (None,) * 4
        self._digest = b""

    def digest(self, run: Run) -> bytes:
        """A record that was completed shares its lists with the one before, so this is seldom worked out."""
        if not all(map(is_, lists := _LISTS(run), self._lists)):
            self._lists, self._digest = lists, blake2b(msgpack.encode(lists), digest_size=16).digest()
        return self._digest

    def abridge(self, run: Run) -> tuple[Run, bytes]:
        return replace(run, hosts=(), roster={}, sites={}, racks={}), self.digest(run)

    def complete(self, run: Run, members: bytes, known: Run) -> Run | None:
        """With the lists of `known`, if `members` is their digest. If it is empty, `run` is whole already."""
        if not members:
            return run
        if members != self.digest(known):
            return None
        return replace(run, hosts=known.hosts, roster=known.roster, sites=known.sites, racks=known.racks)

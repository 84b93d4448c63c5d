"""The copy of the control store that the other hosts keep while one host runs etcd's only member.

Two members would need each other, so a small cluster has one. Its disk must still not be the only one with
the run's record. So each other host's first keeper follows every write into a SQLite file, from which
`rollbook recover --etcd` can found etcd again. `protocol/copied_store.py` makes each process wait for that.
"""

import asyncio
import logging
import shutil
import sqlite3
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, suppress
from pathlib import Path
from random import Random
from typing import NoReturn, TypeVar

from rollbook.adapters.control_store import checksums
from rollbook.adapters.control_store.control import client_urls
from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_seen import Version
from rollbook.adapters.control_store.sqlite import COPIES, unwrapped
from rollbook.adapters.control_store.sqlite_table import Table
from rollbook.config import Config, tls
from rollbook.core.cluster import hosts
from rollbook.protocol import timing
from rollbook.protocol.ports import ControlDamaged, ControlUnavailable, Snapshot
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import View
from rollbook.protocol.waiting import Signal, beside
from rollbook.system import paths
from rollbook.system.durable import sync_directory

logger = logging.getLogger(__name__)
T = TypeVar("T")

_KEYS_AT_ONCE = 64


def copy_file(config: Config, host: str) -> Path:
    return config.host_dir(host) / "etcd-copy" / "control.db"


class CopyStore:
    """A copy's file as a control store. It has the format of `SqliteStore`, and one process writes it."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self._thread = ThreadPoolExecutor(1)
        self._table: Table | None = None

    async def aclose(self) -> None:
        if self._table:
            await self._use(Table.close)
        self._thread.shutdown(wait=False)

    async def _use(self, work: Callable[[Table], T]) -> T:
        def run() -> T:
            self._table = self._table or Table(self._file)
            return work(self._table)

        try:
            return await asyncio.get_running_loop().run_in_executor(self._thread, run)
        except sqlite3.OperationalError as error:
            raise ControlUnavailable(f"{self._file}: {error}") from error
        except sqlite3.Error as error:
            raise ControlDamaged(f"{self._file}: {error}") from error

    async def read(self, *prefixes: str) -> Snapshot:
        return unwrapped(await self._use(lambda table: table.read(prefixes)))

    async def page(self, prefix: str, after: str, most: int) -> Snapshot:
        return unwrapped(await self._use(lambda table: table.read([prefix], after, most)))

    async def swap(
        self, expect: Mapping[str, int], put: Mapping[str, bytes | None], *, hurried: bool = False
    ) -> int | None:
        wrapped = {
            key: None if data is None else checksums.wrap(key, data, COPIES) for key, data in put.items()
        }
        return await self._use(lambda table: table.swap(expect, wrapped))

    async def wait(self, prefix: str, after: int) -> Snapshot | None:
        return None

    def shun(self) -> None:
        pass


async def copied_version(config: Config, host: str) -> Version | None:
    """What this host's copy has come to. None if it has no copy, or a damaged one."""
    if paths.exists(file := copy_file(config, host)):
        async with aclosing(CopyStore(file)) as store:
            with suppress(ControlDamaged):
                await (view := View(store, Random())).refresh()
                return Version.of(view) if view.run.serial else None
    return None


class Copier:
    def __init__(self, config: Config, process: Process) -> None:
        self._config, self._process = config, process
        self._file = copy_file(config, process.host)
        self._heard = self._written = 0
        """Revisions of the store that is being followed."""
        self._changed = Signal()
        self._is_stuck = False

    async def reaches(self, revision: int) -> bool:
        """Whether the copy has that revision on its disk, now or very soon."""
        if await self._changed.until(lambda: self._written >= revision, timing.PING_REPLY):
            return True
        if 0 < self._heard < revision:  # A watch's connection may die in silence.
            self._is_stuck = True
            self._process.view.changed.fire()
        return False

    async def run(self) -> NoReturn:
        view, trouble = self._process.view, Trouble(logger, "Keeping a copy of the control store")
        while True:
            try:
                if self._is_wanted():
                    await self._follow_these_members()
                elif paths.exists(self._file.parent):
                    await asyncio.to_thread(shutil.rmtree, self._file.parent)
                else:
                    await view.changed.until(self._is_wanted)
                    continue
            except (ControlUnavailable, OSError) as error:
                trouble.failed(error)
            await asyncio.sleep(timing.PING)

    def _is_wanted(self) -> bool:
        """Once there are more members, a copy stays until the member on its host votes."""
        process = self._process
        if hosts.keeps_a_copy(process.view.run, process.host):
            return True
        with suppress(OSError):  # The disk may be what has failed.
            return paths.exists(self._file) and not process.control_copy_ready()
        return False

    async def _follow_these_members(self) -> None:
        """Other members may count revisions afresh, as after a recovery."""
        view, self._is_stuck = self._process.view, False
        config, seats = self._config, view.run.seats
        urls = client_urls(config, view, [*seats, *view.run.unseated])
        source = EtcdStore(urls, config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))

        def is_over() -> bool:
            return following.done() or self._is_stuck or view.run.seats != seats or not self._is_wanted()

        try:
            async with aclosing(source):
                with beside(self._follow(source)) as following:
                    following.add_done_callback(lambda _: view.changed.fire())
                    while not await view.changed.until(is_over, timing.PEER):
                        pass
                await asyncio.wait([following])
                if not following.cancelled():
                    following.result()
        finally:
            self._heard = self._written = 0

    async def _follow(self, source: EtcdStore) -> None:
        await self._require_continuation(source)
        items, first, last = await _read_all(source)
        self._file.parent.mkdir(mode=0o700, exist_ok=True)
        sync_directory(self._file.parent.parent)
        try:
            async with aclosing(CopyStore(self._file)) as copy:
                held, *_ = await _read_all(copy)
                due: dict[str, bytes | None] = dict.fromkeys(held.keys() - items.keys())
                due |= {key: value for key, value in items.items() if held.get(key) != value}
                await self._take(copy, due, first, last)
                async for revision, changes in source.changes(first):
                    due |= changes
                    await self._take(copy, due, revision, last)
        except ControlDamaged:  # The source has just been read whole, so it can supply a new copy.
            await asyncio.to_thread(shutil.rmtree, self._file.parent)
            raise

    async def _take(self, copy: CopyStore, due: dict[str, bytes | None], revision: int, least: int) -> None:
        """The pages were read at revisions up to `least`, so only from there on do they show one moment."""
        self._heard = revision
        if revision >= least:
            await copy.swap({}, due)
            due.clear()
            self._written = revision
            self._changed.fire()

    async def _require_continuation(self, store: EtcdStore) -> None:
        """A copy is not replaced by a store that lacks its writes, unless the shards vouch for that store."""
        view = self._process.view
        known = (
            Version.of(view),
            await copied_version(self._config, self._process.host) if view.doubt else None,
        )
        await (source := View(store, Random())).refresh()
        if not all(version.led_to(source) for version in known if version):
            raise ControlUnavailable("The store lacks writes that this host has seen, so its copy is kept.")


async def _read_all(store: EtcdStore | CopyStore) -> tuple[dict[str, bytes], int, int]:
    """Every key's value, and the revisions at which the first and the last of them were read."""
    page = await store.page("", "", _KEYS_AT_ONCE)
    items, first = dict[str, bytes](), page.revision
    while page.items:
        items |= {key: item.value for key, item in page.items.items()}
        page = await store.page("", next(reversed(page.items)), _KEYS_AT_ONCE)
    return items, first, page.revision

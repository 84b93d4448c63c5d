"""Filling a new etcd from the SQLite store that a lone host had until its last start, or from a copy.

None of the host's processes uses the old store any more, and none can use the new one until it is opened.
So a copy that is cut short is simply made again.
"""

import logging
from contextlib import aclosing, suppress
from pathlib import Path

from rollbook.adapters.control_store.etcd import EtcdStore, Unopened
from rollbook.adapters.control_store.sqlite import SqliteStore
from rollbook.config import Config
from rollbook.protocol.ports import ControlUnavailable
from rollbook.system import paths
from rollbook.system.durable import sync_directory

log = logging.getLogger(__name__)

_KEYS_AT_ONCE = 4
"""A checkpoint's record of an early release may hold a megabyte."""


def import_marker(config: Config, host: str) -> Path:
    """It names the SQLite file, and stays until etcd has taken that one's place."""
    return config.host_dir(host) / "etcd.import"


def _source(marker: Path) -> SqliteStore:
    return SqliteStore(Path(marker.read_text()))


async def fill(marker: Path, store: EtcdStore) -> None:
    """Before `store` is opened. It must not open itself."""
    with suppress(Unopened):
        if not paths.exists(marker) or await store.read():
            return
    async with aclosing(_source(marker)) as source:
        if not (await source.read("live/run")).items:  # An empty etcd would be taken for a new cluster's.
            raise ControlUnavailable(f"{marker.read_text()}, which {marker} names, has no cluster to copy.")
        after = ""
        while items := (await source.page("", after, _KEYS_AT_ONCE)).items:
            await store.put_unopened({key: item.value for key, item in items.items()})
            after = next(reversed(items))
    log.info("etcd has a copy of %s", marker.read_text())


async def retire_source(marker: Path) -> None:
    """Once etcd is open. A host that is given the old file again must not go on from that old store."""
    if paths.exists(marker):
        async with aclosing(_source(marker)) as source:
            if run := (await source.read("live/run")).items.get("live/run"):
                await source.swap({}, {"live/run": None, "retired/run": run.value})
        marker.unlink()
        sync_directory(marker.parent)

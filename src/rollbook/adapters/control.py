"""Opens the control store that the configuration names."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from rollbook import tls
from rollbook.adapters.etcd import EtcdStore
from rollbook.adapters.sqlite import SqliteStore
from rollbook.config import Config
from rollbook.protocol.ports import ControlStore


@asynccontextmanager
async def open_control(config: Config) -> AsyncIterator[ControlStore]:
    """Does no I/O on entry, so a process can start while the store is down."""
    store: SqliteStore | EtcdStore
    if config.sqlite is not None:
        store = SqliteStore(Path(config.sqlite))
    elif config.etcd:
        store = EtcdStore(config.etcd, config.etcd_prefix, initialize=True, tls=tls.for_etcd(config))
    else:
        urls = [client for client, _ in config.etcd_members().values()]
        store = EtcdStore(urls, config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
    try:
        yield store
    finally:
        await store.aclose()


def joining_marker(config: Config, host: str) -> Path:
    """A file that `rollbook node` keeps in place from its etcd member's start until that member votes."""
    return config.host_dir(host) / "etcd.joining"


def control_copy_ready(config: Config, host: str) -> bool:
    """False while this host's etcd member is catching up, so that the cluster cannot lose another host."""
    return host not in config.etcd_members() or not joining_marker(config, host).exists()

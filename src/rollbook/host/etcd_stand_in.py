"""What a host says of its disk to the other hosts' supervisors, while it runs no etcd."""

import asyncio
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NoReturn
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from rollbook.adapters.control_store.etcd_copy import copied_version, copy_file
from rollbook.adapters.control_store.etcd_peers import DISK_METHOD, Disk
from rollbook.adapters.control_store.etcd_seen import Version, last_seen
from rollbook.config import Config, tls
from rollbook.protocol.ports import ControlUnavailable
from rollbook.system import paths
from rollbook.system.durable import sync_directory

_SHUTDOWN_S = 0.1


def has_data(config: Config, host: str) -> bool:
    return bool(paths.inside(config.host_dir(host) / "etcd" / "member" / "wal", "*.wal"))


def set_data_aside(config: Config, host: str) -> str:
    """Moves the member's data to a new folder, which only an operator deletes."""
    home = config.host_dir(host)
    (home / "etcd").rename(folder := tempfile.mkdtemp(prefix="etcd.set-aside-", dir=home))
    sync_directory(home)
    return folder


def has_served(config: Config, host: str) -> bool:
    """Whether the disk has any of a cluster's ledger or store, apart from an etcd member's data."""
    logs = paths.inside(config.host_dir(host) / "ledger", "shard-*.log")
    return bool(logs) or paths.exists(copy_file(config, host))


async def _describe(config: Config, host: str) -> Disk:
    seen = last_seen(config, host)
    versions = [seen and Version(seen), await copied_version(config, host)]
    return Disk(not has_data(config, host), has_served(config, host), [each for each in versions if each])


@asynccontextmanager
async def standing_in(config: Config, host: str) -> AsyncIterator[None]:
    """Answers on etcd's peer port, which only the other hosts' members and supervisors use.

    On the client port, a handshake with every keeper and worker would leave no time to answer them.
    """

    async def answer(request: web.BaseRequest) -> web.Response:
        response = web.Response(status=503)
        if request.path == f"/v3/{DISK_METHOD}":
            try:
                response = web.json_response(msgspec.to_builtins(await _describe(config, host)))
            except (ControlUnavailable, OSError) as error:
                response.text = str(error)
        # A connection that is in its handshake outlives this server. Kept open, it would hide etcd.
        response.force_close()
        return response

    runner = web.ServerRunner(web.Server(answer, access_log=None), shutdown_timeout=_SHUTDOWN_S)
    await runner.setup()
    folder, port = config.certificates, urlsplit(config.etcd_urls(host)[1]).port
    context = tls.accepting(folder, mutual=True) if folder else None
    try:
        await web.TCPSite(runner, config.listen, port, ssl_context=context).start()
        yield
    finally:
        await runner.cleanup()


async def stand_in(config: Config, host: str) -> NoReturn:
    """For a host that has no etcd program."""
    async with standing_in(config, host):
        while True:
            await asyncio.Event().wait()

"""A worker's calls when a model server leaves its list."""

import asyncio
import socket

from rollbook.engines.servers import pool as engine_pool
from rollbook.engines.servers import probe as engine_probe
from rollbook.engines.upstream import Upstreams


async def test_a_call_leaves_a_removed_server_that_has_frozen(start_engine, monkeypatch):
    monkeypatch.setattr(engine_pool, "REMOVED_CHECK_S", 0.01)
    monkeypatch.setattr(engine_probe, "PING_S", 0.05)
    engine = await start_engine()
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        url = f"http://127.0.0.1:{frozen.getsockname()[1]}/v1"
        async with Upstreams([url]) as upstreams, asyncio.timeout(20):
            call = asyncio.create_task(upstreams.generate("r", b"{}"))
            while not any(each.sent for each in upstreams.pool.members[url].tries):
                await asyncio.sleep(0.01)
            upstreams.pool.use([engine.url])
            assert (await call).restarts == 1

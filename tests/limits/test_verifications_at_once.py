"""Verifications share one rate, so a crowd of them would never end."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from rollbook.core import limits
from rollbook.protocol.workers.bulk import Bulk
from rollbook.server.control_api import cluster


async def test_verifications_past_the_limit_are_refused():
    over, request = asyncio.Event(), AsyncMock(worker=AsyncMock(bulk=Bulk()))
    request.body.return_value = SimpleNamespace(timeline=None, mib_s=1)
    request.stream = lambda _: over.wait()
    asking = [asyncio.create_task(cluster.verify(request)) for _ in range(100)]
    await asyncio.wait(surplus := asking[limits.WORKER_VERIFICATIONS :], timeout=30)
    over.set()
    await asyncio.wait(asking)
    assert [each for each in asking if each.exception()] == surplus
    assert {each.exception().code for each in surplus} == {"worker_busy"}
    await cluster.verify(request)

"""Forks wait for each other, so that calls do not wait for them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from rollbook.core import limits
from rollbook.protocol.control import forking
from rollbook.protocol.workers.bulk import Bulk
from rollbook.server.control_api import rollouts


async def test_a_worker_makes_only_a_few_forks_at_once(monkeypatch):
    under_way, counts = set(), []

    async def fork(*_):
        under_way.add(task := asyncio.current_task())
        await asyncio.sleep(0)
        counts.append(len(under_way))
        under_way.remove(task)
        return ["forked"]

    monkeypatch.setattr(forking, "fork", fork)
    request = AsyncMock(rollout="parent", worker=SimpleNamespace(bulk=Bulk(), lookouts={}))
    request.body.return_value = SimpleNamespace(timeline=1, at="call", into=["child"])
    await asyncio.gather(*(rollouts.fork(request) for _ in range(50)))
    assert (len(counts), max(counts)) == (50, limits.WORKER_FORKS)

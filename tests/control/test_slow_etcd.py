"""When etcd is slow for want of CPU, asking it again must not take more of that."""

import asyncio
from contextlib import aclosing

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from rollbook.adapters.control_store import etcd
from rollbook.adapters.control_store.etcd import EtcdStore
from tests.support.waiting import PATIENCE_S


async def test_a_request_that_loses_the_race_keeps_its_connection():
    go, connections, done = asyncio.Event(), [], asyncio.Event()

    async def member(request):
        connections.append(request.transport)
        if len(connections) == 1:
            await asyncio.wait_for(go.wait(), PATIENCE_S)
        return web.json_response({})

    async def probe(url):
        answer = await store._gateway.probe(url)
        if go.is_set():
            done.set()
        return answer

    async with RawTestServer(member) as server:
        store = EtcdStore([str(server.make_url(""))], "x/", initialize=False, limit_s=PATIENCE_S)
        async with aclosing(store):
            await store._ask_any(probe)
            go.set()
            await asyncio.wait_for(done.wait(), PATIENCE_S)
            assert not connections[0].is_closing()


async def test_no_other_member_is_asked_while_answers_are_as_slow_as_usual(monkeypatch):
    clock, asked = [0.0], []
    monkeypatch.setattr(etcd, "FIRST_HEDGE_S", 0.001)
    monkeypatch.setattr(etcd, "RETRY_PAUSE_S", 0.001)
    monkeypatch.setattr(etcd, "time", type("Clock", (), {"monotonic": lambda: clock[0]}))

    async def ask(url, wait_s=0):
        asked.append(url)
        clock[0] += 100
        if wait_s:
            await asyncio.sleep(wait_s)
        return {}

    async with aclosing(EtcdStore(["a", "b", "c"], "x/", initialize=False, limit_s=1000)) as store:
        for _ in range(3):
            await store._ask_any(ask)
        asked.clear()
        await store._ask_any(lambda url: ask(url, 0.1))
    assert len(asked) == 1

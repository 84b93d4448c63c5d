import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from rollbook.adapters.etcd import EtcdStore
from rollbook.adapters.etcd_gateway import WAITING
from rollbook.protocol.ports import ControlUnavailable


async def test_a_member_that_is_waiting_to_join_is_not_hammered(monkeypatch):
    monkeypatch.setattr("rollbook.adapters.etcd.REST_S", 300)
    requests = []

    async def stand_in(request):
        requests.append(request.path)
        return web.Response(status=503, text=WAITING)

    async with RawTestServer(stand_in) as server:
        store = EtcdStore([str(server.make_url(""))], "test/", initialize=False, limit_s=1)
        for _ in range(2):
            with pytest.raises(ControlUnavailable, match=WAITING):
                await store.read()
        await store.aclose()
    assert 1 <= len(requests) <= 3  # A slow first answer is hedged.

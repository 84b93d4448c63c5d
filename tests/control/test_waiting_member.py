import asyncio
from contextlib import aclosing, suppress

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.protocol.ports import ControlUnavailable


@pytest.mark.parametrize("member", ["refuses", "is silent"])
async def test_a_member_that_has_long_been_out_is_not_hammered(member):
    requests = []

    async def answer(request):
        requests.append(request.path)
        if member == "is silent":
            await asyncio.Event().wait()
        return web.Response(status=503)

    async with (
        RawTestServer(answer) as server,
        aclosing(EtcdStore([str(server.make_url(""))], "test/", initialize=False, limit_s=1)) as store,
    ):
        with pytest.raises(ControlUnavailable):
            await store.read()
        with suppress(TimeoutError):  # Its last try may be on its way, and a silent member ends none.
            await asyncio.wait_for(asyncio.gather(*store._attempts, return_exceptions=True), 1)
        requests.clear()
        store._failing_since -= 60
        with pytest.raises(ControlUnavailable):
            await store.read()
    assert 1 <= len(requests) <= 2

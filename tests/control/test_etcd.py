import asyncio
import signal
from contextlib import aclosing
from random import Random
from unittest.mock import AsyncMock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec import msgpack

from rollbook.adapters.control_store import etcd
from rollbook.adapters.control_store.control import open_control
from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_gateway import encode
from rollbook.core.cluster.run import Run
from rollbook.core.cluster.versions import set_weights
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import beside
from tests.control.support import read_when_up, values
from tests.host.etcd_cluster import HOSTS, etcd_cluster
from tests.support.waiting import PATIENCE_S


@pytest.fixture
def cluster(tmp_path):
    with etcd_cluster(tmp_path) as started:
        yield started


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
async def test_swaps_and_waits_go_on_when_the_preferred_member_and_leader_is_lost(
    cluster, monkeypatch, fault
):
    monkeypatch.setattr(etcd, "WAIT_LIMIT_S", 3600)
    leader = await cluster.leader()
    store = EtcdStore(list(cluster.urls.values()), "x/", initialize=True, limit_s=30, tls=cluster.tls)
    async with aclosing(store):
        revision = await store.swap({}, {"live/a": b"1"})
        store._urls.sort(key=lambda url: url != cluster.urls[leader])
        woken = asyncio.create_task(store.wait("live/", revision))
        await asyncio.sleep(0.1)
        await asyncio.to_thread(cluster.halt, leader, fault)
        assert await store.swap({"live/a": revision}, {"live/a": b"2"})
        await asyncio.wait_for(woken, 30)
        assert await values(store, "live/") == {"live/a": b"2"}


@pytest.mark.parametrize("hurried", [False, True])
async def test_a_swap_that_went_to_a_lost_leader_is_given_up_once_there_is_another(
    cluster, monkeypatch, hurried
):
    monkeypatch.setattr(etcd, "FRESH_S", 0 if hurried else 3600)
    leader = await cluster.leader()
    store = EtcdStore(list(cluster.urls.values()), "x/", initialize=True, limit_s=3600, tls=cluster.tls)
    async with aclosing(store):
        await store.read("a")
        store._urls.sort(key=lambda url: url != cluster.urls[leader])
        await asyncio.to_thread(cluster.halt, leader, signal.SIGSTOP)
        with pytest.raises(ControlUnavailable):
            await asyncio.wait_for(store.swap({}, {"a": b"1"}, hurried=hurried), PATIENCE_S)
        assert await store.swap({}, {"b": b"2"})


async def test_a_minority_answers_nothing(cluster):
    async with open_control(cluster.config) as store:
        await store.swap({}, {"a": b"1"})
        for host in HOSTS[:2]:
            await asyncio.to_thread(cluster.halt, host, signal.SIGSTOP)
        outcomes = await asyncio.gather(store.read("a"), store.swap({}, {"b": b"2"}), return_exceptions=True)
        assert [type(outcome) for outcome in outcomes] == [ControlUnavailable] * 2
        cluster.signal("h0", signal.SIGCONT)
        assert await values(store, "a") == {"a": b"1"}


async def test_a_swap_whose_answer_is_lost_is_unknown_and_not_sent_again(cluster):
    swaps = []

    async def lose_answers_to_swaps(request):
        body = await request.read()
        async with session.post(cluster.urls["h0"] + request.path, data=body, ssl=cluster.tls) as response:
            answer = await response.read()
        if b"request_put" in body:
            swaps.append(body)
            request.transport.abort()
        return web.Response(body=answer)

    async with aiohttp.ClientSession() as session, RawTestServer(lose_answers_to_swaps) as proxy:
        urls = [str(proxy.make_url(""))] * 2
        async with aclosing(EtcdStore(urls, cluster.config.etcd_prefix, initialize=False)) as store:
            with pytest.raises(ControlUnavailable):
                await store.swap({"a": 0}, {"a": b"1"})
            assert await values(store, "a") == {"a": b"1"}
    assert len(swaps) == 1


async def test_a_wait_from_a_compacted_revision_returns(cluster, monkeypatch):
    monkeypatch.setattr(etcd, "WAIT_LIMIT_S", 3600)
    async with open_control(cluster.config) as store:
        revisions = [await store.swap({}, {"live/a": b"%d" % i}) for i in range(4)]
        await cluster.ask("h0", "kv/compaction", {"revision": revisions[-1], "physical": True})
        await asyncio.wait_for(store.wait("live/", revisions[0]), 30)
        assert (await read_when_up(store, "live/")).revision == revisions[-1]


async def test_an_unknown_format_is_refused(cluster):
    await cluster.ask("h0", "kv/put", {"key": encode("rollbook/format"), "value": encode("2")})
    async with open_control(cluster.config) as store:
        with pytest.raises(ControlUnavailable, match="holds format b'2'"):
            await store.swap({}, {"a": b"1"})


async def test_waits_share_their_watches_and_each_sees_only_later_changes(cluster, monkeypatch):
    """Each watch is a new connection, and so a TLS handshake."""
    monkeypatch.setattr(etcd, "WAIT_LIMIT_S", 3600)
    async with open_control(cluster.config) as store:
        revision, watches = await store.swap({}, {"live/a": b""}), set()
        for size in 1, 300_000, 1, 1, 1, 1:
            woken = asyncio.create_task(store.wait("live/", revision))
            await store.swap({}, {"other": b""})
            assert not woken.done()
            revision = await store.swap({}, {"live/a": bytes(size)})
            await asyncio.wait_for(woken, 30)
            watches |= set(store._watches.values())
        assert len(watches) <= len(HOSTS)


async def test_a_wait_gives_what_was_written_unless_that_is_deleted_or_damaged(cluster, monkeypatch):
    monkeypatch.setattr(etcd, "WAIT_LIMIT_S", 3600)
    async with open_control(cluster.config) as store, asyncio.timeout(PATIENCE_S):
        first = await store.swap({}, {"live/old": b"0"})
        second = await store.swap({}, {"live/a": b"1", "live/b": b"", "other": b"2"})
        written = {"live/a": (b"1", second), "live/b": (b"", second)}
        assert await store.wait("live/", first) == (second, written)
        third = await store.swap({}, {"live/a": None, "live/b": b"3"})
        assert await store.wait("live/", second) is None
        fourth = await store.swap({}, {"live/b": b"4"})
        assert await store.wait("live/", third) == (fourth, {"live/b": (b"4", fourth)})
        damaged = {"key": encode("rollbook/data/live/b"), "value": encode(b"\xc1\xc1 wrong")}
        await cluster.ask("h0", "kv/put", damaged)
        assert await store.wait("live/", fourth) is None


async def test_the_leader_is_preferred_unless_it_has_shown_damage(cluster):
    leader = cluster.urls[await cluster.leader()]
    async with open_control(cluster.config) as store:
        store._urls.sort(key=leader.__eq__)
        await store.prefer_leader()
        assert store.urls[0] == leader
        store.shun()
        await store.prefer_leader()
        assert store.urls[0] != leader


async def test_a_view_takes_the_run_from_its_watch_and_reads_for_anything_else(cluster, monkeypatch):
    monkeypatch.setattr(etcd, "WAIT_LIMIT_S", 3600)
    async with open_control(cluster.config) as store, asyncio.timeout(PATIENCE_S):
        writer, view = View(store, Random()), View(store, Random())
        await writer.found(Run("c", ("h0",), 1))
        view.refresh = AsyncMock(wraps=view.refresh)
        with beside(view.follow()):
            await view.changed.until(lambda: view.run.serial)
            await writer.update(lambda run, _: set_weights(run, "v2", None))
            await view.changed.until(lambda: view.run.weight_version)
            assert view.refresh.call_count == 1
            await writer.place(0, writer.placements[0], writer.placements[0])
            await view.changed.until(lambda: view.placements == writer.placements)
            await store.swap({}, {"live/run": msgpack.encode(Run("another", ("h0",), 1, serial=9))})
            while not view.problem:
                await asyncio.sleep(0.01)
            assert view.run.cluster == "c" and "another cluster's" in view.problem

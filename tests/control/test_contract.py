"""What every control store does."""

import asyncio
import secrets

import pytest
from msgspec.structs import replace

from rollbook.adapters.control_store import etcd, sqlite
from rollbook.adapters.control_store.control import open_control
from rollbook.protocol.ports import Versioned
from tests.control.support import values
from tests.host.etcd_cluster import etcd_cluster
from tests.host.support import make_config


@pytest.fixture(scope="module")
def shared_etcd(tmp_path_factory):
    with etcd_cluster(tmp_path_factory.mktemp("etcd")) as cluster:
        yield cluster


@pytest.fixture(params=["sqlite", "etcd"])
def config(request, tmp_path):
    if request.param == "sqlite":
        return make_config(tmp_path, 1, 1, control="sqlite", sqlite=str(tmp_path / "control.db"))
    cluster = request.getfixturevalue("shared_etcd")
    return replace(cluster.config, etcd=list(cluster.urls.values()), etcd_prefix=secrets.token_hex(4) + "/")


@pytest.fixture
async def store(config):
    async with open_control(config) as opened:
        yield opened


@pytest.fixture
def only_changes_wake(monkeypatch):
    monkeypatch.setattr(etcd, "WAIT_LIMIT_S", 3600)
    monkeypatch.setattr(sqlite, "WAIT_LIMIT_S", 3600)


async def test_a_swap_applies_only_at_the_expected_versions(store):
    first = await store.swap({"a": 0}, {"a": b"1"})
    assert await store.swap({"a": 0}, {"a": b"again"}) is None
    assert await store.swap({"a": first, "b": first}, {"a": b"2", "b": b"2"}) is None
    assert await store.read("") == (first, {"a": Versioned(b"1", first)})

    second = await store.swap({"a": first, "b": 0}, {"a": b"2", "b": b"2"})
    assert second > first
    assert await store.read("") == (second, {"a": (b"2", second), "b": (b"2", second)})


async def test_a_deleted_key_is_absent_and_comes_back_with_a_new_version(store):
    written = await store.swap({}, {"a": b"1"})
    deleted = await store.swap({"a": written}, {"a": None})
    assert await store.read("a") == (deleted, {})
    assert await store.swap({"a": written}, {"a": b"2"}) is None
    assert await store.swap({"a": 0}, {"a": b"2"}) > deleted > written


async def test_a_swap_that_changes_nothing_keeps_the_revision(store):
    revision = await store.swap({}, {"a": b"1"})
    assert await store.swap({"a": revision}, {}) == revision
    assert await store.swap({}, {"absent": None}) == revision
    assert await store.swap({"a": 0}, {}) is None


async def test_prefixes_are_plain_text(store):
    keys = ["a", "a/", "a/1", "a/é😀", "a0", "A/1", "b%/1", "b_/1", "c/'\""]
    await store.swap({}, dict.fromkeys(keys, b"v"))
    assert set(await values(store, "a/")) == {"a/", "a/1", "a/é😀"}
    assert set(await values(store, "b%", "c/", "c", "none")) == {"b%/1", "c/'\""}
    assert set(await values(store, "")) == set(keys)
    assert await values(store) == {}


async def test_values_are_any_bytes(store):
    put = {"empty": b"", "binary": bytes(range(256)), "large": bytes(range(256)) * 8192}
    await store.swap({}, put)
    assert await values(store, "") == put


async def test_one_swap_takes_many_keys(store):
    put = {f"shard/{i}": b"x" for i in range(500)}
    await store.swap(dict.fromkeys(put, 0), put)
    assert await values(store, "shard/") == put


async def test_rivals_lose_no_update_and_readers_see_whole_swaps(config, store):
    await store.swap({}, {"left/n": b"0", "right/n": b"0"})

    async def add_ten():
        async with open_control(config) as own:
            added = 0
            while added < 10:
                items = (await own.read("left/", "right/")).items
                assert items["left/n"] == items["right/n"]
                count, version = items["left/n"]
                put = dict.fromkeys(items, b"%d" % (int(count) + 1))
                if revision := await own.swap({"left/n": version}, put):
                    added += 1
                    assert (await store.read("left/")).revision >= revision

    await asyncio.gather(*(add_ten() for _ in range(5)))
    assert await values(store, "") == {"left/n": b"50", "right/n": b"50"}


@pytest.mark.parametrize("value", [b"new" * 100_000, None], ids=["write", "delete"])
async def test_a_change_under_the_prefix_wakes_every_waiter(config, store, only_changes_wake, value):
    revision = await store.swap({}, {"live/a": b"old"})
    async with open_control(config) as other:
        waits = [asyncio.create_task(other.wait("live/", revision)) for _ in range(50)]
        await store.swap({}, {"lively": b"x"})
        woken, _ = await asyncio.wait(waits, timeout=0.3)
        assert not woken
        await store.swap({}, {"live/a": value})
        await asyncio.wait_for(asyncio.gather(*waits), 30)
        await asyncio.wait_for(other.wait("live/", revision), 30)  # One that comes late is not kept waiting.


async def test_a_wait_gives_all_that_was_written_under_the_prefix(store):
    before = await store.swap({}, {"live/a": b"old", "live/b": b"old"})
    waiting = asyncio.create_task(store.wait("live/", before))
    first = await store.swap({}, {"live/a": b"1", "live/c": b"1", "other": b"1"})
    assert await waiting == (first, {"live/a": (b"1", first), "live/c": (b"1", first)})
    second = await store.swap({}, {"live/a": b"2"})
    assert await store.wait("live/", first) == (second, {"live/a": (b"2", second)})


async def test_a_wait_returns_by_itself(store):
    before = await store.read("live/")
    await asyncio.wait_for(store.wait("live/", before.revision), 30)
    assert await store.read("live/") == before


async def test_data_outlives_its_client(config):
    async with open_control(config) as store:
        revision = await store.swap({}, {"a": b"1"})
    async with open_control(config) as store:
        assert await store.read("") == (revision, {"a": (b"1", revision)})


async def test_a_page_has_the_next_keys_under_its_prefix(store):
    await store.swap({}, dict.fromkeys(["a", "b/1", "b/1-", "b/1/", "b/2", "b0"], b"v"))
    assert list((await store.page("b/", "", 2)).items) == ["b/1", "b/1-"]
    assert list((await store.page("b/", "b/1-", 5)).items) == ["b/1/", "b/2"]
    assert (await store.page("b/", "b/2", 5)).items == {}

"""The watch on the model servers, with scripted servers and the simulator's clock."""

import asyncio

import pytest

from tests.sim.lookouts import UPDATE_PATIENCE_S, Cluster, in_virtual_time


@pytest.mark.parametrize(("state", "shunned_s", "moved_s"), [("frozen", 6, 13), ("stuck", 9, 25)])
@in_virtual_time
async def test_a_hung_server_is_shunned_then_loses_its_calls_and_then_recovers(state, shunned_s, moved_s):
    cluster = Cluster()
    assert await cluster.after(30) == ["ok", "ok"]
    assert await cluster.after(shunned_s, state) == ["hung", "ok"]
    assert await cluster.after(moved_s - shunned_s) == ["moved", "ok"]
    cluster.servers[0].waited_on = False
    assert await cluster.after(100) in (["hung", "ok"], ["moved", "ok"])
    assert await cluster.after(4, "well") == ["ok", "ok"]


@in_virtual_time
async def test_an_idle_server_is_examined_before_calls_are_moved_to_it():
    cluster = Cluster(servers=3)
    for server in cluster.servers[1:]:
        server.waited_on = False
    assert await cluster.after(100, "stuck", "stuck", "stuck") == ["hung", "hung", "hung"]
    assert await cluster.after(15, "stuck", "stuck", "well") == ["moved", "moved", "ok"]


@in_virtual_time
async def test_long_generations_are_never_doubted():
    cluster = Cluster()
    await cluster.after(1000)
    assert all(server.ever == {"ok"} for server in cluster.servers)


@in_virtual_time
async def test_where_generations_are_long_a_server_that_may_be_full_keeps_its_calls_for_longer():
    cluster = Cluster()
    cluster.servers[1].longest_s = 50
    assert await cluster.after(70, "stuck") == ["hung", "ok"]
    assert await cluster.after(15) == ["moved", "ok"]
    await cluster.after(5, "well")
    assert await cluster.after(25, "broken") == ["moved", "ok"]


@in_virtual_time
async def test_a_server_that_refuses_connections_may_finish_its_generations():
    assert await Cluster().after(100, "refusing") == ["unreachable", "ok"]


@in_virtual_time
async def test_a_paused_server_is_not_hung_until_no_update_could_take_that_long():
    cluster = Cluster()
    assert await cluster.after(UPDATE_PATIENCE_S - 1, "paused") == ["paused", "ok"]
    assert cluster.servers[0].ever <= {"ok", "paused"}
    assert await cluster.after(20) == ["moved", "ok"]


@pytest.mark.parametrize(("state", "verdict"), [("stuck", "paused"), ("frozen", "hung")])
@in_virtual_time
async def test_an_update_that_no_server_admits_to_and_that_ends_on_each_in_turn_moves_nothing(state, verdict):
    cluster = Cluster()
    await cluster.after(30)
    await cluster.after(1, state, state)
    cluster.run.weight_version = "2"
    assert await cluster.after(100) == [verdict, verdict]
    await cluster.after(8, "well")
    assert await cluster.after(4, "well", "well") == ["ok", "ok"]
    assert all(server.ever == {"ok", verdict} for server in cluster.servers)


@in_virtual_time
async def test_no_generation_is_asked_for_in_a_checkpoints_pause():
    cluster = Cluster()
    cluster.run.pause = object()
    assert await cluster.after(28, "frozen") == ["hung", "ok"]
    assert not any(server.asked["progress"] for server in cluster.servers)


@in_virtual_time
async def test_a_server_that_generates_nothing_is_found_out_in_a_checkpoints_pause():
    cluster = Cluster(servers=5)
    cluster.run.pause, cluster.servers[3].has_metrics = object(), False
    await cluster.after(2)
    cluster.servers[4].waited_on = False
    assert await cluster.after(12, "stuck", "well", "paused") == ["hung", "ok", "paused", "ok", "ok"]
    assert await cluster.after(4, "well", "well", "well") == ["ok"] * 5
    assert not any(server.asked["progress"] for server in cluster.servers)


@pytest.mark.parametrize(("state", "within_s"), [("stuck", 10), ("lame", 35)])
@in_virtual_time
async def test_a_server_with_no_metrics_is_found_hung_in_a_pause_that_admits_calls(state, within_s):
    cluster = Cluster()
    cluster.run.pause, cluster.admits, cluster.servers[0].has_metrics = object(), True, False
    await cluster.after(2)
    verdicts = await cluster.after(within_s, state)
    assert verdicts[0] in ("hung", "moved") and verdicts[1] == "ok"


@in_virtual_time
async def test_the_next_watcher_does_not_give_a_hung_server_its_rollouts_back():
    cluster = Cluster()
    await cluster.after(30, "stuck")
    cluster.servers[0].ever, cluster.servers[0].waited_on = set(), False
    cluster.run.first_worker = "w1"
    await cluster.after(30)
    assert "ok" not in cluster.servers[0].ever
    assert await cluster.after(4, "well") == ["ok", "ok"]


@pytest.mark.parametrize("workers", [64, 1024])
@in_virtual_time
async def test_the_load_on_a_server_does_not_grow_with_the_workers(workers):
    cluster, seconds = Cluster(workers), 20
    busy, quiet = cluster.servers
    busy.replying = True
    assert await cluster.after(seconds) == ["ok", "ok"]
    assert busy.asked.total() <= 2
    assert quiet.asked["ping"] <= seconds and quiet.asked["progress"] <= seconds / 2


@in_virtual_time
async def test_every_worker_reports_a_verdict_as_soon_as_one_does():
    cluster = Cluster()
    await cluster.after(30)
    cluster.servers[0].state, seen = "frozen", set()
    for _ in range(100):
        await asyncio.sleep(0.1)
        seen.add(tuple([(await each.latest())[0].state for each in cluster.lookouts.values()]))
    assert seen == {("ok",) * 3, ("hung",) * 3}

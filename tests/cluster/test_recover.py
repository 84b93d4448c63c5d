"""Beyond one failure, the ledger stalls and says why, until an operator accepts the loss."""

import shutil
import sqlite3
from contextlib import closing

from msgspec import msgpack

from rollbook.adapters.control_store import checksums
from rollbook.adapters.control_store.sqlite import COPIES
from rollbook.core.cluster.placement import Reached, shard_of
from tests.cluster.support import recover
from tests.support.cluster import SHARDS
from tests.support.waiting import until


def test_two_empty_disks_stall_until_the_survivor_is_trusted(own_scene):
    cluster, agent = own_scene.cluster, own_scene.agent()
    first = agent.turn()
    checkpoint = own_scene.checkpoint().take()
    assert recover(cluster, "--accept-loss").stdout == "No shard needs recovering.\n"
    sizes = lambda host: {f.name: f.stat().st_size for f in (host.dir / "ledger").iterdir()}  # noqa: E731
    until(
        lambda: sizes(cluster.hosts[0]) == sizes(cluster.hosts[1]) == sizes(cluster.hosts[2]), "equal copies"
    )

    for host in cluster.hosts:
        host.kill()
    for host in cluster.hosts[:2]:
        shutil.rmtree(host.dir)
    for host in cluster.hosts:
        host.restart()

    until(lambda: recover(cluster).stdout.count("h0, h1 are empty or damaged") == SHARDS, cluster.logs)
    assert recover(cluster).returncode == 1
    assert recover(cluster, "--accept-loss").returncode == 0
    cluster.wait_until_healthy()
    until(lambda: not any(shard["problem"] for shard in cluster.status()["shards"]), cluster.logs)
    checkpoint.restore().ok()
    assert agent.link(agent.turn()) == ("verified", first)


def noted(cluster, shard):
    with closing(sqlite3.connect(next(cluster.dir.rglob("control.db")))) as database:
        found = database.execute("SELECT key, value FROM item WHERE key = ?", [f"reached/{shard}/"])
        notes = [msgpack.decode(checksums.unwrap(*row, COPIES), type=Reached) for row in found]
    return notes[0].copies if notes else {}


def test_two_old_disks_beside_a_lagging_copy_stall_until_one_is_put_right(own_scene, tmp_path):
    cluster, agent = own_scene.cluster, own_scene.agent()
    (*aged, lagging), shard = cluster.hosts, shard_of(agent.rollout, SHARDS)
    agent.turn()
    lagging.kill()
    until(lambda: set(noted(cluster, shard)) == {"h0", "h1"}, "two copies to go on")
    for host in aged:
        shutil.copytree(host.dir / "ledger", tmp_path / host.name, ignore=shutil.ignore_patterns("*.index*"))
    then = max((tmp_path / host.name / f"shard-{shard:04}.log").stat().st_size for host in aged)
    last = agent.turn(at=aged[0].workers[0])
    until(lambda: min(noted(cluster, shard).values()) > then, "a note of the call")

    for host in aged:
        host.kill()
    for host in aged:
        (host.dir / "ledger").rename(host.dir / "sound")
        (tmp_path / host.name).rename(host.dir / "ledger")
    for host in cluster.hosts:
        host.restart()
    until(lambda: "h0, h1 are empty or damaged, or old" in recover(cluster).stdout, cluster.logs)

    aged[0].kill()
    shutil.rmtree(aged[0].dir / "ledger")
    (aged[0].dir / "sound").rename(aged[0].dir / "ledger")
    aged[0].restart()
    cluster.wait_until_healthy()
    assert agent.link(agent.turn()) == ("verified", last)

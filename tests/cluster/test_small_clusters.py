"""Clusters of one or two hosts, whose control store has one etcd member, with disks that are lost or old."""

import asyncio
import os
import shutil
import signal
from contextlib import aclosing
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_copy import copied_version
from rollbook.adapters.control_store.etcd_seen import last_seen
from rollbook.cli import host as host_commands
from rollbook.config import load, tls
from rollbook.core.cluster.run import Change
from rollbook.protocol.view import View
from tests.cluster.support import aligned, column, described, operate, recover
from tests.support.cluster import health, running_cluster
from tests.support.waiting import until

pytestmark = pytest.mark.timeout(400)


def small(tmp_path, hosts):
    return running_cluster(tmp_path / "c", control="etcd", hosts=hosts, workers=1, options=["--shards", 2])


def call(cluster, host, rollout):
    body = {"model": "m", "messages": [{"role": "user", "content": "hi"}]}
    return cluster.post(f"/r/{rollout}/v1/chat/completions", at=host.workers[0], **body).ok()["id"]


def commit(cluster, host, name):
    def committed():
        prepared = cluster.post(f"/v1/checkpoints/{name}/prepare", at=host.workers[0]).status == 200
        return prepared and cluster.post(f"/v1/checkpoints/{name}/commit", at=host.workers[0]).status == 200

    until(committed, cluster.logs)


def listed(cluster, host, name):
    return cluster.get(f"/v1/checkpoints/{name}/calls", at=host.workers[0]).body.decode()


def said(cluster, host, words):
    """Waits until its node has said so since its last start, and gives all that it has said since."""

    def since_start():
        file = host.dir / "node.log"
        text = file.read_text().rpartition("starting 1 workers")[2] if file.exists() else ""
        return words in text and text

    return until(since_start, cluster.logs)


def image(host, to):
    """Of a host that is dead."""
    return shutil.copytree(host.dir, to, ignore=shutil.ignore_patterns("*.log.*", "node.log", "*.sock"))


def put_back(host, disk=None):
    shutil.rmtree(host.dir)
    shutil.copytree(disk, host.dir) if disk else host.dir.mkdir(0o700)


def aged(cluster, host, to):
    """An image of a running host's disk."""
    until((host.dir / "etcd-seats.json").exists, cluster.logs)
    host.kill()
    disk = image(host, to)
    host.restart()
    cluster.wait_until_healthy()
    return disk


@pytest.mark.parametrize("noted", [True, False])
def test_a_disk_from_before_the_growth_waits_for_the_other_hosts(tmp_path, noted):
    with small(tmp_path, 1) as cluster:
        [first] = cluster.hosts
        disk = aged(cluster, first, tmp_path / "alone")
        if not noted:
            (disk / "etcd-seats.json").unlink()
        for name in "h1", "h2":
            operate(cluster, "add", name)
            cluster.hosts.append(described(cluster, name))
        cluster.wait_until_healthy()
        later = call(cluster, first, "later")
        commit(cluster, first, "grown")
        for host in cluster.hosts:
            host.kill()

        put_back(first, disk)
        first.restart()
        assert "etcd has pid" not in said(cluster, first, "The file also names h1, h2")
        assert not health(first.workers[0])
        for host in cluster.hosts[1:]:
            host.restart()
        cluster.wait_until_healthy()
        assert later in listed(cluster, first, "grown")


def test_a_disk_from_the_time_of_two_hosts_does_not_lock_the_later_three_out(tmp_path):
    with small(tmp_path, 2) as cluster:
        first = cluster.hosts[0]
        disk = aged(cluster, first, tmp_path / "one-of-two")
        operate(cluster, "add", "h2")
        cluster.hosts.append(described(cluster, "h2"))
        cluster.wait_until_healthy()
        later = call(cluster, first, "later")
        commit(cluster, first, "grown")
        for host in cluster.hosts:
            host.kill()

        put_back(first, disk)
        first.restart()
        said(cluster, first, "The file also names h2")
        for host in cluster.hosts[1:]:
            host.restart()
        cluster.wait_until_healthy()
        assert later in listed(cluster, first, "grown")


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_two_hosts_outlive_the_disk_of_their_only_member(tmp_path, disk):
    with small(tmp_path, 2) as cluster:
        first, second = cluster.hosts
        old = aged(cluster, first, tmp_path / "old") if disk == "old" else None
        before = call(cluster, first, "before")
        commit(cluster, first, "kept")
        first.kill()
        second.kill()

        put_back(first, old)
        first.restart()
        if old:  # It starts beside a silent host of its cluster, and serves nothing without it.
            said(cluster, first, "etcd is a voting member")
            assert not health(first.workers[0])
        second.restart()
        assert "founds a new cluster" not in said(cluster, first, "rollbook recover --etcd")
        second.kill()
        assert recover(cluster, "--etcd", "h1", "--accept-loss").returncode == 0, cluster.logs()
        second.restart()
        cluster.wait_until_healthy()
        assert before in listed(cluster, first, "kept")
        commit(cluster, second, "after")
        assert column(operate(cluster, "list"), "etcd") == {"h0": False, "h1": True}


def return_after_a_recovery(cluster):
    """h0 comes back with a write that h1's copy of the store lacked, and which its shards have followed."""
    first, second = cluster.hosts
    config = load(cluster.dir / "rollbook.toml")
    second.kill()
    copied = asyncio.run(copied_version(config, "h1")).seen.serial
    os.kill(first.pid, signal.SIGTERM)  # Its worker leaves the roster.
    until(lambda: last_seen(config, "h0").serial > copied, cluster.logs)
    until(lambda: max(map(aligned, first.dir.glob("ledger/shard-*.log"))) > copied, cluster.logs)
    first.kill()
    recover(cluster, "--etcd", "h1", "--accept-loss").check_returncode()
    second.restart()
    said(cluster, second, "etcd is a voting member")
    first.restart()


def test_a_disk_whose_last_write_a_recovery_gave_up_holds_nobody_back_and_is_told_how_to_rejoin(tmp_path):
    with small(tmp_path, 2) as cluster:
        first, second = cluster.hosts
        before = call(cluster, first, "before")
        commit(cluster, first, "kept")
        return_after_a_recovery(cluster)
        until(lambda: list(first.dir.glob("etcd.set-aside-*/member/wal/*.wal")), cluster.logs)
        said(cluster, first, "move its `ledger` folder away")
        first.kill()
        (first.dir / "ledger").rename(tmp_path / "ledger")
        first.restart()
        cluster.wait_until_healthy()
        commit(cluster, first, "after")
        second.kill()
        second.restart()
        cluster.wait_until_healthy()
        assert before in listed(cluster, first, "after")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Its keeper refuses the recovered store")
def test_a_disk_whose_last_write_a_recovery_gave_up_rejoins_unaided(tmp_path):
    with small(tmp_path, 2) as cluster:
        first = cluster.hosts[0]
        commit(cluster, first, "kept")
        return_after_a_recovery(cluster)
        log = first.dir / "node.log"
        until(lambda: health(first.workers[0]) or "is ahead of it" in log.read_text(), cluster.logs)
        if not health(first.workers[0]):
            pytest.fail("It waits for an operator.")


def test_a_host_that_has_read_the_given_up_store_follows_the_recovered_one_by_itself(tmp_path):
    with small(tmp_path, 2) as cluster:
        first, second = cluster.hosts
        commit(cluster, first, "kept")
        second.kill()
        first.kill()
        recover(cluster, "--etcd", "h1", "--accept-loss").check_returncode()
        (first.dir / "node.log").unlink()
        first.restart()
        said(cluster, first, "etcd is a voting member")
        config = load(cluster.dir / "rollbook.toml")
        copied = asyncio.run(copied_version(config, "h1")).seen.serial
        asyncio.run(write_to_the_store(config, "h0", times=20))
        until(lambda: last_seen(config, "h0").serial > copied, cluster.logs)
        second.restart()
        said(cluster, first, "The control store was recovered from another disk")
        cluster.wait_until_healthy()
        commit(cluster, first, "after")


async def write_to_the_store(config, host, times):
    url = config.etcd_urls(host)[0]
    store = EtcdStore([url], config.etcd_prefix, initialize=False, tls=tls.for_etcd(config))
    async with aclosing(store):
        view = View(store, Random())
        for _ in range(times):
            await view.update(lambda run, _: Change(replace(run, releases=run.releases + 1)))


def test_a_recovery_from_a_survivor_outranks_the_disks_that_it_gave_up(tmp_path):
    with small(tmp_path, 3) as cluster:
        survivor, blank, old = cluster.hosts
        config = load(cluster.dir / "rollbook.toml")
        commit(cluster, survivor, "kept")
        until(lambda: last_seen(config, "h0") and last_seen(config, "h2"), cluster.logs)
        until((survivor.dir / "etcd-seats.json").exists, cluster.logs)
        survivor.kill()
        until(lambda: last_seen(config, "h2").serial > last_seen(config, "h0").serial, cluster.logs)
        old.kill()
        blank.kill()
        put_back(blank)
        shutil.copy(survivor.dir / "etcd-seats.json", blank.dir)
        blank.restart()
        until(lambda: recover(cluster, "--etcd", "h0", "--accept-loss").returncode == 0, cluster.logs)
        survivor.restart()
        until(lambda: not (survivor.dir / "etcd.recovered").exists(), cluster.logs)
        old.restart()
        until(lambda: list(old.dir.glob("etcd.set-aside-*/member/wal/*.wal")), cluster.logs)


def test_an_empty_first_host_founds_nothing_while_the_member_is_on_the_second(tmp_path):
    with small(tmp_path, 2) as cluster:
        first, second = cluster.hosts
        operate(cluster, "drain", "h0", "--fewer-copies")
        assert column(operate(cluster, "add", "h0"), "etcd") == {"h0": False, "h1": True}
        before = call(cluster, second, "before")
        commit(cluster, second, "kept")
        first.kill()
        second.kill()

        put_back(first)
        first.restart()
        assert "founds a new cluster" not in said(cluster, first, "is waiting for h1")
        second.restart()
        cluster.wait_until_healthy()
        assert before in listed(cluster, first, "kept")


def test_the_last_of_two_hosts_drains_the_dead_one_after_a_restart(tmp_path):
    with small(tmp_path, 2) as cluster:
        first, second = cluster.hosts
        before = call(cluster, first, "before")
        commit(cluster, first, "kept")
        second.kill()
        first.kill()
        first.restart()
        until(lambda: "waiting for h1" in recover(cluster).stdout, cluster.logs)
        operate(cluster, "drain", "h1", "--fewer-copies", "--no-wait")
        assert recover(cluster, "--accept-loss").returncode == 0
        cluster.wait_until_healthy()
        assert before in listed(cluster, first, "kept")


def test_a_replacement_that_was_interrupted_can_be_repeated_and_no_other_shrinks_the_cluster(tmp_path):
    with running_cluster(tmp_path / "c", hosts=1, workers=1, options=["--shards", 2]) as cluster:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(host_commands._Operator, "wait", Mock(side_effect=KeyboardInterrupt))
            words = ["replace", "h0", "h1", "--dir", str(cluster.dir)]
            assert CliRunner().invoke(host_commands.app, words).exit_code
        assert column(operate(cluster, "add", "h1"), "copies") == {"h0": 2, "h1": 2}
        assert "--fewer-copies" in operate(cluster, "replace", "h1", "h0", code=1)
        assert column(operate(cluster, "replace", "h0", "h1"), "copies") == {"h0": 0, "h1": 2}

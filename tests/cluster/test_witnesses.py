"""By the time that a change is answered, disks other than etcd's can show that a control store lacks it."""

import asyncio
import subprocess
from contextlib import suppress
from random import Random

from rollbook.adapters.control_store.control import open_control
from rollbook.adapters.control_store.etcd_seen import last_seen
from rollbook.config import load
from rollbook.protocol.view import View
from tests.cluster.support import aligned
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch
from tests.support.waiting import until


def test_a_commit_is_on_two_disks_of_most_shards_and_in_each_member_s_note(tmp_path):
    """Most of two is both."""
    with running_cluster(tmp_path / "run", control="etcd", workers=1, options=["--shards", 2]) as cluster:
        config = load(cluster.dir / "rollbook.toml")

        async def serial():
            async with open_control(config) as store:
                return (await View(store, Random()).read()).run.serial

        cluster.wait_until_healthy()
        cluster.post("/v1/checkpoints/one/prepare").ok()
        before = asyncio.run(serial())
        cluster.post("/v1/checkpoints/one/commit").ok()
        for host in cluster.hosts:
            host.freeze()
        try:
            for shard in range(2):
                logs = cluster.dir.glob(f"h*/ledger/shard-000{shard}.log")
                assert sum(aligned(log) > before for log in logs) >= 2
            assert all(last_seen(config, host.name).serial > before for host in config.hosts)
        finally:
            for host in cluster.hosts:
                host.thaw()


def test_the_status_names_a_lost_control_store(tmp_path):
    with running_cluster(tmp_path / "run", hosts=1, workers=1) as cluster:
        url, file = cluster.next_worker(), cluster.dir / "rollbook.toml"
        cluster.stop()
        for each in cluster.dir.glob("control.db*"):
            each.unlink()

        def problem():
            with suppress(OSError):
                return fetch("GET", f"{url}/v1/status", None, bearer(cluster.token)).json["control_problem"]

        with subprocess.Popen([ROLLBOOK, "node", "--config", file, "--host", "h0"]) as node:
            try:
                until(lambda: "older than this cluster" in (problem() or ""), "the status to say why")
            finally:
                node.terminate()

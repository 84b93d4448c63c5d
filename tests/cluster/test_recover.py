"""Beyond one failure, the ledger stalls and says why, until an operator accepts the loss."""

import shutil
import subprocess

from tests.support.cluster import ROLLBOOK
from tests.support.waiting import until


def recover(cluster, *options):
    command = [ROLLBOOK, "recover", "--config", cluster.dir / "rollbook.toml", *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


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

    until(lambda: recover(cluster).stdout.count("h0, h1 are empty or damaged") == 6, cluster.logs)
    assert recover(cluster).returncode == 1
    assert recover(cluster, "--accept-loss").returncode == 0
    cluster.wait_until_healthy()
    until(lambda: not any(shard["problem"] for shard in cluster.status()["shards"]), cluster.logs)
    checkpoint.restore().ok()
    assert agent.link(agent.turn()) == ("verified", first)

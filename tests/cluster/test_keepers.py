"""Several keepers on each host."""

import os
import signal

from rollbook.core.cluster.placement import shard_of
from tests.cluster.support import persistent_turn, take_when_possible
from tests.host.support import group_members
from tests.support.cluster import SHARDS, running_cluster
from tests.support.scene import Scene
from tests.support.waiting import until

FIRSTS, THIRDS = (0, 4, 8, 9, 13, 17, 18, 22), (1, 5, 6, 10, 14, 15, 19, 23)
"""The shards of a host's first and third keeper, of three."""


def keepers_of(host):
    commands = {pid: words for pid, words in group_members(host.pid).items() if "server.keeper" in words}
    return sorted(commands, key=lambda pid: commands[pid].partition("--keeper ")[2])


def ailing(cluster):
    return {(shard["shard"], host) for shard in cluster.status()["shards"] for host in shard["ailing"]}


def metrics(cluster):
    return (cluster.get("/metrics", at=worker).body for worker in cluster.workers)


def test_their_number_changes_at_a_restart_and_each_fails_alone(upstream, tmp_path):
    with running_cluster(tmp_path / "run", workers=1, upstreams=[upstream.url]) as cluster:
        scene, agents = Scene(cluster, upstream), {}
        while len(agents) < SHARDS:
            [agent] = scene.agents(1)
            agents[shard_of(agent.rollout, SHARDS)] = agent
        calls = {agent: [agent.turn()] for agent in agents.values()}
        assert len(keepers_of(cluster.hosts[0])) == 1

        cluster.stop()
        cluster._command += ["--keepers", "3"]
        cluster.start()
        first, _, third = keepers_of(cluster.hosts[0])
        for victim, shards in ((first, FIRSTS), (third, THIRDS)):
            until(lambda: not ailing(cluster), lambda: ailing(cluster))
            os.kill(victim, signal.SIGSTOP)
            for agent in agents.values():
                calls[agent].append(persistent_turn(agent).id)
            lost = {(shard, "h0") for shard in shards}
            until(lambda lost=lost: ailing(cluster) == lost, lambda: ailing(cluster))
            until(lambda: any(b'keeper_up{host="h0"} 0' in page for page in metrics(cluster)), "the metric")
            take_when_possible(scene.checkpoint())
            os.kill(victim, signal.SIGKILL)
        cluster.wait_until_healthy()
        for agent, made in calls.items():
            assert set(made) <= set(agent.rows())
        scene.hang_up()

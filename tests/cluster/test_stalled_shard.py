"""A pause, and then a shard with no majority. The simulator's test of the same name has the longest pause."""

import os
import signal
import time

from rollbook.drill import processes
from tests.support.cluster import running_cluster
from tests.support.scene import Scene
from tests.support.waiting import until


def test_every_reply_that_is_in_line_for_a_stalled_shard_is_refused_within_30_s(upstream, tmp_path):
    with running_cluster(
        tmp_path / "c", workers=1, upstreams=[upstream.url], options=["--shards", 1]
    ) as cluster:
        scene = Scene(cluster, upstream)
        agents, checkpoint, (first, *others) = scene.agents(24), scene.checkpoint(), cluster.hosts
        checkpoint.prepare().ok()
        for agent in agents:
            agent.messages[0]["content"] = os.urandom(200_000).hex()
            upstream.stalled.add(agent.rollout)
        calls = [agent.send(at=first.workers[0]) for agent in agents]
        cluster.wait_for_calls("queued", len(calls))
        checkpoint.commit().ok()
        until(lambda: all(agent.generated for agent in agents), "the calls to reach the model")

        keepers = [
            each.pid for host in others for each in processes.family(host.pid) if each.kind == "keeper"
        ]
        try:
            for pid in keepers:
                os.kill(pid, signal.SIGSTOP)
            began = time.monotonic()
            upstream.stalled.clear()
            answers = [call.answer() for call in calls]
            assert time.monotonic() - began < 30
        finally:
            for pid in keepers:
                os.kill(pid, signal.SIGCONT)
        assert {(each.status, each.json["error"]["code"]) for each in answers} == {
            (503, "ledger_unavailable")
        }
        cluster.wait_until_healthy()
        for agent in agents:
            agent.wait_for_fates("abandoned")
        scene.hang_up()

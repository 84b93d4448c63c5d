"""A host that runs out of space. A file beside the ledger's takes up its quota."""

import base64
import time
from random import Random

import pytest

from rollbook import Rollbook
from rollbook.core import limits
from tests.support.cluster import health, running_cluster
from tests.support.scene import Scene
from tests.support.waiting import until

QUOTA_MIB = 40


@pytest.fixture
def cramped(upstream, tmp_path):
    options = ["--disk-quota", QUOTA_MIB]
    with running_cluster(tmp_path / "run", workers=1, upstreams=[upstream.url], options=options) as cluster:
        scene = Scene(cluster, upstream)
        yield scene
        scene.hang_up()
        print(cluster.logs())


def fill(cluster, host, share, level, **others):
    (host.dir / "ledger" / "ballast").write_bytes(bytes(int(share * QUOTA_MIB * 2**20)))
    expected = others | ({host.name: level} if level else {})

    def known_to_all():
        return all(cluster.get("/v1/status", at=url).ok()["crowded"] == expected for url in cluster.workers)

    until(known_to_all, lambda: f"{level}: {cluster.status()}")


def test_it_warns_then_refuses_only_new_calls_and_recovers(cramped):
    cluster, (agent, busy) = cramped.cluster, cramped.agents(2)
    host, book = cluster.hosts[1], Rollbook.from_dir(cluster.dir)
    fill(cluster, host, 0.75, "low")
    first = agent.turn()
    assert "host h1 is nearly full" in book.status().warnings()[0]
    assert "host h1 is nearly full" in cluster.logs()

    exchange = busy.generating()
    fill(cluster, cluster.hosts[0], 0.75, "low", h1="low")  # Or else the full host would stand aside.
    fill(cluster, host, 0.95, "full", h0="low")
    refusal = agent.ask()
    assert (refusal.status, refusal.json["error"]["code"]) == (503, "disk_full")
    assert "host h1" in refusal.json["error"]["message"]
    assert refusal.headers["retry-after"]
    assert health(host.workers[0])["disk"] == "full"
    assert "host h1 is full" in book.status().problems()[0]
    busy.let_generate()
    last = exchange.answer().id
    busy.tell("finish", last_call=last).ok()
    assert cramped.checkpoint().take().kinds() == {first: "delivered", last: "delivered"}

    fill(cluster, host, 0, None, h0="low")
    assert agent.link(agent.turn()) == ("verified", first)


def test_one_full_disk_stands_aside_and_calls_go_on(cramped):
    cluster, agent, book = cramped.cluster, cramped.agent(), Rollbook.from_dir(cramped.cluster.dir)
    fill(cluster, cluster.hosts[1], 0.95, "full")
    agent.turn()

    def shards():
        return cluster.get("/v1/status").ok()["shards"]

    aside = "h1: its disk is full, so it stands aside"
    until(lambda: all(aside in (shard["problem"] or "") for shard in shards()), shards)
    agent.turn()
    fill(cluster, cluster.hosts[1], 0, None)
    until(lambda: not book.status().problems(), "three copies of each shard")


def test_a_host_that_dies_while_it_is_full_does_not_stop_calls(cramped):
    cluster, agent = cramped.cluster, cramped.agent()
    fill(cluster, cluster.hosts[0], 0.75, "low")
    fill(cluster, cluster.hosts[2], 0.95, "full", h0="low")
    assert agent.ask().status == 503
    cluster.hosts[2].kill()
    until(lambda: agent.ask().status == 200, "calls to be taken again")


def test_one_rollout_cannot_fill_the_disk_for_the_others(upstream, tmp_path):
    options = ["--disk-quota", 100]
    with running_cluster(tmp_path / "run", workers=1, upstreams=[upstream.url], options=options) as cluster:
        scene, random, served = Scene(cluster, upstream), Random(0), []
        greedy, other = scene.agents(2)
        while len(served) < 120:
            key = {"Idempotency-Key": str(len(served))}
            junk = base64.b64encode(random.randbytes(2**20)).decode()
            if (answer := greedy.ask(key, junk=junk)).status != 200:
                break
            served.append((answer.id, key, junk))
            time.sleep(0.05)  # The room is measured a few times a second.
        assert answer.error == (503, "rollout_too_large")
        assert len(served) >= limits.ROLLOUT_SMALL_BYTES // 2**20 - 1
        last, key, junk = served[-1]
        assert greedy.ask(key, junk=junk).id == last
        call = other.turn()
        assert scene.checkpoint().take().kinds().keys() == {call, *(id for id, _, _ in served)}
        scene.hang_up()


def test_rollouts_that_a_restore_discarded_do_not_keep_a_disk_full(cramped):
    """The run's only checkpoint cannot be deleted, and no request names those rollouts."""
    book, random, kept = Rollbook.from_dir(cramped.cluster.dir), Random(0), cramped.agent()
    first = kept.turn()
    (checkpoint := cramped.checkpoint()).take()

    def is_refused():
        answer = cramped.agent().ask(junk=base64.b64encode(random.randbytes(2**19)).decode())
        return answer.status != 200 and answer.error == (503, "disk_full")

    until(is_refused, "the disks to fill")
    book.restore(checkpoint.name)
    until(lambda: not book.status().crowded, "the room to come back")
    assert kept.link(kept.turn()) == ("verified", first)

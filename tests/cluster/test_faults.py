"""Workers and hosts that die or go silent."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException

import pytest

from tests.cluster.support import persistent_turn, take_when_possible
from tests.support.cluster import CONTROL_STORES, health
from tests.support.waiting import until

pytestmark = pytest.mark.parametrize("control", CONTROL_STORES)


def test_a_worker_lost_in_a_pause_refuses_it_and_the_next_commits(scene):
    lost, kept = scene.agents(2)
    victim, survivor = scene.cluster.workers[:2]
    checkpoint = scene.checkpoint()
    _, held = lost.generating(at=victim), kept.generating(at=survivor)
    checkpoint.prepare(at=victim).ok()
    lost.let_generate()
    kept.let_generate()
    scene.cluster.wait_for_calls("held", 2)

    scene.cluster.kill_worker(victim)
    call = held.answer().id  # The gate reopens with no word from the trainer.
    assert checkpoint.wait_until_refused()["reason"] == "worker_unreachable"
    assert checkpoint.commit().status == 409
    lost.wait_for_fates("abandoned")
    assert checkpoint.take().kinds() == {call: "delivered"}


def test_a_silent_host_refuses_the_checkpoint_and_its_held_reply_stays_out(own_scene):
    scene, host = own_scene, own_scene.cluster.hosts[0]
    agent, checkpoint = scene.agent(), scene.checkpoint()
    held = agent.generating(at=host.workers[0])
    checkpoint.prepare().ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)

    host.freeze()
    refusal = checkpoint.commit()
    assert (refusal.status, refusal.json["state"]) == (409, "refused")
    assert take_when_possible(checkpoint).kinds() == {}

    host.thaw()  # It still has the reply, and the client is still there. But the ledger has abandoned it.
    with suppress(OSError, HTTPException):
        assert held.answer().status != 200
    scene.cluster.wait_until_healthy()
    assert list(agent.fates().values()) == ["abandoned"]


@pytest.mark.parametrize("disk", ["whole", "empty"])
def test_received_replies_survive_the_loss_of_each_host_in_turn(own_scene, disk):
    scene, cluster = own_scene, own_scene.cluster
    agents = scene.agents(12)
    received = {agent: [] for agent in agents}

    def work(agent):
        for _ in range(6):
            received[agent].append(persistent_turn(agent))

    with ThreadPoolExecutor(len(agents)) as pool:
        for host in cluster.hosts:
            some = sum(map(len, received.values())) + len(agents)
            work_done = pool.map(work, agents)
            until(lambda some=some: sum(map(len, received.values())) >= some, "traffic")
            host.kill()
            list(work_done)
            list(pool.map(lambda agent: received[agent].append(persistent_turn(agent)), agents))
            expected = {answer.id: "delivered" for answers in received.values() for answer in answers}
            assert take_when_possible(scene.checkpoint()).kinds() == expected
            if disk == "empty":
                shutil.rmtree(host.dir)
                host.dir.mkdir()
            host.restart()
            cluster.wait_until_healthy()

    for agent, answers in received.items():
        rows = agent.rows("?include=reply")
        assert [rows[answer.id]["reply"] for answer in answers] == [answer.message for answer in answers]
        assert [rows[answer.id]["parent"]["id"] for answer in answers[1:]] == [a.id for a in answers[:-1]]


def test_a_reply_is_not_sent_with_one_copy(own_scene):
    scene, (survivor, *others) = own_scene, own_scene.cluster.hosts
    agent = scene.agent()
    exchange = agent.generating(at=survivor.workers[0])
    for host in others:
        host.kill()
    agent.let_generate()
    assert exchange.answer().error[0] == 503
    until(lambda: not health(survivor.workers[0]), "the survivor to say that it cannot serve")

    for host in others:
        host.restart()
    scene.cluster.wait_until_healthy()
    call = persistent_turn(agent).id
    assert take_when_possible(scene.checkpoint()).kinds() == {call: "delivered"}


def test_killing_every_host_in_a_pause_loses_no_reply_and_commits_nothing(own_scene):
    scene, cluster = own_scene, own_scene.cluster
    agent, checkpoint = scene.agent(), scene.checkpoint()
    first = agent.turn()
    checkpoint.hold(agent)
    for host in cluster.hosts:
        host.kill()
    cluster.stop()
    cluster.start()
    assert checkpoint.commit().status == 409
    agent.wait_for_fates("delivered", "abandoned")
    assert agent.link(agent.turn()) == ("verified", first)

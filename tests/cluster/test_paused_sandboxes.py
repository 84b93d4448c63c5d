"""Snapshots that pause whole machines, so that their kernels answer nothing, from any moment on."""

import time
from http.client import HTTPException

import pytest

from rollbook import Rollbook
from rollbook.adapters.net.client_socket import unacknowledged
from tests.cluster.http_roll import Roll
from tests.support.http import Exchange, bearer
from tests.support.scene import RETRY
from tests.support.waiting import until

PROBE_S = 1.0
"""A worker probes a quiet client this often, so one that was paused since the last still looks present."""


def pause_one_by_one(exchanges, over_s):
    for exchange in exchanges:
        time.sleep(over_s / len(exchanges))
        exchange.vanish()


def resume(exchanges):
    for exchange in exchanges:
        exchange.reappear()


def test_a_hold_keeps_the_calls_of_sandboxes_that_are_paused_for_over_30_s(scene):
    agents = scene.agents(2) + scene.agents(2, stream=True)
    exchanges = [agent.generating() for agent in agents]
    roll = Roll(scene)
    assert set(roll.hold(*agents)) == {"held"}
    pause_one_by_one(exchanges, 0)
    time.sleep(33)
    for agent in agents:
        agent.let_generate()
    scene.cluster.wait_for_calls("held", len(agents))
    resume(exchanges)
    assert set(roll.release(*agents)) == {"cut"}
    assert [exchange.answer().status for exchange in exchanges] == [200] * len(agents)
    roll.commit().ok()
    assert list(roll.kinds().values()) == ["held"] * len(agents)


def test_sandboxes_that_are_paused_across_an_abort_are_told_and_leave_no_doubt(scene):
    agents, checkpoint = scene.agents(8), scene.checkpoint()
    exchanges = checkpoint.hold(*agents)
    pause_one_by_one(exchanges, 2 * PROBE_S)
    checkpoint.abort().ok()
    for agent in agents:
        agent.wait_for_fates("abandoned")
    resume(exchanges)
    for exchange in exchanges:
        with pytest.raises(HTTPException):
            exchange.answer()


def test_a_hold_that_lapses_as_its_sandbox_is_paused_leaves_no_doubt(scene):
    agents = scene.agents(4)
    exchanges = [agent.generating() for agent in agents]
    assert set(Roll(scene, hold_limit_s=0.1).hold(*agents)) == {"held"}
    for agent, exchange in zip(agents, exchanges, strict=True):
        pause_one_by_one([exchange], PROBE_S / len(agents))
        agent.let_generate()
    for agent in agents:
        agent.wait_for_fates("abandoned")


AT_ONCE = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It missed no probe.")


@pytest.mark.parametrize(
    "way, gap", [("restore", True), ("rewind", True), pytest.param("restore", False, marks=AT_ONCE)]
)
def test_a_memory_image_does_not_get_the_410_of_its_dead_original(scene, way, gap):
    agents = scene.agents(2)
    image, living = [agent.generating() for agent in agents]
    checkpoint = scene.checkpoint().take()
    if gap:
        image.vanish()
    book = Rollbook.from_dir(scene.cluster.dir)
    if way == "restore":
        book.restore(checkpoint.name)
    else:
        book.rewind({agent.rollout: 1 for agent in agents}, to=checkpoint.name, old_keys="serve")
    assert living.answer().status == 410
    if gap:
        until(image.is_being_told, "the worker to end the call")
        image.reappear()
    with pytest.raises((HTTPException, ConnectionError)):
        image.answer()
    agents[0].let_generate()
    assert agents[0].ask(RETRY).status == 200


def test_nor_does_it_get_the_410_of_a_cancel_that_a_restore_may_undo(scene):
    image = (agent := scene.agent()).generating()
    image.vanish()
    agent.tell("cancel").ok()
    until(image.is_being_told, "the worker to end the call")
    image.reappear()
    with pytest.raises((HTTPException, ConnectionError)):
        image.answer()


def test_nor_that_of_a_count_of_tokens(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    checkpoint.prepare().ok()
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1/messages/count_tokens"
    body = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}
    image = Exchange("POST", url, body, bearer(scene.cluster.token))
    until(lambda: not unacknowledged(image._socket), "the request to arrive")
    image.vanish()
    until(image.unanswered_probes, "it to fall silent")
    agent.tell("cancel").ok()
    checkpoint.commit().ok()
    until(image.is_being_told, "the worker to end the count")
    image.reappear()
    with pytest.raises((HTTPException, ConnectionError)):
        image.answer()

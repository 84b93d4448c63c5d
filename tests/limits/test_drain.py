"""Stopping a worker, a host or a cluster while it has calls open."""

import os
import signal
from pathlib import Path

import pytest

from tests.support.cluster import health
from tests.support.http import fetch
from tests.support.waiting import until


@pytest.fixture
def scene(start_scene):
    with start_scene(hosts=3, workers=1) as scene:
        yield scene


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def wait_until_draining(worker):
    until(lambda: fetch("GET", f"{worker}/healthz").status == 503, "the worker to drain")


def start_drain(scene, whom):
    """Returns the first host's worker, its pid, and the pid that was signalled."""
    host = scene.cluster.hosts[0]
    [worker] = host.workers
    pid = health(worker)["pid"]
    target = {"worker": pid, "host": host.pid, "group": -host.pid, "cluster": scene.cluster._up.pid}[whom]
    os.kill(target, signal.SIGTERM)
    wait_until_draining(worker)
    host.state = "stopping"
    return worker, pid, target


@pytest.mark.parametrize("whom", ["worker", "host", "group", "cluster"])
def test_open_calls_finish_and_new_ones_are_turned_away(scene, whom):
    agent, late = scene.agents(2)
    exchange = agent.generating(at=scene.cluster.hosts[0].workers[0])
    worker, pid, target = start_drain(scene, whom)
    assert late.ask(at=worker).error == (503, "worker_stopping")
    agent.let_generate()
    call = exchange.answer().id
    until(lambda: not alive(pid if whom == "worker" else abs(target)), "it to stop")
    if whom == "cluster":
        scene.cluster.stop()
        scene.cluster.start()
    assert scene.checkpoint().take().kinds() == {call: "delivered"}
    assert late.rows() == {}
    assert "no longer counts" not in scene.cluster.logs()


def test_a_draining_worker_holds_its_reply_for_the_checkpoint(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    exchange = agent.generating(at=scene.cluster.hosts[0].workers[0])
    _, pid, _ = start_drain(scene, "host")
    checkpoint.prepare().ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    assert not exchange.has_bytes()
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {exchange.answer().id: "held"}
    until(lambda: not alive(pid), "the worker to stop")


def test_an_idle_host_stays_until_the_pause_is_over(scene):
    agent, checkpoint, host = scene.agent(), scene.checkpoint(), scene.cluster.hosts[0]
    call = agent.turn()
    checkpoint.prepare().ok()
    start_drain(scene, "host")
    checkpoint.commit().ok()
    until(lambda: not alive(host.pid), "the host to stop")
    assert checkpoint.kinds() == {call: "delivered"}


@pytest.mark.parametrize("whom", ["worker", "host", "cluster"])
def test_a_second_signal_gives_up_on_open_calls(scene, whom):
    agent = scene.agent()
    exchange = agent.generating(at=scene.cluster.hosts[0].workers[0])
    _, pid, target = start_drain(scene, whom)
    os.kill(target, signal.SIGTERM)
    assert exchange.answer().error == (503, "worker_stopping")
    until(lambda: not alive(pid), "the worker to stop")
    assert "ran out of time" not in scene.cluster.logs()


def test_a_drain_ends_at_its_limit_but_not_in_a_pause(scene):
    cluster, [worker] = scene.cluster, scene.cluster.hosts[0].workers
    settings = cluster.dir / "rollbook.toml"
    settings.write_text("drain_s = 0\n" + settings.read_text())
    cluster.kill_worker(worker)
    (held, endless), checkpoint = scene.agents(2), scene.checkpoint()
    kept, lost = held.generating(at=worker), endless.generating(at=worker)
    checkpoint.prepare().ok()
    start_drain(scene, "worker")
    held.let_generate()
    cluster.wait_for_calls("held", 1)
    assert checkpoint.commit().ok()["counts"]["carried"] == 1
    assert checkpoint.kinds() == {kept.answer().id: "held"}
    assert lost.answer().error == (503, "worker_stopping")
    endless.wait_for_fates("abandoned")
    assert "ran out of time" in cluster.logs()

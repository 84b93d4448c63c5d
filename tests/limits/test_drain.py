"""Stopping a worker, a host or a cluster while it has calls open."""

import json
import os
import resource
import signal
import socket
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.support.cluster import health
from tests.support.http import Exchange, bearer, fetch
from tests.support.waiting import PATIENCE_S, until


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


@pytest.mark.parametrize("what", ["checkpoints/{}", "checkpoints"])
def test_an_answer_that_is_being_read_is_finished(scene, what):
    cluster, checkpoint, metadata = scene.cluster, scene.checkpoint(), "x" * 2**24
    checkpoint.prepare().ok()
    checkpoint.commit(metadata=metadata).ok()
    url, key = f"{cluster.hosts[0].workers[0]}/v1/{what.format(checkpoint.name)}", bearer(cluster.token)
    scene.exchanges.append(reading := Exchange("GET", url, None, key, narrow=True))
    assert reading.has_bytes(PATIENCE_S)
    os.kill(pid := health(cluster.hosts[0].workers[0])["pid"], signal.SIGTERM)

    def turns_readers_away():
        return (answer := fetch("GET", url, None, key)).status != 200 and answer.error

    assert until(turns_readers_away, "the worker to be about to leave") == (503, "worker_stopping")
    assert json.loads(reading.answer().body.splitlines()[0])["metadata"] == metadata
    until(lambda: not alive(pid), "the worker to stop")


def test_an_answer_that_is_being_read_does_not_make_way_for_idle_connections(scene):
    cluster, checkpoint, metadata = scene.cluster, scene.checkpoint(), "x" * 2**24
    checkpoint.prepare().ok()
    checkpoint.commit(metadata=metadata).ok()
    [worker] = (host := cluster.hosts[0]).workers
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (400, 400))  # Room for 100 idle connections.
    cluster.kill_worker(worker)
    reading = Exchange("GET", worker + checkpoint.path, None, bearer(cluster.token), narrow=True)
    scene.exchanges.append(reading)
    assert reading.has_bytes(PATIENCE_S)
    with ExitStack() as stack:
        where = "127.0.0.1", urlsplit(worker).port
        idle = [stack.enter_context(socket.create_connection(where, PATIENCE_S)) for _ in range(150)]
        assert idle[0].recv(1) == b""
    assert reading.answer().ok()["metadata"] == metadata

"""Restarts that an agent with one URL and a stock SDK outlives."""

import os
import signal
import socket
import subprocess
import time
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from random import Random
from unittest.mock import AsyncMock, MagicMock, Mock
from urllib.parse import urlsplit

import pytest

from rollbook import Rollbook
from rollbook.core.cluster.run import Run
from rollbook.core.commands import Declare, Declared, Wait
from rollbook.core.errors import ApiError
from rollbook.host.readiness import Readiness
from rollbook.protocol.control import records
from rollbook.protocol.view import View
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.worker import Worker
from rollbook.server import last_timeline
from rollbook.system.release import release
from tests.host.support import make_config
from tests.support.cluster import health
from tests.support.http import bearer, fetch
from tests.support.scene import RETRY
from tests.support.sdk import HELLO, agents_calling
from tests.support.waiting import PATIENCE_S, until


@pytest.fixture
def scene(start_scene):
    with start_scene(hosts=3, workers=1) as scene:
        yield scene


def restart(host):
    config = host._command[host._command.index("--config") + 1]
    words = [*host._command[: host._command.index("node")], "node", "--config", config, "--host", host.name]
    return subprocess.Popen([*words, "--restart"], stderr=subprocess.PIPE, text=True)


def as_an_sdk(cluster, url, retry=0):
    headers = bearer(cluster.token) | {"x-stainless-lang": "python", "x-stainless-retry-count": str(retry)}
    return fetch("POST", url, HELLO, headers)


def is_draining(worker):
    return fetch("GET", f"{worker}/healthz").status == 503


def refuses(worker):
    with socket.socket() as sock:
        return bool(sock.connect_ex((urlsplit(worker).hostname, urlsplit(worker).port)))


def test_a_rolling_restart_fails_no_call(scene):
    cluster = scene.cluster
    with agents_calling(cluster, lambda _: scene.agent().rollout) as replies:
        for host in cluster.hosts:
            # Not /healthz, which fails for a moment whenever a lead comes back and a copy follows anew.
            before = fetch("GET", f"{host.workers[0]}/readyz").ok()
            with restart(host) as command:
                assert command.wait(4 * PATIENCE_S) == 0, command.stderr.read()
            after = fetch("GET", f"{host.workers[0]}/readyz").ok()
            assert after["pid"] != before["pid"] and after["version"] == release()
            until(lambda host=host: health(host.workers[0]), "its health")
    assert set(scene.checkpoint().take().kinds()) == {id for ids in replies.values() for id in ids}
    assert "no longer counts" not in cluster.logs()


def test_a_restart_sends_new_calls_on_and_serves_those_who_cannot_go(scene):
    cluster, (agent, plain), [worker] = scene.cluster, scene.agents(2), scene.cluster.hosts[0].workers
    exchange, url = agent.generating(at=worker), f"{worker}/r/r/v1/chat/completions"
    with restart(cluster.hosts[0]) as command:
        until(lambda: is_draining(worker), "the drain")
        away = as_an_sdk(cluster, url)
        assert away.error == (307, "worker_stopping") and not away.headers["Location"].startswith(worker)
        assert fetch("POST", away.headers["Location"], HELLO).ok()
        assert as_an_sdk(cluster, url, retry=1).ok() and plain.ask(at=worker).ok()
        agent.let_generate()
        assert exchange.answer().ok() and command.wait(4 * PATIENCE_S) == 0


def test_an_idle_worker_goes_on_redirecting_while_another_of_its_host_drains(start_scene):
    with start_scene(hosts=3, workers=2) as scene:
        cluster, agent, (busy, idle) = scene.cluster, scene.agent(), scene.cluster.hosts[0].workers
        exchange = agent.generating(at=busy)
        with restart(cluster.hosts[0]) as command:
            until(lambda: is_draining(busy) and is_draining(idle), "the drain")
            scene.checkpoint().take()  # It would have left by now.
            assert as_an_sdk(cluster, f"{idle}/r/r/v1/chat/completions").status == 307
            agent.let_generate()
            assert exchange.answer().ok() and command.wait(4 * PATIENCE_S) == 0


def test_a_restart_waits_for_an_open_call_that_outlasts_the_drain(scene):
    cluster, (early, late), host = scene.cluster, scene.agents(2), scene.cluster.hosts[0]
    config, [worker] = cluster.dir / "rollbook.toml", host.workers
    config.write_text("drain_s = 0\n" + config.read_text())
    with restart(host) as command:
        assert command.wait(4 * PATIENCE_S) == 0
    exchange = early.generating(at=worker)
    with restart(host) as command:
        until(lambda: is_draining(worker), "the drain")
        scene.checkpoint().take()  # It would have left by now.
        assert late.ask(at=worker).ok()
        early.let_generate()
        assert exchange.answer().ok() and command.wait(4 * PATIENCE_S) == 0


def test_a_restart_waits_for_a_generation_that_a_call_elsewhere_has_adopted(scene):
    cluster, agent, (host, other) = scene.cluster, scene.agent(), scene.cluster.hosts[:2]
    config, [worker] = cluster.dir / "rollbook.toml", host.workers
    config.write_text("drain_s = 0\n" + config.read_text())
    with restart(host) as command:
        assert command.wait(4 * PATIENCE_S) == 0
    key = {"Idempotency-Key": "only", "Rollbook-Delivery": "receipt"}
    agent.fields = agent.fields | {"presence_penalty": 0.5}  # So that no save asks the model again.
    first = agent.generating(key, at=worker)
    retry = agent.send(key | RETRY | {"Rollbook-Cut": "1"}, at=other.workers[0])
    first.answer()
    with restart(host) as command:
        with suppress(subprocess.TimeoutExpired):
            command.wait(10)  # It would have left by now.
        agent.let_generate()
        assert retry.answer().ok() and command.wait(4 * PATIENCE_S) == 0
    assert agent.generated == 1


@pytest.mark.parametrize("restarting", [False, True])
async def test_in_a_restart_latest_waits_for_a_receipt_that_lies_in_a_port(monkeypatch, restarting):
    """The receipt comes after 3 s. The shard refuses once it is told that the wait is over."""
    seconds = 0.0
    monkeypatch.setattr(records, "now", lambda: seconds)

    async def ask_about(rollout, word):
        nonlocal seconds
        if word.waited:
            raise ApiError(409, "latest_unknown", "No receipt.")
        seconds += 1
        return Declared("finished") if seconds > 3 else Wait()

    shards, word = Mock(ask_about=ask_about), Declare("r", 0, ending="finished", latest=True)
    with nullcontext() if restarting else pytest.raises(ApiError, match="No receipt"):
        assert (await records.tell(shards, word, restarting=restarting)).state == "finished"


@pytest.fixture
def lone(start_scene):
    """One host, with the `drain_s` that is given."""

    @contextmanager
    def start(drain_s):
        with start_scene(hosts=1, workers=1) as scene:
            config = scene.cluster.dir / "rollbook.toml"
            config.write_text(f"drain_s = {drain_s}\n{config.read_text()}")
            with restart(scene.cluster.hosts[0]) as command:
                assert command.wait(4 * PATIENCE_S) == 0
            yield scene

    return start


def test_a_lone_host_restarts_between_two_calls_of_an_agent_that_never_stops(lone):
    with lone(drain_s=3600) as scene, restart(scene.cluster.hosts[0]) as command:
        agent, deadline = scene.agent(), time.monotonic() + 2 * PATIENCE_S
        while command.poll() is None and time.monotonic() < deadline:
            with suppress(ConnectionError):
                agent.ask(user=str(time.monotonic()))
            time.sleep(0.1)
        assert command.poll() == 0


def test_a_lone_host_that_is_leaving_still_takes_a_pauses_commit(lone):
    with lone(drain_s=0) as scene:
        (checkpoint := scene.checkpoint()).prepare().ok()
        log = scene.cluster.dir / "h0/node.log"
        drains = log.read_text().count("Draining")
        with restart(scene.cluster.hosts[0]) as command:
            until(lambda: log.read_text().count("Draining") > drains, "the worker to leave")
            assert checkpoint.commit().ok()["state"] == "committed" and command.wait(4 * PATIENCE_S) == 0


class Cut(AssertionError):
    """A call has had to spend a retry."""


@pytest.mark.parametrize(
    "may_retry",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=Cut, reason="No two workers overlap.")
        ),
    ],
)
def test_a_lone_hosts_restart_serves_a_call_that_outlasts_the_drain(lone, may_retry):
    """A retry that comes at once waits for the next worker, and is not refused too."""
    with lone(drain_s=0) as scene:
        agent, [host] = scene.agent(), scene.cluster.hosts
        call = agent.generating()
        with restart(host) as command:
            is_cut = call.has_bytes(PATIENCE_S) and call.answer().status == 503
            retry = agent.send(RETRY)
            agent.let_generate()
            assert retry.answer().ok() and command.wait(4 * PATIENCE_S) == 0
    if is_cut and not may_retry:
        raise Cut


def test_a_stop_redirects_once_and_also_the_retries_of_the_calls_that_it_cut(scene):
    cluster, hosts = scene.cluster, scene.cluster.hosts[:2]
    exchanges = [
        agent.generating(at=host.workers[0]) for agent, host in zip(scene.agents(2), hosts, strict=True)
    ]
    for host in hosts:
        os.kill(host.pid, signal.SIGTERM)
        until(lambda host=host: is_draining(host.workers[0]), "the drain")
    urls = (f"{hosts[0].workers[0]}/r/r{n}/v1/chat/completions" for n in range(99))
    redirects = (as_an_sdk(cluster, url).headers["Location"] for url in urls)
    draining_too = next(url for url in redirects if url.startswith(hosts[1].workers[0]))
    assert as_an_sdk(cluster, draining_too).error == (503, "worker_stopping")
    assert exchanges[0].answer().error == (503, "worker_stopping")
    retry = as_an_sdk(cluster, f"{hosts[0].workers[0]}/r/r/v1/chat/completions", retry=1)
    assert retry.status == 307 and int(retry.headers["Retry-After"]) > 10
    for host in hosts:
        until(lambda host=host: refuses(host.workers[0]), "the port to close")
        host.state = "stopping"


def test_a_call_waits_for_a_dead_workers_successor_unless_that_dies_too(scene):
    [worker], agent = scene.cluster.hosts[0].workers, scene.agent()
    os.kill(pid := health(worker)["pid"], signal.SIGKILL)
    until(lambda: not os.path.exists(f"/proc/{pid}"), "its death")
    until(lambda: not refuses(worker), "the node to take the port")
    assert agent.ask(at=worker).ok()
    while not refuses(worker):
        os.kill(pid := until(lambda: health(worker), "its successor")["pid"], signal.SIGKILL)
        until(lambda pid=pid: not os.path.exists(f"/proc/{pid}"), "its death")
        if until(lambda: refuses(worker) or health(worker), "a refusal or a successor") is True:
            break
    scene.cluster.wait_until_healthy()


def ask_a_successor(scene, *, restored_since):
    """The call waits in the port of a dead worker. Its key is from before or after the run's last restore."""
    cluster, [worker] = scene.cluster, scene.cluster.hosts[0].workers
    book = Rollbook(cluster.workers, cluster.token)
    old = book.key("r")
    book.resume()
    key = old if restored_since else book.key("r")
    os.kill(pid := health(worker)["pid"], signal.SIGKILL)
    until(lambda: not os.path.exists(f"/proc/{pid}"), "its death")
    until(lambda: not refuses(worker), "the node to take the port")
    return fetch("POST", f"{worker}/r/r/v1/chat/completions", HELLO, bearer(key))


def test_a_new_worker_does_not_take_an_earlier_restore_for_one_that_overtook_a_call(scene):
    assert ask_a_successor(scene, restored_since=False).ok()


def test_a_new_worker_serves_a_memory_images_call_that_waited_for_it(scene):
    assert ask_a_successor(scene, restored_since=True).status == 200


async def test_a_new_worker_trusts_only_the_very_timeline_that_the_last_one_had_heard_of(tmp_path):
    def serves_what_waited(cluster, *timelines):
        reached, process = now() - 1, MagicMock(view=View(Mock(), Random()))
        last_timeline.remember(worker := Worker(process), tmp_path / "timeline-0")
        process.view.listeners.append(worker._observe)
        for timeline in timelines:
            process.view.run = Run(cluster, ("h0",), 2, timeline=timeline)
            for listener in process.view.listeners:
                listener()
        with suppress(ApiError):
            return worker.require_present(reached) is None
        return False

    lives = [("a", 2), ("a", 2), ("a", 3), ("a", 3, 3), ("a", 3, 4), ("a", 4), ("b", 4)]
    assert [serves_what_waited(*life) for life in lives] == [False, True, False, True, False, True, False]


def test_a_stop_overrules_a_restart_and_a_stopped_node_cannot_restart(scene):
    host, agent = scene.cluster.hosts[0], scene.agent()
    exchange = agent.generating(at=host.workers[0])
    with restart(host) as command:
        until(lambda: is_draining(host.workers[0]), "the drain")
        os.kill(host.pid, signal.SIGTERM)
        host.state = "stopping"
        agent.let_generate()
        assert exchange.answer().ok()
        assert command.wait(PATIENCE_S) == 1 and "has stopped" in command.stderr.read()
    assert refuses(host.workers[0])
    with restart(host) as command:
        assert command.wait(PATIENCE_S) == 1 and "No node" in command.stderr.read()


def test_a_restart_is_refused_if_the_successor_would_refuse_the_file(scene):
    host = scene.cluster.hosts[0]
    file = Path(host._command[host._command.index("--config") + 1])
    pid = until(lambda: health(host.workers[0]), "health")["pid"]
    file.write_text(f'certificates = "{file.parent}/missing"\n{file.read_text()}')
    with restart(host) as command:
        assert command.wait(PATIENCE_S) == 1 and "rollbook init" in command.stderr.read()
    assert until(lambda: health(host.workers[0]), "health")["pid"] == pid


def test_a_restart_is_refused_if_a_port_that_the_file_adds_is_taken(scene):
    host = scene.cluster.hosts[0]
    file = Path(host._command[host._command.index("--config") + 1])
    pid = until(lambda: health(host.workers[0]), "health")["pid"]
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        file.write_text(f"agents_port = {port}\n{file.read_text()}")
        with restart(host) as command:
            assert command.wait(PATIENCE_S) == 1 and f"Cannot listen on port {port}" in command.stderr.read()
    assert until(lambda: health(host.workers[0]), "health")["pid"] == pid


@pytest.mark.parametrize(
    ("status", "ready"),
    [
        ({"silent_hosts": [], "shards": [{"ailing": {"h0": "no answer"}}]}, True),
        ({"silent_hosts": [], "shards": [{"ailing": {"h2": "it is catching up"}}]}, False),
        ({"silent_hosts": ["h2"], "shards": []}, False),
        ({"silent_hosts": [], "etcd_left_out": ["h2"], "shards": []}, False),
        ({}, False),
    ],
)
async def test_a_quarantined_host_has_restarted_only_once_its_copies_count(tmp_path, status, ready):
    listed = {"hosts": [{"name": "h2", "state": "active", "quarantined": {"h2": {}}}]}
    asker = Readiness(make_config(tmp_path, 20_000, 3), Mock())
    asker.status = AsyncMock(return_value=503)
    asker._get = AsyncMock(side_effect=lambda url: listed if url.endswith("hosts") else status)
    assert await asker.host("h2") == ready

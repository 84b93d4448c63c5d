"""Changing the hosts of a running cluster, as an operator does."""

import asyncio
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
from contextlib import aclosing, contextmanager, suppress
from random import Random
from unittest.mock import MagicMock, Mock
from urllib.parse import urlsplit

import msgspec
import pytest

from rollbook import Rollbook
from rollbook.adapters.control_store.control import joining_marker
from rollbook.adapters.control_store.etcd_peers import Peers
from rollbook.config import load, tls
from rollbook.core.cluster.placement import Placement
from rollbook.core.cluster.run import Run
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.workers.worker import Worker
from rollbook.server import filling
from tests.cluster.support import column, described, operate
from tests.support.cluster import CONTROL_STORES, ROLLBOOK, health, running_cluster
from tests.support.http import bearer, fetch
from tests.support.ports import port_block
from tests.support.waiting import PATIENCE_S, until


@contextmanager
def calling(cluster, workers):
    """Calls with no retry. Afterwards, each must have been answered, and be in the ledger."""
    stop, answers = threading.Event(), []

    def agent(worker):
        while not stop.wait(0.02):
            body = {"model": "m", "messages": [{"role": "user", "content": "hi"}]}
            url = f"{worker}/r/r{len(answers)}-{worker[-4:]}/v1/chat/completions"
            try:
                answers.append(fetch("POST", url, body, bearer(cluster.token)))
            except OSError as error:
                answers.append(error)

    threads = [threading.Thread(target=agent, args=[worker]) for worker in workers]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    assert answers
    assert [answer for answer in answers if isinstance(answer, OSError) or answer.status != 200] == []
    listed = cluster.get("/v1/calls", at=workers[0]).body.decode()
    assert [answer.json["id"] for answer in answers if answer.json["id"] not in listed] == []


def checkpoint(cluster, name, at):
    def committed():
        prepared = cluster.post(f"/v1/checkpoints/{name}/prepare", at=at).status == 200
        return prepared and cluster.post(f"/v1/checkpoints/{name}/commit", at=at).status == 200

    until(committed, cluster.logs)


@pytest.mark.timeout(400)
@pytest.mark.parametrize("control", CONTROL_STORES)
def test_every_first_host_can_be_replaced_under_load_and_the_cluster_reopened(tmp_path, control):
    with running_cluster(tmp_path / "c", control=control, workers=1) as cluster:
        with calling(cluster, cluster.workers):
            hosts = operate(cluster, "add", "h3")
            assert sorted(column(hosts, "copies").values()) == [18] * 4
            assert sorted(column(hosts, "leads").values()) == [6] * 4
            assert operate(cluster, "add", "h3") == hosts
            operate(cluster, "drain", "h0")
            operate(cluster, "replace", "h1", "h4")
            hosts = operate(cluster, "replace", "h2", "h5")
        assert list(column(hosts, "state").values()) == ["drained"] * 3 + ["active"] * 3
        assert list(column(hosts, "copies").values()) == [0, 0, 0, 24, 24, 24]
        assert list(column(hosts, "leads").values()) == [0, 0, 0, 8, 8, 8]
        assert list(column(hosts, "etcd").values()) == [False] * 3 + [control == "etcd"] * 3
        assert not health(cluster.hosts[0].workers[0])
        until(lambda: not list(cluster.dir.glob("h[012]/*/[sm]*")), "the old hosts' data to be deleted")

        worker = hosts["h3"]["workers"][0]
        checkpoint(cluster, "moved", worker)
        rows = cluster.get("/v1/checkpoints/moved/calls", at=worker).body
        for name in ("h0", "h1", "h1"):
            hosts = operate(cluster, "remove", name)
        assert list(hosts) == ["h2", "h3", "h4", "h5"]

        cluster.stop()
        cluster.start()
        assert [host.name for host in cluster.hosts] == ["h2", "h3", "h4", "h5"]
        assert cluster.get("/v1/checkpoints/moved/calls").body == rows


@pytest.mark.timeout(300)
def test_the_etcd_member_of_a_host_that_stays_away_is_rebuilt_so_another_can_be_lost(tmp_path):
    options = ["--rebuild-after", 2]
    with running_cluster(tmp_path / "c", control="etcd", hosts=4, workers=1, options=options) as cluster:
        first, second, _, spare = cluster.hosts
        first.kill()

        def rebuilt():
            answer = cluster.get("/v1/hosts").ok()
            return not any(answer["hosts"][0][key] for key in ("etcd", "copies")) and answer["balanced"]

        until(rebuilt, cluster.logs)
        cluster.wait_until_healthy()
        second.kill()
        checkpoint(cluster, "two-lost", spare.workers[0])

        first.restart()  # With the disk of a member that was removed, and a file that gives it a seat.
        until(lambda: not operate(cluster, "list")["h1"]["etcd"], cluster.logs)
        assert column(operate(cluster, "list"), "etcd") == {"h0": True, "h1": False, "h2": True, "h3": True}


@pytest.mark.timeout(300)
def test_two_hosts_grow_to_three_and_then_survive_the_loss_of_the_first(tmp_path):
    with running_cluster(tmp_path / "c", control="etcd", hosts=2, workers=1) as cluster:
        with calling(cluster, cluster.workers):
            hosts = operate(cluster, "add", "h2")
        assert [(host["copies"], host["etcd"]) for host in hosts.values()] == [(24, True)] * 3
        worker = described(cluster, "h2").workers[0]
        until(lambda: health(worker) and health(cluster.hosts[1].workers[0]), cluster.logs)
        cluster.hosts[0].kill()
        checkpoint(cluster, "grown", worker)


@pytest.mark.timeout(300)
def test_a_machine_joins_with_a_new_certificate_while_the_others_keep_their_old_files(tmp_path):
    with running_cluster(tmp_path / "c", control="etcd", workers=1, options=["--tls"]) as cluster:
        settings = msgspec.toml.decode((cluster.dir / "rollbook.toml").read_bytes())
        port = settings["hosts"][0]["port"] + 50
        shutil.copytree(cluster.dir / "rollbook-tls", tmp_path / "tls")
        shutil.copy(cluster.dir / "rollbook-tls-ca.key", tmp_path / "tls-ca.key")
        settings |= {"certificates": "tls", "listen": "127.0.0.2"}
        # First in the file, where it would found etcd if the cluster were new.
        settings["hosts"].insert(0, {"name": "far", "address": "127.0.0.2", "port": port, "dir": "far"})
        file = tmp_path / "rollbook.toml"
        file.touch(0o600)
        file.write_bytes(msgspec.toml.encode(settings))

        def run(*words):
            done = subprocess.run(
                [ROLLBOOK, *words, "--config", file], capture_output=True, text=True, timeout=120
            )
            assert done.returncode == 0, done.stderr + cluster.logs()

        run("init")
        log = tmp_path / "far.log"
        log.touch()
        node = subprocess.Popen([ROLLBOOK, "node", "--config", file, "--host", "far", "--log", log])
        try:
            until(lambda: "Waiting for `rollbook host add far`" in log.read_text(), log.read_text)
            assert not (tmp_path / "far" / "etcd" / "member").exists()
            with calling(cluster, cluster.workers):
                run("host", "replace", "h0", "far")
            far = operate(cluster, "list")["far"]
            assert (far["copies"], far["etcd"], far["workers"]) == (24, True, [f"https://127.0.0.2:{port}"])

            until(lambda: health(far["workers"][0]), log.read_text)
            for host in cluster.hosts[1], cluster.hosts[0]:
                host.kill()
            checkpoint(cluster, "on-far", far["workers"][0])
            shutil.rmtree(cluster.hosts[1].dir)  # It returns knowing nothing of the new host.
            cluster.hosts[1].dir.mkdir(0o700)
            cluster.hosts[1].restart()
            cluster.wait_until_healthy()
            cluster.hosts[2].kill()
            checkpoint(cluster, "again", cluster.hosts[1].workers[0])
        finally:
            node.kill()
            node.wait()


@pytest.mark.timeout(300)
@pytest.mark.timeout(300)
def test_a_running_client_follows_the_hosts(tmp_path):
    with running_cluster(tmp_path / "c", workers=1) as cluster:
        book, (old, *kept) = Rollbook.from_dir(cluster.dir), cluster.workers
        pinned = Rollbook(kept, cluster.token)

        def given_by(client):
            for version in 1, 2:  # One answer tells of the change, and the next request looks it up.
                client.set_weights(version)
            return {client.base_url(f"r{number}").partition("/r/")[0] for number in range(100)}

        assert (given_by(book), given_by(pinned)) == ({old, *kept}, {*kept})
        operate(cluster, "replace", "h0", "fresh")
        [new] = operate(cluster, "remove", "h0")["fresh"]["workers"]
        until(lambda: given_by(book) == {new, *kept}, "agents on the new host")
        assert (set(book.urls), given_by(pinned)) == ({new, *kept}, {*kept})
        assert new in book._async._transport.cluster.urls  # So it can fail over to that one.


def test_a_dead_host_is_replaced_without_waiting_for_it(tmp_path):
    with running_cluster(tmp_path / "c", workers=1) as cluster:
        cluster.hosts[0].kill()
        operate(cluster, "replace", "h0", "fresh")
        assert column(operate(cluster, "remove", "h0"), "copies") == {"h1": 24, "h2": 24, "fresh": 24}


@pytest.mark.timeout(300)
def test_etcd_is_recovered_from_its_last_disk(tmp_path):
    with running_cluster(tmp_path / "c", control="etcd", workers=1) as cluster:
        survivor, gone, blank = cluster.hosts

        def recover(*flags):
            command = [ROLLBOOK, "recover", "--config", cluster.dir / "rollbook.toml", "--etcd", "h0", *flags]
            done = subprocess.run(command, capture_output=True, text=True, timeout=60)
            return done.returncode, done.stdout + done.stderr

        with calling(cluster, cluster.workers):
            checkpoint(cluster, "before", survivor.workers[0])
        rows = cluster.get("/v1/checkpoints/before/calls").body
        assert "in use" in recover("--accept-loss")[1]
        for host in cluster.hosts:
            host.kill()
        assert "may still have data" in recover("--accept-loss")[1]

        for host in gone, blank:
            shutil.rmtree(host.dir / "etcd")
        blank.restart()
        until(lambda: "With --accept-loss" in recover()[1], cluster.logs)
        assert recover("--accept-loss")[0] == 0
        survivor.restart()
        until(
            lambda: "is a voting member" in (blank.dir / "node.log").read_text().split("starting 1")[-1],
            cluster.logs,
        )
        gone.restart()
        cluster.wait_until_healthy()
        survivor.kill()
        assert cluster.get("/v1/checkpoints/before/calls").body == rows
        checkpoint(cluster, "after", blank.workers[0])
        # The lost disks may have had a restore that began timeline 2.
        timeline = cluster.post("/v1/checkpoints/after/restore").ok()["timeline"]
        again = cluster.post("/v1/checkpoints/after/restore", timeline=timeline).ok()["timeline"]
        assert (timeline > 10**9, again) == (True, timeline + 1)


def test_what_cannot_be_safe_is_refused_with_the_cause(tmp_path):
    with running_cluster(tmp_path / "c", workers=1) as cluster:

        def refusal(path, **body):
            answer = cluster.post(f"/v1/hosts/{path}", **body)
            return answer.status, answer.json["error"]["code"]

        port = operate(cluster, "list")["h0"]["port"]
        assert "Add a host first" in operate(cluster, "drain", "h0", code=1)
        assert "Drain it first" in operate(cluster, "remove", "h0", code=1)
        assert "is named by" in operate(cluster, "add", "../x", code=2)
        assert refusal("h9/drain") == (404, "unknown_host")
        assert refusal("h9/add", address="127.0.0.1", port=port + 1) == (409, "address_in_use")
        assert refusal("h0/add", address="127.0.0.1", port=port + 100) == (409, "host_exists")
        assert refusal("h9/add", address="http://127.0.0.1:1") == (400, "invalid_request")
        assert refusal("h9/add", address="127.0.0.1", port=65535) == (400, "invalid_request")
        assert list(operate(cluster, "list")) == ["h0", "h1", "h2"]


@pytest.mark.timeout(400)
@pytest.mark.parametrize("control", CONTROL_STORES)
def test_one_host_grows_to_three_under_load_and_shrinks_to_another(tmp_path, control):
    options = ["--shards", 4]
    with running_cluster(tmp_path / "c", control=control, hosts=1, workers=1, options=options) as cluster:
        [first], book = cluster.hosts, Rollbook.from_dir(cluster.dir)
        with calling(cluster, cluster.workers):
            assert column(operate(cluster, "add", "h1"), "copies") == {"h0": 4, "h1": 4}
            checkpoint(cluster, "two", first.workers[0])
            hosts = operate(cluster, "add", "h2")
        assert [(each["copies"], each["etcd"]) for each in hosts.values()] == [(4, control == "etcd")] * 3
        rows, [last] = cluster.get("/v1/checkpoints/two/calls").body, hosts["h2"]["workers"]
        first.kill()
        checkpoint(cluster, "first-lost", last)
        assert book.get_checkpoint("first-lost").state == "committed"  # It knew only of the first host.

        assert "--fewer-copies" in operate(cluster, "drain", "h0", code=1)
        with calling(cluster, [last]):
            operate(cluster, "drain", "h0", "--fewer-copies")
            hosts = operate(cluster, "drain", "h1", "--fewer-copies")
            assert column(hosts, "copies") == {"h0": 0, "h1": 0, "h2": 4}
            assert "is the last" in operate(cluster, "drain", "h2", "--fewer-copies", code=1)
            for name in ("h0", "h1"):
                hosts = operate(cluster, "remove", name)
        assert column(hosts, "etcd") == {"h2": control == "etcd"}
        cluster.stop()
        cluster.start()
        assert cluster.get("/v1/checkpoints/two/calls").body == rows
        checkpoint(cluster, "alone", last)


def settled_health(worker):
    """Its answer once that is "healthy" or "lacks a copy". None while its host is still starting."""
    with suppress(OSError):
        answer = fetch("GET", f"{worker}/healthz").json
        return answer if "lacks a copy" in answer.get("problem", "lacks a copy") else None


@pytest.mark.timeout(300)
def test_a_replacement_is_not_healthy_while_a_shard_lacks_a_copy(tmp_path):
    with running_cluster(tmp_path / "c", workers=1) as cluster:
        cluster.hosts[0].kill()
        until(lambda: all(len(each["copies"]) == 2 for each in cluster.status()["shards"]), cluster.logs)
        operate(cluster, "add", "h3", "--no-wait")
        [worker] = described(cluster, "h3").workers
        until(
            lambda: any(
                each["name"] == "h3/w0" and each["state"] == "open" for each in cluster.status()["workers"]
            ),
            cluster.logs,
        )
        cluster.get("/v1/weights", at=worker).ok()
        assert "lacks a copy" in until(lambda: settled_health(worker), cluster.logs).get("problem", "")
        assert all(map(health, cluster.workers))
        operate(cluster, "drain", "h0", "--no-wait")
        until(lambda: health(worker), cluster.logs)
        assert all("h3" in each["copies"] for each in cluster.get("/v1/status", at=worker).ok()["shards"])


@pytest.mark.timeout(300)
def test_a_host_that_restarts_while_it_is_filled_is_not_healthy_until_every_shard_is_whole(tmp_path):
    def copies():
        return [each["copies"] for each in cluster.get("/v1/status", at=worker).ok()["shards"]]

    with running_cluster(tmp_path / "c", hosts=4, workers=1) as cluster:
        lost = cluster.hosts[0]
        lost.kill()
        until(lambda: all("h0" not in each["copies"] for each in cluster.status()["shards"]), cluster.logs)
        operate(cluster, "add", "h4", "--no-wait")
        [worker] = described(cluster, "h4").workers
        pid = until(lambda: settled_health(worker), cluster.logs)["pid"]
        operate(cluster, "drain", "h1", "--no-wait")  # Those of its shards that are whole can move.
        until(lambda: any("h4" in each for each in copies()), cluster.logs)
        os.kill(pid, signal.SIGKILL)
        answer = until(lambda: (now := settled_health(worker)) and now["pid"] != pid and now, cluster.logs)
        assert any(len(each) < 3 for each in copies())
        assert "problem" in answer
        operate(cluster, "drain", "h0", "--no-wait")
        until(lambda: health(worker), cluster.logs)


@pytest.mark.timeout(300)
def test_a_replacement_that_dies_gives_its_etcd_seat_back(tmp_path):
    with running_cluster(tmp_path / "c", control="etcd", workers=1) as cluster:
        operate(cluster, "add", "h3")
        new = described(cluster, "h3")
        with socket.create_server(etcd_client_port(cluster, "h3")):  # So that its member cannot join.
            operate(cluster, "drain", "h0", "--no-wait")
            until(lambda: operate(cluster, "list")["h3"]["etcd"], cluster.logs)
            new.kill()
        operate(cluster, "add", "h0", "--no-wait")
        operate(cluster, "drain", "h3", "--no-wait")
        until(lambda: not operate(cluster, "list")["h3"]["etcd"], cluster.logs)
        until(lambda: cluster.get("/v1/hosts").ok()["balanced"], cluster.logs)
        cluster.wait_until_healthy()
        cluster.hosts[1].kill()
        checkpoint(cluster, "one-lost", cluster.hosts[2].workers[0])


def etcd_client_port(cluster, host):
    return "127.0.0.1", urlsplit(load(cluster.dir / "rollbook.toml").etcd_urls(host)[0]).port


@pytest.mark.timeout(300)
def test_an_etcd_member_that_hangs_is_replaced_and_the_status_says_so_meanwhile(tmp_path):
    with running_cluster(tmp_path / "c", control="etcd", workers=1) as cluster:
        host, book = cluster.hosts[2], Rollbook.from_dir(cluster.dir)
        log = host.dir / "node.log"
        pid = int(re.findall(r"etcd has pid (\d+)", log.read_text())[-1])
        marker = joining_marker(load(cluster.dir / "rollbook.toml"), host.name)
        marker.touch()
        until(lambda: "the etcd member of host h2 is catching up" in book.status().problems(), cluster.logs)
        os.kill(pid, signal.SIGSTOP)
        until(lambda: not marker.exists(), cluster.logs, 2 * PATIENCE_S)
        until(lambda: not book.status().problems(), cluster.logs)
        cluster.hosts[0].kill()
        checkpoint(cluster, "one-lost", host.workers[0])


@pytest.mark.timeout(300)
def test_a_copy_of_a_running_host_on_other_ports_does_not_take_its_place(tmp_path):
    with running_cluster(tmp_path / "c", control="etcd", workers=1) as cluster, port_block() as port:
        config, seats = load(cluster.dir / "rollbook.toml"), cluster.hosts[0].dir / "etcd-seats.json"
        until(lambda: seats.exists() and "h0" in json.loads(seats.read_text())["sites"], cluster.logs)
        (copy := tmp_path / "copy").mkdir()
        shutil.copy(seats, copy)
        hosts = [
            msgspec.structs.replace(each, port=port + 20 * at, dir=str(copy))
            for at, each in enumerate(config.hosts)
        ]
        (file := tmp_path / "copy.toml").touch(0o600)
        file.write_bytes(msgspec.toml.encode(msgspec.structs.replace(config, hosts=hosts)))
        command = [ROLLBOOK, "node", "--config", file, "--host", "h0"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert done.returncode == 1 and f"still runs at port {config.site('h0')[1]}" in done.stderr


@contextmanager
def stuck_member(host):
    """As on a hung disk, which stops the node that looks after it too. The host's workers go on."""
    pids = host.pid, int(re.findall(r"etcd has pid (\d+)", (host.dir / "node.log").read_text())[-1])
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def etcd_voters(cluster, host):
    config = load(cluster.dir / "rollbook.toml")
    url = config.etcd_urls(host)[0]

    async def ask():
        async with aclosing(Peers(tls.for_etcd(config))) as peers:
            with suppress(ControlUnavailable):
                return {each.get("name"): not each.get("isLearner") for each in await peers.members(url)}

    return asyncio.run(ask()) or {}


@pytest.mark.timeout(700)
def test_a_member_that_is_stuck_on_its_disk_is_replaced_so_another_can_be_lost(tmp_path):
    options = ["--rebuild-after", 10]
    with running_cluster(tmp_path / "c", control="etcd", hosts=4, workers=1, options=options) as cluster:
        first, _, third, spare = cluster.hosts
        with stuck_member(third):
            until(lambda: "gets a member" in (spare.dir / "node.log").read_text(), cluster.logs, 200)
            voters = dict.fromkeys(["h0", "h1", "h3"], True)
            until(lambda: etcd_voters(cluster, "h0") == voters, cluster.logs, 200)
            first.kill()
            checkpoint(cluster, "two-lost", spare.workers[0])
        until(lambda: not operate(cluster, "list")["h0"]["etcd"], cluster.logs)
        until(lambda: etcd_voters(cluster, "h1") == {"h1": True, "h2": True, "h3": True}, cluster.logs)


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_worker_knows_that_its_host_came_empty_until_every_shard_is_whole(tmp_path, restarts):
    short, whole, marker = ("h1", "h2"), ("h1", "h2", "h3"), tmp_path / "filling"

    def start():
        process = MagicMock(host="h3", view=View(Mock(), Random()))
        process.view.run, process.crew.spawn = Run("c", whole, 2), asyncio.create_task
        filling.remember(worker := Worker(process), marker)
        process.view.listeners.append(worker._observe)
        return worker

    worker = start()
    steps = [(short, short, True), (whole, short, True), (whole, whole, False), (whole, short, False)]
    for serial, (*voters, wanted) in enumerate(steps):
        worker = start() if restarts else worker
        worker.process.view.hear(None, {at: Placement(each, serial=serial) for at, each in enumerate(voters)})
        assert worker.filling is wanted
        await asyncio.to_thread(until, lambda wanted=wanted: marker.exists() == wanted, "the file")

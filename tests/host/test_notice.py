"""A cluster whose processes all get SIGTERM serves until a last checkpoint is saved."""

import os
import signal
import subprocess

import msgspec
import pytest

from rollbook import Rollbook
from rollbook.host import certificates
from tests.archives.support import rollbook
from tests.host.support import ROLLBOOK, group_members, make_config, until
from tests.support.cluster import health
from tests.support.waiting import PATIENCE_S


@pytest.fixture
def start(tmp_path, port, groups):
    def started(hosts, notice_s, **settings):
        (archive := tmp_path / "archive").mkdir()
        config = make_config(tmp_path, port, hosts, archive=str(archive), notice_s=notice_s, **settings)
        config = msgspec.structs.replace(config, workers=1, certificates=str(tmp_path / "tls"))
        (path := tmp_path / "rollbook.toml").write_bytes(msgspec.toml.encode(config))
        certificates.issue(config)
        nodes = [
            groups.start(ROLLBOOK, "node", "--config", path, "--host", each.name) for each in config.hosts
        ]
        until(lambda: all(health(config.worker_urls(each.name)[0]) for each in config.hosts))
        (book := Rollbook.from_config(path)).resume()
        return book, nodes

    return started


def ledger_processes(nodes):
    members = [each for node in nodes for each in group_members(node.pid).items()]
    return {pid for pid, command in members if "rollbook.server" in command}


@pytest.mark.parametrize("send", [os.kill, os.killpg], ids=["each node", "every process"])
def test_it_serves_until_a_checkpoint_is_saved(start, tmp_path, send):
    book, nodes = start(3, notice_s=3600)
    with book.checkpoint("before", wait_saved=True):
        pass
    before = ledger_processes(nodes)
    for node in nodes:
        send(node.pid, signal.SIGTERM)
    until(lambda: book.status().notice_s)
    status = [ROLLBOOK, "status", "--config", tmp_path / "rollbook.toml"]
    assert "\nnotice " in subprocess.run(status, capture_output=True, text=True, check=False).stdout
    with book.checkpoint("last"):
        assert ledger_processes(nodes) == before
    assert [node.wait(PATIENCE_S) for node in nodes] == [0, 0, 0]
    assert "last" in rollbook("archive", "list", tmp_path / "archive")


def test_one_host_leaves_and_the_next_stays_until_its_second_signal(start):
    book, nodes = start(3, notice_s=3600)
    nodes[2].terminate()
    assert nodes[2].wait(PATIENCE_S) == 0
    nodes[1].terminate()
    until(lambda: book.status().notice_s)
    nodes[1].terminate()
    assert nodes[1].wait(PATIENCE_S) == 0


@pytest.mark.parametrize(("notice_s", "number"), [(1, signal.SIGTERM), (3600, signal.SIGINT)])
def test_it_stops_with_no_checkpoint_at_the_notices_end_or_at_sigint(start, notice_s, number):
    _, [node] = start(1, notice_s)
    node.send_signal(number)
    assert node.wait(PATIENCE_S) == 0


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="Nothing says that it was the last.")
def test_it_stops_at_once_if_a_plain_trainer_has_just_taken_its_last_checkpoint(start):
    book, [node] = start(1, notice_s=3600)
    with book.checkpoint("last", wait_saved=True):
        pass
    node.terminate()
    assert node.wait(15) == 0

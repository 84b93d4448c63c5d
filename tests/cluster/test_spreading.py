"""A cluster that `rollbook up` began on one machine takes in others, here at loopback addresses."""

import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from rollbook import Rollbook
from rollbook.config import load
from tests.cluster.support import column, operate
from tests.support.cluster import CONTROL_STORES, ROLLBOOK, running_cluster
from tests.support.ports import port_block
from tests.support.sdk import agents_calling
from tests.support.waiting import until

OWN = "127.0.0.10"
pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="It needs etcd.")


def add_machine(stack, cluster, name, address):
    """Its files are copied elsewhere, as the command says."""
    port = stack.enter_context(port_block())
    where = ["--address", address, "--port", str(port), "--own-address", OWN]
    operate(cluster, "add", name, *where, "--plain-http", "--no-wait")
    folder = cluster.dir.with_name(name)
    shutil.copytree(cluster.dir / "rollbook-tls", folder / "rollbook-tls")
    config = shutil.copy(cluster.dir / "rollbook.toml", folder)
    command = [ROLLBOOK, "node", "--config", config, "--host", name, "--log", folder / "node.log"]
    node = stack.enter_context(subprocess.Popen(command, start_new_session=True))
    stack.callback(os.killpg, node.pid, signal.SIGKILL)
    return operate(cluster, "add", name, *where)


@pytest.mark.timeout(400)
@pytest.mark.parametrize(("control", "shards"), [("sqlite", 24), ("etcd", 3)], ids=CONTROL_STORES)
def test_it_grows_to_three_machines_under_calls_and_outlives_the_first(tmp_path, control, shards):
    options = [] if shards == 24 else ["--shards", shards]
    up = running_cluster(tmp_path / "c", control=control, hosts=1, workers=1, options=options)
    with up as cluster, ExitStack() as stack:
        book = Rollbook.from_dir(cluster.dir)
        assert "--plain-http" in operate(cluster, "add", "h1", "--address", "127.0.0.11", code=2)
        with agents_calling(cluster, lambda n: f"r{n}") as replies:
            with book.checkpoint("before"):
                pass
            rows = [call.id for call in book.checkpoint_calls("before")]
            add_machine(stack, cluster, "h1", "127.0.0.11")
            hosts = add_machine(stack, cluster, "h2", "127.0.0.12")
        assert [(each["copies"], each["etcd"]) for each in hosts.values()] == [(shards, True)] * 3
        assert column(hosts, "address")["h0"] == OWN and load(cluster.dir / "rollbook.toml").peer_folder
        assert (tmp_path / "h1" / "h1" / "ledger").exists()
        with book.checkpoint("grown"):
            pass
        assert {urlsplit(book.base_url(f"x{n}")).hostname for n in range(60)} == {
            *column(hosts, "address").values()
        }

        cluster.hosts[0].kill()
        until(lambda: not book.hosts().find("h0").running, "its worker to be dropped")
        with book.checkpoint("after"):
            pass
        assert rows and [call.id for call in book.checkpoint_calls("before")] == rows
        assert {call.id for call in book.checkpoint_calls("after")} == {
            id for ids in replies.values() for id in ids
        }


@pytest.mark.timeout(300)
def test_a_host_that_is_killed_as_it_changes_its_control_store_loses_nothing(tmp_path):
    with running_cluster(tmp_path / "c", hosts=1, workers=1, options=["--shards", 1]) as cluster:
        [host], book, file = cluster.hosts, Rollbook.from_dir(cluster.dir), cluster.dir / "rollbook.toml"
        for number in range(6):  # They take several writes to copy.
            with book.checkpoint(f"c{number}"):
                pass
        kept, old_file = list(book.checkpoints()), file.read_text()
        words = ["add", "h1", "--address", "127.0.0.11", "--port", "9", "--plain-http", "--no-wait"]
        with subprocess.Popen([ROLLBOOK, "host", *words, "--dir", cluster.dir]) as command:
            until((host.dir / "etcd" / "founding").exists, "etcd to be founded")
            command.kill()
        for stage in (
            lambda: list(host.dir.glob("etcd/member/wal/*.wal")),
            (host.dir / "etcd" / "workers").exists,
        ):
            host.kill()
            host.restart()
            until(stage, cluster.logs)
        assert column(operate(cluster, *words), "etcd") == {"h0": True, "h1": False}
        assert list(book.checkpoints()) == kept and not (host.dir / "etcd.import").exists()

        host.kill()
        file.write_text(old_file)
        host.restart()
        until(lambda: "is older than this cluster" in cluster.logs(), "the old store to be refused")

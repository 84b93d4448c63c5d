"""etcd at its quota takes no writes until someone makes room and clears its alarm."""

import asyncio
import os
import subprocess
from contextlib import aclosing
from random import Random

import pytest

from rollbook.adapters.control_store.etcd import EtcdStore
from rollbook.adapters.control_store.etcd_peers import Peers
from rollbook.core.cluster.run import Run
from rollbook.host import etcd_command, machine
from rollbook.host.etcd_space import Space
from rollbook.protocol.control.status import _control
from rollbook.protocol.ports import ControlFull
from rollbook.protocol.view import View
from tests.control.support import put_when_up, read_when_up
from tests.host.etcd_cluster import etcd_cluster
from tests.support.ports import port_block


@pytest.fixture
def small_etcd(tmp_path):
    """One that rollbook does not run."""
    with port_block() as port:
        url = f"http://127.0.0.1:{port}"
        flags = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--data-dir={tmp_path}"]
        flags += [f"--listen-peer-urls=http://127.0.0.1:{port + 1}", f"--quota-backend-bytes={2**21}"]
        with subprocess.Popen([machine.find_etcd(), *flags], env=etcd_command.environment()) as etcd:
            yield url
            etcd.kill()


async def test_a_full_store_is_reported_and_works_again_after_the_steps_that_its_error_names(small_etcd):
    async with (
        aclosing(EtcdStore([small_etcd], "x/", initialize=True)) as store,
        aclosing(Peers(None)) as peers,
    ):
        await read_when_up(store)
        await (view := View(store, Random())).found(Run("cluster", ("h0",), 1))
        assert await _control(view) == ("ok", None)
        with pytest.raises(ControlFull):
            for _ in range(1000):
                await store.swap({}, {"history": os.urandom(2**16)})
                await asyncio.sleep(0.01)  # etcd measures its file, which it writes ten times a second.
        state, problem = await _control(view)
        assert state == "full"
        assert all(f"etcdctl {step}" in problem for step in ("compact", "defrag", "alarm disarm"))
        await Space(peers, small_etcd).reclaim()
        assert await _control(view) == ("ok", None)
        assert await store.swap({}, {"history": os.urandom(2**16)})


async def test_the_hosts_clear_an_alarm_even_of_a_member_that_has_gone(tmp_path):
    with etcd_cluster(tmp_path) as cluster:
        store = EtcdStore(list(cluster.urls.values()), "x/", initialize=True, tls=cluster.tls)
        async with aclosing(store), asyncio.timeout(30):
            await read_when_up(store)
            alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1}
            assert (await cluster.ask("h0", "maintenance/alarm", alarm))["alarms"]
            await put_when_up(store, "key", b"value")
        assert any("reached its quota" in cluster.log(host) for host in cluster.urls)

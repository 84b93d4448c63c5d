"""A proxy or an address translator between an agent and its worker, while one of the two is silent."""

import asyncio
import select
import socket
from contextlib import closing, suppress
from http.client import HTTPException
from pathlib import Path
from types import SimpleNamespace

import pytest

from rollbook import Rollbook
from rollbook.adapters.net.client_socket import ClientSocket
from rollbook.drill.settings import Proxy
from tests.front.socket_pairs import SO_DETACH_FILTER, deafen, lease, with_both_ends
from tests.network.rig import _shell, private_network, running_rig
from tests.support.proxies import in_front
from tests.support.waiting import until

pytestmark = pytest.mark.usefixtures("namespaces")
TRANSLATE = "table ip t {\nchain c {\ntype nat hook postrouting priority 100\nsnat to 127.0.0.2\n}\n}\n"


def queued(rig):
    return any(each["queued"] for each in rig.status(rig.hosts[0])["workers"])


def test_nginx_ends_a_call_whose_host_has_lost_power(tmp_path):
    with running_rig(tmp_path, hosts=1) as rig:
        for name, value in ("time", 5), ("intvl", 1), ("probes", 5):  # Of the rig's own namespace.
            Path(f"/proc/sys/net/ipv4/tcp_keepalive_{name}").write_text(str(value))
        [host] = rig.hosts
        with in_front(Proxy("nginx", False), tmp_path, SimpleNamespace(workers=[host.worker])) as url:
            rig.pause(host)
            with closing(rig.send(SimpleNamespace(worker=url))) as waiting:
                until(lambda: queued(rig), "a call at the gate")
                host.lose_power()
                assert waiting.has_bytes(30) and waiting.answer().status in (502, 504)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The proxy's kernel resets it only once.")
def test_a_client_that_nginx_dropped_while_it_was_paused_is_told(tmp_path):
    with running_rig(tmp_path, hosts=1) as rig:
        [host] = rig.hosts
        with in_front(Proxy("nginx", False), tmp_path, SimpleNamespace(workers=[host.worker])) as url:
            rig.pause(host)
            with closing(rig.send(SimpleNamespace(worker=url))) as waiting:
                until(lambda: queued(rig), "a call at the gate")
                waiting.vanish()
                until(lambda: not queued(rig), "nginx to drop it")
                waiting.reappear()
                assert waiting.has_bytes(3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It passes on no repeat of a reset.")
def test_a_client_behind_a_translator_that_was_cut_off_in_a_send_is_told():
    async def scenario(client, transport):
        deafen(client)
        reply = ClientSocket(transport)
        reply.write(b"reply", lease())
        reply.release(reset=True)
        await asyncio.sleep(0.5)
        client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        await asyncio.sleep(3)
        assert select.select([client], [], [], 0)[0]

    with private_network():
        _shell("nft -f -", text=TRANSLATE)
        asyncio.run(with_both_ends(scenario))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The proxy's kernel keeps repeating the reply.")
def test_nginx_hands_a_memory_image_no_reply_that_a_restore_discarded(tmp_path):
    with running_rig(tmp_path, hosts=1) as rig:
        [host] = rig.hosts
        book = Rollbook([host.worker], rig.config.token)
        with in_front(Proxy("nginx", False), tmp_path, SimpleNamespace(workers=[host.worker])) as url:
            book.prepare("c")
            with closing(rig.send(SimpleNamespace(worker=url), stub={"latency_s": 0})) as image:
                until(lambda: queued(rig), "a call at the gate")
                image.vanish()
                book.commit("c")
                until(lambda: all(row.fate != "open" for row in book.calls()), "the call's end")
                book.restore("c")
                image.reappear()
                assert image.has_bytes(10)
                with suppress(OSError, HTTPException):
                    assert image.answer().status != 200

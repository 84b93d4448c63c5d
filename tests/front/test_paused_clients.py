"""Clients whose machines are paused. Each gets its reply or an error once it runs again."""

import asyncio
import socket

import pytest
import uvloop

from rollbook.adapters.net import client_socket, resets
from rollbook.adapters.net.client_socket import ClientSocket, keep_alive, listen
from rollbook.protocol.ports import Presence
from rollbook.server.calls import paused_clients
from rollbook.server.calls.paused_clients import PausedClients
from tests.front.socket_pairs import SO_DETACH_FILTER, deafen, lease, settled, take, until, with_both_ends

PATIENCE_S = 30


def connected(scenario):
    @pytest.mark.parametrize("runner", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
    def test(runner, monkeypatch):
        monkeypatch.setattr(paused_clients, "SILENCE_S", 1.5)
        monkeypatch.setattr(paused_clients, "_LOOK_S", 0.05)
        runner(with_both_ends(lambda *ends: asyncio.wait_for(scenario(*ends), PATIENCE_S)))

    return test


def resume(client):
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def timeout_s(transport):
    return transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) / 1000


@connected
async def test_no_silence_ends_a_call_while_a_checkpoint_is_open(client, transport):
    keep_alive(transport.get_extra_info("socket"), every_s=1, count=1)
    with PausedClients(lambda: 3600).watching(reply := ClientSocket(transport)):
        deafen(client)
        await until(lambda: reply.quiet_s() > 3)
        assert timeout_s(transport) > 3600 and reply.presence() is Presence.SILENT
        resume(client)
        await until(lambda: reply.presence() is not Presence.SILENT)
        assert reply.write(b"reply", lease()) and await take(client, 5) == 5
        reply.release(reset=False)


@connected
async def test_a_client_that_is_given_up_hears_so_when_it_is_back(client, transport):
    with PausedClients().watching(ClientSocket(transport)):
        deafen(client)
        await until(transport.is_closing)
    await asyncio.sleep(0.5)
    resume(client)
    assert await take(client, 1) == 0


@connected
async def test_a_reset_is_repeated_until_the_client_has_it(client, transport):
    deafen(client)
    reply = ClientSocket(transport)
    assert reply.write(b"reply", lease())
    assert not reply.release(reset=True)
    await asyncio.sleep(1.5)
    resume(client)
    with pytest.raises(ConnectionResetError):
        await take(client, 1)
    await until(lambda: not resets._repeating)


@connected
async def test_so_is_that_of_a_connection_whose_lease_ran_out(client, transport):
    deafen(client)
    reply = ClientSocket(transport)
    assert reply.write(b"reply", lease(1))
    await until(lambda: transport.is_closing() or reply.progress().unsent)
    reply.release(reset=True)
    resume(client)
    with pytest.raises(ConnectionResetError):
        await take(client, 1)


@connected
async def test_a_client_that_may_be_paused_gets_one_byte_until_it_answers(client, transport):
    with PausedClients(lambda: 1, lambda: True).watching(reply := ClientSocket(transport)):
        await asyncio.sleep(0.1)
        deafen(client)
        assert reply.write(b"reply", lease())
        reply.resume(lease())
        assert reply.progress() == (5, False, 4)
        resume(client)
        assert await settled(reply) == (0, False, 0) and await take(client, 5) == 5
        reply.release(reset=False)


@connected
async def test_if_it_does_not_it_surely_lacks_the_reply_and_needs_no_reset(client, transport):
    with PausedClients(lambda: 1, lambda: True).watching(reply := ClientSocket(transport)):
        await asyncio.sleep(0.1)
        deafen(client)
        assert reply.write(b"reply", lease())
        assert reply.release(reset=True)
    await asyncio.sleep(0.5)
    resume(client)
    assert await take(client, 5) == 1


@connected
async def test_the_next_call_neither_lengthens_a_lease_nor_loses_its_patience_to_it(client, transport):
    reply = ClientSocket(transport)
    assert reply.write(b"reply", lease())
    ClientSocket(transport).bear_silence()
    assert timeout_s(transport) <= 60
    await settled(reply)
    reply.release(reset=False)
    assert timeout_s(transport) == client_socket.OWED_S


@connected
async def test_a_call_leaves_its_connections_retransmissions_as_it_found_them(client, transport):
    if not client_socket._prefer(client, client_socket._TCP_RTO_MAX_MS, 1000):
        pytest.skip("It needs Linux 6.15.")
    sock, option = transport.get_extra_info("socket"), (socket.IPPROTO_TCP, client_socket._TCP_RTO_MAX_MS)
    before = sock.getsockopt(*option)
    with PausedClients().watching(reply := ClientSocket(transport)):
        assert reply.write(b"reply", lease())
    await settled(reply)
    reply.release(reset=False)
    assert (sock.getsockopt(*option), timeout_s(transport)) == (before, 0)


def test_a_second_worker_is_still_refused_the_port():
    with listen("127.0.0.1", 0) as first, pytest.raises(OSError, match="Cannot listen"):
        listen(*first.getsockname())

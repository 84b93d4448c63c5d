"""The cases of TLS that depend on what the event loop has seen, or on a stream's trailer."""

import asyncio
import select
import socket
import ssl
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest
import uvloop
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA384
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from rollbook.adapters.net.client_socket import ClientSocket, listen
from rollbook.adapters.net.client_tls import ClientTls
from rollbook.config import tls
from rollbook.protocol.ports import Presence
from tests.front.socket_pairs import block_until, lease, settled, until
from tests.security.support import new_certificates, trusting


class Above(asyncio.Protocol):
    heard = b""

    def data_received(self, data):
        self.heard += data


def secured(scenario):
    async def run(folder):
        above, loop = Above(), asyncio.get_running_loop()
        server = ClientTls(tls.accepting(folder, mutual=False), lambda: above)
        with listen("127.0.0.1", 0) as listener:
            tcp = socket.create_connection(listener.getsockname(), timeout=60)
            await loop.connect_accepted_socket(lambda: server, (await loop.sock_accept(listener))[0])
        (context := trusting(folder)).keylog_filename = Path(folder, "client-keys")
        with await asyncio.to_thread(context.wrap_socket, tcp, server_hostname="localhost") as client:
            client.sendall(b"request")
            await until(lambda: above.heard)
            try:
                await scenario(client, server, above)
            finally:
                server.abort()

    @pytest.mark.parametrize("runner", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
    def test(runner, tmp_path):
        runner(run(new_certificates(tmp_path / "tls")))

    return test


@secured
async def test_a_goodbye_with_no_fin_is_seen_before_the_loop_sees_it(client, server, above):
    client.setblocking(False)
    with suppress(ssl.SSLWantReadError):
        client.unwrap()
    block_until(server.get_extra_info("socket"), select.POLLIN)
    assert not server.is_closing()
    assert not ClientSocket(server).write(b"reply", lease())


@secured
async def test_looking_for_a_goodbye_loses_none_of_the_next_request(client, server, above):
    client.sendall(b" and another")
    block_until(server.get_extra_info("socket"), select.POLLIN)
    assert ClientSocket(server).presence() is Presence.THERE
    client.sendall(b" and a third")
    await until(lambda: len(above.heard) >= 31)
    assert above.heard == b"request and another and a third"


@secured
async def test_a_long_request_is_never_in_openssls_buffer_at_once(client, server, above):
    buffer, sizes, request = server._incoming, [], bytes(range(256)) * 1000
    server._incoming = SimpleNamespace(write=lambda data: sizes.append(buffer.write(data) and buffer.pending))
    await asyncio.to_thread(client.sendall, request)
    await until(lambda: len(above.heard) > len(request))
    assert above.heard == b"request" + request and max(sizes) <= 2**15


@secured
async def test_a_reply_is_counted_in_ciphertext(client, server, above):
    size, reply = 2**24, ClientSocket(server)
    assert reply.write(b"first", lease())
    await settled(reply)
    reply.release(reset=False)
    earlier, later = ClientSocket(server), ClientSocket(server)
    assert earlier.write(bytes(size), lease()) and later.write(b"small", lease())
    assert later.progress().unacknowledged > len(b"small")
    sending = asyncio.gather(settled(earlier), settled(later))
    got = await asyncio.to_thread(client.makefile("rb").read, size + 10)
    assert got == b"first" + bytes(size) + b"small"
    assert await sending == [(0, False, 0)] * 2
    for each in earlier, later:
        each.release(reset=False)


@secured
async def test_a_trailer_can_follow_after_the_server_has_closed(client, server, above):
    reply = ClientSocket(server)
    reply.write_aside(b"keep-alive, ")
    assert reply.write(b"reply, ", lease(), b"trailer")
    server.close()
    assert await settled(reply) == (0, False, 0)
    reply.release(reset=False)
    assert await asyncio.to_thread(client.makefile("rb").read) == b"keep-alive, reply, trailer"


@secured
async def test_bytes_that_are_not_tls_end_the_connection(client, server, above):
    socket.socket.sendall(client, b"\x17\x03\x03\x00\x20" + bytes(32))
    await until(server.is_closing)
    assert ClientSocket(server).presence() is Presence.GONE and above.heard == b"request"


def half_a_key_update(client, server):
    """TLS lets a message span records. While one is open, the other end can encrypt nothing."""
    lines = Path(client.context.keylog_filename).read_text().splitlines()
    secret = bytes.fromhex(next(line for line in lines if "CLIENT_TRAFFIC_SECRET_0" in line).split()[-1])

    def derived(label, size):
        info = size.to_bytes(2) + bytes([6 + len(label)]) + b"tls13 " + label + b"\0"
        return HKDFExpand(SHA384(), size, info).derive(secret)

    head, nonce = b"\x17\x03\x03\0\x15", int.from_bytes(derived(b"iv", 12)) ^ 1  # The second record.
    sealed = AESGCM(derived(b"key", 32)).encrypt(nonce.to_bytes(12), b"\x18\0\0\1\x16", head)
    server.data_received(head + sealed)
    assert not server.is_closing()


@secured
async def test_a_client_that_stalls_tls_has_left_when_its_reply_is_ready(client, server, above):
    half_a_key_update(client, server)
    assert not ClientSocket(server).write(b"reply", lease())
    assert server.is_closing()


@secured
async def test_a_client_that_stalls_tls_has_left_at_its_keep_alive(client, server, above):
    half_a_key_update(client, server)
    (reply := ClientSocket(server)).write_aside(b"event")
    assert reply.presence() is Presence.GONE


@secured
async def test_a_client_that_stalls_tls_has_left_at_its_refusal(client, server, above):
    half_a_key_update(client, server)
    server.write(b"refusal")
    assert server.is_closing()


@secured
async def test_the_end_of_a_reply_is_not_divided_between_two_records(client, server, above):
    """A client that stopped at the end of the first would close before the second had come."""
    reply, whole, got = ClientSocket(server), bytes(2**14 - 7) + b"content" + b"framing", b""
    assert reply.write(whole, lease())
    sending = asyncio.create_task(settled(reply))
    while b"content" not in got:
        got += await asyncio.to_thread(client.recv, 2**16)  # One record each time.
    assert got == whole
    client.close()
    assert not (await sending).unacknowledged
    reply.release(reset=False)

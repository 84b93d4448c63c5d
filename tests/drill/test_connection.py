"""The checkers trust one thing about the drill's sockets: they see every byte that they acknowledge."""

import asyncio
import fcntl
import select
import socket
import ssl
import struct
import termios
import time
from contextlib import closing, contextmanager

import pytest

from rollbook.config import Config, Host, tls
from rollbook.drill.traffic.connection import Connection, Pool, Response
from rollbook.host import certificates
from tests.drill.support import ANSWER

CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nhel\r\n2\r\nlo\r\n0\r\n\r\n"


class Server:
    """The worker's end of a connection, which can send any part of an answer's ciphertext."""

    def __init__(self, sock, context):
        self.sock, self._incoming, self._outgoing = sock, ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context and context.wrap_bio(self._incoming, self._outgoing, server_side=True)

    def read(self):
        while self._tls:
            try:
                return self._tls.read()
            except ssl.SSLWantReadError:
                self.sock.sendall(self._outgoing.read())
                if not self._incoming.write(self.sock.recv(1 << 16)):
                    return b""
        return self.sock.recv(100)

    def sealed(self, data):
        if not self._tls:
            return data
        self._tls.write(data)
        return self._outgoing.read()

    def unacknowledged(self):
        return struct.unpack("i", fcntl.ioctl(self.sock, termios.TIOCOUTQ, b"\0\0\0\0"))[0]

    async def deliver(self, data):
        self.sock.sendall(data)
        while self.unacknowledged():
            await asyncio.sleep(0.001)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """A cluster's certificates."""
    folder = tmp_path_factory.mktemp("cluster") / "rollbook-tls"
    hosts = [Host("h0", "127.0.0.1")]
    certificates.issue(
        Config(
            token="t" * 48,
            hosts=hosts,
            upstreams=["http://127.0.0.1/v1"],
            certificates=str(folder),
            https=True,
        )
    )
    return folder


@contextmanager
def connected(scheme, folder, *, trusted=True, read=False):
    """A client that has been given a request, the server, and an event for the client's end."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url, done = f"{scheme}://127.0.0.1:{listener.getsockname()[1]}", asyncio.Event()
        client = Pool([url], str(folder / tls.CA) if trusted else None).take(url, reuse=False)
        client.send(b"request", done.set, read=read)
        sock, _ = listener.accept()
    with sock, closing(client):
        yield (
            client,
            Server(sock, tls.accepting(str(folder), mutual=False) if scheme == "https" else None),
            done,
        )


@pytest.fixture(params=["http", "https"])
async def deaf(request, folder):
    """A client that has sent a request and does not read, and the server's end of its connection."""
    with connected(request.param, folder) as (client, server, _):
        assert await asyncio.to_thread(server.read) == b"request"
        yield client, server


def test_a_stream_that_was_kept_alive_is_whole_at_its_last_event():
    response = Response()
    head = b"HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
    for byte in head + b"a\r\ndata: {}\n\n\r\ne\r\ndata: [DONE]\n\n":
        assert not response.whole
        response.feed(bytes([byte]))
    assert (response.whole, response.body) == (True, b"data: {}\n\ndata: [DONE]\n\n")


@pytest.mark.parametrize("answer", [ANSWER, CHUNKED])
def test_an_answer_is_whole_at_its_last_byte_and_no_sooner(answer):
    response = Response()
    for byte in answer:
        assert not response.whole
        response.feed(bytes([byte]))
    assert (response.whole, response.status, response.body) == (True, 200, b"hello")


@pytest.mark.parametrize("leave", [Connection.close, Connection.reset, Connection.go_silent])
async def test_a_client_that_leaves_sees_what_it_had_acknowledged(deaf, leave):
    client, server = deaf
    before = time.time()
    await server.deliver(server.sealed(ANSWER))
    assert client.response.status is None
    leave(client)
    assert client.response.whole
    assert before <= client.response.arrived <= time.time()


@pytest.mark.parametrize("leave", [Connection.close, Connection.go_silent])
async def test_a_client_that_has_left_acknowledges_nothing(deaf, leave):
    client, server = deaf
    leave(client)
    server.sock.send(answer := server.sealed(ANSWER))
    await asyncio.sleep(0.1)
    assert server.unacknowledged() == len(answer)
    assert client.response.status is None


async def test_a_reset_is_a_reset_and_silence_is_silent(deaf):
    client, server = deaf
    client.go_silent()
    assert select.select([server.sock], [], [], 0.05)[0] == []
    client.reset()
    with pytest.raises(ConnectionResetError):
        server.sock.recv(1)


async def test_an_answer_that_lacks_its_last_byte_has_begun_and_is_not_whole(deaf):
    client, server = deaf
    assert not client.response.arrived
    await server.deliver(server.sealed(ANSWER)[:-1])
    client.close()
    assert client.response.arrived and not client.response.whole


@pytest.mark.parametrize("scheme", ["http", "https"])
@pytest.mark.parametrize("first", [20, 1000])
async def test_an_answer_that_was_peeked_at_is_parsed_once(scheme, first, folder):
    with connected(scheme, folder, read=True) as (client, server, done):
        client.delay_acknowledgement()
        await asyncio.to_thread(server.read)
        answer = server.sealed(CHUNKED)
        server.sock.send(answer[:first])
        while not client.response.arrived:
            await asyncio.sleep(0.001)
        server.sock.send(answer[first:])
        await done.wait()
        assert (client.error, client.response.body) == (None, b"hello")


async def test_a_request_is_not_written_until_its_handshake_is_over(folder):
    with connected("https", folder) as (client, server, _):
        client.send_more(b" and the rest")
        assert client.written is None
        before = time.time()
        assert await asyncio.to_thread(server.read) == b"request and the rest"
        assert client.written >= before


async def test_a_worker_that_the_ca_did_not_sign_gets_no_request(folder):
    with connected("https", folder, trusted=False) as (client, server, done):
        reading = asyncio.create_task(asyncio.to_thread(server.read))
        await done.wait()
        client.close()
        assert (client.error, await reading) == ("TLS: CERTIFICATE_VERIFY_FAILED", b"")

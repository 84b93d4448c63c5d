"""The checkers trust one thing about the drill's sockets: they see every byte that they acknowledge."""

import asyncio
import fcntl
import select
import socket
import struct
import termios
import time

import pytest

from rollbook.drill.traffic.connection import Connection, Response
from tests.drill.support import ANSWER

CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nhel\r\n2\r\nlo\r\n0\r\n\r\n"


@pytest.fixture
async def deaf():
    """A client that has sent a request and does not read, and the server's end of its connection."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = Connection(socket.AF_INET, listener.getsockname())
        client.send(b"request", lambda: None, read=False)
        server, _ = listener.accept()
    with server:
        await asyncio.to_thread(server.recv, 100)
        yield client, server
    client.close()


def unacknowledged(server):
    return struct.unpack("i", fcntl.ioctl(server, termios.TIOCOUTQ, b"\0\0\0\0"))[0]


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
    server.send(ANSWER)
    while unacknowledged(server):
        await asyncio.sleep(0.001)
    leave(client)
    assert client.response.whole
    assert before <= client.response.arrived <= time.time()


@pytest.mark.parametrize("leave", [Connection.close, Connection.go_silent])
async def test_a_client_that_has_left_acknowledges_nothing(deaf, leave):
    client, server = deaf
    leave(client)
    server.send(ANSWER)
    await asyncio.sleep(0.1)
    assert unacknowledged(server) == len(ANSWER)
    assert client.response.status is None


async def test_a_reset_is_a_reset_and_silence_is_silent(deaf):
    client, server = deaf
    client.go_silent()
    assert select.select([server], [], [], 0.05)[0] == []
    client.reset()
    with pytest.raises(ConnectionResetError):
        server.recv(1)

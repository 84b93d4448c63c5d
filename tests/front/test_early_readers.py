"""Clients that close as soon as they have a stream's content, without waiting for its last bytes."""

import asyncio
import re
import socket
import time
from types import SimpleNamespace

import pytest

from rollbook.adapters.net import client_socket
from rollbook.adapters.net.client_socket import ClientSocket
from tests.front.socket_pairs import drained, lease, with_both_ends
from tests.front.support import Client, kept_alive
from tests.support.dialects import Chat, Messages, Responses
from tests.wire.samples import answer, assistant


class WithUsage(Chat):
    @staticmethod
    def body(messages):
        return Chat.body(messages) | {"stream_options": {"include_usage": True}}


@pytest.mark.parametrize("keep_alive_s", [3600, 0.01], ids=["at once", "after keep-alives"])
@pytest.mark.parametrize(
    ("dialect", "stop"),
    [
        (Chat, rb"\[DONE\]\n"),
        (WithUsage, rb'"finish_reason":"stop".*\n'),
        (Responses, rb'data: .*"response.completed".*\n'),
        (Messages, rb'data: .*"message_delta".*\n'),
        (Messages, rb"event: message_stop\n"),
    ],
)
async def test_a_client_that_closes_between_two_segments_has_the_reply(
    front, monkeypatch, dialect, stop, keep_alive_s
):
    """The worker looks at the clock after each piece that it sends, so that is where this client runs."""

    def read():
        if client.sock.fileno() >= 0:
            client.got += drained(client.sock)
            if re.search(stop, client.got):
                client.sock.close()
        return time.monotonic()

    front.engine.script = [answer(assistant("Some text. " * 300))]
    front.worker.gate.clear()
    with (client := Client(front, dialect)).sock:
        if keep_alive_s < 1:
            await kept_alive(front)
        client.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)  # As on a used connection.
        monkeypatch.setattr(client_socket, "time", SimpleNamespace(monotonic=read))
        front.worker.gate.set()
        while client.sock.fileno() >= 0:
            await asyncio.sleep(0.001)
            read()
    assert not (await front.worker.settling).unacknowledged


def test_no_flight_of_packets_ends_inside_the_tail():
    """The sizes lie around the end of a new connection's first flight."""

    async def scenario(client, transport):
        reply, got = ClientSocket(transport), 0
        assert reply.write(bytes(size), lease(), tail=1000)
        while (got := got + len(drained(client))) < size:
            assert got <= size - 1000
            await asyncio.sleep(0.001)
            if reply.progress().unsent:
                reply.resume(lease())
        reply.release(reset=False)

    for size in range(9000, 17000, 400):  # noqa: B007
        asyncio.run(with_both_ends(scenario, packet_size=1460))

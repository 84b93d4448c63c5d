import asyncio
import errno
import json
import resource
import socket
from contextlib import ExitStack, suppress

import pytest
import uvloop
from aiohttp import web

from rollbook.adapters.net.client_socket import listen
from rollbook.server.http import idle_connections
from rollbook.server.http.port import open_port
from tests.front.socket_pairs import until
from tests.support.waiting import PATIENCE_S
from tests.wire.samples import user


async def turns_to_accept(listener, crowd):
    runner, turns = web.AppRunner(web.Application()), 0
    await runner.setup()
    with ExitStack() as stack:
        for _ in range(crowd):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        async with open_port(runner, listener, None):
            while len(runner.server.connections) < crowd:
                await asyncio.sleep(0)
                turns += 1
    await runner.cleanup()
    return turns


def test_a_crowd_is_accepted_in_a_few_turns_of_the_loop():
    with listen("127.0.0.1", 0) as listener:
        assert uvloop.run(turns_to_accept(listener, 100)) < 10


def test_connections_wait_while_there_are_no_descriptors(caplog):
    class Short(socket.socket):
        refusals = 2

        def accept(self):
            self.refusals -= 1
            if self.refusals >= 0:
                raise OSError(errno.EMFILE, "Too many open files")
            return super().accept()

    with Short(fileno=listen("127.0.0.1", 0).detach()) as listener:
        listener.setblocking(False)
        uvloop.run(turns_to_accept(listener, 3))
    assert caplog.text.count("Too many open files") == 1


@pytest.fixture
def few_descriptors(monkeypatch):
    """Room for 16 idle connections."""
    monkeypatch.setattr(resource, "getrlimit", lambda _: (64, 64))


@pytest.mark.parametrize("says", [b"", b"POST /r/a/v1/chat", b"GET /nothing HTTP/1.1\r\nHost: h\r\n\r\n"])
@pytest.mark.parametrize("chunked", [False, True])
async def test_idle_connections_make_way_and_waiting_calls_do_not(few_descriptors, front, says, chunked):
    async def call():
        body, key = json.dumps({"model": "m", "messages": [user("Hi")]}), {"x-api-key": front.token}
        async with front.http.post(
            "/r/a/v1/chat/completions", data=body, headers=key, chunked=chunked or None
        ) as got:
            return got.status

    front.worker.gate.clear()
    waiting = asyncio.create_task(call())
    await until(lambda: front.worker.caller)
    idle = [await asyncio.open_connection("127.0.0.1", front.port) for _ in range(40)]
    for _, writer in idle:
        writer.write(says)
    async with asyncio.timeout(PATIENCE_S):
        for reader, _ in idle[:16]:
            with suppress(ConnectionError):
                await reader.read()
        front.worker.gate.set()
        assert await asyncio.gather(waiting, call()) == [200, 200]
    for _, writer in idle:
        writer.close()


async def test_a_connection_ends_after_an_offer_to_upgrade_since_what_follows_is_lost(front):
    reader, writer = await asyncio.open_connection("127.0.0.1", front.port)
    get = b"GET /nothing HTTP/1.1\r\nHost: h\r\n%b\r\n"
    writer.write(get % b"Connection: Upgrade\r\nUpgrade: h2c\r\n" + get % b"")
    head = await reader.readuntil(b"\r\n\r\n")
    writer.close()
    assert b"connection: close" in head.lower()


async def test_a_locked_door_closes_each_connection_once_it_is_idle_and_its_answer_has_left():
    begun, go_on, body = asyncio.Event(), asyncio.Event(), bytes(2**24)

    async def slow(_):
        begun.set()
        await go_on.wait()
        return web.Response(body=body)

    app = web.Application()
    app.router.add_get("/slow", slow)
    runner = web.AppRunner(app)
    await runner.setup()
    with listen("127.0.0.1", 0) as listener, ExitStack() as stack:

        async def ask(request):
            reader, writer = await asyncio.open_connection(*listener.getsockname())
            stack.callback(writer.close)
            writer.write(request + b" HTTP/1.1\r\nHost: h\r\n\r\n")
            return reader

        async with open_port(runner, listener, None) as door, asyncio.timeout(PATIENCE_S):
            idle = [await ask(b"HEAD /nothing") for _ in range(3)]
            for reader in idle:
                await reader.readuntil(b"\r\n\r\n")
            busy = await ask(b"GET /slow")
            await begun.wait()
            door.lock_for(2 * PATIENCE_S)
            assert [await reader.read() for reader in idle] == [b""] * 3
            go_on.set()
            assert len((await busy.read()).partition(b"\r\n\r\n")[2]) == len(body)
    await runner.cleanup()


async def test_a_connection_whose_calls_are_refused_on_their_heads_is_not_idle(
    few_descriptors, front, monkeypatch
):
    async def is_answered(reader, writer):
        writer.write(b"POST /r/r/v1/messages HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx")
        return (await reader.read(9999)).startswith(b"HTTP/1.1 401")

    monkeypatch.setattr(idle_connections, "_GRACE_S", 0)
    ends = []
    for _ in range(40):
        ends.append(await asyncio.open_connection("127.0.0.1", front.port))
        assert await is_answered(*ends[-1]) and await is_answered(*ends[0])
    for _, writer in ends:
        writer.close()


async def test_a_connection_is_not_closed_between_the_reading_of_its_request_and_its_handler(
    few_descriptors, front, monkeypatch
):
    monkeypatch.setattr(idle_connections, "_GRACE_S", 0.2)
    body = json.dumps({"model": "m", "messages": [user("Hi")]}).encode()
    head = f"POST /r/a/v1/chat/completions HTTP/1.1\r\nHost: x\r\nx-api-key: {front.token}\r\n"
    ends = [await asyncio.open_connection("127.0.0.1", front.port) for _ in range(9)]
    await asyncio.sleep(2 * idle_connections._GRACE_S)  # They are now idle enough to make way.
    for _, writer in ends:
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
    with socket.create_connection(("127.0.0.1", front.port)):
        for reader, writer in ends:
            assert (await reader.read(99)).startswith(b"HTTP/1.1 200")
            writer.close()

"""The tests stop the event loop as a busy or frozen worker would, with `time.sleep`."""

import asyncio
import contextlib
import socket
import time

import pytest
import uvloop
from aiohttp import web

from rollbook.adapters.net.client_socket import listen
from rollbook.server.http import arrival
from rollbook.server.http.port import open_port

STALL_S = 0.3
HEAD = b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n"


@contextlib.asynccontextmanager
async def connected():
    arrivals = asyncio.Queue()

    async def handle(request):
        await request.read()
        arrivals.put_nowait(arrival.current())
        return web.Response()

    app = web.Application(client_max_size=2**26)
    app.router.add_post("/", handle)
    runner = web.AppRunner(app)
    await runner.setup()
    with listen("127.0.0.1", 0) as listener, socket.create_connection(listener.getsockname()) as client:
        async with open_port(runner, listener, None):
            yield client, arrivals, asyncio.get_running_loop().time
    await runner.cleanup()


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_a_request_is_dated_from_before_its_wait_in_the_accept_queue_or_the_socket(run):
    async def main():
        async with connected() as (client, arrivals, now):
            for _ in "new connection", "used connection":
                before = now()
                client.sendall(HEAD % 0)
                after = now()
                time.sleep(STALL_S)
                seen = await arrivals.get()
                assert before - 3 * arrival.TICK_S <= seen.earliest <= after
                assert seen.reached <= after + arrival.TICK_S

    run(main())


def test_a_body_that_the_full_socket_kept_back_is_dated_from_before_that():
    async def main():
        async with connected() as (client, arrivals, now):
            size = 2**24
            sending = asyncio.get_running_loop().run_in_executor(
                None, client.sendall, HEAD % size + bytes(size)
            )
            time.sleep(3 * STALL_S)
            seen = await arrivals.get()
            await sending
            assert seen.reached < now() - STALL_S

    uvloop.run(main())


def test_a_slow_sender_s_own_delay_is_not_a_wait():
    async def main():
        async with connected() as (client, arrivals, now):
            client.sendall(HEAD % 1)
            await asyncio.sleep(STALL_S)
            last_byte = now()
            client.sendall(b"x")
            seen = await arrivals.get()
            assert seen.earliest < last_byte - STALL_S / 2 < seen.reached

    uvloop.run(main())

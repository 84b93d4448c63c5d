import asyncio
import errno
import socket
from contextlib import ExitStack

import uvloop
from aiohttp import web

from rollbook.adapters.client_socket import listen
from rollbook.server.port import open_port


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

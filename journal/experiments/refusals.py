"""The CPU that a worker spends to refuse a call on its head, beside a bare loop that parses nothing."""

import argparse
import asyncio
import multiprocessing
import select
import socket
from pathlib import Path

import uvloop
from aiohttp import web

from rollbook.engines.models import Models
from rollbook.engines.upstream import Upstreams
from rollbook.server.calls.model_api import add_routes
from rollbook.server.http.port import open_port

CONNECTIONS = 64
ROUNDS = 150


def worker(listener: socket.socket, size: int) -> None:
    async def serve() -> None:
        app, upstreams = web.Application(), Upstreams([])
        upstreams.scheduler.refusal_s = lambda retry: 1
        add_routes(app, None, Models([upstreams]), "token")
        await (runner := web.AppRunner(app)).setup()
        listener.setblocking(False)
        async with open_port(runner, listener, None):
            await asyncio.Future()

    uvloop.run(serve())


def floor(listener: socket.socket, size: int) -> None:
    """It is told each request's size, and has the kernel drop all of it."""
    poll, left, room = select.epoll(), {}, bytearray(size)
    clients = {sock.fileno(): sock for sock in (listener.accept()[0] for _ in range(CONNECTIONS))}
    for descriptor in clients:
        poll.register(descriptor, select.EPOLLIN)
    while True:
        for descriptor, _ in poll.poll():
            sock, missing = clients[descriptor], left.get(descriptor)
            if not missing:
                missing = size - len(sock.recv(500))
                sock.send(bytes(300))
            left[descriptor] = missing - sock.recv_into(room, missing, socket.MSG_TRUNC)


def measure(server, request: bytes) -> float:
    with socket.create_server(("127.0.0.1", 0), backlog=CONNECTIONS) as listener:
        (process := multiprocessing.Process(target=server, args=(listener, len(request)))).start()
        clients = [socket.create_connection(listener.getsockname()) for _ in range(CONNECTIONS)]
    spent_ns = []
    for _ in range(ROUNDS + 1):
        for client in clients:
            client.sendall(request)
        for client in clients:
            client.recv(1000)
        spent_ns.append(int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]))
    process.kill()
    return (spent_ns[-1] - spent_ns[0]) / (ROUNDS * CONNECTIONS) / 1000


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kb", type=int, default=128, help="The size of a request.")
    size = 1000 * parser.parse_args().kb
    head = f"POST /r/r1/v1/chat/completions HTTP/1.1\r\nHost: x\r\nX-Api-Key: token\r\nContent-Length: {size}"
    request = f"{head}\r\nContent-Type: application/json\r\n\r\n".encode() + bytes(size)
    print(*(f"{server.__name__} {measure(server, request):.0f} µs" for server in (worker, floor)), sep=", ")

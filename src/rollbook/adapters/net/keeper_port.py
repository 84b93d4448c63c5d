"""The one port of a host's keepers, so that no other host needs to know how many there are.

A caller that wants a shard names it in the first bytes of a connection. Whichever keeper accepts the
connection reads those, and passes the socket itself to the keeper that has the shard. Any other connection
goes to the first keeper. All that follows, TLS included, is between the caller and that keeper.
"""

import asyncio
import os
import socket
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from rollbook.adapters.net.accepting import Take, accepting, peer_port
from rollbook.adapters.net.path_probe import FILLER
from rollbook.config import Config
from rollbook.core.cluster.placement import Share, keeper_name
from rollbook.protocol.waiting import Crew, resolve

_MARK = b"S"
"""Neither TLS, nor a plain greeting, nor a knock starts with it."""
_PREAMBLE = struct.Struct("<cI")
_FIRST_BYTES_S = 60.0


def preamble(shard: int) -> bytes:
    return _PREAMBLE.pack(_MARK, shard)


def bind(config: Config, host: str) -> socket.socket:
    return peer_port(config, keeper_name(host))


class SharedPort:
    """A node's hold on the port. It lets go with the last keeper, so that callers are then refused."""

    def __init__(self, config: Config, host: str) -> None:
        self._config, self._host = config, host
        self._holders: list[socket.socket] = []

    @contextmanager
    def held(self) -> Iterator[int]:
        with self._holders[0].dup() if self._holders else bind(self._config, self._host) as sock:
            self._holders.append(sock)
            try:
                yield sock.fileno()
            finally:
                self._holders.remove(sock)


class Acceptor:
    """One keeper's part. `serve` is given each connection that is meant for it, and then owns the socket."""

    def __init__(self, port: socket.socket, share: Share, crew: Crew, serve: Take) -> None:
        self._port, self._share, self._crew, self._serve = port, share, crew, serve
        self._inode = os.fstat(port.fileno()).st_ino

    def start(self) -> None:
        inbox = socket.socket(socket.AF_UNIX)
        inbox.bind(self._inbox_of(self._share.keeper))
        self.listen(inbox, self._receive)
        self.listen(self._port, self._route)

    def listen(self, listener: socket.socket, take: Take) -> None:
        """For as long as the crew lasts."""
        (stack := ExitStack()).enter_context(accepting(listener, self._crew, take))
        self._crew.spawn(asyncio.Event().wait()).add_done_callback(lambda _: stack.close())

    def _inbox_of(self, keeper: int) -> str:
        """An abstract address leaves no file behind, and vanishes with its process."""
        return f"\0rollbook/{self._inode}/{keeper}"

    async def _route(self, sock: socket.socket) -> None:
        first, keeper = await _peek(sock, 1), 0
        if first == _MARK:
            await _peek(sock, _PREAMBLE.size)
            keeper = self._share.keeper_of(_PREAMBLE.unpack(sock.recv(_PREAMBLE.size))[1])
        if first == FILLER:
            return
        if keeper == self._share.keeper:
            await self._serve(socket.socket(fileno=sock.detach()))
            return
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as channel:
            channel.connect(self._inbox_of(keeper))
            socket.send_fds(channel, [_MARK], [sock.fileno()])

    async def _receive(self, channel: socket.socket) -> None:
        async with asyncio.timeout(_FIRST_BYTES_S):
            await _readable(channel)
        for descriptor in socket.recv_fds(channel, 1, 1)[1]:
            await self._serve(socket.socket(fileno=descriptor))


async def _peek(sock: socket.socket, size: int) -> bytes:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
    async with asyncio.timeout(_FIRST_BYTES_S):
        await _readable(sock)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    if len(data := sock.recv(size, socket.MSG_PEEK)) < size:
        raise ConnectionResetError
    return data


async def _readable(sock: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    ready = loop.create_future()
    loop.add_reader(sock.fileno(), resolve, ready)
    try:
        await ready
    finally:
        loop.remove_reader(sock.fileno())

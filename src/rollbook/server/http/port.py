"""A worker's HTTP port, with or without TLS."""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from functools import partial

from aiohttp import web
from aiohttp.http import HttpProcessingError

from rollbook.adapters.net.client_socket import BACKLOG
from rollbook.adapters.net.client_tls import ClientTls
from rollbook.server.http.arrival import Timed, note_arrivals
from rollbook.server.http.connection import ROUTE, Connection, Site
from rollbook.server.http.idle_connections import IdleConnections

logger = logging.getLogger(__name__)

_MOST_AT_ONCE = 1024
_OUT_OF_FILES_S = 0.1
_TURNS_TO_A_HANDLER = 3
"""A new connection is read, its task wakes, and its handler starts, each in a turn of the loop."""


@asynccontextmanager
async def open_port(
    runner: web.AppRunner, sock: socket.socket, tls: ssl.SSLContext | None, *, at_once: bool = True
) -> AsyncIterator["Door"]:
    """Unless `at_once`, connections wait in the kernel's queue until the door is opened."""
    assert runner.server
    logging.getLogger("aiohttp.server").addFilter(_without_the_request)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    site = Site(runner.server, runner.app.get(ROUTE), lambda: door.newcomers)
    serve = partial(Connection, site)
    door: Door = Door(sock, partial(ClientTls, tls, serve) if tls else serve)
    note_arrivals(runner.server, site.newcomers)
    if at_once:
        door.open()
    try:
        yield door
    finally:
        door.close()
        for connection in list(site.connections):
            connection.transport.close()


class Door:
    """uvloop's own servers accept one connection in each turn of the loop, so that a crowd at a busy worker,
    as after a restore, would wait for seconds."""

    def __init__(self, listener: socket.socket, protocol: Callable[[], asyncio.Protocol]) -> None:
        self._loop = asyncio.get_running_loop()
        self._listener = listener
        self._idlers = IdleConnections()
        self._protocol = partial(Timed, protocol, self._idlers)
        self._starting: set[asyncio.Task[None]] = set()
        self.newcomers: asyncio.Task[None] | None = None
        """Done once the requests that lay in the accept queue have reached their handlers."""
        self._reopening: asyncio.TimerHandle | None = None
        self._failing = self._locked = False

    def open(self) -> None:
        self._loop.add_reader(self._listener.fileno(), self._accept_all)

    def close(self) -> None:
        self._loop.remove_reader(self._listener.fileno())
        if self._reopening:
            self._reopening.cancel()

    def leave_to_successor(self) -> None:
        """New connections wait in the kernel's queue, and no client keeps one that is about to be reset."""
        self.close()
        self._idlers.dismiss_all()

    def lock_for(self, seconds: float) -> None:
        """The kernel refuses new connections meanwhile, and keeps the port for us.

        Idle ones are closed, or a client would spend a try on each that it has in its pool.
        """
        if not self._locked:
            self._accept_all()
            self._listener.shutdown(socket.SHUT_RD)
            self._idlers.dismiss_all()
        self.close()
        self._locked, self._reopening = True, self._loop.call_later(seconds, self.reopen)

    def reopen(self) -> None:
        """Undoes either of those."""
        self._listener.listen(BACKLOG)
        self._locked = self._idlers.unwelcome = False
        self.open()

    def _accept_all(self) -> None:
        if connections := list(self._accepted()):
            self._idlers.coming += len(connections)
            self._starting.add(task := self._loop.create_task(self._start_all(connections)))
            task.add_done_callback(self._starting.discard)
            self.newcomers = task

    def _accepted(self) -> Iterator[socket.socket]:
        if not (room := self._idlers.room(_MOST_AT_ONCE)):
            self._wait("Too many are open with no request.")
        for _ in range(room):
            try:
                connection, _ = self._listener.accept()
            except BlockingIOError:
                self._failing = False
                return
            except ConnectionError:
                continue
            except OSError as error:
                self._wait(error)
                return
            yield connection

    def _wait(self, why: object) -> None:
        if not self._failing:
            logger.warning("New connections must wait: %s", why)
        self._failing = True
        self.close()
        self._reopening = self._loop.call_later(_OUT_OF_FILES_S, self.open)

    async def _start_all(self, connections: list[socket.socket]) -> None:
        await asyncio.gather(*map(self._start, connections))
        for _ in range(_TURNS_TO_A_HANDLER):
            await asyncio.sleep(0)

    async def _start(self, connection: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(self._protocol, connection)
        except OSError:
            connection.close()
        finally:
            self._idlers.coming -= 1


def _without_the_request(record: logging.LogRecord) -> bool:
    """The parser's errors quote the line that it refused, which may be the one with the client's key."""
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, HttpProcessingError):
        record.msg, record.args = "%s: %s", (record.getMessage(), type(error).__name__)
        record.exc_info = None
    return True

"""Taking other processes' connections. Nearly all are knocks, which get no task, transport or TLS."""

import asyncio
import socket
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress

from rollbook.adapters.net.path_probe import FILLER
from rollbook.config import Config
from rollbook.protocol.waiting import Crew

_BACKLOG = 4096
_OUT_OF_FILES_S = 0.1
_FIRST_BYTES_S = 5
_GLANCE = int(socket.MSG_PEEK | socket.MSG_DONTWAIT)

Take = Callable[[socket.socket], Awaitable[None]]


def peer_port(config: Config, process: str) -> socket.socket:
    """It refuses connections until it is listened on, so that nobody waits for a process that is starting."""
    _, port = config.peer_endpoint(process)
    sock = socket.socket(socket.AF_INET6 if ":" in config.listen else socket.AF_INET)
    try:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, _FIRST_BYTES_S)  # Callers speak first.
        sock.bind((config.listen, port))
    except OSError as error:
        sock.close()
        error.filename = f"{config.listen}:{port}"
        raise
    return sock


@contextmanager
def accepting(listener: socket.socket, crew: Crew, take: Take) -> Iterator[None]:
    """A connection is closed once `take` has ended, unless that detaches it."""
    loop, descriptor = asyncio.get_running_loop(), listener.fileno()
    resting: asyncio.TimerHandle | None = None

    def accept() -> None:
        nonlocal resting
        try:
            while True:
                if _is_knock(sock := listener.accept()[0]):
                    sock.close()
                else:
                    crew.spawn(_try(take, sock))
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError:
            loop.remove_reader(descriptor)
            resting = loop.call_later(_OUT_OF_FILES_S, loop.add_reader, descriptor, accept)

    listener.setblocking(False)
    listener.listen(_BACKLOG)
    loop.add_reader(descriptor, accept)
    try:
        yield
    finally:
        loop.remove_reader(descriptor)
        if resting:
            resting.cancel()


def _is_knock(sock: socket.socket) -> bool:
    try:
        return sock.recv(1, _GLANCE) == FILLER
    except BlockingIOError:
        return False
    except OSError:  # Its caller has gone already.
        return True


async def _try(take: Take, sock: socket.socket) -> None:
    with sock, suppress(OSError):
        sock.setblocking(False)
        await take(sock)

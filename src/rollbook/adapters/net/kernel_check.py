"""Whether this kernel tells a worker what became of a reply.

A version number does not say. gVisor and other stand-ins for Linux take the same requests, and fail some or
answer them with zeros. So this sends a reply over loopback with the workers' own code, and looks.
"""

import asyncio
import socket
import time
from collections.abc import Callable
from contextlib import closing

from rollbook.adapters.net.client_socket import ClientSocket, has_every_figure, listen, unacknowledged
from rollbook.protocol.ports import Presence

ADVICE = (
    "Run the hosts on Linux 5.4 or later itself, or in a virtual machine, and not under gVisor. "
    "Agents may run anywhere."
)
_REPLY = b"A reply."
_PATIENCE_S = 5.0


def problem() -> str | None:
    try:
        lack = asyncio.run(_lack())
    except OSError as error:
        lack = error.strerror or str(error)
    return lack and f"This kernel cannot tell a worker whether a client has acknowledged a reply: {lack}."


async def _lack() -> str | None:
    with listen("127.0.0.1", 0) as listener, socket.create_connection(listener.getsockname()) as client:
        loop = asyncio.get_running_loop()
        accepted, _ = await loop.sock_accept(listener)
        transport, _ = await loop.connect_accepted_socket(asyncio.Protocol, accepted)
        with closing(transport):
            if not has_every_figure(accepted):
                return "it keeps too few figures for a connection"
            unacknowledged(accepted)
            reply = ClientSocket(transport)
            if reply.presence() is not Presence.THERE:
                return "it does not say that a client is connected"
            try:
                if not reply.write(_REPLY, time.monotonic() + _PATIENCE_S) or reply.progress().unsent:
                    return "it does not say how much room a client has"
                client.recv(len(_REPLY), socket.MSG_WAITALL)
                if not await _soon(lambda: not reply.progress().unacknowledged):
                    return "it does not count the bytes that a client has acknowledged"
            finally:
                reply.release(reset=False)
    return None


async def _soon(condition: Callable[[], bool]) -> bool:
    for _ in range(int(_PATIENCE_S * 100)):
        if condition():
            return True
        await asyncio.sleep(0.01)
    return False

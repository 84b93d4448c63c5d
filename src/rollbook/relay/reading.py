"""Passing a reply to the agent, and seeing whether it reads that. Only Linux tells, by sock_diag(7)."""

import array
import fcntl
import select
import socket
import struct
from collections import namedtuple
from collections.abc import Callable
from contextlib import suppress

from rollbook.relay.messages import WHY_IT_ENDED, ready
from rollbook.relay.retrying import READ_S
from rollbook.relay.workers import TICK_S

_LOOK_AT_AGENT_S = READ_S / 2
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _DESTROYED_SOCKETS, _SIOCOUTQNSD = 4, 20, 1, 0x894B
_SO_ATTACH_FILTER, _COOKIE_AT = 26, 60

SocketState = namedtuple("SocketState", ["peers_port", "cookie", "unread", "unacknowledged"])


def state_in(message: bytes) -> SocketState:
    if struct.unpack_from("=H", message, 4)[0] != _SOCK_DIAG_BY_FAMILY:
        raise OSError("the kernel knows no such socket")
    return SocketState(
        *struct.unpack_from("!H", message, 22), *struct.unpack_from("=8s4xII", message, _COOKIE_AT)
    )


def state_of(source: "tuple[str, int]", target: "tuple[str, int]") -> SocketState:
    """Of any socket of this machine."""
    ends = struct.pack("!HH16s16s", source[1], target[1], *map(socket.inet_aton, (source[0], target[0])))
    request = struct.pack("=BBxxi36sIii", socket.AF_INET, socket.IPPROTO_TCP, -1, ends, 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(request), _SOCK_DIAG_BY_FAMILY, 1) + request)
        return state_in(kernel.recv(4096))


def notice_of_end(cookie: bytes) -> socket.socket:
    """A socket that gets the last state of the one with this cookie, as the kernel destroys that.

    A filter keeps out all the others', since CRIU takes no image of a netlink socket that has data.
    """
    load, jump_if_equal, keep = 0x20, 0x15, 0x06
    word = int.from_bytes(cookie[:4], "big")
    steps = (load, 0, 0, _COOKIE_AT), (jump_if_equal, 0, 1, word), (keep, 0, 0, 4096), (keep, 0, 0, 0)
    program = array.array("B", b"".join(struct.pack("HBBI", *each) for each in steps))
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as notice:
        notice.setsockopt(
            socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", 4, program.buffer_info()[0])
        )
        notice.bind((0, _DESTROYED_SOCKETS))
        return notice.dup()


def send_to_agent(agent: socket.socket, data: bytes, meanwhile: "Callable[[], None]") -> None:
    """A long reply leaves only as fast as the agent reads."""
    rest = memoryview(data)
    while rest:
        try:
            rest = rest[agent.send(rest, socket.MSG_DONTWAIT) :]
        except BlockingIOError:
            ready({agent: select.POLLOUT}, _LOOK_AT_AGENT_S)
            meanwhile()


class Reading:
    """The agent's reading of one reply. Make it before the reply is sent, and close it afterwards."""

    def __init__(self, agent: socket.socket, reply: bytes, *, closes: bool) -> None:
        """With `closes`, the reply is followed by a FIN, which the kernel counts as one more byte."""
        why = WHY_IT_ENDED.search(reply) if b"\n\n" in reply[-16:] else None
        self._spare = closes + (len(reply) - reply.index(b"\n\n", why.end()) - 2 if why else 0)
        """How much the agent may leave unread: a stream ends with the event that says why."""
        self._agent = agent
        self._notice: socket.socket | None = None
        with suppress(OSError, AttributeError):
            self._notice = notice_of_end(state_of(agent.getpeername(), agent.getsockname()).cookie)

    def close(self) -> None:
        if self._notice:
            self._notice.close()

    def wait(self, meanwhile: "Callable[[], None]") -> bool:
        """Whether the agent reads the reply, before it closes or writes to its connection.

        Where the kernel does not tell, the agent gets one tick to refuse it. Either way, it may have thrown
        the reply away by a reset, which the socket's error then shows.
        """
        agent, pause_s = self._agent, 0.005
        while True:
            stirred = ready({agent: select.POLLIN}, pause_s)
            try:
                ours, its = agent.getsockname(), agent.getpeername()
                arrived = stirred or not state_of(ours, its).unacknowledged
                read = arrived and state_of(its, ours).unread <= self._spare
            except (OSError, AttributeError):
                ready({agent: select.POLLIN}, TICK_S)
                return True
            if read or stirred:
                return bool(read)
            meanwhile()
            pause_s = min(4 * pause_s, _LOOK_AT_AGENT_S)

    def came_before_reset(self) -> bool:
        """Whether the agent had read the reply when it reset its connection.

        A close resets if anything is unread, and under `SO_LINGER` 0 always. The kernel's notice of the
        socket's end tells how much was unread. One with nothing unread counts only if it was aborted so,
        which clears its peer's port. Otherwise it was closed before the reply came.
        """
        with suppress(OSError):
            unsent = any(fcntl.ioctl(self._agent, _SIOCOUTQNSD, bytes(4)))
            if self._notice and not unsent and ready({self._notice: select.POLLIN}, _LOOK_AT_AGENT_S):
                ended = state_in(self._notice.recv(4096))
                return bool(ended.unread <= self._spare and (ended.unread or not ended.peers_port))
        return False

"""Passing a reply to the agent, and seeing whether it reads that. Only Linux tells, by sock_diag(7)."""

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
_ONE_READ = 4096
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _INET_DIAG_INFO = 4, 20, 2

Counts = namedtuple("Counts", ["unread", "unacknowledged", "acknowledged", "received"])
"""Of one socket's bytes. The last two are totals, and 0 if the kernel does not tell."""


def counts_of(source: "tuple[str, int]", target: "tuple[str, int]") -> Counts:
    """For any socket of this machine."""
    ends = struct.pack("!HH16s16s", source[1], target[1], *map(socket.inet_aton, (source[0], target[0])))
    wanted = socket.AF_INET, socket.IPPROTO_TCP, 1 << _INET_DIAG_INFO - 1
    request = struct.pack("=BBBxi36sIii", *wanted, -1, ends, 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(request), _SOCK_DIAG_BY_FAMILY, 1) + request)
        answer = kernel.recv(4096)
    if struct.unpack_from("=H", answer, 4)[0] != _SOCK_DIAG_BY_FAMILY:
        raise OSError("the kernel knows no such socket")
    (unread, unacknowledged), at = struct.unpack_from("=II", answer, 72), 88
    while at < len(answer):
        size, kind = struct.unpack_from("=HH", answer, at)
        if kind == _INET_DIAG_INFO and size >= 140:
            return Counts(unread, unacknowledged, *struct.unpack_from("=QQ", answer, at + 124))
        at += max(4, size + 3 & ~3)
    return Counts(unread, unacknowledged, 0, 0)


def has_arrived(source: "tuple[str, int]", target: "tuple[str, int]") -> bool:
    """Whether all that was sent is with the target. Its acknowledgement may come 40 ms later."""
    sent = counts_of(source, target)
    return (
        not sent.unacknowledged
        or sent.acknowledged + sent.unacknowledged == counts_of(target, source).received
    )


def cut_at_its_end(agent: socket.socket, reply: bytes) -> "tuple[bytes, bytes]":
    """What the agent must read, and the rest, which is to be sent once it has.

    An agent may stop at the event that says why a stream ended. If its read ended there too, the rest would
    lie unread, and its close would look like that of an agent that had read nothing.
    """
    why = len(reply) > _ONE_READ and WHY_IT_ENDED.search(reply)
    end = reply.find(b"\n\n", why.end()) if why else -1
    if end >= 0:
        with suppress(OSError, AttributeError):  # Unless the relay can see the reading, it would only wait.
            counts_of(agent.getsockname(), agent.getpeername())
            return reply[: end + 2], reply[end + 2 :]
    return reply, b""


def send_to_agent(agent: socket.socket, data: bytes, meanwhile: "Callable[[], None]") -> None:
    """A long reply leaves only as fast as the agent reads."""
    rest = memoryview(data)
    while rest:
        try:
            rest = rest[agent.send(rest, socket.MSG_DONTWAIT) :]
        except BlockingIOError:
            ready({agent: select.POLLOUT}, _LOOK_AT_AGENT_S)
            meanwhile()


def wait_for_reading(agent: socket.socket, meanwhile: "Callable[[], None]", *, soon: bool) -> bool:
    """Whether the agent reads all that it was sent, before it closes or writes to its connection.

    Where the kernel does not tell, the agent gets one tick to refuse it. Either way, it may have thrown that
    away by a reset, which the socket's error then shows. With `soon`, the agent may be waiting for more.
    """
    pause_s, growth = (0.001, 1.25) if soon else (0.005, 4)
    while True:
        stirred = ready({agent: select.POLLIN}, pause_s)
        try:
            ours, its = agent.getsockname(), agent.getpeername()
            read = (stirred or has_arrived(ours, its)) and not counts_of(its, ours).unread
        except (OSError, AttributeError):
            ready({agent: select.POLLIN}, TICK_S)
            return True
        if read or stirred:
            return bool(read)
        meanwhile()
        pause_s = min(growth * pause_s, _LOOK_AT_AGENT_S)

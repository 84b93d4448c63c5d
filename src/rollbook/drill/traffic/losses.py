"""What a client's own kernel shows of packets that were lost, on the way or by the worker's host.

It only looks, and sends nothing. Each span is measured between two looks, so it errs against the cluster.
"""

import asyncio
import socket
import struct
import time
from collections.abc import Callable
from typing import NamedTuple

from rollbook.drill.record import Unheard

LOOK_S = 0.5
_SLOW_LOOK_S = 4.0
_NO_SIGN_S = 4.0
"""A kernel that lacks an acknowledgement asks again several times in this long."""
_TCP_INFO = struct.Struct("=B15xI4xI72xI16xQQ4xII4xI72xI")
_CLOSE, _SYN_SENT = 7, 2


class _Info(NamedTuple):
    """From Linux's `struct tcp_info`. The counts are over the connection's life."""

    state: int
    packet_size: int
    in_flight: int
    resent: int
    acknowledged: int
    received: int
    packets_in: int
    waiting: int
    data_packets_in: int
    window: int


def _info(sock: socket.socket) -> _Info:
    return _Info(*_TCP_INFO.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)))


class RequestWatch:
    """From a request's first byte until its answer."""

    def __init__(self, sock: socket.socket, has_more: Callable[[], bool]) -> None:
        self._sock, self._has_more, self._loop = sock, has_more, asyncio.get_running_loop()
        self._looked, self._was_stuck, self._packets_in = time.time(), True, -1
        self._last: _Info | None = None
        self._timer = self._loop.call_later(LOOK_S, self._look)
        self.stuck_s = self.unprobed_s = 0.0
        """As in `Attempt`."""

    def _look(self) -> None:
        info, now = _info(self._sock), time.time()
        span_s, self._looked = now - self._looked, now
        uploading = bool(info.in_flight or info.waiting or self._has_more()) and info.state != _CLOSE
        # A worker that does not read shuts the window, and that wait is its own.
        needed = 1 if info.in_flight else min(info.packet_size, info.waiting or 1)
        stuck = uploading and (info.state == _SYN_SENT or info.window >= needed)
        # So is the wait for one that reads slowly, which acknowledges more though nothing is sent again.
        last, self._last = self._last or info, info
        lost = info.acknowledged == last.acknowledged or info.resent > last.resent
        self.stuck_s += span_s * (stuck and self._was_stuck and lost and info.resent > 0)
        self.unprobed_s = (self.unprobed_s + span_s) * (not uploading and info.packets_in == self._packets_in)
        self._was_stuck, self._packets_in = stuck, info.packets_in
        self._timer = self._loop.call_later(LOOK_S if uploading else _SLOW_LOOK_S, self._look)

    def stop(self) -> None:
        self._timer.cancel()
        self._has_more = bool  # Or its connection would wait for the cycle collector.


class ReplyWatch:
    """From the reading of a reply until the worker's kernel has shown that it knows, or shows nothing.

    Every packet that the client sends carries the acknowledgement, so an answer to any of them settles it.
    """

    def __init__(
        self, sock: socket.socket, arrived: float, unheard: Unheard, tell: Callable[[Unheard], None]
    ) -> None:
        self._sock, self._arrived, self._unheard, self._tell = sock, arrived, unheard, tell
        self._loop, self._last, self._looked = asyncio.get_running_loop(), _info(sock), time.time()
        self._timer: asyncio.TimerHandle | None = self._loop.call_later(LOOK_S, self._look)
        self._closing = False

    def close(self) -> None:
        """For a socket that is shut down, whose descriptor it keeps for as long as it watches."""
        self._closing = True
        if not self._timer or self._is_heard(_info(self._sock)):
            self.heard()

    def heard(self) -> None:
        if self._timer and self._unheard.for_s:
            self._unheard.heard = True
            self._tell(self._unheard)
        self._stop()

    def cut(self) -> None:
        """The client will acknowledge nothing more."""
        if not self._timer or self._is_heard(_info(self._sock)):
            return self.heard()
        self._unheard.cut_s = time.time() - self._arrived
        self._tell(self._unheard)
        return self._stop()

    def _is_heard(self, info: _Info) -> bool:
        return info.acknowledged > self._last.acknowledged or info.received > self._last.received

    def _look(self) -> None:
        info, now, unheard = _info(self._sock), time.time(), self._unheard
        if self._is_heard(info):
            return self.heard()
        copies = info.data_packets_in - self._last.data_packets_in
        unanswered = info.in_flight and self._last.in_flight
        if copies or unanswered:
            unheard.copies += copies
            unheard.for_s = (now if unanswered else self._looked) - self._arrived
            self._tell(unheard)
        self._last, self._looked = info, now
        if info.state == _CLOSE or now > self._arrived + unheard.for_s + _NO_SIGN_S:
            return self._stop()
        self._timer = self._loop.call_later(LOOK_S, self._look)
        return None

    def _stop(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if self._closing:
            self._sock.close()

"""Serving the agent's connections on loopback."""

import select
import socket
import time
from collections.abc import Callable
from contextlib import closing, suppress

from rollbook.relay.exchange import Exchange
from rollbook.relay.following import Following
from rollbook.relay.keys import Call, Calls
from rollbook.relay.last_reply import LastReply
from rollbook.relay.messages import AgentLeft, NotHttp, Reader, in_background, ready, refusal
from rollbook.relay.reading import Reading, send_to_agent
from rollbook.relay.receipts import Handover, Outbox
from rollbook.relay.retrying import FLUSH_S
from rollbook.relay.workers import TICK_S


class Relay:
    def __init__(self, following: Following) -> None:
        self._following, self._calls, self._outbox = following, Calls(), Outbox(following)
        self._last = LastReply()

    def serve(self, door: socket.socket, wanted: "Callable[[], bool]") -> None:
        cluster = self._following.present()
        if cluster:
            cluster.learn()
        while wanted():
            if ready({door: select.POLLIN}, TICK_S):
                try:
                    in_background(self._converse, door.accept()[0])
                except (OSError, RuntimeError):  # Out of descriptors or threads, until some call ends.
                    time.sleep(TICK_S)
        self._outbox.flush(FLUSH_S)

    def _converse(self, agent: socket.socket) -> None:
        with agent, suppress(AgentLeft, OSError):
            agent.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            reader = Reader(agent.recv)
            try:
                while self._relay(agent, reader):
                    pass
            except NotHttp as error:
                agent.sendall(refusal(400, "invalid_request", f"{error}.").whole({b"connection": b"close"}))

    def _relay(self, agent: socket.socket, reader: Reader) -> bool:
        """Returns whether another request may follow."""
        request = reader.head()
        if request.headers.get(b"expect", b"").lower() == b"100-continue":
            agent.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
        request.body = b"".join(reader.body(request))
        exchange = Exchange(self._following, self._outbox, agent, reader, request)
        call, sent = self._calls.begin(request, agent), False
        number = self._last.ask() if exchange.is_call else 0
        try:
            with self._outbox.expecting(), closing(exchange):
                rest, replied = exchange.run(lambda: self._calls.next_try(call, agent))
                self._calls.answer(call, agent, replied=replied)
                if replied and exchange.call and not exchange.handover:
                    self._last.answer(number, exchange.call)
                handover = exchange.handover
                with closing(Reading(agent, rest, closes=request.closes)) as reading:
                    send_to_agent(agent, rest, handover.look if handover else lambda: None)
                    sent, rest, request.body = True, b"", b""
                    with suppress(OSError):  # It may have read the reply and reset already.
                        if request.closes:
                            agent.shutdown(socket.SHUT_WR)
                    if handover and self._is_read(reading, handover, call, agent):
                        self._last.answer(number, exchange.call)
                        handover.read()
            if not reader.unread:
                ready({agent: select.POLLIN}, None)
        finally:
            self._calls.end(call, agent, unread=not sent)
        return not request.closes

    def _is_read(self, reading: Reading, handover: Handover, call: Call, agent: socket.socket) -> bool:
        read = reading.wait(handover.look) and self._calls.is_read(call, agent)
        if read or reading.came_before_reset():
            self._calls.note_read(call, agent)
            return True
        return False

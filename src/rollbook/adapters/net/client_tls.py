"""TLS for clients' connections, in a form that lets `client_socket` send and count a reply's ciphertext.

The event loops' own TLS hides its buffers and its bytes, and ends a connection with an alert that a client
may leave unread, which turns its acknowledgement into a reset.
"""

import asyncio
import os
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any, cast

HANDSHAKE_S = 30.0
_READ_BYTES = 2**16
_RECORD_BYTES = 2**14
_PART_BYTES = 2**15
_HANDSHAKE_RECORD = 0x16
_HINT = b"This port speaks HTTPS. Use an https:// URL.\n"
_NOT_TLS = b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(_HINT) + _HINT


class ClientTls(asyncio.Transport, asyncio.Protocol):
    """A protocol to the TCP transport below it, and a transport to the HTTP server's protocol above."""

    tcp: asyncio.Transport

    def __init__(self, context: ssl.SSLContext, serve: Callable[[], asyncio.Protocol]) -> None:
        super().__init__()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._serve = serve
        self._above: asyncio.Protocol | None = None
        self._heard = False
        self._plaintext: list[bytes] = []
        self._ends_with_reply = False

    def seal(self, data: bytes | bytearray | memoryview) -> bytes:
        """The ciphertext, which must be the next bytes that are sent. A close adds nothing after it.

        Its last record is a full one if it can be, so that a client which can read the end has all of it.
        There is none if the client has left TLS in a state that takes no data, which ends the connection.
        """
        self._ends_with_reply = True
        whole = memoryview(data)
        try:
            if len(whole) > _RECORD_BYTES:
                self._tls.write(whole[:-_RECORD_BYTES])
            self._tls.write(whole[-_RECORD_BYTES:])
        except ssl.SSLError:
            self.tcp.abort()
            return b""
        return self._outgoing.read()

    def catch_up(self) -> None:
        """Reads what the event loop has not yet, since a client can leave with an alert and no FIN."""
        if self.tcp.is_closing() or not self.tcp.is_reading():
            return
        with suppress(OSError):
            if data := os.read(self.tcp.get_extra_info("socket").fileno(), _READ_BYTES):
                self._decrypt(data)
                asyncio.get_running_loop().call_soon(self._hand_up)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.tcp = cast(asyncio.Transport, transport)
        self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_S, self.tcp.abort)

    def data_received(self, data: bytes) -> None:
        if self._heard or data[0] == _HANDSHAKE_RECORD:
            self._heard = True
            self._decrypt(data)
            self._hand_up()
        else:
            self.tcp.write(_NOT_TLS)
            self.tcp.close()

    def _decrypt(self, data: bytes) -> None:
        """In parts, since OpenSSL's buffer keeps the largest size that it has had, for each connection."""
        for at in range(0, len(data), _PART_BYTES):
            if not self.tcp.is_closing():
                self._decrypt_part(data[at : at + _PART_BYTES])

    def _decrypt_part(self, data: bytes) -> None:
        self._incoming.write(data)
        ended = False
        try:
            if self._above is None:
                self._tls.do_handshake()
                self._deadline.cancel()
                self._above = self._serve()
                self._above.connection_made(self)
            while not ended:
                self._plaintext.append(self._tls.read(_READ_BYTES))
                ended = not self._plaintext[-1]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            ended = True
        self._flush()
        if ended:
            self.tcp.close()

    def _hand_up(self) -> None:
        data = b"".join(self._plaintext)
        self._plaintext.clear()
        if data and self._above and not self.tcp.is_closing():
            self._above.data_received(data)

    def _flush(self) -> None:
        if self._outgoing.pending:
            self.tcp.write(self._outgoing.read())

    def connection_lost(self, error: Exception | None) -> None:
        self._deadline.cancel()
        above, self._above = self._above, None
        if above:
            above.connection_lost(error)

    def pause_writing(self) -> None:
        if self._above:
            self._above.pause_writing()

    def resume_writing(self) -> None:
        if self._above:
            self._above.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if data and not self.tcp.is_closing() and (sealed := self.seal(data)):
            self._ends_with_reply = False
            self.tcp.write(sealed)

    def close(self) -> None:
        if not self.tcp.is_closing() and not self._ends_with_reply:
            with suppress(ssl.SSLError):  # It would go on to wait for the client's own alert.
                self._tls.unwrap()
            self._flush()
        self.tcp.close()

    def abort(self) -> None:
        self.tcp.abort()

    def is_closing(self) -> bool:
        return self.tcp.is_closing()

    def is_reading(self) -> bool:
        return self.tcp.is_reading()

    def pause_reading(self) -> None:
        self.tcp.pause_reading()

    def resume_reading(self) -> None:
        self.tcp.resume_reading()

    def get_write_buffer_size(self) -> int:
        return self.tcp.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._tls.context if name == "sslcontext" else self.tcp.get_extra_info(name, default)

"""The client's side of TLS, as bytes in and bytes out, so that `Connection` keeps its raw socket."""

import ssl

_RECORD_BYTES = 2**14


class Tls:
    """It sends no closing alert, which would tell the worker what a client that is killed cannot."""

    def __init__(self, context: ssl.SSLContext, host: str) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname=host)
        self._early = b""
        self.ready = False
        """The handshake is over."""

    def seal(self, data: bytes) -> bytes:
        """What to send now. Data that is given before the handshake is over follows it."""
        self._early += data
        if not self.ready:
            try:
                self._tls.do_handshake()
            except ssl.SSLWantReadError:
                return self._outgoing.read()
            self.ready = True
        whole, self._early, sealed = memoryview(self._early), b"", [self._outgoing.read()]
        for at in range(0, len(whole), _RECORD_BYTES):  # OpenSSL's buffer keeps the largest size it has had.
            self._tls.write(whole[at : at + _RECORD_BYTES])
            sealed.append(self._outgoing.read())
        return b"".join(sealed)

    def open(self, received: bytes) -> bytes:
        """The data of each record that is now whole. In the handshake there is none, and `seal` answers."""
        self._incoming.write(received)
        data = bytearray()
        try:
            while self.ready and (part := self._tls.read(_RECORD_BYTES)):
                data += part
        except ssl.SSLWantReadError:
            pass
        return bytes(data)

"""What the tests of this folder share."""

import asyncio
import json
import socket

from tests.front.socket_pairs import until
from tests.wire.samples import user


async def kept_alive(front):
    await until(lambda: front.worker.caller and front.worker.caller.socket.begun)


class Client:
    """Reads nothing unless told to."""

    def __init__(self, front, dialect, *, stream=True, headers=None):
        body = json.dumps({"model": "m", "stream": stream, **dialect.body([user("Hi")])})
        head = f"POST /r/a/v1/{dialect.path} HTTP/1.1\r\nHost: h\r\nx-api-key: {front.token}\r\n"
        head += "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
        self.sock = socket.create_connection(("127.0.0.1", front.port))
        self.sock.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        self.sock.setblocking(False)
        self.got = b""

    async def read_until(self, done):
        while not done(self.got):
            data = await asyncio.get_running_loop().sock_recv(self.sock, 2**16)
            assert data, self.got
            self.got += data

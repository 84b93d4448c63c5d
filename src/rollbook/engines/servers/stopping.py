"""Stopping a generation that nobody waits for any more.

vLLM stops when the connection closes. SGLang looks only every 4 s, and even begins a request whose client
left during a pause. So each generation has a name, by which SGLang can be told to drop it. Release
1.0.1 takes that only with its admin key.
"""

import asyncio
import secrets
from collections import deque
from contextlib import suppress
from itertools import count

from rollbook.core.errors import ApiError
from rollbook.engines.servers.engine_http import Server, Unfinished, Unreached

_PATIENCE_S = 4.0


class Stopper:
    def __init__(self, server: Server) -> None:
        self._server = server
        self._prefix, self._numbers = secrets.token_hex(10).encode(), count()
        self._unwanted: deque[bytes] = deque()
        self._telling: asyncio.Task[None] | None = None
        self._closed = False

    def new_name(self) -> bytes:
        """As a field of a request. All are equally long, since SGLang stops any that start with one."""
        return b'"rid":"%b%012x"' % (self._prefix, next(self._numbers))

    def stop(self, name: bytes) -> None:
        self._unwanted.append(name)
        if not self._closed and (not self._telling or self._telling.done()):
            self._telling = asyncio.create_task(self._tell())

    async def _tell(self) -> None:
        """On one connection, since thousands of clients may leave at once. A failure only wastes tokens."""
        with suppress(TimeoutError, Unreached, Unfinished, ApiError):
            while self._unwanted:
                async with asyncio.timeout(_PATIENCE_S):
                    body = b"{%b}" % self._unwanted.popleft()
                    if (await self._server.exchange(b"/abort_request", body, root=True)).status != 200:
                        break
        self._unwanted.clear()

    def close(self) -> None:
        self._closed = True
        self._server.close()
        if self._telling:
            self._telling.cancel()

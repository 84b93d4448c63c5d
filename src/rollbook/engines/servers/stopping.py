"""Stopping a generation that nobody waits for any more.

vLLM stops when the connection closes. SGLang looks only every 4 s, and even begins a request whose client
left during a pause. So each generation has a name, by which SGLang can be told to drop it. Release
1.0.1 takes that only with its admin key.

Either engine can also be told to end a generation and answer with its tokens so far.
"""

import asyncio
import secrets
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import count

from rollbook.core.errors import ApiError
from rollbook.engines.servers.engine_http import Server, Unfinished, Unreached
from rollbook.engines.servers.questions import NOT_IMPLEMENTED
from rollbook.wire.engine_failures import BUSY

_PATIENCE_S = 4.0
_VLLM_ROUTES = b"/inference/v1/abort_requests", b"/abort_requests"
"""The first comes with `--enable-scale-out`, and the second with `VLLM_SERVER_DEV_MODE`."""
_VLLM_NAMES = {b"/chat/completions": b'"chatcmpl-*"', b"/completions": b'"cmpl-*-0","cmpl-*"'}
"""The last is its Rust front end's."""
_VLLM_GENERATE = b'"generate-tokens-*"'


def naming(name: bytes) -> bytes:
    """Fields for a request: SGLang's, and vLLM's."""
    return b'"rid":"%b","request_id":"%b"' % (name, name)


def _taken(status: int) -> bool | None:
    return None if status in BUSY or (status >= 500 and status != NOT_IMPLEMENTED) else status == 200


class Stopper:
    def __init__(self, server: Server, connect: Callable[[], Server]) -> None:
        """`server` has SGLang's admin key, and `connect` gives one with the usual key."""
        self._server, self._connect = server, connect
        self._prefix, self._numbers = secrets.token_hex(10).encode(), count()
        self._unwanted: deque[bytes] = deque()
        self._telling: asyncio.Task[None] | None = None
        self._closed = False
        self.interrupted: set[bytes] = set()
        """vLLM answers these even if it has hung."""

    def new_name(self) -> bytes:
        """All are equally long, since SGLang stops any that start with one."""
        return b"%b%012x" % (self._prefix, next(self._numbers))

    @contextmanager
    def interrupting(self, name: bytes) -> Iterator[None]:
        self.interrupted.add(name)
        try:
            yield
        finally:
            self.interrupted.remove(name)

    async def interrupt(self, name: bytes, path: bytes, *, sglang: bool) -> bool | None:
        """False if the server will not, and None if it failed to say. Ask until the request is answered.

        Only the process of vLLM's that has the request can abort it, so each asking has a new connection.
        """
        with suppress(TimeoutError, Unreached, Unfinished, ApiError):
            async with asyncio.timeout(_PATIENCE_S):
                if sglang:
                    body = b'{"rid":"%b"}' % name
                    return _taken((await self._server.exchange(b"/abort_request", body, root=True)).status)
                body = b'{"request_ids":[%b]}' % _VLLM_NAMES.get(path, _VLLM_GENERATE).replace(b"*", name)
                refused = True
                with closing(self._connect()) as server:
                    for route in _VLLM_ROUTES:
                        if taken := _taken((await server.exchange(route, body, root=True)).status):
                            return True
                        refused &= taken is False
                return False if refused else None
        return None

    def stop(self, name: bytes) -> None:
        self._unwanted.append(name)
        if not self._closed and (not self._telling or self._telling.done()):
            self._telling = asyncio.create_task(self._tell())

    async def _tell(self) -> None:
        """On one connection, since thousands of clients may leave at once. A failure only wastes tokens."""
        with suppress(TimeoutError, Unreached, Unfinished, ApiError):
            while self._unwanted:
                async with asyncio.timeout(_PATIENCE_S):
                    body = b'{"rid":"%b"}' % self._unwanted.popleft()
                    if (await self._server.exchange(b"/abort_request", body, root=True)).status != 200:
                        break
        self._unwanted.clear()

    def close(self) -> None:
        self._closed = True
        self._server.close()
        if self._telling:
            self._telling.cancel()

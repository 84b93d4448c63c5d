"""Telling a route that a server lacks from a fault that will pass.

A gateway may answer either with a 5xx, or hang up. Taking a fault for a missing route throws saved tokens
away. So a route counts as missing only if it keeps failing while its server answers on another.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from rollbook.engines.servers.engine_http import Answer, Unfinished
from rollbook.engines.servers.questions import NOT_IMPLEMENTED
from rollbook.wire.engine_failures import BUSY, Dropped, Failed, Paused

Exchange = Callable[[], Awaitable[Answer]]

_WAITS_S = 0.1, 0.4, 1.0, 1.5


class Routes:
    """Of one server."""

    def __init__(self) -> None:
        self._missing: set[bytes] = set()
        """These are still tried each time, but not waited for."""

    async def answer(self, path: bytes, ask: Exchange, ping: Exchange) -> Answer:
        """A missing route gets a 501. Raises a `Setback` if the whole server is busy or failing."""
        body = b""
        for wait_s in (0, 0) if path in self._missing else (0, *_WAITS_S):
            if wait_s:
                await asyncio.sleep(wait_s)
            with suppress(Unfinished):
                if _is_answer(answer := await ask()):
                    self._missing.discard(path)
                    return answer
                body = answer.body
            await sign_of_life(ping)
        self._missing.add(path)
        return Answer(NOT_IMPLEMENTED, {}, body)


def _is_answer(answer: Answer) -> bool:
    if answer.status in BUSY:
        raise Paused(f"answered {answer.status}")
    return answer.status < 500 or answer.status == NOT_IMPLEMENTED


async def sign_of_life(ping: Exchange) -> Answer:
    """The answer on a route that every server has."""
    for _ in range(2):  # A server closes the connection on which a route has crashed.
        with suppress(Unfinished):
            if not _is_answer(answer := await ping()):
                raise Failed(f"answered {answer.status}")
            return answer
    raise Dropped("did not finish its answers")

"""Reading bodies, and the room that a worker has for them.

A request takes room as its bytes arrive, not as its headers promise, so a sender that stalls holds only
what it sent. It keeps that room while it is queued, generating or held, so one budget also bounds a pause.
"""

import asyncio
import resource
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, nullcontext
from dataclasses import dataclass

from aiohttp import web
from aiohttp.http import HttpProcessingError

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.wire.bounds import too_large
from rollbook.wire.codings import DECODERS, UNDECODABLE

HANDLER_ARGS = {"auto_decompress": False, "max_line_size": limits.URL_BYTES}
"""For the app. aiohttp would go on inflating a body that we have refused, even one with no valid key."""


def default_bytes() -> int:
    caps = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    shares = [cap // limits.CAP_SHARE for cap in caps if cap != resource.RLIM_INFINITY]
    return max(min([limits.WORKER_BYTES, *shares]), 2 * limits.BODY_BYTES)


@dataclass(slots=True)
class Usage:
    requests: int = 0
    bytes: int = 0
    resting_until: float = 0.0


class Intake:
    def __init__(self, most_bytes: int = limits.WORKER_BYTES, most_requests: int = limits.WORKER_REQUESTS):
        self.most = Usage(most_requests, most_bytes)
        self.used = Usage()
        self._rollouts: dict[str, Usage] = {}

    @contextmanager
    def seat(self, rollout: str, *, retry: bool = False) -> Iterator["Seat"]:
        """A `retry` may go beyond its rollout's share, since it must reach the ledger to replace a call."""
        own = self._rollouts.get(rollout) or Usage()
        if own.requests >= limits.ROLLOUT_OPEN_CALLS * (2 if retry else 1):
            raise _rollout_busy(f"{limits.ROLLOUT_OPEN_CALLS} open calls")
        if self.used.requests >= self.most.requests:
            raise _worker_busy(f"{self.most.requests} open requests")
        share = self.most.bytes // limits.ROLLOUT_SHARE
        seat = Seat(self, own, share * 2 if retry else share, retry=retry)
        self._rollouts[rollout] = own
        own.requests += 1
        self.used.requests += 1
        try:
            yield seat
        finally:
            seat.give_up()
            own.requests -= 1
            self.used.requests -= 1
            if not own.requests:
                del self._rollouts[rollout]


class Seat:
    """One request's room."""

    def __init__(self, intake: Intake, rollout: Usage, share: int, *, retry: bool) -> None:
        self.retry = retry
        self._intake = intake
        self._rollout = rollout
        self._share = share
        self._alone = 2 if retry else 1
        """A rollout with no more requests than this is not held to its share."""
        self._bytes = 0
        self._given_up = False
        self._rested_s = 0.0

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """Goes around parsing, which must not `await`. A rollout gets at most half of the loop's time."""
        while (rest := self._rollout.resting_until - (asked := time.monotonic())) > 0:
            if self._rested_s + rest > limits.TURN_PATIENCE_S:
                raise _rollout_busy("requests waiting to be parsed")
            await asyncio.sleep(max(rest, 0.001))
            self._rested_s += time.monotonic() - asked
        started = time.thread_time()
        try:
            yield
        finally:
            if time.thread_time() - started > limits.COSTLY_S:
                self._rollout.resting_until = 2 * time.monotonic() - asked

    def check(self, size: int) -> None:
        """Raises a 503 unless this request may hold `size` bytes in all."""
        more, most = size - self._bytes, self._intake.most.bytes
        if self._rollout.bytes + more > self._share and self._rollout.requests > self._alone:
            raise _rollout_busy(f"{most // limits.ROLLOUT_SHARE} bytes of open calls on one worker")
        # Large requests leave the last eighth to ordinary ones.
        if self._intake.used.bytes + more > (most - most // 8 if size > limits.MIB else most):
            raise _worker_busy(f"{most} bytes of open calls")

    def grow(self, size: int) -> None:
        if size > self._bytes:
            self.check(size)
            self.add(size - self._bytes)

    def add(self, size: int) -> None:
        """Never refused: a reply that has been generated is kept, and new requests make way for it."""
        if not self._given_up:
            self._bytes += size
            self._rollout.bytes += size
            self._intake.used.bytes += size

    def give_up(self) -> None:
        self.add(-self._bytes)
        self._given_up = True


def _rollout_busy(limit: str) -> ApiError:
    return ApiError(503, "rollout_busy", f"This rollout is at its limit of {limit}. Let some finish.")


def _worker_busy(limit: str) -> ApiError:
    return ApiError(503, "worker_busy", f"This worker is at its limit of {limit}. Try again, or try another.")


async def read(http: web.Request, limit: int, seat: Seat | None = None) -> bytes:
    """The decoded body. Unlike `http.read()`, this leaves no copy with the request."""
    coding = http.headers.get("Content-Encoding", "").strip().lower() or "identity"
    if coding != "identity" and coding not in DECODERS:
        message = f"The body's Content-Encoding must be one of {', '.join(DECODERS)}, or none."
        raise ApiError(415, "unsupported_encoding", message)
    promised = http.content_length or 0
    if promised > limit:
        raise too_large("The request's body", limit)
    if seat:
        seat.check(promised)
    try:
        body = await _receive(http, limit, seat)
        if coding != "identity":
            async with seat.turn() if seat else nullcontext():
                body = DECODERS[coding](body, limit + 1)
        if len(body) > limit:
            raise too_large("The request's body, once decompressed,", limit)
    except TimeoutError:
        message = f"The request's body came too slowly, or stopped for {limits.BODY_PATIENCE_S:g} s."
        raise ApiError(408, "request_timeout", message) from None
    except (web.RequestPayloadError, HttpProcessingError, *UNDECODABLE):
        raise ApiError(400, "invalid_request", "The request's body does not match its encoding.") from None
    if seat:
        seat.grow(len(body))
    return body


async def _receive(http: web.Request, limit: int, seat: Seat | None) -> bytes:
    content, body = http.content, bytearray()
    if content.is_eof() and content.total_bytes <= limit:
        return content.read_nowait()
    now = asyncio.get_running_loop().time
    deadline = now() + limits.BODY_PATIENCE_S
    try:
        while True:
            async with asyncio.timeout_at(deadline):
                chunk = await content.readany()
            if not chunk:
                return bytes(body)
            if len(body) + len(chunk) > limit:
                raise too_large("The request's body", limit)
            if seat:
                seat.grow(len(body) + len(chunk))
            body += chunk
            deadline = min(deadline + len(chunk) / limits.BODY_BYTES_PER_S, now() + limits.BODY_PATIENCE_S)
    finally:
        body.clear()  # An error's traceback would keep it until the next collection.

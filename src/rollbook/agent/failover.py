"""Trying one request on worker after worker, under one key, so that it makes at most one delivered call."""

import asyncio
import time
from dataclasses import dataclass, field

import aiohttp

from rollbook.agent.network import FAILURES, Answer, Worker
from rollbook.agent.route import Route
from rollbook.relay.caller import Moved
from rollbook.relay.pieces import IN_PIECES, Sent, Upload
from rollbook.relay.retrying import BEHIND, CUT, DELIVERY, Patience, another_may_serve, code_of, given_up
from rollbook.relay.sight import Sight

_NOT_SENT = (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError)


class Unreachable(Exception):
    pass


@dataclass
class Request:
    method: str
    target: str
    headers: dict[str, str]
    """Their names are in lower case."""
    body: bytes
    tries: int = 0
    """Those that a worker may have seen. A first try that wakes up late must not displace a later one."""
    worker: Worker | None = None
    """That of the latest try."""
    sight: Sight = field(default_factory=Sight)
    """Likewise."""
    sent: Sent | None = None
    """With this, only what is new of the body is sent."""


async def fail_over(route: Route, request: Request) -> Answer:
    """Raises `Unreachable` if no worker gave an answer."""
    patience, earlier_tries = Patience(), request.tries
    while True:
        if route.network.abandoned:
            raise Moved
        answer, problem, began = None, f"{route.origin.host} has no address", time.monotonic()
        untrusted = False
        if worker := await route.choose():
            headers = request.headers | {"x-stainless-retry-count": str(request.tries)}
            if request.tries > earlier_tries:
                headers[CUT] = "1"
            request.tries, request.worker, request.sight = request.tries + 1, worker, Sight()
            try:
                answer = await _try(route, worker, request, headers)
            except FAILURES as error:
                request.tries -= isinstance(error, _NOT_SENT)
                problem = f"The last, {worker.url}, failed: {error}"
                untrusted = isinstance(error, aiohttp.ClientConnectorCertificateError)
            else:
                if not another_may_serve(answer.status, answer.body, behind=BEHIND in answer.headers):
                    # A worker asks a share of its calls to move, but says it on every answer to a receipt.
                    if BEHIND in answer.headers and request.body:
                        route.ease_off(worker)
                    return answer
                worker.refused = time.monotonic()
                if code_of(answer.body) == "worker_quarantined":
                    worker.quarantined = worker.refused
        if (wait_s := patience.after_failure(began, refused=bool(answer), untrusted=untrusted)) is not None:
            await asyncio.sleep(wait_s)
        elif answer:
            return answer
        elif untrusted:
            raise Unreachable(f"{problem}. Give the cluster's ca.pem as `ca=` or ROLLBOOK_CA.")
        else:
            raise Unreachable(f"{patience.spent} {problem}.")


async def _try(route: Route, worker: Worker, request: Request, headers: dict[str, str]) -> Answer:
    upload = Upload(request.body, request.sent)
    awaited = (
        (given_up(headers["idempotency-key"], request.tries), request.sight) if DELIVERY in headers else None
    )
    while True:
        coding = {"content-encoding": IN_PIECES} if upload.in_pieces else {}
        answer = await route.send(
            worker, request.method, request.target, headers | coding, upload.body, awaited
        )
        if not upload.again_after(answer.status, answer.body):
            return answer

"""Trying one request on worker after worker, under one key, so that it makes at most one delivered call."""

import asyncio
import random
import time
from contextlib import suppress
from dataclasses import dataclass

import aiohttp
import msgspec

from rollbook.agent.network import FAILURES, Answer, Worker
from rollbook.agent.rollbook_exec import BEHIND, IN_PIECES, Sent, Upload
from rollbook.agent.route import Route

PATIENCE_S = 30.0
"""From a request's first failure, how long new tries may begin."""
LONG_TRIES = 20
"""A try that outlasts the patience and then loses its connection starts that afresh, so that a generation
gets through many snapshots. There is a limit, since a proxy's timeout looks the same."""
FIRST_BACK_OFF_S, LONGEST_BACK_OFF_S = 0.05, 1.0
_CLUSTER_WIDE = frozenset(
    {"upstream_unavailable", "disk_full", "ledger_busy", "rollout_busy", "rollout_too_large"}
)
"""Another worker would give the same 503, so the SDK's own rules for retrying apply."""
_NOT_SENT = (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError)


class Unreachable(Exception):
    pass


class _Error(msgspec.Struct):
    code: str


class _Refusal(msgspec.Struct):
    error: _Error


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
    sent: Sent | None = None
    """With this, only what is new of the body is sent."""


async def fail_over(route: Route, request: Request) -> Answer:
    """Raises `Unreachable` if no worker gave an answer."""
    deadline, back_off_s, long_tries = None, FIRST_BACK_OFF_S, 0
    while True:
        answer, problem = None, f"{route.origin.host} has no address"
        if worker := await route.choose():
            headers = request.headers | {"x-stainless-retry-count": str(request.tries)}
            request.tries, request.worker = request.tries + 1, worker
            began = time.monotonic()
            try:
                answer = await _try(route, worker, request, headers)
            except (aiohttp.ClientConnectorCertificateError, aiohttp.ClientConnectorSSLError) as error:
                raise Unreachable(f"{error}. Give the cluster's ca.pem as `ca=` or ROLLBOOK_CA.") from error
            except FAILURES as error:
                request.tries -= isinstance(error, _NOT_SENT)
                problem = f"The last, {worker.url}, failed: {error}"
                if time.monotonic() - began > PATIENCE_S and (long_tries := long_tries + 1) <= LONG_TRIES:
                    deadline, back_off_s = None, FIRST_BACK_OFF_S
            else:
                if not _another_may_serve(answer):
                    if BEHIND in answer.headers:
                        route.ease_off(worker)
                    return answer
                worker.refused = time.monotonic()
                if _code(answer) == "worker_quarantined":
                    worker.quarantined = worker.refused
        deadline = deadline or time.monotonic() + PATIENCE_S
        if time.monotonic() > deadline:
            if answer:
                return answer
            raise Unreachable(f"No worker answered for {PATIENCE_S:g} s. {problem}.")
        await asyncio.sleep(back_off_s * random.uniform(0.5, 1))
        back_off_s = min((4 if answer else 2) * back_off_s, LONGEST_BACK_OFF_S)


async def _try(route: Route, worker: Worker, request: Request, headers: dict[str, str]) -> Answer:
    upload = Upload(request.body, request.sent)
    while True:
        coding = {"content-encoding": IN_PIECES} if upload.in_pieces else {}
        answer = await route.send(worker, request.method, request.target, headers | coding, upload.body)
        if not upload.again_after(answer.status, answer.body):
            return answer


def _another_may_serve(answer: Answer) -> bool:
    if answer.status not in (502, 503):
        return False
    if (code := _code(answer)) is None:
        return True  # It is a proxy's, whose worker has gone.
    return answer.status == 503 and code not in _CLUSTER_WIDE


def _code(answer: Answer) -> str | None:
    with suppress(ValueError):
        return msgspec.json.decode(answer.body, type=_Refusal).error.code
    return None

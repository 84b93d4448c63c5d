"""Which workers an agent can be sent to. They are asked themselves, so a death counts before it is fenced."""

import math
import ssl
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from functools import cache
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from random import Random
from urllib.parse import urlsplit

from rollbook.client.cluster import Cluster

FRESH_S = 0.5
"""How long an answer is good for. Rollouts start by the thousand, and then each worker is asked only once."""
ASK_S = 1.5
"""A worker waits up to a second for its keeper."""
SEARCH_S = 3.0
RECHECK_S = 2.0


class Health:
    def __init__(self) -> None:
        self._well_at: dict[str, float] = {}
        self._unwell_at: dict[str, float] = {}

    def __reduce__(self) -> tuple[type["Health"], tuple[()]]:
        return Health, ()  # Its times mean nothing on another machine.

    def choose(self, cluster: Cluster, rollout: str, preferred: str) -> str:
        """`preferred`, unless it is unwell and another is well. Only a new failure takes time."""
        deadline = time.monotonic() + SEARCH_S
        for worker in _candidates(cluster, rollout, preferred):
            moment = time.monotonic()
            if (unwell_at := self._unwell_at.get(worker)) is not None:
                if moment > unwell_at + RECHECK_S:
                    self._unwell_at[worker] = moment
                    threading.Thread(target=self._ask, args=(worker, cluster.ca), daemon=True).start()
                continue
            fresh = moment < self._well_at.get(worker, -math.inf) + FRESH_S
            if fresh or moment > deadline or len(cluster.urls) == 1 or self._ask(worker, cluster.ca):
                return worker
        return preferred

    def _ask(self, worker: str, ca: str | None) -> bool:
        if well := _is_well(worker, ca):
            self._well_at[worker] = time.monotonic()
            self._unwell_at.pop(worker, None)
        else:
            self._unwell_at[worker] = time.monotonic()
        return well


def _candidates(cluster: Cluster, rollout: str, preferred: str) -> Iterator[str]:
    """In each rollout's own order, so that a lost host's share is spread over all the others."""
    yield preferred
    others = [url for url in cluster.urls if url != preferred]
    Random(rollout).shuffle(others)
    yield from others


def _is_well(worker: str, ca: str | None) -> bool:
    url = urlsplit(worker)
    if url.scheme == "https":
        connection: HTTPConnection = HTTPSConnection(url.netloc, timeout=ASK_S, context=_trusting(ca))
    else:
        connection = HTTPConnection(url.netloc, timeout=ASK_S)
    try:
        with closing(connection):
            connection.request("GET", f"{url.path}/healthz")
            with connection.getresponse() as answer:
                answer.read(2**16)
                return answer.status == 200
    except (OSError, HTTPException, UnicodeError):
        return False


@cache
def _trusting(ca: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca)

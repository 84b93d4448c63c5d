"""Which workers an agent can be sent to. They are asked themselves, so a death counts before it is fenced."""

import math
import ssl
import threading
import time
from concurrent.futures import Future
from contextlib import closing
from functools import cache
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import urlsplit

from rollbook.client.cluster import Cluster
from rollbook.client.shares import BUSY, Shares, candidates

FRESH_S = 0.5
"""How long an answer is good for. Rollouts start by the thousand, and then each worker is asked only once."""
ASK_S = 1.5
SEARCH_S = 3.0
RECHECK_S = 2.0
BEHIND = "Rollbook-Behind"


class _Question:
    """It has a deadline, since a resolver may hang, and its thread is gone after a fork."""

    def __init__(self) -> None:
        self.answer: Future[bool] = Future()
        self._deadline = time.monotonic() + SEARCH_S

    def is_open(self) -> bool:
        return not self.answer.done() and time.monotonic() < self._deadline

    def is_well(self) -> bool:
        try:
            return self.answer.result(max(0, self._deadline - time.monotonic()))
        except TimeoutError:
            return False


class Health:
    def __init__(self) -> None:
        self._well_at: dict[str, float] = {}
        self._unwell_at: dict[str, float] = {}
        self._behind: set[str] = set()
        """Of those that are well, by their last answers."""
        self._shares = Shares()
        self._questions: dict[str, _Question] = {}

    def __reduce__(self) -> tuple[type["Health"], tuple[()]]:
        return Health, ()  # Its times mean nothing on another machine.

    def choose(self, cluster: Cluster, rollout: str, preferred: str) -> str:
        """`preferred`, unless it is unwell, behind or busy and another is not. Only a new failure is slow."""
        if len(cluster.urls) == 1:
            return preferred
        behind = []
        for worker in candidates(cluster.urls, rollout, preferred):
            if (unwell_at := self._unwell_at.get(worker)) is not None:
                if time.monotonic() > unwell_at + RECHECK_S:
                    self._ask(worker, cluster.ca)
            elif worker in self._behind:  # It may be slow to answer, so it is not waited for.
                behind.append(worker)
                if not self._is_fresh(worker):
                    self._ask(worker, cluster.ca)
            elif self._is_fresh(worker) or self._ask(worker, cluster.ca).is_well():
                if worker not in self._behind and self._shares.takes(worker, rollout, cluster.urls):
                    return worker
                behind.append(worker)
            else:  # Its whole host may be silent, so the others are not waited for one after another.
                for other in cluster.urls:
                    if other not in self._unwell_at and not self._is_fresh(other):
                        self._ask(other, cluster.ca)
        if behind:
            return behind[0]
        # All may have failed in an outage that is over.
        questions = (
            (each, self._questions.get(each)) for each in candidates(cluster.urls, rollout, preferred)
        )
        return next((each for each, question in questions if question and question.is_well()), preferred)

    def _is_fresh(self, worker: str) -> bool:
        return time.monotonic() < self._well_at.get(worker, -math.inf) + FRESH_S

    def _ask(self, worker: str, ca: str | None) -> _Question:
        """In the background, unless it is being asked already."""
        if (last := self._questions.get(worker)) and last.is_open():
            return last
        question = self._questions[worker] = _Question()

        def ask() -> None:
            well, behind, busy = _state_of(worker, ca)
            self._shares.note(worker, busy)
            (self._behind.add if behind else self._behind.discard)(worker)
            if well:
                self._well_at[worker] = time.monotonic()
                self._unwell_at.pop(worker, None)
            else:
                self._unwell_at[worker] = time.monotonic()
            question.answer.set_result(well)

        threading.Thread(target=ask, name="rollbook-health", daemon=True).start()
        return question


def _state_of(worker: str, ca: str | None) -> tuple[bool, bool, str | None]:
    """Whether it is well, whether it is behind, and how busy."""
    url = urlsplit(worker)
    if url.scheme == "https":
        connection: HTTPConnection = HTTPSConnection(url.netloc, timeout=ASK_S, context=_trusting(ca))
    else:
        connection = HTTPConnection(url.netloc, timeout=ASK_S)
    try:
        with closing(connection):
            connection.request("GET", f"{url.path}/readyz")
            with connection.getresponse() as answer:
                answer.read(2**16)
                return answer.status == 200, BEHIND in answer.headers, answer.headers.get(BUSY)
    except (OSError, HTTPException, UnicodeError):
        return False, False, None


@cache
def _trusting(ca: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca)

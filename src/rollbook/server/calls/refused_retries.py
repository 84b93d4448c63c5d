"""A retry that a worker refuses unread still calls off the earlier tries that have its idempotency key.

One of those may be open at another worker, on a socket that its client or a proxy has left open. The refusal
is often for load, so what this asks of the ledger is bounded, and nothing waits for it.
"""

from collections.abc import Mapping
from contextlib import suppress

from aiohttp import web

from rollbook.core.commands import Declare
from rollbook.core.errors import ApiError
from rollbook.core.request import GivenUp, key_digest
from rollbook.protocol.control import records
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.worker import Worker
from rollbook.server.calls import receipts
from rollbook.server.calls.headers import try_in

_AT_ONCE, _MOST_WAITING = 4, 4096
_UNCOUNTED_S = 0.5
"""A try with no count cannot be told from its own retry, which may come once a refusal's 1 s has passed."""


class RefusedRetries:
    def __init__(self, worker: Worker) -> None:
        self._worker, self._telling = worker, 0
        self._waiting: dict[tuple[str, GivenUp], float] = {}
        """When each was refused, the latest last."""

    def note(self, headers: Mapping[str, str], rollout: str) -> None:
        """For a request that has shown its rollout's key. A client that gives receipts speaks for itself."""
        if not (key := (this := try_in(headers)).key) or receipts.DELIVERY in headers:
            return
        self._waiting[rollout, GivenUp(key_digest(key), this.retries, unread=False)] = now()
        if len(self._waiting) > _MOST_WAITING:
            del self._waiting[next(iter(self._waiting))]
        if self._telling < _AT_ONCE:
            self._telling += 1
            self._worker.process.crew.spawn(self._tell())

    async def _tell(self) -> None:
        try:
            while self._waiting:
                (rollout, tries), refused_at = self._waiting.popitem()
                if tries.retry or now() < refused_at + _UNCOUNTED_S:
                    with suppress(ApiError):
                        shards = Shards(await self._worker.enrolled())
                        await records.tell(shards, Declare(rollout, 0, given_up=tries))
        finally:
            self._telling -= 1


REFUSED_RETRIES = web.AppKey("refused_retries", RefusedRetries)

"""What every kind of request needs: a transport, a timeline, and the memory of unanswered tries."""

import os
from collections.abc import AsyncIterator
from contextlib import AbstractContextManager, asynccontextmanager
from copy import copy
from functools import cached_property
from typing import Any, Self, TypeVar
from urllib.parse import quote

from rollbook.client.base import ClientBase
from rollbook.client.errors import (
    RequestRejected,
)
from rollbook.client.records import (
    Checkpoint,
)
from rollbook.client.transport import Transport, parse
from rollbook.client.unanswered import Request

T = TypeVar("T")
Location = str | os.PathLike[str]
TRANSFER_TIMEOUT_S = 3600.0
HOLDS_AT_ONCE = 1000


class Requests(ClientBase):
    @cached_property
    def _transport(self) -> Transport:
        return Transport(self._cluster, self._timeout_s)

    @cached_property
    def _every_worker(self) -> list[Transport]:
        """A roll makes two requests for every rollout, which no one worker should have to serve."""
        return self._transport.abreast(len(self._cluster.urls))

    @asynccontextmanager
    async def _kept_open(self) -> AsyncIterator[Self]:
        """A copy that reuses its connections, since making them is most of what a hold costs the trainer."""
        kept = copy(self)
        async with self._transport.kept_open() as transport:
            kept._every_worker = transport.abreast(len(self._cluster.urls))
            yield kept

    async def _shards(self) -> int:
        return await self._timeline.shards(self._transport)

    async def timeline(self) -> int:
        """The timeline that this client works in: the run's at its first use, or one that it has entered."""
        return await self._timeline.resolve(self._transport)

    async def _own(self, body: dict[str, Any]) -> dict[str, Any]:
        """With the client's timeline, so that it changes nothing once another has restored the run."""
        return body | {"timeline": await self.timeline()}

    @asynccontextmanager
    async def _in(self, given: int | None) -> AsyncIterator[int]:
        """The timeline for a request about a rollout. The client follows one that the cluster accepts."""
        yield await self._timeline.resolve(self._transport, given)
        self._timeline.named(given)

    def _sending(
        self, subject: str, verb: str, arguments: dict[str, Any], id: str | None = None
    ) -> AbstractContextManager[Request]:
        """Gives the first try of this request, if that has had no answer."""
        return self._unanswered.sending(self._unanswered.request(subject, verb, arguments, id))

    async def _epoch_of(self, name: str) -> int:
        """0, which is no checkpoint's, if it has gone."""
        try:
            _, answer = await self._transport.request("GET", f"{checkpoint_path(name)}?metadata=false")
        except RequestRejected as error:
            if error.code != "unknown_checkpoint":
                raise
            return 0
        return parse(Checkpoint, answer).epoch


def with_id(request: Request) -> dict[str, Any]:
    return request.arguments | {"request_id": request.id}


def checkpoint_path(name: str) -> str:
    return f"/v1/checkpoints/{segment(name, 'checkpoint name')}"


def in_batches(items: list[Any], size: int) -> list[list[Any]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def rollout_path(rollout: str) -> str:
    return f"/v1/rollouts/{segment(rollout, 'rollout id')}"


def segment(text: str, what: str) -> str:
    if text in ("", ".", ".."):
        raise ValueError(f"{text!r} is not a {what}.")
    return quote(text, safe=":")


def not_none(**fields: Any) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}

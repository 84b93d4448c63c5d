"""What the agents' routes need of the worker."""

from collections.abc import Callable, Mapping
from typing import Protocol

from rollbook.core.commands import Replies
from rollbook.core.errors import ApiError
from rollbook.core.request import CallRequest
from rollbook.protocol.ports import Caller

PointAway = Callable[[Mapping[str, str], str, str], ApiError | None]
"""`Signpost.answer`."""


class Worker(Protocol):
    async def serve(self, request: CallRequest, caller: Caller, waited_s: float) -> None:
        """Returns once `caller.write()` has succeeded. Cancelling it says that the client left."""

    async def admit_count(self, rollout: str, timeline: int | None) -> Replies: ...

    async def ancestry(self, rollout: str, call: str) -> list[bytes]: ...

    async def latest_rows(self, rollout: str, most_bytes: int) -> list[bytes]: ...

    async def replies(self, rollout: str, digests: bytes | None = None) -> Replies: ...

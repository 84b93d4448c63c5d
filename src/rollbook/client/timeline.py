"""Which timeline a client works in, and so names in each request about a rollout.

A restore brings rollouts back under their old ids. What a program knew of them before it, such as a reward,
is then untrue. So a client stays in the timeline of its first use until its own program moves it, and a
program that has not heard of a restore gets 410.
"""

from collections.abc import Sequence
from contextlib import suppress

from rollbook.client.cluster import Cluster, Homes
from rollbook.client.errors import RollbookError
from rollbook.client.records import Present
from rollbook.client.threads import run_apart
from rollbook.client.transport import SILENT_AFTER_S, Transport, parse

GLANCE_S = SILENT_AFTER_S + 1
"""Long enough to pass over one silent worker."""


class Timeline:
    def __init__(self) -> None:
        self.number: int | None = None
        self._glanced = False
        self._told: Homes | None = None
        self.homes: Homes = ()
        """They come with the timeline. The first `glance` fixes them, so that a rollout keeps its worker."""
        self.named_urls: Sequence[str] = ()

    def first_seen(self, present: int) -> int:
        """The run is in `present`. That is news only to a client that is in no timeline yet."""
        if self.number is None:
            self.number = present
        return self.number

    def named(self, timeline: int | None) -> None:
        """A program that names a later timeline has heard of the restore."""
        if timeline is not None and timeline > (self.number or 0):
            self.number = timeline

    async def resolve(self, transport: Transport, given: int | None = None) -> int:
        """The timeline for one request and all of its retries."""
        if given is not None:
            return given
        if self.number is not None:
            return self.number
        return await self._ask(transport)

    async def _ask(self, transport: Transport) -> int:
        _, answer = await transport.request("GET", "/v1/timeline")
        present = parse(Present, answer)
        self._told, self.named_urls = present.homes, present.named
        return self.first_seen(present.timeline)

    def glance(self, cluster: Cluster, timeout_s: float) -> None:
        """Learn it before an agent starts, since the client's first request may come after a restore.

        URLs and keys are given out even while the cluster is down, so this tries briefly, and only once.
        """
        if self._glanced:
            return
        if self._told is None:
            with suppress(RollbookError):
                run_apart(self._ask(Transport(cluster, min(timeout_s, GLANCE_S))))
        if not self._glanced:  # Another thread may have given out a URL meanwhile.
            self.homes, self._glanced = cluster.usable(self._told or ()), True

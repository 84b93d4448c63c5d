"""Which timeline a client works in, and so names in each request that changes anything or reads a rollout.

A restore brings rollouts back under their old ids. What a program knew of them before it, such as a reward,
is then untrue. So a client stays in the timeline of its first use until its own program moves it, and a
program that has not heard of a restore gets 410.
"""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress

from rollbook.client.cluster import Cluster, Homes
from rollbook.client.errors import RollbookError
from rollbook.client.records import Present
from rollbook.client.threads import run_apart
from rollbook.client.transport import SILENT_AFTER_S, Transport, parse

GLANCE_S = SILENT_AFTER_S + 1
"""Long enough to pass over one silent worker."""
GLANCE_AGAIN_S = 1.0
"""While the cluster is down, a batch of URLs waits for one glance, and not for one each."""
ASK_ANOTHER_S = 0.6


class Timeline:
    def __init__(self) -> None:
        self.number: int | None = None
        self._glanced = False
        self._missed_at = 0.0
        """When a glance last failed. The times here are of the wall clock, since a client can be pickled."""
        self._blind_since: float | None = None
        """When it first gave out a URL or a key, if it did not know the timeline then."""
        self._told: Homes | None = None
        self.homes: Homes = ()
        """They come with the timeline. The first `glance` fixes them until the hosts change."""
        self.workers: Cluster | None = None
        """Those that agents are sent to, once the hosts have changed."""
        self._layout = ""
        self.named_urls: Sequence[str] = ()
        self._cluster_id, self._may_have_moved = "", False
        """A later timeline may be that of a cluster which has replaced a lost one."""

    @property
    def used(self) -> bool:
        """The client is in a timeline, though it may have yet to learn which."""
        return self.number is not None or self._blind_since is not None

    def first_seen(self, present: int) -> None:
        """The run is in `present`. That is news only to a client that is in no timeline yet."""
        self._missed_at = 0.0
        if not self.used:
            self.number = present

    def named(self, timeline: int | None) -> None:
        """A program that names a later timeline has heard of the restore."""
        if timeline is not None and timeline > (self.number or 0):
            self.enter(timeline)

    def enter(self, timeline: int) -> None:
        self.number, self._may_have_moved = timeline, True

    async def resolve(self, transport: Transport, given: int | None = None) -> int:
        """The timeline for one request and all of its retries."""
        self._missed_at = 0.0
        if self._layout and transport.heard.layout not in ("", self._layout) and transport.cluster.follows:
            transport.heard.layout = ""  # If this fails, the next answer says so again.
            with suppress(RollbookError):
                await self._ask(transport.with_timeout(GLANCE_S))
        if given is not None:
            return given
        if self.number is not None:
            return self.number
        return await self._ask(transport)

    async def shards(self, transport: Transport) -> int:
        """How many the cluster has."""
        if self._told is None:
            await self._ask(transport)
        return len(self._told or ()) or 1

    async def _ask(self, transport: Transport) -> int:
        _, answer = await transport.request("GET", "/v1/timeline")
        present = parse(Present, answer)
        self._told, self.named_urls = present.homes, present.named
        self._follow(transport.cluster, present)
        self._cluster_id, self._may_have_moved = present.cluster, False
        if self.number is None:
            since, age_s = self._blind_since, present.age_s
            restored = since is not None and age_s is not None and age_s < time.time() - since
            self.number = present.timeline - restored
        return self.number

    def _follow(self, cluster: Cluster, present: Present) -> None:
        workers = cluster.learn(present.hosts)
        if self.workers or set(workers.urls) != set(cluster.urls) or self._layout not in ("", present.layout):
            self.workers, self.homes, self._glanced = workers, workers.usable(present.homes), True
        self._layout = present.layout

    async def _ask_around(self, cluster: Cluster, timeout_s: float) -> None:
        """A worker that is cut off from the ledger shows signs of life, and never answers."""

        async def ask_later(turn: int, at: int) -> None:
            await asyncio.sleep(turn * ASK_ANOTHER_S)
            try:
                await self._ask(transports[at])
            except RollbookError:
                await asyncio.wait([first])

        transports = Transport(cluster, timeout_s).abreast(count := len(cluster.urls))
        others = dict.fromkeys(filter(None, (count // 2, count - 1, count // 4)))
        first = asyncio.create_task(self._ask(transports[0]))
        tasks = [first, *(asyncio.create_task(ask_later(*each)) for each in enumerate(others, 1))]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if first.done():
                first.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def glance(self, cluster: Cluster, timeout_s: float) -> None:
        """Learn it before an agent starts, since the client's first request may come after a restore.

        URLs and keys are given out even while the cluster is down, so this tries briefly. An answer that
        comes later says whether the run has been restored since.
        """
        if self._told is None:
            self._try_briefly(cluster, timeout_s)
        if not self._glanced:  # Another thread may have given out a URL meanwhile.
            self.homes, self._glanced = cluster.usable(self._told or ()), True

    def cluster_id(self, cluster: Cluster, timeout_s: float, *, needed: bool) -> str:
        """Empty if no worker has ever answered, unless it is `needed`."""
        if needed and not self._cluster_id:
            run_apart(self._ask_around(cluster, timeout_s))
        self.glance(cluster, timeout_s)
        if self._may_have_moved:
            self._try_briefly(cluster, timeout_s)
        return self._cluster_id

    def _try_briefly(self, cluster: Cluster, timeout_s: float) -> None:
        if 0 <= time.time() - self._missed_at < GLANCE_AGAIN_S:
            return
        try:
            run_apart(self._ask_around(cluster, min(timeout_s, GLANCE_S)))
        except RollbookError:
            self._missed_at = time.time()
            self._blind_since = self._blind_since or self._missed_at

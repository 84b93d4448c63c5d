"""Testing, for the status, the links that a host would need once another host is lost.

Two followers of a shard, or of etcd's leader, exchange nothing while their leader runs. So only a test shows
whether they could go on together.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.ports import PASSED, Unreachable
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import now

Test = Callable[[str], Awaitable[bool]]

_PATIENCE_S = timing.PING_REPLY / 2
"""The rest of the status's wait is for the answer."""


class _Tests:
    """One kind of test, and when each host last passed it."""

    def __init__(self, process: Process, test: Test) -> None:
        self._process, self._test = process, test
        self._passed_at: dict[str, float] = {}
        self._running: dict[str, asyncio.Task[None]] = {}

    def failing(self, hosts: Sequence[str]) -> tuple[str, ...]:
        return tuple(host for host in hosts if now() - self._passed_at.get(host, -math.inf) > timing.PEER)

    def start(self, hosts: Sequence[str]) -> list[asyncio.Task[None]]:
        """Tests those that have not just passed, and gives the tests that the answer should wait for."""
        for host in hosts:
            is_due = now() - self._passed_at.get(host, -math.inf) > timing.PEER / 2
            if is_due and host not in self._running:
                self._running[host] = self._process.crew.spawn(self._run(host))
        return [self._running[host] for host in hosts if host in self._running]

    async def _run(self, host: str) -> None:
        passes = await self._test(host)
        self._passed_at[host] = now() if passes else -math.inf
        del self._running[host]


class Links:
    def __init__(self, process: Process) -> None:
        self._process = process
        self.test_member: Test | None = None
        """Whether this host's own etcd member votes, or another host's can be reached from here."""
        self._keepers, self._members = _Tests(process, self._knock), _Tests(process, self._ask_member)

    async def unreached(self, peers: Sequence[str]) -> tuple[tuple[str, ...], tuple[str, ...]]:
        """The hosts whose keepers, and those whose etcd members, have not just been found in reach."""
        own, run = self._process.host, self._process.view.run
        holders = {*run.seats, *run.unseated}
        members = [own, *(host for host in peers if host in holders and own in holders)]
        if tests := [*self._keepers.start(peers), *self._members.start(members)]:
            await asyncio.wait(tests, timeout=_PATIENCE_S)
        return self._keepers.failing(peers), self._members.failing(members)

    async def _knock(self, host: str) -> bool:
        try:
            return await self._process.network.knock(keeper_name(host)) in PASSED
        except Unreachable:
            return False

    async def _ask_member(self, host: str) -> bool:
        return not self.test_member or await self.test_member(host)

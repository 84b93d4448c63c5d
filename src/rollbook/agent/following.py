"""Following ROLLOUT_FILE, by which a restored memory image learns its new URL, key and CA."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

from rollbook.agent.failover import Unreachable
from rollbook.agent.network import Network
from rollbook.relay import retrying
from rollbook.relay.caller import LOOK_S, Caller, CallerFile, Moved

T = TypeVar("T")


class Follower:
    """One for all of a process's clients. Each caller gets a new network, with no connection or address."""

    def __init__(self, file: CallerFile) -> None:
        self._file = file
        self._caller: Caller | None = None
        self.network = self._new_network()
        self.first_replied: Network | None = None
        """That of the first reply which the agent was given. On any other, this process has moved."""
        self.read: deque[tuple[Network, str]] = deque(maxlen=retrying.RECEIPTS_REMEMBERED)
        """The receipts of the last replies that the agent has read."""
        self._closing: set[asyncio.Task[None]] = set()

    def _new_network(self) -> Network:
        network: Network = Network(before_sending=lambda: self.check(network))
        return network

    async def present(self) -> tuple[Caller | None, Network]:
        """There is no caller if the file has never been there. While it is empty, this waits."""
        waited_s = 0.0  # Counted, since an image's clock may jump.
        while not (caller := self._file.read()) and not self._file.unused:
            waited_s = waited_s + LOOK_S if self._file.problem else 0.0
            if waited_s > retrying.PATIENCE_S:
                raise Unreachable(self._file.problem)
            await asyncio.sleep(LOOK_S)
        if caller != self._caller:
            self._closing.add(task := asyncio.create_task(self.network.abandon()))
            task.add_done_callback(self._closing.discard)
            self._caller, self.network = caller, self._new_network()
        return caller, self.network

    def read_before(self, network: Network) -> list[str]:
        """Of the last replies, those that the agent read before it was moved to this network."""
        return [receipt for giver, receipt in self.read if giver is not network]

    async def check(self, network: Network) -> None:
        if (await self.present())[1] is not network:
            raise Moved

    async def run(self, ask: Callable[[Caller | None, Network], Awaitable[T]]) -> T:
        """Asks again whenever the caller changes. What came meanwhile, error or reply, is the original's."""
        while True:
            caller, network = await self.present()
            asking = asyncio.ensure_future(ask(caller, network))
            try:
                while not asking.done():
                    await asyncio.wait([asking], timeout=LOOK_S)
                    await self.check(network)
                return asking.result()
            except Moved:
                continue
            finally:
                asking.cancel()
                await asyncio.gather(asking, return_exceptions=True)

"""Getting past one cut link. Two hosts that the others can still reach are neither fenced nor replaced."""

import asyncio
from random import Random
from typing import Any, NamedTuple

from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.protocol import timing
from rollbook.protocol.messages import Relay, Relayed, Reply, Unanswered
from rollbook.protocol.ports import Network, Unreachable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import ask, now, within


class _Route(NamedTuple):
    since: float
    via: str | None


class Routes:
    """A host that fails to answer is tried through another host's keeper, and then directly again."""

    def __init__(self, host: str, network: Network, view: View, random: Random) -> None:
        self._host = host
        self._network = network
        self._view = view
        self._random = random
        self._routes: dict[str, _Route] = {}
        self._answered: dict[str, float] = {}

    def third_keeper(self, peer: str) -> str | None:
        """Any keeper that is on neither this host nor the peer's."""
        hosts = [host for host in self._view.run.hosts if host not in (self._host, host_of(peer))]
        return keeper_name(self._random.choice(hosts)) if hosts else None

    def _via(self, peer: str) -> str | None:
        route = self._routes.get(host_of(peer))
        return route.via if route and now() - route.since < timing.DETOUR else None

    def send(self, peer: str, request: Relayed, seconds: float) -> asyncio.Future[Any]:
        via = self._via(peer)
        return (
            self._network.call(via, Relay(peer, request, seconds))
            if via
            else self._network.call(peer, request)
        )

    async def wait(self, peer: str, answer: asyncio.Future[Any], seconds: float) -> Reply | None:
        """The answer to `send`, or None if none came in time."""
        asked = now()
        try:
            reply: Reply = await within(seconds, answer)
            if not isinstance(reply, Unanswered):
                self._answered[peer] = now()
                return reply
        except Unreachable:
            pass
        if self._answered.get(peer, asked) > (asked + now()) / 2:
            return None  # It is only busy, and a detour would make a second keeper carry its rows.
        host = host_of(peer)
        route = self._routes.get(host)
        # Many requests fail together, and only the first of them changes the route.
        if host != self._host and (not route or route.since <= asked):
            self._routes[host] = _Route(now(), None if self._via(peer) else self.third_keeper(peer))
        return None

    async def ask(self, peer: str, request: Relayed, seconds: float) -> Reply | None:
        return await self.wait(peer, self.send(peer, request, seconds), seconds)


async def relay(network: Network, request: Relay) -> Reply:
    return await ask(network, request.peer, request.request, request.seconds) or Unanswered()

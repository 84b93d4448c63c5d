"""Messages between processes, which are copied as on the wire and may be lost, delayed or repeated."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec import msgpack

from rollbook.core.cluster.placement import host_of
from rollbook.protocol.messages import Append, Ask, Errand, Listen, Ping, Reply, Request
from rollbook.protocol.ports import Unreachable
from rollbook.protocol.waiting import Crew, fail
from rollbook.sim.loop import Loop, Timer
from rollbook.sim.world import World

_encode = msgpack.Encoder().encode
_decode_request = msgpack.Decoder(Request).decode
_decode_reply = msgpack.Decoder(Reply).decode
_TRACE_WIDTH = 260
_PROBE_S = 2.5


@dataclass(eq=False)
class Endpoint:
    """One life of a process, as the network sees it. It is that process's `Network`."""

    network: "Network"
    name: str
    host: str
    loop: Loop
    crew: Crew
    handle: Callable[[Any], Awaitable[Reply]] = field(init=False)
    serving: dict[asyncio.Future[Any], "Endpoint"] = field(default_factory=dict)

    def call(self, peer: str, request: Any) -> asyncio.Future[Any]:
        return self.network.send(self, peer, request)


class Network:
    def __init__(self, world: World) -> None:
        self._world = world
        self._scheduler = world.scheduler
        self.listening: dict[str, Endpoint] = {}
        self.dark: set[str] = set()
        """Hosts with no power, which do not even refuse a connection."""
        self.cuts: Counter[tuple[str, str]] = Counter()
        """From one process to another."""
        self.loss = 0.0
        self.delays = 0.0

    def close(self, endpoint: Endpoint) -> None:
        del self.listening[endpoint.name]
        if endpoint.host not in self.dark:
            for answer, source in endpoint.serving.items():
                self._back(endpoint.name, source, fail, answer, Unreachable("reset"))

    def send(self, source: Endpoint, peer: str, request: Any) -> asyncio.Future[Any]:
        answer, data = source.loop.create_future(), _encode(request)
        for _ in range(2 if self.delays and self._world.chance(self.delays / 2) else 1):
            if delay := self._delay(source.name, peer):
                self._scheduler.after(delay, self._deliver, source, peer, data, answer)
        if type(request) is Errand:
            self._scheduler.after(_PROBE_S, self._probe, source, peer, answer, False)
        return answer

    def _probe(self, source: Endpoint, peer: str, answer: asyncio.Future[Any], missed: bool) -> None:
        """TCP loses no message without breaking the connection, and an errand has no short timeout."""
        if answer.done() or not source.loop.alive:
            return
        lost = peer not in self.listening or answer not in self.listening[peer].serving
        if lost and missed:
            source.loop.call_soon(fail, answer, Unreachable("timed out"))
        else:
            self._scheduler.after(_PROBE_S, self._probe, source, peer, answer, lost)

    def _delay(self, source: str, peer: str) -> float | None:
        """How long a message takes, or None if it is lost."""
        world = self._world
        if self.cuts and self.cuts[source, peer]:
            # TCP may get it through once a short partition is over.
            return world.random.uniform(1, 6) if world.chance(0.03) else None
        if self.loss and world.chance(self.loss):
            return None
        if self.delays and world.chance(self.delays):
            return world.about(world.random.choice((0.02, 0.2, 1.5)))
        return world.latency()

    def _deliver(self, source: Endpoint, peer: str, data: bytes, answer: asyncio.Future[Any]) -> None:
        if target := self.listening.get(peer):
            target.serving[answer] = source
            target.loop.create_task(self._answer(source, target, _decode_request(data), answer))
        elif host_of(peer) not in self.dark:
            self._back(peer, source, fail, answer, Unreachable("refused", refused=True))

    async def _answer(
        self, source: Endpoint, target: Endpoint, request: Any, answer: asyncio.Future[Any]
    ) -> None:
        world = self._world
        subject = request.command if type(request) is Ask else request
        routine = type(request) in (Ping, Listen) or (type(request) is Append and not request.data)
        if not routine:
            world.moment(type(subject).__name__, target.name)
            if world.tracing:
                world.note(target.name, "from %s: %s", source.name, _brief(subject))
        try:
            reply = await target.handle(request)
        except Exception as error:
            target.crew.fail(error)
            return
        target.serving.pop(answer, None)
        if not routine:
            world.moment(f"{type(subject).__name__} answered", source.name)
            if world.tracing:
                world.note(
                    target.name, "to %s, for %s: %s", source.name, type(subject).__name__, _brief(reply)
                )
        self._back(target.name, source, _resolve, answer, _encode(reply))

    def _back(self, peer: str, source: Endpoint, callback: Callable[..., None], *args: object) -> None:
        if delay := self._delay(peer, source.name):
            self._scheduler.add(self._scheduler.now + delay, Timer(source.loop, callback, args))


def _resolve(answer: asyncio.Future[Any], data: bytes) -> None:
    if not answer.done():
        answer.set_result(_decode_reply(data))


def _brief(message: object) -> str:
    if isinstance(message, Append):
        end = message.start + len(message.data)
        return (
            f"Append(shard={message.shard}, term={message.term}, {message.start}..{end}, goal={message.goal})"
        )
    return repr(message)[:_TRACE_WIDTH]

"""Agents: each follows one branch of a rollout, and retries or gives up as real harnesses do."""

import asyncio
from functools import partial
from typing import Any

from msgspec.structs import replace

from rollbook.sim.cluster import Cluster
from rollbook.sim.connection import Connection, digest
from rollbook.sim.history import NEVER, Exchange, Prompt
from rollbook.sim.world import World

_STEPS = ("sent", "admitted", "ready", "ready", "released", "released", "written")
_FINAL_ERRORS = ("rollout_ended", "discarded_history", "timeline_ended")


class Agent:
    def __init__(self, prompt: Prompt, timeline: int, *, pinned: bool) -> None:
        self.prompt = prompt
        self.timeline = timeline
        self.pinned = pinned
        self.task: asyncio.Task[Any] | None = None


class Fleet:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world = world
        self._cluster = cluster
        self.timeline = 1
        self.agents: list[Agent] = []
        self._connections: list[Connection] = []

    def _name(self, prefix: str) -> str:
        self._world.history.names += 1
        return f"{prefix}{self._world.history.names}"

    def _key(self) -> bytes | None:
        return self._name("k").encode() if self._world.tends("keys", 0.5) else None

    def first_prompt(self) -> Prompt:
        return Prompt(self._name("r"), digest(self._name("task").encode()), self._key())

    def fill(self) -> None:
        while len(self.agents) < self._world.shape.agents:
            self.launch(self.first_prompt())

    def reuse(self, rollout: str) -> None:
        """Start a new task under an id that has been used before."""
        self._world.counts["call.reused_id"] += 1
        self.launch(self.first_prompt()._replace(rollout=rollout))

    def launch(self, prompt: Prompt) -> None:
        agent = Agent(prompt, self.timeline, pinned=self._world.tends("pinned", 0.5))
        agent.task = self._world.spawn(self._live(agent))
        self.agents.append(agent)

    def snapshot(self) -> list[Prompt]:
        return [agent.prompt for agent in self.agents]

    def stop(self, *, spare_pinned: bool = False) -> None:
        """Stop the agents and close their sockets. Those that name their timeline may be left to find out."""
        agents, self.agents = self.agents, []
        for agent in agents:
            if agent.task and not (spare_pinned and agent.pinned):
                agent.task.cancel()
        for connection in self._connections:
            if not (spare_pinned and connection.pinned) and not connection.exchange.read:
                connection.leave("close")
        self._connections = [each for each in self._connections if spare_pinned and each.pinned]

    def send(self, prompt: Prompt, timeline: int, worker: str, *, marked: bool, pinned: bool) -> Connection:
        world, exchanges = self._world, self._world.history.exchanges
        exchanges.append(Exchange(len(exchanges), prompt, timeline, marked, worker, world.now))
        world.note("client", "%s is sent to %s, marked %s: %s", exchanges[-1], worker, marked, prompt)
        self._connections.append(Connection(world, self._cluster, exchanges[-1], pinned=pinned))
        return self._connections[-1]

    async def _live(self, agent: Agent) -> None:
        world = self._world
        while True:
            await asyncio.sleep(world.about(world.shape.think_s))
            exchange = await self._call(agent)
            if not exchange or world.chance(0.07):  # An episode's last reply is never quoted.
                break
            agent.prompt = self.next_prompt(exchange)
            if exchange.silent_at < NEVER:  # Whatever lost its acknowledgement delays its next call too.
                await asyncio.sleep(world.about(4))
            if (
                agent in self.agents
                and len(self.agents) < 2 * world.shape.agents
                and world.tends("forks", 0.06)
            ):
                twin = agent.prompt._replace(key=self._key())
                self.launch(twin if world.chance(0.6) else twin._replace(digest=digest(twin.digest, b"fork")))
        if agent in self.agents:
            self.agents.remove(agent)
            self.fill()

    def next_prompt(self, exchange: Exchange) -> Prompt:
        world, parent = self._world, exchange.call
        quote = world.history.calls[parent].mark
        if world.tends("edits", 0.04):
            edited = replace(quote, chain=digest(quote.chain, b"edited"))
            return Prompt(exchange.prompt.rollout, digest(edited.chain), self._key(), edited)
        if world.tends("rewritten_ids", 0.3):
            quote = replace(quote, ids=b"rewritten")
        return Prompt(exchange.prompt.rollout, digest(quote.chain), self._key(), quote, parent)

    async def _call(self, agent: Agent) -> Exchange | None:
        """Ask until there is a reply, or there never will be."""
        world, marked = self._world, False
        while True:
            worker = self._cluster.pick_worker()
            connection = self.send(agent.prompt, agent.timeline, worker, marked=marked, pinned=agent.pinned)
            self._plan_trouble(connection)
            patience_s = 40 if world.chance(0.5) else world.random.uniform(2, 8)
            timer = world.loop.call_later(patience_s, connection.leave, "close")
            await connection.over
            timer.cancel()
            if connection.exchange.read:
                return connection.exchange
            if connection.exchange.error in _FINAL_ERRORS:
                return None
            marked = not world.tends("unmarked", 0.4)
            await asyncio.sleep(world.about(0.3 if connection.exchange.error else 0.05))

    def _plan_trouble(self, connection: Connection) -> None:
        world = self._world
        connection.never_reads = world.tends("never_reads", 0.02)
        for how, probability in (("close", 0.1), ("reset", 0.08), ("hidden", 0.1), ("silent", 0.04)):
            if world.tends(how, probability):
                step, delay_s = (
                    world.random.choice(_STEPS),
                    world.about(world.random.choice((0.001, 0.01, 0.2))),
                )
                leave = partial(world.scheduler.after, delay_s, connection.leave, how)
                if step == "sent":
                    leave()
                else:
                    connection.at_step[step] = leave
                return
        connection.at_step["ready"] = partial(self._tire_of_pause, connection)

    def _tire_of_pause(self, connection: Connection) -> None:
        """Leaving while held is the case that matters most, so it gets more than its share."""
        how = self._world.random.choice(("close", "reset", "hidden", "silent"))
        if self._cluster.store.run.pause and self._world.tends(how, 0.4):
            self._world.scheduler.after(
                self._world.about(self._world.shape.generate_s / 2), connection.leave, how
            )

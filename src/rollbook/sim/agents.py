"""Agents: each is a process that follows one branch of a rollout, and retries or gives up as real ones do."""

import asyncio
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from rollbook.sim.cluster import Cluster
from rollbook.sim.connection import Connection
from rollbook.sim.history import NEVER, Exchange, Prompt
from rollbook.sim.loop import Loop
from rollbook.sim.receipts import Outbox
from rollbook.sim.world import World, digest

_STEPS = ("sent", "admitted", "ready", "ready", "released", "released", "written")
_FINAL_ERRORS = ("rollout_ended", "discarded_history", "timeline_ended")


class Agent:
    def __init__(self, world: World, cluster: Cluster, prompt: Prompt, timeline: int) -> None:
        self.prompt = prompt
        self.timeline = timeline
        self.pinned = world.tends("pinned", 0.5)
        self.last_call = prompt.parent
        """The last reply that it has gone on from, or has ended on."""
        self.loop = Loop(world.scheduler)
        """While this is frozen, its kernel still takes replies."""
        self.outbox = Outbox(world, cluster, prompt.rollout, self.loop)


class Fleet:
    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world = world
        self._cluster = cluster
        self.timeline = 1
        self.agents: list[Agent] = []
        self.gone: list[Agent] = []
        """Those that have ended or were lost, until the trainer says so."""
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
        self.intrude(self.first_prompt()._replace(rollout=rollout))

    def intrude(self, prompt: Prompt) -> None:
        """Start an agent that does not simply carry on from its rollout's last one."""
        self._world.history.tangled.add(prompt.rollout)
        self.launch(prompt)

    def launch(self, prompt: Prompt) -> None:
        self.agents.append(agent := Agent(self._world, self._cluster, prompt, self.timeline))
        self._world.spawn(self._live(agent), agent.loop)

    def resume(self, prompt: Prompt) -> None:
        """Start an agent from its snapshot. One with only its disk runs its tool again, to other output."""
        world = self._world
        if prompt.parent and world.tends("old_snapshots", 0.15):
            for _ in range(world.random.randint(1, 3)):
                prompt = world.history.calls[prompt.parent].exchange.prompt if prompt.parent else prompt
            self.intrude(prompt)
        elif world.tends("reruns", 0.7):
            self.launch(self.rerun(prompt))
        else:
            self.launch(prompt)

    def rerun(self, prompt: Prompt) -> Prompt:
        return prompt._replace(digest=digest(prompt.digest, self._name("run").encode()), key=self._key())

    def snapshot(self) -> list[Prompt]:
        return [agent.prompt for agent in self.agents]

    def drop_connections(self, rollouts: list[str] | None = None) -> None:
        """As some platforms do when they take a snapshot. A reply that a kernel has is in the snapshot."""
        for connection in self._connections:
            exchange = connection.exchange
            is_open = not connection.over.done() and exchange.taken_at == NEVER
            if (
                is_open
                and (rollouts is None or exchange.prompt.rollout in rollouts)
                and self._world.tends("drops", 0.8)
            ):
                connection.drop(self._world.random.choice(("close", "reset", "hidden")))

    def freeze(self, rollouts: list[str] | None = None) -> Callable[[], object]:
        """Stop every process, or these rollouts', with the sockets open. Returns how to let them go on."""
        loops = [each.loop for each in self.agents if rollouts is None or each.prompt.rollout in rollouts]
        for loop in loops:
            loop.freeze()

        def thaw() -> None:
            for loop in loops:
                loop.thaw()

        return thaw

    def stop(self, *, spare_pinned: bool = False) -> None:
        """Stop the agents and close their sockets. Those that name their timeline may be left to find out."""
        agents, self.agents = self.agents, []
        for agent in agents:
            if not (spare_pinned and agent.pinned):
                agent.loop.kill()
        for connection in self._connections:
            if not (spare_pinned and connection.pinned) and not connection.exchange.read:
                connection.leave("close")
        self._connections = [each for each in self._connections if spare_pinned and each.pinned]

    def send(
        self,
        prompt: Prompt,
        timeline: int,
        worker: str,
        *,
        marked: bool,
        pinned: bool,
        count: int | None = None,
        loop: Loop | None = None,
    ) -> Connection:
        world, exchanges = self._world, self._world.history.exchanges
        exchanges.append(
            exchange := Exchange(len(exchanges), prompt, timeline, marked, worker, world.now, count)
        )
        world.note("client", "%s is sent to %s, counting %s: %s", exchange, worker, exchange.retry, prompt)
        self._connections.append(
            Connection(world, self._cluster, exchange, loop or world.loop, pinned=pinned)
        )
        return self._connections[-1]

    async def _live(self, agent: Agent) -> None:
        world = self._world
        while True:
            await asyncio.sleep(world.about(world.shape.think_s))
            exchange = await (self._best_of(agent) if world.tends("parallel", 0.15) else self._call(agent))
            agent.last_call = exchange.call if exchange else agent.last_call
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
                self.intrude(twin if world.chance(0.6) else self.rerun(twin))
        agent.outbox.flush()
        self._retire(agent)

    def _retire(self, agent: Agent) -> None:
        agent.loop.kill()
        if agent in self.agents:
            self.agents.remove(agent)
            self.gone.append(agent)
            self.fill()

    def _lose(self, agent: Agent, how: str) -> None:
        """The process goes, with whatever it had not read."""
        for connection in self._connections:
            if connection.process is agent.loop and not connection.over.done():
                connection.leave(how)
        self._retire(agent)

    def next_prompt(self, exchange: Exchange) -> Prompt:
        world, parent = self._world, exchange.call
        quote = world.history.calls[parent].mark
        if world.tends("edits", 0.04):
            world.history.tangled.add(exchange.prompt.rollout)
            edited = replace(quote, chain=digest(quote.chain, b"edited"))
            return Prompt(exchange.prompt.rollout, digest(edited.chain), self._key(), edited)
        if world.tends("rewritten_ids", 0.3):
            quote = replace(quote, ids=b"rewritten")
        return Prompt(exchange.prompt.rollout, digest(quote.chain), self._key(), quote, parent)

    async def _best_of(self, agent: Agent) -> Exchange | None:
        """Equal requests at once, through an SDK. After a blip, each has already had a try refused."""
        world, prompt = self._world, agent.prompt
        tries = int(world.chance(0.3))
        keys = [prompt.key and self._name("k").encode() for _ in range(world.random.randint(2, 3))]
        tasks = [world.spawn(self._ask(agent, prompt._replace(key=key), tries), agent.loop) for key in keys]
        replies: list[Exchange | None] = [await task for task in tasks]
        return world.random.choice(replies)

    async def _call(self, agent: Agent) -> Exchange | None:
        return await self._ask(agent, agent.prompt, None)

    async def _ask(self, agent: Agent, prompt: Prompt, count: int | None) -> Exchange | None:
        """Ask until there is a reply, or there never will be."""
        world = self._world
        while True:
            connection = self.send(
                prompt,
                agent.timeline,
                self._cluster.pick_worker(),
                marked=bool(count),
                pinned=agent.pinned,
                count=count,
                loop=agent.loop,
            )
            connection.exchange.receipts = agent.outbox.take()
            self._plan_trouble(agent, connection)
            patience_s = 40 if world.chance(0.5) else world.random.uniform(2, 8)
            timer = agent.loop.call_later(patience_s, connection.leave, "close")
            await connection.over
            timer.cancel()
            agent.outbox.note(connection.exchange)
            if connection.exchange.read:
                return connection.exchange
            if connection.exchange.final and connection.exchange.error in _FINAL_ERRORS:
                return None
            count = None if world.tends("unmarked", 0.4) else (count or 0) + 1
            await asyncio.sleep(world.about(0.3 if connection.exchange.error else 0.05))

    def _plan_trouble(self, agent: Agent, connection: Connection) -> None:
        world = self._world
        connection.stalls_s = world.random.uniform(0.5, 10) if world.tends("stalls", 0.03) else 0
        if world.tends("held_up", 0.05):  # Its retry may come first.
            connection.hold_up(world.about(world.shape.generate_s / 2 + 0.05))
            connection.leave("hidden")
            return
        troubles: list[tuple[str, float, Callable[[], object]]] = [
            (how, probability, partial(connection.leave, how))
            for how, probability in (("close", 0.1), ("reset", 0.08), ("hidden", 0.1), ("silent", 0.04))
        ]
        troubles.append(("stopped", 0.05, partial(self._suspend, agent)))
        troubles.append(("vanishes", 0.03, partial(self._lose, agent, "silent")))
        for habit, probability, trouble in troubles:
            if world.tends(habit, probability):
                step, delay_s = (
                    world.random.choice(_STEPS),
                    world.about(world.random.choice((0.001, 0.01, 0.2))),
                )
                strike = partial(world.scheduler.after, delay_s, trouble)
                if step == "sent":
                    strike()
                else:
                    connection.at_step[step] = strike
                return
        connection.at_step["ready"] = partial(self._tire_of_pause, connection)

    def _suspend(self, agent: Agent) -> None:
        """Its process is stopped, and later goes on or is killed."""
        world = self._world
        agent.loop.freeze()
        end = agent.loop.thaw if world.chance(0.3) else partial(self._lose, agent, "reset")
        world.scheduler.after(world.about(2 * world.shape.generate_s + 0.1), end)

    def _tire_of_pause(self, connection: Connection) -> None:
        """Leaving while held is the case that matters most, so it gets more than its share."""
        how = self._world.random.choice(("close", "reset", "hidden", "silent"))
        if self._cluster.store.run.attempt and self._world.tends(how, 0.4):
            self._world.scheduler.after(
                self._world.about(self._world.shape.generate_s / 2), connection.leave, how
            )

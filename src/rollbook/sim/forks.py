"""The harness that forks a rollout before a child's agent runs."""

import asyncio

from rollbook.core.commands import ForkState
from rollbook.core.errors import ApiError
from rollbook.protocol.control import forking
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import resolve
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim import engine
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import NEVER, Exchange, Prompt
from rollbook.sim.requests import Requests
from rollbook.sim.sandbox import Agent
from rollbook.sim.world import World, digest


async def fork(world: World, cluster: Cluster, agent: Agent, timeline: int) -> bool:
    """Whether the agent may run. Each child's harness asks for the whole family, and so may a restored one.

    The history has it as a request of each child that makes no call.
    """
    rollout, exchanges = agent.sandbox.rollout, world.history.exchanges
    if not agent.sandbox.task.prefix or (agent.sandbox.used and world.chance(0.6)):
        return True
    await asyncio.sleep(world.about(world.shape.think_s))  # Its snapshot takes a while.
    origin, children = world.history.families[rollout]
    asked: dict[str, Exchange] = {}
    for child in children:
        prompt = Prompt(child, digest(b"fork %d" % len(exchanges)), None)
        asked[child] = Exchange(
            len(exchanges), prompt, timeline, False, "", world.now, pinned=True, starts=True
        )
        exchanges.append(asked[child])

    async def tell(_: Worker, session: Session) -> list[ForkState]:
        if not agent.loop.alive:
            return []
        for each in asked.values():
            each.arrived_at = min(each.arrived_at, world.now)
        await (shards := Shards(session)).require_timeline(timeline)
        return await forking.fork(shards, origin, children, engine.flatten)

    async def ask() -> None:
        try:
            states = await Requests(world, cluster).ask(f"fork {origin} into {children}", tell)
        except ApiError:  # A restore has ended the timeline. Any other error has failed the run.
            states = []
        for each, state in zip(asked.values(), states, strict=False):
            each.fork_answer = state, world.now
            each.started_at = world.now if state == "forked" else NEVER
            world.counts[f"fork.{state}"] += 1
        agent.loop.call_soon(resolve, answered)

    answered: asyncio.Future[None] = agent.loop.create_future()
    world.spawn(ask())
    await answered
    return asked[rollout].started_at < NEVER

"""The harness that gives a rollout its settings."""

import asyncio

from rollbook.core.errors import ApiError
from rollbook.protocol.control import records
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import resolve
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import Exchange, Prompt
from rollbook.sim.models import settings_of
from rollbook.sim.requests import Requests
from rollbook.sim.sandbox import Agent
from rollbook.sim.world import World, digest

_REFUSALS = ("already_started", "rollout_ended", "timeline_ended")


async def start(world: World, cluster: Cluster, agent: Agent, timeline: int) -> None:
    """As its harness does before the agent runs. The history has it as a request that makes no call."""
    rollout, exchanges = agent.sandbox.rollout, world.history.exchanges
    settings = settings_of(rollout)
    if not settings or (agent.sandbox.used and world.chance(0.6)):
        return
    prompt = Prompt(rollout, digest(b"start %d" % len(exchanges)), None)
    asked = Exchange(len(exchanges), prompt, timeline, False, "", world.now, pinned=True, starts=True)
    exchanges.append(asked)

    async def tell(_: Worker, session: Session) -> str:
        if not agent.loop.alive:
            return "given_up"
        asked.arrived_at = min(asked.arrived_at, world.now)
        try:
            await (shards := Shards(session)).require_timeline(timeline)
            await records.start(shards, rollout, settings)
        except ApiError as error:
            if error.code not in _REFUSALS:
                raise
            return error.code
        return "started"

    async def ask() -> None:
        asked.refusal = await Requests(world, cluster).ask(f"start {rollout}", tell)
        world.counts[f"start.{asked.refusal}"] += 1
        if asked.refusal == "started":
            asked.started_at, asked.refusal = world.now, None
        agent.loop.call_soon(resolve, answered)

    answered: asyncio.Future[None] = agent.loop.create_future()
    world.spawn(ask())
    await answered

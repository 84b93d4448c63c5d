"""Sandboxes die one at a time, or only seem to, and the trainer takes their rollouts back."""

import asyncio
from collections.abc import Callable

from rollbook.core.errors import ApiError
from rollbook.protocol.control import rewinding
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.agents import Fleet
from rollbook.sim.history import Pause, Rewind
from rollbook.sim.requests import Requests
from rollbook.sim.sandbox import Sandbox
from rollbook.sim.world import World


async def rewind(
    world: World, requests: Requests, base: Pause, lives: dict[str, int], *, refuses: bool = True
) -> list[Rewind]:
    """Repeats the request until it has an answer. Copies of it may come much later."""
    assert base.committed
    id, timeline, epoch = f"rewind{len(world.history.rewinds)}", requests.timeline, base.committed.epoch
    asked = [Rewind(rollout, timeline, life, base, id, refuses, world.now) for rollout, life in lives.items()]
    world.history.rewinds += asked

    async def obey(worker: Worker, session: Session) -> list[str]:
        await (shards := Shards(session)).require_timeline(timeline)
        outcomes = await rewinding.rewind(worker.process, shards, base.name, epoch, id, lives, refuses)
        for each, outcome in zip(asked, outcomes, strict=True):
            each.answers.append((outcome.state, outcome.life, world.now))
        return [outcome.state for outcome in outcomes]

    try:
        states = await requests.ask(f"rewind {lives} to {base.name} as {id}, refusing: {refuses}", obey)
    except ApiError:  # A restore has ended the timeline. Any other error has failed the run.
        return asked
    for each, state in zip(asked, states, strict=True):
        each.state, each.answered_at = state, world.now
        world.counts[f"rewind.{state}"] += 1
        if each.acted:
            requests.lives[timeline, each.rollout] = each.life + 1
            world.counts["rewind.in_a_roll"] += requests.rolling
    while world.tends("late_rewinds", 0.5):
        requests.send_late(obey, world.about(world.shape.duration_s / 6))
    return asked


class Rewinder:
    def __init__(self, world: World, requests: Requests, fleet: Fleet) -> None:
        self._world = world
        self._requests = requests
        self._fleet = fleet

    async def run(self, busy: Callable[[], bool]) -> None:
        world, fleet = self._world, self._fleet
        while busy():
            await asyncio.sleep(min(world.about(world.shape.duration_s / 14), 5))
            if (epoch := self._choose_checkpoint()) is None:
                continue
            if (base := world.history.pauses[epoch]).rows is None:
                await self._requests.read_checkpoint(base)
            if busy() and fleet.agents and self._requests.timeline:
                running = [agent.sandbox for agent in fleet.agents]
                among = running if world.chance(0.8) else list(fleet.sandboxes.values())
                chosen = world.random.choices(among, k=world.random.randint(1, 3))
                await self._take_back(list(dict.fromkeys(chosen)), epoch)

    def _choose_checkpoint(self) -> int | None:
        """Mostly one that will do."""
        world, history, timeline = self._world, self._world.history, self._requests.timeline
        taken = {epoch: pause for epoch in history.snapshots if (pause := history.pauses[epoch]).committed}
        own = [
            e for e, each in taken.items() if each.timeline == timeline or each is history.bases.get(timeline)
        ]
        among = own[-world.random.choice((1, 1, 3)) :] if world.chance(0.9) else list(taken)
        return world.random.choice(among) if among else None

    async def _take_back(self, lost: list[Sandbox], epoch: int) -> None:
        world, requests, fleet = self._world, self._requests, self._fleet
        base, timeline = world.history.pauses[epoch], requests.timeline
        images = {image.task.rollout: image for image in world.history.snapshots.get(epoch, ())}
        if world.tends("late_rewinds", 0.2):  # By the time that a copy comes, it may name the present life.
            await rewind(world, requests, base, {each.rollout: each.life + 1 for each in lost})
        if requests.timeline != timeline:
            return
        refuses = not world.tends("serves_old_keys", 0.6)
        fleet.rewinding = [each.rollout for each in lost]
        for old in lost:
            if not world.tends("survivors", 0.5):
                fleet.destroy(old)
        lives = {each.rollout: each.life for each in lost}
        asked = await rewind(world, requests, base, lives, refuses=refuses)
        fleet.rewinding = []
        for old, each in zip(lost, asked, strict=True):
            if each.acted and fleet.timeline == timeline:
                image = images.get(old.rollout) if each.state == "rewound" else None
                fleet.replace(old, image, from_scratch=each.state == "restarted", keeps_key=not refuses)
        if requests.timeline == timeline:
            fleet.fill()

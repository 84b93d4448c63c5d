"""A trainer that ends a pause for each rollout as its snapshot ends, or goes on before the decision."""

import asyncio

from rollbook.core.cluster.run import Checkpoint
from rollbook.sim.agents import Fleet
from rollbook.sim.history import NEVER, Image
from rollbook.sim.requests import Requests
from rollbook.sim.world import World


async def snapshot_each(
    world: World, requests: Requests, fleet: Fleet, prepared: Checkpoint
) -> list[Image] | None:
    """The snapshots, or None if the pause ended first. Each is taken once its rollout is quiet."""
    pause, admit = world.history.pauses[prepared.epoch], world.chance(0.7)
    left, taken = [image.task.rollout for image in fleet.snapshot()], list[Image]()
    world.random.shuffle(left)
    while left or NEVER in pause.quiet_at.values():
        quiet = [rollout for rollout in left if pause.quiet_at.get(rollout, 0) < NEVER]
        batch = quiet[: world.random.randint(1, 1 + len(quiet))]
        left = [rollout for rollout in left if rollout not in batch]
        taken += (image for image in fleet.snapshot() if image.task.rollout in batch)
        fleet.drop_connections(batch)
        await asyncio.sleep(min(world.about(world.shape.generate_s / 4), 1) if batch else 0.1)
        batch = [rollout for rollout in batch if world.chance(0.9)]  # The others wait for the commit.
        if not await requests.reopen(prepared.name, prepared.epoch, batch, admit=admit):
            return None
        world.counts["pause.reopened_early"] += len(batch)
    world.counts["pause.named"] += len(pause.quiet_at)
    return taken


async def commit_and_go_on(
    world: World, requests: Requests, prepared: Checkpoint, without: list[str]
) -> Checkpoint:
    """The next step's weights are set while the commit may still be waiting for a client."""
    name, epoch = prepared.name, prepared.epoch
    await requests.set_weights(version := f"in {epoch}")
    found = await requests.commit(name, epoch, without, wait=False)
    if found.is_open:
        await requests.set_weights(f"after {epoch}")
        world.counts["pause.outrun"] += world.history.pauses[epoch].ended_at == NEVER
        await asyncio.sleep(min(world.about(world.shape.generate_s / 2), 5))
        found = await requests.commit(name, epoch, without)
    if (found.state, found.epoch) == ("committed", epoch) and found.weight_version != version:
        world.fail("exact", f"{name} has the weights {found.weight_version!r}, and not {version!r}.")
    return found

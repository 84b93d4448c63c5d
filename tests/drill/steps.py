"""Steps of a drill that wait for what they are meant to provoke, so that a slow machine provokes as much."""

import asyncio

from tests.support.waiting import PATIENCE_S

LEAST_PACE = 0.5
"""Of the replies that a profile allows. The rest is for agents that give up, and for the cluster."""


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not await condition():
            await asyncio.sleep(0.05)


async def play(trainer, seconds):
    """For that long, and on until the agents have had the replies that so long usually brings."""
    profile = trainer.settings.profile
    goal = await trainer.fleet.replies() + LEAST_PACE * seconds * profile.rollouts / profile.cycle_s

    async def enough():
        return await trainer.fleet.replies() >= goal

    await trainer.play(seconds)
    await until(enough)


async def fates(trainer, rollouts):
    """Of some calls, each given with its rollout."""
    rows = [row for rollout in rollouts.values() async for row in trainer.book.calls(rollout)]
    return {row.id: row.fate for row in rows if row.id in rollouts}


async def leave_read_replies_unconfirmed(trainer, count):
    """Freezes agents that have just read a reply and reset its connection. Returns the calls' rollouts.

    Four times in five, the kernel acknowledges the reply first. That agent goes on, and another is frozen.
    """
    abandoned, delivered = {}, []

    async def enough():
        frozen = await trainer.fleet.freeze_after_a_reset(but_for=delivered)
        found = await fates(trainer, {call: frozen[call] for call in frozen.keys() - abandoned.keys()})
        abandoned.update({call: frozen[call] for call, fate in found.items() if fate == "abandoned"})
        delivered[:] = [call for call, fate in found.items() if fate == "delivered"]
        return len(abandoned) >= count

    await until(enough)
    return abandoned


async def play_until_delivered(trainer, rollouts):
    async def delivered():
        return await fates(trainer, rollouts) == dict.fromkeys(rollouts, "delivered")

    await trainer.fleet.start()
    await until(delivered)

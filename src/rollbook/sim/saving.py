"""A generation that saves its tokens as it goes, and goes on from those that it is given."""

import asyncio

from rollbook.core.worker.drawing import Drawing
from rollbook.sim.history import Exchange, Tokens
from rollbook.sim.world import World

_MOST_SAVES = 4


async def generate(world: World, exchange: Exchange, drawing: Drawing, seconds: float) -> None:
    """It takes longer, so that faults and checkpoints meet it."""
    assert drawing.saves
    exchange.went_on_from = ()
    if drawing.inherits:
        _go_on_from(world, exchange, await drawing.saves.take_up())
        drawing.inherits = not exchange.tokens
    draw, wanted = 0, True
    for _ in range(world.random.randrange(_MOST_SAVES + 1)):
        await asyncio.sleep(seconds / 2)
        if exchange.tokens and world.chance(0.08):
            world.counts["saving.started_again"] += 1
            exchange.tokens, wanted = [], True
        if wanted:
            if not exchange.tokens:
                draw = drawing.saved_draws = drawing.saved_draws + 1
            wanted = await _save(world, exchange, drawing, draw)
    await asyncio.sleep(seconds / 2)


async def _save(world: World, exchange: Exchange, drawing: Drawing, draw: int) -> bool:
    assert drawing.saves
    before, version = exchange.tokens, len(world.history.pauses)
    data = b"%b %d %d under %d" % (exchange.call.encode(), draw, len(before), version)
    tokens = world.history.tokens[data] = Tokens(exchange.call, tuple(before), world.now)
    exchange.tokens = [*before, data]
    if saved := await drawing.saves.save(draw, len(before), data):
        tokens.saved_at = world.now
    world.counts["saving.saved" if saved else "saving.refused"] += 1
    return saved


def _go_on_from(world: World, exchange: Exchange, chunks: list[bytes]) -> None:
    """Each has its weight version in it, so it must come back as it was, after the ones that it followed."""
    for at, data in enumerate(chunks):
        tokens = world.history.tokens.get(data)
        if not tokens or tokens.after != tuple(chunks[:at]):
            world.fail("saving", f"{exchange} was given {chunks}, which no generation made.")
    exchange.tokens, exchange.went_on_from = chunks, tuple(chunks)

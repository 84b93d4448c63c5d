"""The scenarios of rolling checkpoints."""

import asyncio

from msgspec.structs import replace

from rollbook.drill.faults import after, kill_host, kill_worker, revive_host
from rollbook.drill.matrix import harms, probes
from rollbook.drill.scenarios import AWKWARD, RECOVERY_LIMIT_S, scenario, steady
from rollbook.drill.settings import Rolling
from rollbook.drill.trainer import Action, Trainer

ROLLING = replace(AWKWARD, rolling=Rolling(over_s=8, failing=0.04, dropping=0.3, running=0.3))
SAFE_POINTS = replace(
    ROLLING,
    rolling=Rolling(
        over_s=8, failing=0.04, slow=0.05, slow_s=35, dropping=0.3, running=0.3, wait_s=10, hold_limit_s=50
    ),
)
ABANDONED_LIMIT_S = 40
"""Of a roll whose trainer is lost. It is long enough for the holds to lapse first."""


@scenario("rolling", ROLLING)
async def rolling(trainer: Trainer) -> None:
    """Rolling checkpoints and a restore. Snapshots fail, drop connections, or leave their agents running."""
    await steady(trainer)


@scenario("rolling-faults", ROLLING)
async def rolling_faults(trainer: Trainer) -> None:
    """A worker, a keeper, a host and the trainer are each lost in a roll. Those that commit are restored."""
    for harm in (kill_worker, _kill_keeper, _lose_host):
        await trainer.play()
        roll = await trainer.try_checkpoint(expect="any", prepared=_sometime(trainer, harm))
        await probes.until_whole(trainer)
        name = roll.name if roll.state == "committed" else await trainer.checkpoint(within_s=RECOVERY_LIMIT_S)
        await trainer.play(2)
        await trainer.restore(name)
    await trainer.play()
    await trainer.try_roll(expect="refused", limit_s=ABANDONED_LIMIT_S, lost_after_s=trainer.settings.hold_s)
    await trainer.play()
    await trainer.checkpoint()
    await trainer.play()


@scenario("safe-points", SAFE_POINTS)
async def safe_points(trainer: Trainer) -> None:
    """As `rolling-faults`, with each snapshot taken while its agent waits for the model. Some take 35 s."""
    await rolling_faults(trainer)


def _sometime(trainer: Trainer, harm: Action) -> Action:
    assert trainer.settings.rolling
    return after(trainer.settings.rolling.over_s * trainer.rng.uniform(0.2, 0.8), harm)


async def _kill_keeper(trainer: Trainer) -> None:
    blow = await harms.keeper(harms.kill, trainer, trainer.rng.choice(trainer.cluster.hosts))
    await blow.strike(trainer)


async def _lose_host(trainer: Trainer) -> None:
    host = await kill_host(trainer)
    await asyncio.sleep(trainer.settings.play_s)
    await revive_host(trainer, host)

"""A run with a judge, budgets and validation rollouts."""

from msgspec.structs import replace

from rollbook.drill.faults import after, kill_worker
from rollbook.drill.moves import move, saved_checkpoint
from rollbook.drill.rolling import ROLLING
from rollbook.drill.scenarios import AWKWARD, RECOVERY_LIMIT_S, scenario, steady
from rollbook.drill.trainer import Trainer

_PROFILE = replace(AWKWARD.profile, judged=0.25, started=0.5)


@scenario("models", replace(AWKWARD, profile=_PROFILE))
async def models(trainer: Trainer) -> None:
    """A judge, budgets and validation rollouts, through a lost worker, a restore and a move by archive."""
    await trainer.play()
    await saved_checkpoint(trainer)
    await trainer.play()
    await trainer.try_checkpoint(expect="refused", hold_s=8, prepared=after(1, kill_worker))
    await trainer.restore(trainer.committed[-1].name)
    await trainer.play()
    await saved_checkpoint(trainer, within_s=RECOVERY_LIMIT_S)
    await move(trainer)
    await trainer.play()
    await trainer.checkpoint()


@scenario("models-rolling", replace(ROLLING, profile=_PROFILE))
async def models_rolling(trainer: Trainer) -> None:
    """The same traffic, through rolling checkpoints and a restore."""
    await steady(trainer)

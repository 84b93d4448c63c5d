"""Clients that vanish, never read or leave at the last moment, and clients behind a proxy."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from rollbook.client import Checkpoint
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import after, kill_worker
from rollbook.drill.record import Way
from rollbook.drill.scenarios import RECOVERY_LIMIT_S, SMALL, scenario, steady
from rollbook.drill.settings import Proxy, Settings
from rollbook.drill.traffic.profile import awkward
from rollbook.drill.trainer import Action, Trainer

PROBED_S = 2.5
"""By then a worker's kernel has probed a client that vanished, and had no answer."""
_CALM = replace(SMALL, checkpoints=4, play_s=3, leave=0)


def _leave(share: float, within_s: float, ways: Sequence[Way]) -> Action:
    return lambda trainer: trainer.fleet.leave(share, within_s, ways)


@scenario("vanish-early", _CALM)
async def vanish_early(trainer: Trainer) -> None:
    """Held clients vanish with no FIN, seconds before the reopening. No checkpoint may be refused for it."""
    for _ in range(trainer.settings.checkpoints):
        await trainer.play()
        await trainer.try_checkpoint(hold_s=1 + PROBED_S + 1, prepared=after(1, _leave(0.5, 0, ["silent"])))
    await trainer.play()


@scenario("vanish-late", _CALM)
async def vanish_late(trainer: Trainer) -> None:
    """Held clients vanish too late for a probe to show it. They are left out, and refuse nothing."""
    for _ in range(trainer.settings.checkpoints):
        await trainer.play()
        pause = await trainer.try_checkpoint(prepared=after(2, _leave(0.5, 0, ["silent"])))
    await trainer.play()
    await trainer.restore(pause.name)
    await trainer.play()


@scenario("vanish-before", replace(_CALM, profile=replace(SMALL.profile, notice_s=20)))
async def vanish_before(trainer: Trainer) -> None:
    """Clients vanish just before the close, as their replies are sent. Those calls are unconfirmed."""
    for _ in range(trainer.settings.checkpoints):
        await trainer.play()
        await trainer.fleet.leave(0.3, 0, ["silent"])
        await asyncio.sleep(0.5)
        name = await trainer.checkpoint()
    await trainer.restore(name)
    await trainer.play()
    await trainer.checkpoint()
    if not any(pause.counts["unconfirmed"] for pause in trainer.committed):
        raise DrillError("No reply was sent to a client that had vanished, so nothing was tested.")


_DEAF = replace(SMALL.profile, leave=0.15, deaf_s=8, ways=("deaf", "close"))


@scenario("never-read", replace(SMALL, profile=_DEAF, checkpoints=4, play_s=3))
async def never_read(trainer: Trainer) -> None:
    """Clients stay connected and never read. Their kernels take these small replies whole."""
    await steady(trainer)


_VERBOSE = replace(_DEAF, rollouts=100, leave=0.04, turns=5, reply_tokens=3000, narrow=True)


@scenario("never-read-large", replace(SMALL, profile=_VERBOSE, checkpoints=4, play_s=3))
async def never_read_large(trainer: Trainer) -> None:
    """The same with replies that get stuck half sent, before the close and at the reopening."""
    await steady(trainer)


_STUCK = awkward(replace(_VERBOSE, leave=0.3, ways=("deaf",) * 6))


@scenario("kept-doubts", replace(SMALL, profile=_STUCK, on_doubt="keep", checkpoints=3))
async def kept_doubts(trainer: Trainer) -> None:
    """Workers are killed with replies half sent. The trainer commits those doubts as unconfirmed calls."""
    for _ in range(trainer.settings.checkpoints):
        await trainer.play()
        await trainer.fleet.freeze(0.7)  # Or their retries would settle the doubts before the commit.
        await kill_worker(trainer)
        await trainer.play(PROBED_S + 1)
        name = await trainer.checkpoint(within_s=RECOVERY_LIMIT_S)
        await trainer.play()
        await trainer.restore(name)
    await trainer.play()
    if not any(pause.doubted for pause in trainer.committed):
        raise DrillError("No worker was killed with a call in doubt, so nothing was tested.")


@scenario("leave-at-release", replace(_CALM, checkpoints=16, play_s=1.5, hold_s=1.5))
async def leave_at_release(trainer: Trainer) -> None:
    """Nearly every held client closes or resets during the few milliseconds in which replies are released."""
    span_s = 0.03

    async def decide(name: str, epoch: int) -> Checkpoint:
        nonlocal span_s
        began = asyncio.get_running_loop().time()
        await trainer.fleet.leave(0.9, span_s, ["close", "reset", "timeout"])
        committed = await trainer.book.commit(name, epoch=epoch)
        span_s = asyncio.get_running_loop().time() - began  # The next release will take about as long.
        return committed

    for _ in range(trainer.settings.checkpoints):
        await trainer.play()
        await trainer.try_checkpoint(decide=decide)
    await trainer.play()


def _behind(proxy: Proxy) -> Settings:
    return replace(SMALL, proxy=proxy, checkpoints=3, play_s=3, hold_s=4, leave=0.4)


@scenario("nginx", _behind(Proxy("nginx")))
@scenario("haproxy", _behind(Proxy("haproxy")))
async def behind_a_proxy(trainer: Trainer) -> None:
    """The example configuration is in front, while clients quit or vanish, and a worker is killed."""
    await steady(trainer)
    await trainer.try_checkpoint(hold_s=7, prepared=after(1, _leave(0.3, 0, ["silent"])))
    await trainer.play()
    await kill_worker(trainer)
    await trainer.play()
    await trainer.checkpoint(within_s=RECOVERY_LIMIT_S)
    await trainer.play()


@scenario("nginx-hiding", _behind(Proxy("nginx", hides=True)))
@scenario("haproxy-hiding", _behind(Proxy("haproxy", hides=True)))
async def behind_a_hiding_proxy(trainer: Trainer) -> None:
    """The proxy hides disconnects. A retry or a cancel must still keep the call out."""
    await steady(trainer)

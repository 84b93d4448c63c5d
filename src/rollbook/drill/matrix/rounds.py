"""One round: strike at a phase, commit a checkpoint in spite of the fault, mend it, and wait until whole."""

import asyncio
import re
import time
from typing import Literal

from rollbook.drill.cluster import Host
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import after
from rollbook.drill.matrix import probes
from rollbook.drill.matrix.harms import Harm
from rollbook.drill.record import Pause, Strike
from rollbook.drill.settings import PHASES, Phase
from rollbook.drill.trainer import Action, Trainer

PAUSE_LIMIT_S = 10.0
DRAIN_S = 0.6
QUIET_S = 4.0
"""How long calls flow after a strike with the gate open, so that no pause is part of the wait measured."""
_NAMES_SOMETHING = re.compile(r"\bh\d+/w\d+|rollout \S+|[Ss]hard \d+")


async def play_rounds(harm: Harm, trainer: Trainer) -> None:
    """One round for each phase. The victims take turns, so each repaired host is soon relied on."""
    await trainer.play()
    await trainer.checkpoint()
    hosts = trainer.rng.sample(trainer.cluster.hosts, len(trainer.cluster.hosts))
    for number, phase in enumerate(trainer.settings.phases):
        await play_round(harm, trainer, hosts[number % len(hosts)], phase, QUIET_S * (phase == "open"))
    await trainer.play()
    await trainer.checkpoint(within_s=probes.PATIENCE_S)
    await trainer.play(1)


async def play_round(harm: Harm, trainer: Trainer, host: Host, phase: Phase, quiet_s: float) -> None:
    await trainer.play()
    blow = await harm(trainer, host)
    strike = Strike(phase, list(blow.victims), quiet_s)

    async def timed(trainer: Trainer) -> None:
        strike.at = time.time()
        await blow.strike(trainer)

    await _at(trainer, phase, timed, dooms=bool(blow.victims))
    await (trainer.play(quiet_s) if quiet_s else trainer.fleet.start())
    pause = await _commit_again(trainer)
    if not quiet_s:
        strike.committed_after_s = pause.ended - strike.at - trainer.settings.hold_s
    await trainer.play(trainer.rng.randint(1, 4))
    await _at(trainer, trainer.rng.choice(PHASES) if blow.wakes else "open", blow.mend, dooms=False)
    await trainer.play(0.5)
    await probes.until_whole(trainer)
    strike.until = time.time()
    trainer.writer.write(strike)


async def _at(trainer: Trainer, phase: Phase, action: Action, *, dooms: bool) -> None:
    rng, last = trainer.rng, trainer.committed[-1]
    # Each phase's rounds of messages take about as long as the last commit's did.
    amid = after(rng.uniform(0, min(0.2, last.ended - (last.released or last.ended))), action)
    if phase == "open":
        await action(trainer)
    elif phase == "restoring":
        await trainer.restore(last.name, restoring=amid)
    elif phase == "preparing":
        sometime = rng.choice((amid, after(rng.uniform(0, DRAIN_S), action)))
        pause = await trainer.try_checkpoint(
            expect="any", limit_s=PAUSE_LIMIT_S, drain_s=DRAIN_S, preparing=sometime
        )
        check_refusal(pause)
    elif phase == "committing":
        check_refusal(await trainer.try_checkpoint(expect="any", limit_s=PAUSE_LIMIT_S, committing=amid))
    else:
        sometime = after(rng.uniform(0, trainer.settings.hold_s), action)
        expect: Literal["refused", "any"] = "refused" if dooms else "any"
        check_refusal(await trainer.try_checkpoint(expect=expect, limit_s=PAUSE_LIMIT_S, prepared=sometime))


async def _commit_again(trainer: Trainer) -> Pause:
    deadline = time.monotonic() + probes.PATIENCE_S
    while (pause := await trainer.try_checkpoint(expect="any")).state != "committed":
        check_refusal(pause)
        if time.monotonic() > deadline:
            raise DrillError(f"No checkpoint committed for {probes.PATIENCE_S:g} s: {pause.detail}")
        await asyncio.sleep(0.25)
    return pause


def check_refusal(pause: Pause) -> None:
    """It must say whom it concerns, and then in a sentence of its own what to do."""
    what, _, advice = (pause.detail or "").partition(". ")
    if pause.state == "refused" and not (advice and _NAMES_SOMETHING.search(what)):
        raise DrillError(f"The refusal of {pause.name} lacks a name or advice: {pause.detail}")

"""The scenarios in which most replies last through several saves of their tokens."""

import asyncio

from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from rollbook.client.cluster import Cluster
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import kill_host, revive_host
from rollbook.drill.moves import move, saved_checkpoint
from rollbook.drill.rolling import ROLLING, rolling_faults
from rollbook.drill.scenarios import AWKWARD, RECOVERY_LIMIT_S, scenario
from rollbook.drill.trainer import Trainer

_PROFILE = replace(AWKWARD.profile, rollouts=100, latency_s=2, greedy=True)


@scenario("long-replies", replace(AWKWARD, profile=_PROFILE, save_every_s=1))
async def long_replies(trainer: Trainer) -> None:
    """Replies go on from their saved tokens after a lost host, a restore, and a move to a new cluster."""
    await trainer.play()
    host = await kill_host(trainer)
    await trainer.play()
    await asyncio.gather(trainer.play(), revive_host(trainer, host))
    await saved_checkpoint(trainer, within_s=RECOVERY_LIMIT_S)
    await trainer.restore(trainer.committed[-1].name)
    await trainer.play()
    await saved_checkpoint(trainer)
    await move(trainer)
    await trainer.play()
    await _require_takeovers(trainer)
    await trainer.checkpoint()


@scenario("rolling-long-replies", replace(ROLLING, profile=_PROFILE, save_every_s=1))
async def rolling_long_replies(trainer: Trainer) -> None:
    """As `rolling-faults`, with replies that go on from their saved tokens."""
    await rolling_faults(trainer)
    await _require_takeovers(trainer)


async def _require_takeovers(trainer: Trainer) -> None:
    """The usual checks would pass just as well if every reply were drawn afresh."""
    count, found = 0.0, Cluster.from_dir(trainer.cluster.directory)
    async with trainer.cluster.session(headers={"Authorization": f"Bearer {found.token}"}) as session:
        for worker in found.urls:
            async with session.get(f"{worker}/metrics") as answer:
                for family in text_string_to_metric_families(await answer.text()):
                    saves = (each for each in family.samples if each.name == "rollbook_token_saves_total")
                    count += sum(each.value for each in saves if each.labels["outcome"] == "taken_over")
    trainer.say(f"The present workers have gone on from saved tokens {count:.0f} times")
    if not count:
        raise DrillError("No call went on from saved tokens.")

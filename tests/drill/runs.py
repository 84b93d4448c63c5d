"""Small drills, and a kept record of each.

What a run provokes is a matter of chance, so tests that doctor a record take the kept one.
`python -m tests.drill.runs NAME` replaces it. Keep a new one only if it has all that those tests doctor.
"""

import asyncio
import sys
import tarfile
import tempfile
from pathlib import Path

from msgspec.structs import replace

from rollbook.drill import runner
from rollbook.drill.deleting import delete_ended, keep_last, while_deleting
from rollbook.drill.faults import after, kill_worker
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Rolling, Settings
from rollbook.drill.traffic.profile import Profile
from tests.drill.steps import play

KEPT = Path(__file__).with_name("records")
TINY = Profile(
    rollouts=40,
    first_kb=1,
    last_kb=4,
    reply_tokens=20,
    latency_s=0.15,
    think_s=0.15,
    resample=0.05,
    leave=0.05,
    token_sample=1,
)


async def a_little_of_everything(trainer):
    await play(trainer, 2)
    name = await trainer.checkpoint()
    await play(trainer, 2)
    await trainer.restore(name)
    await play(trainer, 2)
    await trainer.try_checkpoint(expect="refused", prepared=after(0.2, kill_worker))
    await play(trainer, 1)


async def roll_and_restore(trainer):
    await play(trainer, 1)
    name = await trainer.checkpoint()
    await play(trainer, 1)
    await trainer.restore(name)
    await play(trainer, 2)


async def delete_and_restore(trainer):
    await play(trainer, 1)
    await trainer.checkpoint()
    await play(trainer, 2)
    await delete_ended(trainer)
    await play(trainer, 2)
    pause = await trainer.try_checkpoint(prepared=delete_ended)
    await keep_last(trainer, 1)
    await trainer.restore(pause.name)
    await while_deleting(trainer, play(trainer, 2))


ANYWHERE = Rolling(over_s=3, failing=0.15, dropping=0.2, running=0.3)
IN_CALLS = Rolling(over_s=2, dropping=0.2, running=0.3, wait_s=3, hold_limit_s=60)
RUNS = {
    "everything": (a_little_of_everything, Settings(TINY, workers=1, processes=2, hold_s=4)),
    "roll": (
        roll_and_restore,
        Settings(replace(TINY, turns=100), workers=1, processes=2, hold_s=1.5, rolling=ANYWHERE),
    ),
    "safe-points": (
        roll_and_restore,
        Settings(replace(TINY, turns=100), workers=1, processes=1, hold_s=0.5, rolling=IN_CALLS),
    ),
    "models": (
        roll_and_restore,
        Settings(replace(TINY, judged=0.25, started=0.7), workers=1, processes=1, hold_s=0.5),
    ),
    "deletions": (delete_and_restore, Settings(replace(TINY, turns=3), workers=1, processes=1, hold_s=1.5)),
}


def run(name, directory):
    asyncio.run(runner.run(Scenario("test", *RUNS[name]), directory, print))


def keep(name):
    with tempfile.TemporaryDirectory() as directory:
        run(name, Path(directory))
        with tarfile.open(KEPT / f"{name}.tar.xz", "w:xz") as packed:
            for path in sorted(Path(directory).glob("*.jsonl")):
                packed.add(path, path.name)


if __name__ == "__main__":
    keep(sys.argv[1])

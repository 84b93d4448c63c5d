import asyncio
import fcntl
import os

import pytest

from rollbook.drill import runner
from rollbook.drill.faults import after, kill_worker
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.profile import Profile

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
    await trainer.play(2)
    name = await trainer.checkpoint()
    await trainer.play(2)
    await trainer.restore(name)
    await trainer.play(2)
    await trainer.try_checkpoint(expect="refused", prepared=after(0.2, kill_worker))
    await trainer.play(1)


@pytest.fixture
def tiny():
    return Settings(TINY, workers=1, processes=1, hold_s=1.5)


@pytest.fixture(scope="session")
def real_run(tmp_path_factory):
    """The directory of one real drill, shared by all of pytest-xdist's processes."""
    base = tmp_path_factory.getbasetemp()
    shared = base.parent if "PYTEST_XDIST_WORKER" in os.environ else base
    with open(shared / "drill.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        directory = shared / "drill"
        if not directory.exists():
            directory.mkdir()
            settings = Settings(TINY, workers=1, processes=2, hold_s=4)
            asyncio.run(runner.run(Scenario("test", a_little_of_everything, settings), directory, print))
    return directory

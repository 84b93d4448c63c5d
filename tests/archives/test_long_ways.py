"""A way keeps 32 legs, and only an archive or a kept checkpoint fills in the rest."""

import pytest

from rollbook.core.cluster import retention


@pytest.mark.parametrize(
    "restarts",
    [
        20,
        pytest.param(
            40, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="A way keeps 32 legs.")
        ),
    ],
)
async def test_a_checkpoint_stays_the_restore_point_through_restarts_that_kept_none(world, restarts):
    await (job := world.outsider()).commit("step-1")
    for number in range(restarts):
        job.restart()
        await job.commit(f"debug-{number}")
        if number:
            await job.delete(f"debug-{number - 1}")
    spared = retention.restore_point(job.view.run, await job.view.checkpoints(), "step-")
    assert spared and spared.name == "step-1"
    assert await job.resume(prefix="step-") == "step-1"

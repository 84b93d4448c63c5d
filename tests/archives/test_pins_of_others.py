"""A pin reaches only the checkpoints that its trainer could know of."""

import pytest

from rollbook.archive import markers, pins
from rollbook.core.cluster import retention
from tests.archives.support import job_with


async def test_a_replaced_jobs_slow_pin_releases_nothing_of_the_next_timeline(world, monkeypatch):
    job, let_go = await job_with(world, "step-1"), pins.let_go

    async def slow(*arguments, **options):
        monkeypatch.setattr(pins, "let_go", let_go)
        await job.restore("step-1")
        assert await job.take("step-2")
        await let_go(*arguments, **options)

    monkeypatch.setattr(pins, "let_go", slow)
    await job.pin("step-", ["step-1"])
    assert (await markers.read(world.archive)).pins.is_pinned(job.view.kept["step-2"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A load takes every pin of its archive for good"
)
async def test_a_load_that_is_deleted_again_leaves_none_of_the_other_runs_pins(world):
    await (await job_with(world, "step-1", "final")).pin("step-")
    await (job := await world.job(world.new_archive())).load("final", world.location)
    await job.delete("final")
    assert not retention.is_pinned(job.view.run, "step-7")

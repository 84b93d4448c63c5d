"""What a cluster's own retention must keep, since a new cluster would resume it from the archive."""

import pytest

from rollbook.archive import upkeep
from rollbook.archive.files import manifest_file
from rollbook.archive.newest import find_needed
from rollbook.archive.parts import FindNeeded

PREFIXES = "", "step-", "debug-"


async def needed(job, *prefixes):
    return (await find_needed(FindNeeded(job.archive, (), prefixes), job.view)).needed


async def job_after(world, steps):
    await (job := await world.job()).resume(prefix="step-")
    for verb, name in map(str.split, steps.split(", ")):
        await (upkeep.prune(world.archive, None, [name]) if verb == "drop" else getattr(job, verb)(name))
    return job


@pytest.mark.parametrize(
    ("steps", "points"),
    [
        ("take step-1, take step-2", {"step-2"}),
        ("take step-1, take debug-1, take debug-2", {"step-1", "debug-2"}),
        ("take debug-1, take step-1, commit step-2", {"debug-1", "step-1"}),
        ("take step-1, take step-2, restore step-1", {"step-1"}),
        ("take step-1, take step-2, restore step-1, take debug-1", {"step-1", "debug-1"}),
        ("take step-1, take step-2, take debug-1, drop step-2", {"step-1", "debug-1"}),
    ],
)
async def test_it_is_just_what_a_new_cluster_would_resume_with_each_prefix(world, steps, points):
    job = await job_after(world, steps)
    assert {await world.next_would_take(prefix) for prefix in PREFIXES} - {None} == points
    assert (await needed(job, "debug-")).points == points


async def test_the_prefix_of_the_jobs_resume_counts_though_the_request_names_none(world):
    job = await job_after(world, "take step-1, take debug-1, commit debug-2")
    found = await needed(job)
    assert found.points == found.arrived == {"step-1", "debug-1"}


async def test_a_damaged_checkpoint_is_needed_and_so_is_the_one_before_it(world):
    job = await job_after(world, "take step-1, take step-2, take step-3")
    await world.archive.store.write(manifest_file("step-3"), b"damaged")
    assert (await needed(job)).points == {"step-2", "step-3"}

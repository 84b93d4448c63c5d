"""What release 0.4.0 wrote keeps its meaning: where a run stands, its pins, and a job's folders."""

import json
import tarfile
from functools import partial

import pytest

from rollbook import NotSaved, Rollbook, Runner
from rollbook.archive import upkeep
from rollbook.archive.files import Archive
from tests.archives.release_0_4 import STORED
from tests.archives.support import checkpoint, rollbook
from tests.support.cluster import running_cluster
from tests.trainers.agents import Chatter, run, saved

new_cluster = partial(running_cluster, hosts=1, workers=1)


@pytest.fixture
def old(tmp_path):
    with tarfile.open(STORED) as tar:
        tar.extractall(tmp_path, filter="data")
    for name in "first", "second":
        settings = (tmp_path / f"{name}.settings").read_text().replace("$folder", str(tmp_path))
        (tmp_path / name / "rollbook.toml").write_text(settings)
    return tmp_path


@pytest.mark.parametrize("goes_on", [False, True])
async def test_a_run_falls_back_through_what_it_had_come_through_and_keeps_its_pins(old, world, goes_on):
    archive = Archive(location := str(old / "archive"))
    if goes_on:
        job = await world.job(location)
        assert await job.resume(prefix="step-") == "step-4" and job.view.run.pinned == ("best-",)
        await job.take("step-5")
    pruned = await upkeep.prune(archive, 1, (), dry_run=True)
    assert set(pruned.dropped) == {"step-2", "step-bad", "step-3", *["step-4", "debug"] * goes_on}
    for expected in *["step-5"] * goes_on, "step-4", "step-3", "step-2":
        assert await world.next_would_take("step-", location) == expected
        await upkeep.prune(archive, None, [expected])
    assert await world.next_would_take("step-", location) is None


@pytest.mark.parametrize("base", ["step-2", "debug"])
async def test_an_evaluation_takes_no_trainer_s_archive(old, world, base):
    await (evaluation := world.outsider()).load(base, location := str(old / "archive"))
    await evaluation.restore(base)
    assert not await evaluation.take("result", location)
    assert await world.next_would_take("", location) == "debug"


def test_the_cluster_that_had_the_run_keeps_it_and_the_one_that_it_replaced_stays_behind(old, upstream):
    with new_cluster(old / "first", upstreams=[upstream.url]) as cluster:
        with pytest.raises(NotSaved, match="no resume will take it"):
            checkpoint(book := Rollbook.from_dir(cluster.dir), "step-late", wait_saved=True)
        with new_cluster(old / "second", upstreams=[upstream.url]) as second:
            checkpoint(Rollbook.from_dir(second.dir), "step-5", wait_saved=True)
        assert book.resume(prefix="step-").checkpoint.name == "step-5"
    rollbook("archive", "verify", old / "archive")


def test_a_job_s_folders_resume_and_their_checkpoints_outlast_its_saves_and_a_count(old):
    job, rollouts = old / "job", json.loads((old / "rollouts.json").read_text())
    named = {saved(job / step)["checkpoint"] for step in "12"}
    options = ["--archive", old / "job-archive", "--keep-checkpoints", 1]
    with new_cluster(old / "next", options=options) as cluster:
        with Runner(cluster.dir, Chatter(), job) as runner:
            assert runner.restore(job / "3", 3) == rollouts.keys()
            assert run(runner, "live").rollout == rollouts["live"]
            runner.save(job / "4", 4)
        rollbook("archive", "prune", old / "job-archive", "--keep", 1)
        assert named < {file.stem for file in (old / "job-archive").glob("checkpoints/*.manifest")}
        with Runner(cluster.dir, Chatter(), job) as runner:
            assert runner.restore(job / "1", 1) == {"live", "task-1"}

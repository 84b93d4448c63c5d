"""What a job has made outlasts another job on its cluster, and a prune of its archive."""

import shutil
from contextlib import suppress
from functools import partial

from rollbook import RequestRejected, Rollbook, Runner
from rollbook.core.limits import RETIRED_RANGES
from tests.archives.support import rollbook
from tests.support.cluster import running_cluster
from tests.support.waiting import until
from tests.trainers.agents import Chatter, run, saved


def test_a_second_jobs_resume_leaves_the_first_ones_live_run(tmp_path):
    one, other = tmp_path / "one", tmp_path / "other"
    with running_cluster(tmp_path / "run", hosts=1, workers=1) as cluster:
        with Runner(cluster.dir, Chatter(), other) as earlier:
            earlier.save(other / "1", 1)
        with Runner(cluster.dir, Chatter(), one) as first:
            rollout = run(first, "a").rollout
            with Runner(cluster.dir, Chatter(), other) as second, suppress(RequestRejected):
                second.restore(other / "1", 1)
            assert rollout in {row.rollout for row in Rollbook.from_dir(cluster.dir).calls()}


def test_a_prune_that_keeps_as_many_as_there_are_folders_spares_each_folders_checkpoint(tmp_path):
    job, archive = tmp_path / "job", tmp_path / "archive"
    new_cluster = partial(running_cluster, hosts=1, workers=1, options=["--archive", archive])
    with new_cluster(tmp_path / "first") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        runner.set_weights(1)
        run(runner, "early")
        runner.save(job / "1", 1)
        runner.set_weights(2)
        runner.save(job / "2", 2)
        run(runner, "late")
        until(lambda: "late" in saved(job / "2")["tasks"], "the runner's own save")
    rollbook("archive", "prune", archive, "--keep", 2)
    with new_cluster(tmp_path / "second") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        assert runner.restore(job / "1", 1) == {"early"}


def test_a_job_that_gets_no_retired_range_still_deletes_its_old_checkpoints(tmp_path):
    with running_cluster(tmp_path / "run", hosts=1, workers=1) as cluster:
        book = Rollbook.from_dir(cluster.dir)
        for number in range(RETIRED_RANGES):
            book.retire(f"{number:04}a", f"{number:04}b")
        with Runner(cluster.dir, Chatter(), job := tmp_path / "job") as runner:
            for step in range(1, 7):
                runner.save(job / str(step), step)
                shutil.rmtree(job / str(step - 1), ignore_errors=True)
        assert sum(each.state == "committed" for each in book.checkpoints()) <= 3

"""With no setting and no operator, a job's transcripts stay readable, and its archive stays small."""

import shutil
from functools import partial

from rollbook import Rollbook, Runner
from tests.archives.support import files
from tests.support.cluster import running_cluster
from tests.support.waiting import until
from tests.trainers.agents import Chatter, run


def test_the_archive_keeps_what_folders_name_and_the_cluster_what_was_released(tmp_path):
    job, archive = tmp_path / "job", tmp_path / "archive"
    new_cluster = partial(running_cluster, hosts=1, workers=1, options=["--archive", archive])
    with new_cluster(tmp_path / "first") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        rollouts = set()
        for step in range(1, 9):
            runner.set_weights(step)
            rollouts.add(run(runner, name := f"task-{step}").rollout)
            runner.save(job / str(step), step)
            runner.release([name])
            if step > 2:
                shutil.rmtree(job / str(step - 1))
        runner.stop_saving()
        book = Rollbook.from_dir(cluster.dir)
        assert {each.rollout for each in book.all_samples(released=True)} == rollouts
        assert not list(book.calls())
        until(
            lambda: len(files(archive, "checkpoints/*.manifest")) == 4, "all but the first and the last three"
        )
    with new_cluster(tmp_path / "second") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        assert runner.restore(job / "1", 1) == {"task-1"}

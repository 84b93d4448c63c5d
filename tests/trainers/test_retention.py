"""With no setting and no operator, a job's transcripts stay readable, and its archive stays small."""

import asyncio
import shutil
import threading
from functools import partial
from types import SimpleNamespace

import pytest

from rollbook import RequestRejected, Rollbook, Runner
from rollbook.archive.files import Archive
from rollbook.trainers import rollout_ids
from tests.archives.support import files
from tests.support.cluster import running_cluster
from tests.support.waiting import PATIENCE_S, until
from tests.trainers.agents import Chatter, get_stuck, run, saved, start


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


def test_ids_that_a_job_is_done_with_leave_nothing_and_stay_closed_in_a_new_cluster(tmp_path, monkeypatch):
    job, archive = tmp_path / "job", tmp_path / "archive"
    new_cluster = partial(running_cluster, hosts=1, workers=1, options=["--archive", archive])
    with new_cluster(tmp_path / "first") as cluster:
        with Runner(cluster.dir, agent := Chatter(stuck=["live"]), job) as runner:
            gone = run(runner, "gone").rollout
            runner.release(["gone"])
            get_stuck(runner, agent, "live")
            runner.save(job / "1", 1)
            runner.save(job / "2", 2)
            assert asyncio.run(Archive(str(archive)).manifest(saved(job / "2")["checkpoint"])).retired
        cluster.hosts[0].kill()
    monkeypatch.setattr(rollout_ids, "time", SimpleNamespace(time_ns=lambda: 0))
    with new_cluster(tmp_path / "second") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        assert runner.restore(job / "2", 2) == {"live"}
        with pytest.raises(RequestRejected, match="410 rollout_ended"):
            Rollbook.from_dir(cluster.dir).start(gone)
        assert run(runner, "live").rollout == agent.episodes["live"][0].rollout
        assert run(runner, "on a machine whose clock is behind").samples


def test_a_job_goes_back_to_a_folder_whose_ids_have_been_retired(launch, tmp_path):
    async def waiting(episode):
        episode.snapshot = lambda _: {"messages": [{"role": "user", "content": "Hi."}], "calls": []}
        begun.set()
        await asyncio.Future()

    async def either(episode):
        return await (waiting if episode.task["prompt"] == "no call" else chatter)(episode)

    chatter, begun = Chatter(stuck=["live"]), threading.Event()
    runner = launch(either)
    start(runner, "no call"), get_stuck(runner, chatter, "live"), begun.wait(PATIENCE_S)
    runner.save(tmp_path / "1", 1)
    runner.set_weights(2)
    runner.release(["no call", "live"])
    runner.save(tmp_path / "2", 2)
    runner.close()
    runner = launch(again := Chatter(), tries=1)
    assert runner.restore(tmp_path / "1", 1) == {"no call", "live"}
    assert run(runner, "live").rollout == chatter.episodes["live"][0].rollout
    assert run(runner, "no call").samples and again.episodes["no call"][0].restored

"""A runner keeps other jobs off its cluster, and lets in those that should follow it."""

import subprocess
import sys
from contextlib import suppress

import pytest

from rollbook import RequestRejected, Runner
from rollbook.system import paths
from rollbook.trainers.folders import Directory
from rollbook.trainers.saved import read
from tests.support.waiting import PATIENCE_S, until
from tests.trainers.agents import Chatter, known, run

JOB = """
import os, sys
from pathlib import Path
from rollbook import Runner
from tests.trainers.agents import Chatter, run

runner = Runner(sys.argv[1], Chatter(), sys.argv[2])
run(runner, "a")
runner.save(Path(sys.argv[2], "1"), 1)
"""


@pytest.fixture
def job(small_cluster, tmp_path):
    return lambda name, **options: Runner(small_cluster.dir, Chatter(), tmp_path / name, **options)


def run_a_process(cluster, directory, ending):
    subprocess.run(
        [sys.executable, "-c", JOB + ending, cluster.dir, directory], timeout=PATIENCE_S, check=True
    )


def test_another_job_changes_nothing_beside_a_live_one_even_as_its_branch(job, book, tmp_path):
    with job("one") as first, job("other") as second:
        first.set_weights(1)
        first.save(tmp_path / "one/1", 1)
        rollout, before = run(first, "a").rollout, book().status()
        for change in (
            lambda: second.restore(tmp_path / "other/0", 0),
            lambda: second.save(tmp_path / "other/1", 1),
            lambda: second.set_weights(7),
            lambda: second.set_engines(["http://127.0.0.1:1/v1"]),
            lambda: second.publish(7, lambda: pytest.fail("The weights were loaded.")),
            second.sweep,
            lambda: second.restore(tmp_path / "one/1", 1),
            lambda: run(second, "b"),
            lambda: book().resume(fresh=True),
        ):
            with pytest.raises(RequestRejected, match="other_run"):
                change()
        now = book().status()
        assert (now.timeline, now.weight_version) == (before.timeline, "1")
        assert known(book, rollout) and run(first, "c").samples


def test_a_killed_job_is_followed_by_itself_or_a_branch(job, small_cluster, tmp_path):
    for follower in "one", "branch":
        run_a_process(small_cluster, tmp_path / "one", "os._exit(0)")
        with job("other") as other, pytest.raises(RequestRejected, match="take_over=True"):
            other.sweep()
        with job(follower) as runner:
            assert runner.restore(tmp_path / "one/1", 1) == {"a"}


def test_a_job_that_has_ended_leaves_the_cluster_free(job, small_cluster, tmp_path):
    run_a_process(small_cluster, tmp_path / "never closed", "")
    with job("one") as first, job("other") as second:
        run(first, "a")
        first.stop_saving()
        with pytest.raises(RequestRejected, match="other_run"):
            second.sweep()
        first.release(["a"])
        assert run(second, "b").samples


def test_a_job_that_is_taken_over_is_refused_from_then_on(job):
    def is_refused():
        try:
            first.set_weights(1)
        except RequestRejected as error:
            return error.code == "other_run"

    with job("one", take_over=True) as first, job("other", take_over=True) as second:
        first.sweep()
        assert run(second, "b").samples
        until(is_refused, "the first job's refusal")


def test_an_evaluation_in_the_same_directory_leaves_the_job_its_claim(job, book):
    with job("one") as training:
        training.sweep()
        name = book().claimed().run
        with job("one") as evaluation:
            evaluation.take_over()
        until(lambda: book().claimed().run == name, "the claim")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A killed job's successor sends the same.")
@pytest.mark.parametrize("by", ["a branch, while it is silent", "its own directory", "a plain client"])
def test_a_job_that_is_alive_keeps_its_timeline_through_anothers_restore(
    job, book, tmp_path, monkeypatch, by
):
    if by.startswith("a branch"):
        monkeypatch.setattr("rollbook.trainers.claim.POLL_S", 600)
    with job("one") as first, job("one" if by == "its own directory" else "branch") as second:
        run(first, "a")
        first.save(folder := tmp_path / "one/1", 1)
        before = book().status().timeline
        with suppress(RequestRejected):
            book().restore(read(folder).checkpoint) if by == "a plain client" else second.restore(folder, 1)
        assert book().status().timeline == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A copy at the same path has only a new inode.")
def test_a_job_keeps_its_id_on_a_file_system_that_numbers_its_files_anew(tmp_path):
    before, [file] = Directory(tmp_path).prefix, tmp_path.iterdir()
    (renumbered := tmp_path / "new").touch()
    renumbered.replace(file)
    assert Directory(tmp_path).prefix == before


def test_a_copy_whose_id_file_has_the_same_inode_number_is_another_job(tmp_path, monkeypatch):
    """So it is on two new volumes, each of which has that file as its first."""
    before, [file] = Directory(tmp_path).prefix, tmp_path.iterdir()
    status, born = file.stat(), paths.birth_ns(file)
    file.chmod(0o660)
    assert Directory(tmp_path).prefix == before
    until(lambda: file.unlink() or file.touch() or paths.birth_ns(file) > born, "a later time of birth")
    monkeypatch.setattr(paths, "status", lambda _: status)
    assert Directory(tmp_path).prefix != before

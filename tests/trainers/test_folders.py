"""A job deletes only what is its own and what no folder names, and writes to no folder that it lost."""

import shutil
from functools import partial
from unittest.mock import Mock

import pytest

from rollbook import Rollbook, RollbookError, Runner
from rollbook.trainers import folders
from rollbook.trainers import saved as files
from rollbook.trainers.folders import Directory
from rollbook.trainers.saved import Saved
from tests.support.cluster import running_cluster
from tests.trainers.agents import Chatter, run, saved


@pytest.fixture
def home(tmp_path):
    home = Directory(tmp_path / "job")
    for name in "abc":
        (home.path / name).mkdir()
        files.write(home.path / name, Saved(files.FORMAT, f"of-{name}", {}))
    return home


def test_only_the_very_same_directory_is_the_same_job(home, tmp_path):
    assert Directory(home.path).prefix == home.prefix
    home.path.rename(moved := tmp_path / "moved")
    others = [Directory(moved), Directory(home.path)]
    shutil.rmtree(home.path)
    others.append(Directory(shutil.copytree(moved, home.path)))
    assert len({home.prefix, *(each.prefix for each in others)}) == 4


@pytest.mark.parametrize("step", ["read_names", "status"])
@pytest.mark.parametrize("after", range(3))
def test_a_folder_that_is_renamed_while_the_others_are_read_is_found(home, monkeypatch, step, after):
    module = files if step == "read_names" else folders.paths
    real, calls = getattr(module, step), iter(range(10**6))

    def renaming(path):
        if next(calls) == after:
            for name in "abc":
                (home.path / name).rename(home.path / f"{name}.whole")
        return real(path)

    monkeypatch.setattr(module, step, renaming)
    assert home.named()[0] == {"of-a", "of-b", "of-c"}


@pytest.mark.parametrize("how", ["damaged", "on an unmounted disk", "unmounted"])
def test_nothing_is_taken_for_unnamed_while_a_folder_cannot_be_read(home, tmp_path, how):
    (tmp_path / "disk").mkdir()
    if how == "damaged":
        (home.path / "a" / files.FILE).write_text("{")
    elif how == "unmounted":
        home.path.rename(tmp_path / "away")
    else:
        (home.path / "d").symlink_to(tmp_path / "disk/d")
    with pytest.raises(OSError, match=r"Cannot read|not (be )?mounted"):
        home.named()


def test_each_file_is_read_once_for_a_resume_and_all_later_saves(home, monkeypatch):
    monkeypatch.setattr(files, "read_names", read := Mock(wraps=files.read_names))
    assert len(home.readable()) == 3
    (home.path / "a").rename(home.path / "d")
    assert home.named()[0] == {"of-a", "of-b", "of-c"} and read.call_count == 3


def test_a_link_to_a_folder_that_has_been_deleted_stops_nothing(home):
    (home.path / "latest").symlink_to("a")
    shutil.rmtree(home.path / "a")
    assert home.named()[0] == {"of-b", "of-c"}


def test_a_job_keeps_the_checkpoint_of_a_folder_that_it_cannot_read(small_cluster, tmp_path):
    with Runner(small_cluster.dir, Chatter(), tmp_path) as runner:
        run(runner, "a")
        runner.save(tmp_path / "1", 1)
        runner.set_weights(2)
        runner.save(tmp_path / "2", 2)
        whole = (file := tmp_path / "1" / files.FILE).read_bytes()
        file.write_text("{")
        runner.save(tmp_path / "3", 3)
        file.write_bytes(whole)
    with Runner(small_cluster.dir, Chatter(), tmp_path) as runner:
        assert runner.restore(tmp_path / "1", 1) == {"a"}


@pytest.fixture
def new_cluster(tmp_path):
    return partial(running_cluster, hosts=1, workers=1, options=["--archive", tmp_path / "archive"])


def test_a_branch_that_has_a_copy_of_the_directory_at_its_path_releases_nothing_of_its_parent(
    new_cluster, tmp_path
):
    job, parents = tmp_path / "job", tmp_path / "parents"
    with new_cluster(tmp_path / "first") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        run(runner, "a")
        for step in 1, 2:
            runner.save(job / str(step), step)
    shutil.copytree(job.rename(parents), job)
    with new_cluster(tmp_path / "second") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        shutil.rmtree(job / "2")
        assert runner.restore(job / "1", 1) == {"a"}
        runner.save(job / "1", 1)
        assert Rollbook.from_dir(cluster.dir).status().problems() == []
    for step in "12":
        assert not list(tmp_path.glob(f"archive/checkpoints/*{saved(parents / step)['checkpoint']}.released"))


def test_neither_a_notice_nor_a_save_writes_to_a_folder_whose_restore_has_failed(new_cluster, tmp_path):
    job, archive = tmp_path / "job", tmp_path / "archive"
    with new_cluster(tmp_path / "first") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        run(runner, "a")
        runner.save(job / "1", 1)
    before = saved(job / "1")
    with new_cluster(tmp_path / "second") as cluster, Runner(cluster.dir, Chatter(), job) as runner:
        archive.rename(tmp_path / "away")
        with pytest.raises(RollbookError, match="Mount it"):
            runner.restore(job / "1", 1)
        (tmp_path / "away").rename(archive)
        runner._submit(runner._saved_last()).result()
        with pytest.raises(RollbookError, match="has failed"):
            runner.save(job / "1", 1)
        assert saved(job / "1") == before
        assert runner.restore(job / "1", 1) == {"a"}
        runner.save(job / "1", 1)

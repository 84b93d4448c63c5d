"""Real clusters take turns at an archive, and its journal orders them. The latest clock has no say."""

import pytest

from rollbook import NotSaved, RequestRejected
from tests.archives.support import checkpoint, client, files, rollbook


def listed(archive):
    return [line.split()[0] for line in rollbook("archive", "list", archive).splitlines()[1:]]


@pytest.mark.parametrize("setting", [True, False])
def test_a_job_that_was_cut_off_and_replaced_does_not_outrank_the_next(new_scene, tmp_path, setting):
    (archive := tmp_path / "archive").mkdir()
    (mount := tmp_path / "mount").symlink_to(archive)
    old = client(new_scene(options=["--archive", mount] * setting))
    old.save(checkpoint(old, "first").name, mount)
    mount.unlink()
    (new := client(new_scene(options=["--archive", archive] * setting))).resume(archive)
    new.save(checkpoint(new, "next").name, archive)
    if setting:
        with pytest.raises(NotSaved):
            checkpoint(old, "late", wait_saved=True)
    else:
        checkpoint(old, "late")
    mount.symlink_to(archive)
    checkpoint(old, "later")
    with pytest.raises(RequestRejected):
        old.restore("no-such")
    checkpoint(old, "last")
    for name in "last", "late", "later":
        with pytest.raises(RequestRejected, match="no resume will take it"):
            old.save(name, mount)
    assert listed(archive) == ["first", "late", "later", "last", "next"]
    assert old.resume(mount).checkpoint.name == "next"
    old.save(checkpoint(old, "again").name, mount)
    assert listed(archive)[-1] == "again"


def test_a_job_that_was_cut_off_before_its_first_commit_does_not_outrank_the_next(new_scene, tmp_path):
    (archive := tmp_path / "archive").mkdir()
    (mount := tmp_path / "mount").symlink_to(archive)
    old = client(new_scene(options=["--archive", mount]))
    mount.unlink()
    checkpoint(old, "late")
    (new := client(new_scene(options=["--archive", archive]))).resume()
    checkpoint(new, "next", wait_saved=True)
    mount.symlink_to(archive)
    with pytest.raises(NotSaved, match="no resume will take it"):
        old.commit("late", wait_saved=True)
    assert listed(archive) == ["late", "next"]


def test_copies_go_before_what_came_of_them_and_move_no_run(new_scene, tmp_path):
    old = client(new_scene(options=["--archive", archive := tmp_path / "archive"]))
    new, copies = client(new_scene()), tmp_path / "copies"
    for name in "first", "second":
        checkpoint(old, name, wait_saved=True)
    new.resume(archive)
    new.save(checkpoint(new, "next").name, copies)
    for name in "second", "first":
        old.save(name, copies)
    assert listed(copies) == ["first", "second", "next"]
    old.save(checkpoint(old, "later").name, copies)
    new.save(checkpoint(new, "last").name, copies)
    old.save(checkpoint(old, "best").name, copies)
    assert listed(copies)[2:] == ["next", "later", "best", "last"]
    old.restore("best")
    old.save(checkpoint(old, "again").name, copies)
    assert listed(copies)[-2:] == ["again", "last"]


def test_a_save_by_hand_from_another_cluster_does_not_replace_a_running_job(new_scene, tmp_path):
    job, other = (
        client(new_scene(options=["--archive", archive := tmp_path / "archive"])),
        client(new_scene()),
    )
    for turn in "12":
        checkpoint(job, f"step-{turn}", wait_saved=True)
        other.save(checkpoint(other, f"other-{turn}").name, archive)
        assert job.commit(f"step-{turn}", wait_saved=True)
    checkpoint(job, "step-3", wait_saved=True)
    assert listed(archive) == ["step-1", "other-1", "step-2", "other-2", "step-3"]


def test_one_cluster_s_checkpoints_add_no_entries(new_scene, tmp_path):
    book = client(new_scene(options=["--archive", archive := tmp_path / "archive"]))
    for number in range(6):
        checkpoint(book, f"step-{number}", wait_saved=True)
    assert len(list((archive / "journal").iterdir())) < 3 < len(files(archive, "checkpoints/*"))

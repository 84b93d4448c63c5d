"""No count removes a pinned checkpoint, and the cluster removes by itself only what has been released."""

import pytest

from rollbook import RequestRejected
from tests.archives.support import checkpoint, client, files, rollbook, rot
from tests.support.waiting import until


def saved(archive):
    return sorted(file.stem for file in files(archive, "checkpoints/*.manifest"))


def commit(book, names):
    for name in names.split():
        checkpoint(book, name, wait_saved=True)


def test_a_count_spares_what_is_pinned_and_whatever_has_been_committed_since(new_scene, tmp_path):
    book = client(scene := new_scene(options=["--archive", archive := tmp_path / "archive"]))
    book.pin("job.")
    commit(book, "other job.1 job.2")
    late = {"prefix": "job.", "names": ["job.1"], "epoch": book.get_checkpoint("job.2").epoch}
    book.pin("job.", ["job.1"])
    commit(book, "job.3 job.4")
    scene.cluster.post("/v1/checkpoints/pin", **late).ok()
    outcomes = {each.name: each.reason for each in book.keep_last(1, force=True)}
    assert outcomes == {"other": None, "job.1": "pinned", "job.2": "pinned", "job.3": "pinned"}
    assert "job.1 stays. Its trainer has pinned it." in rollbook("archive", "prune", archive, "--keep", 1)
    assert saved(archive) == ["job.1", "job.3", "job.4"]
    rollbook("archive", "prune", archive, "--drop", "job.1")
    assert saved(archive) == ["job.3", "job.4"]
    with pytest.raises(RequestRejected, match="1 to 200"):
        book.pin("")


def test_by_default_only_what_is_released_goes_even_in_the_next_cluster(new_scene, tmp_path):
    options = ["--archive", archive := tmp_path / "archive"]
    (book := client(old := new_scene(options=options))).pin("job.")
    old.agent().turn()
    commit(book, "deleted job.1 job.2 job.3")
    book.delete_checkpoint("deleted")
    book.pin("job.", [])
    old.cluster.stop()
    (book := client(new_scene(options=options))).resume()
    book.pin("job.", ["job.2"])  # A folder that names it has come back.
    commit(book, "job.4 job.5 job.6")
    book.pin("job.", ["job.2", "job.6"])
    book.delete_checkpoints(["job.3", "job.4", "job.5"])
    until(lambda: saved(archive) == ["deleted", "job.2", "job.4", "job.5", "job.6"], lambda: saved(archive))
    until(
        lambda: len(files(archive, "checkpoints/*.released")) == 2, "the markers to go with their checkpoints"
    )
    rollbook("archive", "verify", archive)


def test_a_count_bounds_the_cluster_and_the_archive_but_spares_what_a_resume_needs(new_scene, tmp_path):
    archive = tmp_path / "archive"
    book = client(scene := new_scene(hosts=3, options=["--archive", archive, "--keep-checkpoints", 2]))
    book.resume(prefix="step-")
    (archive / "busy").mkdir(exist_ok=True)
    (archive / "busy/another.save").write_text("save")  # As if one save followed another without a gap.
    for name in "step-1", "step-2", "a", "b", "c":
        (agent := scene.agent()).tell("finish", last_call=agent.turn()).ok()
        commit(book, name)
        book.delete_rollout(agent.rollout)

    def kept():
        return saved(archive), sorted(each.name for each in book.checkpoints())

    until(lambda: kept() == (["b", "c", "step-2"],) * 2, lambda: str(kept()))
    until(lambda: len(files(archive, "data/*.pack")) == 3, "the spare files to go")
    rollbook("archive", "verify", archive)


def test_a_good_checkpoint_does_not_make_way_for_a_damaged_one(new_scene, tmp_path):
    book = client(scene := new_scene(options=["--archive", archive := tmp_path / "archive"]))
    commit(book, "good")
    scene.agent().turn()
    commit(book, "rotten")
    until(lambda: not book.status().archive.saving and not files(archive, "busy/*"), "the saves to end")
    scene.cluster.stop()
    rot(*files(archive, "data/*.pack"))
    scene.cluster.add_options("--keep-checkpoints", 1)
    scene.cluster.start()
    until(lambda: "names a damaged file" in scene.cluster.logs(), "the refusal")
    assert saved(archive) == ["good", "rotten"]


def test_an_archive_that_requests_have_saved_to_hears_of_a_pin_and_a_restore_once_it_is_back(
    new_scene, tmp_path
):
    book, archive = client(new_scene()), tmp_path / "archive"
    for name in "best", "good", "bad":
        book.save(checkpoint(book, name).name, archive)
    archive.rename(tmp_path / "away")
    book.pin("best")
    book.restore("good")
    (tmp_path / "away").rename(archive)
    until(lambda: rollbook("archive", "list", archive).splitlines()[-1].startswith("good"), "it to be told")
    assert "best stays" in rollbook("archive", "prune", archive, "--keep", 1)

"""Deleting checkpoints, through the API, the client and the commands."""

import json

import pytest

from rollbook import CheckpointRefused, RequestRejected, Rollbook
from tests.cluster.support import command, outcomes
from tests.support.cluster import CONTROL_STORES, running_cluster
from tests.support.waiting import until


def take(book, *names):
    for name in names:
        with book.checkpoint(name):
            pass


def listed(book, prefix=""):
    return [each.name for each in book.checkpoints() if each.name.startswith(prefix)]


@pytest.mark.parametrize("control", CONTROL_STORES)
def test_a_deleted_checkpoint_is_gone_and_a_late_repeat_spares_the_next_of_its_name(scene):
    cluster, agent, checkpoint = scene.cluster, scene.agent(), scene.checkpoint()
    first = agent.turn()
    epoch = checkpoint.take().show()["epoch"]
    assert cluster.request("DELETE", f"{checkpoint.path}?dry_run=true").ok()["state"] == "deleted"
    assert checkpoint.kinds() == {first: "delivered"}
    for state in "deleted", "absent":
        assert cluster.request("DELETE", checkpoint.path, {"epoch": epoch}).ok()["state"] == state
    for answer in cluster.get(checkpoint.path), cluster.get(f"{checkpoint.path}/calls"), checkpoint.restore():
        assert answer.status == 404

    second = agent.turn()
    assert agent.link(second) == ("verified", first)
    checkpoint.take()
    late = cluster.request("DELETE", f"{checkpoint.path}?epoch={epoch}")
    assert (late.status, late.json["error"]["code"]) == (409, "other_attempt")
    assert checkpoint.kinds() == {first: "delivered", second: "delivered"}


def test_a_checkpoint_is_not_deleted_while_it_is_prepared(scene):
    book, older, checkpoint = Rollbook.from_dir(scene.cluster.dir), scene.checkpoint(), scene.checkpoint()
    older.take()
    checkpoint.prepare().ok()
    with pytest.raises(RequestRejected, match="checkpoint_open"):
        book.delete_checkpoint(checkpoint.name)
    found = book.delete_checkpoints([older.name, checkpoint.name, "never-was"])
    assert outcomes(found) == {
        older.name: "deleted",
        checkpoint.name: "checkpoint_open",
        "never-was": "absent",
    }
    assert checkpoint.commit().ok()["state"] == "committed"


def test_keeping_the_last_spares_other_prefixes_and_the_restore_point(scene):
    book = Rollbook.from_dir(scene.cluster.dir)
    take(book, "k-1", "best", "k-2")
    book.prepare("k-aborted")
    book.abort("k-aborted")
    take(book, "k-3", "k-4")
    book.restore("k-2")
    expected = {"k-1": "deleted", "k-2": "restore_point", "k-aborted": "deleted"}
    assert outcomes(book.keep_last(2, prefix="k-", dry_run=True)) == expected
    assert len(listed(book, "k-")) == 5
    assert outcomes(book.keep_last(2, prefix="k-")) == expected
    take(book, "k-5")
    assert outcomes(book.keep_last(2, prefix="k-")) == {"k-2": "deleted", "k-3": "deleted"}
    assert listed(book, "k-") + listed(book, "best") == ["k-4", "k-5", "best"]


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("POST", "/delete", None),
        ("POST", "/delete", {"keep_last": 0}),
        ("POST", "/delete", {"keep_last": 1, "names": ["delete"]}),
        ("POST", "/delete", {"names": ["delete", "no name"]}),
        ("POST", "/delete?dry_run=true", {"names": ["delete"]}),
        ("DELETE", "/delete?dryrun=true", None),
        ("DELETE", "/delete?force=true", {"dry_run": True}),
    ],
)
def test_an_unclear_request_deletes_nothing(scene, method, path, body):
    book = Rollbook.from_dir(scene.cluster.dir)
    take(book, "delete")
    assert scene.cluster.request(method, f"/v1/checkpoints{path}", body).status == 400
    assert book.get_checkpoint("delete").state == "committed"
    book.delete_checkpoint("delete")


def test_the_command_deletes_by_name_from_stdin_and_by_count(scene):
    cluster, book = scene.cluster, Rollbook.from_dir(scene.cluster.dir)
    take(book, "c-1", "c-2", "c-3", "c-4")
    delete, by_count = ("checkpoint", "delete"), ("--keep-last=1", "--prefix=c-")
    assert command(cluster, *delete, *by_count, "--dry-run")[-1] == "Would delete 3 checkpoints."
    assert command(cluster, *delete, "-", stdin="c-1\n") == ["deleted c-1", "Deleted 1 checkpoint."]
    book.prepare("c-5")
    assert command(cluster, *delete, "c-5", status=3)[0].startswith("kept c-5: ")
    book.abort("c-5")
    assert [json.loads(line)["name"] for line in command(cluster, *delete, *by_count, "--json")] == [
        "c-2",
        "c-3",
    ]
    command(cluster, *delete, status=2)


def test_a_checkpoint_that_the_archive_lacks_is_kept_unless_forced(tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    with running_cluster(tmp_path / "run", hosts=1, workers=1, options=["--archive", archive]) as cluster:
        book = Rollbook.from_dir(cluster.dir)
        book.resume()
        archive.rename(tmp_path / "aside")
        archive.write_text("A file is in the way.")
        take(book, "a", "b", "c")
        assert outcomes(book.keep_last(1)) == {"a": "not_saved", "b": "not_saved"}
        book.delete_checkpoint("a", force=True)
        archive.unlink()
        archive.mkdir()
        until(lambda: outcomes(book.keep_last(1)) == {"b": "deleted"}, "the save of b")

        # The archive keeps the first b, so it could never take another.
        with pytest.raises(CheckpointRefused, match="name_taken"):
            take(book, "b")
        take(book, "d", "e")
        until(lambda: outcomes(book.delete_checkpoints(["d"])) == {"d": "deleted"}, "the save of d")
        book.save("e")  # Until it is in the archive, `keep_last` spares the last one that it knows there.
        assert outcomes(book.keep_last(1)) == {"c": "deleted", "b": "deleted"}  # The refused attempt.
        assert book.load("b").epoch < book.get_checkpoint("e").epoch

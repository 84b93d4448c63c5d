"""A cluster that follows another on one archive never passes for it."""

import subprocess

import pytest

from rollbook import CheckpointRefused, Rollbook, TimelineEnded
from rollbook.host.local_cluster import DRAIN_S
from tests.archives.support import checkpoint, client, create, files, moved, rollbook, unopenable
from tests.support.http import bearer, fetch
from tests.support.waiting import until


def call(scene):
    body = {"model": "stub", "messages": [{"role": "user", "content": "Hello."}]}
    url = f"{scene.cluster.next_worker()}/r/task/v1/chat/completions"
    return fetch("POST", url, body, bearer(scene.cluster.token))


def test_an_empty_cluster_serves_nothing_until_it_is_resumed(new_scene, location):
    options = ["--archive", create(location)]
    (agent := (old := new_scene(options=options)).agent()).turn()
    checkpoint(client(old), "step-1", wait_saved=True)
    book = client(new := new_scene(options=options))
    assert call(new).error == (503, "not_resumed")
    with pytest.raises(CheckpointRefused, match="not_resumed"):
        book.prepare("start")
    assert "earlier cluster's checkpoints" in rollbook("status", "--dir", new.cluster.dir, code=5)
    assert b"rollbook_cluster_unresumed 1" in new.cluster.get("/metrics").body
    book.load("step-1")
    assert call(new).error == (503, "not_resumed")
    book.restore("step-1")
    moved(agent, new).turn()
    assert book.status().problems() == []


@pytest.mark.parametrize("how", ["fresh", "another archive", "no archive"])
def test_an_empty_cluster_serves_once_it_is_started_afresh_on_purpose(new_scene, tmp_path, how):
    options = ["--archive", tmp_path / "archive"]
    checkpoint(client(new_scene(options=options)), "step-1", wait_saved=True)
    new = new_scene(options=options)
    if how == "fresh":
        assert "empty ledger" in rollbook("checkpoint", "resume", "--fresh", "--dir", new.cluster.dir)
    else:
        new.cluster.stop()
        new.cluster.add_options("--archive", tmp_path / "other" if how == "another archive" else "")
        new.cluster.start()
    until(lambda: not client(new).status().problems() and call(new).status != 503, "it to serve")
    new.agent().turn()
    assert "step-1: sound" in rollbook("archive", "verify", tmp_path / "archive")


def test_a_new_cluster_waits_for_an_archive_that_it_cannot_read(new_scene, tmp_path):
    (archive := tmp_path / "archive").write_text("A file, where a folder belongs.")
    book = client(scene := new_scene(options=["--archive", archive]))
    assert call(scene).error == (503, "not_resumed")
    [problem] = book.status().problems()
    assert "no such directory" in problem
    archive.unlink()
    archive.mkdir()
    until(lambda: not book.status().problems(), "it to look again")
    scene.agent().turn()


def test_no_two_runs_share_a_timeline_though_none_saves_after_its_restore(new_scene, tmp_path):
    archive = create(tmp_path / "archive")
    stillborn, first, second, third = (client(new_scene()) for _ in range(4))
    numbers = [stillborn.resume(archive).timeline, first.resume(archive).timeline]
    checkpoint(first, "step-1")
    first.save("step-1", archive)
    for book in first, second, third:
        numbers += [book.resume(archive).timeline, book.restore("step-1")]
    assert numbers == sorted(set(numbers)) and numbers[-1] < 2**53
    third.enter_timeline(second.timeline())
    with pytest.raises(TimelineEnded):
        third.abandon("task")


def test_a_clean_stop_finishes_a_save_that_takes_longer_than_calls_may(new_scene, tmp_path):
    book = client(scene := new_scene(hosts=3, options=["--archive", archive := tmp_path / "archive"]))
    scene.agent().turn()
    checkpoint(book, "step-1", wait_saved=True)
    until(lambda: not book.status().archive.saving and not files(archive, "busy/*"), "the saves to end")
    with unopenable(*files(archive, "data/*.index")):
        checkpoint(book, "on-notice")
        scene.cluster._up.terminate()
        with pytest.raises(subprocess.TimeoutExpired):
            scene.cluster._up.wait(DRAIN_S + 2)
    assert scene.cluster._up.wait(60) == 0
    assert "on-notice: sound" in rollbook("archive", "verify", archive)


def test_a_host_with_a_bare_directory_leaves_restores_pins_and_resumes_to_the_others(
    new_scene, tmp_path, monkeypatch
):
    """Each host reaches the archive through its working directory."""
    (archive := tmp_path / "archive").mkdir()
    book = client(new_scene(options=["--archive", archive]))
    for name in "good", "bad":
        checkpoint(book, name, wait_saved=True)
    monkeypatch.chdir(tmp_path)
    cluster = new_scene(hosts=3, options=["--archive", "/proc/self/cwd/archive"]).cluster
    (tmp_path / "bare/archive").mkdir(parents=True)
    (host := cluster.hosts[0]).kill()
    monkeypatch.chdir(tmp_path / "bare")
    host.restart()
    cluster.wait_until_healthy()
    book = Rollbook(host.workers, token=cluster.token)
    book.restore(book.load("good").name)
    book.pin("best-")
    assert rollbook("archive", "list", archive).splitlines()[-1].startswith("good")
    assert (archive / "checkpoints/best-.pinned").exists()
    checkpoint(book, "next")
    until(lambda: (archive / "checkpoints/next.manifest").exists(), "another host to save it")
    book.delete_checkpoints(["good", "next"], force=True)
    assert book.resume().checkpoint.name == "next"

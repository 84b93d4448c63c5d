"""`resume` and `wait_saved`: a job goes on from its last checkpoint, or is told why it cannot."""

import json
import pickle
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path

import pytest

from rollbook import CheckpointRefused, NotSaved, RequestRejected, Rollbook, TimelineEnded
from tests.archives.support import checkpoint, client, create, files, moved, rollbook, rot, unopenable
from tests.support.waiting import until


def resume(scene, timeline=1, request_id="one", **fields):
    return scene.cluster.post("/v1/resume", timeline=timeline, request_id=request_id, **fields)


def test_with_no_checkpoint_it_starts_empty_and_fences_the_dead_job(new_scene):
    scene = new_scene()
    (agent := scene.agent()).turn()
    (dead := client(scene)).set_weights(7)
    dead.open("dead")
    resumed = (book := client(scene)).resume()
    assert (resumed.source, resumed.timeline, resumed.checkpoint) == ("fresh", 2, None)
    assert (list(book.calls()), book.status().weight_version) == ([], None)
    assert book.get_checkpoint("dead").reason == "restored"
    with pytest.raises(TimelineEnded):
        dead.abandon(agent.rollout)
    scene.agent().turn()
    assert checkpoint(book, "first").counts.delivered == 1
    scene.cluster.stop()
    scene.cluster.start()
    assert (book.resume().checkpoint.name, len(list(book.calls()))) == ("first", 1)


def test_a_repeat_gets_the_same_answer_and_a_late_copy_of_a_refusal_does_nothing(new_scene):
    book = client(scene := new_scene(workers=2))
    for name in "step-9", "step-10", "by-hand":
        checkpoint(book, name, metadata={"of": name * 1000})
    assert resume(scene, request_id="late", prefix="next-").error == (409, "no_resume_point")
    checkpoint(book, "next-1")
    assert resume(scene, request_id="late", prefix="next-").error == (409, "request_spent")
    for incomplete in {"timeline": 1}, {"request_id": "one"}:
        assert scene.cluster.post("/v1/resume", **incomplete).error == (400, "invalid_request")

    with ThreadPoolExecutor() as threads:
        first, *others = threads.map(lambda _: resume(scene, prefix="step-").ok(), range(4))
    assert others == [first] * 3
    assert (first["source"], first["timeline"]) == ("cluster", 2)
    assert first["checkpoint"]["metadata"] == {"of": "step-10" * 1000}
    checkpoint(book := client(scene), "step-11")
    assert resume(scene, prefix="step-").ok() == first
    assert resume(scene, request_id="another").error == (410, "timeline_ended")
    book.delete_checkpoint("step-10")
    assert resume(scene, prefix="step-").ok()["checkpoint"]["name"] == "step-10"
    assert book.status().timeline == 2


def test_a_killed_cluster_s_last_checkpoint_is_resumed_by_a_new_one(new_scene, location):
    options = ["--archive", create(location)]
    book = client(old := new_scene(options=options))
    (agent := old.agent()).turn()
    checkpoint(book, "step-1")
    with book.rolling("step-2", wait_saved=True) as roll:
        roll.each(lambda _: "snapshot")
    old.cluster.hosts[0].kill()
    assert roll.committed.saved

    resumed = (book := client(new := new_scene(options=options))).resume()
    assert (resumed.source, resumed.checkpoint.name) == ("archive", "step-2")
    assert resumed.checkpoint.snapshots == {agent.rollout: "snapshot"}
    moved(agent, new).turn()
    first, second = book.calls()
    assert (second.parent.link, second.parent.id) == ("verified", first.id)
    said = rollbook("checkpoint", "resume", "--dir", new.cluster.dir)
    assert f"Restored step-2 from the cluster. The run is now on timeline {resumed.timeline + 1}." in said


def test_a_rollback_stands_and_its_undone_names_stay_taken(new_scene, location):
    book = client(new_scene(options=["--archive", create(location)]))
    for name in "good", "bad":
        checkpoint(book, name, wait_saved=True)
    book.restore("good")
    resumed = book.resume()
    assert (resumed.source, resumed.checkpoint.name) == ("cluster", "good")
    book.delete_checkpoint("bad")
    for begin in book.prepare, book.open:
        with pytest.raises(CheckpointRefused) as refused:
            begin("bad")
        assert refused.value.reason == "name_taken"


def test_it_never_falls_back(new_scene, tmp_path):
    archive, book = tmp_path / "archive", client(old := new_scene())
    for name in "step-1", "step-2":
        old.agent().turn()
        checkpoint(book, name)
        before = files(archive, "data/*.pack")
        book.save(name, archive)
    book = client(new_scene())

    def refusal(location):
        with pytest.raises(RequestRejected) as raised:
            book.resume(location)
        return raised.value.status

    assert [refusal(tmp_path / "unmounted"), refusal("s3://no-such-bucket/run")] == [424, 424]
    for file in *(files(archive, "data/*.pack") - before), archive / "checkpoints/step-2.manifest":
        rot(file)
        assert refusal(archive) == 422
        rot(file)  # Which mends it.
    assert book.status().timeline == 1
    assert book.resume(archive).checkpoint.name == "step-2"


def test_a_repeat_finishes_the_resume_of_a_worker_that_was_killed_in_its_load(new_scene, tmp_path):
    archive, book = tmp_path / "archive", client(old := new_scene())
    old.agent().turn()
    checkpoint(book, "step-1")
    book.save("step-1", archive)
    new = new_scene(hosts=3)
    victim, source = new.cluster.workers[0], {"from": str(archive)}

    def loading():
        return client(new).delete_checkpoints(["step-1"], dry_run=True)[0].state != "absent"

    with ThreadPoolExecutor() as threads, unopenable(*files(archive, "data/*.pack")):
        first = threads.submit(resume, new, at=victim, **source)
        until(loading, "the load to begin")
        new.cluster.kill_worker(victim)
        assert isinstance(first.exception(), OSError | HTTPException)
    assert new.cluster.status()["timeline"] == 1
    answer = resume(new, **source).ok()
    assert (answer["source"], answer) == ("archive", resume(new, **source).ok())
    assert [row.id for row in client(new).calls()] == [row.id for row in book.calls()]


def test_a_failed_save_leaves_the_checkpoint_committed_and_shows_until_it_is_mended(new_scene, tmp_path):
    archive = create(tmp_path / "archive")
    book = client(scene := new_scene(options=["--archive", archive]))
    (blocker := Path(archive, "data")).write_text("A file, where a folder belongs.")
    (agent := scene.agent()).turn()
    with pytest.raises(NotSaved) as raised, book.checkpoint("step-1", wait_saved=True) as attempt:
        pass
    error = pickle.loads(pickle.dumps(raised.value))
    assert (error.code, error.checkpoint) == ("archive_unavailable", attempt.committed)
    assert (attempt.committed.state, attempt.committed.saved) == ("committed", False)
    agent.turn()
    commit = "checkpoint", "commit", "step-1", "--wait-saved", "--dir", scene.cluster.dir
    assert "Keep its snapshots" in rollbook(*commit, code=6)

    [problem] = until(lambda: book.status().problems(), "the failure to show")
    assert "step-1" in problem and str(archive) in problem
    assert scene.cluster.get("/page/status.json").json["problems"] == [problem]
    assert b"rollbook_cluster_saves_failed 1" in scene.cluster.get("/metrics").body
    blocker.unlink()
    assert json.loads(rollbook(*commit, "--json").splitlines()[0])["saved"] is True
    until(lambda: not book.status().problems(), "the problem to go")


def test_waiting_needs_an_archive(new_scene):
    (book := client(new_scene())).prepare("step-1")
    with pytest.raises(RequestRejected, match="`archive` setting"):
        book.commit("step-1", wait_saved=True)
    assert book.get_checkpoint("step-1").state == "prepared"
    assert book.commit("step-1").saved is None


def test_a_script_that_names_its_timeline_is_fenced_by_the_next_job(new_scene, monkeypatch):
    directory = new_scene().cluster.dir
    monkeypatch.setenv("ROLLBOOK_TIMELINE", "1")
    Rollbook.from_dir(directory).resume()
    for words in ("rollout", "abandon", "task"), ("checkpoint", "prepare", "old"), ("checkpoint", "resume"):
        assert "timeline_ended" in rollbook(*words, "--dir", directory, code=1)

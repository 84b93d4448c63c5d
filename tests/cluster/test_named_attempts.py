"""A step acts only on the attempt that it is for, and a commit's contents are fixed when it is first sent."""

import pytest

from rollbook import Rollbook


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def serial(scene):
    return scene.cluster.get("/v1/weights").headers["Rollbook-Serial"]


def send(scene, path, after=None, **body):
    body["timeline"] = scene.cluster.get("/v1/timeline").ok()["timeline"]
    return scene.cluster.request_as_given(
        "POST", path, body, headers={"Rollbook-After": after} if after else {}
    )


@pytest.mark.parametrize("verb", ["prepare", "open"])
@pytest.mark.parametrize("guard", ["nothing", "request_id", "Rollbook-After"])
@pytest.mark.parametrize("since", ["aborted", "its repeat was refused", "committed and deleted"])
def test_a_late_commit_with_no_epoch_spares_the_next_attempt(scene, book, verb, guard, since):
    checkpoint = scene.checkpoint()
    scene.cluster.post(f"{checkpoint.path}/{verb}").ok()
    without = [each.rollout for each in book.uncut(checkpoint.name)] if verb == "open" else []
    body = {"without": without} | ({"request_id": checkpoint.name} if guard == "request_id" else {})
    after = serial(scene) if guard == "Rollbook-After" else None

    def commit():
        return send(scene, f"{checkpoint.path}/commit", after, **body)

    if since == "committed and deleted":
        commit().ok()
        scene.cluster.request("DELETE", checkpoint.path).ok()
    else:
        checkpoint.abort().ok()
        assert since == "aborted" or commit().json["state"] == "aborted"
    attempt = scene.cluster.post(f"{checkpoint.path}/{verb}").ok()
    assert commit().error == (409, "epoch_required")
    assert checkpoint.show()["state"] == attempt["state"]
    checkpoint.commit(epoch=attempt["epoch"], without=without).ok()


def test_a_commit_that_was_sent_after_the_attempt_began_needs_no_epoch(scene):
    (checkpoint := scene.checkpoint()).prepare().ok()
    checkpoint.abort().ok()
    read = checkpoint.prepare().headers["Rollbook-Serial"]
    assert send(scene, f"{checkpoint.path}/commit", read).ok()["state"] == "committed"


def test_a_name_that_was_only_ever_refused_needs_no_epoch(scene):
    other, checkpoint = scene.checkpoint(), scene.checkpoint()
    other.prepare().ok()
    assert checkpoint.prepare().json["reason"] == "busy"
    other.commit().ok()
    checkpoint.prepare().ok()
    assert checkpoint.commit().ok()["state"] == "committed"


@pytest.mark.parametrize("verb", ["prepare", "open"])
def test_a_late_beginning_that_found_its_name_committed_begins_nothing_once_that_is_deleted(scene, verb):
    checkpoint = scene.checkpoint().take()
    path, read = f"{checkpoint.path}/{verb}", serial(scene)
    assert send(scene, path, read).json["state"] == "committed"
    scene.cluster.request("DELETE", checkpoint.path).ok()
    assert send(scene, path, read).error == (409, "request_outdated")


@pytest.mark.parametrize("name_sending", [False, True])
def test_no_prepare_joins_an_attempt_whose_rollouts_have_begun_to_go_on(scene, name_sending):
    (agent := scene.agent()).turn()
    epoch = (checkpoint := scene.checkpoint()).prepare(name_sending=name_sending).ok()["epoch"]
    assert checkpoint.prepare(name_sending=name_sending).ok()["epoch"] == epoch
    scene.cluster.post(f"{checkpoint.path}/reopen", epoch=epoch, rollouts=[agent.rollout]).ok()
    assert checkpoint.prepare(name_sending=name_sending).json["reason"] == "busy"
    checkpoint.commit(epoch=epoch).ok()
    scene.checkpoint().take()


@pytest.mark.parametrize("block", ["checkpoint", "rolling"])
def test_what_the_trainer_changes_after_its_block_is_not_in_the_checkpoint(scene, book, block):
    kept, lost = (agent.rollout for agent in scene.agents(2) if agent.turn())
    metadata = {"cursor": [1]}
    with getattr(book, block)(scene.checkpoint().name, metadata=metadata, wait=False) as attempt:
        attempt.without = [lost]
        attempt.each(str, *[[kept]] * (block == "checkpoint"))
    metadata["cursor"].append(2)
    attempt.without.append(kept)
    attempt.snapshots[kept] = "a later one"
    done = attempt.wait()
    assert (done.metadata, done.counts.without, done.snapshots[kept]) == ({"cursor": [1]}, 1, kept)


def test_each_leaves_a_without_that_is_an_iterator_whole(scene, book):
    kept, lost = (agent.rollout for agent in scene.agents(2) if agent.turn())
    with book.checkpoint(scene.checkpoint().name) as attempt:
        attempt.without = iter([lost])
        attempt.each(str, [kept, lost])
    listed = {each.rollout for each in book.checkpoint_rollouts(attempt.name)}
    assert listed & {kept, lost} == {kept}

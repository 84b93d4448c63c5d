"""A commit that its trainer does not wait for."""

import logging
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollbook import AsyncRollbook, CheckpointRefused, Rollbook
from tests.support.waiting import until


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def test_the_next_step_begins_while_a_client_has_yet_to_take_its_reply(scene, book):
    (reader, other), checkpoint = scene.agents(2), scene.checkpoint()
    first = other.turn()
    exchange, call = reader.being_sent()
    with book.checkpoint(checkpoint.name, only_each=True, wait=False, metadata={"step": 1}) as attempt:
        attempt.each(lambda rollout: "snap", [other.rollout])
        attempt.without.append(reader.rollout)
        book.set_weights("1")
    assert attempt.outcome_unknown and not hasattr(attempt, "committed")
    book.set_weights("2")
    other.turn()
    assert book.get_checkpoint(checkpoint.name).state == "prepared"
    assert exchange.answer().id == call
    committed = attempt.wait()
    assert (committed.weight_version, committed.metadata, committed.counts.without) == ("1", {"step": 1}, 1)
    assert (attempt.committed, attempt.outcome_unknown) == (committed, False)
    assert committed.snapshots == {other.rollout: "snap"}
    assert checkpoint.kinds() == {first: "delivered", call: "delivered"}


@pytest.mark.parametrize("kind", ["checkpoint", "rolling"])
def test_the_next_checkpoint_sees_the_last_one_through(scene, book, kind):
    agent, names = scene.agent(), [scene.checkpoint().name for _ in range(3)]
    calls = [agent.turn()]
    attempts = []
    for name in names:
        with getattr(book, kind)(name, wait=False) as attempt:
            attempt.each(lambda _, name=name: name, *[[agent.rollout]] * (kind == "checkpoint"))
        attempts.append(attempt)
        calls.append(agent.turn())
    for number, attempt in enumerate(attempts):
        assert attempt.wait().snapshots[agent.rollout] == attempt.name
        rows = [row.id for row in book.checkpoint_calls(attempt.name) if row.rollout == agent.rollout]
        assert rows == calls[: number + 1]


def test_the_next_checkpoint_waits_for_a_commit_that_another_thread_is_waiting_for(scene, book, monkeypatch):
    exchange, _ = scene.agent().being_sent()
    with book.checkpoint(scene.checkpoint().name, only_each=True, wait=False) as attempt:
        pass
    steps, step = [], AsyncRollbook._step

    async def noting(self, name, action, *rest):
        steps.append(action)
        return await step(self, name, action, *rest)

    monkeypatch.setattr(AsyncRollbook, "_step", noting)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(attempt.wait)
        until(lambda: steps, "the wait")
        beginning = pool.submit(book.prepare, name := scene.checkpoint().name)
        until(lambda: len(steps) > 1, "the next checkpoint's first request")
        exchange.answer()
        assert (waiting.result().state, beginning.result().state) == ("committed", "prepared")
    assert steps == ["commit", "commit", "prepare"]
    book.abort(name)


@pytest.mark.parametrize("begin", ["prepare", "open"])
def test_a_bare_repeat_on_another_worker_keeps_what_was_answered(scene, begin):
    reader, cluster, path = scene.agent(), scene.cluster, f"/v1/checkpoints/{scene.checkpoint().name}"
    exchange, _ = reader.being_sent()
    first, second = cluster.next_worker(), cluster.next_worker()
    begun = cluster.post(f"{path}/{begin}", **({"name_sending": True} if begin == "prepare" else {})).ok()
    live = Rollbook.from_dir(cluster.dir).uncut(begun["name"]) if begin == "open" else []
    whole = {"metadata": {"kept": 1}, "without": [each.rollout for each in live] or [reader.rollout]}
    assert cluster.post(f"{path}/commit", at=first, wait=False, **whole).ok()["state"] != "committed"
    with ThreadPoolExecutor() as pool:
        bare = pool.submit(cluster.post, f"{path}/commit", at=second, epoch=begun["epoch"])
        exchange.answer()
        done = bare.result().ok()
    assert (done["metadata"], done["counts"]["without"]) == ({"kept": 1}, len(whole["without"]))


def test_a_commit_that_fails_later_is_told_of(scene, book, caplog):
    reader, checkpoint = scene.agent(), scene.checkpoint()
    exchange, _ = reader.being_sent()
    with book.checkpoint(checkpoint.name, only_each=True, wait=False) as attempt:
        pass
    checkpoint.abort().ok()
    exchange.answer()
    with caplog.at_level(logging.WARNING), book.checkpoint(scene.checkpoint().name):
        assert f"{checkpoint.name!r}, which was not waited for, failed" in caplog.text
    with pytest.raises(CheckpointRefused):
        attempt.wait()
    assert not attempt.outcome_unknown


def test_a_save_cannot_be_waited_for_without_the_commit(scene):
    answer = scene.cluster.post(
        f"/v1/checkpoints/{scene.checkpoint().name}/commit", wait=False, wait_saved=True
    )
    assert answer.status == 400 and "wait: false" in answer.json["error"]["message"]


@pytest.mark.parametrize("size", [10, 5000], ids=["in its record", "attached"])
def test_a_rolls_commit_outlives_the_worker_that_answered_it_early(scene, book, size):
    (agent, lost), checkpoint = scene.agents(2), scene.checkpoint()
    survivor, victim = scene.cluster.workers[-1], scene.cluster.workers[0]
    lost.turn()
    agent.generating({"Rollbook-Receipts": "none", "Rollbook-Delivery": "receipt"}, at=survivor)
    epoch = book.open(checkpoint.name).epoch
    holds = book.hold(checkpoint.name, [agent.rollout])
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    book.release(checkpoint.name, holds)  # The commit waits for its receipt, which never comes.
    without = [each.rollout for each in book.uncut(checkpoint.name)]
    body = {"epoch": epoch, "metadata": "x" * size, "without": without, "on_doubt": "keep", "wait": False}
    assert checkpoint.commit(at=victim, **body).ok()["state"] == "rolling"
    scene.cluster.kill_worker(victim)
    until(lambda: checkpoint.show()["state"] != "rolling", "the decision")
    done = checkpoint.show()
    assert (done["state"], done["metadata"]) == ("committed", "x" * size)
    assert agent.rollout in checkpoint.rollouts() and lost.rollout not in checkpoint.rollouts()

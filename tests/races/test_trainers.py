"""Control requests that race, or are repeated. Either side may win a race, so each test accepts both."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from tests.support.cluster import CONTROL_STORES
from tests.support.http import Exchange, bearer
from tests.support.waiting import PATIENCE_S, until

pytestmark = pytest.mark.parametrize("control", CONTROL_STORES)

HEAD_STARTS_S = [-0.01, 0, 0.01, 0.03, 0.1]
"""Of the first request over the second."""


def race(first, second, head_start_s=0):
    def after(seconds, request):
        time.sleep(max(0, seconds))
        return request()

    with ThreadPoolExecutor() as pool:
        return list(pool.map(after, (-head_start_s, head_start_s), (first, second)))


def test_of_two_names_prepared_at_once_one_is_busy(scene):
    for _ in range(5):
        checkpoints = scene.checkpoint(), scene.checkpoint()
        answers = race(*(each.prepare for each in checkpoints))
        by_status = {answer.status: each for answer, each in zip(answers, checkpoints, strict=True)}
        assert by_status[409].show()["reason"] == "busy"
        assert by_status[409].commit().status == 409
        by_status[200].commit().ok()


def test_of_two_commits_of_one_attempt_only_that_whose_metadata_is_kept_succeeds(scene):
    checkpoint = scene.checkpoint()
    [held] = checkpoint.hold(scene.agent())
    one, other = race(
        partial(checkpoint.commit, metadata="one"), partial(checkpoint.commit, metadata="other")
    )
    winner, loser = {"one": (one, other), "other": (other, one)}[checkpoint.show()["metadata"]]
    assert (winner.ok(), loser.error) == (checkpoint.show(), (409, "metadata_changed"))
    assert checkpoint.kinds() == {held.answer().id: "held"}


def test_a_commit_and_an_abort_agree_on_the_winner(scene):
    for head_start_s in HEAD_STARTS_S:
        agent, checkpoint = scene.agent(), scene.checkpoint()
        [held] = checkpoint.hold(agent)
        commit, abort = race(checkpoint.commit, checkpoint.abort, head_start_s)
        call = held.answer().id
        assert commit.json == abort.json == checkpoint.show()
        outcome = commit.json["state"], commit.status, abort.status
        assert outcome in [("committed", 200, 409), ("aborted", 409, 200)]
        assert commit.status == 409 or checkpoint.kinds()[call] == "held"
        agent.wait_for_fates("delivered")


def test_a_commit_as_the_timer_fires_has_one_outcome(scene):
    for early_s in 0.1, 0.02, 0.01, 0, -0.01:
        checkpoint, agents = scene.checkpoint(), scene.agents(len(scene.cluster.workers))
        queued = []
        due = time.monotonic() + 0.5
        if checkpoint.prepare(pause_limit_s=0.5).status == 200:
            queued = [agent.send() for agent in agents]
        time.sleep(max(0, due - early_s - time.monotonic()))
        commit = checkpoint.commit()
        calls = {exchange.answer().id for exchange in queued}
        assert commit.json == checkpoint.show() == checkpoint.commit().json
        if commit.status == 200:
            assert not calls & checkpoint.kinds().keys()
        else:
            assert commit.json["reason"] == "pause_limit"


def test_a_commit_that_races_a_restore_is_whole_or_refused(scene):
    for head_start_s in HEAD_STARTS_S:
        agent = scene.agent()
        first, earlier, checkpoint = agent.turn(), scene.checkpoint().take(), scene.checkpoint()
        [held] = checkpoint.hold(agent)
        commit, restore = race(checkpoint.commit, earlier.restore, head_start_s)
        restore.ok()
        assert agent.fates() == {first: "delivered"}
        if commit.status == 200:
            assert checkpoint.kinds()[held.answer().id] == "held"
        else:
            assert (commit.json["reason"], checkpoint.restore().status) == ("restored", 409)
            assert held.answer().status in (200, 410)
        assert agent.link(agent.turn()) == ("verified", first)


def test_two_restores_from_one_timeline_start_one(scene):
    checkpoints = scene.checkpoint().take(), scene.checkpoint().take()
    timeline = scene.cluster.status()["timeline"]
    answers = race(*(partial(each.restore, from_timeline=timeline) for each in checkpoints))
    assert sorted(answer.status for answer in answers) == [200, 409]
    assert scene.cluster.status()["timeline"] == timeline + 1


@pytest.mark.parametrize("end", ["commit", "abort"])
def test_no_call_waits_through_two_pauses(scene, end):
    first, second = scene.checkpoint(), scene.checkpoint()
    agents = scene.agents(2 * len(scene.cluster.workers))
    first.prepare().ok()
    scene.upstream.stalled |= scene.rollouts
    exchanges = [agent.send() for agent in agents]
    scene.cluster.wait_for_calls("queued", len(agents))

    # Asked again and again, so that it closes the gate at the first moment that it can.
    race(getattr(first, end), lambda: until(lambda: second.prepare().status == 200, "the second pause"))
    until(lambda: all(agent.generated for agent in agents), "every call to reach the model")
    scene.upstream.stalled -= scene.rollouts
    scene.cluster.wait_for_calls("held", len(agents))
    second.commit().ok()
    assert second.kinds() == {exchange.answer().id: "held" for exchange in exchanges}


@pytest.mark.parametrize("lost", ["on its way back", "before it was ready"])
def test_every_request_may_be_repeated_when_its_answer_is_lost(scene, lost):
    cluster, checkpoint = scene.cluster, scene.checkpoint()

    def twice(path, **body):
        exchange = Exchange("POST", cluster.next_worker() + path, body, bearer(cluster.token))
        assert lost == "before it was ready" or exchange.has_bytes(PATIENCE_S)
        exchange.close()
        return cluster.post(path, **body).ok()

    finished, cancelled, abandoned = scene.agents(3)
    call, left = finished.turn(), abandoned.generating()
    twice(f"/v1/rollouts/{abandoned.rollout}/abandon", request_id="once")
    twice(f"/v1/rollouts/{finished.rollout}/ack", call=call)
    assert twice(f"/v1/rollouts/{finished.rollout}/finish", last_call=call)["state"] == "finished"
    assert twice(f"/v1/rollouts/{cancelled.rollout}/cancel")["state"] == "cancelled"
    assert left.answer().status == 410

    held = abandoned.generating()
    abandoned.tell("abandon", request_id="once").ok()
    epoch = twice(f"{checkpoint.path}/prepare")["epoch"]
    abandoned.let_generate()
    cluster.wait_for_calls("held", 1)
    committed = twice(f"{checkpoint.path}/commit", epoch=epoch)
    assert checkpoint.kinds() == {call: "delivered", held.answer().id: "held"}

    aborted = scene.checkpoint()
    assert twice(f"{aborted.path}/abort", epoch=aborted.prepare().ok()["epoch"])["state"] == "aborted"
    timeline = committed["timeline"]
    assert twice(f"{checkpoint.path}/restore", from_timeline=timeline) == {"timeline": timeline + 1}
    assert cluster.status()["timeline"] == timeline + 1

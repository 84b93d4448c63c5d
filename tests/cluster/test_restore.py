"""A restore shows exactly the checkpoint, and gives restored agents the replies that they are owed."""

import json

import pytest

from tests.support.cluster import CONTROL_STORES
from tests.support.scene import RETRY

pytestmark = pytest.mark.parametrize("control", CONTROL_STORES)
marked_or_not = pytest.mark.parametrize("headers", [RETRY, {}], ids=["marked", "unmarked"])


def commit_with_a_held_call(scene):
    """The checkpoint, the agent as its snapshot has it, the first call, and the held call's answer."""
    agent, checkpoint = scene.agent(), scene.checkpoint()
    first = agent.turn()
    [exchange] = checkpoint.hold(agent)
    snapshot = agent.snapshot()
    checkpoint.commit().ok()
    held = exchange.answer()
    agent.take(held)
    agent.turn()  # The run goes on, into a history that a restore discards.
    return checkpoint, snapshot, first, held


@marked_or_not
def test_a_held_reply_is_owed_and_replayed_under_its_own_id(scene, headers):
    checkpoint, agent, first, held = commit_with_a_held_call(scene)
    checkpoint.restore().ok()
    assert agent.fates() == {first: "delivered", held.id: "owed"}

    generated = agent.generated
    replay = agent.delivered(headers)
    assert (replay.id, replay.message, agent.generated) == (held.id, held.message, generated)
    agent.take(replay)
    following = agent.turn()
    assert agent.link(following) == ("verified", held.id)
    assert agent.fates() == dict.fromkeys([first, held.id, following], "delivered")
    assert checkpoint.kinds() == {first: "delivered", held.id: "held"}


def test_nothing_later_is_listed_linked_to_or_replayed(scene):
    agent, newcomer = scene.agents(2)
    first = agent.turn()
    checkpoint = scene.checkpoint().take()
    restored = agent.snapshot()
    discarded = [agent.turn(), newcomer.turn()]
    checkpoint.restore().ok()

    listed = {row["id"] for row in scene.cluster.get("/v1/calls").rows()}
    assert listed == {row["id"] for row in scene.cluster.get(f"{checkpoint.path}/calls").rows()}
    assert agent.ask().error == (410, "discarded_history")
    assert newcomer.ask().error == (410, "discarded_history")
    again = restored.take(restored.delivered(RETRY))
    assert again not in discarded
    assert restored.link(again) == ("verified", first)


@pytest.mark.parametrize("names_timeline", [False, True])
def test_a_discarded_reply_that_is_generated_again_is_a_parent_only_for_a_new_agent(scene, names_timeline):
    agent, checkpoint = scene.agent(stub={"text": "OK"}), scene.checkpoint().take()
    restored = agent.snapshot()
    discarded = agent.turn()
    prefix = f"/t/{checkpoint.restore().ok()['timeline']}" * names_timeline
    again = restored.turn(prefix=prefix)
    assert again != discarded
    link = restored.link(last := restored.turn(prefix=prefix))
    assert link == (("verified", again) if names_timeline else ("unresolved", "ambiguous"))
    restored.tell("finish", last_call=last).ok()
    *samples, _ = scene.cluster.get(f"/v1/rollouts/{restored.rollout}/samples").body.splitlines()
    assert [json.loads(sample)["calls"] for sample in samples] == [[again, last]]


@marked_or_not
def test_a_delivered_reply_that_the_snapshot_missed_is_replayed(scene, headers):
    agent = scene.agent()
    unread = agent.snapshot()
    call = agent.turn()
    checkpoint = scene.checkpoint().take()
    agent.turn()  # A child outside the checkpoint does not count.
    checkpoint.restore().ok()
    assert unread.delivered(headers).id == call
    if headers:
        assert unread.delivered(headers).id == call
    assert unread.delivered().id != call


def test_a_call_with_a_child_in_the_checkpoint_is_not_replayed(scene):
    agent = scene.agent()
    clone = agent.snapshot()
    calls = [agent.turn(), agent.turn()]
    scene.checkpoint().take().restore().ok()
    assert clone.delivered(RETRY).id not in calls


def test_open_calls_get_410(scene):
    generating, holding, queueing = agents = scene.agents(3)
    checkpoint, interrupted = scene.checkpoint().take(), scene.checkpoint()
    exchanges = [generating.generating(), *interrupted.hold(holding), queueing.send()]
    scene.cluster.wait_for_calls("queued", 1)
    checkpoint.restore().ok()
    assert [exchange.answer().status for exchange in exchanges] == [410] * 3
    assert [agent.rows() for agent in agents] == [{}] * 3
    late = interrupted.commit()
    assert (late.status, late.json["state"]) == (409, "refused")
    assert queueing.link(queueing.turn()) == ("root", None)


def test_a_restore_repeated_with_its_timeline_happens_once(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    before = scene.cluster.status()
    timeline = before["timeline"]
    assert checkpoint.restore(from_timeline=timeline).ok() == {"timeline": timeline + 1}
    call = agent.turn()
    for worker in scene.cluster.workers:
        assert checkpoint.restore(from_timeline=timeline, at=worker).ok() == {"timeline": timeline + 1}
    assert agent.fates() == {call: "delivered"}
    assert scene.cluster.status()["epoch"] > before["epoch"]
    assert checkpoint.restore().ok() == {"timeline": timeline + 2}
    assert agent.fates() == {}


def test_a_call_from_an_earlier_timeline_gets_410_on_every_worker(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint().take()
    old = scene.cluster.status()["timeline"]
    agent.ask(prefix=f"/t/{old}").ok()
    new = checkpoint.restore().ok()["timeline"]
    for worker in scene.cluster.workers:
        assert agent.ask(prefix=f"/t/{old}", at=worker).status == 410
    call = agent.turn(prefix=f"/t/{new}")
    assert list(agent.rows()) == [call]


def test_any_committed_checkpoint_may_be_restored_in_any_order(scene):
    agent, saved, calls = scene.agent(), [], []
    for _ in range(3):
        calls.append(agent.turn())
        saved.append((scene.checkpoint().take(), agent.snapshot(), list(calls)))

    for index in 0, 2, 1, 1:
        checkpoint, snapshot, kept = saved[index]
        checkpoint.restore().ok()
        agent = snapshot.snapshot()
        assert agent.fates() == dict.fromkeys(kept, "delivered")
        assert agent.link(agent.turn()) == ("verified", kept[-1])
    for checkpoint, _, kept in saved:
        assert checkpoint.kinds() == dict.fromkeys(kept, "delivered")


def test_a_checkpoint_after_a_restore_omits_an_owed_call_until_it_is_given(scene):
    checkpoint, agent, first, held = commit_with_a_held_call(scene)
    timeline = checkpoint.restore().ok()["timeline"]
    while_owed = scene.checkpoint().take()
    agent.take(agent.delivered())
    following = agent.turn()
    once_given = scene.checkpoint().take()
    snapshot = agent.snapshot()
    agent.turn()

    assert (while_owed.kinds(), while_owed.show()["timeline"]) == ({first: "delivered"}, timeline)
    assert once_given.kinds() == dict.fromkeys([first, held.id, following], "delivered")
    once_given.restore().ok()
    assert snapshot.fates() == once_given.kinds()
    assert snapshot.link(snapshot.turn()) == ("verified", following)
    while_owed.restore().ok()
    assert snapshot.fates() == {first: "delivered"}


def test_a_call_is_owed_again_after_a_second_restore(scene):
    checkpoint, agent, _, held = commit_with_a_held_call(scene)
    for _ in range(2):
        checkpoint.restore().ok()
        assert agent.fates()[held.id] == "owed"
        assert agent.delivered().id == held.id


def test_cancelling_abandons_an_owed_call(scene):
    checkpoint, agent, first, held = commit_with_a_held_call(scene)
    checkpoint.restore().ok()
    agent.tell("cancel").ok()
    assert agent.fates() == {first: "delivered", held.id: "abandoned"}
    assert scene.checkpoint().take().kinds() == {first: "delivered"}


@pytest.mark.parametrize("end", ["cancel", "finish"])
def test_an_end_during_the_pause_belongs_to_the_next_epoch(scene, end):
    before, during = scene.agents(2)
    calls = [before.turn(), during.turn()]
    before.tell(end).ok()
    checkpoint = scene.checkpoint()
    checkpoint.prepare().ok()
    during.tell(end).ok()
    assert during.ask().status == 410
    checkpoint.commit().ok()
    assert checkpoint.kinds() == dict.fromkeys(calls, "delivered")
    assert checkpoint.rollouts() == {during.rollout: (calls[1], [])}

    checkpoint.restore().ok()
    assert before.ask().status == 410
    assert during.link(during.turn()) == ("verified", calls[1])


def test_a_stopped_cluster_reopens_and_restores(own_scene):
    scene, cluster = own_scene, own_scene.cluster
    checkpoint, agent, first, held = commit_with_a_held_call(scene)
    token, committed, rows = cluster.token, checkpoint.show(), agent.rows("?include=reply,tokens")
    cluster.stop()
    cluster.start()
    assert (cluster.token, checkpoint.show(), agent.rows("?include=reply,tokens")) == (token, committed, rows)

    assert checkpoint.restore().ok() == {"timeline": 2}
    cluster.stop()
    cluster.start()
    assert agent.fates() == {first: "delivered", held.id: "owed"}
    assert agent.turn() == held.id
    following = agent.turn()
    assert agent.link(following) == ("verified", held.id)
    assert scene.checkpoint().take().kinds() == dict.fromkeys([first, held.id, following], "delivered")

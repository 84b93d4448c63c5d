"""Deleting rollouts."""

import json

import pytest

from rollbook import RequestRejected, Rollbook, TimelineEnded
from rollbook.client.follow import AT_ONCE
from tests.cluster.support import command, outcomes


@pytest.fixture
def book(scene):
    return Rollbook.from_dir(scene.cluster.dir)


def finished(scene):
    agent = scene.agent()
    call = agent.turn()
    agent.tell("finish", last_call=call).ok()
    return agent, call


def test_earlier_checkpoints_keep_it_and_later_ones_omit_it(scene, book):
    (agent, call), (other, spared) = finished(scene), finished(scene)
    earlier = scene.checkpoint().take()
    for _ in range(2):
        assert scene.cluster.request("DELETE", f"/v1/rollouts/{agent.rollout}").ok()["state"] == "deleted"
    assert (agent.rows(), agent.ask().status) == ({}, 410)
    assert scene.cluster.get(f"/v1/rollouts/{agent.rollout}/samples").error == (404, "rollout_deleted")
    assert {each.rollout for each in book.endings()} & scene.rollouts == {other.rollout}
    assert scene.checkpoint().take().kinds() == {spared: "delivered"}
    assert earlier.kinds() == {call: "delivered", spared: "delivered"}

    timeline = book.restore(earlier.name)
    with pytest.raises(TimelineEnded):
        book.delete_rollout(agent.rollout, timeline=timeline - 1)
    assert [sample.calls for sample in book.samples(agent.rollout)] == [[call]]


def test_one_deleted_in_a_pause_stays_in_that_checkpoint(scene, book):
    (agent, call), checkpoint = finished(scene), scene.checkpoint()
    checkpoint.prepare().ok()
    book.delete_rollout(agent.rollout)
    assert agent.rows() == {}
    checkpoint.commit().ok()
    assert (checkpoint.kinds(), scene.checkpoint().take().kinds()) == ({call: "delivered"}, {})


def test_a_live_rollout_is_kept_and_a_dry_run_changes_nothing(scene, book):
    (ended, call), live = finished(scene), scene.agent()
    first = live.turn()
    with pytest.raises(RequestRejected, match="rollout_live"):
        book.delete_rollout(live.rollout)
    with pytest.raises(TypeError):
        book.delete_rollouts(ended.rollout)
    unknown = [f"never-{number}" for number in range(1200)]
    expected = {ended.rollout: "deleted", live.rollout: "rollout_live"} | dict.fromkeys(unknown, "deleted")
    assert outcomes(book.delete_rollouts(expected, dry_run=True)) == expected
    assert ended.fates() == {call: "delivered"}
    assert outcomes(book.delete_rollouts(expected)) == expected
    assert ended.fates() == {}
    assert live.link(live.turn()) == ("verified", first)


def test_the_command_deletes_those_named_or_all_that_ended(scene):
    cluster, (first, _), (second, _), live = scene.cluster, finished(scene), finished(scene), scene.agent()
    live.turn()
    said = command(cluster, "rollout", "delete", "-", stdin=f"{first.rollout}\n{live.rollout}\n", status=3)
    assert (said[0], said[-1]) == (f"deleted {first.rollout}", "Deleted 1 rollout.")
    assert f"would delete {second.rollout}" in command(cluster, "rollout", "delete", "--ended", "--dry-run")
    deleted = {
        json.loads(line)["name"] for line in command(cluster, "rollout", "delete", "--ended", "--json")
    }
    assert deleted & scene.rollouts == {second.rollout}
    assert (len(second.rows()), len(live.rows())) == (0, 1)


def test_a_follower_skips_those_that_are_deleted_before_it_reads_them(scene, book):
    cursor = ([None] + [each.cursor for each in book.endings()])[-1]
    for _ in range(AT_ONCE + 3):
        finished(scene)
    *_, deleted, last = order = [each.rollout for each in book.endings(cursor)]
    feed = book.follow(cursor, wait=False)
    read = [next(feed)]
    book.delete_rollout(deleted)
    read += feed
    assert [each.rollout for each in read] == [*order[:-2], last]
    assert all(each.samples for each in read)


def test_a_kept_checkpoints_call_is_explained_with_its_messages(scene):
    agent = scene.agent()
    agent.tell("finish", last_call=(call := agent.turn())).ok()
    path = f"/v1/calls/{call}?checkpoint={scene.checkpoint().take().name}&include=messages"
    before = scene.cluster.get(path).ok()
    scene.cluster.request("DELETE", f"/v1/rollouts/{agent.rollout}").ok()
    scene.checkpoint().take().restore().ok()
    after = scene.cluster.get(path).ok()
    assert before["reply"] and (after["request"], after["reply"]) == (before["request"], before["reply"])

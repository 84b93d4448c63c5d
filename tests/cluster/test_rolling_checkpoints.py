"""What a rolling checkpoint holds, and how its requests answer."""

import json
import time

import pytest

from tests.cluster.http_roll import Roll
from tests.support.scene import RETRY


def test_each_rollout_is_in_it_as_of_its_own_hold(scene):
    early, waits, asks_in_hold, later, ends, ends_after = agents = scene.agents(6)
    firsts = [agent.turn() for agent in agents]
    roll, newcomer = Roll(scene), scene.agent()
    assert (roll.opened["state"], roll.opened["rolling"]) == ("rolling", True)
    newcomer.turn()
    held = waits.generating()

    assert roll.hold(early, waits, asks_in_hold, ends, ends_after, newcomer) == ["held"] * 5 + ["outside"]
    waits.let_generate()
    unasked = asks_in_hold.send()
    scene.cluster.wait_for_calls("held", 2)
    before_its_hold = later.turn()
    [waiting] = set(waits.rows()) - {firsts[1]}
    assert scene.cluster.get(f"/v1/calls/{waiting}").ok()["held_by"] == roll.name
    assert not held.has_bytes() and not unasked.has_bytes()
    ends.tell("finish").ok()
    assert roll.release(early, waits, asks_in_hold, ends, ends_after) == ["cut"] * 3 + ["ended", "cut"]
    assert waits.take(held.answer()) == waiting
    asks_in_hold.take(unasked.answer())
    early.turn()
    ends_after.tell("finish").ok()
    assert roll.hold(later, early, ends) == ["held", "cut", "ended"]
    progress = roll.show()["progress"]
    assert (progress["held"], progress["cut"], progress["ended"]) == (1, 4, 1)
    assert scene.cluster.status()["roll"]["progress"] == progress
    roll.release(later)
    assert roll.commit().ok()["state"] == "committed"

    assert roll.kinds() == dict.fromkeys([*firsts, before_its_hold], "delivered") | {waiting: "held"}
    assert roll.rollouts() == {
        early.rollout: (firsts[0], []),
        waits.rollout: (waiting, [waiting]),
        asks_in_hold.rollout: (firsts[2], []),
        later.rollout: (before_its_hold, []),
        ends_after.rollout: (firsts[5], []),
    }


def test_proof_that_comes_in_a_hold_counts_only_if_that_hold_lapses(scene):
    quotes, acked, lapses = agents = scene.agents(3)
    firsts = [agent.turn() for agent in agents]
    roll = Roll(scene)
    roll.hold(*agents)
    acked.tell("ack", call=firsts[1]).ok()
    present = f"/t/{scene.cluster.status()['timeline']}"
    left, going_on = lapses.generating(prefix=present), quotes.generating(prefix=present)
    left.close()
    lapses.wait_for_fates("delivered", "abandoned")
    roll.release(lapses, ok=False)
    roll.hold(lapses)
    assert roll.release(*agents) == ["cut"] * 3
    roll.commit().ok()

    def proofs(path):
        *samples, _ = map(json.loads, scene.cluster.get(path).body.splitlines())
        spans = [span for sample in samples for span in sample["spans"]]
        return [next((span["proof"] for span in spans if span["call"] == call), None) for call in firsts]

    assert proofs(f"{roll.path}/samples") == [None, None, "quoted"]
    assert proofs("/v1/samples") == ["quoted", "acked", "quoted"]
    going_on.close()


def test_an_uncut_rollout_keeps_it_open_until_it_is_cut_or_named(scene):
    fails_once, fails = agents = scene.agents(2)
    firsts = [agent.turn() for agent in agents]
    roll = Roll(scene)
    roll.hold(*agents)
    assert roll.uncut().items() >= {fails.rollout: True}.items()
    assert roll.release(*agents, ok=False) == ["lapsed", "lapsed"]
    stale, second = dict(roll.tokens), fails_once.turn()

    early = roll.commit(without=[fails_once])
    assert (early.status, early.json["state"], early.json["error"]["code"]) == (409, "rolling", "uncut")
    assert fails.rollout in early.json["detail"]
    assert scene.checkpoint().prepare().json["reason"] == "busy"
    roll.hold(fails_once)
    fresh, roll.tokens = roll.tokens, stale
    assert roll.release(fails_once) == ["lapsed"]
    roll.tokens = fresh
    assert roll.release(fails_once) == roll.release(fails_once) == ["cut"]
    roll.commit(without=[fails]).ok()

    assert roll.kinds() == dict.fromkeys([*firsts, second], "delivered")
    assert roll.rollouts() == {fails_once.rollout: (second, [])}
    assert roll.post("hold", rollouts=[fails.rollout]).json["state"] == "committed"
    logs = "".join(file.read_text() for file in scene.cluster.dir.glob("*/*.log"))
    assert [each for each in ("open", "hold", "release") if f"{roll.path}/{each}" in logs] == ["open"]


@pytest.mark.parametrize("how", ["abort", "limit"])
def test_its_end_lets_the_held_replies_go(scene, how):
    agent = scene.agent()
    exchange = agent.generating()
    roll = Roll(scene, limit_s=600 if how == "abort" else 0.5)
    roll.post("hold", rollouts=[agent.rollout])
    agent.let_generate()
    if how == "abort":
        scene.cluster.wait_for_calls("held", 1)
        assert roll.abort().ok()["state"] == "aborted"
    else:
        assert roll.wait_until_refused()["reason"] == "roll_limit"

    call = agent.take(exchange.answer())
    assert roll.post("hold", rollouts=[agent.rollout]).status == 409
    assert scene.checkpoint().take().kinds() == {call: "delivered"}


def test_a_hold_that_does_not_wait_leaves_a_sending_rollouts_replies_stopped(scene):
    slow, quick = scene.agents(2)
    quick.turn()
    exchange, _ = slow.being_sent()
    roll = Roll(scene)
    assert roll.hold(slow, quick, wait=False) == ["sending", "held"]
    assert roll.uncut()[slow.rollout] and roll.tokens.keys() == {quick.rollout}
    exchange.reset()
    assert roll.hold(slow) == ["held"]
    assert roll.release(slow, quick) == ["cut", "cut"]
    assert roll.commit().ok()["progress"]["lapses"] == 0


def test_bad_requests_change_nothing(scene):
    roll, once = Roll(scene), {"rollout": "r", "token": 1}
    for action, body in [
        ("open", {"limit_s": 0}),
        ("hold", {}),
        ("hold", {"rollouts": ["a b"]}),
        ("hold", {"rollouts": [f"r{number}" for number in range(1001)]}),
        ("hold", {"rollouts": ["r"], "when": "in_call", "wait": False}),
        ("release", {"rollouts": [once, once]}),
        ("release", {"rollouts": [once | {"token": 2**64}]}),
    ]:
        assert roll.post(action, **body).status == 400, body
    for action in "hold", "release":
        assert roll.post(action, rollouts=[], epoch=roll.opened["epoch"] + 1).status == 409
    assert roll.post("commit", epoch=roll.opened["epoch"] + 1).status == 409
    assert scene.cluster.request("DELETE", roll.path).status == 409
    assert roll.show()["state"] == "rolling"


def endings(cluster, query=""):
    *lines, end = map(json.loads, cluster.get(f"/v1/endings{query}").body.splitlines())
    return {line["rollout"]: line["state"] for line in lines}, end["cursor"]


def test_a_restore_and_an_archive_have_the_weights_and_the_feed_of_its_opening(own_scene, tmp_path):
    scene, cluster, archive = own_scene, own_scene.cluster, str(tmp_path / "archive")
    waits, read_early, read_late, no_snapshot = agents = scene.agents(4)
    firsts = [agent.turn() for agent in agents]
    read_early.tell("finish").ok()
    cluster.post("/v1/weights", version="1").ok()
    held, roll, newcomer = waits.generating(), Roll(scene), scene.agent()
    _, saved_cursor = endings(cluster)
    cluster.post("/v1/weights", version="2").ok()
    newcomer.turn()
    for agent in read_late, newcomer:
        agent.tell("finish").ok()
        cluster.request("DELETE", f"/v1/rollouts/{agent.rollout}").ok()
    roll.hold(waits)
    waits.let_generate()
    cluster.wait_for_calls("held", 1)
    snapshot = waits.snapshot()
    roll.release(waits)
    owed = waits.take(held.answer())
    waits.turn()
    waits.tell("finish").ok()
    roll.commit(without=[no_snapshot]).ok()
    roll.restore().ok()
    unread = {read_late.rollout: "finished", no_snapshot.rollout: "cancelled"}
    assert endings(cluster, f"?cursor={saved_cursor}&timeline=2")[0] == unread
    roll.post("save", to=archive).ok()
    cluster.request("DELETE", roll.path).ok()
    loaded = roll.post("load", **{"from": archive, "whole": True}).ok()
    roll.restore().ok()

    assert (loaded["rolling"], loaded["weight_version"], loaded["newest_weight_version"]) == (True, "1", "2")
    assert cluster.get("/v1/weights").ok()["version"] == "1"
    assert endings(cluster)[0] == unread | {read_early.rollout: "finished"}
    assert snapshot.fates() == {firsts[0]: "delivered", owed: "owed"}
    assert snapshot.turn(headers=RETRY) == owed
    assert newcomer.rows() == {}


def test_a_restart_of_every_host_does_not_give_it_its_time_again(own_scene):
    cluster = own_scene.cluster
    Roll(own_scene, limit_s=600)
    opened = time.time()
    cluster.stop()
    cluster.start()
    left_s = 600 - (time.time() - opened)
    for worker in cluster.workers:
        assert 300 < cluster.get("/v1/status", at=worker).ok()["roll"]["ends_in_s"] < left_s + 0.01

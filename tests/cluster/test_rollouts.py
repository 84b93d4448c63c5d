"""Abandon, cancel, finish and ack, and the calls in doubt that they settle."""

import pytest


def test_abandon_drops_unsent_calls_and_the_rollout_goes_on(scene):
    agent = scene.agent()
    first = agent.turn()
    exchange = agent.generating()
    assert agent.tell("abandon", request_id="once").ok() == {"rollout": agent.rollout, "state": "live"}
    assert exchange.answer().status == 410

    exchange = agent.generating()
    agent.tell("abandon", request_id="once").ok()  # A late copy must not hit the new call.
    agent.let_generate()
    assert agent.link(exchange.answer().id) == ("verified", first)
    agent.wait_for_fates("delivered", "abandoned", "delivered")


@pytest.mark.parametrize(("action", "state"), [("cancel", "cancelled"), ("finish", "finished")])
def test_an_ended_rollout_takes_no_more_calls_on_any_worker(scene, action, state):
    agent = scene.agent()
    call = agent.turn()
    exchange = agent.generating()
    for _ in range(2):
        ended = agent.tell(action, last_call=call).ok()
        assert ended == {"rollout": agent.rollout, "state": state, "replies": 1, "unproven": 0}
    assert exchange.answer().status == 410
    assert {agent.ask(at=worker).status for worker in scene.cluster.workers} == {410}
    agent.wait_for_fates("delivered", "abandoned")


def test_a_cancel_that_overtakes_the_first_call_still_holds(scene):
    agent = scene.agent()
    agent.tell("cancel").ok()
    assert agent.ask().status == 410


def test_a_call_in_doubt_refuses_a_checkpoint_until_it_is_acked(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    _, call = agent.in_doubt()
    assert scene.cluster.status()["in_doubt"] == [{"rollout": agent.rollout, "call": call, "refuses": True}]
    refusal = checkpoint.prepare()
    assert refusal.status == 409
    assert (
        refusal.json.items() >= {"state": "refused", "reason": "in_doubt", "doubted": [agent.rollout]}.items()
    )
    scene.agent().ask().ok()  # The gate is open.
    for _ in range(2):
        agent.tell("ack", call=call).ok()
    assert checkpoint.take().kinds()[call] == "delivered"


@pytest.mark.parametrize(
    ("evidence", "fate"),
    [("quote", "delivered"), ("finish", "delivered"), ("abandon", "abandoned"), ("cancel", "abandoned")],
)
def test_evidence_settles_a_call_in_doubt(scene, evidence, fate):
    agent = scene.agent()
    _, call = agent.in_doubt()
    if evidence == "quote":
        agent.messages += [agent.rows("?include=reply")[call]["reply"], {"role": "user", "content": "Go on."}]
        assert agent.link(agent.turn()) == ("verified", call)
    elif evidence == "finish":
        agent.tell("finish", last_call=call, metadata={"reward": 1}).ok()
    else:
        agent.tell(evidence).ok()
    assert agent.fates()[call] == fate
    assert (call in scene.checkpoint().take().kinds()) == (fate == "delivered")


def test_a_checkpoint_may_cancel_the_rollouts_in_doubt(scene):
    doubted, sound = scene.agents(2)
    kept = sound.turn()
    doubted.in_doubt()
    checkpoint = scene.checkpoint()
    assert checkpoint.prepare(on_doubt="cancel").ok()["doubted"] == [doubted.rollout]
    assert checkpoint.commit().ok()["doubted"] == [doubted.rollout]
    assert checkpoint.kinds() == {kept: "delivered"}
    assert doubted.ask().status == 410


def test_a_client_that_stops_reading_is_cut_off_and_holds_up_no_checkpoint(scene):
    agent = scene.agent()
    exchange, call = agent.being_sent()
    assert scene.checkpoint().take().kinds() == {}
    assert agent.fates() == {call: "abandoned"}
    with pytest.raises(ConnectionResetError):
        exchange.answer()


def test_a_prepare_never_guesses_at_a_reply_that_is_stuck_on_its_way(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    exchange, call = agent.being_sent()
    exchange.vanish_while_reading()
    assert checkpoint.take().kinds() == {}
    assert {"id": call, "rollout": agent.rollout} in scene.cluster.get(
        f"{checkpoint.path}/unconfirmed"
    ).rows()


def test_an_ack_delivers_a_cut_off_call_from_that_epoch_on(scene):
    agent = scene.agent()
    call = agent.cut_off()
    before = scene.checkpoint().take()
    agent.tell("ack", call=call).ok()
    assert (before.kinds(), scene.checkpoint().take().kinds()) == ({}, {call: "delivered"})


def test_an_ack_cannot_deliver_what_was_never_sent(scene):
    agent, other, checkpoint = scene.agent(), scene.agent(), scene.checkpoint()
    foreign = other.turn()
    [held] = checkpoint.hold(agent)
    [call] = agent.rows()
    for wrong in call, foreign, "chatcmpl-unknown":
        assert agent.tell("ack", call=wrong).error[0] in (400, 404, 409)
    held.close()
    checkpoint.commit().ok()
    assert agent.tell("ack", call=call).error[0] in (400, 404, 409)
    assert agent.fates() == {call: "abandoned"}

"""A request that a checkpoint lacks is not refused for good before its sandbox's snapshot is over."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.cluster.http_roll import Roll
from tests.support.waiting import until

PROMPT_S = 1.0


def spent(scene):
    agent = scene.agent()
    agent.tell("start", max_calls=1).ok()
    agent.turn()
    return agent


@pytest.mark.parametrize("end", ["commit", "abort"])
def test_a_spent_budget_is_told_once_the_pause_is_over(scene, end):
    agent, checkpoint = spent(scene), scene.checkpoint()
    checkpoint.prepare().ok()
    exchange = agent.send()
    assert not exchange.has_bytes(PROMPT_S)
    getattr(checkpoint, end)().ok()
    assert exchange.answer().error == (400, "budget_spent")


def test_a_hold_keeps_its_own_rollouts_refusals_and_no_others(scene):
    held, free, wrong = spent(scene), spent(scene), scene.agent()
    wrong.turn()
    roll = Roll(scene)
    assert roll.hold(held, wrong) == ["held"] * 2
    exchanges = held.send(), wrong.send(max_tokens=-1)
    assert free.ask().error == (400, "budget_spent")
    wrong.wait_for_fates("delivered", "abandoned")
    assert not any(each.has_bytes(PROMPT_S) for each in exchanges)
    assert roll.release(held, wrong) == ["cut"] * 2
    assert [each.answer().status for each in exchanges] == [400, 400]


def test_a_refusal_that_has_waited_for_the_holds_limit_ends_it(scene):
    agent = spent(scene)
    roll = Roll(scene, hold_limit_s=1)
    assert roll.hold(agent) == ["held"]
    assert agent.ask().error == (400, "budget_spent")
    assert roll.release(agent) == ["lapsed"]


def test_a_wait_for_a_safe_point_keeps_no_refusal(scene):
    agent = scene.agent()
    agent.turn()
    roll = Roll(scene)
    with ThreadPoolExecutor() as pool:
        holding = pool.submit(roll.hold, agent, when="in_call", wait_s=20)
        until(lambda: roll.uncut()[agent.rollout], "the wait to begin")
        assert agent.ask(max_tokens=-1).status == 400
        agent.send()
        assert holding.result() == ["held"]


def test_a_refusal_that_a_restore_overtakes_becomes_a_410(scene):
    agent, earlier = spent(scene), scene.checkpoint().take()
    scene.checkpoint().prepare().ok()
    exchange = agent.send(prefix=f"/t/{scene.cluster.status()['timeline']}")
    assert not exchange.has_bytes(PROMPT_S)
    earlier.restore().ok()
    assert exchange.answer().error == (410, "timeline_ended")

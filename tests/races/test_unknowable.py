"""Pairs of agents that send the same packets, though only one has a reply. Its trainer has to say so."""

import pytest

from tests.cluster.support import samples
from tests.support.scene import RETRY
from tests.support.waiting import PATIENCE_S

ALIKE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It sends what an agent that has the reply would."
)
either_agent = pytest.mark.parametrize(
    "reads", [True, pytest.param(False, marks=ALIKE)], ids=["reads", "lacks"]
)
told_apart = pytest.mark.parametrize("reads", [True, False], ids=["reads", "lacks"])


def sent(agent, reads, headers=None):
    """A call whose reply the agent's kernel has taken, and its connection, which is still open."""
    before, exchange = agent.rows().keys(), agent.send(headers)
    assert exchange.has_bytes(PATIENCE_S)
    [call] = agent.rows().keys() - before
    agent.wait_for_fate(call, "delivered")
    if reads:
        assert call.encode() in exchange.read_what_has_come()
    return call, exchange


def is_trained(agent, call):
    return call in samples(agent)[0]


def say(agent, words):
    agent.messages[-1] = {"role": "user", "content": words}
    return agent.turn()


@either_agent
def test_a_client_that_resets_is_in_a_checkpoint_only_if_it_read_its_reply(scene, reads):
    """A plain close with bytes unread sends that same reset."""
    call, exchange = sent(scene.agent(), reads)
    exchange.reset()
    assert (call in scene.checkpoint().take().kinds()) == reads


@told_apart
def test_the_last_reply_of_a_rollout_that_is_finished_with_no_last_call(scene, reads):
    agent = scene.agent()
    agent.turn()
    call, _ = sent(agent, reads)
    agent.tell("finish", used=[call] * reads).ok()
    assert is_trained(agent, call) == reads


@told_apart
def test_a_reply_after_which_the_agent_asks_something_else(scene, reads):
    agent = scene.agent()
    agent.turn()
    call, _ = sent(agent, reads)
    say(agent, "Go on. That took 0.43 s.")
    agent.tell("finish", last_call=agent.turn(), used=[call] * reads).ok()
    assert is_trained(agent, call) == reads


@told_apart
def test_a_reply_after_which_a_restored_agent_sends_a_summary(scene, reads):
    agent = scene.agent()
    agent.turn()
    call, _ = sent(agent, reads)
    scene.checkpoint().take().restore().ok()
    del agent.messages[1:]
    agent.tell("finish", last_call=say(agent, "So far, the test still fails."), used=[call] * reads).ok()
    assert is_trained(agent, call) == reads


@told_apart
def test_the_later_of_two_equal_replies_that_are_never_quoted(scene, reads):
    agent = scene.agent()
    sent(agent, not reads)
    call, _ = sent(agent, reads)
    agent.tell("finish", used=[call] * reads).ok()
    assert is_trained(agent, call) == reads


@told_apart
def test_a_proven_reply_after_which_a_restored_agent_goes_back_a_turn(scene, reads):
    """One is searching a tree. The other's snapshot is from before that reply, and its tool ran again."""
    agent = scene.agent()
    agent.turn()
    restored, call = agent.snapshot(), agent.turn()
    agent.turn()
    scene.checkpoint().take().restore().ok()
    agent.tell("finish", last_call=say(restored, "Go on. That took 0.43 s."), one_agent=reads).ok()
    assert is_trained(agent, call) == reads


@told_apart
def test_the_reply_to_a_last_retry_when_a_first_try_follows(scene, reads):
    """One gave up on its retry and began again. The other's first try is slow, and a second client left."""
    agent, first = scene.agent(), {"x-stainless-retry-count": "0"}
    agent.generating(first).close()
    agent.wait_for_fates("abandoned")
    agent.let_generate()
    call, _ = sent(agent, reads, RETRY)
    sent(agent, not reads, first)
    agent.tell("finish", used=[call] * reads).ok()
    assert is_trained(agent, call) == reads


def test_an_agent_that_begins_again_after_tries_that_never_came_is_trained_on_what_it_read(scene):
    agent = scene.agent()
    sent(agent, False, RETRY)
    assert agent.ask({"x-stainless-retry-count": "0"}).error == (503, "overtaken")
    call = agent.delivered(RETRY).id
    agent.tell("finish", last_call=call).ok()
    assert list(samples(agent)[0]) == [call]

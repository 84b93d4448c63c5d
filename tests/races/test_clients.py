"""Held clients that vanish, never read, or leave just as their replies are released."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.scene import LONG_REPLY, RETRY
from tests.support.waiting import PATIENCE_S, until


def vanish_until_probed(exchange):
    exchange.vanish()
    until(exchange.unanswered_probes, "a probe of the client that vanished")


def test_a_client_that_vanished_long_ago_is_left_out(scene):
    (gone, stays), checkpoint = scene.agents(2), scene.checkpoint()
    vanished, stayed = checkpoint.hold(gone, stays)
    vanish_until_probed(vanished)
    assert checkpoint.commit().ok()["counts"]["abandoned"] == 1
    assert checkpoint.kinds() == {stayed.answer().id: "held"}
    [call] = gone.rows()
    assert gone.tell("ack", call=call).error == (409, "never_sent")


def test_a_client_that_was_frozen_for_its_snapshot_gets_its_reply(scene):
    checkpoint = scene.checkpoint()
    [held] = checkpoint.hold(scene.agent())
    held.vanish()
    until(lambda: held.unanswered_probes() >= 2, "two probes of the frozen client")
    held.reappear()
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {held.answer().id: "held"}


def test_a_reply_that_is_ready_while_its_client_is_frozen_is_held_for_it(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    exchange = agent.generating()
    checkpoint.prepare().ok()
    vanish_until_probed(exchange)
    agent.let_generate()
    scene.cluster.wait_for_calls("generating", 0)
    exchange.reappear()
    checkpoint.commit().ok()
    assert list(checkpoint.kinds().items()) == [(exchange.answer().id, "held")]


def stuck_at_the_reopening(scene, agent, checkpoint, how, **body):
    """Commits with a held reply that is sent and never acknowledged. Returns the commit's answer."""
    exchange = agent.generating(narrow=True)
    checkpoint.prepare(**body).ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(checkpoint.commit)
        assert exchange.has_bytes(PATIENCE_S)
        if how == "vanishes":
            exchange.vanish_while_reading()
        return commit.result()


def test_a_large_reply_that_is_never_read_is_left_out_and_replayed_to_a_retry(scene):
    agent, checkpoint = scene.agent(stub=LONG_REPLY), scene.checkpoint()
    assert stuck_at_the_reopening(scene, agent, checkpoint, "never reads").ok()["counts"]["abandoned"] == 1
    [call] = agent.rows()
    assert agent.delivered(RETRY).id == call
    assert checkpoint.kinds() == {}


@pytest.mark.parametrize("on_doubt", ["refuse", "cancel", "keep"])
def test_a_release_that_is_not_acknowledged_is_unconfirmed_and_costs_nothing_else(scene, on_doubt):
    agent, checkpoint = scene.agent(stub=LONG_REPLY), scene.checkpoint()
    committed = stuck_at_the_reopening(scene, agent, checkpoint, "vanishes", on_doubt=on_doubt).ok()
    assert (committed["state"], committed["doubted"]) == ("committed", [])
    assert (committed["counts"]["abandoned"], committed["counts"]["unconfirmed"]) == (0, 1)
    assert checkpoint.kinds() == {}
    [(call, fate)] = agent.fates().items()
    assert fate == "in_doubt"

    assert agent.delivered(RETRY).id == call
    assert scene.checkpoint().take().kinds() == {call: "delivered"}


@pytest.mark.parametrize("on_doubt", ["refuse", "cancel"])
def test_a_client_that_vanishes_just_before_the_commit_is_never_in_it(scene, on_doubt):
    """Nearly always its reply is sent. Now and then a probe comes in time."""
    (gone, stays), checkpoint = scene.agents(2), scene.checkpoint()
    vanished, stayed = checkpoint.hold(gone, stays, on_doubt=on_doubt)
    vanished.vanish()
    committed = checkpoint.commit().ok()
    assert (committed["doubted"], checkpoint.kinds()) == ([], {stayed.answer().id: "held"})
    [(call, fate)] = gone.fates().items()
    named = call in [row["id"] for row in scene.cluster.get(f"{checkpoint.path}/unconfirmed").rows()]
    assert (fate, named, committed["counts"]["abandoned"]) in [("in_doubt", True, 0), ("abandoned", False, 1)]
    assert named or gone.tell("ack", call=call).error == (409, "never_sent")
    scene.cluster.post(f"/v1/rollouts/{gone.rollout}/abandon").ok()


def test_a_small_reply_that_is_never_read_counts_once_the_kernel_has_it(scene):
    checkpoint = scene.checkpoint()
    [unread] = checkpoint.hold(scene.agent())
    checkpoint.commit().ok()
    kinds = checkpoint.kinds()
    assert kinds == {unread.answer().id: "held"}


def test_clients_that_leave_during_the_release_are_in_it_only_if_their_sockets_got_the_reply(scene):
    agents, checkpoint = scene.agents(48), scene.checkpoint()
    exchanges = checkpoint.hold(*agents)
    reached = set()
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(checkpoint.commit)
        assert exchanges[0].has_bytes(PATIENCE_S)
        for agent, exchange in zip(agents[1:], exchanges[1:], strict=True):
            exchange.vanish()  # So that nothing comes between looking and leaving.
            if exchange.has_bytes():
                reached.add(agent.rollout)
            exchange.reset()
        commit.result().ok()
    kinds = checkpoint.kinds()
    assert kinds.pop(exchanges[0].answer().id) == "held"
    assert {agent.rollout for agent in agents if agent.rows().keys() & kinds.keys()} <= reached

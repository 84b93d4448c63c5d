"""`last_call="latest"` beside a request that made no call, and beside another agent."""

import pytest

from rollbook import RequestRejected, Rollbook
from tests.support.http import bearer


def test_latest_is_the_reply_that_a_rejected_request_went_on_from(own_scene):
    agent = own_scene.agent()
    agent.turn()
    assert agent.ask(n=2).status == 400
    assert agent.tell("finish", last_call="latest").ok()["unproven"] == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="An agent that read its reply, and whose side request failed, sends the same.",
)
def test_latest_is_refused_if_a_worker_rejected_the_agents_last_request(own_scene):
    agent = own_scene.agent()
    agent.delivered()
    assert agent.ask(n=2).status == 400
    assert agent.tell("finish", last_call="latest").error == (409, "latest_unknown")


def test_latest_is_no_reply_of_the_new_agent_if_the_old_ones_key_is_named(own_scene):
    agent = own_scene.agent()
    book = Rollbook(own_scene.cluster.hosts[0].workers, own_scene.cluster.token)
    agent.take(agent.delivered(bearer(old := book.key(agent.rollout))))
    book.restore(own_scene.checkpoint().take().name)
    agent.delivered(bearer(new := book.key(agent.rollout)))
    with pytest.raises(RequestRejected, match="is no API key"):
        book.cancel(agent.rollout, key=book.key("another"))
    with pytest.raises(RequestRejected, match="names no one agent"):
        book.cancel(agent.rollout, key=own_scene.cluster.token)
    with pytest.raises(RequestRejected, match="more than one agent"):
        book.finish(agent.rollout, last_call="latest", key=old)
    assert book.finish(agent.rollout, last_call="latest", key=new).unproven == 0


def test_latest_with_an_id_is_refused_if_a_request_that_was_given_up_came_after_it(own_scene):
    agent = own_scene.agent()
    read = agent.delivered().id
    agent.messages = [{"role": "user", "content": "Given up, and late."}]
    late = agent.delivered().id
    assert agent.tell("finish", last_call=f"latest:{read}").error == (409, "latest_unknown")
    assert agent.tell("finish", last_call=f"latest:{late}").ok()["unproven"] == 1

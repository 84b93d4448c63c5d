"""`last_call="latest"` beside a request that made no call."""


def test_latest_is_refused_if_a_worker_rejected_the_agents_last_request(own_scene):
    agent = own_scene.agent()
    agent.delivered()
    assert agent.ask(n=2).status == 400
    assert agent.tell("finish", last_call="latest").error == (409, "latest_unknown")


def test_latest_is_the_reply_to_a_request_that_was_mended(own_scene):
    agent = own_scene.agent()
    agent.turn()
    assert agent.ask(n=2).status == 400
    agent.turn()
    assert agent.tell("finish", last_call="latest").ok()["unproven"] == 0

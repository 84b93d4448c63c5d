"""`last_call="latest"` beside requests that never reach the ledger."""

import pytest


@pytest.mark.xfail(strict=True, reason="A worker tells no shard of a request that it rejects.")
def test_latest_is_refused_if_a_worker_rejected_the_agents_last_request(own_scene):
    agent = own_scene.agent()
    agent.delivered()
    assert agent.ask(n=2).status == 400
    assert agent.tell("finish", last_call="latest").error == (409, "latest_unknown")

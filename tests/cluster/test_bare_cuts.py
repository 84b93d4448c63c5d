"""A bare SDK behind a balancer that cuts silent connections. `test_balancers.py` has rollbook's clients."""

import pytest

from tests.support.scene import RETRY
from tests.support.waiting import until

KEY = {"Idempotency-Key": "only"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A cut looks like the agent's own timeout.")
def test_a_bare_sdks_keyed_call_that_a_balancer_cuts_is_generated_once(scene):
    agent = scene.agent()
    agent.fields = agent.fields | {"presence_penalty": 0.5}  # So that its tokens cannot be saved.
    agent.generating(KEY).close()
    agent.wait_for_fates("abandoned")
    retry = agent.send(KEY | RETRY)
    until(lambda: len(agent.fates()) == 2, "the retry")
    agent.let_generate()
    retry.answer().ok()
    assert agent.generated == 1

"""Stories that fail. A change of timing gives a seed another story, so diagnose these before making one."""

import pytest

from tests.sim.going_back import story


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An ack stands, whatever the snapshot has.")
def test_an_acked_reply_is_not_trained_on_once_its_agent_has_started_afresh():
    assert not story(7001279).failure


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Not diagnosed. It may be the oracle.")
def test_a_checkpoint_lists_no_discarded_call_as_unconfirmed():
    assert not story(7002218).failure

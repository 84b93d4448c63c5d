"""Forks that no seed makes."""

from unittest.mock import patch

import pytest

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.core.prefix import ForkedFrom
from rollbook.protocol.control import forking
from rollbook.protocol.control.shards import Shards
from rollbook.sim.engine import flatten
from tests.sim.stage import perform


async def a_history_is_too_large_to_copy(stage):
    made = await stage.call(stage.workers[0])

    async def fork(_, session):
        with patch.object(limits, "ANCESTRY_BYTES", 1), pytest.raises(ApiError) as refused:
            await forking.fork(Shards(session), ForkedFrom(made.prompt.rollout, made.call), ["c"], flatten)
        states = await forking.fork(Shards(session), ForkedFrom("none", "none"), ["c"], flatten)
        return refused.value.status, states

    assert await stage.requests.ask("fork", fork) == (413, ["no_source"])


def test_a_history_that_is_too_large_gets_413_and_leaves_the_id_free():
    assert perform(a_history_is_too_large_to_copy, 1, None) is None

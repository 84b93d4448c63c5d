"""A lost probe does not pass for a client's death."""

from types import SimpleNamespace

import pytest

from rollbook.protocol.waiting import now
from rollbook.server.calls.paused_clients import is_heard_again
from tests.sim.lookouts import in_virtual_time


@pytest.mark.parametrize("lost, heard", [(2, True), (99, False)])
@in_virtual_time
async def test_a_client_is_heard_again_though_some_probes_are_lost(lost, heard):
    began, asked = now(), []

    def silent_s():
        answered_at = began + 1 + lost * (0.6 if asked else 1.1)
        return now() - (answered_at if now() > answered_at else began)

    client = SimpleNamespace(silent_s=silent_s, presence=lambda: asked.append(now()))
    assert await is_heard_again(client) == heard

"""Work that nobody waits for says when it fails, and does not flood the log."""

import asyncio
import logging
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol import trouble
from rollbook.protocol.keepers import janitor
from rollbook.protocol.ports import ControlUnavailable
from rollbook.server.control_api.routes import guarded
from tests.sim.stage import perform
from tests.sim.storage_steps import checkpoint


@pytest.mark.parametrize("every", [1, 2])
def test_an_hour_of_failures_takes_a_few_lines(every, caplog, monkeypatch):
    caplog.set_level(logging.INFO)
    job = trouble.Trouble(logging.getLogger(__name__), "The job")

    def attempt(second, fails):
        monkeypatch.setattr(trouble, "now", lambda: second)
        with job.catching(TimeoutError):
            if fails:
                raise TimeoutError

    for second in range(3600):
        attempt(second, fails=second % every == 0)
    attempt(3600, fails=False)
    assert caplog.messages[0] == "The job failed: TimeoutError"
    assert caplog.messages[-1] == "The job works again."
    assert 10 <= sum("failed" in line for line in caplog.messages) <= 15
    caplog.clear()
    attempt(7200, fails=True)
    attempt(7200 + trouble.FIRST_QUIET_S, fails=True)
    assert caplog.messages == [
        "The job failed: TimeoutError",
        "The job failed 2 times in a row: TimeoutError",
    ]


def test_a_shard_that_cannot_read_the_checkpoints_says_so_and_backs_off():
    tries = []

    async def script(stage):
        view = stage.program(keeper_name(stage.leader))._process.view
        working = view.checkpoints

        async def failing():
            tries.append(stage.world.now)
            raise ControlUnavailable("too slow")

        view.checkpoints = failing
        await stage.requests.delete_checkpoint(await checkpoint(stage, "c"))
        await asyncio.sleep(60)
        view.checkpoints = working
        await asyncio.sleep(10)

    with patch.object(janitor, "logger") as logger:
        assert not perform(script, 1)
    lines = [call.args[0] % call.args[1:] for call in logger.method_calls]
    assert all(line.startswith("Freeing deleted checkpoints in shard 0") for line in lines)
    assert "too slow" in lines[0]
    assert "works again" in lines[-1]
    assert len(lines) <= 5 < len(tries) < 30


async def test_a_request_that_fails_after_its_client_has_left_is_logged(caplog):
    begun, left = asyncio.Event(), asyncio.Event()

    async def route(_: web.Request):
        begun.set()
        await left.wait()
        raise KeyError("a bug")

    request = make_mocked_request("POST", "/v1/weights", headers={"Authorization": "Bearer token"})
    handling = asyncio.create_task(guarded(route, SimpleNamespace(token="token"))(request))
    await begun.wait()
    handling.cancel()
    await asyncio.wait([handling])
    left.set()
    for _ in range(5):
        await asyncio.sleep(0)
    [record] = caplog.records
    assert record.message == "POST /v1/weights failed after its client had left."
    assert "a bug" in caplog.text

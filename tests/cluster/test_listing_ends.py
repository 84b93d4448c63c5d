"""How a list ends."""

import json
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from rollbook.server.control_api.request import Request


def test_rollouts_in_another_state_are_named_as_covered(scene):
    live, finished = scene.agents(2)
    live.turn()
    finished.tell("finish", last_call=finished.turn()).ok()
    answer = scene.cluster.get(f"/v1/samples?rollouts={live.rollout},{finished.rollout}&state=finished")
    *samples, end = map(json.loads, answer.body.splitlines())
    assert [each["rollout"] for each in samples] == [finished.rollout]
    assert [each["state"] for each in end["rollouts"]] == ["live", "finished"]


async def test_a_list_whose_client_has_left_ends_quietly(monkeypatch):
    async def pages():
        yield [1]
        raise AssertionError("It read on.")

    monkeypatch.setattr(web.StreamResponse, "write", AsyncMock(side_effect=ConnectionResetError))
    request = SimpleNamespace(http=make_mocked_request("GET", "/v1/calls"), worker=MagicMock())
    assert (await Request.stream(request, pages())).status == 200

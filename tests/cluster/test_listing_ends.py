"""How a list ends."""

import json
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from rollbook import Rollbook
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


def test_the_shares_of_a_listing_together_are_the_whole(scene):
    for agent in scene.agents(12):
        agent.tell("finish", last_call=agent.turn()).ok()
    name, book = scene.checkpoint().take().name, Rollbook(scene.cluster.workers, scene.cluster.token)
    for listing in (
        book.calls,
        partial(book.checkpoint_calls, name),
        book.all_samples,
        partial(book.all_samples, checkpoint=name),
    ):
        whole = Counter(each.rollout for each in listing())
        shares = [Counter(each.rollout for each in listing(share=(rank, 4))) for rank in range(4)]
        assert sum(shares, Counter()) == whole not in shares
    for path in ("/v1/calls?share=4/4", "/v1/rollouts/r/calls?share=0/2", "/v1/samples?rollouts=r&share=0/2"):
        assert scene.cluster.get(path).error == (400, "invalid_request")

"""Against a real cluster. A receipt shows in that a retry with no key gets no replay of its reply."""

import pytest

from rollbook.agent import AsyncHttpClient
from tests.support.dialects import DIALECTS
from tests.support.http import bearer, fetch
from tests.support.sdks import sdk_for

RETRY = {"x-stainless-retry-count": "1"}


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("dialect", DIALECTS, ids=lambda dialect: dialect.name)
async def test_every_reply_that_was_read_has_a_receipt_which_proves_nothing(scene, book, dialect, streamed):
    agent, http, requests = scene.agent(), AsyncHttpClient(), []
    base, key = book.base_url(agent.rollout).removesuffix("/v1"), book.key(agent.rollout)

    async def note(request):
        requests.append(request)

    http.event_hooks["request"].append(note)
    async with sdk_for(dialect, base, key, http_client=http) as sdk:
        first, _, echo = await sdk.ask(history := [{"role": "user", "content": "Fix it."}], streamed)
        await sdk.ask([{"role": "user", "content": "Name this task."}], streamed)
        await sdk.ask(history + echo, streamed)
    assert [sample.calls for sample in book.samples(agent.rollout)] == [[first]]
    for request in requests[1:]:
        assert fetch("POST", str(request.url), request.content, bearer(key) | RETRY).status == 200
    assert len(agent.rows()) == 5


def test_the_routes_take_only_the_rollouts_key_and_well_formed_receipts(scene, book):
    agent, other = scene.agents(2)
    answer = agent.delivered({"Rollbook-Receipts": "none"})
    receipt, base = answer.headers["Rollbook-Receipt"], book.base_url(agent.rollout)
    assert "Rollbook-Receipt" not in other.ask().headers

    def post(receipts, rollout=agent.rollout, base=base):
        return fetch(
            "POST", f"{base}/receipts", None, bearer(book.key(rollout)) | {"Rollbook-Receipts": receipts}
        ).status

    assert [post(receipt, other.rollout), post(answer.id), post(",".join([receipt] * 65))] == [401, 400, 400]
    assert agent.ask({"Rollbook-Receipts": "yes"}).status == 400
    assert post(receipt, other.rollout, book.base_url(other.rollout)) == 204
    assert agent.delivered(RETRY).id == answer.id
    assert post(f"{receipt}, {receipt}") == 204
    assert agent.delivered({"x-stainless-retry-count": "2"}).id != answer.id
    assert fetch("GET", f"{base}/workers", None, bearer(book.key(other.rollout))).status == 401
    listed = fetch("GET", f"{base}/workers", None, bearer(book.key(agent.rollout))).json["workers"]
    assert sorted(listed) == sorted(scene.cluster.workers)

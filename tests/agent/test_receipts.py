"""Against a real cluster. A receipt shows in that a retry with no key gets no replay of its reply."""

from contextlib import closing
from http.client import HTTPConnection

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


def test_small_requests_get_the_same_answers_with_and_without_aiohttp(scene, book):
    agent, (host, port) = scene.agent(), book.urls[0].removeprefix("http://").split(":")
    receipt = agent.delivered({"Rollbook-Receipts": "none"}).headers["Rollbook-Receipt"]
    key, base = bearer(book.key(agent.rollout)), f"/r/{agent.rollout}/v1"
    requests = [
        ("GET", f"{base}/workers", key),
        ("POST", f"/t/1{base}/receipts", key),
        ("POST", f"{base}/receipts", key | {"Rollbook-Receipts": receipt}),
        ("POST", f"{base}/receipts", key | {"Rollbook-Receipts": "?", "Anthropic-Version": "1"}),
        ("GET", f"{base}/workers", bearer("wrong")),
        ("GET", f"{base}/receipts", key),  # This and the next are aiohttp's, and so is all that follows them.
        ("POST", f"{base}/chat/completions", key),
    ]
    with closing(HTTPConnection(host, int(port))) as connection:

        def ask(method, target, headers):
            connection.request(method, target, headers=headers)
            with connection.getresponse() as answer:
                return answer.status, dict(answer.headers) | {"Date": ""}, answer.read()

        plain, routed = ([ask(*each) for each in requests] for _ in range(2))
    assert plain == routed and [status for status, *_ in plain] == [200, 204, 204, 400, 401, 404, 400]

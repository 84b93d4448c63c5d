"""Against a real cluster."""

import pytest

from rollbook.agent import AsyncHttpClient
from tests.support.dialects import DIALECTS
from tests.support.http import bearer, fetch
from tests.support.sdks import sdk_for
from tests.support.waiting import until


def proofs(book, rollout):
    return {span.call: span.proof for sample in book.samples(rollout) for span in sample.spans}


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("dialect", DIALECTS, ids=lambda dialect: dialect.name)
async def test_every_reply_that_was_read_is_proven(scene, book, dialect, streamed):
    rollout, history = scene.agent().rollout, [{"role": "user", "content": "Fix it."}]
    base = book.base_url(rollout).removesuffix("/v1")
    async with sdk_for(dialect, base, book.key(rollout), http_client=AsyncHttpClient()) as sdk:
        first, _, echo = await sdk.ask(history, streamed)
        aside, _, _ = await sdk.ask([{"role": "user", "content": "Name this task."}], streamed)
        last, _, _ = await sdk.ask(history + echo, streamed)
    book.cancel(rollout)
    until(lambda: len(proofs(book, rollout)) == 3, "the samples")
    assert proofs(book, rollout) == {first: "quoted", aside: "acked", last: "acked"}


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
    assert proofs(book, agent.rollout) == {answer.id: "socket"}
    assert post(f"{receipt}, {receipt}") == 204 and proofs(book, agent.rollout) == {answer.id: "acked"}
    assert fetch("GET", f"{base}/workers", None, bearer(book.key(other.rollout))).status == 401
    listed = fetch("GET", f"{base}/workers", None, bearer(book.key(agent.rollout))).json["workers"]
    assert sorted(listed) == sorted(scene.cluster.workers)

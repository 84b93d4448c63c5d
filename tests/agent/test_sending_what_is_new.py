"""Long histories from the official SDKs, through both of our clients, to a real cluster."""

import os
from contextlib import ExitStack

import openai
import pytest

from rollbook.agent import AsyncHttpClient, HttpClient
from tests.agent.relays import relayed
from tests.support.dialects import DIALECTS
from tests.support.sdks import sdk_for


def long_message():
    return {"role": "user", "content": os.urandom(7000).hex(" ", 3) + " héllo 🌍" * 200}


def misses(scene, book):
    lines = [line for url in book.urls for line in scene.cluster.get("/metrics", at=url).body.splitlines()]
    return sum(float(line.split()[1]) for line in lines if line.startswith(b"rollbook_piece_misses_total"))


@pytest.mark.parametrize("client", ["exec", "HTTP client"])
@pytest.mark.parametrize("dialect", DIALECTS, ids=lambda dialect: dialect.name)
async def test_only_a_rollouts_first_call_misses_and_every_link_is_verified(scene, book, dialect, client):
    agent, history, calls, before = scene.agent(), [], [], misses(scene, book)
    with ExitStack() as stack:
        origin, options = book.urls[0], {"max_retries": 0}
        if client == "exec":
            origin = stack.enter_context(relayed(book, agent.rollout, origin))
        else:
            options["http_client"] = AsyncHttpClient()
        async with sdk_for(dialect, f"{origin}/r/{agent.rollout}", book.key(agent.rollout), **options) as sdk:
            for streamed in False, True, False:
                history.append(long_message())
                call, _, echo = await sdk.ask(history, streamed)
                history += echo
                calls.append(call)
    assert set(agent.rows()) == set(calls) and misses(scene, book) == before + 1
    assert [agent.link(call) for call in calls[1:]] == [("verified", call) for call in calls[:-1]]


def test_pieces_outlast_a_restore_and_a_call_outlasts_their_loss(scene, book):
    agent, own = scene.agent(), book.urls[0]

    def started():
        url, key = f"{own}/r/{agent.rollout}/v1", book.key(agent.rollout)
        return openai.OpenAI(base_url=url, api_key=key, http_client=HttpClient(book.urls), max_retries=0)

    def turn(sdk, history):
        reply = sdk.chat.completions.create(messages=history, **agent.fields)
        assert scene.upstream.requests[agent.rollout][-1]["messages"] == history
        agent.wait_for_fate(reply.id, "delivered")
        return [*history, {"role": "assistant", "content": reply.choices[0].message.content}, long_message()]

    with started() as sdk:
        saved = turn(sdk, [long_message()])
        name = scene.checkpoint().take().name
        turn(sdk, turn(sdk, saved))
    book.restore(name)
    before = misses(scene, book)
    with started() as sdk:
        history = turn(sdk, saved)
        assert misses(scene, book) == before
        scene.cluster.kill_worker(own)
        turn(sdk, history)
    assert len(agent.rows()) == 3

"""Long histories from the official SDKs, through both of our clients, to a real cluster."""

import asyncio
import os
import shutil
from contextlib import contextmanager

import openai
import pytest

from rollbook.agent import AsyncHttpClient, HttpClient
from rollbook.drill.races.proxies import running_proxy
from rollbook.drill.settings import Proxy
from tests.agent.relays import relayed
from tests.support.dialects import DIALECTS
from tests.support.sdks import sdk_for


def long_message():
    return {"role": "user", "content": os.urandom(7000).hex(" ", 3) + " héllo 🌍" * 200}


@contextmanager
def through(client, book, rollout, origin):
    """The rollout's URL, and an SDK's options."""
    if client == "exec":
        with relayed(book, rollout, origin) as relay:
            yield f"{relay}/r/{rollout}", {"max_retries": 0}
    else:
        yield f"{origin}/r/{rollout}", {"max_retries": 0, "http_client": AsyncHttpClient()}


def misses(scene, book):
    lines = [line for url in book.urls for line in scene.cluster.get("/metrics", at=url).body.splitlines()]
    return sum(float(line.split()[1]) for line in lines if line.startswith(b"rollbook_piece_misses_total"))


@pytest.mark.parametrize("client", ["exec", "HTTP client"])
@pytest.mark.parametrize("dialect", DIALECTS, ids=lambda dialect: dialect.name)
async def test_no_call_misses_and_every_link_is_verified(scene, book, dialect, client):
    agent, history, calls, before = scene.agent(), [], [], misses(scene, book)
    with through(client, book, agent.rollout, book.urls[0]) as (base, options):
        async with sdk_for(dialect, base, book.key(agent.rollout), **options) as sdk:
            for streamed in False, True, False:
                history.append(long_message())
                call, _, echo = await sdk.ask(history, streamed)
                history += echo
                calls.append(call)
    assert set(agent.rows()) == set(calls) and misses(scene, book) == before
    assert [agent.link(call) for call in calls[1:]] == [("verified", call) for call in calls[:-1]]


def test_a_prompt_of_token_ids_is_sent_once(scene, book):
    agent, prompt, calls, before = scene.agent(), [], [], misses(scene, book)
    url, key = book.base_url(agent.rollout), book.key(agent.rollout)
    with openai.OpenAI(base_url=url, api_key=key, http_client=HttpClient(), max_retries=0) as sdk:
        for _ in range(3):
            prompt += [100 + byte for byte in os.urandom(5000)]
            reply = sdk.completions.create(
                prompt=prompt, extra_body={"return_token_ids": True}, **agent.fields
            )
            assert scene.upstream.requests[agent.rollout][-1]["prompt"] == prompt
            prompt += reply.choices[0].token_ids
            calls.append(reply.id)
    assert agent.link(calls[2]) == ("verified", calls[1]) and misses(scene, book) == before + 1


@pytest.mark.parametrize("client", ["exec", "HTTP client"])
@pytest.mark.parametrize("program", ["nginx", "haproxy"])
async def test_each_request_makes_one_exact_call_through_a_proxy(scene, book, tmp_path, program, client):
    if not shutil.which(program):
        pytest.skip(f"It needs {program}.")
    agent, asked = scene.agent(), [[long_message()]]
    async with running_proxy(Proxy(program), tmp_path / "proxy", book.urls) as origin:
        with through(client, book, agent.rollout, origin) as (base, options):
            key = book.key(agent.rollout)
            async with openai.AsyncOpenAI(base_url=f"{base}/v1", api_key=key, **options) as sdk:
                for _ in range(6):
                    reply = await sdk.chat.completions.create(messages=asked[-1], **agent.fields)
                    said = {"role": "assistant", "content": reply.choices[0].message.content}
                    asked.append([*asked[-1], said, long_message()])
        await asyncio.to_thread(agent.wait_for_fates, *["delivered"] * 6)  # The last receipt needs the proxy.
    assert [each["messages"] for each in scene.upstream.requests[agent.rollout]] == asked[:-1]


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

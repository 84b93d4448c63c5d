"""An agent's process is stopped for a snapshot while its reply is held."""

import asyncio
import json
import os
import re
import signal
import subprocess
import sys
from contextlib import closing
from urllib.parse import urlsplit

import pytest
from openai import AsyncOpenAI

from rollbook.agent import AsyncHttpClient
from tests.support.http import bearer, fetch
from tests.support.waiting import PATIENCE_S, until

AGENT = """
import json, sys
from openai import OpenAI
from rollbook.agent import HttpClient, route

route.PROBE_EVERY_S = 0.02
url, key, request = sys.argv[1:]
client = OpenAI(base_url=url, api_key=key, http_client=HttpClient(), max_retries=0)
print(client.chat.completions.create(**json.loads(request)).id)
"""


@pytest.fixture
def generating(scene, book):
    agent = scene.agent()
    scene.upstream.stalled.add(agent.rollout)
    command = [
        sys.executable,
        "-c",
        AGENT,
        book.base_url(agent.rollout),
        book.key(agent.rollout),
        json.dumps({"messages": agent.messages, **agent.fields}),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            until(lambda: agent.generated, "the call")
            yield agent, process
        finally:
            process.kill()


def reply_of(process):
    os.kill(process.pid, signal.SIGCONT)
    said, complaints = process.communicate(timeout=PATIENCE_S)
    assert (process.returncode, complaints) == (0, "")
    return said.strip()


def has_receipt(agent, call):
    """Or a retry with no key would get that reply again."""
    return agent.delivered({"x-stainless-retry-count": "9"}).id != call


@pytest.mark.parametrize("restored", [False, True])
def test_its_receipt_comes_as_it_exits_and_counts_only_in_its_own_timeline(scene, book, generating, restored):
    (agent, process), checkpoint = generating, scene.checkpoint()
    checkpoint.prepare().ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    os.kill(process.pid, signal.SIGSTOP)
    checkpoint.commit().ok()
    if restored:  # Nobody stopped this agent, and the one that the snapshot brings back lacks the reply.
        book.restore(checkpoint.name)
    call = reply_of(process)
    assert checkpoint.kinds() == {call: "held"} and agent.generated == 1
    assert agent.fates() == {call: "owed" if restored else "delivered"}
    assert has_receipt(agent, call) != restored


def test_a_receipt_comes_at_exit_after_a_rolling_hold(scene, book, generating):
    agent, process = generating

    def snapshot(rollout):
        if rollout == agent.rollout:
            agent.let_generate()
            scene.cluster.wait_for_calls("held", 1)

    with book.rolling(name := scene.checkpoint().name) as roll:
        roll.each(snapshot)
        call = reply_of(process)
    assert [(row.id, row.kind) for row in book.checkpoint_calls(name) if row.rollout == agent.rollout] == [
        (call, "held")
    ]
    assert has_receipt(agent, call)


async def test_a_memory_image_whose_connection_is_gone_gets_the_reply_that_it_is_owed(scene, book):
    """The relay stands for the sandbox that read the reply at the reopening, and was then thrown away."""
    agent, checkpoint, worker = scene.agent(), scene.checkpoint(), urlsplit(scene.cluster.next_worker())
    restored = asyncio.Event()

    async def copy(source, sink):
        while data := await source.read(2**16):
            sink.write(data)

    async def read_as_original(source):
        receipt = re.search(r"Rollbook-Receipt: (\S+)", (await source.readuntil(b"\r\n\r\n")).decode())[1]
        headers = bearer(book.key(agent.rollout)) | {"Rollbook-Receipts": receipt}
        await asyncio.to_thread(fetch, "POST", f"{book.base_url(agent.rollout)}/receipts", None, headers)
        await restored.wait()

    async def relay(from_agent, to_agent):
        from_worker, to_worker = await asyncio.open_connection(worker.hostname, worker.port)
        with closing(to_agent), closing(to_worker):
            to_worker.write(first := await from_agent.read(2**16))
            imaged = b"/chat/completions" in first and not restored.is_set()
            back = read_as_original(from_worker) if imaged else copy(from_worker, to_agent)
            ways = [asyncio.create_task(each) for each in (copy(from_agent, to_worker), back)]
            for way in (await asyncio.wait(ways, return_when=asyncio.FIRST_COMPLETED))[1]:
                way.cancel()

    def checkpoint_and_restore():
        until(lambda: agent.generated, "the call")
        checkpoint.prepare().ok()
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 1)
        checkpoint.commit().ok()
        book.restore(checkpoint.name)

    scene.upstream.stalled.add(agent.rollout)
    with closing(await asyncio.start_server(relay, "127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/r/{agent.rollout}/v1"
        options = {"api_key": book.key(agent.rollout), "http_client": AsyncHttpClient(), "max_retries": 0}
        async with AsyncOpenAI(base_url=url, **options) as client:
            reply = asyncio.create_task(
                client.chat.completions.create(messages=agent.messages, **agent.fields)
            )
            await asyncio.to_thread(checkpoint_and_restore)
            restored.set()
            call = (await reply).id
    assert checkpoint.kinds() == {call: "held"} and agent.generated == 1
    assert has_receipt(agent, call)

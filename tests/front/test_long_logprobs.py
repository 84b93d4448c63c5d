"""A long reply with `top_logprobs` reaches its client whole, and no step parses them."""

import asyncio
import json

import pytest
from aiohttp import web

from rollbook.protocol.workers.scheduler import LARGE_REPLY_BYTES, Scheduler
from rollbook.wire import rows
from rollbook.wire.chat import history_in
from rollbook.wire.parsing import jsontext
from tests.wire.samples import answer

TOKENS = 1000
ENTRY = {"token": "a\u2028", "logprob": -0.25, "bytes": [97]}
LISTED = [ENTRY | {"top_logprobs": [ENTRY] * 20}] * TOKENS
ASKED = {
    "chat/completions": {"messages": [{"role": "user", "content": "Hi"}], "logprobs": True},
    "responses": {"input": "Hi", "instructions": "\ud83d", "include": ["message.output_text.logprobs"]},
}


@pytest.fixture
def parsed(monkeypatch):
    sizes, decode = [], jsontext._decode
    monkeypatch.setattr(jsontext, "_decode", lambda text: sizes.append(len(text)) or decode(text))
    return sizes


async def ask(front, path, stream=False):
    said = answer(tokens=[7] * TOKENS)
    said["choices"][0]["logprobs"]["content"] = LISTED
    text = json.dumps(said, separators=(",", ":"), ensure_ascii=False).replace('"bytes"', '\n"bytes"')
    front.engine.script = [web.Response(body=text.encode())]
    body = ASKED[path] | {"model": "m", "top_logprobs": 20, "stream": stream}
    async with front.http.post(f"/r/a/v1/{path}", json=body, headers={"x-api-key": front.token}) as response:
        assert response.status == 200
        text = await response.text()
    if not stream:
        return json.loads(text)
    return [json.loads(line[6:]) for line in text.splitlines() if line.startswith("data: {")]


def copies(value):
    inner = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return 1 if value == LISTED else sum(map(copies, inner))


@pytest.mark.parametrize(
    ("path", "stream", "count"),
    [
        ("chat/completions", False, 1),
        ("chat/completions", True, 1),
        ("responses", False, 1),
        ("responses", True, 5),
    ],
)
async def test_long_logprobs_are_sent_and_replayed_unparsed(front, parsed, path, stream, count):
    first = await ask(front, path, stream)
    assert copies(first) == count
    front.worker.replay = front.worker.drafts[0].row
    assert await ask(front, path, stream) == first
    assert max(parsed) < 2**16


async def test_no_reader_of_their_row_parses_them(front, parsed):
    reply = await ask(front, "chat/completions")
    row = front.worker.drafts[0].row
    assert json.loads(rows.renamed(row, "other")[0]) == reply | {"id": "other"}
    assert json.loads(rows.reply_of(row))["content"] == "Hello."
    assert rows.delta_of(row).origin.finish_reason == "stop"
    assert history_in([row]) == history_in([lighter := rows.without_logprobs(row)])
    assert max(*parsed, rows.opened_size(lighter)) < 2**16


async def test_large_replies_are_read_one_to_a_turn_and_a_small_one_goes_between():
    scheduler, order = Scheduler(), []

    async def read(size):
        await scheduler.for_reply(size)
        order.append(size)

    sizes = [LARGE_REPLY_BYTES + 1] * 8
    tasks = [asyncio.create_task(read(size)) for size in (*sizes, 1)]
    async with asyncio.timeout(30):
        while (before := sum(order)) < sum(sizes):
            await asyncio.sleep(0)
            assert sum(order) - before <= sizes[0] + 1
    assert order.index(1) < len(sizes) and all(task.done() for task in tasks)

import asyncio
import hmac
import json
from unittest.mock import ANY

import openai
import pytest
from aiohttp import web

from rollbook.core.errors import ApiError
from rollbook.wire.engine_answer import ASK_FOR
from tests.wire.samples import answer, as_quoted, assistant, call, result, user

BODY = {"model": "m", "messages": [user("Hi")]}
TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]


@pytest.fixture
async def sdk(front):
    async with openai.AsyncOpenAI(base_url=f"{front.url}/r/ep.1/v1", api_key=front.token) as client:
        yield client


async def complete(sdk, streamed, **fields):
    if not streamed:
        return await sdk.chat.completions.create(**fields)
    async with sdk.chat.completions.stream(**fields, stream_options={"include_usage": True}) as stream:
        return await stream.get_final_completion()


async def post(front, path="/r/ep.1/v1/chat/completions", headers=None, body=BODY):
    headers = {"Authorization": f"Bearer {front.token}"} if headers is None else headers
    async with front.http.post(path, json=body, headers=headers) as response:
        return response, await response.read()


def raw(front, version="1.1", header=""):
    body = json.dumps(BODY)
    return (
        f"POST /r/a/v1/chat/completions HTTP/{version}\r\nHost: h\r\nx-api-key: {front.token}\r\n{header}"
        f"Content-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("content", [None, "Running\u2028both."])
async def test_the_sdk_gets_tool_calls_and_its_echo_quotes_them(front, sdk, streamed, content):
    calls = [call("a", arguments='{"x": 1.0}'), call("b", arguments="{oops")]
    front.engine.script = [answer(assistant(content, *calls, reasoning="Hm."), logprobs=[-0.1, -2])]
    reply = await complete(sdk, streamed, **BODY, tools=TOOLS, logprobs=True)
    choice = reply.choices[0]
    assert (reply.id, reply.usage.total_tokens, choice.finish_reason) == ("call-1", 5, "tool_calls")
    assert (choice.message.content, choice.message.reasoning) == (content, "Hm.")
    assert [(c.id, c.function.arguments) for c in choice.message.tool_calls] == [
        ("a", '{"x": 1.0}'),
        ("b", "{oops"),
    ]
    assert [entry.logprob for entry in choice.logprobs.content] == [-0.1, -2]

    messages = [user("Hi"), choice.message.model_dump(), result("a", "1"), result("b", "2")]
    second = await complete(sdk, streamed, model="m", messages=messages, tools=TOOLS)
    assert (second.choices[0].message.content, second.choices[0].logprobs) == ("Hello.", None)
    assert front.worker.requests[1].fingerprint.quote == as_quoted(front.worker.drafts[0].history_digest)
    for headers, body in front.engine.seen:
        assert front.token not in str(headers) and "stream" not in body and "stream_options" not in body


async def test_a_replay_is_the_same_reply_streamed_or_not(front, sdk):
    _, first = await post(front)
    front.worker.replay = front.worker.drafts[0].row
    assert (await post(front))[1] == first
    streamed = await complete(sdk, True, **BODY)
    assert (streamed.id, streamed.choices[0].message.content) == ("call-1", "Hello.")
    assert len(front.engine.seen) == 1


async def test_listing_models_is_not_a_call(front, sdk):
    assert [model.id async for model in sdk.models.list()] == ["m"]
    assert front.worker.requests == []


async def test_a_rollouts_key_opens_only_that_rollout(front):
    key = hmac.new(front.token.encode(), b"ep.1", "sha256").hexdigest()
    for headers in ({"x-api-key": key}, {"Authorization": f"bearer {key}"}):
        assert (await post(front, headers=headers))[0].status == 200
        assert (await post(front, "/r/ep.2/v1/chat/completions", headers))[0].status == 401
    for headers in ({}, {"Authorization": "Bearer "}, {"x-api-key": "é"}):
        assert (await post(front, headers=headers))[0].status == 401
    assert len(front.worker.requests) == 2


async def test_the_worker_learns_the_timeline_and_how_a_retry_is_marked(front):
    await post(front, headers={"x-api-key": front.token, "x-stainless-retry-count": "0"})
    marked = {"x-api-key": front.token, "x-stainless-retry-count": "2", "Idempotency-Key": "k"}
    await post(front, "/t/3/r/a:b/v1/chat/completions", marked)
    plain, retry = front.worker.requests
    assert (plain.rollout, plain.timeline, plain.retry, plain.key) == ("ep.1", None, 0, None)
    assert (retry.rollout, retry.timeline, retry.retry, len(retry.key)) == ("a:b", 3, 2, 16)


@pytest.mark.parametrize(
    "path, extra, status, code",
    [
        ("/r/-a/v1/chat/completions", {}, 400, "invalid_rollout"),
        ("/t/0/r/a/v1/chat/completions", {}, 400, "invalid_timeline"),
        ("/r/a/chat/completions", {}, 404, "unknown_url"),
        ("/r/a/v1/chat/completions", {"n": 4}, 400, "unsupported_parameter"),
        ("/r/a/v1/chat/completions", {"user": "x" * 2**20}, 413, "request_too_large"),
    ],
)
async def test_a_bad_request_never_reaches_the_worker(front, path, extra, status, code):
    response, body = await post(front, path, body=BODY | extra)
    assert (response.status, json.loads(body)["error"]["code"]) == (status, code)
    assert front.worker.requests == []


@pytest.mark.parametrize("status, tries", [(410, 1), (502, 1), (503, 2)])
async def test_the_sdk_retries_only_a_503(front, sdk, status, tries):
    front.worker.error = ApiError(status, "the_code", "Why.")
    with pytest.raises(openai.APIStatusError) as caught:
        await sdk.with_options(max_retries=1).chat.completions.create(**BODY)
    assert (caught.value.status_code, caught.value.code) == (status, "the_code")
    assert ("Retry-After" in caught.value.response.headers) == (status == 503)
    assert [request.retry for request in front.worker.requests] == [False, True][:tries]


async def test_an_upstream_4xx_is_passed_on(front):
    front.engine.script = [web.Response(status=422, body=b"too long", content_type="text/plain")]
    response, body = await post(front)
    assert (response.status, response.content_type, body) == (422, "text/plain", b"too long")
    assert len(front.engine.seen) == 1


@pytest.mark.parametrize(
    "kept, last",
    [(("1.1", ""), ("1.1", "Connection: close\r\n")), (("1.0", "Connection: keep-alive\r\n"), ("1.0", ""))],
)
async def test_each_request_gets_one_response_and_the_last_closes(front, kept, last):
    reader, writer = await asyncio.open_connection("127.0.0.1", front.port)
    writer.write(raw(front, *kept) * 2 + raw(front, *last))
    for number in (1, 2, 3):
        head = await reader.readuntil(b"\r\n\r\n")
        assert head.startswith(f"HTTP/{kept[0]} 200 OK".encode())
        body = await reader.readexactly(int(head.split(b"Content-Length:")[1]))
        assert json.loads(body)["id"] == f"call-{number}"
    assert await reader.read() == b""
    writer.close()


async def test_a_client_declared_gone_gets_no_response(front):
    front.worker.error = ApiError(499, "client_gone", "The client left.")
    reader, writer = await asyncio.open_connection("127.0.0.1", front.port)
    writer.write(raw(front))
    assert await reader.read() == b""
    writer.close()


async def test_a_client_that_leaves_stops_the_generation(front):
    front.engine.script = ["hang"]
    _, writer = await asyncio.open_connection("127.0.0.1", front.port)
    writer.write(raw(front))
    await front.engine.hanging.wait()
    writer.close()
    await front.engine.left.wait()
    assert front.worker.drafts == []


async def test_a_count_asks_for_one_token_whatever_else_the_request_says(front):
    prompt = {"model": "m", "messages": [user("Hi")], "chat_template_kwargs": {"enable_thinking": False}}
    more = {"max_completion_tokens": 30_000, "min_tokens": 30_000, "best_of": 9, "prompt_logprobs": 20}
    headers = {"Authorization": f"Bearer {front.token}"}
    async with front.http.post("/r/a/v1/messages/count_tokens", json=prompt | more, headers=headers) as got:
        assert await got.json() == {"input_tokens": 3}
    assert front.engine.seen[0][1] == prompt | {"max_tokens": 1, "rid": ANY, "request_id": ANY} | ASK_FOR


async def test_a_null_top_logprobs_does_not_reach_the_engine(front):
    body, headers = (
        {"messages": [user("Hi")], "top_logprobs": None},
        {"Authorization": f"Bearer {front.token}"},
    )
    async with front.http.post("/r/a/v1/chat/completions", json=body, headers=headers) as got:
        assert got.status == 200
    assert "top_logprobs" not in front.engine.seen[0][1]

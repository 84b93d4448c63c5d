"""The official SDKs against each dialect."""

import json

import anthropic
import openai
import pytest
from aiohttp import web
from pydantic import TypeAdapter

from rollbook.core.errors import ApiError
from tests.support.dialects import Messages, Responses, events_in, every_dialect, streamed_or_not
from tests.support.sdks import ERRORS, sdk_for
from tests.wire.samples import answer, as_quoted, assistant, call, user

ARGUMENTS = ['{"x": 1.0}', "{oops", "", "[1]", '{"x": NaN}', '{"x": "\\ud83d"}', '{"_raw_arguments": "{}"}']
REPLIES = {
    "text": assistant("One\u2028line."),
    "empty": assistant(""),
    "only_reasoning": assistant(None, reasoning_content="Hm."),
    "only_calls": assistant(None, call("a")),
    "everything": assistant(
        "Both.", *(call(f"c{i}", arguments=text) for i, text in enumerate(ARGUMENTS)), reasoning="Hm."
    ),
}


@every_dialect
@streamed_or_not
@pytest.mark.parametrize("reply", REPLIES)
async def test_what_an_sdk_echoes_quotes_the_reply(front, dialect, streamed, reply):
    front.engine.script = [answer(REPLIES[reply])]
    async with sdk_for(dialect, f"{front.url}/r/a", front.token) as sdk:
        id, text, echo = await sdk.ask([user("Hi")], streamed)
        assert (id, text) == ("call-1", REPLIES[reply]["content"] or "")
        await sdk.ask([user("Hi"), *echo, user("Go on.")], streamed)
    assert front.worker.requests[0].id_prefix == dialect.prefix
    assert front.worker.requests[1].fingerprint.quote == as_quoted(front.worker.drafts[0].history_digest)


@pytest.mark.parametrize("finish", ["tool_calls", "length"])
@pytest.mark.parametrize(
    "dialect, whole, event",
    [
        (Responses, openai.types.responses.Response, openai.types.responses.ResponseStreamEvent),
        (Messages, anthropic.types.Message, anthropic.types.RawMessageStreamEvent),
    ],
    ids=["responses", "messages"],
)
async def test_replies_and_events_fit_the_sdks_own_types(front, dialect, whole, event, finish):
    front.engine.script = [answer(REPLIES["everything"], finish_reason=finish)] * 2
    body, key = {"model": "m", **dialect.body([user("Hi")])}, {"x-api-key": front.token}
    async with front.http.post(f"/r/a/v1/{dialect.path}", json=body, headers=key) as response:
        reply = whole.model_validate(await response.json())
    assert (reply.usage.input_tokens, reply.usage.output_tokens) == (3, 2)
    ending = reply.status if dialect is Responses else reply.stop_reason
    assert ending in (("incomplete", "max_tokens") if finish == "length" else ("completed", "tool_use"))
    async with front.http.post(
        f"/r/a/v1/{dialect.path}", json=body | {"stream": True}, headers=key
    ) as response:
        assert len(TypeAdapter(list[event]).validate_python(events_in(await response.read()))) > 20


@every_dialect
@streamed_or_not
@pytest.mark.parametrize("status, tries", [(503, 2), (410, 1)])
async def test_an_error_has_its_status_and_only_a_503_is_retried(front, dialect, streamed, status, tries):
    front.worker.error = ApiError(status, "some_code", "Why not.")
    async with sdk_for(dialect, f"{front.url}/r/a", front.token, max_retries=1) as sdk:
        with pytest.raises(ERRORS, match="Why not") as caught:
            await sdk.ask([user("Hi")], streamed)
    assert (caught.value.status_code, len(front.worker.requests)) == (status, tries)
    assert caught.value.response.json().get("type") == ("error" if dialect is Messages else None)


@pytest.mark.parametrize(
    "refusal", [{"error": {"message": "Too long."}}, {"object": "error", "message": "Too long."}, "Too long."]
)
async def test_an_engines_refusal_reaches_anthropics_sdk_in_its_shape(front, refusal):
    text = refusal if isinstance(refusal, str) else json.dumps(refusal)
    front.engine.script = [web.Response(status=400, text=text)]
    async with sdk_for(Messages, f"{front.url}/r/a", front.token) as sdk:
        with pytest.raises(anthropic.BadRequestError) as caught:
            await sdk.ask([user("Hi")], False)
    error = caught.value.body["error"]
    assert (error["type"], error["message"]) == ("invalid_request_error", "Too long.")


async def test_side_traffic_from_anthropics_sdk_is_no_call(front):
    async with sdk_for(Messages, f"{front.url}/r/a", front.token) as sdk:
        assert (
            await sdk.client.beta.messages.count_tokens(model="m", messages=[user("Hi")])
        ).input_tokens == 3
        assert [model.id async for model in sdk.client.models.list()] == ["m"]
    async with sdk_for(Messages, f"{front.url}/r/a/v1", front.token) as sdk:
        with pytest.raises(anthropic.NotFoundError, match="for Anthropic") as caught:
            await sdk.ask([user("Hi")], False)
    assert caught.value.body["error"]["type"] == "not_found_error" and not front.worker.requests

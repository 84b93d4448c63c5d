"""Whether a model server's answers can be recorded. It is asked as a worker would ask it."""

import asyncio
from contextlib import closing, suppress
from typing import Any

from msgspec.structs import replace

from rollbook.config import ConfigError, Engine, public_url
from rollbook.core.errors import ApiError
from rollbook.doctor.finding import Check, Finding
from rollbook.engines.resume import reply_parsers
from rollbook.engines.servers.engine_http import Server, Unreached
from rollbook.engines.servers.questions import ends_a_reply
from rollbook.engines.token_in import TokenIn
from rollbook.engines.upstream import Rejected, Upstreams
from rollbook.engines.workarounds.hidden_endings import HiddenEndings, cannot_tell
from rollbook.wire.chat import ChatRequest
from rollbook.wire.dialects.dialect import engine_error
from rollbook.wire.engine_answer import ASK_FOR, Generation, model_names
from rollbook.wire.engine_failures import Setback
from rollbook.wire.parsing.jsontext import dumps, loads

PATIENCE_S = 120
_ROLLOUT = "doctor"
_ADVICE = {
    "upstream_unavailable": "Start it, or correct its URL, which ends in /v1.",
    "no_token_ids": "Upgrade it, and check that no gateway in between drops fields.",
    "no_routed_experts": "Do that, or turn `routed_experts` off.",
}


async def tokens(url: str, settings: Engine, model: str | None) -> Finding:
    check = Check("engine", public_url(url))
    model = model or settings.model
    settings = replace(settings, update_patience_s=0.5, model=model)
    try:
        async with _client(url, settings) as engine, asyncio.timeout(PATIENCE_S):
            if not (model := model or next(iter(model_names(await engine.models(_ROLLOUT))), None)):
                return check.fail("It lists no model.", "Check that the URL ends in /v1, or give --model.")
            return await _converse(check, engine, model, url, settings)
    except Rejected as error:
        found = f"It answered {error.status}: {engine_error(error.status, error.body).message[:300]}"
        if error.status in (401, 403):
            return check.fail(
                found, "Set `api_key` under [engine], or ROLLBOOK_UPSTREAM_KEY with --upstream."
            )
        return check.fail(found, "Check that the URL ends in /v1, and that it serves the --model.")
    except ApiError as error:
        return check.fail(
            error.message, _ADVICE.get(error.code, "See docs/reference/engines.md for what it must send.")
        )
    except (Setback, Unreached) as error:
        return check.fail(f"It stopped answering: {error}.", "Run this again once it is steady.")
    except ConfigError as error:
        return check.fail(str(error), "Correct `tokenizer` or `renderer` under [engine].")
    except TimeoutError:
        return check.fail(f"It did not answer in {PATIENCE_S} s.", "Wait until its model has loaded.")


def _client(url: str, settings: Engine) -> Upstreams:
    async def no_ancestors(rollout: str, call: str, *, from_parent: bool = True) -> list[bytes]:
        return []

    return (
        TokenIn([url], settings, lambda: None, no_ancestors)
        if settings.tokenizer
        else Upstreams([url], settings)
    )


async def _converse(check: Check, engine: Upstreams, model: str, url: str, settings: Engine) -> Finding:
    async def ask(*messages: dict[str, Any], basis: bytes | None = None) -> tuple[Generation, bytes]:
        """Goes as far as the row, since each step has checks of its own."""
        chat = ChatRequest({"model": model, "messages": list(messages), "max_tokens": 256, "temperature": 0})
        made = await engine.generate(_ROLLOUT, chat.for_engine, _ROLLOUT, basis)
        chat.mark(made)
        return made, chat.row(dumps(chat.reply(_ROLLOUT, made)), made, basis)[0]

    question = {"role": "user", "content": "Say hello."}
    first, basis = await ask(question)
    before = [*loads(b"[%b]" % first.prompt[:-1]), *first.token_ids]
    found = f"{model} gave {len(before)} token ids, {len(first.logprobs)} of them with logprobs."
    reply = first.completion["choices"][0]["message"]
    reply = {key: value for key, value in reply.items() if value} | {"content": reply.get("content") or ""}
    second, _ = await ask(question, reply, {"role": "user", "content": "Again."}, basis=basis)
    if settings.tokenizer:  # The worker builds the next prompt from these very tokens.
        return await _compare(check, engine, model, question, first, found)
    await _check_endings(url, settings, model, first)
    found += await _about_aborts(url, settings, model, first)
    if loads(b"[%b]" % second.prompt[:-1])[: len(before)] != before:
        return check.warn(
            f"{found} But the next turn's prompt did not start with them, so samples will be split.",
            "Set `tokenizer` under [engine], which turns token-in mode on.",
        )
    return check.ok(f"{found} The next turn's prompt starts with them.")


async def _check_endings(url: str, settings: Engine, model: str, made: Generation) -> None:
    """Asks what a worker would ask of an old vLLM at its first tool call."""
    with closing(Server(url, settings.api_key)) as server:
        hides = made.token_ids and await HiddenEndings().hides(server, made)
        if hides and await ends_a_reply(server, model, made.token_ids[-1]) is None:
            raise cannot_tell()


async def _about_aborts(url: str, settings: Engine, model: str, made: Generation) -> str:
    if not str(made.completion.get("system_fingerprint")).startswith("vllm-") or not made.token_ids:
        return ""
    with closing(Server(url, settings.api_key)) as server, suppress(Setback):
        if await reply_parsers.vllms(server, {"model": model}, made):
            return ""
    return " Without --enable-scale-out, an aborted reply with tools or reasoning starts again."


async def _compare(
    check: Check, engine: Upstreams, model: str, question: dict[str, Any], ours: Generation, found: str
) -> Finding:
    """A worker makes the same comparison through `/tokenize`, which a gateway may lack."""
    request = {"model": model, "messages": [question], "max_tokens": 1, **ASK_FOR}
    with suppress(Rejected):  # A server with no template of its own has no chat mode to differ from.
        if (await Upstreams._chat(engine, _ROLLOUT, dumps(request))).prompt != ours.prompt:
            return check.fail(
                f"{found} But its chat endpoint renders another prompt than token-in mode does.",
                "Give `tokenizer` the server's template and defaults, or let `/tokenize` through to it.",
            )
    return check.ok(f"{found} Its chat endpoint renders the same prompt.")

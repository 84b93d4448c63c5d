"""Whether a model server's answers can be recorded. It is asked as a worker would ask it."""

import asyncio
from contextlib import closing, suppress
from typing import Any

from msgspec.structs import replace

from rollbook.config import ConfigError, Engine, Model, public_url
from rollbook.core.errors import ApiError
from rollbook.doctor.finding import Check, Finding
from rollbook.engines.resume import reply_parsers
from rollbook.engines.retry_log import UNRECORDED
from rollbook.engines.servers.default_sampling import sglangs_temperature
from rollbook.engines.servers.engine_http import Server, Unreached
from rollbook.engines.servers.pool import Member
from rollbook.engines.servers.questions import GREEDY, GREETING, ends_a_reply, generated
from rollbook.engines.servers.setup import Setup
from rollbook.engines.token_in import TokenIn
from rollbook.engines.untrained import Untrained
from rollbook.engines.upstream import Rejected, Upstreams
from rollbook.engines.workarounds.hidden_endings import HiddenEndings, cannot_tell
from rollbook.wire import rows
from rollbook.wire.chat import ChatRequest
from rollbook.wire.dialects.dialect import engine_error
from rollbook.wire.engine_answer import ASK_FOR, Generation, model_names
from rollbook.wire.engine_failures import Setback
from rollbook.wire.parsing.jsontext import dumps, loads

PATIENCE_S = 120
_ROLLOUT = "doctor"
_NOISE = 0.03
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
        return check.fail(
            found,
            "Check that the URL ends in /v1, and that it serves the --model, or the table's name or `model`.",
        )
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

    if settings.tokenizer:
        return TokenIn([url], settings, lambda: None, no_ancestors)
    return (Upstreams if _is_trained(settings) else Untrained)([url], settings)


def _is_trained(settings: Engine) -> bool:
    return not isinstance(settings, Model) or settings.train


async def _converse(check: Check, engine: Upstreams, model: str, url: str, settings: Engine) -> Finding:
    async def ask(*messages: dict[str, Any], basis: bytes | None = None) -> tuple[Generation, bytes]:
        """Goes as far as the row, since each step has checks of its own."""
        chat = ChatRequest({"model": model, "messages": list(messages), **brief})
        made = await engine.generate(_ROLLOUT, chat.for_engine, _ROLLOUT, basis, logprobs=False)
        chat.history_digest(made)
        return made, chat.row(dumps(chat.reply(_ROLLOUT, made)), made, basis)[0]

    # Some hosted models refuse both `max_tokens` and a temperature.
    brief = {"max_tokens": 256, **GREEDY} if _is_trained(settings) else {"max_completion_tokens": 256}
    question = {"role": "user", "content": "Say hello."}
    first, basis = await ask(question)
    if not first.prompt:
        return check.ok(f"{model} answered with no token ids, which an untrained model does not need.")
    if first.kept and first.kept.lacking:
        return check.fail(f"{model} gave a reply that would not be trained on.", UNRECORDED)
    before = [*loads(b"[%b]" % first.prompt[:-1]), *first.token_ids]
    found = f"{model} gave {len(before)} token ids, {len(first.logprobs)} of them with logprobs."
    reply = first.completion["choices"][0]["message"]
    reply = {key: value for key, value in reply.items() if value} | {"content": reply.get("content") or ""}
    second, _ = await ask(question, reply, {"role": "user", "content": "Again."}, basis=basis)
    if settings.tokenizer:  # The worker builds the next prompt from these very tokens.
        finding = await _compare(check, engine, model, question, first, found)
        return await _about_aborts(check, url, settings, model, first, finding)
    await _check_endings(url, settings, model, first)
    if first.is_vllms and not await _takes_ids(url, settings, model, before):
        return check.fail(
            f"{found} But its chat endpoint ignores a prompt of ids, so text that spells a control token "
            "would reach the model with a zero-width space in it.",
            "Start vLLM with --enable-prompt-token-ids and no VLLM_USE_RUST_FRONTEND, or set `tokenizer`.",
        )
    if temperature := await _hidden_temperature(url, settings, model, first):
        return check.warn(
            f"{found} But a request with no temperature gets its model's, about {temperature:.2g}, "
            "and no sample can show that.",
            "Pin `sampling`, set `tokenizer`, or start SGLang with --sampling-defaults openai.",
        )
    if loads(b"[%b]" % second.prompt[:-1])[: len(before)] != before:
        return check.warn(
            f"{found} But the next turn's prompt did not start with them, so samples will be split.",
            "Set `tokenizer` under [engine], which turns token-in mode on.",
        )
    finding = check.ok(f"{found} The next turn's prompt starts with them.")
    return await _about_aborts(check, url, settings, model, first, finding)


async def _check_endings(url: str, settings: Engine, model: str, made: Generation) -> None:
    """Asks what a worker would ask of an old vLLM at its first tool call."""
    with closing(Server(url, settings.api_key)) as server:
        hides = made.token_ids and await HiddenEndings().hides(server, made)
        if hides and await ends_a_reply(server, model, made.token_ids[-1]) is None:
            raise cannot_tell()


async def _hidden_temperature(url: str, settings: Engine, model: str, made: Generation) -> float | None:
    """That of SGLang's model, if it applies and is not 1."""
    if "matched_stop" not in made.completion["choices"][0] or settings.sampling.temperature is not None:
        return None
    with closing(Server(url, settings.api_key)) as server:
        temperature = await sglangs_temperature(server, model)
    return temperature if temperature and abs(temperature - 1) > _NOISE else None


async def _takes_ids(url: str, settings: Engine, model: str, ids: list[int]) -> bool:
    body = {"model": model, "messages": GREETING, "max_tokens": 1, **ASK_FOR}
    with closing(Server(url, settings.api_key)) as server:
        made = await generated(server, body | {"kv_transfer_params": {"prompt_token_ids": ids}})
    return bool(made and rows.prompt_ids(made.prompt) == ids)


async def _aborts_one(url: str, settings: Engine, made: Generation) -> bool:
    """Only SGLang is asked. vLLM has that route if it has the ones that parse a continued reply."""
    if "matched_stop" not in made.completion["choices"][0]:
        return True
    with closing(Member(url, settings)) as member:
        return await member.stopper.interrupt(member.stopper.new_name(), b"", sglang=True) is not False


async def _about_aborts(
    check: Check, url: str, settings: Engine, model: str, made: Generation, otherwise: Finding
) -> Finding:
    if otherwise.level == "ok" and settings.save_every_s and not await _aborts_one(url, settings, made):
        return check.warn(
            f"{otherwise.found} But it aborts no single request, so long replies' tokens are not saved.",
            "Start it with --admin-api-key, and put that key in ROLLBOOK_UPSTREAM_ADMIN_KEY.",
        )
    if otherwise.level != "ok" or not made.is_vllms or not made.token_ids:
        return otherwise
    with closing(Server(url, settings.api_key)) as server, closing(Setup()) as setup:
        parses = bool(settings.tokenizer)
        with suppress(Setback):
            parses = parses or bool(await reply_parsers.vllms(server, setup, {"model": model}, made))
        penalties = await setup.vllms_penalties(server, model)
    if not parses or penalties is None:
        return check.warn(
            f"{otherwise.found} But a reply that a weight update aborts may have to start again.",
            "Start vLLM with --enable-scale-out and without VLLM_USE_RUST_FRONTEND, or pause in `keep` mode.",
        )
    if penalties["presence_penalty"] and "presence_penalty" not in settings.sampling.given():
        return check.warn(
            f"{otherwise.found} But it has a default presence_penalty, so aborted replies go on slowly.",
            "Pause it in `keep` mode, or pin presence_penalty=0.",
        )
    return otherwise


async def _compare(
    check: Check, engine: Upstreams, model: str, question: dict[str, Any], ours: Generation, found: str
) -> Finding:
    """A worker makes the same comparison through `/tokenize`, which a gateway may lack."""
    request = {"model": model, "messages": [question], "max_tokens": 1, **GREEDY, **ASK_FOR}
    with suppress(Rejected):  # A server with no template of its own has no chat mode to differ from.
        if (await Upstreams._chat(engine, _ROLLOUT, dumps(request))).prompt != ours.prompt:
            return check.fail(
                f"{found} But its chat endpoint renders another prompt than token-in mode does.",
                "Give `tokenizer` the server's template and defaults, or let `/tokenize` through to it.",
            )
    return check.ok(f"{found} Its chat endpoint renders the same prompt.")

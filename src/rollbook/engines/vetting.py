"""Refusing model servers that cannot give right samples, before any call goes to them.

One that does not answer passes, since it may still be loading.
"""

import asyncio
from collections.abc import Sequence
from contextlib import closing, suppress

from rollbook.config import Engine, public_url
from rollbook.core.errors import ApiError
from rollbook.core.worker.engines import shared_models
from rollbook.engines.chat_defaults import SPLITS_OTHERWISE, hard_text_ids
from rollbook.engines.rendering.format import Format
from rollbook.engines.servers import questions
from rollbook.engines.servers.engine_http import Server, Unreached
from rollbook.engines.servers.probe import EngineProbe
from rollbook.protocol.waiting import every
from rollbook.wire.engine_failures import Setback
from rollbook.wire.parsing.fields import Json

_ABOUT_TOKENS: list[tuple[bytes, Json]] = [(b"/tokenize", {"prompt": "a"}), (b"/detokenize", {"tokens": [0]})]
_NO_ROUTE = (403, 404, 405, 501)


async def objection(
    urls: Sequence[str], settings: Engine, format: Format | None = None, *, patience_s: float = 2.0
) -> str | None:
    """`format` is that of token-in mode."""
    listings: dict[str, tuple[str, ...]] = {}
    flaws: list[str] = []
    splits: dict[str, list[int] | None] = {}

    async def examine(url: str) -> None:
        with (
            closing(Server(url, settings.api_key)) as server,
            suppress(ApiError, Setback, Unreached, TimeoutError),
        ):
            async with asyncio.timeout(patience_s):
                probe = EngineProbe(server, token_in=bool(format))
                if len(urls) > 1 and await probe.ping() is True and probe.models:
                    listings[public_url(url)] = probe.models
                if format:
                    splits[public_url(url)] = await hard_text_ids(server, settings.model)
                if flaw := await _flaw(server, token_in=bool(settings.tokenizer)):
                    flaws.append(f"The model server {public_url(url)} {flaw}")

    await every(map(examine, urls))
    if listings and not shared_models(listings.values()):
        examples = {models[0]: url for url, models in sorted(listings.items())}
        which = " and ".join(f"{url} serves {model[:200]!r}" for model, url in [*examples.items()][:3])
        return (
            f"The model servers have no model in common: {which}. Any call may go to any of them, so give "
            "one model's servers one --served-model-name, and each other model a [models.NAME] table."
        )
    for url, ids in splits.items():
        if format and ids and not format.agree_with(ids):
            return f"The model server {url} {SPLITS_OTHERWISE}"
    return min(flaws, default=None)


async def _flaw(server: Server, *, token_in: bool) -> str | None:
    card = questions.model_card(await questions.look_up(server, b"/models"), None)
    if not card or not str(card.get("owned_by")).startswith(("vllm", "sglang")):
        return None
    for path, body in () if token_in else _ABOUT_TOKENS:
        if (await questions.ask(server, path, body | {"model": card.get("id")}, root=True))[0] in _NO_ROUTE:
            return (
                "does not serve /tokenize and /detokenize, so a tool's result could become a control token. "
                "Let those paths through its gateway, or set `tokenizer`."
            )
    match card["owned_by"] == "sglang" and await questions.look_up(server, b"/server_info", root=True):
        case {"frontend": "rust"}:
            return (
                "is SGLang's Rust server, which gives no token ids in chat mode and ignores the cache salt. "
                "Unset SGLANG_RUST_SERVER."
            )
    return None

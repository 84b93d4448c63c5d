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
from rollbook.engines.rendering import Format
from rollbook.engines.servers import questions
from rollbook.engines.servers.engine_http import Server, Unreached
from rollbook.engines.servers.probe import EngineProbe
from rollbook.protocol.waiting import every
from rollbook.wire.engine_failures import Setback

_PATIENCE_S = 2.0


async def objection(urls: Sequence[str], settings: Engine, format: Format | None = None) -> str | None:
    """`format` is that of token-in mode."""
    listings: dict[str, tuple[str, ...]] = {}
    blind: list[str] = []
    splits: dict[str, list[int] | None] = {}

    async def examine(url: str) -> None:
        with (
            closing(Server(url, settings.api_key)) as server,
            suppress(ApiError, Setback, Unreached, TimeoutError),
        ):
            async with asyncio.timeout(_PATIENCE_S):
                probe = EngineProbe(server, token_in=bool(format))
                if len(urls) > 1 and await probe.ping() is True and probe.models:
                    listings[public_url(url)] = probe.models
                if format:
                    splits[public_url(url)] = await hard_text_ids(server, settings.model)
                elif not settings.tokenizer and await _hides_its_tokenizer(server):
                    blind.append(public_url(url))

    await every(map(examine, urls))
    if listings and not shared_models(listings.values()):
        examples = {models[0]: url for url, models in sorted(listings.items())}
        which = " and ".join(f"{url} serves {model[:200]!r}" for model, url in [*examples.items()][:3])
        return (
            f"The model servers have no model in common: {which}. Any call may go to any of them, so list "
            "only the policy's servers, and give them one --served-model-name."
        )
    if blind:
        return (
            f"The model server {blind[0]} does not serve /tokenize and /detokenize, so a tool's result "
            "could become a control token. Let those paths through its gateway, or set `tokenizer`."
        )
    for url, ids in splits.items():
        if format and ids and not format.agree_with(ids):
            return f"The model server {url} {SPLITS_OTHERWISE}"
    return None


async def _hides_its_tokenizer(server: Server) -> bool:
    """Both engines have those routes beside /v1, where a gateway may not pass them on."""
    card = questions.model_card(await questions.look_up(server, b"/models"), None)
    if not card or not str(card.get("owned_by")).startswith(("vllm", "sglang")):
        return False
    asked = {
        b"/tokenize": {"model": card.get("id"), "prompt": "a"},
        b"/detokenize": {"model": card.get("id"), "tokens": [0]},
    }
    answers = [await questions.ask(server, path, body, root=True) for path, body in asked.items()]
    return any(status in (403, 404, 405, 501) for status, _ in answers)

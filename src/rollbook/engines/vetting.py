"""Refusing model servers that cannot give right samples, before any call goes to them.

One that does not answer passes, since it may still be loading. The worker that watches the servers looks
at it once it answers.
"""

import asyncio
from collections.abc import Sequence
from contextlib import closing, suppress

from rollbook.config import Engine, public_url
from rollbook.core.errors import ApiError
from rollbook.core.worker.engines import shared_models
from rollbook.engines.chat_defaults import SPLITS_OTHERWISE, hard_text_ids
from rollbook.engines.rendering.format import Format
from rollbook.engines.servers.engine_http import Server, Unreached
from rollbook.engines.servers.flaws import flaw_of
from rollbook.engines.servers.probe import EngineProbe
from rollbook.protocol.waiting import every
from rollbook.wire.engine_failures import Setback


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
                if flaw := await flaw_of(server, token_in=bool(settings.tokenizer)):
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

"""What to record of a reply besides its tokens, and by which way its server gives that.

See journal/sampling-masks.md.
"""

import re
from contextlib import suppress
from functools import partial
from typing import Literal

from rollbook.config import Engine
from rollbook.core.worker.kept import Kept
from rollbook.engines.recording.detour import Detour
from rollbook.engines.recording.sglang import SglangDetour
from rollbook.engines.recording.vllm import VllmDetour
from rollbook.engines.resume import split_chat
from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.engines.servers.setup import Setup
from rollbook.wire.engine_answer import Generation, settings_of
from rollbook.wire.engine_failures import ABORTS, Dropped, Failed, Paused

_TOP_K = re.compile(rb'"top_k": ?[1-9]')
"""Neither engine gives a mask without one, since only that bounds its size."""
_ONE_TOKEN = {
    "user": "rollbook-recording",
    "token_ids": [0],
    "sampling_params": {"max_tokens": 1, "temperature": 1, "top_k": 2},
}
_FIRST_LOOK_S = 86_400.0
"""The pool bounds that wait. Later calls go by the last answer, while it is renewed."""


class Recorder:
    def __init__(self, settings: Engine, setup: Setup, *, trained: bool = True) -> None:
        self._setup = setup
        self._must_mask = trained and "sampling_mask" in (settings.record or ())
        self._may_mask = trained and settings.record != ()
        self._top = settings.top_logprobs * trained
        self.is_demanding = bool(self._must_mask or self._top)
        """A reply that lacks something is not trained on."""

    def may_record(self, body: bytes) -> bool:
        """A call that records nothing costs only this."""
        return self.is_demanding or (self._may_mask and bool(_TOP_K.search(settings_of(body))))

    async def detour(self, server: Server, body: bytes) -> Detour | None:
        """None if the server has nothing to give for the completion `body`."""
        try:
            if await self._setup.is_sglang(server):
                options = await self._setup.sglangs_options(server) or {}
                wanted = self._must_mask or bool(_TOP_K.search(settings_of(body)))
                masks = wanted and "sampling_mask_max_tokens" in options
                return SglangDetour(options, masks=masks, top=self._top) if masks or self._top else None
            gives = await self._setup.recall(
                (server, "gives"), partial(_vllm_gives, server), within_s=_FIRST_LOOK_S
            )
            context = (await self._setup.shortest_model(server) or {}).get("max_model_len", 0)
        except (Dropped, Failed):  # A gateway may fail on a path that it lacks.
            if self.is_demanding:
                raise
            return None
        has_masks = gives == "masks"
        if has_masks or (self._top and gives):
            return VllmDetour(has_masks=has_masks, top=self._top, context=context)
        return None

    def judged(self, made: Generation) -> Generation:
        """A whole reply, which is marked if it lacks what had to be recorded."""
        kept = made.kept or Kept()
        lacks = (self._must_mask and not kept.sampling_mask) or (self._top and not kept.top_logprobs)
        return made._replace(kept=kept._replace(lacking=True)) if lacks and made.token_ids else made


async def _vllm_gives(server: Server) -> Literal["masks", "ids", ""]:
    """No route lists its options, so it is asked for a token."""
    if not await split_chat.settled_text(server, {"max_tokens": 1}, [0]):
        return ""
    with suppress(LookupError, TypeError):
        choice = (await questions.look_up(server, split_chat.GENERATE, _ONE_TOKEN, root=True))["choices"][0]
        if choice["finish_reason"] in ABORTS:
            raise Paused("aborted a question")
        return "masks" if choice["sampling_mask"] else "ids"
    return ""

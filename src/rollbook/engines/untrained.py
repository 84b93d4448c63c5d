"""The servers of a model that is not trained. Any that speaks Chat Completions will do, such as a hosted API.

They are asked as an engine is, so one that is an engine keeps its tokens. See journal/models.md.
"""

import math
from collections.abc import Awaitable

from rollbook.core.errors import ApiError
from rollbook.engines.resume.continuation import CHAT
from rollbook.engines.servers.engine_http import Answer, Reader
from rollbook.engines.servers.questions import KNOWN_S
from rollbook.engines.upstream import Rejected, Upstreams
from rollbook.protocol.waiting import now
from rollbook.wire.engine_answer import ASK_FOR, Generation, settings_of
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.tool_use import ToolUse

_REFUSES_FIELDS = (400, 403, 422)


class Untrained(Upstreams):
    _is_trained = False
    _strict_until = -math.inf
    """They have refused a request with an engine's fields, and taken it without them."""

    async def _chat(
        self,
        rollout: str,
        body: bytes,
        call: str = "",
        basis: bytes | None = None,
        parent: str = "",
        tools: ToolUse | None = None,
        *,
        logprobs: bool = True,
    ) -> Generation:
        if trying := now() >= self._strict_until:
            try:
                return await super()._chat(rollout, body, tools=tools)
            except Rejected as refusal:
                if refusal.status not in _REFUSES_FIELDS:
                    raise
        wanted = ("logprobs",) if call and logprobs else ()
        body = dumps({key: each for key, each in loads(body).items() if key not in ASK_FOR or key in wanted})
        made = await super()._chat(rollout, body)
        if trying:
            self._strict_until = now() + KNOWN_S
        return made

    def _send(
        self,
        url: str,
        path: bytes,
        body: bytes,
        more: bytes,
        name: bytes,
        rollout: str,
        rank: int | None,
        reader: Reader | None,
    ) -> Awaitable[Answer]:
        if path != CHAT or b'"return_token_ids":' in settings_of(body):
            return super()._send(url, path, body, more, name, rollout, rank, reader)
        return self.pool.generate(url, path, body, bare=True)

    def _read(self, answer: bytes, *, chat: bool, experts_from: int | None, prompt: bytes) -> Generation:
        try:
            return super()._read(answer, chat=chat, experts_from=experts_from, prompt=prompt)
        except ApiError as error:
            if error.code != "no_token_ids" or not chat:
                raise
        completion = loads(answer)
        completion["choices"][0]["message"]["role"] = "assistant"
        return Generation(completion, b"", [], [])

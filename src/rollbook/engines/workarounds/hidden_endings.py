"""How a reply really ended, on a vLLM that says `tool_calls` whenever a tool call has parsed.

Releases up to 0.32 say so even if the reply was aborted or reached its limit. A whole reply has a
`stop_reason`, or else ends in the end-of-sequence token. One that has neither was cut: by its limit if it is
that long, and otherwise by an abort.
"""

import re
from typing import Any

from cachetools import TTLCache

from rollbook.core.errors import ApiError
from rollbook.engines.servers import questions
from rollbook.engines.servers.engine_http import Unreached
from rollbook.engines.servers.memory import Lately
from rollbook.engines.servers.questions import Server
from rollbook.wire.engine_answer import Generation, Interrupted, settings_of, token_limit
from rollbook.wire.engine_failures import Aborted, Paused, Setback, Unanswered, unusable
from rollbook.wire.parsing.jsontext import loads

_FIRST_FRANK = (0, 33)
_FINGERPRINT = re.compile(r"vllm-(\d{1,9})\.(\d{1,9})")
_REPETITION = "repetition_detected"


class HiddenEndings:
    def __init__(self) -> None:
        self._versions: Lately[Server, str] = Lately(1024, questions.KNOWN_S)
        self._end_tokens: TTLCache[tuple[Server, str], int] = TTLCache(1024, questions.KNOWN_S)

    async def reveal(self, server: Server, body: bytes, made: Generation) -> None:
        """Corrects the `finish_reason` of the answer to the chat completion `body`, or raises `Aborted`."""
        choice = made.completion["choices"][0]
        if choice["finish_reason"] != "tool_calls" or "matched_stop" in choice:  # That field is SGLang's.
            return
        if (stop := choice.get("stop_reason")) is not None:
            choice["finish_reason"] = "repetition" if stop == _REPETITION else "tool_calls"
            return
        try:
            if not await self.hides(server, made) or await self._has_end_token(server, body, made):
                return
            if await _is_at_limit(server, loads(body), made):
                choice["finish_reason"] = "length"
                return
        except (Paused, Unanswered, Unreached):
            raise Aborted from None  # That is nearly always what ended it, but it may be whole.
        choice["finish_reason"] = "abort"
        raise Interrupted(made)

    async def hides(self, server: Server, made: Generation) -> bool:
        version = _FINGERPRINT.match(str(made.completion.get("system_fingerprint")))
        if not (version := version or _FINGERPRINT.match(await self._version(server))):
            return made.is_vllms
        return (int(version[1]), int(version[2])) < _FIRST_FRANK

    async def _version(self, server: Server) -> str:
        if (version := self._versions.get(server)) is None:
            try:
                found = await questions.look_up(server, b"/version", root=True)
            except Setback:  # A gateway may fail on a path that it lacks, and the reply is none the worse.
                return ""
            version = self._versions[server] = f"vllm-{found.get('version')}" if type(found) is dict else ""
        return version

    async def _has_end_token(self, server: Server, body: bytes, made: Generation) -> bool:
        if not made.token_ids or (b'"ignore_eos"' in settings_of(body) and loads(body).get("ignore_eos")):
            return False
        model, last = made.completion.get("model"), made.token_ids[-1]
        key = server, f"{model} {made.completion.get('system_fingerprint')}"
        if self._end_tokens.get(key) != last:
            if (ends := await questions.ends_a_reply(server, model, last)) is None:
                raise cannot_tell()
            if not ends:
                return False
        self._end_tokens[key] = last
        return True


def cannot_tell() -> ApiError:
    why = "this vLLM reports an aborted reply as `tool_calls`, and will not say which token ends a reply"
    return unusable(f"{why}. Use vLLM 0.33 or later, or token-in mode", "unknown_ending")


async def _is_at_limit(server: Server, request: dict[str, Any], made: Generation) -> bool:
    model, asked, count = request.get("model"), token_limit(request), len(made.token_ids)
    if count == asked or count == await questions.reply_limit(server, model, asked):
        return True
    listed_model = questions.find_listed_model(await questions.look_up(server, b"/models"), model)
    return bool(listed_model and made.prompt.count(b",") + count >= listed_model["max_model_len"])

"""Whether a reply that SGLang reports as aborted had in fact just ended.

SGLang runs one more step for an aborted request, and then looks for no end token, stop string or limit.
With speculative decoding that step has several tokens, so the ending need not be at the last one.
"""

from collections.abc import Awaitable, Callable
from typing import Any

from rollbook.engines.forms.engine_tokens import HALF_A_CHARACTER
from rollbook.engines.forms.partial import CannotContinue, Partial
from rollbook.engines.servers import questions
from rollbook.engines.servers.memory import Lately
from rollbook.engines.servers.questions import Server
from rollbook.wire.engine_answer import Generation
from rollbook.wire.parsing.fields import Json

_STEP_TOKENS = 32
"""More than any step accepts."""
_CONTEXT_TOKENS = 8

_Decode = Callable[[list[int], bool], Awaitable[str | None]]
"""Given tokens, and whether to skip the special ones."""


class LastSteps:
    def __init__(self) -> None:
        self._ends: Lately[tuple[Server, int], bool] = Lately(4096, questions.KNOWN_S)
        """Whether a token ends a reply. It is looked up only for special ones."""

    def learn(self, server: Server, body: bytes, made: Generation) -> None:
        """From the whole answer to `body`."""
        token = made.completion["choices"][0].get("matched_stop")
        if type(token) is int and (server, token) not in self._ends and b'"stop_token_ids"' not in body:
            self._ends[server, token] = True

    async def settle(self, server: Server, request: Json, reply: Partial, limit: int | None) -> bool:
        """Ends `reply` where its latest piece would have ended with no abort. Raises `CannotContinue`."""

        async def decode(tokens: list[int], skip: bool) -> str | None:
            return await questions.text_of(server, tokens, request.get("model"), skip) if tokens else ""

        count = len(reply.token_ids)
        first = max(reply.piece_start, count - _STEP_TOKENS)
        start = max(0, first - max([_CONTEXT_TOKENS, *(len(stop.encode()) for stop in reply.stops)]))
        written = await decode(reply.token_ids[start:], False)
        endings: list[tuple[int, int, Any]] = [(limit, 2, None)] if limit and limit <= count else []
        if not request.get("ignore_eos"):
            special = await _special(decode, reply, start, first, written)
            if end := await self._end_token(server, request, reply, first, special):
                endings.append((end, 1, reply.token_ids[end - 1]))
        if any(stop in (reply.text if written is None else written) for stop in reply.stops):
            endings += await _stop_string(decode, reply, start, first)
        if not endings:
            return False

        end, _, stop = min(endings)
        skip = request.get("skip_special_tokens") is not False

        async def text_to(end: int) -> str:
            if end == count:
                return reply.text
            whole, kept = [_known(await decode(reply.token_ids[start:to], skip)) for to in (count, end)]
            same = len(kept.rstrip(HALF_A_CHARACTER))
            return reply.text.removesuffix(whole[same:]) + kept[same:]

        text = await text_to(end - (isinstance(stop, int) and not reply.keeps_stop))
        if isinstance(stop, str):
            before = (await text_to(end - 1)).rstrip(HALF_A_CHARACTER)
            text = (reply.to_first_stop(text, len(before)) or (text,))[0]
        reply.end(end, text, stop)
        return True

    async def _end_token(
        self, server: Server, request: Json, reply: Partial, first: int, special: set[int]
    ) -> int | None:
        """How many tokens there are up to and with the first that ends a reply."""
        for count, token in enumerate(reply.token_ids[first:], first + 1):
            if token in (request.get("stop_token_ids") or ()):
                return count
            if token not in special:
                continue
            if (ends := self._ends.get((server, token))) is None:
                if (ends := await questions.ends_on_sglang(server, request.get("model"), token)) is not None:
                    self._ends[server, token] = ends
                elif count == len(reply.token_ids):
                    raise CannotContinue("unsupported")
            if ends:
                return count
        return None


async def _special(decode: _Decode, reply: Partial, start: int, first: int, written: str | None) -> set[int]:
    """Which of the tokens from `first` on may be special. `written` is the text of those from `start` on."""
    if written is None:
        return set(reply.markup(first))
    if written == await decode(reply.token_ids[start:], True):
        return set()
    return {token for token in set(reply.token_ids[first:]) if not await decode([token], True)}


async def _stop_string(decode: _Decode, reply: Partial, start: int, first: int) -> list[tuple[int, int, Any]]:
    """The first that a token from `first` on completes, if any. SGLang looks in text with special tokens."""
    before = _known(await decode(reply.token_ids[start:first], False))
    for end in range(first + 1, len(reply.token_ids) + 1):
        text = _known(await decode(reply.token_ids[start:end], False))
        if found := reply.to_first_stop(text, len(before.rstrip(HALF_A_CHARACTER))):
            return [(end, 0, found[1])]
        before = text
    return []


def _known(text: str | None) -> str:
    if text is None:
        raise CannotContinue("unsupported")
    return text

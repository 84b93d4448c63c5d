"""Asking a model server whether it is there, whether it is paused, and whether it generates."""

import asyncio
import re
from contextlib import suppress
from typing import Any, NamedTuple

from rollbook.adapters.engine_http import Answer, Server, Unfinished, Unreached
from rollbook.adapters.engine_questions import parsed
from rollbook.core.errors import ApiError
from rollbook.core.worker.engines import State
from rollbook.protocol.waiting import beside
from rollbook.protocol.workers.lookout import Sign
from rollbook.wire.engine import first_model
from rollbook.wire.engine_extras import UNLABELLED
from rollbook.wire.jsontext import dumps

PING_S = 4.0
QUESTION_S = 2.0
VERSION_S = 1.0
PROGRESS_S = 25.0
"""Both engines give up on their own check after 20 s."""
_VERSION_LENGTH = 200
_COUNT_EVERY_S = 1.0
_TOKENS = re.compile(rb"^(?:vllm:(?:generation|prompt)|sglang:realtime)_tokens_total\b.*", re.MULTILINE)
_OF_A_RANK = re.compile(
    rb"^vllm:(num_requests_running|(?:generation|prompt)_tokens_total)"
    rb'\{[^}]*\bengine="(\d{1,6})"[^}]*\} (\S+)',
    re.MULTILINE,
)
_SAYS_SO = re.compile(rb'"is_(?:paused|sleeping)"\s*:\s*true')
_NO_ANSWER = (TimeoutError, Unreached, Unfinished, ApiError)


class _Rank(NamedTuple):
    running: bool
    counts: tuple[bytes, ...]


def _any_works(before: dict[bytes, _Rank], after: dict[bytes, _Rank]) -> bool:
    return any(before.get(rank, state).counts != state.counts for rank, state in after.items())


class EngineProbe:
    """The methods are those of `lookout.Probe`."""

    def __init__(self, server: Server, *, token_in: bool) -> None:
        self._server = server
        self._token_in = token_in
        self._model: str | None = None
        self._ranks: dict[bytes, _Rank] = {}
        self._hung_rank: bytes | None = None

    async def ping(self) -> tuple[State, str] | bool:
        try:
            async with asyncio.timeout(PING_S):
                status, _, listing = await self._server.exchange(b"/models", None)
        except TimeoutError:
            return False
        except Unreached as error:
            return "unreachable", f"cannot be reached ({error})"
        except (Unfinished, ApiError):
            return "failing", "does not finish its answers"
        if status >= 500 and status != 501:  # As from a proxy with nothing behind it.
            return "failing", f"answers {status}"
        if status == 401:
            return "failing", "answers 401, so its API key is missing or wrong"
        self._model = first_model(listing) or self._model
        return True

    async def paused(self) -> bool | None:
        try:
            async with asyncio.timeout(QUESTION_S):
                for vllm in b"/is_paused", b"/is_sleeping":
                    if _SAYS_SO.search((await self._get(vllm)).body):
                        return True
                return (await self._get(b"/ready")).status == 503  # SGLang's.
        except _NO_ANSWER:
            return None

    async def weight_version(self) -> str | None:
        with suppress(*_NO_ANSWER):
            async with asyncio.timeout(VERSION_S):
                for path in b"/weight_info", b"/model_info":  # vLLM's and SGLang's.
                    status, _, body = await self._get(path)
                    match parsed(status, body):
                        case {"weight_version": str(version)} if version.isprintable():
                            return (
                                None if version == UNLABELLED or len(version) > _VERSION_LENGTH else version
                            )
        return None

    async def progress(self) -> Sign:
        """The engine's own check is best, since it does not queue behind calls. Older ones have none."""
        with suppress(*_NO_ANSWER):
            async with asyncio.timeout(PROGRESS_S):
                status, _, body = await self._get(b"/health_generate")
                if status == 503:
                    return Sign.FAILED
                return Sign.PROGRESS if status == 200 and not body else await self._one_token()
        return Sign.NONE

    async def counting(self) -> bool | None:
        if not (first := await self._token_counts()):
            return None
        await asyncio.sleep(_COUNT_EVERY_S)
        return later != first if (later := await self._token_counts()) else None

    async def has_hung_rank(self) -> bool:
        """Of vLLM's. Its counts must have stood still since the last time, unlike another's."""
        before, self._ranks = self._ranks, await self._read_ranks()
        still = [rank for rank, state in self._ranks.items() if state.running and state == before.get(rank)]
        if not (again := self._hung_rank in still):
            self._hung_rank = next(iter(still), None) if _any_works(before, self._ranks) else None
        if (rank := self._hung_rank) and not await self._is_hung(rank, again=again):
            self._hung_rank = None
        return bool(self._hung_rank)

    async def _is_hung(self, rank: bytes, *, again: bool) -> bool:
        """An idle one may go on showing the requests that it last had, so it is asked for a token."""
        path, request = self._smallest_request()
        try:
            async with asyncio.timeout(PROGRESS_S):
                await self._server.exchange(
                    path, dumps(request), headers=b"X-data-parallel-rank: %b\r\n" % rank
                )
        except TimeoutError:
            paused, later = await self.paused(), await self._read_ranks()
            if paused or later.get(rank) != self._ranks[rank]:
                return False
            # vLLM asks every rank whether it is paused, so a hung one leaves that unanswered.
            return paused is False or again or _any_works(self._ranks, later)
        except _NO_ANSWER:
            pass
        return False

    async def _read_ranks(self) -> dict[bytes, _Rank]:
        ranks: dict[bytes, _Rank] = {}
        for name, rank, value in _OF_A_RANK.findall(await self._metrics()):
            running, counts = ranks.get(rank, (False, ()))
            if name == b"num_requests_running":
                ranks[rank] = _Rank(value not in (b"0", b"0.0"), counts)
            else:
                ranks[rank] = _Rank(running, (*counts, value))
        return ranks

    async def _one_token(self) -> Sign:
        """A full server keeps the request in its queue, but its counts of tokens go on rising."""
        path, request = self._smallest_request()
        with beside(self._server.exchange(path, dumps(request))) as asking:
            first = None
            while not (await asyncio.wait([asking], timeout=_COUNT_EVERY_S))[0]:
                counts = await self._token_counts()
                if counts and counts != (first := first or counts):
                    return Sign.PROGRESS
            status = asking.result().status
        # A 4xx says nothing against it, and nothing else can be asked.
        return Sign.PROGRESS if status < 500 else Sign.PAUSED if status == 503 else Sign.NONE

    def _smallest_request(self) -> tuple[bytes, dict[str, Any]]:
        request: dict[str, Any] = {"model": self._model} if self._model else {}
        request |= {"max_tokens": 1, "user": "rollbook-health"}
        if self._token_in:  # The server may have no chat template.
            return b"/completions", request | {"prompt": [0]}
        return b"/chat/completions", request | {"messages": [{"role": "user", "content": "Hi"}]}

    async def _token_counts(self) -> list[bytes]:
        return sorted(_TOKENS.findall(await self._metrics()))

    async def _metrics(self) -> bytes:
        with suppress(*_NO_ANSWER):
            async with asyncio.timeout(QUESTION_S):
                return (await self._get(b"/metrics")).body
        return b""

    async def _get(self, path: bytes) -> Answer:
        return await self._server.exchange(path, None, root=True)

"""Asking a model server whether it is there, whether it is paused, and whether it generates."""

import asyncio
import re
from contextlib import suppress
from itertools import compress
from typing import Any

import msgspec

from rollbook.core.errors import ApiError
from rollbook.core.weights import UNTOLD
from rollbook.core.worker.engines import State
from rollbook.engines.servers import questions, steering
from rollbook.engines.servers.engine_http import Answer, Server, Unfinished, Unreached
from rollbook.engines.servers.flaws import flaw_of
from rollbook.protocol.waiting import beside, every
from rollbook.protocol.workers.engine_monitor import Sign
from rollbook.wire.engine_answer import model_names
from rollbook.wire.engine_extras import UNLABELLED
from rollbook.wire.engine_failures import BUSY, Setback
from rollbook.wire.parsing.jsontext import dumps

PING_S = 4.0
QUESTION_S = 2.0
VERSION_S = 1.0
PROGRESS_S = 25.0
"""Both engines give up on their own check after 20 s."""
_FORMER_NAMES = 64
_VERSION_LENGTH = 200
_COUNT_EVERY_S = 1.0
_TOKENS = re.compile(rb"^(?:vllm:(?:generation|prompt)|sglang:realtime)_tokens_total\b.*", re.MULTILINE)
_OF_A_RANK = re.compile(
    rb'^vllm:(?:generation|prompt)_tokens_total\{[^}]*\bengine="(\d{1,6})"[^}]*\} (\S+)', re.MULTILINE
)
_SAYS_SO = re.compile(rb'"is_(?:paused|sleeping)"\s*:\s*true')
_NO_ANSWER = (TimeoutError, Unreached, Unfinished, ApiError)


class _Load(msgspec.Struct):
    dp_rank: int
    timestamp: float


class _Loads(msgspec.Struct):
    loads: list[_Load]


async def is_counting(server: questions.Server) -> bool | None:
    """Whether its counts of tokens rise in the next second. None if it shows none."""
    if not (first := await _token_counts(server)):
        return None
    await asyncio.sleep(_COUNT_EVERY_S)
    return later != first if (later := await _token_counts(server)) else None


async def _token_counts(server: questions.Server) -> list[bytes]:
    return sorted(_TOKENS.findall(await _metrics(server)))


async def _metrics(server: questions.Server) -> bytes:
    with suppress(*_NO_ANSWER, Setback):
        async with asyncio.timeout(QUESTION_S):
            return (await server.exchange(b"/metrics", None, root=True)).body
    return b""


class EngineProbe:
    """The methods are those of `lookout.Probe`."""

    def __init__(self, server: Server, *, token_in: bool, model: str | None = None) -> None:
        """It generates with `model` if the server lists that. A hosted API lists many, at many prices."""
        self._server, self._model = server, model
        self._token_in = token_in
        self.models: tuple[str, ...] = ()
        self.unlabelled = self._is_vllm = False
        self.has_no_versions: bool | None = None
        """None until it has answered that question."""
        self._ranks: dict[bytes, list[bytes]] = {}
        self._hung_ranks: set[bytes] = set()

    async def ping(self) -> tuple[State, str] | bool:
        try:
            async with asyncio.timeout(PING_S):
                status, _, listing = await self._server.exchange(b"/models", None)
        except TimeoutError:
            return False
        except Unreached as error:
            self.models = ()  # Another server may come up there.
            return "unreachable", f"cannot be reached ({error})"
        except (Unfinished, ApiError):
            return "failing", "does not finish its answers"
        if status >= 500 and status != 501:  # As from a proxy with nothing behind it.
            self.models = ()
            return "failing", f"answers {status}"
        if status == 401:
            return "failing", "answers 401, so its API key is missing or wrong"
        self._is_vllm = questions.is_vllm(
            questions.find_listed_model(questions.parsed(status, listing), None)
        )
        # SGLang names its model after each folder that it loads weights from.
        self.models = (*dict.fromkeys((*model_names(listing), *self.models[:_FORMER_NAMES])),)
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

    async def flaw(self) -> str | None:
        with suppress(*_NO_ANSWER, Setback):
            async with asyncio.timeout(PROGRESS_S):
                return await flaw_of(self._server, token_in=self._token_in) or ""
        return None

    async def weight_version(self) -> str | None:
        with suppress(*_NO_ANSWER):
            async with asyncio.timeout(VERSION_S):
                failed = False
                for path in b"/weight_info", b"/model_info":  # vLLM's and SGLang's.
                    status, _, body = await self._get(path)
                    failed |= status >= 500 or status in BUSY
                    match questions.parsed(status, body):
                        case {"weight_version": str(version)} if version.isprintable():
                            self.unlabelled, self.has_no_versions = version == UNLABELLED, False
                            return (
                                None if version == UNLABELLED or len(version) > _VERSION_LENGTH else version
                            )
                self.unlabelled, self.has_no_versions = False, None if failed else True
                return None
        return UNTOLD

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
        return await is_counting(self._server)

    async def count_ranks(self) -> int:
        if vllms := await self._read_ranks():
            return len(vllms)
        with suppress(*_NO_ANSWER):
            async with asyncio.timeout(PING_S):
                status, _, body = await self._get(b"/server_info")
            match questions.parsed(status, body):
                case {"internal_states": list(sglangs)}:
                    return len(sglangs)
        return 0

    async def has_hung_rank(self) -> bool:
        """Its counts must have stood still since the last time, unlike another's.

        Its gauge of requests tells nothing, being as old as its last step. So it is asked for a token.
        """
        before, self._ranks = self._ranks, await self._signs_of_work()
        still = [rank for rank, counts in self._ranks.items() if counts == before.get(rank)]
        working = [rank for rank, counts in self._ranks.items() if counts != before.get(rank, counts)]
        if known := [rank for rank in still if rank in self._hung_ranks]:
            still, working = known, []
        elif not working:
            still = []
        hung = await every(self._is_hung(rank, next(iter(working), None)) for rank in still)
        self._hung_ranks = {*compress(still, hung)}
        return bool(self._hung_ranks)

    async def _is_hung(self, rank: bytes, other: bytes | None) -> bool:
        """Some pauses hold a request and are not announced, so any `other` rank has to work meanwhile."""
        with beside(self._token_from(rank)) as asking:
            if (await asyncio.wait([asking], timeout=PROGRESS_S))[0] or await self.paused():
                return False
            if other and not await self.counting():
                with beside(self._token_from(other)) as control:
                    if not (await asyncio.wait([control], timeout=PING_S))[0] or not control.result():
                        return False
            await asyncio.wait([asking], timeout=PING_S)  # Such a pause may have just ended.
            return (await self._signs_of_work()).get(rank) == self._ranks[rank] and not asking.done()

    async def _token_from(self, rank: bytes) -> bool:
        path, request = self._smallest_request()
        with suppress(*_NO_ANSWER):
            header = steering.to_rank(int(rank))
            return (await self._server.exchange(path, dumps(request), headers=header)).status == 200
        return False

    async def _signs_of_work(self) -> dict[bytes, list[bytes]]:
        """Each of SGLang's ranks dates its load every few steps, and reading those needs no rank."""
        if vllms := await self._read_ranks():
            return vllms
        with suppress(*_NO_ANSWER, ValueError, RecursionError):
            async with asyncio.timeout(QUESTION_S):
                listed = msgspec.json.decode((await self._get(b"/v1/loads")).body, type=_Loads).loads
            return {b"%d" % each.dp_rank: [b"%r" % each.timestamp] for each in listed}
        return {}

    async def _read_ranks(self) -> dict[bytes, list[bytes]]:
        ranks: dict[bytes, list[bytes]] = {}
        for rank, count in _OF_A_RANK.findall(await _metrics(self._server)):
            ranks.setdefault(rank, []).append(count)
        return ranks

    async def _one_token(self) -> Sign:
        """A full server keeps the request in its queue, but its counts of tokens go on rising."""
        path, request = self._smallest_request()
        with beside(self._server.exchange(path, dumps(request))) as asking:
            first = None
            while not (await asyncio.wait([asking], timeout=_COUNT_EVERY_S))[0]:
                counts = await _token_counts(self._server)
                if counts and counts != (first := first or counts):
                    return Sign.PROGRESS
            status = asking.result().status
        # A 4xx says nothing against it, and nothing else can be asked.
        return Sign.PROGRESS if status < 500 else Sign.PAUSED if status == 503 else Sign.NONE

    def _smallest_request(self) -> tuple[bytes, dict[str, Any]]:
        model = self._model if self._model in self.models else next(iter(self.models), None)
        request: dict[str, Any] = {"model": model} if model else {}
        request |= {"max_tokens": 1, "user": "rollbook-health"}
        if self._is_vllm:
            request |= questions.GREEDY
        if self._token_in:  # The server may have no chat template.
            return b"/completions", request | {"prompt": [0]}
        return b"/chat/completions", request | {"messages": [{"role": "user", "content": "Hi"}]}

    async def _get(self, path: bytes) -> Answer:
        return await self._server.exchange(path, None, root=True)

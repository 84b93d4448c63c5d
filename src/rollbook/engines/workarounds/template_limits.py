"""Finding out which system messages and efforts a template refuses, and sending the nearest that it takes.

No engine lists that, and the words of a refusal are the template's own. So a refused request is followed by
the shortest one of its shape. Otherwise a request is read here only if it may have a developer message.
"""

from collections.abc import Awaitable, Callable, Sequence
from hashlib import sha256

from rollbook.core.errors import ApiError
from rollbook.engines.forms.pins import noting
from rollbook.engines.servers.memory import Lately
from rollbook.engines.servers.questions import GREEDY, GREETING, KNOWN_S
from rollbook.engines.workarounds.system_messages import (
    MOVING_PROBES,
    Shape,
    shapes_in,
    without,
    without_developer,
)
from rollbook.wire.engine_answer import ASK_FOR, Generation
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.sieve import Sieve

Generate = Callable[[bytes], Awaitable[Generation]]

DEVELOPER = Sieve(b'"developer"')
_REFUSED = 400
_LOWER_EFFORTS = {"max": ("xhigh", "high"), "xhigh": ("high",)}


class TemplateLimits:
    """All of a cluster's servers are taken to have the same templates."""

    def __init__(self) -> None:
        self._refused: Lately[bytes, set[Shape]] = Lately(1024, KNOWN_S)
        """By `_template_of`, since a request may bring a template of its own."""
        self._moves: Lately[bytes, bool] = Lately(1024, KNOWN_S)
        self._efforts: Lately[tuple[bytes, str], str] = Lately(1024, KNOWN_S)

    async def generate(self, body: bytes, generate: Generate, probe: Generate) -> Generation:
        """`probe` answers a request that is no call's."""
        if DEVELOPER.catches(body):
            body = await self._kept_in_place(body, probe)
        try:
            return await self._with_shapes(body, generate, probe)
        except ApiError as error:
            if error.status != _REFUSED or not (lower := await self._lower_effort(body, probe)):
                raise
        change = {"reasoning_effort": lower}
        return noting(await self._with_shapes(dumps(loads(body) | change), generate, probe), change)

    async def _lower_effort(self, body: bytes, probe: Generate) -> str | None:
        """The next one that the server takes, if it refuses the request's."""
        request: Json = loads(body)
        asked, asking = str(request.get("reasoning_effort")), _choosing_template(request)
        del request
        if asked not in _LOWER_EFFORTS:
            return None
        if not (taken := self._efforts.get(key := (_template_of(body), asked))):
            for level in asked, *_LOWER_EFFORTS[asked]:
                if await _answer(probe, asking | {"reasoning_effort": level}, GREETING):
                    taken = self._efforts[key] = level
                    break
        return None if taken == asked else taken

    async def _kept_in_place(self, body: bytes, probe: Generate) -> bytes:
        """If a template lacks the role, one developer message has vLLM move every later system message."""
        request: Json = loads(body)
        if not {Shape.DEVELOPER, Shape.LATER} <= shapes_in(request.get("messages", [])):
            return body
        asking = _choosing_template(request)
        del request
        if (moves := self._moves.get(key := _template_of(body))) is None:
            moves = self._moves[key] = await _moves_needlessly(asking, probe)
        if not moves:
            return body
        request = loads(body)
        return dumps(request | {"messages": without_developer(request["messages"])})

    async def _with_shapes(self, body: bytes, generate: Generate, probe: Generate) -> Generation:
        known = self._refused.get(_template_of(body), set()) if self._refused else set()
        try:
            return await generate(_rewritten(body, known) if known else body)
        except ApiError as error:
            if error.status != _REFUSED or not (found := await _refused_shapes(body, known, probe)):
                raise
        made = await generate(_rewritten(body, known | found))
        # Only now is it certain: a server that refuses everything refuses the probes too.
        self._refused[_template_of(body)] = known | found
        return made


def _choosing_template(request: Json) -> Json:
    return {key: request[key] for key in ("model", "chat_template", "chat_template_kwargs") if key in request}


def _template_of(body: bytes) -> bytes:
    return sha256(dumps(_choosing_template(loads(body)))).digest()


async def _refused_shapes(body: bytes, known: set[Shape], probe: Generate) -> set[Shape]:
    request: Json = loads(body)
    shapes, asking = shapes_in(request.get("messages", [])) - known, _choosing_template(request)
    del request
    return {shape for shape in shapes if not await _answer(probe, asking, shape.value)}


async def _moves_needlessly(asking: Json, probe: Generate) -> bool:
    async def alike(pair: Sequence[Sequence[Json]]) -> bool:
        one, other = [await _answer(probe, asking, messages) for messages in pair]
        return bool(one and other and one.prompt == other.prompt)

    return await alike(MOVING_PROBES[:2]) and not await alike(MOVING_PROBES[2:])


async def _answer(probe: Generate, asking: Json, messages: Sequence[Json]) -> Generation | None:
    """None if it is refused."""
    try:
        return await probe(dumps(asking | ASK_FOR | {"messages": messages, "max_tokens": 1} | GREEDY))
    except ApiError as error:
        if error.status != _REFUSED:
            raise
    return None


def _rewritten(body: bytes, shapes: set[Shape]) -> bytes:
    request: Json = loads(body)
    if shapes.isdisjoint(shapes_in(request["messages"])):
        return body
    return dumps(request | {"messages": without(shapes, request["messages"])})

"""Finding out which system messages the model's template refuses, and sending those in a form that it takes.

No engine lists that, and the words of a refusal are the template's own. So a refused request is followed by
the shortest one of its shape. A request for a template that takes it all is never read here.
"""

from collections.abc import Awaitable, Callable
from hashlib import sha256

from cachetools import TTLCache

from rollbook.adapters.engine_questions import KNOWN_S
from rollbook.core.errors import ApiError
from rollbook.wire.engine import ASK_FOR, Generation
from rollbook.wire.fields import Json
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.system_messages import Shape, shapes_in, without

Generate = Callable[[bytes], Awaitable[Generation]]

_REFUSED = 400


class TemplateLimits:
    """All of a cluster's servers are taken to have the same templates."""

    def __init__(self) -> None:
        self._refused: TTLCache[bytes, set[Shape]] = TTLCache(1024, KNOWN_S)
        """By `_template_of`, since a request may bring a template of its own."""

    async def generate(self, body: bytes, generate: Generate, probe: Generate) -> Generation:
        """`probe` answers a request that is no call's."""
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
    found = set()
    for shape in shapes:
        try:
            await probe(dumps(asking | ASK_FOR | {"messages": shape.value, "max_tokens": 1}))
        except ApiError as error:
            if error.status != _REFUSED:
                raise
            found.add(shape)
    return found


def _rewritten(body: bytes, shapes: set[Shape]) -> bytes:
    request: Json = loads(body)
    if shapes.isdisjoint(shapes_in(request["messages"])):
        return body
    return dumps(request | {"messages": without(shapes, request["messages"])})

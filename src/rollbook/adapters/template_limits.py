"""Finding out which system messages the model's template refuses, and sending those in a form that it takes.

No engine lists that, and the words of a refusal are the template's own. So a refused request is followed by
the shortest one of its shape. A request for a template that takes it all is never read here.
"""

import time
from collections.abc import Awaitable, Callable

from rollbook.adapters.engine_questions import KNOWN_S
from rollbook.core.errors import ApiError
from rollbook.wire.engine import ASK_FOR, Generation
from rollbook.wire.fields import Json
from rollbook.wire.jsontext import dumps, loads
from rollbook.wire.system_messages import Shape, shapes_in, without

Generate = Callable[[bytes], Awaitable[Generation]]

_REFUSED = 400


class TemplateLimits:
    """All of a cluster's servers are taken to have the same template."""

    def __init__(self) -> None:
        self._refused: set[Shape] = set()
        self._known_until = 0.0

    async def generate(self, body: bytes, generate: Generate, probe: Generate) -> Generation:
        """`probe` answers a request that is no call's."""
        known = set(self._refused) if self._refused and time.monotonic() < self._known_until else set()
        try:
            return await generate(_rewritten(body, known) if known else body)
        except ApiError as error:
            if error.status != _REFUSED or not (found := await _refused_shapes(body, known, probe)):
                raise
        made = await generate(_rewritten(body, known | found))
        # Only now is it certain: a server that refuses everything refuses the probes too.
        self._refused, self._known_until = known | found, time.monotonic() + KNOWN_S
        return made


async def _refused_shapes(body: bytes, known: set[Shape], probe: Generate) -> set[Shape]:
    request: Json = loads(body)
    shapes = shapes_in(request.get("messages", [])) - known
    asking = {
        key: request[key] for key in ("model", "chat_template", "chat_template_kwargs") if key in request
    }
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

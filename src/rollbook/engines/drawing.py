"""The `Drawing` of the call that a task is generating for."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from rollbook.core.worker.drawing import Drawing

_drawing: ContextVar[Drawing | None] = ContextVar("drawing", default=None)


@contextmanager
def drawing_for(drawing: Drawing) -> Iterator[None]:
    token = _drawing.set(drawing)
    try:
        yield
    finally:
        _drawing.reset(token)


def present_drawing() -> Drawing:
    """A request that is no call, such as a count of tokens, has no salt."""
    return _drawing.get() or Drawing()


async def admitted() -> None:
    """Goes before anything that reaches a model server, or depends on the time at which it does."""
    if (drawing := _drawing.get()) and drawing.admission:
        await drawing.admission()

"""The `Drawing` of the call that a task is generating for."""

from contextvars import ContextVar

from rollbook.core.worker.drawing import Drawing

_drawing: ContextVar[Drawing | None] = ContextVar("drawing", default=None)


class _DrawingFor:
    __slots__ = ("_drawing", "_token")

    def __init__(self, drawing: Drawing) -> None:
        self._drawing = drawing

    def __enter__(self) -> None:
        self._token = _drawing.set(self._drawing)

    def __exit__(self, *_: object) -> None:
        _drawing.reset(self._token)


drawing_for = _DrawingFor


def present_drawing() -> Drawing:
    """A request that is no call, such as a count of tokens, has no salt."""
    return _drawing.get() or Drawing()


async def admitted() -> None:
    """Goes before anything that reaches a model server, or depends on the time at which it does."""
    if (drawing := _drawing.get()) and drawing.admission:
        await drawing.admission()

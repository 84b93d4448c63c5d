"""Keeping `renderers` from labelling each token of a long text, which takes six times as long as making it.

While it renders, the middle of such a text is one negative id, which it passes on like any other.
"""

from collections.abc import Callable
from contextvars import ContextVar
from functools import lru_cache
from typing import Any

_EDGE_TOKENS = 16
"""It compares the start of a turn with the few tokens that open a reply."""
_SHORT_CHARACTERS = 32
"""The markup around turns, which it encodes again for each."""

_folded: ContextVar[list[list[int]] | None] = ContextVar("folded", default=None)


class Folding:
    """The tokenizer as the library is given it. It folds only inside `unfolded`."""

    def __init__(self, tokenizer: Any) -> None:
        self._tokenizer = tokenizer
        self._encode_short = lru_cache(256)(tokenizer.encode)

    def __getattr__(self, name: str) -> Any:
        setattr(self, name, found := getattr(self._tokenizer, name))
        return found

    def encode(self, text: str, **how: bool) -> list[int]:
        if len(text) <= _SHORT_CHARACTERS:
            return list(self._encode_short(text, **how))
        ids: list[int] = self._tokenizer.encode(text, **how)
        if len(ids) <= 3 * _EDGE_TOKENS or (folded := _folded.get()) is None:
            return ids
        folded.append(ids[_EDGE_TOKENS:-_EDGE_TOKENS])
        return [*ids[:_EDGE_TOKENS], -len(folded), *ids[-_EDGE_TOKENS:]]

    def __call__(self, text: str, *, return_offsets_mapping: bool = False, **how: bool) -> dict[str, Any]:
        """Offsets only say which message each token belongs to, and nothing here asks that."""
        ids = self.encode(text, **how)
        return {"input_ids": ids, "offset_mapping": [(0, 0)] * len(ids)}


def unfolded(render: Callable[[], list[int]], given: int = 0) -> list[int]:
    """All the tokens that `render` makes with a `Folding`, after so many that it was `given`."""
    folded: list[list[int]] = []
    outside = _folded.set(folded)
    try:
        ids = render()
    finally:
        _folded.reset(outside)
    whole, start = list[int](), 0
    for at in [at for at, id in enumerate(ids[given:], given) if id < 0]:
        whole += ids[start:at]
        whole += folded[~ids[at]]
        start = at + 1
    whole += ids[start:]
    return whole

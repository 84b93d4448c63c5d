"""The digests of a prompt's prefixes, without hashing its start again for each use or each continuation."""

from collections.abc import Iterable
from typing import Any, NamedTuple

from blake3 import blake3

from rollbook.core.basis import DIGEST_BYTES
from rollbook.wire.tags import BLOCK_BYTES, covered_by, tags_of

_STEP_BYTES = 2**15
_STATE_BYTES = 2**11


class Hashed(NamedTuple):
    text: bytes = b""
    states: tuple[Any, ...] = (blake3(),)
    """The hash after 0, 1, 2 and more steps of the text, as far as they are known. None is ever changed."""

    def plus(self, more: bytes) -> "Hashed":
        """It knows the state after every step."""
        text, states = self.text + more, list(self.states)
        for end in range(len(states) * _STEP_BYTES, len(text) + 1, _STEP_BYTES):
            states.append(states[-1].copy())
            states[-1].update(memoryview(text)[end - _STEP_BYTES : end])
        return Hashed(text, tuple(states))

    def digests(self, sizes: Iterable[int]) -> tuple[Any, dict[int, bytes]]:
        """The hash's state after the longest of these prefixes, and their digests."""
        digests, running, view, start = {}, self.states[0].copy(), memoryview(self.text), 0
        for size in sorted(sizes):
            if (steps := min(size // _STEP_BYTES, len(self.states) - 1)) * _STEP_BYTES > start:
                running, start = self.states[steps].copy(), steps * _STEP_BYTES
            running.update(view[start:size])
            digests[size], start = running.digest()[:DIGEST_BYTES], size
        return running, digests

    def whole(self) -> blake3:
        """The hash's state after all of it."""
        running: blake3 = self.digests([len(self.text)])[0]
        return running

    def memory(self) -> int:
        return len(self.text) + _STATE_BYTES * len(self.states)


class LastPrompt:
    """Where the hash stood near the end of a rollout's last prompt, for a next one that starts alike."""

    __slots__ = ("_known",)

    def __init__(self) -> None:
        self._known: tuple[bytes, Any] = b"", None
        """Tags, and the hash's state after their blocks. Another thread may replace both."""

    def digests(self, text: bytes, sizes: list[int], kept: int) -> tuple[Any, dict[int, bytes]]:
        """As `Hashed.digests`. The next prompt probably has the first `kept` bytes, which is a size too."""
        kept -= kept % BLOCK_BYTES
        tags, (known, state), sizes = tags_of(text, 0, kept), self._known, sorted(sizes)
        if known and tags.startswith(known) and (start := covered_by(known)) <= sizes[0]:
            running = state.copy()
        else:
            running, start = blake3(), 0
        digests, view = {}, memoryview(text)
        for size in sizes:
            if start < kept <= size:
                self._known, start = (tags, running.update(view[start:kept]).copy()), kept
            digests[size], start = running.update(view[start:size]).digest(DIGEST_BYTES), size
        return running, digests

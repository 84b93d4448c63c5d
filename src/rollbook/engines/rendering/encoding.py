"""From text to token ids, which is most of the cost of token-in mode.

The engine's tokenizer is `tokenizers`, so its result is the right one. `fastokens` reads the same file and
is four times as quick, but it does not take every tokenizer or every text.
"""

import secrets
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import fastokens
import tokenizers

from rollbook.engines.rendering.format import HARD_TEXT

_ANCHOR = f"<{secrets.token_hex(8)}>"
_QUICKLY_DECODED = 2**13
"""`fastokens` decodes in half the time, but keeps the GIL."""


def spellings(added: dict[int, Any]) -> tuple[dict[int, str], set[int]]:
    """A tokenizer's `AddedToken`s, as `Format.added_tokens` gives them."""
    return {id: token.content for id, token in added.items()}, {id for id in added if added[id].special}


def _readings(name: str) -> Iterator[Any]:
    """SGLang goes by `tokenizer.json`. vLLM goes by transformers, which rebuilds some models' rules."""
    from transformers import AutoTokenizer, PreTrainedTokenizerFast

    for kind in PreTrainedTokenizerFast, AutoTokenizer:
        with suppress(OSError, ValueError, AttributeError):
            yield kind.from_pretrained(name, local_files_only=True, trust_remote_code=False).backend_tokenizer


class Encoder:
    """It lets go of the GIL while it works. No tokenizer is changed once others may be using it."""

    def __init__(self, backend: Any) -> None:
        """`backend` is a `tokenizers.Tokenizer`."""
        backend.no_truncation()
        backend.no_padding()
        backend.encode_special_tokens = False
        self._backend = backend
        self._splitting: Any = None
        self._bare = tokenizers.Tokenizer(backend.model)  # It shares the vocabulary.
        self._bare.normalizer, self._bare.pre_tokenizer = backend.normalizer, backend.pre_tokenizer
        self._bare.add_special_tokens([_ANCHOR])
        self.quick: fastokens.Tokenizer | None = None
        added = [token.content for token in backend.get_added_tokens_decoder().values()]
        probes = [HARD_TEXT, *(f"a{token}b {token} \n{token}{token}" for token in added)]
        with suppress(ValueError):
            quick = fastokens.Tokenizer.from_json_str(backend.to_str())
            if all(quick.encode(text).ids == self._plainly(text) for text in probes):
                self.quick = quick
        self._decodes_quickly = isinstance(backend.decoder, tokenizers.decoders.ByteLevel)
        ids = [*self._plainly(HARD_TEXT)[::-1], *backend.get_added_tokens_decoder()]
        self._decodes_quickly &= all(
            self.decode(ids, skip_special_tokens=skip) == backend.decode(ids, skip) for skip in (False, True)
        )

    def like(self, ids: list[int], name: str) -> "Encoder | None":
        """One with this vocabulary that makes `ids` of `HARD_TEXT`, from the tokenizer of that name."""
        for other in _readings(name):
            if other.encode(HARD_TEXT, add_special_tokens=False).ids == ids:
                clone = tokenizers.Tokenizer.from_str(self._backend.to_str())
                for part in "normalizer", "pre_tokenizer", "decoder":
                    setattr(clone, part, getattr(other, part))
                return Encoder(clone)
        return None

    def encode(self, text: str) -> list[int]:
        """It adds no special tokens, but it finds those that the text has."""
        if self.quick:
            with suppress(ValueError):  # Such as for a byte that has no token, which `tokenizers` drops.
                ids: list[int] = self.quick.encode(text).ids
                return ids
        return self._plainly(text)

    def encode_as_text(self, text: str) -> list[int]:
        """After the anchor it is not the start of a prompt, which some tokenizers give a space."""
        return list(self._bare.encode_batch_fast([_ANCHOR + text], add_special_tokens=False)[0].ids[1:])

    def decode(self, tokens: list[int], *, skip_special_tokens: bool = False) -> str:
        quickly = self._decodes_quickly and len(tokens) < _QUICKLY_DECODED
        decoder = self.quick if self.quick and quickly else self._backend
        return str(decoder.decode_batch([tokens], skip_special_tokens=skip_special_tokens)[0])

    def encode_with(self, text: str, *, add_special_tokens: bool, split: bool) -> list[int]:
        """With `split`, the spelling of a special token is ordinary text."""
        if split and not self._splitting:
            clone = tokenizers.Tokenizer(self._backend.model)
            for part in "normalizer", "pre_tokenizer", "post_processor":
                setattr(clone, part, getattr(self._backend, part))
            added = self._backend.get_added_tokens_decoder()
            clone.add_tokens([added[id] for id in sorted(added)])
            if spellings(clone.get_added_tokens_decoder()) != spellings(added):  # Their ids have gaps.
                clone = tokenizers.Tokenizer.from_str(self._backend.to_str())
            clone.encode_special_tokens = True
            self._splitting = clone
        tokenizer = self._splitting if split else self._backend
        return list(tokenizer.encode_batch_fast([text], add_special_tokens=add_special_tokens)[0].ids)

    def _plainly(self, text: str) -> list[int]:
        return self.encode_with(text, add_special_tokens=False, split=False)

"""Between messages and one model's tokens. The libraries are an optional extra, and slow to import."""

import os
from pathlib import Path
from typing import Any, Protocol

import msgspec

from rollbook import paths
from rollbook.config import ConfigError
from rollbook.engines.forms.engine_tokens import Conversation, Parsed

# Each of a host's workers would otherwise start three threads a core, and advise installing PyTorch.
_QUIET = {
    "TOKENIZERS_PARALLELISM": "false",
    "FASTOKENS_BPE_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "TRANSFORMERS_NO_ADVISORY_WARNINGS": "1",
}
HARD_TEXT = (
    "It's 12345 o'CLOCK:\r\n\n\t  camelCase_x/y.py  \x85\u00a0e\u0301 \ufb01\u00b2 中文 😀 "
    "\u0928\u092e\u0938\u094d\u0924\u0947\n     1\tdef f(x):\n    10\t    return [\n\n1. It has  4 lines. "
)
"""Tokenizers with one vocabulary may split it in different ways."""


class Format(Protocol):
    """Several threads may use it at once. A conversation that it cannot render raises `ValueError`."""

    stop_ids: list[int]
    is_templated: bool
    """Servers write its prompts with the chat template, which is what their `/tokenize` renders."""
    counts_turns: bool
    """`extend` goes over the whole history, since the template numbers its turns."""

    def check(self, conversation: Conversation) -> None:
        """Raises if `parse` could not read its reply."""

    def render(self, conversation: Conversation) -> list[int]:
        """The whole prompt, ending where the model's reply begins."""

    def extend(self, prompt: list[int], reply: list[int], conversation: Conversation) -> list[int] | None:
        """The parent's tokens and then the turns after its reply, or None if they cannot be joined.

        Here and in `parse`, the end of the `prompt` is enough: from the header of the reply on.
        """

    def parse(self, prompt: list[int], reply: list[int], conversation: Conversation) -> Parsed:
        """If any tool call cannot be served, all of them stay in the text."""

    def first_call_end(self, prompt: list[int], reply: list[int], conversation: Conversation) -> int | None:
        """How many tokens of a reply with several calls reach to the end of the first, if it can tell."""

    def agree_with(self, ids: list[int]) -> bool:
        """Splits text from now on as the server that made these of `HARD_TEXT` does. False if it cannot."""

    def encode(self, text: str) -> list[int]: ...

    def encode_as_text(self, text: str) -> list[int]:
        """As it would be between two control tokens, and with no added token found in it."""

    def added_tokens(self) -> tuple[dict[int, str], set[int]]:
        """The spelling of each, and which of them are special."""

    def decode(self, tokens: list[int]) -> str: ...


def load_format(tokenizer: str, renderer: str | None) -> Format:
    """Blocks for seconds, and may download. Raises `ConfigError`."""
    os.environ.update(_QUIET | dict(os.environ))
    try:
        from rollbook.engines.rendering.family import Family, family_of

        if (family := renderer or family_of(tokenizer)) not in (None, "template"):
            return Family(tokenizer, str(family))

        from rollbook.engines.rendering.template import Template

        return Template(tokenizer)
    except ImportError as error:
        raise ConfigError(f"Token-in mode needs `pip install 'rollbook[tokens]'`: {error}.") from error
    except Exception as error:  # Between them, the libraries and the hub raise every kind.
        raise ConfigError(f"Cannot use the tokenizer {tokenizer!r}: {error}") from error


def generation_config(tokenizer: str) -> dict[str, Any] | None:
    """The model's own settings, or None if it has none to give. Blocks and raises as `load_format` does."""
    from huggingface_hub import errors, hf_hub_download

    name = "generation_config.json"
    try:
        local = paths.is_directory(Path(tokenizer))
        path = Path(tokenizer, name) if local else Path(hf_hub_download(tokenizer, name))
        return msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
    except (FileNotFoundError, errors.EntryNotFoundError, errors.GatedRepoError):
        return None
    except Exception as error:
        raise ConfigError(f"Cannot read the {name} of {tokenizer!r}: {error}") from error

"""What every way of rendering offers."""

from typing import Protocol

from rollbook.engines.forms.engine_tokens import Conversation, Parsed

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

"""The ids of the tool calls in a reply that went on after an abort on vLLM.

Its parser's route is shown no history, and in older releases gives any model's calls the same form of id.
Kimi writes its own, such as `functions.bash:0`, and its template names the function nowhere else. Mistral's
templates take only nine letters and digits.
"""

import re
import secrets
import string
from typing import Any

from rollbook.engines.forms.engine_tokens import ToolCall
from rollbook.engines.forms.partial import CannotContinue
from rollbook.engines.servers import questions
from rollbook.engines.servers.memory import Lately
from rollbook.engines.servers.questions import Server
from rollbook.wire.engine_answer import ASK_FOR, Generation

_WRITTEN = re.compile(r">\s*((?:functions\.)?([^\s<>]+):\d+)\s*(?=<)")
_MISTRALS = re.compile("[A-Za-z0-9]{9}")
_TOOL = {"type": "function", "function": {"name": "greet", "parameters": {"type": "object"}}}
_FORCED = {
    "tools": [_TOOL],
    "tool_choice": {"type": "function", "function": {"name": "greet"}},
    "chat_template_kwargs": questions.NO_THOUGHT,  # Or it may not get to the call.
}


class CallIds:
    def __init__(self) -> None:
        self._meaningful: Lately[Server, bool] = Lately(1024)
        self._mistrals: Lately[Server, bool] = Lately(1024)

    def learn(self, server: Server, made: Generation) -> None:
        try:
            first = made.completion["choices"][0]["message"]["tool_calls"][0]
            id, name = first["id"], first["function"]["name"]
        except (LookupError, TypeError):
            return
        if isinstance(id, str) and isinstance(name, str):
            form = id.rpartition(":")[0].removeprefix("functions.") == name, bool(_MISTRALS.fullmatch(id))
            if form != (self._meaningful.get(server), self._mistrals.get(server)):
                self._meaningful[server], self._mistrals[server] = form

    async def given(
        self, server: Server, model: Any, tokens: list[int], calls: list[ToolCall]
    ) -> list[ToolCall]:
        """`calls` with the ids written in `tokens`, if the model needs those. Raises `CannotContinue`."""
        if self._meaningful.get(server) is False:
            return self._in_form(server, calls)
        written = _WRITTEN.findall(await questions.text_of(server, tokens, model, False) or "")[-len(calls) :]
        if [name for _, name in written] == [call.name for call in calls]:
            return [call._replace(id=id) for call, (id, _) in zip(calls, written, strict=True)]
        if server not in self._meaningful:
            body = {"model": model, "messages": questions.GREETING, "max_tokens": 256, **_FORCED, **ASK_FOR}
            if made := await questions.generated(server, body):
                self.learn(server, made)
        # A model that always thinks may not get to that call, but this reply shows whether it writes ids.
        if server not in self._meaningful:
            self._meaningful[server] = bool(written)
        if self._meaningful[server]:
            raise CannotContinue("no_parser")
        return self._in_form(server, calls)

    def _in_form(self, server: Server, calls: list[ToolCall]) -> list[ToolCall]:
        if not self._mistrals.get(server):
            return calls
        letters = string.ascii_letters + string.digits
        return [call._replace(id="".join(secrets.choice(letters) for _ in range(9))) for call in calls]

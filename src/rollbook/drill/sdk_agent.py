"""An agent that calls through the official `openai` package, and is judged like the others."""

import ssl
import time
from typing import Any

from rollbook.drill.errors import DrillError
from rollbook.drill.record import Attempt, digest, reply_digest
from rollbook.drill.trainer import Trainer

_TOOLS: Any = [{"type": "function", "function": {"name": "bash", "parameters": {"type": "object"}}}]


class SdkAgent:
    """It cannot see when the kernel got a reply, so none of its calls may be under way at a close."""

    def __init__(self, trainer: Trainer) -> None:
        try:
            from openai import AsyncOpenAI, DefaultAsyncHttpxClient
        except ImportError as error:
            raise DrillError("This scenario needs the official SDK: pip install openai") from error
        self._trainer, self._rollout = trainer, f"{trainer.run}-sdk"
        self._url = trainer.book.base_url(self._rollout)
        http = DefaultAsyncHttpxClient(verify=ssl.create_default_context(cafile=trainer.book.ca))
        self.client = AsyncOpenAI(
            base_url=self._url, api_key=trainer.book.key(self._rollout), http_client=http
        )
        self._messages: list[Any] = [{"role": "user", "content": "Fix the failing test."}]
        self._parent: str | None = None

    async def turn(self, *, stream: bool) -> None:
        request = digest(self._rollout, len(self._messages))
        attempt = Attempt(
            self._rollout, self._trainer.timeline, self._url, request, self._parent, 0, time.time()
        )
        completions = self.client.chat.completions
        steering = {"stub": {"latency_s": 0, "tool_calls": len(self._messages) % 3}}
        options: Any = {"model": "stub", "messages": self._messages, "tools": _TOOLS, "extra_body": steering}
        if stream:
            from openai.lib.streaming.chat import ChatCompletionStreamState

            state: Any = ChatCompletionStreamState()
            async for chunk in await completions.create(**options, stream=True):
                state.handle_chunk(chunk)
            completion = state.get_final_completion()
        else:
            completion = await completions.create(**options)

        message = completion.choices[0].message
        attempt.arrived = attempt.ended = time.time()
        attempt.status, attempt.taken, attempt.stream = 200, True, stream
        attempt.call, attempt.reply = completion.id, reply_digest(message.model_dump(warnings=False))
        self._trainer.writer.write(attempt)
        self._parent = completion.id
        results = [
            {"role": "tool", "tool_call_id": call.id, "content": "ok"} for call in message.tool_calls or ()
        ]
        self._messages += [message, *(results or [{"role": "user", "content": "Go on."}])]

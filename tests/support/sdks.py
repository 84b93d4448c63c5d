"""The official Python SDKs, driven alike. `ask` returns the reply's id, its text, and what the SDK echoes."""

from contextlib import asynccontextmanager

import anthropic
import openai

SCHEMA = {"type": "object", "properties": {"x": {"type": "number"}}}
ERRORS = (openai.APIError, anthropic.APIError)


class ChatSdk:
    def __init__(self, base, key, **options):
        self.client = openai.AsyncOpenAI(base_url=f"{base}/v1", api_key=key, **options)

    async def ask(self, history, streamed):
        tools = [{"type": "function", "function": {"name": "run", "parameters": SCHEMA}}]
        api, fields = self.client.chat.completions, {"model": "m", "messages": history, "tools": tools}
        if streamed:
            async with api.stream(**fields) as stream:
                reply = await stream.get_final_completion()
        else:
            reply = await api.create(**fields)
        message = reply.choices[0].message
        results = [{"role": "tool", "tool_call_id": c.id, "content": "ok"} for c in message.tool_calls or ()]
        return reply.id, message.content or "", [message.model_dump(), *results]


class ResponsesSdk(ChatSdk):
    async def ask(self, history, streamed):
        tools = [{"type": "function", "name": "run", "parameters": SCHEMA}]
        api, fields = self.client.responses, {"model": "m", "input": history, "tools": tools, "store": False}
        if streamed:
            async with api.stream(**fields) as stream:
                reply = await stream.get_final_response()
        else:
            reply = await api.create(**fields)
        calls = [item.call_id for item in reply.output if item.type == "function_call"]
        results = [{"type": "function_call_output", "call_id": id, "output": "ok"} for id in calls]
        return reply.id, reply.output_text, [*reply.output, *results]


class MessagesSdk:
    def __init__(self, base, key, **options):
        self.client = anthropic.AsyncAnthropic(base_url=base, api_key=key, **options)

    async def ask(self, history, streamed):
        tools = [{"name": "run", "input_schema": SCHEMA}]
        fields = {"model": "m", "messages": history, "tools": tools, "max_tokens": 999}
        if streamed:
            async with self.client.messages.stream(**fields) as stream:
                reply = await stream.get_final_message()
        else:
            reply = await self.client.messages.create(**fields)
        uses = [block.id for block in reply.content if block.type == "tool_use"]
        results = [{"type": "tool_result", "tool_use_id": id, "content": "ok"} for id in uses]
        echo = [{"role": "assistant", "content": [block.model_dump() for block in reply.content]}]
        text = "".join(block.text for block in reply.content if block.type == "text")
        return reply.id, text, echo + ([{"role": "user", "content": results}] if results else [])


@asynccontextmanager
async def sdk_for(dialect, base, key, **options):
    sdk = {"chat": ChatSdk, "responses": ResponsesSdk, "messages": MessagesSdk}[dialect.name](
        base, key, **options
    )
    async with sdk.client:
        yield sdk

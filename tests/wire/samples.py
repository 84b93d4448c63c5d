"""Requests and engine answers for the wire and front tests."""

import json

from msgspec.structs import replace

from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.engine_answer import read_generation
from rollbook.wire.parsing.fields import bad_input


def user(content):
    return {"role": "user", "content": content}


def assistant(content, *calls, **fields):
    return {
        "role": "assistant",
        "content": content,
        **({"tool_calls": list(calls)} if calls else {}),
        **fields,
    }


def call(id, name="run", arguments="{}"):
    return {"id": id, "type": "function", "function": {"name": name, "arguments": arguments}}


def result(id, content):
    return {"role": "tool", "tool_call_id": id, "content": content}


def answer(message=None, prompt=(1, 2, 3), tokens=(4, 5), logprobs=None, **choice):
    """An engine's answer in vLLM's shape."""
    message = message or assistant("Hello.")
    logprobs = [-0.25] * len(tokens) if logprobs is None else logprobs
    entries = [{"token": "t", "logprob": value, "bytes": [116], "top_logprobs": []} for value in logprobs]
    return {
        "id": "chatcmpl-engine",
        "object": "chat.completion",
        "created": 1,
        "model": "m",
        "choices": [
            {
                "index": 0,
                "message": message,
                "logprobs": {"content": entries},
                "finish_reason": "tool_calls" if message.get("tool_calls") else "stop",
                "token_ids": list(tokens),
                **choice,
            }
        ],
        "usage": {
            "prompt_tokens": len(prompt),
            "completion_tokens": len(tokens),
            "total_tokens": len(prompt) + len(tokens),
        },
        "prompt_token_ids": list(prompt),
    }


def understood(kind, body, earlier=(), place=None):
    """The dialect and the chat request for a body, which may be bytes."""
    with bad_input():
        body = kind.read(body if isinstance(body, bytes) else json.dumps(body).encode(), place)
        dialect = kind(body)
        return dialect, dialect.request(body, earlier, place)


def request(messages, **fields):
    return understood(Chat, {"model": "m", "messages": messages, **fields})[1]


def generation(*args, **fields):
    return read_generation(json.dumps(answer(*args, **fields)).encode())


def as_quoted(history_digest):
    """A chat call's mark also has its tokens and its sketch, of which a request of messages knows nothing."""
    assert history_digest.size and history_digest.tokens
    return replace(history_digest, size=0, tokens=b"", outline=b"")

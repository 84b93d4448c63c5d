"""Requests and replies of agents that talk in text, in tool calls or in token ids, and a model for them all.

A history is a list of [what was asked, the reply]. A token is a character, and no two replies are equal.
"""

import json
import re
import secrets
import time

from tests.independent.engine import ASSISTANT, END, USER, ids_of
from tests.independent.model import Model, text_of
from tests.independent.wire import PATHS

RANKS = 2
SCHEMA = {"type": "object", "properties": {}}
TOOLS = {
    "chat": {"type": "function", "function": {"name": "run", "parameters": SCHEMA}},
    "responses": {"type": "function", "name": "run", "parameters": SCHEMA},
    "messages": {"name": "run", "input_schema": SCHEMA},
}


def tool_call(name):
    return {"id": name, "type": "function", "function": {"name": "run", "arguments": "{}"}}


def turn(dialect, reply, then):
    """The reply as an agent sends it back, with what its user or its tools said next."""
    text, tools = reply["text"], reply["tools"]
    if not tools:
        return [{"role": "assistant", "content": text}, {"role": "user", "content": then}]
    if dialect == "chat":
        said = {"role": "assistant", "content": text, "tool_calls": list(map(tool_call, tools))}
        return [said, *({"role": "tool", "tool_call_id": name, "content": then} for name in tools)]
    if dialect == "responses":
        calls = [
            {"type": "function_call", "call_id": name, "name": "run", "arguments": "{}"} for name in tools
        ]
        results = [{"type": "function_call_output", "call_id": name, "output": then} for name in tools]
        return [{"role": "assistant", "content": text}, *calls, *results]
    calls = [{"type": "tool_use", "id": name, "name": "run", "input": {}} for name in tools]
    results = [{"type": "tool_result", "tool_use_id": name, "content": then} for name in tools]
    said = {"role": "assistant", "content": [{"type": "text", "text": text}, *calls]}
    return [said, {"role": "user", "content": results}]


def request_of(dialect, history, asking):
    """(path, body)"""
    if dialect == "ids":
        ids = [token for asked, reply in history for token in ids_of(USER + asked + ASSISTANT) + reply["ids"]]
        body = {"prompt": ids + ids_of(USER + asking + ASSISTANT), "return_token_ids": True}
        return "completions", body | {"model": "m", "max_tokens": 99}
    first, *later = [*(asked for asked, _ in history), asking]
    messages = [{"role": "user", "content": first}]
    for (_, reply), then in zip(history, later, strict=True):
        messages += turn(dialect, reply, then)
    body = {"input": messages} if dialect == "responses" else {"messages": messages, "max_tokens": 99}
    return PATHS[dialect], body | {"model": "m", "tools": [TOOLS[dialect]]}


def reply_of(dialect, body):
    if dialect == "ids":
        (choice,) = body["choices"]
        return {"id": body["id"], "text": choice["text"], "tools": [], "ids": choice["token_ids"]}
    if dialect == "chat":
        message = body["choices"][0]["message"]
        text, tools = message["content"], [call["id"] for call in message.get("tool_calls") or ()]
    elif dialect == "responses":
        text = "".join(map(text_of, body["output"]))
        tools = [item["call_id"] for item in body["output"] if "call_id" in item]
    else:
        text, tools = text_of(body), [block["id"] for block in body["content"] if "id" in block]
    return {"id": body["id"], "text": text, "tools": tools}


def reply_in_stream(dialect, stream):
    """None if it ends in an error."""
    events = [json.loads(line[5:]) for line in stream.splitlines() if line.startswith(b"data: {")]
    if any(event.get("error") or event.get("type") in ("error", "response.failed") for event in events):
        return None
    if dialect == "responses":
        return reply_of(dialect, events[-1]["response"])
    if dialect == "chat":
        deltas = [choice["delta"] for event in events for choice in event["choices"]]
        tools = [call["id"] for delta in deltas for call in delta.get("tool_calls") or () if call.get("id")]
        return {"id": events[-1]["id"], "text": "".join(map(text_of, deltas)), "tools": tools}
    tools = [event["content_block"]["id"] for event in events if "id" in event.get("content_block", ())]
    text = "".join(event.get("delta", {}).get("text", "") for event in events)
    return {"id": next(e["message"]["id"] for e in events if "message" in e), "text": text, "tools": tools}


class AnyModel(Model):
    """A request ends in `tag seconds tools rare`: how many tools to call, and whether to be unlikely.

    One that goes on with `refuse` gets a 400.
    """

    def show_ranks(self):
        self.pages["/server_info"] = {"internal_states": [{}] * RANKS}

    def generate(self, request, headers):
        messages, number = request.get("messages", ()), next(self.numbers)
        said = (
            text_of(m) + END if m["role"] == "assistant" else USER + text_of(m) + ASSISTANT for m in messages
        )
        prompt = "".join(said if messages else map(chr, request["prompt"]))
        tag, seconds, tools, rare = re.findall(r"(q\d+) ([\d.]+) (\d) (\d)", prompt)[-1]
        text = secrets.token_hex(5)
        tokens = ids_of(text + END)
        logprobs = [-number / 2**20] + [-4.0 if int(rare) else -0.5] * len(text)
        made = {"tag": tag, "start": time.time(), "prompt": prompt, "logprobs": logprobs}
        made["tool_ids"] = [call["id"] for m in messages for call in m.get("tool_calls") or ()]
        made["tool_ids"] += [m["tool_call_id"] for m in messages if m["role"] == "tool"]
        made |= {"server": self.url, "model": request["model"], "temperature": request.get("temperature")}
        made |= {"rank": headers.get("x-data-parallel-rank"), "session": headers.get("x-session-id")}
        self.generations[text] = made | {"seconds": float(seconds), "refused": "refuse" in prompt}
        time.sleep(float(seconds))
        if "refuse" in prompt:
            return 400, {"error": {"message": f"the model says no ({tag})", "code": 400}}
        choice = {"index": 0, "finish_reason": "stop", "token_ids": tokens}
        usage = {"prompt_tokens": len(prompt), "completion_tokens": len(tokens)}
        answer = {"id": "upstream-id", "created": 1, "model": "m", "choices": [choice]}
        answer["usage"] = usage | {"total_tokens": len(prompt) + len(tokens)}
        if not messages:
            choice |= {"text": text, "prompt_token_ids": ids_of(prompt)}
            choice["logprobs"] = {"token_logprobs": logprobs, "tokens": list(text + END)}
            return 200, answer
        scores = [{"token": "t", "logprob": p, "bytes": None, "top_logprobs": []} for p in logprobs]
        choice |= {"message": {"role": "assistant", "content": text}, "logprobs": {"content": scores}}
        if calls := [tool_call(f"call_{text}_{n}") for n in range(int(tools))]:
            choice["message"]["tool_calls"], choice["finish_reason"] = calls, "tool_calls"
        return 200, answer | {"prompt_token_ids": ids_of(prompt)}

"""Each dialect from the client's side, written apart from the server's translation.

A test keeps its history as chat messages. `body` spells them in a dialect, and `heard` turns a reply,
streamed or not, back into its id and a chat message.
"""

import json

import pytest

from tests.support.http import Answer, Exchange, bearer
from tests.support.scene import Agent


def events_in(stream):
    lines = (line.removeprefix(b"data: ") for line in stream.split(b"\n") if line.startswith(b"data: "))
    return [json.loads(line) for line in lines if line != b"[DONE]"]


def _message(text, reasoning, calls):
    listed = [{"id": i, "type": "function", "function": {"name": n, "arguments": a}} for i, n, a in calls]
    optional = {"reasoning": reasoning, "tool_calls": listed}
    return {"role": "assistant", "content": text} | {key: value for key, value in optional.items() if value}


def _calls(message):
    return [
        (c["id"], c["function"]["name"], c["function"]["arguments"]) for c in message.get("tool_calls", ())
    ]


class Chat:
    name, path, prefix = "chat", "chat/completions", "chatcmpl-"

    @staticmethod
    def body(messages, tools=()):
        return {"messages": messages} | ({"tools": list(tools)} if tools else {})

    @staticmethod
    def heard(body, streamed):
        if streamed:
            chunks = events_in(body)
            [id] = {chunk["id"] for chunk in chunks}
            pieces = [choice["delta"] for chunk in chunks for choice in chunk["choices"]]
        else:
            id, pieces = json.loads(body)["id"], [json.loads(body)["choices"][0]["message"]]
        text, reasoning = ("".join(p.get(key) or "" for p in pieces) for key in ("content", "reasoning"))
        return id, _message(text, reasoning, [call for piece in pieces for call in _calls(piece)])


class Responses:
    name, path, prefix = "responses", "responses", "resp_"

    @staticmethod
    def body(messages, tools=()):
        items = []
        for message in messages:
            role, text = message["role"], message["content"] or ""
            if role == "tool":
                items.append(
                    {"type": "function_call_output", "call_id": message["tool_call_id"], "output": text}
                )
                continue
            if reasoning := message.get("reasoning"):
                items.append(
                    {"type": "reasoning", "content": [{"type": "reasoning_text", "text": reasoning}]}
                )
            if text or not _calls(message):
                items.append({"role": role, "content": text})
            for id, name, arguments in _calls(message):
                items.append({"type": "function_call", "call_id": id, "name": name, "arguments": arguments})
        return {"input": items, "tools": [{"type": "function", **tool["function"]} for tool in tools]}

    @staticmethod
    def heard(body, streamed):
        if streamed:
            events = events_in(body)
            assert [event["sequence_number"] for event in events] == list(range(len(events)))
            assert [event["type"] for event in events].count("response.created") == 1
            [id] = {event["response"]["id"] for event in events if "response" in event}
            items = [event["item"] for event in events if event["type"] == "response.output_item.done"]
            assert items == events[-1]["response"]["output"]
        else:
            id, items = json.loads(body)["id"], json.loads(body)["output"]
        text, reasoning = (
            "".join(part["text"] for item in items if item["type"] == kind for part in item["content"])
            for kind in ("message", "reasoning")
        )
        calls = [(i["call_id"], i["name"], i["arguments"]) for i in items if i["type"] == "function_call"]
        return id, _message(text, reasoning, calls)


class Messages:
    name, path, prefix = "messages", "messages", "msg_"

    @staticmethod
    def body(messages, tools=()):
        body = {"messages": []}
        for index, message in enumerate(messages):
            role, text = message["role"], message["content"] or ""
            if role == "system" and not index and text:
                body["system"] = text
                continue
            blocks = [{"type": "text", "text": text}] if text else []
            if role == "tool":
                role = "user"
                blocks = [{"type": "tool_result", "tool_use_id": message["tool_call_id"], "content": text}]
            if reasoning := message.get("reasoning"):
                blocks.insert(0, {"type": "thinking", "thinking": reasoning, "signature": "s"})
            for id, name, arguments in _calls(message):
                blocks.append({"type": "tool_use", "id": id, "name": name, "input": _input(arguments)})
            body["messages"].append({"role": role, "content": blocks})
        functions = [dict(tool["function"]) for tool in tools]
        return body | {"tools": [{"input_schema": f.pop("parameters", None), **f} for f in functions]}

    @staticmethod
    def heard(body, streamed):
        if streamed:
            start, *events, end = (event for event in events_in(body) if event["type"] != "ping")
            assert end == {"type": "message_stop"}
            id, blocks = start["message"]["id"], [e["content_block"] for e in events if "content_block" in e]
            for event in events:
                if event["type"] == "content_block_delta":
                    [(key, piece)] = (item for item in event["delta"].items() if item[0] != "type")
                    blocks[event["index"]][key] = blocks[event["index"]].get(key, "") + piece
        else:
            id, blocks = json.loads(body)["id"], json.loads(body)["content"]
        text, reasoning = ("".join(block.get(key, "") for block in blocks) for key in ("text", "thinking"))
        uses = [block for block in blocks if block["type"] == "tool_use"]
        inputs = [json.loads(use["partial_json"]) if streamed else use["input"] for use in uses]
        calls = [
            (use["id"], use["name"], value.get("_raw_arguments", json.dumps(value)))
            for use, value in zip(uses, inputs, strict=True)
        ]
        return id, _message(text, reasoning, calls)


def _input(arguments):
    try:
        value = json.loads(arguments)
    except ValueError:
        value = None
    return value if isinstance(value, dict) else {"_raw_arguments": arguments}


DIALECTS = [Chat, Responses, Messages]
every_dialect = pytest.mark.parametrize("dialect", DIALECTS, ids=lambda dialect: dialect.name)
streamed_or_not = pytest.mark.parametrize("streamed", [False, True], ids=["whole", "streamed"])


class _Spoken(Exchange):
    """Its answer reads like a chat completion. `raw` is what came."""

    @property
    def socket(self):
        return self._socket

    def read(self):
        return super().answer().body

    def answer(self):
        answer = super().answer()
        raw = answer.body
        if answer.status == 200:
            id, message = self.dialect.heard(raw, self.streamed)
            body = json.dumps({"id": id, "choices": [{"message": message}]}).encode()
            answer = Answer(200, answer.headers, body)
        answer.raw = raw
        return answer


class Speaker(Agent):
    """An agent that speaks `dialect`, which a test may change between turns."""

    def __init__(self, scene, dialect, streamed=False, tools=(), **fields):
        super().__init__(scene, scene.agent().rollout, fields)
        self.dialect, self.streamed, self.tools = dialect, streamed, tools

    def send(self, headers=None, *, at=None, prefix="", narrow=False, **fields):
        url = f"{at or self.cluster.next_worker()}{prefix}/r/{self.rollout}/v1/{self.dialect.path}"
        body = self.fields | self.dialect.body(self.messages, self.tools) | {"stream": self.streamed} | fields
        exchange = _Spoken("POST", url, body, bearer(self.cluster.token) | (headers or {}), narrow=narrow)
        exchange.dialect, exchange.streamed = self.dialect, self.streamed
        self.scene.exchanges.append(exchange)
        return exchange

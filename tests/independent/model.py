"""A vLLM-shaped model server that remembers when each call reached it and which tokens it gave.

The last user turn steers it: its first word tags the request, and `wait=S`, `hold`, `lookalike`, `drift`,
`abort-once`, `tool`, `big` and `status=N` do what they say. `step` holds each generation by itself, under
its text. Equal requests get different replies unless they say `lookalike`.
The first logprob numbers the generation, and `rare` makes the others low.
"""

import base64
import collections
import contextlib
import hashlib
import itertools
import json
import socket
import threading
import time
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.independent.wire import DROP_ALL, SO_DETACH_FILTER, drop


def text_of(message):
    content = message.get("content") or ""
    return content if isinstance(content, str) else "".join(part.get("text", "") for part in content)


def tokens_of(text):
    return [zlib.crc32(word.encode(errors="replace")) for word in text.split()]


def noise(seed, size):
    """One word that hardly compresses."""
    return base64.b64encode(hashlib.shake_128(seed.encode()).digest(size * 3 // 4)).decode()


class Model(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.pages = {"/v1/models": {"object": "list", "data": [{"id": "m", "object": "model"}]}}
        self.url = f"http://127.0.0.1:{port}/v1"
        self.generations, self.requests, self.connections = {}, {}, set()
        self.released = collections.defaultdict(threading.Event)
        self.by_tag = collections.defaultdict(list)
        self.numbers = itertools.count(1)
        self.answering, self.generating, self.silenced = threading.Event(), threading.Event(), []
        self.mend()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """Workers are killed in mid-request all the time."""

    def fail(self, how):
        """`silent` drops every packet, `frozen` answers nothing, and `not generating` answers only a GET."""
        self.generating.clear()
        if how != "not generating":
            self.answering.clear()
        self.silenced = [self.socket, *self.connections] * (how == "silent")
        for sock in self.silenced:
            with contextlib.suppress(OSError):
                drop(sock, DROP_ALL)

    def mend(self):
        for sock in self.silenced:
            with contextlib.suppress(OSError):
                sock.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        self.answering.set()
        self.generating.set()

    def seen(self, tag):
        return list(self.by_tag[tag])

    def generate(self, request, headers):
        start, number = time.time(), next(self.numbers)
        words = text_of([m for m in request["messages"] if m["role"] == "user"][-1]).split() or ["empty"]
        tag, options = words[0], dict(word.partition("=")[::2] for word in words[1:])
        aborted = "abort-once" in options and tag not in self.requests
        self.requests[tag] = None if "padded" in options else (request, headers)
        text = f"re {tag} é☃ " + (
            "same" if "lookalike" in options else f"g{number:06}"
        )  # None begins another.
        text += " " + "x" * int(options["big"] or 8_000_000) if "big" in options else ""
        prompt = [t for m in request["messages"] for t in tokens_of(f"<{m['role']}> {text_of(m)}")]
        prompt += tokens_of("<assistant>")
        tokens = tokens_of(text) + ([2**32 - 1] if "drift" in options else [])
        logprobs = [-number / 1024] + [(-9 if "rare" in options else -0.1) * i for i in range(1, len(tokens))]
        made = {"tag": tag, "start": start, "end": None, "text": text, "aborted": aborted}
        made |= {"prompt_token_ids": prompt, "token_ids": tokens, "logprobs": logprobs}
        self.generations[str(number)] = made
        gate = self.released[text] if "step" in options else None
        self.by_tag[tag].append(made)
        if gate:
            gate.wait(120)
        time.sleep(float(options.get("wait", 0)))
        if "hold" in options:
            self.released[tag].wait(120)
        made["end"] = time.time()
        if "status" in options:
            return int(options["status"]), {"error": {"message": "the model says no", "code": 7}}
        message, reason = {"role": "assistant", "content": text}, "abort" if aborted else "stop"
        if "tool" in options and request["messages"][-1]["role"] == "user":
            function = {"name": "run", "arguments": '{"n": 1.0, "s": "é"}'}
            message["tool_calls"] = [{"id": f"call_{number}", "type": "function", "function": function}]
            reason = "tool_calls"
        scores = [{"token": "t", "logprob": p, "bytes": None, "top_logprobs": []} for p in logprobs]
        choice = {"index": 0, "message": message, "finish_reason": reason, "token_ids": tokens}
        usage = {"prompt_tokens": len(prompt), "completion_tokens": len(tokens)}
        return 200, {
            "id": "upstream-id",
            "object": "chat.completion",
            "created": 1,
            "model": "m",
            "choices": [choice | {"logprobs": {"content": scores}}],
            "prompt_token_ids": prompt,
            "usage": usage | {"total_tokens": len(prompt) + len(tokens)},
        }


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        self.server.connections.add(self.connection)
        try:
            super().handle()
        finally:
            self.server.connections.remove(self.connection)

    def do_GET(self):
        self.server.answering.wait()
        page = self.server.pages.get(self.path)
        self.answer(200 if page else 404, page or {})

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.generating.wait()
        if request.get("user") == "rollbook-health":
            self.answer(200, {"choices": [{"message": {"content": "."}, "finish_reason": "length"}]})
            return
        self.answer(*self.server.generate(request, {k.lower(): v for k, v in self.headers.items()}))

    def answer(self, status, body):
        data = json.dumps(body).encode()
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

    def log_message(self, *args):
        """The record is the log."""

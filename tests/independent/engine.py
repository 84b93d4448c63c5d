"""A vLLM-shaped server that generates token by token, can abort, and remembers every piece that it made.

A token is a character. The prompt's last user turn is `tag length seconds stop_at`, and the server keeps no
state between requests, so any of them can go on with another's reply. Every logprob numbers its piece.
"""

import itertools
import json
import random
import select
import string
import threading
import time
from http.server import ThreadingHTTPServer

from tests.independent import model

USER, ASSISTANT, END = "«»¶"
STOP = "XYZ"


def ids_of(text):
    return [ord(character) for character in text]


def text_from(ids):
    return "".join(map(chr, ids)).replace(END, "")


def rendered(turns):
    return "".join((USER, ASSISTANT)[i % 2] + turn + END for i, turn in enumerate(turns)) + ASSISTANT


class Fleet:
    def __init__(self, ports):
        self.pieces, self.numbers, self.aborts = {}, itertools.count(1), 0
        self.named, self.crashes = set(), 0  # The requests to abort, and how often all were lost.
        self.servers = [Server(port, self) for port in ports]
        self.urls = [server.url for server in self.servers]

    def __enter__(self):
        return self

    def __exit__(self, *error):
        for server in self.servers:
            server.shutdown()
            server.server_close()

    def generate(self, url, prompt, request, connection):
        """A piece for each chunk. They end early if the worker hangs up or the server crashes."""
        made, aborts, crashes = "", self.aborts, self.crashes
        while piece := self.piece(url, prompt + made, made, request, connection, aborts, crashes):
            yield piece
            if not piece["goes_on"]:
                return
            made += piece["made"]

    def piece(self, url, prompt, streamed, request, connection, aborts, crashes):
        number, goes_on = next(self.numbers), False
        name = ("chatcmpl-{}" if "messages" in request else "cmpl-{}-0").format(request.get("request_id"))
        asked, _, before = prompt.rpartition(USER)[2].partition(END + ASSISTANT)
        tag, length, seconds, stop_at = asked.split()
        piece = {"tag": tag, "url": url, "start": time.time(), "end": None, "before": len(before)}
        piece |= {"prompt": prompt, "made": "", "finish": None, "streamed": len(streamed)}
        self.pieces[str(number)] = piece
        while not piece["finish"]:
            at = len(before) + len(piece["made"])
            if (self.aborts != aborts or name in self.named) and at:
                piece["finish"] = "abort"
                break
            poll = select.poll()
            poll.register(connection, select.POLLRDHUP)
            if poll.poll(1000 * float(seconds) / int(length)) or self.crashes != crashes:
                return None
            letter = dict(enumerate(STOP, int(stop_at))).get(at) or random.choice(string.ascii_lowercase)
            piece["made"] += END if at == int(length) - 1 else letter
            if (streamed + piece["made"]).endswith((END, *(request.get("stop") or ()))):
                piece["finish"] = "stop"
            elif len(streamed + piece["made"]) == request.get(
                "max_tokens", request.get("max_completion_tokens")
            ):
                piece["finish"] = "length"
            elif request.get("stream") and len(piece["made"]) == request["stream_interval"]:
                piece["finish"], goes_on = "abort", True  # It can be gone on from, as after an abort.
        piece["end"] = time.time()
        return piece | {"logprobs": [-number / 1024] * len(piece["made"]), "goes_on": goes_on}


class Server(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port, fleet):
        super().__init__(("127.0.0.1", port), Handler)
        self.url, self.fleet, self.connections = f"http://127.0.0.1:{port}/v1", fleet, set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """Workers are killed in mid-request all the time."""


class Handler(model.Handler):
    def do_GET(self):
        listed_model = {"id": "m", "object": "model", "owned_by": "vllm", "max_model_len": 32768}
        self.answer(
            *((200, {"object": "list", "data": [listed_model]}) if self.path == "/v1/models" else (404, {}))
        )

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if request.get("user") == "rollbook-health":
            self.answer(200, {"choices": [{"message": {"content": "."}, "finish_reason": "length"}]})
        elif request.get("min_tokens", 0) > (limit := request.get("max_tokens") or 32768):
            message = (
                f"min_tokens must be less than or equal to max_tokens={limit}, got {request['min_tokens']}."
            )
            self.answer(400, {"error": {"message": message, "code": 400}})
        elif self.path == "/inference/v1/abort_requests":
            self.server.fleet.named.update(request["request_ids"])
            self.answer(200, {})
        elif self.path == "/tokenize":
            self.answer(400, {})
        elif self.path == "/v1/responses":
            self.answer(200, {"presence_penalty": 0.0, "frequency_penalty": 0.0})
        elif self.path == "/detokenize":
            self.answer(200, {"prompt": text_from(request["tokens"])})
        elif self.path == "/v1/chat/completions":
            self.complete(rendered([model.text_of(message) for message in request["messages"]]), request)
        elif self.path == "/v1/completions":
            self.complete("".join(map(chr, request["prompt"])), request)
        else:
            self.answer(404, {})

    def complete(self, prompt, request):
        pieces = self.server.fleet.generate(self.server.url, prompt, request, self.connection)
        if request.get("user") == "rollbook-saving":
            pieces = iter([{"prompt": prompt, "made": "a", "logprobs": [-1.0], "finish": "length"}])
        if request.get("stream"):
            self.close_connection = True
            self.send_response(200)
            self.send_header("Content-Type", "text/event-stream")
            self.end_headers()
            for piece in pieces:
                chunk = self.completion(piece | ({"finish": None} if piece["goes_on"] else {}), request)
                chunk["choices"][0] |= {"text": piece["made"].removesuffix(END), "prompt_token_ids": None}
                self.wfile.write(b"data: %b\n\n" % json.dumps(chunk).encode())
                self.wfile.flush()
        elif piece := next(pieces, None):
            self.answer(200, self.completion(piece, request))
        else:
            self.close_connection = True

    def completion(self, piece, request):
        prompt = piece["prompt"]
        tokens, logprobs = ids_of(piece["made"]), piece["logprobs"]
        stop = STOP if piece["finish"] == "stop" and not piece["made"].endswith(END) else None
        text = text_from(tokens).removesuffix(stop or "")
        choice = {"index": 0, "finish_reason": piece["finish"], "stop_reason": stop, "token_ids": tokens}
        usage = {"prompt_tokens": len(prompt), "completion_tokens": len(tokens)}
        answer = {"id": "upstream-id", "created": 1, "model": "m", "choices": [choice]}
        answer["usage"] = usage | {"total_tokens": len(prompt) + len(tokens)}
        if "messages" in request:
            scores = [{"token": "t", "logprob": p, "bytes": None, "top_logprobs": []} for p in logprobs]
            choice |= {"message": {"role": "assistant", "content": text}, "logprobs": {"content": scores}}
            answer |= {"object": "chat.completion", "prompt_token_ids": ids_of(prompt)}
        else:
            scores = {"token_logprobs": logprobs, "tokens": list(piece["made"])}
            scores |= {"top_logprobs": [{} for _ in tokens], "text_offset": list(range(len(tokens)))}
            choice |= {"text": text, "logprobs": scores, "prompt_token_ids": ids_of(prompt)}
            answer["object"] = "text_completion"
        return answer

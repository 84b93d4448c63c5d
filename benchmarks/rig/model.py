"""A model server that moves a real one's bytes, and looks at almost none of them.

A chat prompt's ids are the first N of one list, and its reply's are the next, so children extend parents.
Each reply starts with a stamp: when its request had come, and when it was made.
"""

import math
import random
import socket
from functools import cache
from itertools import accumulate

from rig import text
from rig.agents import BUSY_MARK, BUSY_SPEED
from rig.events import LENGTH, Link
from rig.masked import Masked

_SIGMA = math.log(8) / 2.326
"""The 99th percentile of a generation's time is 8 times the median."""
_MODELS = b'{"object":"list","data":[{"id":"stub","max_model_len":4194304}]}'
_ENTRY = b'{"token":"abc ","logprob":%r,"bytes":[97,98,99,32],"top_logprobs":[]}'
_QUESTION_BYTES = 500
"""A smaller request is a worker's own."""
_sink = bytearray(1 << 20)


class Model:
    def __init__(self, events, port, traffic, tokenizer=None, last=math.inf):
        """Every generation ends within 2 s of the time `last`."""
        self._last = last
        self.events, self._traffic, self._rng = events, traffic, random.Random(2)
        ids = [
            b"%d," % each
            for each in self._rng.choices(range(1000, 60000), k=int(traffic.last_kb * 300) + 9999)
        ]
        self._ends, self._ids = [0, *accumulate(map(len, ids))], memoryview(b"".join(ids))
        logprobs = [-self._rng.getrandbits(24) / 2**22 for _ in range(2 * text.REPLY_TOKENS)]
        self._entries = b",".join(_ENTRY % each for each in logprobs[: text.REPLY_TOKENS])
        self._logprobs = cache(
            lambda n: text.spelled({"token_logprobs": logprobs[:n], "tokens": n * ["abc "]})
        )
        if tokenizer:
            self._learn(tokenizer)
        self.masked = Masked(self, ids, [_ENTRY % each for each in logprobs]) if traffic.masks else None
        self.listen(port)

    def listen(self, port):
        listener = socket.create_server(("127.0.0.1", port), backlog=8192)
        self.events.watch(listener, lambda: _Connection(self, listener.accept()[0]))

    def _learn(self, folder):
        from tokenizers import Tokenizer

        tokenizer = Tokenizer.from_file(f"{folder}/tokenizer.json")
        said = f'{text.SAID}\n<tool_call>\n{{"name": "bash", "arguments": {text.ARGUMENTS}}}\n</tool_call>'
        self._characters = {ord(each): b"%d," % tokenizer.token_to_id(each) for each in "ME_.0123456789"}
        self._said_ids = text.spelled(tokenizer.encode(said + text.END).ids)[1:-1]
        self.said = text.spelled(said)[1:-1]

    def takes_s(self, size, start):
        if size < _QUESTION_BYTES:
            return 0
        seconds = self._traffic.generation_s * (
            1 if self._traffic.even else self._rng.lognormvariate(0, _SIGMA)
        )
        return min(60, seconds, self._last + 2 * self._rng.random() - self.events.now()) / (
            BUSY_SPEED if BUSY_MARK in start else 1
        )

    def ids(self, start, end):
        return self._ids[self._ends[start] : self._ends[end] - 1]

    def message(self, stamp):
        called = text.TOOL_CALL % (b"call_%024x" % self._rng.getrandbits(96)) if self._traffic.tools else b""
        return b'"message":{"role":"assistant","content":"%b%b"%b},' % (stamp, text.SAID.encode(), called)

    def chat(self, size, stamp):
        prompt, tools = size // 4 + 1, self._traffic.tools
        return [
            b'{"id":"c","object":"chat.completion","created":1,"model":"stub","choices":[{"index":0,',
            self.message(stamp),
            b'"logprobs":{"content":[',
            self._entries,
            b']},"finish_reason":"%b","token_ids":[' % (b"tool_calls" if tools else b"stop"),
            self.ids(prompt, prompt + text.REPLY_TOKENS),
            b']}],"prompt_token_ids":[',
            self.ids(0, prompt),
            b"]" + _usage(prompt, text.REPLY_TOKENS),
        ]

    def reply_ids(self, stamp):
        return b"".join(map(self._characters.get, stamp)) + self._said_ids

    def generation(self, stamp):
        """vLLM's own route for token ids, which skycap calls."""
        reply = self.reply_ids(stamp)
        entries = b",".join([_ENTRY % -0.5] * (reply.count(b",") + 1))
        return [b'{"choices":[{"token_ids":[%b],"logprobs":{"content":[%b]}}]}' % (reply, entries)]

    def completion(self, body, stamp):
        start = body.index(b"[", body.index(b'"prompt":')) + 1
        prompt = body[start : body.index(b"]", start)]
        reply = self.reply_ids(stamp)
        tokens = reply.count(b",") + 1
        return [
            b'{"id":"c","object":"text_completion","created":1,"model":"stub","choices":[{"index":0,',
            b'"text":"%b%b","logprobs":%b,' % (stamp, self.said, self._logprobs(tokens)),
            b'"finish_reason":"stop","token_ids":[%b],"prompt_token_ids":[' % reply,
            prompt,
            b"]}]" + _usage(prompt.count(b",") + 1, tokens),
        ]


def _usage(prompt, reply):
    counts = prompt, reply, prompt + reply
    return b',"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d}}' % counts


class _Connection(Link):
    def __init__(self, model, sock):
        super().__init__(model.events, sock)
        self._model, self._start, self._missing = model, b"", 0

    def read(self):
        if not self._missing:
            self._start += self.receive(2048)
            head, whole, body = self._start.partition(b"\r\n\r\n")
            if not whole:
                return
            self._path, self._size = head.split(b" ", 2)[1], int((LENGTH.search(head) or (0, 0))[1])
            self._missing, self._body = self._size - len(body), [body]
        while self._missing:
            if self._path == b"/v1/completions" or (self._model.masked and b"/chat/" not in self._path):
                self._body.append(self.receive(self._missing))
                self._missing -= len(self._body[-1])
            elif dropped := self.sock.recv_into(_sink, min(self._missing, len(_sink)), socket.MSG_TRUNC):
                self._missing -= dropped
            else:
                raise ConnectionError
        start, self._start, now = self._start, b"", self.events.now()
        if self._path.endswith((b"/completions", b"/generate")):
            self.events.at(now + self._model.takes_s(self._size, start), self._reply, now)
        elif self._model.masked and self._path.endswith(b"/render"):
            body, self._body = b"".join(self._body), []
            self._answer(200, self._model.masked.rendering(self._path, self._size, body))
        else:
            self._answer(*((200, [_MODELS]) if self._path in (b"/health", b"/v1/models") else (404, [b"{}"])))

    def _reply(self, came):
        stamp, body, self._body = b"M%.6f_%.6fE" % (came, self.events.now()), self._body, []
        if self._path == b"/v1/completions":
            self._answer(200, self._model.completion(b"".join(body), stamp))
        elif self._model.masked and self._path.endswith(b"/generate"):
            self._answer(200, self._model.masked.generation(b"".join(body), stamp))
        elif self._path.endswith(b"/generate"):
            self._answer(200, self._model.generation(stamp))
        else:
            self._answer(200, self._model.chat(self._size, stamp))

    def _answer(self, status, parts):
        head = b"HTTP/1.1 %d X\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
        self.send([head % (status, sum(map(len, parts))), *parts])

"""Seeded conversations in every dialect and many spellings, and all that a worker makes of each request.

`python -m tests.wire.corpus FIRST LAST` prints a line for each request of those seeds, so that two releases
can be compared with `diff`.
"""

import json
import random
import sys
from hashlib import sha256

import msgspec

from rollbook.core.errors import ApiError
from rollbook.wire import rows
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from rollbook.wire.fingerprints.transcript import Bookmarks, Place
from rollbook.wire.origins import AFTER_TURN
from tests.native import inputs
from tests.wire.samples import assistant, call, generation, result, understood, user

SCHEMA = {"type": "object", "properties": {"n": {"default": 1}}}
BILLING = "x-anthropic-billing-header: a=1;"


class Writer:
    """Strings are placeholders until `spelled`, since no encoder writes all that clients do."""

    def __init__(self, seed):
        self.rng, self.strings = random.Random(seed), []
        self.odd = self.rng.choice([0, 0, 0, 0.03])

    def text(self):
        rng, draw = self.rng, self.rng.random()
        if draw < 0.15:
            blank = rng.choice([" ", "\n", "\u3000", "\x1c", "\u200b"]) * rng.choice([0, 1, 300])
            return blank + rng.choice(["", "", "x"])
        odd = rng.choice([inputs.SURROGATES] * 9 + [inputs.BROKEN]) if rng.random() < self.odd else ()
        self.strings.append(inputs.string(rng, odd))
        return f"@{len(self.strings) - 1}@"

    def first(self):
        return self.rng.choice([self.text(), self.text(), BILLING, f"{BILLING}\n{'long ' * 80}"])

    def value(self):
        number = self.rng.choice([1, 1.0, -0.0, 2**70, 1e-7, float("inf") if self.odd else 2, True, None])
        return {"n": number, "content": self.text(), "text": [{"text": self.text()}]}

    def arguments(self):
        written = self.spelled(self.value(), {}).decode(errors="replace")
        return self.rng.choice([written, written, "{}", "", self.text(), '{"n":1}'])

    def content(self, kind, *others):
        def block():
            return self.rng.choice([{"type": kind, "text": self.text()}] * 6 + list(others))

        return self.text() if self.rng.random() < 0.6 else [block() for _ in range(self.rng.randrange(4))]

    def spelled(self, body, style):
        first, *pieces = json.dumps(body, **style).encode().split(b'"@')
        numbered = (piece.split(b'@"', 1) for piece in pieces)
        return first + b"".join(self.strings[int(number)] + rest for number, rest in numbered)


def chat_turn(write, id):
    rng = write.rng
    blocks = (
        write.text(),
        {"type": "thinking", "thinking": write.text(), "text": write.text()},
        {"type": "image_url", "image_url": {"url": write.text()}},
        {"type": "other", **write.value(), "text": rng.choice([write.text(), [write.text()]])},
    )
    extra = rng.choice(["reasoning", "reasoning_content", "name", "refusal", "unread"])
    calls = [call(id, arguments=write.arguments())] * rng.randrange(3)
    said = assistant(rng.choice([None, write.content("text", *blocks)]), *calls, **{extra: write.text()})
    heard = rng.choice([user(write.content("text", *blocks)), result(id, write.content("text", *blocks))])
    return [said] * rng.choice([0, 1, 1, 1, 2]) + [heard] * (rng.random() < 0.9)


def messages_turn(write, id):
    thought = {"type": "thinking", "thinking": write.text()}
    used = {"type": "tool_use", "id": id, "name": "run", "input": write.value()}
    answered = {"type": "tool_result", "tool_use_id": id, "content": write.content("text")}
    said, heard = write.content("text", *[thought, used] * 3), write.content("text", *[answered] * 6)
    return [assistant(said)] + [user(heard)] * (write.rng.random() < 0.9)


def responses_turn(write, id):
    items = [
        {"type": "reasoning", "content": [{"type": "reasoning_text", "text": write.text()}]},
        assistant(write.content("output_text")),
        {"type": "function_call", "call_id": id, "name": "run", "arguments": write.arguments()},
        {"type": "function_call_output", "call_id": id, "output": write.content("input_text")},
        user(write.content("input_text", {"type": "refusal", "refusal": write.text()})),
    ]
    return [item for item in items if write.rng.random() < 0.7]


def requests(seed):
    """The dialect and the body of each call of one rollout."""
    write = Writer(seed)
    rng, first = write.rng, write.first()
    kind, key, turn, tool = rng.choice(
        [
            *[(Chat, "messages", chat_turn, {"function": {"name": "run", "parameters": SCHEMA}})] * 2,
            (Messages, "messages", messages_turn, {"name": "run", "input_schema": SCHEMA}),
            (Responses, "input", responses_turn, {"type": "function", "name": "run", "parameters": SCHEMA}),
        ]
    )
    system = {"role": "system", "content": rng.choice([first, [{"type": "text", "text": first}]])}
    history, style, fields = [system, user(write.text())], {}, {}
    for number in range(8):
        if rng.random() < 0.15:
            style = rng.choice([{}, {"separators": (",", ":")}, {"indent": 1}, {"sort_keys": True}])
        if rng.random() < 0.15:
            fields = rng.choice([{}, {"tools": [tool]}, {"extra": {key: [1]}}, {"seed": write.value()}])
        if rng.random() < 0.1:
            del history[rng.randint(1, len(history)) :]
        wrong = rng.choice(
            [7, {"role": 1}, user(write.value()), user([[write.text()]]), {"role": write.text()}]
        )
        body = {"model": "m", **fields, key: history + [wrong] * (rng.random() < 0.05)}
        yield kind, write.spelled(body, style)
        history += turn(write, f"c{number}")


def outcome(kind, text, place, released):
    """Without how the JSON is spelled, which nothing depends on. `released` omits what 0.2.0 lacked."""
    try:
        chat = understood(kind, text, place=place)[1]
    except ApiError as error:
        return error.status, error.code, error.message
    made = generation(assistant("", call("z")))
    basis, row = chat.row(b"{}", made, None)
    stored = [row, chat.row(b"{}", made, basis)[1]] if chat.fingerprint.quote else [row]
    texts = [chat.for_engine, *map(rows.request_of, stored)]
    if not released:
        hashes = msgspec.msgpack.encode([chat.fingerprint, chat.history_digest(made), basis]).hex()
        return hashes, [json.dumps(json.loads(each), sort_keys=True) for each in texts]
    request, quote, steps, follows, *_ = msgspec.structs.astuple(chat.fingerprint)
    quote, history_digest = (
        each and [each.chain, each.ids, each.reasoning] for each in (quote, chat.history_digest(made))
    )
    hashes = msgspec.msgpack.encode(
        [[request, quote, steps, follows], history_digest, b"\x02" + basis[1:]]
    ).hex()
    return hashes, [json.dumps(as_released(json.loads(each)), sort_keys=True) for each in texts]


def as_released(request):
    """A prefill's row now has the turns before it too. In 0.2.0 its parent could only be its own start."""
    return request if request.pop(AFTER_TURN, None) is None else request | {"messages": []}


def lines(seeds, released=False):
    for seed in seeds:
        place = Place(Bookmarks(), "r") if seed % 4 else None
        for kind, text in requests(seed):
            result = outcome(kind, text, place, released)
            status = result[0] if len(result) == 3 else 200
            yield f"{seed} {kind.__name__} {status} {sha256(ascii(result).encode()).hexdigest()[:16]}"


if __name__ == "__main__":
    print(*lines(range(int(sys.argv[1]), int(sys.argv[2])), released=True), sep="\n")

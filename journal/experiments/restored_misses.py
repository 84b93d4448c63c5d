"""How often a restored agent's first call lacks a piece, with the clients' own cuts and made-up sessions.

python journal/experiments/restored_misses.py
"""

import json
import random
import sysconfig
from pathlib import Path

from rollbook.relay.pieces import Sent, Upload
from rollbook.server.calls.recovery import pieces_in
from rollbook.wire import rows

FILES = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
TEXT = "".join(each.read_text() for each in FILES)
SPELLINGS = {"node": {"separators": (",", ":"), "ensure_ascii": False}, "python": {}}
KINDS = {"terse": (150, 600, 2), "usual": (400, 1500, 8), "reasoning": (3000, 1500, 20)}
"""The median sizes of a reply and of a tool's result, and how many tools there are."""


def session(rng, kind):
    reply, result, tools = KINDS[kind]

    def text(median):
        size, at = min(60_000, int(rng.lognormvariate(0, 1.3) * median)), rng.randrange(len(TEXT) - 60_000)
        return TEXT[at : at + size]

    tools = [
        {"type": "function", "function": {"name": f"t{n}", "description": text(800)}} for n in range(tools)
    ]
    messages = [{"role": "system", "content": text(4000)}, {"role": "user", "content": text(4000)}]
    for _ in range(rng.randint(5, 80)):
        id, arguments = f"call_{rng.getrandbits(96):x}", json.dumps({"command": text(120), "timeout": 30})
        call = {"id": id, "type": "function", "function": {"name": "t0", "arguments": arguments}}
        messages.append({"role": "assistant", "content": text(reply), "tool_calls": [call]})
        messages.append({"role": "tool", "tool_call_id": id, "content": text(result)})
    return {"model": "m", "messages": messages, "tools": tools}


def rows_of(body, spelling):
    messages = body["messages"]
    for at in range(2, len(messages), 2):
        request = (
            body | {"messages": messages[:2]} if at == 2 else {"model": "m", "messages": [messages[at - 1]]}
        )
        reply = {
            "id": "c",
            "choices": [{"message": messages[at] | {"refusal": None}, "finish_reason": "stop"}],
        }
        texts = (
            json.dumps(request, **spelling).replace('"messages": ', '"messages":'),
            json.dumps(reply, **SPELLINGS["node"]),
        )
        yield rows._compressed(rows._Row(*map(str.encode, texts), 0, b"", b"", b""))


for kind in KINDS:
    for name, spelling in SPELLINGS.items():
        calls = held_back = wrong = size = sent = 0
        for seed in range(300):
            body = session(random.Random(seed), kind)
            if not (upload := Upload(whole := json.dumps(body, **spelling).encode(), Sent())).in_pieces:
                continue
            found = dict(pieces_in([*rows_of(body, spelling)]))
            lacking = set(upload._digests) - found.keys() - upload._new
            held_back, wrong = held_back + (not upload._new), wrong + bool(lacking and upload._new)
            upload._new |= lacking
            calls, size, sent = calls + 1, size + len(whole), sent + len(upload._spelled())
        print(
            f"{kind:10}{name:7}{size // calls // 1000:4} KB, {sent / size:.0%} sent. Of {calls} calls, "
            f"{held_back} sent nothing at first, and {wrong} more missed."
        )

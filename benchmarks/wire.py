"""The byte passes of one call, in a tight loop: reading the request, reading the answer, and packing the row.

It plays the drill's conversations against the stub's model, and prints µs of CPU a call beside the floor,
which is the hashing that the stored formats require. `digest` covers every fingerprint, history and basis, so
it must be equal for any two checkouts.
"""

import argparse
import gc
import json
import time
from hashlib import sha256
from itertools import product
from typing import NamedTuple

import msgspec
from blake3 import blake3
from rig.internals import renamed

from rollbook.drill.traffic.dialects import dialect_of
from rollbook.drill.traffic.episode import Reply, Script
from rollbook.drill.traffic.profile import Profile
from rollbook.stub.answers import Engine
from rollbook.stub.model import Model, Request
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from rollbook.wire.engine_answer import read_generation
from rollbook.wire.fingerprints.transcript import Bookmarks, Place
from rollbook.wire.parsing.jsontext import dumps

SIZES = {
    "4kb": Profile(first_kb=1.5, last_kb=5, turns=6, reply_tokens=64),
    "128kb": Profile(first_kb=96, last_kb=160),
    "250kb": Profile(first_kb=130, last_kb=370),
}
KINDS = {"chat/completions": Chat, "responses": Responses, "messages": Messages}
SPELLERS = {each.path: each.spell for each in (dialect_of(str(n), 0.7) for n in range(100))}
TEXTS = {"utf-8": "→".encode(), "ascii": b"-->", "escaped": rb"\u2192"}


class Call(NamedTuple):
    request: list[bytes]
    answer: bytes


def conversation(profile: Profile) -> list[Call]:
    script, engine, calls = Script("wire", 0, profile), Engine(), []
    episode = script.begin(0, 1)
    while not episode.ending:
        parts = script.request(episode, 1).parts(stream=False)
        request = msgspec.json.decode(b"".join(parts), type=Request)
        request.logprobs = request.return_token_ids = True
        sampled = engine.vocabulary.sample(request, Model().generate(request))
        calls.append(Call(parts, msgspec.json.encode(engine.answer(request, sampled, ("1", "1")))))
        episode = script.go_on(episode, Reply("call", sampled.message))
    return calls


def play(path: str, calls: list[tuple[bytes, bytes]], *, familiar: bool) -> tuple[list[float], str]:
    """The mean µs of each stage, over all calls but the first."""
    kind, bookmarks, basis, spent, results = KINDS[path], Bookmarks(), None, [0.0] * 4, sha256()
    for number, (text, answer) in enumerate(calls):
        place, times = Place(bookmarks, "r" if familiar else str(number)), [time.thread_time()]
        body = kind.read(text, place)
        chat = kind(body).request(body, (), place)
        del body
        times.append(time.thread_time())
        generation = read_generation(answer)
        times.append(time.thread_time())
        history = renamed(chat, "history_digest", "mark")(generation)
        basis, _ = chat.row(dumps(chat.reply("call", generation)), generation, basis)
        times.append(time.thread_time())
        blake3(text if familiar else b"").digest(), sha256(b"" if familiar else text).digest()
        times.append(time.thread_time())
        results.update(msgspec.msgpack.encode([chat.fingerprint, history, basis]))
        if number:
            spent = [sum + end - start for sum, start, end in zip(spent, times, times[1:], strict=False)]
    return [1e6 * each / (len(calls) - 1) for each in spent], results.hexdigest()[:8]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--paths", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--texts", nargs="+", choices=TEXTS, default=list(TEXTS))
    parser.add_argument("--rounds", type=int, default=15, help="The quickest counts.")
    parser.add_argument("--json", action="store_true", help="Print a line of JSON for each case.")
    options = parser.parse_args()
    gc.disable()
    if not options.json:
        print(f"{'':45}{'request':>8}{'answer':>8}{'row':>8}{'hash':>8}  digest")
    for size in options.sizes:
        calls = conversation(SIZES[size])
        for path, text, familiar in product(options.paths, options.texts, (True, False)):
            spelled = [b"".join(SPELLERS[path](call.request)) for call in calls]
            sent = [each.replace(TEXTS["utf-8"], TEXTS[text]) for each in spelled]
            pairs = list(zip(sent, (call.answer for call in calls), strict=True))
            rounds = [play(path, pairs, familiar=familiar) for _ in range(options.rounds)]
            best = [min(stage) for stage in zip(*(times for times, _ in rounds), strict=True)]
            name = f"{size:6}{path:18}{text:9}{'bookmark' if familiar else 'unseen':12}"
            if options.json:
                print(json.dumps({"case": name.split(), "us": best, "digest": rounds[0][1]}))
            else:
                print(name + "".join(f"{each:8.0f}" for each in best), "", rounds[0][1], flush=True)


if __name__ == "__main__":
    main()

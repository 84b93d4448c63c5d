"""The limits on a request and on a rollout, at each value and just past it."""

import gzip
import json

from tests.independent.cluster import until
from tests.independent.probe import RETRY, probe
from tests.independent.wire import request_body

MIB = 1 << 20


def nested(levels):
    return json.loads("[" * levels + "]" * levels)


@probe("limits on a request")
def requests(b):
    def plain(**more):
        return request_body("chat", ["limit"], **more)

    def turns(count):
        return request_body("chat", []) | {"messages": [{"role": "user", "content": "limit"}] * count}

    zipped, tool = {"Content-Encoding": "gzip"}, {"type": "function", "function": {"name": "f"}}
    for what, body, headers, status, code in [
        ("gzip", gzip.compress(json.dumps(plain()).encode()), zipped, 200, None),
        ("another encoding", plain(), {"Content-Encoding": "br"}, 415, "unsupported_encoding"),
        ("a long Content-Length", b"", {"Content-Length": 64 * MIB + 1}, 413, "request_too_large"),
        ("too much once unzipped", gzip.compress(b" " * (64 * MIB + 1)), zipped, 413, "request_too_large"),
        ("128 levels", plain(extra=nested(127)), None, 200, None),
        ("129 levels", plain(extra=nested(128)), None, 400, "invalid_request"),
        ("20,000 messages", turns(20_000), None, 200, None),
        ("20,001 messages", turns(20_001), None, 400, "too_many_turns"),
        ("10,001 tools", plain(tools=[tool] * 10_001), None, 413, "request_too_complex"),
        ("400,001 values", plain(extra=[0] * 400_001), None, 413, "request_too_complex"),
    ]:
        answer = b.cluster.call(r := b.fresh(), body, headers=headers).done()
        b.equal((answer.status, answer.code, len(b.fates(r))), (status, code, int(status == 200)), what)
    for metadata, status in [(nested(127), 200), (nested(128), 400), ("z" * MIB, 413)]:
        call, _ = b.say(r := b.fresh(), ["limit"])
        b.equal(
            b.post(f"rollouts/{r}/finish", last_call=call, metadata=metadata).status,
            status,
            f"{metadata!r:.9}",
        )
        b.equal(len(b.rows(f"rollouts/{r}/samples")), int(status == 200), "its samples")


@probe("a rollout with 512 open calls")
def busy(b):
    b.step("full", "prepare")
    calls = [b.send("full", [f"full{number}"]) for number in range(512)]
    until(lambda: len(b.fates("full")) == 512, "512 open calls", 20)
    extra = b.send("full", ["one more"]).done(10)
    b.equal(
        (extra.status, extra.code, "retry-after" in extra.headers), (503, "rollout_busy", True), "the next"
    )
    retry = b.send("full", ["full0"], RETRY)
    b.equal(
        (calls[0].done(10).status, calls[0].code), (503, "call_replaced"), "a call that its retry replaced"
    )
    b.equal(b.step("full", "commit"), (200, "committed"), "commit")
    b.equal({x.done().status for x in [retry, *calls[1:]]}, {200}, "the calls that waited")

"""Each target takes any bytes, and raises only if the code under test misbehaves."""

import asyncio
import json
import struct
from base64 import b64encode
from contextlib import suppress
from functools import partial
from hashlib import sha256
from itertools import pairwise
from unittest.mock import AsyncMock, Mock
from zlib import crc32

import pytest
import zstandard
from aiohttp import HttpVersion11
from aiohttp.http import HttpRequestParser
from msgspec import msgpack

from rollbook.adapters.net import rpc
from rollbook.archive import files
from rollbook.core import commands, facts
from rollbook.core.call import Incarnation
from rollbook.core.errors import ApiError
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from rollbook.core.saved import SavedCall
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.storage import frames
from rollbook.core.tally import Tally
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.messages import Alive, Ask, KeeperRequest, Ping, Relay
from rollbook.protocol.waiting import Crew
from rollbook.server.control_api import forms
from rollbook.server.http.plain import read_head
from rollbook.wire import rows
from rollbook.wire.chat import history_in
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.dialects.responses import Responses
from rollbook.wire.engine_answer import read_generation
from rollbook.wire.engine_failures import Setback
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.parsing.kept_json import one_line
from tests.limits.shard import Shard
from tests.wire.samples import answer, assistant, call, generation, result, understood, user

DIALECTS = Chat, Responses, Messages
_loop = asyncio.new_event_loop()


def _sound_log():
    log, ends = b"", [0]
    for n in range(6):
        row = frames.MAGIC * n  # Recovery searches for this.
        log += frames.encode(1 + n // 2, len(log), ends[-1], [facts.Obeyed("r", f"id{n}")], row)
        ends.append(len(log))
    return log, ends


LOG, ENDS = _sound_log()


def _damaged(script):
    """The sound log after some edits, each of which is four bytes of `script`."""
    data = bytearray(LOG)
    for kind, at, value in struct.iter_unpack("<BHB", script[: len(script) // 4 * 4][:64]):
        at %= len(data) + 1
        match kind % 5:
            case 0:
                data[at : at + 1] = [value]
            case 1:
                del data[at:]
            case 2:
                data[at : at + value] = bytes(value)
            case 3:
                data[at:at] = LOG[ENDS[value % 6] : ENDS[value % 6 + 1]]
            case 4:
                del data[at : at + value]
    return bytes(data)


def frame_bytes(data):
    """Frames follow one another and match their CRC. A guided fuzzer can forge one, so they may be new."""
    end = 0
    with suppress(frames.BadFrame, frames.NewerFormat):
        for frame in frames.split(data, 0):
            assert end == frame.start < frame.end <= len(data)
            assert data[end : end + 7] == frames.MAGIC + struct.pack("<I", crc32(data[end + 7 : frame.end]))
            end = frame.end


class _File:
    def __init__(self, data):
        self.data, self.uncache, self.unreadable_to = data, AsyncMock(), 0

    def segments(self):
        return [0]

    async def size(self):
        return len(self.data)

    async def read(self, start, length):
        return self.data[start : start + length]


def log_recovery(script):
    """Recovery keeps exactly the intact prefix, and knows all that later intact frames vouch for."""
    data = _damaged(script)
    log = Log(_File(data), AsyncMock(get={}.get, inherit=AsyncMock(return_value=False)), Crew())
    _loop.run_until_complete(log.load())
    intact = max(end for end in ENDS if data[:end] == LOG[:end])
    later = [start for start, end in pairwise(ENDS) if data[start:end] == LOG[start:end]]
    assert log.end == intact
    assert log.floor == max((start for start in later if start > intact), default=0)
    kept = log.book.rollouts["r"].obeyed if intact else ()
    assert kept == tuple(f"id{n}" for n in range(ENDS.index(intact)))


def _framed(message):
    body = msgpack.encode(message)
    return struct.pack("<IQ", len(body), 1) + body


def peer_bytes(data):
    """However the bytes are divided, the same requests come out, and none before the greeting."""
    decode = msgpack.Decoder(KeeperRequest).decode

    def feed(trusted, step):
        seen, transport = [], Mock(**{"is_closing.return_value": True})
        end = rpc._Incoming(
            partial(rpc._proof, "token", "h0/k"),
            bool,
            lambda *m: seen.append(repr(decode(m[2]))),
        )
        end.transport, end._trusted = transport, trusted
        for at in range(0, len(data), step):
            if not transport.abort.call_count:
                end.data_received(data[at : at + step])
        return seen

    assert feed(False, 50) == []
    assert feed(True, 7) == feed(True, len(data) + 1)


def _serve(dialect, chat, generated):
    """All that a worker does with a generation, and all that a reader later does with its row."""
    history_digest = chat.history_digest(generated)
    reply = dumps(chat.reply("call", generated))
    basis, row = chat.row(reply, generated, None)
    loads(dialect.reply(reply))
    dialect.keep_alive("call", 0)
    dialect.events(loads(reply))
    msgpack.encode(commands.Draft(history_digest, basis, row, generated.weight_version))
    assert rows.tokens_of(row, None).token_ids == generated.token_ids
    loads(rows.reply_of(row))
    rows.delta_of(row)
    rows.routed_experts_of(row, None)
    history_in([row])


def request(kind, data):
    """A body is refused with a 4xx, or can be sent to a shard and served. Spacing changes no fingerprint."""
    try:
        dialect, chat = understood(kind, data)
    except ApiError as error:
        assert 400 <= error.status < 500
        loads(dumps(kind.error(error)))
        return
    msgpack.encode([CallRequest("r", chat.fingerprint), commands.ReadAncestry("r", dialect.follows or "")])
    json.loads(chat.for_engine.decode())
    assert understood(kind, json.dumps(loads(data), indent=1).encode())[1].fingerprint == chat.fingerprint
    _serve(dialect, chat, generation(assistant("Hi", call("a"), reasoning="Hm")))


def engine_answer(data):
    """An answer is a 502, is tried again, or can be recorded and served in every dialect."""
    for kind in DIALECTS:
        kind.rejection(400, data)
        try:
            _serve(*understood(kind, BODIES[kind]), read_generation(data))
        except Setback:
            pass
        except ApiError as error:
            assert error.status == 502
            dumps(kind.error(error))


def control_body(data):
    """A body is a 400, or can be sent to a peer and shown again as one line of JSON."""
    for kind in forms.Prepare, forms.Commit, forms.Restore, forms.Finish, forms.Ack, forms.Weights:
        try:
            body = forms.parse(data, kind)
            line = one_line(bytes(body.metadata)) if hasattr(body, "metadata") else b"{}"
        except ApiError as error:
            assert error.status in (400, 413)
            json.loads(forms.error_json(error))
            continue
        msgpack.encode([getattr(body, name, None) for name in ("request_id", "call", "last_call")])
        assert b"\n" not in line
        json.loads(b'{"metadata":%b}' % line)


def archive_index(data):
    """Even with a right checksum, an index is refused by name or is safe for a keeper to load and serve."""
    body = bytes([files.FORMAT]) + zstandard.compress(data)
    sealed = b"RBA" + sha256(body).digest() + body
    archive = files.Archive("/nowhere")
    archive.store = Mock(read=AsyncMock(return_value=sealed))
    part = files.Part(0, 0, files.index_file(sealed), {}, Tally())
    try:
        for unsealed in data, sealed[:-1]:
            with pytest.raises(ApiError, match="The file file "):
                archive.decode("file", unsealed, files.Manifest)
        with suppress(files.Damaged):
            archive.decode(part.index, sealed, files.Manifest)
        rollouts = _loop.run_until_complete(archive.rollouts(part))
    except files.Damaged as error:
        assert part.index in error.message
        return
    book, scope = Book(), commands.Scope(5, 3)
    for fact in facts.Imported(5, rollouts), facts.Frozen(5, 3), facts.Restored(6, 4, 5, 3):
        book.apply(fact, 0)
    asked = [
        commands.ListCalls(scope, None, False),
        commands.ListOutlines(None),
        commands.FindSeal(scope),
    ]
    for rollout in rollouts:
        calls = book.branch(rollout.id).calls
        for at, each in enumerate(calls.values()):
            assert not each.parent.id or each.parent.id in list(calls)[:at]
            fingerprint = Fingerprint(each.request, each.history_digest, each.steps)
            asked.append(commands.ReadAncestry(rollout.id, each.id))
            asked.append(commands.Arrive(f"new-{at}", CallRequest(rollout.id, fingerprint), 4))
        asked.append(commands.Declare(rollout.id, 4, ending="finished"))
    for command in [*asked, commands.Seal(4)]:
        msgpack.encode(Decision(book, 0).answer(command, Incarnation("h0/w0", 2)))


def _sound_index():
    shard = Shard()
    shard.deliver("a", "first")
    shard.deliver("b", "second", quote="reply to first")
    calls = [SavedCall.of(each, 3) for each in shard.calls.values()]
    ended = facts.Ended("s", "finished", 1, b"{}")
    return msgpack.encode([facts.SavedRollout("r", None, calls), facts.SavedRollout("s", ended, [])])


_SCHEMA = {"type": "object", "properties": {"a": {"type": "number", "maximum": 1.5}}}
_IMAGE = "data:image/png;base64,AAAA"
# fmt: off
BODIES = {
    Chat: {
        "model": "m", "stream": True, "stream_options": {"include_usage": True}, "stop": "x", "n": 1,
        "logprobs": True, "return_token_ids": True,
        "tools": [{"type": "function", "function": {"name": "run", "parameters": _SCHEMA, "strict": True}}],
        "messages": [
            {"role": "system", "content": [{"type": "text", "text": "x-anthropic-billing-header: a=b; Hi"}]},
            user([{"type": "image_url", "image_url": {"url": _IMAGE, "detail": "auto"}}, "and"]),
            assistant("A", call("a", arguments='{"a": 1.0}'), reasoning="Hm", refusal="No"),
            result("a", "done"),
            assistant([{"type": "thinking", "thinking": "Hm"}], function_call={"name": "f", "arguments": {}}),
        ],
    },
    Responses: {
        "model": "m", "instructions": "Be brief.", "previous_response_id": None, "max_output_tokens": 9,
        "include": ["reasoning.encrypted_content", "message.output_text.logprobs"],
        "reasoning": {"effort": "max"}, "tool_choice": {"type": "function", "name": "run"},
        "text": {"format": {"type": "json_schema", "name": "n", "schema": _SCHEMA}},
        "tools": [
            {"type": "function", "name": "run", "parameters": _SCHEMA},
            {"type": "custom", "name": "patch", "format": {"type": "grammar", "definition": "a"}},
            {"type": "namespace", "name": "ns", "tools": [{"type": "function", "name": "f"}]},
        ],
        "input": [
            user([{"type": "input_text", "text": "Hi"}, {"type": "input_image", "image_url": _IMAGE}]),
            {"type": "reasoning", "content": [], "encrypted_content": "rollbook1:SG0="},
            {"type": "function_call", "call_id": "a", "name": "f", "namespace": "ns", "arguments": "{}"},
            {"type": "custom_tool_call", "call_id": "b", "name": "patch", "input": "text"},
            {"type": "function_call_output", "call_id": "a", "output": "done"},
        ],
    },
    Messages: {
        "model": "m", "system": "Be brief.", "max_tokens": 9, "stop_sequences": ["x"],
        "thinking": {"type": "enabled"}, "output_config": {"effort": "max", "format": {"schema": _SCHEMA}},
        "tool_choice": {"type": "tool", "name": "run", "disable_parallel_tool_use": True},
        "tools": [{"name": "run", "input_schema": _SCHEMA}, {"type": "bash_20250124", "name": "bash"}],
        "messages": [
            user([{"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": "AA"}}]),
            assistant([
                {"type": "thinking", "thinking": "Hm"},
                {"type": "tool_use", "id": "a", "name": "run", "input": {"a": 1}},
            ]),
            user([{"type": "tool_result", "tool_use_id": "a", "content": "done"}]),
        ],
    },
}
# fmt: on
_ANSWERS = [
    answer(
        assistant("Hi", call("a"), call("b", "patch", '{"input": "x"}'), reasoning="Hm"),
        weight_versions=[{"version": "7", "start": 0, "end": 2}],
        stop_reason="x",
    ),
    answer(meta_info={"routed_experts": b64encode(bytes(32)).decode()})
    | {"metadata": {"weight_version": "7"}, "usage": {"prompt_tokens_details": {"cached_tokens": 1}}},
]
_CONTROL = [
    {"drain_s": 1, "pause_limit_s": 2.5, "on_doubt": "cancel", "request_id": "a"},
    {"epoch": 3, "metadata": {"snapshots": ["a", 1.5, None]}},
    {"last_call": "a", "metadata": {"reward": 1}},
    {"version": 7},
]
_ASK = Ask(0, Incarnation("h0/w0", 2), 1, 3, commands.Declare("r", 1, ack="a", metadata=b"{}"))
_NOBODY = Mock()
_HEADS = [
    b"POST /r/a/v1/messages?beta=true HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n%bX-Api-Key: k\r\n\r\n"
    % line
    for line in (
        b"Connection: keep-alive\r\nAccept:\r\n",
        b"Connection: a, close\r\n",
        b"Proxy-Connection: close\r\n",
        b"Transfer-Encoding: chunked\r\n",
        b"Connection: upgrade\r\nUpgrade: h2c\r\n",
        b"Content-Encoding: gzip\r\n",
        b"Expect: 100-continue\r\n",
        b"Sec-WebSocket-Key1: 1\r\n",
        b"x-api-key: j\r\n",
    )
]
_HEADS += [
    b"GET /r/a/v1/workers HTTP/1.1\r\nHost: x\r\nX-Api-Key: k\r\n\r\n",
    b"POST /r/a/v1/receipts HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n",
]


def plain_head(data):
    """aiohttp must read a head that is taken for plain in the same way."""
    if not (head := read_head(data)) or not head.target.startswith("/r/"):
        return
    parser = HttpRequestParser(_NOBODY, _NOBODY, 2**16)
    method = "GET" if head.is_get else "POST"
    [(message, body)], upgraded, _ = parser.feed_data(data[: head.size])
    assert (message.method, message.path, message.version) == (method, head.target, HttpVersion11)
    assert [(name.lower(), value) for name, value in message.headers.items()] == list(head.headers.items())
    assert (message.should_close, int(message.headers.get("Content-Length", 0))) == (
        not head.keep_alive,
        head.length,
    )
    assert not (upgraded or message.upgrade or message.chunked or message.compression)
    assert body.is_eof() == (not head.length)
    assert "Expect" not in message.headers


JSON_TARGETS = {
    **{kind.__name__.lower(): (partial(request, kind), [BODIES[kind]]) for kind in DIALECTS},
    "engine": (engine_answer, _ANSWERS),
    "control": (control_body, _CONTROL),
}
TARGETS = {
    "head": (plain_head, _HEADS),
    "frames": (frame_bytes, [LOG]),
    "log": (log_recovery, [struct.pack("<BHB", kind, 60, 9) * 2 for kind in range(5)]),
    "archive": (archive_index, [_sound_index()]),
    "rpc": (peer_bytes, [_framed(_ASK) + _framed(Relay("h0/w0", Ping(), 1)), _framed(Alive(1))]),
    **{name: (run, [json.dumps(s).encode() for s in seeds]) for name, (run, seeds) in JSON_TARGETS.items()},
}
"""Each one's function, and inputs to start from."""

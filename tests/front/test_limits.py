"""Limits that would take a minute, or an engine that misbehaves, to reach on a cluster."""

import asyncio
import gzip
import json
from functools import partial
from random import Random

import pytest
from aiohttp import web

from rollbook.adapters import cgroup
from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.server.control_api import forms
from rollbook.server.http.intake import Intake, Usage, default_bytes

BODY = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}


def post(front, **options):
    return front.http.post("/r/a/v1/chat/completions", headers={"x-api-key": front.token}, **options)


async def error_of(response):
    return response.status, (await response.json())["error"]["code"]


async def test_a_body_that_trickles_gets_a_408(front, monkeypatch):
    monkeypatch.setattr(limits, "BODY_PATIENCE_S", 0.2)

    async def trickle():
        while True:
            yield b" "
            await asyncio.sleep(0.02)

    async with post(front, data=trickle()) as response:
        assert await error_of(response) == (408, "request_timeout")
        assert "x-should-retry" not in response.headers
    assert front.worker.requests == []


async def test_a_malformed_chunk_gets_a_400_and_no_wait_for_more(front):
    reader, writer = await asyncio.open_connection("127.0.0.1", front.port)
    head = f"POST /r/a/v1/chat/completions HTTP/1.1\r\nHost: h\r\nx-api-key: {front.token}\r\n"
    async with asyncio.timeout(limits.BODY_PATIENCE_S / 2):
        writer.write(f"{head}Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n".encode())
        assert b" 100 " in await reader.readuntil(b"\r\n\r\n")
        writer.write(b"1\r\n{\r\nnonsense\r\n")
        assert b" 400 " in await reader.readline()
    writer.close()


@pytest.mark.parametrize(
    ("members", "after", "status"), [(2, b"", 200), (300, b"", 200), (2, b"\x1f", 400), (20_000, b"", 400)]
)
async def test_a_gzip_body_may_have_several_members(front, members, after, status):
    text = json.dumps(BODY | {"x": Random(0).randbytes(100_000).hex()}).encode()
    size = len(text) // members + 1
    body = b"".join(gzip.compress(text[at : at + size]) for at in range(0, len(text), size)) + after
    headers = {"x-api-key": front.token, "Content-Encoding": "gzip"}
    async with front.http.post("/r/a/v1/chat/completions", data=body, headers=headers) as response:
        assert response.status == status
    assert [asked["x"] for _, asked in front.engine.seen] == [json.loads(text)["x"]] * (status == 200)


def test_a_weight_version_is_no_longer_as_a_number_than_as_text():
    assert forms.parse(b'{"version":%d}' % 2**64, forms.Weights).version == 2**64
    with pytest.raises(ApiError, match="200 characters"):
        forms.parse(b'{"version":%d}' % 10**200, forms.Weights)


async def test_a_chunked_body_with_no_end_gets_a_413(front):
    async def endless():
        while True:
            yield bytes(2**16)
            await asyncio.sleep(0)

    async with post(front, data=endless()) as response:
        assert await error_of(response) == (413, "request_too_large")


@pytest.mark.parametrize("coding", [None, web.ContentCoding.gzip])
async def test_an_oversized_answer_fails_its_call_alone_and_is_not_retried(front, monkeypatch, coding):
    monkeypatch.setattr(limits, "ANSWER_BYTES", 2**20)
    answer = web.Response(body=bytes(2**21))
    if coding:
        answer.enable_compression(coding)
    front.engine.script = [answer]
    async with post(front, json=BODY) as response:
        assert await error_of(response) == (502, "upstream_reply_too_large")
    assert (len(front.engine.seen), front.worker.drafts) == (1, [])
    async with post(front, json=BODY) as response:
        assert response.status == 200


def test_a_full_worker_refuses_and_gets_all_its_room_back():
    room = Intake(most_bytes=1000, most_requests=2)
    with room.seat("a") as first, room.seat("b") as second:
        with pytest.raises(ApiError, match="2 open requests"), room.seat("c"):
            pass
        first.grow(200)
        first.add(300)
        second.grow(500)
        with pytest.raises(ApiError, match="1000 bytes"):
            second.grow(501)
    first.add(5)
    assert room.used == Usage()


def test_one_rollouts_huge_replies_leave_room_for_the_others_ordinary_requests():
    room = Intake(most_bytes=100 * limits.MIB)
    with room.seat("ordinary") as ordinary, room.seat("second") as second:
        with room.seat("huge") as huge:
            huge.add(200 * limits.MIB)
            ordinary.grow(1000)
            with pytest.raises(ApiError, match="This worker"):
                ordinary.grow(2 * limits.MIB)
            second.add(50 * limits.MIB)
            with pytest.raises(ApiError, match="This worker"):
                ordinary.grow(2000)
        ordinary.grow(2 * limits.MIB)
    assert (room.used, room.excess) == (Usage(), 0)


def test_a_retry_may_go_beyond_its_rollouts_share():
    room = Intake(most_bytes=1000)
    with room.seat("a") as first:
        first.grow(400)
        with room.seat("a") as second, pytest.raises(ApiError, match="This rollout"):
            second.grow(400)
        with room.seat("a", retry=True) as retry:
            retry.grow(400)
            assert room.used == Usage(2, 800)


@pytest.mark.parametrize(
    ("groups", "files", "mib"),
    [
        ("0::/", {"memory.max": 2**33}, 512),
        ("0::/pod/box", {"pod/memory.max": 2**32, "pod/box/memory.max": "max"}, 256),
        ("5:cpu:/other\n4:memory:/docker/1\n0::/", {"memory/memory.limit_in_bytes": 2**34}, 1024),
        ("4:memory:/", {"memory/memory.limit_in_bytes": 2**63 - 4096}, 2048),
        ("0::/", {"memory.max": 2**29}, 128),
        ("0::/", {}, 2048),
    ],
)
def test_four_workers_buffers_fit_their_container(tmp_path, monkeypatch, groups, files, mib):
    for name, text in {
        "proc/self/cgroup": groups,
        **{f"sys/fs/cgroup/{n}": t for n, t in files.items()},
    }.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(cgroup, "memory_limit", partial(cgroup.memory_limit, tmp_path))
    assert default_bytes(4) == mib * limits.MIB

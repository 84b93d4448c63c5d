"""The client for model servers, against a server that sends exactly the bytes it is given."""

import asyncio
import contextlib
import gzip
import re
import ssl
from types import SimpleNamespace

import pytest

from rollbook.config import tls
from rollbook.engines.servers import engine_http
from rollbook.engines.servers.engine_http import Server, Unfinished, Unreached
from tests.security.support import new_certificates

OK = b"HTTP/1.1 200 OK\r\n"
PLAIN = OK + b"Content-Length: 5\r\n\r\nreply"
ZIPPED = gzip.compress(b"reply", mtime=0)


@contextlib.asynccontextmanager
async def scripted(*answers, close=False, url="http://localhost:{}/v1", context=None):
    seen, answers = SimpleNamespace(heads=[], connections=0, ended=asyncio.Event()), list(answers)

    async def serve(reader, writer):
        seen.connections += 1
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while not (close and not answers):
                seen.heads.append(await reader.readuntil(b"\r\n\r\n"))
                await reader.readexactly(int(re.search(rb"Length: (\d+)", seen.heads[-1])[1]))
                answer = answers.pop(0)
                for piece in answer if isinstance(answer, list) else (answer[:20], answer[20:]):
                    writer.write(piece)
                    await asyncio.sleep(0.002)
        seen.ended.set()

    async with await asyncio.start_server(serve, "127.0.0.1", 0, ssl=context) as listener:
        server = Server(url.format(listener.sockets[0].getsockname()[1]), None)
        with contextlib.closing(server):
            yield server, seen


@pytest.mark.parametrize(
    "answer, connections",
    [
        (PLAIN, 1),
        (b"HTTP/1.1 100 Continue\r\n\r\n" + PLAIN, 1),
        (OK + b"Transfer-Encoding: chunked\r\n\r\n2\r\nre\r\n3\r\nply\r\n0\r\n\r\n", 1),
        (OK + b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%b" % (len(ZIPPED), ZIPPED), 1),
        (OK + b"Connection: close\r\nContent-Length: 5\r\n\r\nreply", 2),
        (PLAIN + PLAIN.replace(b"reply", b"stray"), 2),
        (PLAIN + OK, 2),
    ],
)
async def test_a_connection_is_used_again_only_after_exactly_one_answer(answer, connections):
    async with scripted(answer, PLAIN) as (server, seen):
        assert [(await server.exchange(b"/x", b"{}")).body for _ in range(2)] == [b"reply"] * 2
        assert seen.connections == connections


LONG = bytes(range(256)) * 400
LONG_HEAD = OK + b"content-type: application/json\r\ncontent-length: %d\r\n\r\n" % len(LONG)


@pytest.mark.parametrize(
    "pieces, connections",
    [
        ([LONG_HEAD + LONG], 1),
        ([LONG_HEAD, LONG[:-1], LONG[-1:]], 1),
        ([LONG_HEAD[:-1], b"\n" + LONG], 1),
        ([LONG_HEAD.replace(OK, OK + b"Connection: close\r\n") + LONG], 2),
        ([LONG_HEAD + LONG + PLAIN.replace(b"reply", b"stray")], 2),
    ],
)
async def test_a_long_answer_is_read_whole_and_no_further(pieces, connections):
    async with scripted(pieces, PLAIN) as (server, seen):
        assert [(await server.exchange(b"/x", b"{}")).body for _ in range(2)] == [LONG, b"reply"]
        assert seen.connections == connections


async def test_part_of_a_long_answer_is_none():
    async with scripted([LONG_HEAD + LONG[:-1]], close=True) as (server, _):
        with pytest.raises(Unfinished):
            await server.exchange(b"/x", b"{}")


async def test_an_answer_with_no_length_ends_at_the_close():
    async with scripted(b"HTTP/1.0 200 OK\r\n\r\nreply", close=True) as (server, _):
        assert (await server.exchange(b"/x", b"{}")).body == b"reply"


@pytest.mark.parametrize(
    "answer", [b"", b"SSH-2.0\r\n", PLAIN[:-1], OK, OK + b"Transfer-Encoding: chunked\r\n\r\n2\r\nre\r\n"]
)
async def test_part_of_an_answer_is_none(answer):
    async with scripted(answer, close=True) as (server, _):
        with pytest.raises(Unfinished):
            await server.exchange(b"/x", b"{}")


async def test_an_idle_connection_is_closed(monkeypatch):
    monkeypatch.setattr(engine_http, "_IDLE_S", 0.02)
    async with scripted(PLAIN) as (server, seen):
        await server.exchange(b"/x", b"{}")
        await seen.ended.wait()


async def test_the_urls_path_and_login_are_sent():
    async with scripted(PLAIN, url="http://me:p%40ss@127.0.0.1:{}/a b/v1") as (server, seen):
        await server.exchange(b"/x", b"{}")
    assert seen.heads[0].startswith(b"POST /a%20b/v1/x HTTP/1.1\r\nHost: 127.0.0.1:")
    assert b"Authorization: Basic bWU6cEBzcw==\r\n" in seen.heads[0]


@pytest.mark.parametrize("status", [400, 401, 429, 500])
@pytest.mark.parametrize("quoted", [b"bWU6cEBzc3cicmQ=", b'p@ssw"rd', b'p@ssw\\"rd', b"p%40ssw%22rd"])
async def test_an_error_shows_no_password(status, quoted):
    said = b"HTTP/1.1 %d No\r\nContent-Length: %d\r\n\r\nBad %b" % (status, len(quoted) + 4, quoted)
    async with scripted(said, url="http://me:p%40ssw%22rd@127.0.0.1:{}/v1") as (server, _):
        assert (await server.exchange(b"/x", b"{}")).body == b"Bad [key]"


async def test_https_needs_a_trusted_certificate(tmp_path, monkeypatch):
    folder = new_certificates(tmp_path / "certificates")
    context = tls.accepting(str(folder), mutual=False)
    async with scripted(PLAIN, url="https://127.0.0.1:{}/v1", context=context) as (server, _):
        with pytest.raises(Unreached, match="CERTIFICATE_VERIFY_FAILED"):
            await server.exchange(b"/x", b"{}")
        trusting = ssl.create_default_context(cafile=f"{folder}/{tls.CA}")
        monkeypatch.setattr(engine_http, "_trusting", lambda: trusting)
        assert (await server.exchange(b"/x", bytes(2**20))).body == b"reply"


async def test_calls_that_wait_at_the_gate_get_connections_and_send_nothing():
    async with scripted(PLAIN, PLAIN) as (server, seen):
        with server.expecting(), server.expecting():
            async with asyncio.timeout(10):
                while len(server._unused) < 2:
                    await asyncio.sleep(0.01)
            assert not seen.heads
        answers = await asyncio.gather(server.exchange(b"/x", b"{}"), server.exchange(b"/x", b"{}"))
        assert ([answer.body for answer in answers], seen.connections) == ([b"reply"] * 2, 2)


async def test_a_connection_that_waits_for_the_reopening_is_not_made_again_and_again(monkeypatch):
    monkeypatch.setattr(engine_http, "_IDLE_S", 0)
    monkeypatch.setattr(engine_http, "_TOP_UP_S", 0.001)
    async with scripted(PLAIN) as (server, seen):
        with server.expecting():
            async with asyncio.timeout(10):
                while not server._unused:
                    await asyncio.sleep(0.01)
            await asyncio.sleep(0.05)
            assert seen.connections <= 1
            waiting = server._unused[0]
            assert (await server.exchange(b"/x", b"{}")).body == b"reply" and waiting.idle_since

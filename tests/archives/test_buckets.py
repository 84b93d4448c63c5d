"""What a bucket's answers mean. The server gives the answers that each test lists, and then says 200."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from rollbook.archive import stores
from rollbook.core.errors import ApiError

CONFLICT, TAKEN = (409, "ConditionalRequestConflict"), (412, "PreconditionFailed")
ABSENT, SLOW_DOWN = (404, "NoSuchKey"), (503, "SlowDown")
HUNG_UP, STALLED, GATEWAYS_404 = (0, None), (400, "RequestTimeout"), (404, None)
UNANSWERED = (-1, None)


@pytest.fixture
def bucket(aws, monkeypatch):
    script, stored, over = [], [], threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def answer(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, code = script.pop(0) if script else (200, None)
            if status == UNANSWERED[0]:
                over.wait()
            if status <= 0:
                return
            if status == 200 and self.command == "PUT":
                stored.append(sent)
            body = f"<Error><Code>{code}</Code></Error>".encode() if code else b""
            if (status, self.command) == (200, "POST"):
                body = b"<DeleteResult><Deleted><Key>a/b</Key></Deleted></DeleteResult>"
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("ETag", '"1"')
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body * (self.command != "HEAD"))

        do_GET = do_HEAD = do_PUT = do_POST = answer

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setattr(stores, "_FIRST_BACKOFF_S", 0.002)
        monkeypatch.setattr(stores, "_LONGEST_BACKOFF_S", 0.01)

        def answering(*answers):
            script.extend(answers)
            return stores.Bucket("runs", ""), stored

        yield answering
        over.set()
        server.shutdown()


@pytest.mark.parametrize(
    ("replace", "answers"),
    [
        (False, [CONFLICT, ABSENT] * 2),
        (True, [(409, "OperationAborted")] * 2),
        (True, [SLOW_DOWN] * 12),
        (False, [HUNG_UP, STALLED]),
    ],
    ids=["conditional", "plain", "throttled", "lost"],
)
async def test_a_put_that_was_turned_away_is_made_again(bucket, replace, answers):
    store, stored = bucket(*answers)
    assert await store.write("a/b", b"ours", replace=replace)
    assert stored == [b"ours"]


@pytest.mark.parametrize("answer", [CONFLICT, TAKEN])
async def test_a_put_gives_way_to_an_object_that_is_there(bucket, answer):
    store, stored = bucket(answer)
    assert not await store.write("a/b", b"ours", replace=False)
    assert not stored


async def test_conflicts_that_never_end_are_an_error(bucket, monkeypatch):
    store, _ = bucket(*[CONFLICT, ABSENT] * 100)
    monkeypatch.setattr(stores, "RETRY_S", 0)
    with pytest.raises(ApiError, match="ConditionalRequestConflict"):
        await store.write("a/b", b"ours", replace=False)


async def test_a_missing_bucket_is_not_a_missing_file(bucket):
    store, _ = bucket(ABSENT, (404, "NoSuchBucket"))
    assert await store.read("a/b") is None
    with pytest.raises(ApiError, match="NoSuchBucket"):
        await store.read("a/b")


async def test_a_gateways_404_is_not_a_missing_file(bucket, monkeypatch):
    store, _ = bucket(GATEWAYS_404)
    assert await store.read("a/b") == b""
    store, _ = bucket(GATEWAYS_404)
    monkeypatch.setattr(stores, "RETRY_S", 0)
    with pytest.raises(ApiError, match="Cannot use"):
        await store.read("a/b")


@pytest.mark.parametrize("first", [(504, None), HUNG_UP])
async def test_a_deletion_says_whether_a_first_try_may_still_arrive(bucket, first):
    store, _ = bucket(first)
    assert (await store.delete("a/b"), await store.delete("a/b")) == (False, True)


@pytest.mark.parametrize("stalls", [1, 2])
async def test_a_small_request_that_stalls_is_sent_again(bucket, monkeypatch, stalls):
    monkeypatch.setattr(stores, "_SILENCES_S", (0.2, 0.2))
    store, stored = bucket(*[UNANSWERED] * stalls)
    assert await store.write("a/b", b"ours") and set(stored) == {b"ours"}
    store, _ = bucket(*[UNANSWERED] * stalls)
    assert not await store.delete("a/b"), "The first try may yet arrive."


@pytest.mark.parametrize("refusal", [(400, "PathStyleRequestNotAllowed"), (403, "ExpiredToken")])
async def test_a_refusal_names_its_cause_though_the_answer_to_head_cannot(bucket, refusal):
    store, _ = bucket(refusal, refusal)
    with pytest.raises(ApiError, match=refusal[1]):
        await store.size("a/b")

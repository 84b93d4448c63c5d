"""The client against scripted workers, for the failures that a real cluster does not produce on demand."""

import asyncio
import copy
import hmac
import json
import math
import multiprocessing
import pickle
import socket
import struct
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack, suppress
from unittest.mock import ANY
from urllib.parse import parse_qs, urlsplit

import msgspec
import numpy as np
import pytest
from aiohttp import web
from typer.testing import CliRunner

from rollbook import (
    AsyncRollbook,
    CheckpointRefused,
    IncompleteListing,
    RequestRejected,
    Rollbook,
    RollbookError,
    TimelineEnded,
    Unavailable,
)
from rollbook.cli.main import app
from rollbook.client import lanes, transport
from rollbook.core.cluster.placement import shard_of
from tests.support.threaded import serving
from tests.support.waiting import until

TOKEN = "a-token-for-these-tests"
STATUS = {"cluster": "c", "epoch": 9, "timeline": 3, "control": "ok", "novelty": 1}
NOT_NOW = 503, {"error": {"code": "unavailable", "message": "No quorum."}}
ENDED = 410, {"error": {"code": "timeline_ended", "message": "Restored."}}
ROW = {"id": "c1", "rollout": "r", "fate": "delivered", "parent": {"link": "root"}}


def checkpoint(state, **fields):
    return {"name": "step", "state": state, "epoch": 7, "timeline": 1, **fields}


def lines(*objects):
    return "".join(json.dumps(each) + "\n" for each in objects)


def no_endings(timeline):
    return lines({"end": True, "count": 0, "cursor": "next", "timeline": timeline, "more": False})


class Worker:
    """Gives its answers in order, repeating the last. An answer is a body, or a status and a body."""

    def __init__(self, answers, probes_first):
        self.requests, self.connections = [], set()
        self.timeline, self.homes, self.more, self.glances = 3, [], {}, 0
        self._answers = list(answers)
        self._probes_left = probes_first
        self.health, self.probe_s = 503, 0

    async def handle(self, request):
        if request.path == "/healthz":
            self._probes_left -= 1
            await asyncio.sleep(self.probe_s)
            return web.Response(status=self.health)
        assert request.headers["Authorization"] == f"Bearer {TOKEN}"
        if request.path == "/v1/timeline":
            self.glances += 1
            return web.json_response({"timeline": self.timeline, "homes": self.homes} | self.more)
        self.requests.append((request.raw_path, await request.json() if request.can_read_body else None))
        self.connections.add(request.protocol)
        while self._probes_left > 0:
            await asyncio.sleep(0.01)
        answer = self._answers.pop(0) if len(self._answers) > 1 else self._answers[0]
        status, body = answer if isinstance(answer, tuple) else (200, answer)
        if isinstance(body, bytes):
            return web.Response(body=body, content_type=transport.PACKED)
        return web.Response(status=status, text=body if isinstance(body, str) else json.dumps(body))


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def worker(stack):
    def start(*answers, probes_first=0):
        worker, application = Worker(answers, probes_first), web.Application()
        application.router.add_route("*", "/{rest:.*}", worker.handle)
        worker.url = stack.enter_context(serving(application))
        return worker

    return start


@pytest.fixture
def dead(stack):
    sock = stack.enter_context(socket.socket())
    sock.bind(("127.0.0.1", 0))
    return f"http://127.0.0.1:{sock.getsockname()[1]}"


@pytest.fixture
def silent(stack):
    """Like a stopped process, whose kernel still accepts connections."""
    return f"http://127.0.0.1:{stack.enter_context(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"


@pytest.mark.parametrize("ask", [Rollbook.status, lambda book: book.hold("step", ["r"], epoch=7)])
def test_a_reading_leaves_workers_that_are_unwell_for_one_that_is_well(worker, ask):
    *cut_off, sound = [worker(STATUS | {"rollouts": []}, probes_first=count) for count in (20, 20, 0)]
    sound.health = 200
    ask(Rollbook([each.url for each in (*cut_off, sound)], TOKEN))
    assert sound.requests
    for each in cut_off:
        each._probes_left = 0


def test_a_change_waits_for_only_one_worker_of_a_rack_that_is_cut_off(worker, monkeypatch):
    monkeypatch.setattr(transport, "SLOW_REFUSAL_S", 0)
    monkeypatch.setattr(transport, "SILENT_AFTER_S", 30)  # For a loaded machine.
    first, second, sound = workers = worker(NOT_NOW), worker(NOT_NOW), worker(checkpoint("rolling"))
    sound.health = 200
    Rollbook([each.url for each in workers], TOKEN).open("step")
    assert not (first.requests and second.requests)


def test_a_key_names_its_timeline_though_the_first_worker_is_cut_off(worker, stack):
    async def cut_off(request):
        while request.path != "/healthz" and request.transport:
            await asyncio.sleep(0.01)
        return web.Response(status=503)

    (application := web.Application()).router.add_route("*", "/{rest:.*}", cut_off)
    (sound := worker()).more = {"cluster": "c"}
    book = Rollbook([stack.enter_context(serving(application)), sound.url], TOKEN, timeout_s=30)
    assert ".c.3.1." in book.key("r", timeline=3)


def test_a_later_timeline_gets_no_bare_key_while_the_cluster_is_down(dead):
    with pytest.raises(Unavailable):
        Rollbook(dead, TOKEN, timeout_s=0.1).key("r", timeline=2)


def test_it_fails_over_with_the_same_request_and_stays_with_the_worker_that_answered(worker, dead, silent):
    unready, good = worker(NOT_NOW), worker({"rollout": "r", "state": "live"})
    book = Rollbook([dead, silent, unready.url, good.url], TOKEN, timeout_s=transport.ANSWER_LIMIT_S - 5)
    assert book.abandon("r").state == book.abandon("r").state == "live"
    assert unready.requests == good.requests[:1]
    assert len({body["request_id"] for _, body in good.requests}) == 2


def test_a_silent_rack_is_left_in_one_step(worker, stack):
    rack = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(16)]
    good = worker(STATUS)
    book = Rollbook([*(f"127.0.0.1:{each.getsockname()[1]}" for each in rack), good.url], TOKEN, timeout_s=20)
    assert book.status().timeline == STATUS["timeline"]


async def test_a_crowd_leaves_a_silent_rack_together(worker, stack):
    rack = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(16)]
    good = worker(STATUS)
    urls = [*(f"127.0.0.1:{each.getsockname()[1]}" for each in rack), good.url]
    book = AsyncRollbook(urls, TOKEN, timeout_s=20)
    await asyncio.gather(*(book.status() for _ in range(10 * lanes.AT_ONCE)))
    assert len(good.requests) == 10 * lanes.AT_ONCE


async def test_a_rolls_holds_leave_a_silent_rack_together(worker, stack):
    rack = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
    good = worker({"rollouts": [{"rollout": "r", "state": "held", "token": 1}]})
    good.health, good.probe_s = 200, 0.2
    book = AsyncRollbook([*(f"127.0.0.1:{each.getsockname()[1]}" for each in rack), good.url], TOKEN)
    book.enter_timeline(3)
    async with book._kept_open() as busy:
        await asyncio.gather(*(busy.hold("step", ["r"], epoch=7) for _ in range(100)))
    assert len(good.requests) == 100
    methods = Counter(request[:4] for each in rack for request in requests_to(each))
    searching = methods[b"GET "] - methods[b"POST"]  # Each hold probes its own worker once.
    assert 0 < searching < methods[b"POST"]


async def test_clients_whose_lists_only_begin_alike_search_apart(worker, silent, stack):
    off = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    off_url, good = f"127.0.0.1:{off.getsockname()[1]}", worker(STATUS)
    good.health, good.probe_s = 200, 0.2
    books = (AsyncRollbook([silent, *rest], TOKEN) for rest in ([good.url, off_url], [off_url, good.url]))
    await asyncio.gather(*(book.status() for book in books))
    assert len(good.requests) == 2
    assert all(each.startswith(b"GET /healthz") for each in requests_to(off) if each)


def requests_to(listener):
    """What its kernel has taken for it, by connection."""
    listener.setblocking(False)
    found = []
    with suppress(BlockingIOError):
        while True:
            with listener.accept()[0] as connection:
                found.append(connection.recv(100))
    return found


def test_a_near_worker_that_is_cut_off_does_not_hide_a_far_one_behind_a_silent_one(worker, silent):
    far, cut_off = worker(STATUS), worker(NOT_NOW)
    far.health, far.probe_s = 200, 0.2
    assert Rollbook([silent, far.url, cut_off.url], TOKEN, timeout_s=20).status().timeline == 3


def test_no_reading_of_the_feed_waits_again_for_a_worker_that_was_silent(worker):
    with socket.create_server(("127.0.0.1", 0)) as off:
        book = Rollbook([worker(no_endings(3)).url, f"http://127.0.0.1:{off.getsockname()[1]}"], TOKEN)
        assert not list(book.follow(part=(1, 2), wait=False))
        off.setblocking(False)
        with pytest.raises(BlockingIOError):
            while True:
                off.accept()[0].close()
        assert not list(book.follow(part=(1, 2), wait=False))
        with pytest.raises(BlockingIOError):
            off.accept()


def test_a_save_does_not_wait_again_for_a_worker_that_was_silent(worker):
    good = worker(checkpoint("committed") | {"archive": "/a", "bytes": 2, "new_bytes": 1})
    with socket.create_server(("127.0.0.1", 0)) as off:
        book = Rollbook([f"http://127.0.0.1:{off.getsockname()[1]}", good.url], TOKEN)
        book.save("step")
        off.setblocking(False)
        with pytest.raises(BlockingIOError):
            while True:
                off.accept()[0].close()
        assert book.save("step").new_bytes == 1
        with pytest.raises(BlockingIOError):
            off.accept()


def test_a_slow_worker_that_shows_signs_of_life_is_waited_for(worker, monkeypatch):
    monkeypatch.setattr(transport, "PROBE_EVERY_S", 0.01)
    slow, other = worker(checkpoint("prepared"), probes_first=5), worker(NOT_NOW)
    assert Rollbook([slow.url, other.url], TOKEN).prepare("step").state == "prepared"
    assert (len(slow.requests), other.requests) == (1, [])


def test_thousands_of_requests_at_once_need_few_descriptors(worker):
    only = worker({"rollout": "r", "state": "cancelled"}, probes_first=100)
    script = f"""
import asyncio, resource, rollbook.client.transport
rollbook.client.transport.SILENT_AFTER_S = 60
resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
async def main(book):
    await asyncio.gather(*(book.cancel(f"r{{n}}", timeline=3) for n in range(1000)))
asyncio.run(main(rollbook.AsyncRollbook({only.url!r}, {TOKEN!r})))
"""
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=120).stderr == b""
    assert len({path for path, _ in only.requests}) == len(only.requests) == 1000


async def test_requests_that_wait_for_room_fail_in_one_timeout_and_delay_no_checkpoint(worker, monkeypatch):
    monkeypatch.setattr(lanes, "AT_ONCE", 1)
    only = worker(NOT_NOW)
    book = AsyncRollbook(only.url, TOKEN, timeout_s=2)
    book.enter_timeline(3)
    asked = [*(book.cancel(f"r{n}") for n in range(200)), book.abort("step", epoch=7)]
    errors = await asyncio.wait_for(asyncio.gather(*asked, return_exceptions=True), 60)
    assert all(isinstance(each, Unavailable) for each in errors)
    assert "/v1/checkpoints/step/abort" in {path for path, _ in only.requests}


def test_a_commit_with_no_answer_says_that_its_outcome_is_unknown(worker, dead):
    with pytest.raises(Unavailable, match=r"(?s)cannot connect.*unknown. Keep its snapshots"):
        Rollbook(dead, TOKEN, timeout_s=0.5).commit("step", epoch=7)


@pytest.mark.parametrize(
    "answer",
    [
        (401, {"error": {"code": "unauthorized", "message": "No."}}),
        (500, {"error": {"code": "checkpoint_lost", "message": "Gone."}}),
        (404, "<html>"),
    ],
)
def test_a_rejection_is_not_retried(worker, answer):
    only = worker(answer)
    with pytest.raises(RequestRejected) as caught:
        Rollbook(only.url, TOKEN).status()
    assert (caught.value.status, len(only.requests)) == (answer[0], 1)
    assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)


def test_a_block_commits_its_own_attempt_with_its_final_metadata(worker):
    only = worker(checkpoint("prepared"), checkpoint("committed"))
    with Rollbook(only.url, TOKEN).checkpoint("step", metadata={"step": 1}, drain_s=2) as attempt:
        attempt.metadata["snapshot"] = "s"
    assert attempt.committed.state == "committed"
    assert only.requests[0][1].pop("request_id")
    assert only.requests == [
        (
            "/v1/checkpoints/step/prepare",
            {"drain_s": 2, "pause_limit_s": 28, "on_doubt": "refuse", "timeline": 3},
        ),
        (
            "/v1/checkpoints/step/commit",
            {"epoch": 7, "timeline": 3, "metadata": {"step": 1, "snapshot": "s"}, "request_id": ANY},
        ),
    ]


def test_a_block_commits_without_the_rollouts_that_it_names(worker):
    only = worker(checkpoint("prepared"), checkpoint("committed", counts={"unconfirmed": 1, "without": 2}))
    with Rollbook(only.url, TOKEN).checkpoint("step", on_doubt="keep") as attempt:
        attempt.without += ["r7", "r9", "r7"]
    assert (only.requests[0][1]["on_doubt"], only.requests[1][1]["without"]) == ("keep", ["r7", "r9"])
    assert (attempt.committed.counts.unconfirmed, attempt.committed.counts.without) == (1, 2)


@pytest.mark.parametrize(
    ("without", "answers", "error"),
    [
        ("r7", [], TypeError),
        (["r/7"], [(400, {"error": {"code": "invalid_rollout", "message": "No."}})], RequestRejected),
    ],
)
def test_a_block_whose_commit_is_malformed_ends_its_pause(worker, without, answers, error):
    only = worker(checkpoint("prepared"), *answers, checkpoint("aborted"))
    with pytest.raises(error), Rollbook(only.url, TOKEN).checkpoint("step") as attempt:
        attempt.without = without
    assert only.requests[-1] == ("/v1/checkpoints/step/abort", {"epoch": 7, "timeline": 3})


@pytest.mark.parametrize("abort", [checkpoint("aborted"), (409, checkpoint("refused"))])
@pytest.mark.parametrize("error", [OSError("disk full"), KeyboardInterrupt()])
def test_a_block_that_raises_aborts_and_keeps_its_own_error(worker, abort, error):
    only = worker(checkpoint("prepared"), abort)
    with pytest.raises(type(error)) as caught, Rollbook(only.url, TOKEN).checkpoint("step"):
        raise error
    assert caught.value is error
    assert only.requests[1:] == [("/v1/checkpoints/step/abort", {"epoch": 7, "timeline": 3})]


def test_metadata_that_is_not_json_aborts(worker):
    only = worker(checkpoint("prepared"), checkpoint("aborted"))
    with pytest.raises(TypeError), Rollbook(only.url, TOKEN).checkpoint("step") as attempt:
        attempt.metadata = object()
    assert only.requests[-1][0].endswith("/abort")


@pytest.mark.parametrize(
    "number", [math.inf, -math.inf, math.nan, np.float32("nan"), np.array([0, math.inf])]
)
def test_a_number_that_json_lacks_is_refused_and_not_stored_as_null(worker, number):
    only = worker(checkpoint("prepared"), checkpoint("aborted"))
    book = Rollbook(only.url, TOKEN)
    with pytest.raises(ValueError, match="infinity or NaN"):
        book.finish("r", last_call=None, metadata={"reward": number})
    with pytest.raises(ValueError, match="infinity or NaN"), book.checkpoint("step", metadata=[number]):
        pass
    assert [path.rpartition("/")[2] for path, _ in only.requests] == ["prepare", "abort"]


def test_metadata_may_hold_json_that_is_already_encoded(worker):
    only = worker({"rollout": "r", "state": "finished"})
    Rollbook(only.url, TOKEN).finish("r", last_call=None, metadata={"trace": msgspec.Raw(b'{"a": [1]}')})
    assert only.requests[0][1]["metadata"] == {"trace": {"a": [1]}}


def test_a_block_whose_metadata_is_set_to_none_commits_null(worker):
    only = worker(checkpoint("prepared"), checkpoint("committed"))
    with Rollbook(only.url, TOKEN).checkpoint("step") as attempt:
        attempt.metadata = None
    assert only.requests[-1][1] == {"epoch": 7, "timeline": 3, "metadata": None, "request_id": ANY}


def test_numpy_values_are_sent_as_numbers(worker):
    only = worker({"rollout": "r", "state": "finished"})
    Rollbook(only.url, TOKEN).finish(
        "r", last_call=None, metadata={"reward": np.mean([1, 0]), np.int64(2): np.arange(2)}
    )
    assert only.requests[0][1]["metadata"] == {"reward": 0.5, "2": [0, 1]}


@pytest.mark.parametrize(("text", "value"), [("1e999", math.inf), (r'"\ud800"', "\ud800")])
def test_an_answer_may_hold_an_infinity_or_a_lone_surrogate(worker, text, value):
    only = worker(json.dumps(checkpoint("committed", metadata="it")).replace('"it"', text))
    assert Rollbook(only.url, TOKEN).get_checkpoint("step").metadata == value


@pytest.mark.parametrize("clone", [copy.copy, copy.deepcopy, lambda each: pickle.loads(pickle.dumps(each))])
def test_a_copy_of_a_checkpoint_keeps_its_snapshots_and_its_json(worker, clone):
    answer = checkpoint("committed", metadata={"step": 1, "rollbook.snapshots": {"r": "s"}}, novelty=1)
    found = clone(Rollbook(worker(answer).url, TOKEN).get_checkpoint("step"))
    assert (found.metadata, found.snapshots, found.as_json()) == ({"step": 1}, {"r": "s"}, answer)


async def test_a_cancelled_block_aborts(worker):
    only = worker(checkpoint("prepared"), checkpoint("aborted"))
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(None) as limit, AsyncRollbook(only.url, TOKEN).checkpoint("step"):
            limit.reschedule(0)
            await asyncio.Event().wait()
    assert only.requests[-1][0].endswith("/abort")


def test_a_refusal_says_why_and_what_is_safe_and_skips_the_block(worker):
    only = worker((409, checkpoint("refused", reason="in_doubt", detail="Ack them.", doubted=["r7"])))
    with pytest.raises(CheckpointRefused) as caught, Rollbook(only.url, TOKEN).checkpoint("step"):
        pytest.fail("The snapshots were taken")
    refusal = pickle.loads(pickle.dumps(caught.value))
    assert refusal.reason == "in_doubt"
    assert all(part in str(refusal) for part in ("in_doubt", "Ack them.", "r7", "restore point"))


def test_the_commit_of_another_attempt_is_not_taken_for_ours(worker):
    with pytest.raises(CheckpointRefused, match="attempt of epoch 7"):
        Rollbook(worker((409, checkpoint("committed"))).url, TOKEN).commit("step", epoch=5)


def test_an_epoch_or_timeline_that_is_not_given_is_looked_up_once(worker):
    only = worker(NOT_NOW, {"timeline": 4}, checkpoint("prepared"), checkpoint("committed"))
    book = Rollbook(only.url, TOKEN)
    assert book.restore("step") == 4
    book.commit("step", metadata=1)
    restore = {"timeline": 3, "request_id": only.requests[0][1]["request_id"]}
    commit = {"epoch": 7, "metadata": 1, "timeline": 4, "request_id": ANY}
    assert [body for _, body in only.requests if body] == [restore, restore, commit]
    assert only.glances == 1


def timelines_named(worker):
    return [
        body["timeline"] if body else int(parse_qs(urlsplit(path).query)["timeline"][0])
        for path, body in worker.requests
    ]


@pytest.mark.parametrize(
    "ask",
    [
        lambda book, **named: book.finish("r", last_call=None, **named),
        lambda book, **named: book.cancel("r", **named),
        lambda book, **named: book.ack("r", "c1", **named),
        lambda book, **named: book.abandon("r", **named),
        lambda book, **named: book.samples("r", **named),
        lambda book, **named: book.tree("r", **named),
        lambda book, **named: list(book.calls("r", **named)),
        lambda book, **named: book.delete_rollout("r", **named),
        lambda book, **named: book.delete_rollouts(["r"], **named),
    ],
)
def test_every_request_about_a_rollout_names_the_timeline_of_the_first(worker, ask):
    only = worker(NOT_NOW, ENDED)
    book = Rollbook(only.url, TOKEN)
    for named in {}, {}, {"timeline": 9}, {}:
        with pytest.raises(TimelineEnded):
            ask(book, **named)
        only.timeline += 1
    assert timelines_named(only) == [3, 3, 3, 9, 3]


@pytest.mark.parametrize(
    ("use", "answer"),
    [
        (lambda book: book.base_url("r"), None),
        (lambda book: book.key("r"), None),
        (lambda book: book.status(), STATUS),
        (lambda book: book.prepare("step"), checkpoint("prepared", timeline=3)),
        (lambda book: book.endings(), no_endings(3)),
    ],
)
def test_a_client_and_its_copies_stay_in_the_timeline_of_its_first_use(worker, use, answer):
    only = worker(answer)
    book = Rollbook(only.url, TOKEN)
    use(book)
    only.timeline = 4
    assert book.timeline() == pickle.loads(pickle.dumps(book)).timeline() == 3


def test_a_status_that_may_lag_sets_no_timeline(worker):
    book = Rollbook(worker(STATUS | {"timeline": 2, "control": "unavailable"}).url, TOKEN)
    assert (book.status().timeline, book.timeline()) == (2, 3)


@pytest.mark.parametrize(
    ("step", "answer", "timeline"),
    [
        (lambda book: book.restore("step", from_timeline=3), {"timeline": 4}, 4),
        (lambda book: book.enter_timeline(4), None, 4),
        (lambda book: book.base_url("r", timeline=4), None, 4),
        (lambda book: book.cancel("r", timeline=4), {"rollout": "r", "state": "cancelled"}, 4),
        (lambda book: list(book.follow("saved", timeline=4, wait=False)), no_endings(4), 4),
        (lambda book: book.base_url("r", timeline=2), None, 3),
        (lambda book: book.status(), STATUS | {"timeline": 4}, 3),
        (lambda book: book.prepare("step"), checkpoint("prepared", timeline=4), 3),
    ],
)
def test_only_its_own_program_moves_a_client_to_a_later_timeline(worker, step, answer, timeline):
    book = Rollbook(worker(answer).url, TOKEN)
    assert book.timeline() == 3
    step(book)
    assert book.timeline() == timeline


async def test_a_retry_keeps_its_timeline_though_the_client_has_moved_on(worker):
    only = worker(NOT_NOW)
    book = AsyncRollbook(only.url, TOKEN)
    finishing = asyncio.create_task(book.finish("r", last_call=None))
    await asyncio.to_thread(until, lambda: only.requests, "the first try")
    book.enter_timeline(4)
    tries = len(only.requests)
    await asyncio.to_thread(until, lambda: len(only.requests) > tries + 1, "a retry")
    finishing.cancel()
    assert set(timelines_named(only)) == {3}


def test_following_from_the_start_names_the_clients_timeline(worker):
    only = worker(no_endings(3))
    book = Rollbook(only.url, TOKEN)
    book.enter_timeline(3)
    book.endings()
    book.endings("old")
    assert [parse_qs(urlsplit(path).query).get("timeline") for path, _ in only.requests] == [["3"], None]


async def test_a_listing_that_was_left_midway_does_not_begin_again(worker):
    rows = AsyncRollbook(worker(lines(ROW, ROW, {"end": True, "count": 2})).url, TOKEN).calls()
    assert len([each async for each in rows]) == 2
    async for _ in rows:
        break
    with pytest.raises(RuntimeError, match="second loop"):
        await anext(aiter(rows))


def test_checkpoints_can_be_listed_without_their_metadata(worker):
    only = worker(lines(checkpoint("committed"), {"end": True, "count": 1}))
    assert [each.name for each in Rollbook(only.url, TOKEN).checkpoints(metadata=False)] == ["step"]
    assert only.requests == [("/v1/checkpoints?metadata=false", None)]


def test_a_name_stays_one_path_segment(worker):
    only = worker(checkpoint("prepared"))
    Rollbook(only.url, TOKEN).get_checkpoint("../a b?#")
    assert only.requests == [("/v1/checkpoints/..%2Fa%20b%3F%23", None)]


def test_a_listing_gives_long_rows_whole(worker):
    rows = [{**ROW, "token_ids": list(range(n))} for n in (0, 300_000, 5)]
    only = worker(lines(*rows, {"end": True, "count": 3}))
    assert [call.as_json() for call in Rollbook(only.url, TOKEN).calls("r", reply=True, tokens=True)] == rows
    assert only.requests == [("/v1/rollouts/r/calls?include=reply,tokens&timeline=3", None)]


@pytest.mark.parametrize(
    ("ending", "cause"),
    [
        ("", "no end line"),
        ('{"id": "c', "broken line"),
        (lines({"end": True, "count": 2}), "counted 2"),
        (lines(NOT_NOW[1]), "No quorum"),
    ],
)
def test_a_listing_that_breaks_off_raises(worker, ending, cause):
    only = worker(lines(*[ROW] * 20_000) + ending)
    with pytest.raises(IncompleteListing, match=cause):
        list(Rollbook(only.url, TOKEN).calls())
    assert len(only.requests) == 1


def test_a_listing_fails_over_until_it_has_given_a_row(worker):
    workers = [worker(NOT_NOW), worker(lines(NOT_NOW[1])), worker(lines(ROW, {"end": True, "count": 1}))]
    assert [call.id for call in Rollbook([each.url for each in workers], TOKEN).calls()] == ["c1"]


def test_a_listing_may_be_left_early_without_a_warning(worker):
    only = worker(lines(*[ROW] * 100_000))
    script = f"""
import threading, rollbook
book = rollbook.Rollbook({only.url!r}, {TOKEN!r})
for _ in range(5):
    print(next(book.calls()).id, end="")
for thread in set(threading.enumerate()) - {{threading.main_thread()}}:
    thread.join()
kept_until_exit = book.calls()
next(kept_until_exit)
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=60)
    assert (done.stdout, done.stderr) == ("c1" * 5, "")


async def test_the_blocking_client_works_under_a_running_loop(worker):
    assert Rollbook(worker(STATUS).url, TOKEN).status().timeline == 3


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_used_client_works_after_a_fork_and_after_pickling(worker):
    book = Rollbook(worker(STATUS).url, TOKEN)
    book.status()
    child = multiprocessing.get_context("fork").Process(target=lambda: sys.exit(book.status().timeline))
    child.start()
    child.join()
    assert child.exitcode == pickle.loads(pickle.dumps(book)).status().timeline == 3


def test_agents_get_a_url_and_their_own_key_even_while_the_cluster_is_down(dead):
    book = Rollbook(f"{dead.removeprefix('http://')}/v1/", f"{TOKEN}\n", timeout_s=0.2)
    assert book.base_url("task:1") == f"{dead}/r/task:1/v1"
    assert book.key("task:1") == hmac.new(TOKEN.encode(), b"task:1", "sha256").hexdigest()
    assert book.base_url("task:1", timeline=2) == f"{dead}/t/2/r/task:1/v1"
    with pytest.raises(ValueError, match="not a rollout id"):
        book.base_url("repo/task")


def workers_of(book):
    return [book.base_url(f"r{n}").partition("/r/")[0] for n in range(200)]


def test_one_request_sends_each_rollout_to_its_shards_home_for_good(worker, monkeypatch):
    monkeypatch.setattr("rollbook.client.timeline.ASK_ANOTHER_S", 60)  # For a loaded machine.
    first, *others = workers = [worker(STATUS) for _ in range(4)]
    urls = [each.url for each in workers]
    first.homes = homes = [urls[:2], urls[2:], urls[2:], urls[:2]]
    book = Rollbook(urls, TOKEN)
    book.status()
    chosen = workers_of(book)
    assert all(url in homes[shard_of(f"r{n}", 4)] for n, url in enumerate(chosen))
    assert set(chosen) == set(urls)
    first.homes = homes[1:] + homes[:1]
    assert workers_of(book) == workers_of(pickle.loads(pickle.dumps(book))) == chosen
    assert [each.glances for each in (first, *others)] == [1, 0, 0, 0]


@pytest.mark.parametrize(
    "homes",
    [["a", "b", "c", "x"], ["x", "y", "z"], ["a", "b"], ["a", "a", "b", "c"], ["a", "b", "c", ""]],
    ids=["a subset", "proxies", "a host with no shard", "uneven", "an unknown host"],
)
def test_homes_that_do_not_fit_a_clients_workers_are_ignored(worker, homes):
    workers = {name: worker(STATUS) for name in "abcxyz"}
    urls = [workers[name].url for name in "abc"]
    unaware = workers_of(Rollbook(urls, TOKEN))
    workers["a"].homes = [[workers[name].url for name in home] for home in homes]
    assert workers_of(Rollbook(urls, TOKEN)) == unaware


def test_homes_that_are_learnt_too_late_move_no_rollout(worker):
    workers = [worker(STATUS), worker(STATUS)]
    book = Rollbook([each.url for each in workers], TOKEN)
    workers[0].timeline = "no number"
    before = workers_of(book)
    workers[0].timeline, workers[0].homes = 3, [[each.url] for each in workers]
    assert (book.timeline(), workers_of(book)) == (3, before)


def frames(*items):
    texts = [(json.dumps(each).encode(), arrays) for each, arrays in items]
    return b"".join(struct.pack("<QQ", len(text), len(arrays)) + text + arrays for text, arrays in texts)


FRAMED = {
    "rollout": "r",
    "state": "live",
    "metadata": {},
    "calls": ["c"],
    "tokens": 4,
    "float_bytes": [8, 4],
    "weight_versions": [],
    "split": {"reason": "root", "call": "c"},
    "left_out": [],
    "spans": [{"call": "c", "start": at, "end": end, "trained": True} for at, end in ((1, 3), (3, 4))],
}
ARRAYS = struct.pack("<2df4I", -0.1, -math.inf, -0.5, 7, 2**32 - 1, 9, 5)
WHOLE = frames((FRAMED, ARRAYS), ({"end": True, "count": 1}, b""))


@pytest.mark.parametrize("cut", [7, 40, len(frames((FRAMED, ARRAYS))) - 1, len(WHOLE) - 1])
def test_packed_samples_that_break_off_are_read_afresh(worker, cut):
    [sample] = Rollbook(worker(WHOLE[:cut], WHOLE).url, TOKEN).samples("r")
    arrays = [each.tolist() for each in (sample.token_ids, sample.loss_mask, sample.logprobs)]
    assert arrays == [[7, 2**32 - 1, 9, 5], [0, 1, 1, 1], [0, -0.1, -math.inf, -0.5]]


def test_packed_arrays_that_are_too_short_are_an_error(worker):
    short = frames((FRAMED, ARRAYS[:-4]), ({"end": True, "count": 1}, b""))
    with pytest.raises(RollbookError, match="do not fit"):
        Rollbook(worker(short).url, TOKEN).samples("r")


def test_a_cluster_is_found_from_its_directory_or_its_file(worker, dead, tmp_path):
    with pytest.raises(RollbookError, match="rollbook up"):
        Rollbook.from_dir(tmp_path)
    first_host, second_host = worker(NOT_NOW), worker(STATUS)
    hosts = [{"workers": [dead, first_host.url]}, {"workers": [second_host.url]}]
    (tmp_path / "cluster.json").write_text(json.dumps({"token": TOKEN, "hosts": hosts}))
    for path in tmp_path, tmp_path / "cluster.json":
        assert Rollbook.from_dir(path).status().epoch == 9
    assert first_host.requests == []  # After a failure, another host comes first.


def test_the_command_starts_without_loading_the_client():
    script = "import sys, rollbook.cli.main; sys.exit('aiohttp' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


@pytest.mark.parametrize(
    ("arguments", "body"),
    [
        (
            "checkpoint commit step --epoch 7 --without a --without -",
            {"epoch": 7, "without": ["a", "b", "c"], "must_exist": ["a", "b", "c"], "request_id": ANY},
        ),
        ("rollout cancel r --last-call c1", {"last_call": "c1", "timeline": 3}),
        (
            "rollout finish r --last-call c1 --metadata 1 --timeline 2",
            {"last_call": "c1", "metadata": 1, "timeline": 2, "must_exist": True},
        ),
        ("rollout ack r c1 --timeline 2", {"call": "c1", "timeline": 2}),
        (
            "rollout delete r --timeline 2",
            {"rollouts": ["r"], "timeline": 2, "dry_run": False, "request_id": ANY},
        ),
    ],
)
def test_commands_send_their_options(worker, arguments, body):
    only = worker(ENDED)
    result = CliRunner().invoke(
        app, [*arguments.split(), "--url", only.url], "b\nc\n", env={"ROLLBOOK_TOKEN": TOKEN}
    )
    assert (result.exit_code, [sent for _, sent in only.requests]) == (1, [body])


@pytest.mark.parametrize(
    ("arguments", "answer", "code", "said"),
    [
        ("status --json", STATUS, 0, '"novelty": 1'),
        ("status", {**STATUS, "workers": [{"name": "h1/w0", "state": "missing"}]}, 5, "h1/w0 is missing"),
        ("status --timeout 0.5", NOT_NOW, 4, "No worker answered"),
        ("status --dir run", STATUS, 2, "exactly one of"),
        (
            "checkpoint prepare step --json",
            (409, checkpoint("refused", reason="busy")),
            3,
            '"reason": "busy"',
        ),
        (
            "checkpoint show step",
            (404, {"error": {"code": "unknown", "message": "No\x1b[2J"}}),
            1,
            "No\\x1b[2J",
        ),
        ("checkpoint commit step --metadata {", STATUS, 2, "not JSON"),
        ("checkpoint calls step", lines(*[ROW] * 20_000), 4, "broke off"),
    ],
    ids=lambda value: str(value)[:24],
)
def test_commands_exit_with_what_happened(worker, arguments, answer, code, said):
    result = CliRunner().invoke(
        app, [*arguments.split(), "--url", worker(answer).url], env={"ROLLBOOK_TOKEN": TOKEN}
    )
    assert result.exit_code == code
    assert said in result.output


@pytest.mark.parametrize(("age_s", "sent"), [(0, 2), (3600, 3), (None, 3)])
def test_a_client_that_missed_its_timeline_learns_whether_a_restore_came_since(worker, age_s, sent):
    only = worker({"rollout": "r", "state": "finished"} | STATUS)
    book, only.timeline = Rollbook(only.url, TOKEN), "no number"
    book.base_url("r")
    only.timeline, only.more = 3, {"age_s": age_s}
    book.status()
    book.finish("r", last_call=None)
    assert only.requests[-1][1]["timeline"] == sent


def test_a_client_that_missed_the_clusters_name_asks_again(worker):
    only = worker(STATUS)
    book, only.timeline = Rollbook(only.url, TOKEN), "no number"
    book.status()
    assert book.base_url("r") == f"{only.url}/r/r/v1"
    only.timeline, only.more = 3, {"named": ["http://policy.test:7000"]}
    until(lambda: book.base_url("r") == "http://policy.test:7000/r/r/v1", "the name")


def test_a_commit_that_is_asked_again_keeps_what_its_first_try_had(worker):
    only = worker(NOT_NOW)
    book = Rollbook(only.url, TOKEN, timeout_s=1)
    with pytest.raises(Unavailable):
        book.commit("step", epoch=7, metadata={"step": 1}, without=["r"])
    only._answers = [checkpoint("committed")]
    book._async._transport._timeout_s = 60
    book.commit("step", epoch=7)
    book.commit("step", epoch=8)
    bodies = [body for _, body in only.requests[-2:]]
    again, other = (body.pop("request_id") for body in bodies)
    assert only.requests[0][1]["request_id"] == again != other
    assert bodies == [
        {"epoch": 7, "metadata": {"step": 1}, "without": ["r"], "must_exist": ["r"]},
        {"epoch": 8},
    ]


def test_keep_last_names_what_a_try_with_a_lost_answer_deleted(worker):
    def results(state):
        return {"results": [{"name": "step", "state": state}], "dry_run": False}

    listing = lines(checkpoint("committed"), {"end": True, "count": 1})
    only = worker(listing, results("deleted"), NOT_NOW, results("absent"))
    assert [(each.name, each.state) for each in Rollbook(only.url, TOKEN).keep_last(1)] == [
        ("step", "deleted")
    ]
    assert only.requests[-1][1]["epochs"] == {"step": 7}


@pytest.mark.parametrize("change", [{"without": []}, {"metadata": {"step": 2}}, {"snapshots": {"a": "new"}}])
def test_a_commit_that_is_asked_again_cannot_change_what_its_first_try_had(worker, change):
    only = worker(NOT_NOW)
    book = Rollbook(only.url, TOKEN, timeout_s=1)
    with pytest.raises(Unavailable):
        book.commit("step", epoch=7, metadata={"step": 1}, without=["r"], snapshots={"a": "old"})
    only._answers = [checkpoint("committed")]
    book._async._transport._timeout_s = 60
    with pytest.raises(RequestRejected, match="_changed"):
        book.commit("step", epoch=7, **change)
    book.commit("step")
    metadata = {"step": 1, "rollbook.snapshots": {"a": "old"}}
    assert only.requests[-1][1] == {
        "epoch": 7,
        "metadata": metadata,
        "without": ["r"],
        "must_exist": ["r"],
        "request_id": ANY,
    }


@pytest.mark.parametrize("kind", ["start", "samples"])
async def test_overlapping_requests_about_rollouts_share_connections_and_leave_none_open(worker, kind):
    served = worker(
        {"rollout": "r", "state": "live"} if kind == "start" else lines({"end": True, "count": 0})
    )
    client = AsyncRollbook(served.url, TOKEN)

    async def one_after_another(name):
        for number in range(25):
            await getattr(client, kind)(f"{name}-{number}", timeline=3)

    await asyncio.gather(*map(one_after_another, "abcd"))
    assert len(served.requests) == 100 and len(served.connections) <= 4
    await asyncio.to_thread(until, lambda: not any(each.transport for each in served.connections), "closing")

"""Requests that are within the limits, many at once or one after another, on a real worker."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollbook.client import Rollbook
from rollbook.core.limits import MIB
from rollbook.protocol.workers.bulk import LEASE_S
from tests.limits.crowds import growing_by_less_than, send
from tests.support.http import Exchange, bearer


@pytest.fixture(scope="module")
def scene(start_scene):
    with start_scene(hosts=1, workers=1) as scene:
        yield scene


def end_with_large_metadata(scene):
    for agent in scene.agents(40):
        agent.tell("finish", metadata="x" * 1_000_000).ok()


def stall_readers(scene, count):
    url, key = f"{scene.cluster.workers[0]}/v1/endings", bearer(scene.cluster.token)
    for _ in range(count):
        scene.exchanges.append(stalled := Exchange("GET", url, None, key, narrow=True))
        assert stalled.has_bytes(60)


def test_refused_calls_leave_no_bodies_behind(scene):
    body = json.dumps({"model": "m", "previous_response_id": "resp_0", "input": "word " * 2 * MIB}).encode()
    with growing_by_less_than(200, scene):
        for _ in range(40):
            assert send(scene, "POST", "/r/lost/v1/responses", body).answer().status in (400, 404)


def test_readers_of_large_metadata_take_turns(scene):
    checkpoint = scene.checkpoint()
    checkpoint.prepare().ok()
    checkpoint.commit(metadata="x" * 16 * MIB).ok()
    with growing_by_less_than(300, scene), ThreadPoolExecutor(24) as pool:
        readers = [send(scene, "GET", path) for path in [checkpoint.path, "/v1/checkpoints"] * 12]
        time.sleep(2)  # For the worker to take on all that it will.
        answers = [*pool.map(lambda each: len(each.answer().body) // MIB, readers)]
    assert answers == [16] * 24


def test_a_repartition_of_the_longest_cursors_takes_little_memory(scene):
    cursors = [f"2.0123456789abcdef.1.1.{rank}.300.0.20000{'-1' * 10_000}.0" for rank in range(300)]
    with growing_by_less_than(150, scene):
        answer = send(scene, "POST", "/v1/endings/repartition", {"cursors": cursors, "world": 8}).answer()
    assert answer.error == (400, "invalid_cursor")


def test_answers_to_changes_keep_their_room_until_they_are_read(scene):
    checkpoint = scene.checkpoint()
    checkpoint.prepare().ok()
    checkpoint.commit(metadata="x" * 16 * MIB).ok()
    with growing_by_less_than(300, scene), ThreadPoolExecutor(32) as pool:
        late = [send(scene, "POST", f"{checkpoint.path}/abort", {}) for _ in range(32)]
        time.sleep(3)  # For the worker to take on all that it will.
        assert {*pool.map(lambda each: each.answer().status, late)} == {409}


def test_readers_of_large_endings_take_turns(start_scene):
    with start_scene(hosts=1, workers=1) as scene:
        for agent in scene.agents(8):
            agent.turn()
            agent.tell("finish", metadata={"log": "x" * 1_000_000}).ok()
        with growing_by_less_than(100, scene), ThreadPoolExecutor(100) as pool:
            readers = [send(scene, "GET", "/v1/endings") for _ in range(100)]
            time.sleep(2)
            answers = pool.map(lambda each: each.answer(), readers)
            statuses, sizes = zip(*((each.status, len(each.body)) for each in answers), strict=True)
        assert set(statuses) <= {200, 503}  # On a busy machine, some may be refused.
        assert max(sizes) >= 3 * 10**6


def test_stalled_readers_of_large_endings_take_little_memory(start_scene):
    with start_scene(hosts=1, workers=1, options=["--shards", 8]) as scene:
        end_with_large_metadata(scene)
        with growing_by_less_than(100, scene):
            stall_readers(scene, 10)


def test_a_reader_of_endings_that_stalled_goes_on_from_where_its_page_was_cut(start_scene):
    with start_scene(hosts=1, workers=1, options=["--shards", 8]) as scene:
        end_with_large_metadata(scene)
        stall_readers(scene, 1)
        time.sleep(2 * LEASE_S)
        *read, end = map(json.loads, scene.exchanges[-1].answer().body.splitlines())
        assert end["more"] and end["cursor"] == read[-1]["cursor"]
        while end["more"]:
            page = send(scene, "GET", f"/v1/endings?cursor={end['cursor']}").answer()
            *more, end = map(json.loads, page.body.splitlines())
            read += more
        assert len(read) == len({each["rollout"] for each in read}) == 40


def test_stalled_readers_of_large_endings_keep_out_no_other(start_scene):
    with start_scene(hosts=1, workers=1, options=["--shards", 8]) as scene:
        end_with_large_metadata(scene)
        stall_readers(scene, 2)
        assert send(scene, "GET", "/v1/endings").answer().status == 200


def test_a_worker_shows_progress_at_each_call_of_a_sample_if_it_is_asked_to(scene):
    """`test_slow_listings.py` has the client's side."""

    def lines(**more):
        url = f"{scene.cluster.workers[0]}/v1/rollouts/{agent.rollout}/samples"
        return Exchange("GET", url, None, bearer(scene.cluster.token) | more).answer().body.splitlines()

    agent = scene.agent()
    calls = [agent.turn() for _ in range(30)]
    agent.ack_all()
    sample, end = lines()
    assert lines(**{"Rollbook-Progress": "0"}) == [b""] * len(calls) + [sample, b"", end]
    assert [
        each.calls for each in Rollbook(scene.cluster.workers, scene.cluster.token).samples(agent.rollout)
    ] == [calls]

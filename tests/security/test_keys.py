"""A rollout's key opens that rollout's model calls, and nothing else."""

import json
from types import SimpleNamespace

import pytest
from aiohttp import web

from rollbook import Rollbook
from rollbook.server.control_api.routes import add_routes
from tests.security.support import BODY, MODEL_ROUTES
from tests.support.http import bearer, fetch
from tests.support.scene import RETRY


@pytest.fixture
def pair(scene):
    """Two rollouts, and the headers that the first one's key makes."""
    mine, theirs = scene.agents(2)
    return mine, theirs, bearer(Rollbook.from_dir(scene.cluster.dir).key(mine.rollout))


def control_routes():
    """From the router, so that a new route cannot be forgotten here."""
    app = web.Application()
    add_routes(app, SimpleNamespace(), SimpleNamespace())
    return [(route.method.replace("*", "POST"), route.resource.canonical) for route in app.router.routes()]


def test_no_control_request_takes_it(scene, pair):
    mine, _, key = pair
    routes = control_routes()
    assert len(routes) > 20
    for method, pattern in routes:
        path = pattern.format(checkpoint="c", rollout=mine.rollout, host="h0", call="x", rest="x")
        for headers in {}, key, {"x-api-key": key["Authorization"].removeprefix("Bearer ")}:
            assert fetch(method, scene.cluster.next_worker() + path, None, headers).status == 401, path


@pytest.mark.parametrize("timeline", ["", "/t/1", "/t/99"])
def test_no_route_of_another_rollout_takes_it(scene, pair, timeline):
    mine, theirs, key = pair
    for other in theirs.rollout, mine.rollout.upper(), f"{mine.rollout}.", mine.rollout[:-1]:
        for method, path in MODEL_ROUTES:
            url = f"{scene.cluster.next_worker()}{timeline}/r/{other}/v1/{path}"
            assert fetch(method, url, BODY if method == "POST" else None, key).status == 401, url
    assert theirs.rows() == {}


@pytest.mark.parametrize(
    "path",
    [
        "/r/{mine}/../{theirs}/v1/chat/completions",
        "/r/{mine}/%2e%2e/{theirs}/v1/chat/completions",
        "/r/{mine}%2f..%2f{theirs}/v1/chat/completions",
        "/r/{mine}/r/{theirs}/v1/chat/completions",
        "/r/{mine}%00{theirs}/v1/chat/completions",
        "/r/{mine}%0a/v1/chat/completions",
        "/r/{theirs};{mine}/v1/chat/completions",
        "/r/{theirs}/v1/chat/completions?rollout={mine}",
        "/t/1%2fr%2f{theirs}/r/{mine}/v1/chat/completions",
        "/t/{mine}/r/{theirs}/v1/chat/completions",
        "/t/../r/{mine}/v1/chat/completions",
        "/r/{mine}/v1/rollouts/{theirs}/cancel",
        "/r/{mine}/../../v1/rollouts/{theirs}/cancel",
        "/r/{mine}/v1/chat/completions/../../../../../v1/rollouts/{theirs}/cancel",
        "/t/1/v1/rollouts/{theirs}/cancel",
        "//v1/rollouts/{theirs}/cancel",
    ],
)
def test_no_spelling_of_a_path_leads_elsewhere(scene, pair, path):
    mine, theirs, key = pair
    url = scene.cluster.next_worker() + path.format(mine=mine.rollout, theirs=theirs.rollout)
    assert fetch("POST", url, BODY, key).status in (400, 401, 404)
    assert mine.rows() == theirs.rows() == {}
    assert theirs.ask().status == 200


def test_another_rollouts_reply_is_as_unknown_as_one_that_never_was(scene, pair):
    mine, theirs, key = pair
    real = theirs.turn()
    url = f"{scene.cluster.next_worker()}/r/{mine.rollout}/v1/responses"
    answers = [
        fetch("POST", url, {"model": "stub", "input": "More.", "previous_response_id": call}, key)
        for call in (real, real[:-4] + "zzzz")
    ]
    assert answers[0].error == (400, "previous_response_not_found")
    assert answers[0].body == answers[1].body


def test_copying_another_rollouts_request_neither_ends_replays_nor_quotes_its_call(scene, pair):
    mine, theirs, key = pair
    same = {"Idempotency-Key": "same"}
    mine.fields = theirs.fields
    waiting = theirs.generating(same)
    copy = mine.send(key | same | RETRY)
    scene.cluster.wait_for_calls("generating", 2)
    theirs.let_generate()
    answer = waiting.answer()
    assert copy.answer().id != answer.id
    mine.take(answer)
    assert mine.link(mine.ask(key).id) == ("unresolved", "no_match")
    theirs.wait_for_fates("delivered")


def test_a_timeline_from_the_future_changes_nothing(scene, pair):
    mine, theirs, key = pair
    before = scene.cluster.status()["timeline"]
    assert mine.ask(key, prefix="/t/999").status != 200
    assert scene.cluster.status()["timeline"] == before and theirs.ask().status == 200


def test_counting_tokens_records_nothing_and_tells_only_a_number(scene, pair):
    mine, _, key = pair
    url = f"{scene.cluster.next_worker()}/r/{mine.rollout}/v1/messages/count_tokens"
    assert list(json.loads(fetch("POST", url, BODY, key).body)) == ["input_tokens"]
    assert mine.rows() == {}

"""Where a quarantined worker passes a retry on to, and which tries it passes on."""

import aiohttp
from aiohttp import web

from rollbook.core.cluster.run import Quarantine
from rollbook.engines.models import Models
from rollbook.engines.upstream import Upstreams
from rollbook.protocol.workers.session import Quarantined
from rollbook.server.calls.model_api import add_routes
from rollbook.server.calls.relay import Relay
from rollbook.server.calls.signpost import Redirect
from rollbook.server.http.intake import HANDLER_ARGS
from tests.front.conftest import Worker, serving

COUNT = "x-stainless-retry-count"


class Recorder(Relay):
    def __init__(self):
        super().__init__()
        self.urls = []

    async def pass_on(self, url, headers, body, agent):
        self.urls.append(url)
        raise Quarantined(Quarantine("flapping", "", 0))


async def test_a_retry_is_passed_on_to_a_worker_that_has_just_answered(start_engine):
    async def one_that_answers():
        return "http://sound"

    def point_away(headers, target, rollout):
        return Redirect(Quarantined(Quarantine("flapping", "", 0)), "http://lost", target, one_that_answers)

    app, relay, token = web.Application(handler_args=HANDLER_ARGS), Recorder(), "the-cluster-token"
    paths = "/r/a/v1/chat/completions", "/r/b/v1/messages/count_tokens"
    async with Upstreams([(await start_engine()).url]) as upstreams:
        add_routes(app, Worker(), Models([upstreams]), token, point_away=point_away, relay=relay)
        async with serving(app) as port, aiohttp.ClientSession(f"http://127.0.0.1:{port}") as http:
            for path in paths:
                for count, status in ("0", 307), ("1", 503):
                    headers = {"x-api-key": token, COUNT: count}
                    async with http.post(path, json={}, headers=headers, allow_redirects=False) as answer:
                        assert answer.status == status
    assert relay.urls == ["http://sound" + path for path in paths]


def test_the_try_after_one_that_was_passed_on_is_passed_on_too():
    relay = Relay()

    def taken(*counts):
        return [relay.takes({COUNT: str(count)}, "r") for count in counts]

    assert taken(0, 1, 2, 3) == [False, True, True, True]
    assert taken(1) == [True]  # Another call of the rollout may be at an earlier try.
    assert taken(0, 2) == [False, False]

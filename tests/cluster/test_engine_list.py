"""Changing the model servers of a running cluster."""

import asyncio
import json
import subprocess
from contextlib import ExitStack

import pytest
from aiohttp import web

from rollbook import Rollbook
from rollbook.stub import LogNormal, Model
from rollbook.stub.server import make_app
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.scene import Scene
from tests.support.threaded import serving
from tests.support.waiting import until


class Counted:
    def __init__(self, stack):
        self.slow, self.logins = False, []
        app = make_app(Model(latency_s=LogNormal(0, 0)))
        app.middlewares.append(self.gate)
        self.url = f"{stack.enter_context(serving(app))}/v1"

    @web.middleware
    async def gate(self, request, handler):
        if request.method == "POST" and b"rollbook-health" not in await request.read():
            self.logins.append(request.headers.get("Authorization"))
            while self.slow:
                await asyncio.sleep(0.01)
        return await handler(request)


def test_the_list_changes_under_a_call_and_lasts_until_the_configuration_changes(tmp_path):
    with ExitStack() as stack:
        engines = old, new, edited = [Counted(stack) for _ in range(3)]

        def calls_after_a_turn_on_each_worker(cluster):
            for worker in cluster.workers:
                Scene(cluster, None).agent().turn(at=worker)
            return [len(engine.logins) for engine in engines]

        with running_cluster(tmp_path / "run", hosts=1, upstreams=[old.url]) as cluster:
            book, agent = Rollbook.from_dir(cluster.dir), Scene(cluster, None).agent()
            old.slow = True
            under_way = agent.send()
            until(lambda: old.logins, "the call to reach the model")
            with_login = new.url.replace("://", "://user:hunter2@")
            assert book.set_engines([f"{with_login}/", with_login], request_id="first").upstreams == [new.url]
            assert calls_after_a_turn_on_each_worker(cluster) == [1, 2, 0]
            old.slow = False
            agent.ack(agent.take(under_way.answer()))
            assert [span.restarts for span in book.samples(agent.rollout)[0].spans] == [0]

            command = [ROLLBOOK, "engine", "set", edited.url, new.url, "--dir", cluster.dir, "--json"]
            assert json.loads(subprocess.check_output(command))["upstreams"] == [edited.url, new.url]
            assert book.set_engines(with_login, request_id="first").upstreams == [edited.url, new.url]
            book.set_engines(new.url)
            cluster.stop()
            cluster.start()
            assert calls_after_a_turn_on_each_worker(cluster) == [1, 4, 0]
            assert set(new.logins) == {"Basic dXNlcjpodW50ZXIy"}
            assert "hunter2" not in cluster.logs()

            cluster.stop()
            cluster._command[-1] = f"--upstream={edited.url}"
            cluster.start()
            assert calls_after_a_turn_on_each_worker(cluster) == [1, 4, 2]
            book.set_engines(old.url)
            assert calls_after_a_turn_on_each_worker(cluster) == [3, 4, 2]


@pytest.mark.parametrize(
    "upstreams",
    [
        [],
        "http://127.0.0.1:1/v1",
        ["127.0.0.1:1"],
        ["http://127.0.0.1:99999/v1"],
        ["http://a..invalid/v1"],
        ["http://127.0.0.1:1/v1\r\nX: y"],
        ["http://127.0.0.1:1/v1?key=1"],
        ["http://127.0.0.1:1/v1"] * 1025,
    ],
)
def test_a_bad_list_changes_nothing(scene, upstreams):
    assert scene.cluster.request("PUT", "/v1/engines", {"upstreams": upstreams}).status == 400
    assert scene.cluster.get("/v1/engines").ok()["upstreams"] == [scene.upstream.url]

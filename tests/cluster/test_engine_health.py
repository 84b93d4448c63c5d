"""A model server that hangs, in a real cluster."""

import asyncio
import json
import subprocess
from contextlib import ExitStack

import pytest
from aiohttp import web

from rollbook.stub import LogNormal, Model
from rollbook.stub.server import make_app
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.scene import Scene
from tests.support.threaded import serving
from tests.support.waiting import until


class Freezable:
    def __init__(self, stack):
        self.frozen, self.calls = False, 0
        app = make_app(Model(latency_s=LogNormal(0, 0)))
        app.middlewares.append(self.gate)
        self.url = f"{stack.enter_context(serving(app))}/v1"

    @web.middleware
    async def gate(self, request, handler):
        self.calls += request.path.endswith("completions")
        while self.frozen:
            await asyncio.sleep(0.01)
        return await handler(request)


@pytest.fixture
def engines():
    with ExitStack() as stack:
        yield Freezable(stack), Freezable(stack)


def test_a_hung_server_is_reported_loses_its_waiting_call_and_gets_its_rollout_back(engines, tmp_path):
    with running_cluster(tmp_path / "run", hosts=1, upstreams=[each.url for each in engines]) as cluster:
        watcher, other = cluster.workers

        def health():
            answer = cluster.get("/v1/engines", at=other).ok()
            assert answer["upstreams"] == [each.url for each in engines]
            return {each["url"]: each["state"] for each in answer["health"]}

        def status():
            return subprocess.run([ROLLBOOK, "status", "--dir", cluster.dir], capture_output=True, text=True)

        agent = Scene(cluster, None).agent()
        agent.turn(at=other)
        spare, home = sorted(engines, key=lambda engine: engine.calls)
        home.frozen = True
        agent.take(agent.send(at=other).answer())
        assert (home.calls, spare.calls) == (2, 1)
        assert health() == {home.url: "hung", spare.url: "ok"}
        shown = status()
        metrics = cluster.get("/metrics", at=watcher).body.decode()
        assert shown.returncode == 5 and f"model server {home.url} does not answer" in shown.stdout
        assert f'engine_state{{engine="{home.url}",state="hung"}} 1' in metrics

        home.frozen = False
        until(lambda: health()[home.url] == "ok", "the server to recover")
        agent.ack(agent.turn(at=other))
        assert (home.calls, spare.calls) == (3, 1)
        *samples, _ = map(json.loads, cluster.get(f"/v1/rollouts/{agent.rollout}/samples").body.splitlines())
        assert [span["restarts"] for sample in samples for span in sample["spans"]] == [0, 1, 0]
        until(lambda: status().returncode == 0, "a clean status")

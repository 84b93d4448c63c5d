"""Where a real cluster's rollouts are generated, on a vLLM and an SGLang with two ranks each."""

import asyncio
import subprocess
from collections import Counter, defaultdict
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from aiohttp import web

from rollbook import Rollbook
from rollbook.stub import LogNormal, Model
from rollbook.stub.answers import Engine
from rollbook.stub.ranks import Capacity, Ranks
from rollbook.stub.server import make_app
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.scene import Scene
from tests.support.threaded import serving
from tests.support.waiting import until


class Server:
    def __init__(self, stack, went, *, sglang):
        self.down, self.holds, self._went = False, False, went
        app = make_app(Model(latency_s=LogNormal(0, 0)), engine=Engine(sglang), ranks=Ranks(Capacity(2)))
        app.middlewares.append(self.gate)
        self.url = f"{stack.enter_context(serving(app))}/v1"

    @web.middleware
    async def gate(self, request, handler):
        if self.down:
            return web.Response(status=502)
        if rollout := request.headers.get("X-Session-ID"):
            self._went[rollout].append((self.url, request.headers.get("X-data-parallel-rank")))
            while self.holds:
                await asyncio.sleep(0.01)
        return await handler(request)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with ExitStack() as stack:
        went, directory = defaultdict(list), tmp_path_factory.mktemp("placement") / "run"
        *servers, spare = (Server(stack, went, sglang=number == 1) for number in range(3))
        urls = [each.url for each in servers]
        cluster = stack.enter_context(running_cluster(directory, workers=1, upstreams=urls))
        fleet = SimpleNamespace(
            cluster=cluster, scene=Scene(cluster, None), book=Rollbook.from_dir(directory)
        )
        vars(fleet).update(servers=servers, spare=spare, urls=urls, went=went)
        yield fleet


@pytest.fixture(autouse=True)
def idle(fleet):
    until_all_know(fleet, "ranks", [[0, 0], [0, 0]])


def until_all_know(fleet, field, values):
    def known(worker):
        return [each[field] for each in fleet.cluster.get("/v1/engines", at=worker).ok()["health"]]

    until(lambda: all(known(each) == values for each in fleet.cluster.workers), f"{field} to be {values}")


def engine_queues(fleet, agents):
    """Each takes a turn at every worker, and all of those must go to one engine queue."""
    fleet.went.clear()
    for agent in agents:
        for worker in fleet.cluster.workers:
            agent.turn(at=worker)
        assert len(set(fleet.went[agent.rollout])) == 1
    return [fleet.went[agent.rollout][0] for agent in agents]


def test_new_rollouts_avoid_a_busy_server_whose_load_is_shown(fleet):
    agents, busy = fleet.scene.agents(60), fleet.servers[0]
    homes = engine_queues(fleet, agents)
    busy.holds = True
    open_calls = [agent.send() for agent, (url, _) in zip(agents, homes, strict=True) if url == busy.url]
    by_rank = [Counter(homes)[busy.url, rank] for rank in "01"]
    until_all_know(fleet, "ranks", [by_rank, [0, 0]])
    assert [each.calls for each in fleet.book.status().engines] == [len(open_calls), 0]
    listed = subprocess.check_output([ROLLBOOK, "engine", "list", "--dir", fleet.cluster.dir], text=True)
    assert listed.splitlines()[1].split()[:4] == [busy.url, "ok", str(sum(by_rank)), "{},{}".format(*by_rank)]
    assert {url for url, _ in engine_queues(fleet, fleet.scene.agents(8))} == {fleet.urls[1]}
    busy.holds = False
    for each in open_calls:
        each.answer().ok()


def test_a_rollout_keeps_its_engine_queue_as_servers_come_and_go(fleet):
    agents, (lost, kept) = fleet.scene.agents(16), fleet.urls
    # An earlier test's rollouts count as load for a few seconds, so first let new ones even that out.
    until(
        lambda: {url for url, _ in engine_queues(fleet, fleet.scene.agents(4))} == {lost, kept}, "even loads"
    )
    homes = engine_queues(fleet, agents)
    assert {url for url, _ in homes} == {lost, kept}

    def check_that_only_its_rollouts_move():
        for home, engine_queue in zip(homes, engine_queues(fleet, agents), strict=True):
            assert engine_queue[0] == kept and engine_queue[1] and (home[0] == lost or engine_queue == home)

    fleet.servers[0].down = True
    until_all_know(fleet, "state", ["failing", "ok"])
    check_that_only_its_rollouts_move()
    late_homes = engine_queues(fleet, late := fleet.scene.agents(8))
    fleet.servers[0].down = False
    until_all_know(fleet, "state", ["ok", "ok"])
    assert engine_queues(fleet, agents + late) == homes + late_homes

    fleet.book.set_engines([fleet.spare.url, kept, lost])
    assert engine_queues(fleet, agents) == homes
    fleet.book.set_engines([kept])
    check_that_only_its_rollouts_move()
    fleet.book.set_engines(fleet.urls)
    assert engine_queues(fleet, agents) == homes


def test_a_rollout_keeps_its_engine_queue_through_a_restore_a_takeover_and_a_rewind(fleet):
    agents = fleet.scene.agents(12)
    homes = engine_queues(fleet, agents)
    assert len(set(homes)) > 1
    checkpoint = fleet.scene.checkpoint().take()
    checkpoint.restore().ok()
    assert engine_queues(fleet, agents) == homes

    fleet.cluster.hosts[0].kill()
    fleet.cluster.hosts[0].restart()
    fleet.cluster.wait_until_healthy()
    until_all_know(fleet, "ranks", [[0, 0], [0, 0]])
    assert engine_queues(fleet, agents) == homes

    book = Rollbook.from_dir(fleet.cluster.dir)
    rewound = book.rewind({each.rollout: 1 for each in agents}, to=fleet.scene.checkpoint().take().name)
    fleet.went.clear()
    keys = {each.rollout: each.key for each in rewound}
    for agent in agents:
        agent.turn(headers={"Authorization": f"Bearer {keys[agent.rollout]}"})
    assert [fleet.went[agent.rollout] for agent in agents] == [[home] for home in homes]


def test_a_forks_first_children_start_where_their_parent_is_and_the_rest_spread(fleet):
    book, (parent, *children) = Rollbook.from_dir(fleet.cluster.dir), fleet.scene.agents(33)
    [home] = engine_queues(fleet, [parent])
    book.fork(parent.rollout, at=parent.turn(), into=[each.rollout for each in children])
    homes = engine_queues(fleet, children)
    assert homes[:3] == [home] * 3 and homes.count(home) < 20

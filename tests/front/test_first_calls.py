"""After a restore, a worker that would be done long after the others sends first calls to them."""

import asyncio
import json
import math
import random
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from rollbook.config import Config, Host
from rollbook.core.cluster.run import Run
from rollbook.core.errors import WorkerBehind
from rollbook.engines.models import Models
from rollbook.engines.upstream import Upstreams
from rollbook.protocol import timing
from rollbook.protocol.messages import Effort
from rollbook.protocol.waiting import Crew
from rollbook.protocol.workers.first_calls import FEWEST_ROLLOUTS, FirstCalls
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.protocol.workers.shedding import Shedding
from rollbook.relay.pieces import IN_PIECES, Sent, Upload
from rollbook.server.calls.model_api import add_routes
from rollbook.server.calls.signpost import Signpost
from rollbook.server.http.intake import HANDLER_ARGS
from tests.front.conftest import Worker, serving
from tests.sim.lookouts import in_virtual_time

ROLLOUTS = [f"r{number}" for number in range(600)]
OTHERS = "h1/w0", "h2/w0", "h3/w0"
HEAD = {"host": "127.0.0.1:8000", "x-stainless-lang": "python", "x-stainless-retry-count": "0"}
OURS = HEAD | {"rollbook-receipts": "none"}


def restored(speed=1.0, speeds=(1, 1, 1), work_s=lambda: 0, rollouts=600, quarantine_s=30):
    """A worker beside three others, which have these speeds and each `work_s` left. One of None is silent."""

    def call(peer, request):
        answer, its_speed = asyncio.get_running_loop().create_future(), speeds[OTHERS.index(peer)]
        if its_speed:
            answer.set_result(Effort(0, 0, 0, waits_s=0, speed=its_speed, work_s=work_s()))
        return answer

    roster = {name: number for number, name in enumerate(("h0/w0", *OTHERS), 1)}
    view = SimpleNamespace(run=Run("c", ("h0", "h1", "h2", "h3"), 1, roster=roster), listeners=[])
    process = SimpleNamespace(name="h0/w0", host="h0", view=view, crew=Crew(), quarantine_s=quarantine_s)
    process.network, process.speed = SimpleNamespace(call=call), lambda: speed
    worker = SimpleNamespace(process=process, draining=False, shedding=Shedding(process))
    worker.scheduler = Scheduler()
    worker.first_calls = FirstCalls(process, lambda: worker.scheduler)
    hosts = [Host(name=f"h{at}", address="127.0.0.1", port=8000 + 100 * at, dir=f"/h{at}") for at in range(4)]
    config = Config(token="a-token-for-tests", upstreams=["http://127.0.0.1:1/v1"], hosts=hosts, workers=1)
    signpost = Signpost(config, worker, "http://127.0.0.1:8000")
    worker.answer = lambda headers, rollout: signpost.answer(headers, f"/r/{rollout}/v1/messages", rollout)
    worker.scheduler.expect_every_rollout()
    worker.sharing = process.crew.spawn(worker.first_calls.share(rollouts))
    return worker


def sent_away(worker, headers=OURS):
    return [answer for each in ROLLOUTS if (answer := worker.answer(headers, each))]


@in_virtual_time
async def test_a_slow_worker_keeps_a_share_that_fits_its_speed_from_the_first_call_on():
    worker = restored(1 / 3, (1, 0.4, 1))
    await asyncio.sleep(2)
    assert 450 < len(refusals := sent_away(worker)) < 520
    assert {(each.status, each.code) for each in refusals} == {(503, "worker_busy")}
    redirects = sent_away(worker, HEAD)
    assert len(redirects) == len(refusals)
    assert {(each.status, each.location.split(":")[2][:4]) for each in redirects} == {
        (307, "8100"),
        (307, "8300"),
    }


@pytest.mark.parametrize(
    "headers",
    [
        OURS | {"x-stainless-retry-count": "1"},
        OURS | {"via": "a proxy"},
        OURS | {"host": "a-name:8000"},
        {"host": HEAD["host"], "user-agent": "python-httpx"},
    ],
)
@in_virtual_time
async def test_a_request_that_could_not_go_elsewhere_or_has_been_sent_here_stays(headers):
    worker = restored(1 / 3)
    await asyncio.sleep(2)
    assert not sent_away(worker, headers)


@pytest.mark.parametrize(
    "case",
    [
        {"speed": 0.8},
        {"speeds": (0.4, 0.4, 1)},
        {"speeds": (None, None, None)},
        {"rollouts": FEWEST_ROLLOUTS - 1},
        {"quarantine_s": 0},
    ],
)
@in_virtual_time
async def test_it_keeps_all_unless_a_move_would_gain(case):
    worker = restored(**{"speed": 1 / 3} | case)
    await asyncio.sleep(5)
    assert not sent_away(worker)


class Queue:
    """A scheduler whose crowd has begun, and whose requests each take 5 ms."""

    has_every_rollout = True

    def __init__(self, worker):
        self.waiting, self._worker = [*ROLLOUTS], worker

    @property
    def work_s(self):
        return 0.005 * len(self.waiting)

    def send_newest_away(self, is_needed):
        while is_needed() and self._worker.answer(OURS, self.waiting[-1]):
            self.waiting.pop()


@pytest.mark.parametrize(("others_s", "kept"), [(0, 60), (0.6, 210), (2.5, 600), (math.inf, 600)])
@in_virtual_time
async def test_in_the_crowd_it_keeps_about_as_much_work_as_the_others_have_left(others_s, kept):
    worker = restored(work_s=lambda: others_s)
    worker.scheduler = queue = Queue(worker)
    await asyncio.sleep(0.06)
    assert len(queue.waiting) == pytest.approx(kept, abs=3)
    queue.waiting.clear()
    assert not sent_away(worker)


@in_virtual_time
async def test_in_the_crowd_a_slow_worker_is_sent_nothing_though_its_queue_is_short():
    worker = restored(speeds=(1, 0.3, 1))
    worker.scheduler = queue = Queue(worker)
    await asyncio.sleep(0.06)
    queue.waiting = [*ROLLOUTS]
    assert {each.location.split(":")[2][:4] for each in sent_away(worker, HEAD)} == {"8100", "8300"}


@in_virtual_time
async def test_its_share_ends_with_the_crowd(monkeypatch):
    monkeypatch.setattr("rollbook.protocol.workers.scheduler.TURN_S", -1)
    worker = restored(1 / 3)
    await asyncio.sleep(100)
    await asyncio.gather(*(worker.scheduler.for_request(retry=True) for _ in range(9)))
    await asyncio.sleep(timing.OVERLOADED - 1)
    assert sent_away(worker)
    await asyncio.sleep(2)
    assert worker.sharing.done() and not sent_away(worker)


async def test_a_queue_foretells_its_work_and_its_newest_leave_it_keyed_or_not():
    served, gone, shared = [], [], Scheduler(lambda: 0.004 * len(served))

    async def call(number):
        try:
            await shared.for_request(retry=True, way_out=lambda: WorkerBehind() if number % 2 else None)
            served.append(number)
        except WorkerBehind:
            gone.append(number)

    calls = asyncio.gather(*map(call, range(400)))
    await asyncio.sleep(0)
    assert shared.work_s == math.inf
    while len(served) < 100:
        await asyncio.sleep(0)
    assert shared.work_s == pytest.approx(1.2, abs=0.15)
    shared.send_newest_away(lambda: shared.work_s > 0.8)
    await calls
    assert 60 < len(gone) < 110 and sorted(gone) == [*range(401 - 2 * len(gone), 400, 2)]


@pytest.mark.parametrize(("in_crowd", "retries", "reads"), [(True, 1, 0), (True, 0, 1), (False, 1, 1)])
async def test_a_moved_call_has_no_rows_read_in_the_crowd(monkeypatch, in_crowd, retries, reads):
    async def latest_rows(rollout, most_bytes):
        read.append(rollout)
        return []

    read, app, worker = [], web.Application(handler_args=HANDLER_ARGS), Worker()
    worker.latest_rows = latest_rows
    monkeypatch.setattr(Scheduler, "has_every_rollout", in_crowd)
    turns = ("user", random.Random(0).randbytes(60_000).hex()), ("assistant", "Yes"), ("user", "Go on")
    body = json.dumps({"model": "m", "messages": [{"role": role, "content": text} for role, text in turns]})
    headers = {"x-api-key": "a-token", "content-encoding": IN_PIECES, "x-stainless-retry-count": str(retries)}
    add_routes(app, worker, Models([Upstreams([])]), "a-token")
    async with serving(app) as port, aiohttp.ClientSession(headers=headers) as http:
        url = f"http://127.0.0.1:{port}/r/a/v1/chat/completions"
        answer = await http.post(url, data=Upload(body.encode(), Sent()).body)
        assert (answer.status, len(read)) == (412, reads)

"""A worker that is behind sends rollouts to workers that have room, and takes them back in steps."""

import asyncio
import math
from collections import deque
from random import Random
from types import SimpleNamespace

from msgspec.structs import replace

from rollbook.config import Config, Host
from rollbook.core.cluster.run import Quarantine, Run
from rollbook.protocol.messages import Effort
from rollbook.protocol.waiting import Crew, now
from rollbook.protocol.workers.first_calls import FirstCalls
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.protocol.workers.shedding import Shedding
from rollbook.server.calls.signpost import Redirect, Signpost
from tests.sim.lookouts import in_virtual_time

ROLLOUTS = [f"r{number}" for number in range(200)]
SOUND = Run("c", ("h0", "h1", "h2"), 1, roster={"h0/w0": 1, "h1/w0": 2, "h2/w0": 3})


def worker_beside(*with_room, waits_s=0.005, longest_wait_s=None):
    queue = deque()
    longest_wait_s = longest_wait_s or (lambda: now() - queue[0] if queue else 0)

    def call(peer, request):
        answer = asyncio.get_running_loop().create_future()
        answer.set_result(Effort(0, 0, 0, waits_s=waits_s if peer in with_room else math.inf))
        return answer

    view, network = SimpleNamespace(run=SOUND, listeners=[]), SimpleNamespace(call=call)
    process = SimpleNamespace(
        name="h0/w0", host="h0", view=view, network=network, crew=Crew(), quarantine_s=30
    )
    process.crew.spawn((shedding := Shedding(process, longest_wait_s)).run())
    worker = SimpleNamespace(process=process, draining=False, shedding=shedding, queue=queue)
    worker.first_calls = FirstCalls(process, Scheduler)
    return worker


def tell(worker, run):
    worker.process.view.run = run
    worker.process.view.listeners[0]()


async def serve(worker, capacity, seconds):
    """100 calls a second come, and it starts `capacity`. Gives the waits, and the share that it kept."""
    random, waits, offered, free_at, until = Random(0), [], 0, now(), now() + seconds

    def start(wait_s):
        worker.queue.popleft()
        worker.shedding.note(wait_s)

    while now() < until:
        await asyncio.sleep(random.expovariate(100))
        offered += 1
        if worker.shedding.keeps(random.choice(ROLLOUTS)):
            free_at = max(free_at, now()) + 1 / capacity
            waits.append(wait_s := free_at - now())
            worker.queue.append(now())
            asyncio.get_running_loop().call_later(wait_s, start, wait_s)
    return waits, len(waits) / offered


@in_virtual_time
async def test_one_that_slows_down_keeps_about_what_it_can_serve_until_it_recovers():
    worker = worker_beside("h1/w0")
    assert (await serve(worker, 180, 30))[1] == 1
    waits, kept = await serve(worker, 60, 60)
    assert max(waits) < 0.7 and 0.3 < kept < 0.6
    await serve(worker, 180, 20)
    assert (await serve(worker, 180, 5))[1] == 1 and worker.shedding.waits_s < 0.05


@in_virtual_time
async def test_it_keeps_all_and_falls_far_behind_if_no_other_has_room():
    waits, kept = await serve(worker_beside(), 60, 20)
    assert kept == 1 and max(waits) > 10


@in_virtual_time
async def test_beside_busy_workers_it_sheds_only_if_it_is_far_later_than_they_are():
    waits, kept = await serve(worker_beside("h1/w0", "h2/w0", waits_s=0.1), 115, 20)
    assert kept == 1 and max(waits) > 0.1
    waits, kept = await serve(worker_beside("h1/w0", "h2/w0", waits_s=0.1), 50, 20)
    assert kept < 0.55 and max(waits) < 1.5


@in_virtual_time
async def test_one_so_slow_that_it_starts_no_request_sheds_within_two_seconds():
    shedding = worker_beside("h1/w0", longest_wait_s=now).shedding
    while now() < 2:
        await asyncio.sleep(0.02)
        shedding.keeps("r")
    assert sum(map(shedding.keeps, ROLLOUTS)) < 20


@in_virtual_time
async def test_one_that_sheds_offers_no_room_and_takes_its_load_back_within_seconds():
    worker = worker_beside("h1/w0")
    waits, _ = await serve(worker, 50, 10)
    assert worker.shedding.waits_s > 0.02
    await asyncio.sleep(waits[-1])
    await serve(worker, 1000, 3)
    assert (await serve(worker, 1000, 1))[1] == 1


@in_virtual_time
async def test_a_moment_s_delay_moves_no_call():
    shedding = (worker := worker_beside("h1/w0")).shedding
    await serve(worker, 1000, 3)
    await asyncio.sleep(0.3)
    for waited_ms in range(300, 0, -10):
        shedding.note(waited_ms / 1000)
    assert (await serve(worker, 1000, 3))[1] == 1


@in_virtual_time
async def test_the_wave_after_a_checkpoint_sends_nobody_away():
    tell(worker := worker_beside("h1/w0"), replace(SOUND, epoch=SOUND.epoch + 1))
    assert (await serve(worker, 60, 2))[1] == 1


@in_virtual_time
async def test_after_a_quarantine_for_slowness_its_load_comes_back_in_steps():
    tell(worker := worker_beside("h1/w0"), replace(SOUND, quarantined={"h0/w0": Quarantine("slow", "", 0)}))
    tell(worker, SOUND)
    kept = [(await serve(worker, 1000, 5))[1] for _ in range(6)]
    assert kept == sorted(kept) and kept[0] < 0.2 and kept[-1] == 1


@in_virtual_time
async def test_only_first_tries_are_sent_on_and_only_to_workers_with_room():
    hosts = [Host(name=f"h{at}", address="127.0.0.1", port=8000 + 100 * at, dir=f"/h{at}") for at in range(3)]
    config = Config(token="a-token-for-tests", upstreams=["http://127.0.0.1:1/v1"], hosts=hosts, workers=1)
    signpost = Signpost(config, worker := worker_beside("h1/w0"), "http://127.0.0.1:8000")

    def sent_on(retry):
        headers = {"host": "127.0.0.1:8000", "x-api-key": config.token, "x-stainless-lang": "python"}
        headers["x-stainless-retry-count"] = retry
        answers = [signpost.answer(headers, f"/r/{each}/v1/messages", each) for each in ROLLOUTS]
        assert all(isinstance(each, Redirect) and ":8100/" in each.location for each in answers if each)
        return sum(map(bool, answers))

    tell(worker, replace(SOUND, quarantined={"h0/w0": Quarantine("flapping", "", 0)}))
    tell(worker, SOUND)
    assert sent_on("0") == 0
    await serve(worker, 20, 6)
    assert sent_on("1") == 0 and not worker.shedding.is_coping
    assert 150 < sent_on("0") < len(ROLLOUTS) and worker.shedding.is_coping
    for _ in range(3):  # If it stays late, it is quarantined after all.
        await serve(worker, 2, 5)
        assert sent_on("0")
    assert not worker.shedding.is_coping


@in_virtual_time
async def test_no_call_is_sent_to_a_worker_that_fell_silent_before_it_came():
    hosts = [Host(name=f"h{at}", address="127.0.0.1", port=8000 + 100 * at, dir=f"/h{at}") for at in range(3)]
    config = Config(token="a-token-for-tests", upstreams=["http://127.0.0.1:1/v1"], hosts=hosts, workers=1)
    headers = {"host": "127.0.0.1:8000", "x-api-key": config.token, "x-stainless-lang": "python"}
    signpost = Signpost(config, worker := worker_beside("h1/w0", "h2/w0"), "http://127.0.0.1:8000")
    network, silent = worker.process.network, set()
    sound_call, loop = network.call, asyncio.get_running_loop()
    network.call = lambda peer, request: loop.create_future() if peer in silent else sound_call(peer, request)

    async def ports():
        answers = [signpost.answer(headers, f"/r/{each}/v1/messages", each) for each in ROLLOUTS]
        began = now()
        await asyncio.gather(*(each.check() for each in answers if each))
        assert now() - began < 1.1
        return {each.location.split(":")[2][:4] for each in answers if each}

    await serve(worker, 20, 6)
    for run in SOUND, replace(SOUND, quarantined={"h0/w0": Quarantine("flapping", "", 0)}):
        tell(worker, run)
        assert await ports() == {"8100", "8200"}
        silent.add("h1/w0")
        assert await ports() == {"8200"}
        silent.add("h2/w0")
        await ports()
        # One that can serve keeps its calls. For another, a 503 would be no better.
        assert await ports() == ({"8100", "8200"} if run.quarantined else set())
        silent.clear()
        for _ in range(3):
            await serve(worker, 20, 0.5)
            await ports()

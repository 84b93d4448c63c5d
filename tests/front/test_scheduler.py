"""A crowd must not make one turn of a worker's loop long, and a checkpoint goes ahead of it."""

import asyncio
import time
from functools import partial

import pytest

from rollbook.core import backlog, limits
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.workers import scheduler
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.server.http.arrival import Arrival
from tests.front.fleet import Fleet


@pytest.fixture
async def full(monkeypatch):
    monkeypatch.setattr(scheduler, "TURN_S", -1)
    return Scheduler()


async def test_a_worker_that_keeps_up_never_waits():
    with pytest.raises(StopIteration):
        Scheduler().for_request(retry=False).send(None)


async def test_a_crowd_goes_a_few_to_a_turn_and_replies_go_first(full):
    order = []

    async def take(kind):
        await (full.for_reply() if kind == "reply" else full.for_request(retry=kind == "retry"))
        order.append(kind)

    tasks = [asyncio.create_task(take(kind)) for kind in ("request", "retry", "reply") for _ in range(20)]
    tasks.pop(5).cancel()
    while (before := len(order)) < len(tasks):
        await asyncio.sleep(0)
        assert len(order) - before <= scheduler.WOKEN_PER_TURN
    assert order == ["request"] + 20 * ["reply"] + 20 * ["retry"] + 18 * ["request"]


async def test_for_a_while_after_a_restore_no_reply_passes_an_earlier_request(monkeypatch):
    async def crowd():
        async def take(kind):
            await (shared.for_reply() if kind == "reply" else shared.for_request(retry=False))
            order.append(kind)

        order = []
        await asyncio.gather(*(take(kind) for kind in ("request", "reply", "request") for _ in range(9)))
        return order

    monkeypatch.setattr(scheduler, "TURN_S", -1)
    shared, moment = Scheduler(lambda: moment), 0
    shared.expect_every_rollout()
    moment = 600  # Until the sandboxes have started.
    assert await crowd() == 9 * ["request"] + 9 * ["reply"] + 9 * ["request"]
    moment += timing.OVERLOADED
    assert (await crowd())[1:10] == 9 * ["reply"]


@pytest.mark.parametrize(("cost_s", "each_turn"), [(0.001, scheduler.MOST_PER_TURN), (0.004, 8), (0.05, 4)])
async def test_a_turn_takes_as_many_of_a_crowd_as_it_has_time_for(cost_s, each_turn):
    order, sizes, shared = [], [], Scheduler(lambda: cost_s * len(order))

    async def take(number):
        await shared.for_request(retry=False)
        order.append(number)

    tasks = [asyncio.create_task(take(number)) for number in range(200)]
    while (before := len(order)) < len(tasks):
        await asyncio.sleep(0)
        sizes.append(len(order) - before)
    assert set([size for size in sizes if size][1:-1]) == {each_turn}
    assert order == list(range(200))


async def test_a_request_that_waits_too_long_is_refused_before_a_reply_is(full, monkeypatch):
    monkeypatch.setattr(timing, "OVERLOADED", -1)
    waits = full.for_reply(), full.for_reply(), full.for_request(retry=False)
    _, reply, request = await asyncio.gather(*waits, return_exceptions=True)
    assert reply is None
    assert isinstance(request, ApiError) and (request.status, request.code) == (503, "worker_busy")


async def test_the_wait_before_a_request_was_read_counts_too(full):
    waits = (full.for_request(retry=False, waited_s=s) for s in (0, 0, timing.OVERLOADED + 1))
    *in_time, late = await asyncio.gather(*waits, return_exceptions=True)
    assert in_time == [None, None] and late.code == "worker_busy"


async def test_requests_that_have_waited_long_take_their_way_out_and_the_rest_keep_their_order():
    shared, away = Scheduler(lambda: 0), ApiError(307, "worker_busy", "Go there.")
    shared.hush(1)
    ways = (2, lambda: away), (2, lambda: None), (0, lambda: away)
    waits = asyncio.gather(
        *(shared.for_request(retry=False, waited_s=s, way_out=way) for s, way in ways), return_exceptions=True
    )
    await pass_turns(2)
    shared.send_away(1)
    shared.hush(0)
    assert await waits == [away, None, None]


@pytest.mark.parametrize(
    ("turns_s", "least_s", "most_s"),
    [([0.04] * 30, 29.5, 29.5), ([1] * 30, 18, 19), ([60] + [0.001] * 15, 29.5, 29.5)],
    ids=["busy", "hardly running", "frozen once"],
)
async def test_a_call_s_deadline_leaves_time_for_the_turns_that_acting_on_it_takes(turns_s, least_s, most_s):
    moment = 0
    shared = Scheduler(lambda: moment)
    for turn_s in turns_s:
        await shared.for_reply()
        moment += turn_s
        await pass_turns(1)
    assert least_s <= timing.ADMISSION - shared.haste_s <= most_s


async def overload(shared, clock):
    """Each second 200 requests come and 20 replies. Returns the requests' waits once one is refused."""
    waiting = []
    while True:
        shared._backlog.replied += 20
        for _ in range(200):
            if shared.refusal("r", 0):
                return waiting
            waiting.append(asyncio.create_task(shared.for_request(retry=False)))
        shared.reopen([asyncio.get_running_loop().create_future()], [])  # So that none is served.
        await pass_turns(1)
        clock[0] += 1


async def test_once_the_queue_stands_only_those_who_have_waited_long_keep_their_places():
    clock = [0.0]
    waiting = await overload(Scheduler(lambda: clock[0]), clock)
    assert clock[0] == backlog.GROWING_S
    ended = await asyncio.gather(*waiting, return_exceptions=True)
    assert not any(ended[:-200]) and {each.code for each in ended[-200:]} == {"worker_busy"}
    assert ended[-1].retry_after_s == backlog.LONGEST_S


async def test_a_standing_queue_counts_the_requests_whose_bodies_are_still_to_be_read():
    clock = [0.0]
    shared = Scheduler(lambda: clock[0])
    await asyncio.gather(*await overload(shared, clock), return_exceptions=True)
    assert sum(not shared.refusal("r", 0) for _ in range(5000)) == scheduler.MOST_PER_TURN
    clock[0] += 1.1
    assert not shared.refusal("r", 0), "Those that never came must be forgotten."


@pytest.mark.parametrize("plain", [True, False])
async def test_a_worker_whose_queue_stands_refuses_a_call_unread_and_a_wrong_key_first(
    front, monkeypatch, plain
):
    async def status(key, body):
        headers = {"Authorization": f"Bearer {key}"}
        async with front.http.post(
            "/r/r/v1/chat/completions", data=body, headers=headers, chunked=None if plain else True
        ) as answer:
            return answer.status, (await answer.json())["error"]["code"], answer.headers.get("Retry-After")

    with monkeypatch.context() as patch:
        patch.setattr(backlog.Backlog, "refusal_s", lambda *_: 7)
        for size in 1, 500_000:
            assert await status(front.token, b"x" * size) == (503, "worker_busy", "7")
        assert await status("wrong", b"x") == (401, "invalid_api_key", None)
    assert (await status(front.token, b"x"))[0] == 400


async def test_a_long_pipeline_of_refused_calls_is_answered_in_full(front):
    url = front.http._base_url
    reader, writer = await asyncio.open_connection(url.host, url.port)
    writer.write(b"POST /r/r/v1/messages HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx" * 1500)
    async with asyncio.timeout(20):
        for _ in range(1500):
            await reader.readuntil(b"HTTP/1.1 401")
    writer.close()


async def pass_turns(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def test_new_requests_are_parsed_one_a_turn_during_a_claim():
    shared = Scheduler()
    with shared.claim():
        requests = [asyncio.create_task(shared.for_request(retry=False)) for _ in range(50)]
        await pass_turns(10)
        assert 0 < sum(request.done() for request in requests) <= 10
        await asyncio.gather(*requests)


async def test_at_a_reopening_the_queue_and_the_held_replies_go_before_anything_new():
    shared, started, held = Scheduler(lambda: 0), [], asyncio.get_running_loop().create_future()
    shared.reopen([held], [partial(started.append, number) for number in range(200)])
    new = asyncio.gather(shared.for_reply(), shared.for_request(retry=True))
    await pass_turns(1)
    assert len(started) == scheduler.WOKEN_PER_TURN
    await pass_turns(200 // scheduler.WOKEN_PER_TURN + 10)
    assert started == [*range(200)] and not new.done()
    held.set_result(None)
    await pass_turns(10)
    assert new.done()


async def test_with_no_held_reply_to_write_the_queue_starts_in_long_turns():
    shared, started = Scheduler(lambda: 0), []
    shared.reopen([], [partial(started.append, number) for number in range(200)])
    await pass_turns(1)
    assert len(started) == scheduler.MOST_PER_TURN
    await pass_turns(30)
    assert started == [*range(200)]


async def test_new_work_goes_on_while_held_replies_wait_for_the_network():
    shared, paced = Scheduler(lambda: 0), False
    shared.reopen([asyncio.get_running_loop().create_future()], [], lambda: paced)
    new = asyncio.gather(shared.for_reply(), shared.for_request(retry=False))
    await pass_turns(10)
    assert not new.done()
    paced = True
    await asyncio.wait_for(new, 10)


@pytest.mark.parametrize("called_off", [True, False])
async def test_a_hush_keeps_all_but_the_queue_back_until_it_is_called_off_or_runs_out(called_off):
    moment, done = 1.0, []
    shared = Scheduler(lambda: moment)
    shared.when_free(partial(done.append, "at once"))
    shared.hush(0.2)
    shared.when_free(partial(done.append, "chore"))
    shared.reopen([], [partial(done.append, "queued")])
    new = asyncio.gather(shared.for_reply(), shared.for_request(retry=False))
    await pass_turns(10)
    assert done == ["at once", "queued"] and not new.done()
    if called_off:
        shared.hush(0)
    else:
        moment += 0.2
    await asyncio.wait_for(new, 10)
    assert done[2:] == ["chore"]


@pytest.mark.parametrize(("every_s", "waits_s"), [(0.01, scheduler.REOPENING_S), (0.2, scheduler.LULL_S)])
async def test_a_slow_reopening_keeps_new_requests_waiting_for_a_limited_time(every_s, waits_s):
    moment, held = 0.0, [asyncio.get_running_loop().create_future() for _ in range(500)]
    shared = Scheduler(lambda: moment)
    shared.reopen(held, [])
    request = asyncio.create_task(shared.for_request(retry=False))
    while moment + every_s < waits_s:
        moment += every_s
        held.pop().set_result(None)
        await pass_turns(3)
    await asyncio.sleep(scheduler.LULL_S / 2)
    assert not request.done()
    moment = waits_s + 0.001
    await asyncio.wait_for(request, 10)


async def test_earlier_waits_shorten_the_wait_for_a_named_parent(front, monkeypatch):
    """Each has a limit of its own, and the two together would pass 30 s."""

    reached = asyncio.get_running_loop().time() - timing.INTAKE + 0.05
    monkeypatch.setattr(Arrival, "reached", reached)
    front.worker.ancestry = lambda *_: asyncio.Event().wait()
    body = {"model": "m", "input": "Go on.", "previous_response_id": "resp_1"}
    headers = {"Authorization": f"Bearer {front.token}"}
    async with (
        asyncio.timeout(10),
        front.http.post("/r/r/v1/responses", json=body, headers=headers) as answer,
    ):
        assert (answer.status, (await answer.json())["error"]["code"]) == (503, "not_admitted")


async def test_a_costly_rollout_rests_as_long_again_and_then_waits_behind_a_reopening():
    moment, parsed = 0, []
    shared = Scheduler(lambda: moment, lambda: moment)

    async def parse(rollout):
        async with shared.parsing(rollout):
            parsed.append(rollout)

    async with shared.parsing("costly"):
        moment += 2 * limits.COSTLY_S
    resting = asyncio.create_task(parse("costly"))
    await asyncio.sleep(0)
    await parse("other")
    shared.reopen([held := asyncio.get_running_loop().create_future()], [])
    moment *= 2
    while not shared._retries and not resting.done():
        await asyncio.sleep(0.001)
    assert parsed == ["other"]
    held.set_result(None)
    await resting
    assert parsed == ["other", "costly"]


async def refusals_of_a_fleet(agents, request_s, reply_s=0):
    """How long each took. An agent calls again as soon as it is answered."""
    clock, refused_after_s = [0.0], []
    shared = Scheduler(lambda: clock[0])

    async def rest(seconds):
        until = clock[0] + seconds
        while clock[0] < min(until, 90):
            await asyncio.sleep(0)

    async def agent(rollout):
        retry = False
        while clock[0] < 90:
            asked = clock[0]
            if not (after_s := (shared.refusal(rollout, retry) or [0])[0]):
                try:
                    await shared.for_request(rollout, retry=retry)
                    clock[0] += request_s
                except ApiError as error:
                    after_s = error.retry_after_s or 1
            if retry := bool(after_s):
                refused_after_s.append(clock[0] - asked)
                await rest(after_s)
            elif reply_s:
                await rest(3)
                await shared.for_reply()
                clock[0] += reply_s

    async def time_passes():
        while clock[0] < 90:
            clock[0] += 0.001
            await asyncio.sleep(0)

    await asyncio.gather(time_passes(), *(agent(str(number)) for number in range(agents)))
    return refused_after_s


async def test_a_fleet_that_is_too_large_for_its_worker_is_refused_at_once():
    assert max(await refusals_of_a_fleet(300, 0.1)) < 2


@pytest.mark.parametrize("costs_s", [(0.1, 0), (0.05, 0.05)])
async def test_a_fleet_that_only_just_fits_its_worker_is_never_refused(costs_s):
    assert not await refusals_of_a_fleet(160, *costs_s)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No reply has yet shown what it will cost.")
async def test_a_fleet_whose_replies_are_half_of_its_work_is_refused_at_once():
    assert max(await refusals_of_a_fleet(300, 0.05, 0.05)) < 2


async def test_a_burst_that_is_a_little_too_large_is_refused_before_its_time_is_up():
    tries = await Fleet(0.02, 0).play(*[(1, 2)] * 1250)
    assert 0 < max(each.ended - each.sent for each in tries if not each.served) < 15


@pytest.mark.parametrize("agents", [300, 1000])
async def test_the_overload_of_a_fleet_that_is_too_large_ends_with_it(agents):
    """The worker serves ten calls a second, and so about 30 agents with no queue."""
    staying = [(number / 7, 130) for number in range(20)]
    tries = await Fleet(0.05, 0.05).play(*staying, *[(10, 100)] * agents)
    assert sum(each.served and 10 < each.ended < 100 for each in tries) > 0.9 * 10 * 90
    after = [each for each in tries if each.sent > 110]
    assert after and all(each.served and each.ended - each.sent < 1.5 for each in after)


async def test_a_fleet_that_fits_again_is_no_longer_refused():
    """Its queue is longer than one that refuses may be."""
    tries = await Fleet(0.05, 0.05).play(*[(0, 150)] * 150, *[(10, 60)] * 500)
    assert all(each.served for each in tries if each.sent > 90)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only refusals could keep its queue short.")
async def test_the_queue_of_a_fleet_that_only_just_fits_ends_with_it():
    staying = [(number / 7, 130) for number in range(20)]
    tries = await Fleet(0.05, 0.05).play(*staying, *[(10, 100)] * 140)
    assert all(each.ended - each.sent < 1.5 for each in tries if each.sent > 110)


async def test_agents_that_retry_at_once_leave_a_worker_over_half_of_its_calls():
    """It can serve ten a second, and a refusal costs a tenth of what a call does."""
    staying = [(number / 7, 130) for number in range(20)]
    tries = await Fleet(0.05, 0.05, 0.01, patience_s=0.5).play(*staying, *[(10, 100)] * 400)
    assert sum(each.served and 10 < each.ended < 100 for each in tries) > 0.5 * 10 * 90
    assert all(each.served for each in tries if each.sent > 110)


@pytest.mark.parametrize("size", [1, 500_000])
@pytest.mark.parametrize("chunked", [False, True], ids=["plain", "through aiohttp"])
async def test_a_late_refusal_keeps_its_place_on_its_connection(front, monkeypatch, size, chunked):
    refusals = iter([scheduler.Refusal(7, 0.05), scheduler.Refusal(8, 0), scheduler.Refusal(9, 0.05)])
    monkeypatch.setattr(Scheduler, "refusal", lambda *_: next(refusals))
    url, body = front.http._base_url, b"x" * size
    head = f"POST /r/r/v1/messages HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {front.token}\r\n".encode()
    if chunked:
        request = head + b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (size, body)
    else:
        request = head + b"Content-Length: %d\r\n\r\n%b" % (size, body)
    reader, writer = await asyncio.open_connection(url.host, url.port)
    began = time.monotonic()
    writer.write(3 * request)
    async with asyncio.timeout(60):
        for after_s in b"789":
            await reader.readuntil(b"Retry-After: ")
            assert await reader.readexactly(1) == bytes([after_s])
    assert time.monotonic() - began > 0.09, "It was not kept waiting."
    writer.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A shorter wait would spend an SDK's retries.")
async def test_agents_that_were_turned_back_are_at_work_10_s_after_the_overload():
    staying = [(number / 7, 130) for number in range(20)]
    tries = await Fleet(0.05, 0.05).play(*staying, *[(10, 100)] * 1000)
    assert not any(each.retries for each in tries if each.sent > 110)

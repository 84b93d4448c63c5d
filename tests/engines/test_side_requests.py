"""What a worker asks a server between a reply's pieces may fail, and the reply keeps its tokens."""

import asyncio
import itertools
from collections import Counter

import pytest
from aiohttp import web

from tests.engines.hard_reciters import Splitting
from tests.engines.reciter import PROSE, STOPS, TOOLS, WORK, ask, either_engine, no_back_off, seen  # noqa: F401
from tests.engines.saves import Saves
from tests.engines.support import asking
from tests.engines.timed_stub import hello, stub
from tests.support.steady_clock import steadily


class Faulty(Splitting):
    def __init__(self, name, text, failing=(), status=502):
        """The requests with the `failing` numbers get that status, or with none are hung up on."""
        super().__init__(name, text)
        numbers = itertools.count()

        async def fault(request):
            if next(numbers) not in failing:
                return None
            if not status:
                request.transport.abort()
            return web.Response(status=status or 500)

        self.fault = fault


@either_engine
@pytest.mark.parametrize("status, in_a_row", [(502, 1), (502, 3), (504, 1), (429, 2), (None, 3)])
@pytest.mark.parametrize("route, text, fields", [("chat", WORK, {"tools": TOOLS}), ("ids", PROSE, STOPS)])
async def test_a_passing_fault_at_any_request_changes_nothing(name, status, in_a_row, route, text, fields):
    async def aborted(engine):
        engine.aborts = [6]
        async with asking(engine.serve()) as upstreams:
            return seen(await ask(upstreams, route, fields))

    whole = await aborted(sound := Faulty(name, text))
    assert sound.paths.total() > 3
    for at, path in list(enumerate(sound.order))[1:]:
        if status != 504 or not path.endswith(
            ("completions", "generate")
        ):  # That ends a generation for good.
            assert await aborted(Faulty(name, text, range(at, at + in_a_row), status)) == whole, (at, path)


@pytest.mark.parametrize("fields", [{}, {"tools": TOOLS}])
async def test_the_old_adapter_may_be_unloaded_before_any_request(fields):
    async def unloading_before(number):
        engine, loaded, numbers = Splitting("vllm", WORK), ["lora-1"], itertools.count()

        async def fault(request):
            if next(numbers) == number:
                loaded[0] = "lora-2"
            asked = (await request.json()).get("model") if request.method == "POST" else None
            return None if asked in (None, *loaded) else web.Response(status=404)

        engine.aborts, engine.fault = [6], fault
        async with asking(engine.serve()) as upstreams:
            upstreams.served_as = lambda: loaded[0]
            return seen(await ask(upstreams, "chat", fields)), engine.paths.total()

    whole, requests = await unloading_before(None)
    for number in range(1, requests):
        assert (await unloading_before(number))[0] == whole, number


@steadily
async def test_saving_stops_at_a_server_only_after_several_losses_in_a_row_and_that_is_counted():
    refusing, counted = True, Counter()

    async def refuse_the_rest(request, handler):
        lost = refusing and request.path == "/v1/completions"
        return web.Response(status=400) if lost else await handler(request)

    async with asking(stub("vllm", refuse_the_rest), save_every_s=0.1) as upstreams:
        upstreams.tally.count_saving = lambda outcome: counted.update([outcome])

        async def until_counted(outcome):
            counted.clear()
            call = asyncio.create_task((saves := Saves()).during(hello(upstreams, 10)))
            while not (counted[outcome] or call.done()):
                await asyncio.sleep(0.01)
            saves.lose()
            await call
            return bool(counted[outcome]), counted["interrupted"]

        assert await until_counted("unsupported") == (True, 1)
        refusing = False
        assert await until_counted("saved") == (True, 1)
        refusing = True
        assert [await until_counted("unsupported") for _ in range(3)] == [(True, 1), (True, 1), (True, 0)]


async def first_outcome(server):
    async with asking(server, save_every_s=0.1) as upstreams:
        upstreams.tally.count_saving = (counted := []).append
        call = asyncio.create_task((saves := Saves()).during(hello(upstreams, 20)))
        while not (counted or call.done()):
            await asyncio.sleep(0.01)
        saves.lose()
        await call
    return counted[:1]


async def test_a_request_has_its_name_in_the_header_that_a_gateway_would_fill():
    names = []

    async def note(request, handler):
        if request.path.endswith("completions") and (name := (await request.json()).get("request_id")):
            names.append((name, request.headers.get("X-Request-Id")))
        return await handler(request)

    assert await first_outcome(stub("vllm", note)) == ["interrupted"]
    assert names and all(name == header for name, header in names)


@steadily
async def test_a_reply_that_outlasts_its_aborts_is_counted_as_unsaved():
    async def ignore(request, handler):
        return web.Response() if "abort" in request.path else await handler(request)

    assert await first_outcome(stub("vllm", ignore)) == ["no_abort"]


@either_engine
@steadily
async def test_a_server_that_is_only_slow_to_abort_is_not_said_to_take_no_aborts(name):
    askings = itertools.count(1)

    async def be_slow(request, handler):
        return web.Response() if "abort" in request.path and next(askings) < 12 else await handler(request)

    assert await first_outcome(stub(name, be_slow)) == ["interrupted"]


@either_engine
@steadily
async def test_an_abort_that_fails_once_is_asked_for_again(name):
    failures = iter([502, 502])

    async def fail(request, handler):
        status = "abort" in request.path and next(failures, None)
        return web.Response(status=status) if status else await handler(request)

    assert await first_outcome(stub(name, fail)) == ["interrupted"]


@steadily
async def test_a_reply_is_saved_by_breaks_if_its_gateway_holds_streams_back(monkeypatch):
    monkeypatch.setattr("rollbook.engines.resume.saving._SILENT_S", 0)

    async def unstreamed(request, handler):
        request._read_bytes = (await request.read()).replace(b'"stream":true', b'"stream":false')
        return await handler(request)

    async with asking(stub("vllm", unstreamed), save_every_s=0.3) as upstreams:
        assert await Saves(lost_after=3).during(hello(upstreams, 15)) is None


@pytest.mark.parametrize("soon, restarts", [(True, 0), (False, 1)])
@pytest.mark.parametrize("how", ["503", "retracted"])
@steadily
async def test_a_late_try_that_may_hide_its_tokens_is_among_the_restarts(how, soon, restarts, monkeypatch):
    monkeypatch.setattr("rollbook.engines.upstream._MAY_HAVE_BEGUN_S", 600 * soon)
    engine = Faulty("sglang", PROSE, [0] * (how == "503"), 503)
    engine.aborts = [0] * (how == "retracted")
    async with asking(engine.serve(), routed_experts=True) as upstreams:
        assert (await ask(upstreams, "ids", {})).restarts == restarts

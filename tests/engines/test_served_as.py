"""An adapter that is replaced while a call is under way."""

import pytest
from aiohttp import web

from rollbook.core.models import Overrides
from rollbook.core.worker.drawing import Drawing
from rollbook.engines.drawing import drawing_for
from rollbook.engines.upstream import Rejected
from rollbook.wire.parsing.jsontext import loads
from tests.engines.reciter import PROSE, Reciter, ask, either_engine
from tests.engines.support import asking


@either_engine
@pytest.mark.parametrize("route", ["chat", "ids"])
async def test_an_aborted_reply_goes_on_under_the_new_name(name, route):
    engine = Reciter(name, PROSE)
    engine.aborts = [3]
    async with asking(engine.serve()) as upstreams:
        upstreams.served_as = lambda: f"lora-{engine.version}"
        with drawing_for(Drawing()):
            made = await ask(upstreams, route, {})
    first, *later = (each["model"] for each in engine.requests)
    assert (first, set(later)) == ("lora-0", {"lora-1"})
    assert (made.token_ids, made.restarts, loads(made.added)["model"]) == (engine.tokens, 0, "lora-1")


@pytest.mark.parametrize("own", [None, "lora-0"])
async def test_a_call_that_an_unloaded_adapter_refuses_tries_the_next_unless_it_has_its_own(own):
    engine = Reciter("vllm", PROSE)

    async def unloading(request):
        engine.version = 1
        if (body := await request.json())["model"] != "lora-1":
            return web.json_response({"error": {"message": "No such model."}}, status=404)
        return engine.answer(body, chat=False)

    engine.routes["/v1/completions"] = unloading
    async with asking(engine.serve()) as upstreams:
        upstreams.served_as = lambda: f"lora-{engine.version}"
        with drawing_for(drawing := Drawing(overrides=Overrides(own))):
            if own:
                with pytest.raises(Rejected):
                    await ask(upstreams, "ids", {})
            else:
                assert loads((await ask(upstreams, "ids", {})).added)["model"] == "lora-1"
    assert drawing.draws == (not own)


async def test_a_reply_that_was_lost_under_the_old_name_counts_as_a_restart():
    engine, statuses = Reciter("vllm", PROSE), [404, 500]

    async def failing_then_unloading(request):
        if not statuses:
            return engine.answer(await request.json(), chat=False)
        engine.version = int(statuses == [404])
        return web.json_response({"error": {"message": "No."}}, status=statuses.pop())

    engine.routes["/v1/completions"] = failing_then_unloading
    async with asking(engine.serve()) as upstreams:
        upstreams.served_as = lambda: f"lora-{engine.version}"
        with drawing_for(Drawing()):
            assert (await ask(upstreams, "ids", {})).restarts == 1

"""What the servers call their weights, and what a worker makes of a server that differs."""

import asyncio
import itertools
import secrets

import pytest
from aiohttp import web

from rollbook.config import Engine
from rollbook.core.errors import ApiError, Elsewhere
from rollbook.core.models import Role
from rollbook.core.worker.engines import Case, Health, Judge, Sighting
from rollbook.engines.servers import pool
from rollbook.engines.servers.engine_http import Answer
from rollbook.engines.upstream import Upstreams
from rollbook.protocol.waiting import now
from tests.engines.reciter import PROSE, Reciter, ask, either_engine
from tests.engines.saves import Saves
from tests.engines.streaming import Streaming
from tests.engines.support import BODY, asking, publish, running_engine, running_scene
from tests.sim.lookouts import Cluster, in_virtual_time
from tests.support.steady_clock import steadily
from tests.support.waiting import until


@either_engine
@pytest.mark.parametrize("learns_from", ["a reply", "another server", "the watcher"])
async def test_a_server_that_has_lost_its_version_does_not_get_the_trainers(name, learns_from):
    with running_engine(name) as engine:
        other = "http://127.0.0.1:1/v1"
        async with Upstreams([engine.url, other], Engine(), lambda: "120") as upstreams:
            upstreams.pool.obey([Health(other, "hung")])
            assert (await upstreams.generate("r", BODY)).weight_version == "120"
            if learns_from == "a reply":
                engine.label("step-120")
                await upstreams.generate("r", BODY)
                engine.label("default")
                upstreams._weight_version = lambda: "121"  # It died while it loaded those.
            elif learns_from == "the watcher":
                upstreams.pool.obey([Health(other, "hung"), Health(engine.url, lost_version=True)])
            else:
                upstreams.pool.obey([Health(other, "hung", version="step-120")])
            assert (await upstreams.generate("r", BODY)).spans == ()


async def test_nor_does_any_part_of_its_stream():
    engine = Streaming("vllm", PROSE)
    async with asking(engine.serve(), save_every_s=1e-4) as upstreams:
        upstreams._weight_version, upstreams.pool.versions.are_given, engine.aborts = lambda: "120", True, [1]
        made = await Saves().during(ask(upstreams, "ids", {}))
    assert not [span for span in made.spans if span.end > 1 and (span.version or span.since)]


async def test_a_stream_gets_the_trainers_version_if_only_earlier_servers_could_name_one():
    async def lacking(_):
        return web.Response(status=404)

    engine = Streaming("vllm", PROSE)
    engine.routes |= {"/weight_info": lacking, "/model_info": lacking}
    async with asking(engine.serve(), save_every_s=1e-4) as upstreams:
        upstreams._weight_version, upstreams.were_labelled, engine.aborts = lambda: "120", lambda: True, [1]
        made = await Saves().during(ask(upstreams, "ids", {}))
    assert [span for span in made.spans if span.end > 1 and "120" in (span.version, span.since)]


async def test_a_stream_keeps_it_though_a_server_with_no_such_route_stops_answering(monkeypatch):
    async def lacking_and_then_silent(_, path):
        if path == b"/weight_info" and next(questions):
            raise TimeoutError
        return Answer(404, {}, b"")

    engine, questions = Streaming("vllm", PROSE), itertools.count()
    monkeypatch.setattr("rollbook.engines.servers.probe.VERSION_S", 60)
    monkeypatch.setattr(pool.EngineProbe, "_get", lacking_and_then_silent)
    async with asking(engine.serve(), save_every_s=1e-4) as upstreams:
        upstreams._weight_version, engine.aborts = lambda: "120", [1]
        made = await Saves().during(ask(upstreams, "ids", {}))
    assert {span.version for span in made.spans} == {"120"}


async def test_but_not_from_an_sglang_whose_route_is_hidden():
    async def lacking(_):
        return web.Response(status=404)

    engine = Streaming("sglang", PROSE)
    engine.routes |= {"/weight_info": lacking, "/model_info": lacking}
    async with asking(engine.serve(), save_every_s=1e-4) as upstreams:
        upstreams._weight_version, upstreams.were_labelled, engine.aborts = lambda: "120", lambda: True, [1]
        made = await Saves().during(ask(upstreams, "ids", {}))
    assert not [span for span in made.spans if "120" in (span.version, span.since)]


@pytest.mark.parametrize(
    ("name", "has_route", "version"),
    [
        ("vllm", False, "120"),
        ("vllm", True, None),
        ("sglang", True, None),
        ("sglang", False, None),
    ],
)
async def test_so_does_a_whole_reply(name, has_route, version, monkeypatch):
    async def lacking(*_):
        return Answer(404, {}, b"")

    monkeypatch.setattr("rollbook.engines.servers.probe.VERSION_S", 60)
    if not has_route:
        monkeypatch.setattr(pool.EngineProbe, "_get", lacking)
    with running_engine(name) as engine:
        async with Upstreams([engine.url], Engine(), lambda: "120") as upstreams:
            upstreams.were_labelled = lambda: True
            assert (await upstreams.generate("r", BODY)).weight_version == version


async def test_one_failed_question_does_not_settle_whether_a_server_names_versions(monkeypatch):
    async def lacking(*_):
        return Answer(status, {}, b"")

    monkeypatch.setattr("rollbook.engines.servers.probe.VERSION_S", 60)
    monkeypatch.setattr(pool.EngineProbe, "_get", lacking)
    with running_engine("vllm") as engine:
        async with Upstreams([engine.url], Engine(), lambda: "120") as upstreams:
            upstreams.were_labelled, status = lambda: True, 502
            assert (await upstreams.generate("r", BODY)).weight_version is None
            status = 404
            assert (await upstreams.generate("r", BODY)).weight_version == "120"


@in_virtual_time
async def test_a_server_that_has_lost_its_version_is_unwell_until_it_gets_one():
    cluster = Cluster()
    first, second = cluster.servers
    first.version, second.unlabelled = "1", True
    assert await cluster.after(5) == ["ok", "ok"]
    second.version, second.unlabelled = "1", False
    assert await cluster.after(20) == ["ok", "ok"]
    second.version, second.unlabelled = None, True
    assert await cluster.after(4) == ["ok", "failing"]
    second.version, second.unlabelled = "1", False
    assert await cluster.after(4) == ["ok", "ok"]


@in_virtual_time
async def test_a_server_that_was_still_loading_is_checked_once_it_answers():
    cluster = Cluster()
    cluster.servers[1].flawed = "is SGLang's Rust server."
    assert await cluster.after(5, "well", "refusing") == ["ok", "unreachable"]
    assert await cluster.after(5, "well", "well") == ["ok", "failing"]
    assert [each.barred for each in cluster.lookouts["w1"].health] == [False, True]
    cluster.servers[1].flawed = ""
    assert await cluster.after(5) == ["ok", "ok"]


@either_engine
async def test_a_version_that_the_trainer_did_not_announce_is_known_before_a_rollout_starts(name):
    with running_engine(name) as engine:
        async with Upstreams([engine.url]) as upstreams:
            engine.label("1")
            await upstreams.generate("r", BODY)
            engine.label("2")
            async with asyncio.timeout(30):
                while upstreams.pool.versions.in_use != ["2"]:  # A busy machine may not answer in time.
                    await upstreams.learn_versions(secrets.token_hex())
                    await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    "owner, name, sent",
    [
        ("sglang", "lora", "m:lora"),
        ("sglang", "m:lora", "m:lora"),
        ("sglang", "m", "m"),
        ("sglang", "own", "own"),
        ("vllm", "lora", "lora"),
    ],
)
async def test_an_adapter_is_asked_for_under_the_name_that_applies_it(owner, name, sent):
    async def models(_):
        listed_models = {"id": "m", "max_model_len": 99}, {"id": "lora", "parent": "m"}
        return web.json_response(
            {"data": [listed_model | {"owned_by": owner} for listed_model in listed_models]}
        )

    async def options(_):
        return web.json_response({"served_model_name": "own"})

    engine = Reciter(owner, PROSE)
    engine.routes = {"/v1/models": models, "/server_info": options}
    async with asking(engine.serve(), model=name) as upstreams:
        await ask(upstreams, "chat", {})
        assert engine.requests.pop()["model"] == sent
    async with asking(engine.serve()) as upstreams:
        upstreams.served_as, upstreams._weight_version = lambda: name, lambda: "121"
        assert ((await ask(upstreams, "chat", {})).weight_version, engine.requests[0]["model"]) == (
            "121",
            sent,
        )
        if owner == "sglang":
            upstreams.served_as = lambda: "unloaded"
            with pytest.raises(ApiError, match="base model"):
                await ask(upstreams, "chat", {})


@pytest.mark.parametrize("silent", [True, False], ids=["dropped", "refused"])
async def test_a_worker_that_alone_cannot_reach_the_servers_sends_its_agents_elsewhere(silent, monkeypatch):
    monkeypatch.setattr(pool, "CUT_OFF_S", 0.05)
    monkeypatch.setattr("rollbook.engines.servers.probe.PING_S", 0.05)
    writers = []
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/v1"
    if silent:
        monkeypatch.setattr(pool.Server, "accepts", lambda _: asyncio.sleep(0, False))
    else:
        server.close()
    async with Upstreams([url]) as upstreams, asyncio.timeout(30):
        call = asyncio.create_task(upstreams.generate("r", BODY))
        while not call.done():
            upstreams.pool.obey([Health(url, "ok")])
            await asyncio.sleep(0.01)
    for each in server, *writers:
        each.close()
    assert isinstance(error := call.exception(), Elsewhere) and error.code == "worker_cut_off"


async def test_pings_that_wait_in_a_gateways_queue_end_no_call(monkeypatch):
    monkeypatch.setattr(pool, "CUT_OFF_S", 0)
    monkeypatch.setattr("rollbook.engines.servers.probe.PING_S", 0.05)
    writers = []
    server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/v1"
    async with Upstreams([url]) as upstreams, asyncio.timeout(30):
        call = asyncio.create_task(upstreams.generate("r", BODY))
        while len(writers) < 12 and not call.done():
            upstreams.pool.obey([Health(url, "ok")])
            await asyncio.sleep(0.01)
        assert call.cancel()
        await asyncio.wait([call])
    for each in server, *writers:
        each.close()


def test_a_new_watcher_learns_from_any_worker_that_versions_were_named():
    judge, case = Judge(60), Case("s", version=None, unlabelled=True)
    judge.note(case, Sighting("s", 0, 0, 0, given=True), 1)
    assert judge.verdicts([case], 1)[0].lost_version


@pytest.mark.parametrize("pin", ["lora", "m:lora"])
async def test_a_pinned_adapter_that_is_being_reloaded_is_waited_for(pin):
    engine = Reciter("sglang", PROSE)

    async def about(_):
        loaded = [{"id": "lora", "parent": "m"}] * (engine.paths["/v1/models"] > 1)
        return web.json_response({"data": [{"id": "m", "owned_by": "sglang"}, *loaded], "enable_lora": True})

    engine.routes = {"/v1/models": about, "/server_info": about}
    async with asking(engine.serve(), model=pin) as upstreams:
        upstreams.role = Role("lora", True, True)
        await ask(upstreams, "chat", {})
    assert [each["model"] for each in engine.requests] == ["m:lora"]


@pytest.mark.parametrize("pin", [None, "policy"], ids=["bare", "with aliases"])
@pytest.mark.parametrize("reloading", [False, True])
async def test_a_tables_name_is_waited_for_only_while_the_server_is_paused(pin, reloading):
    engine, loaded = Reciter("sglang", PROSE), []

    async def about(_):
        return web.json_response({"data": [{"id": "m", "owned_by": "sglang"}, *loaded], "enable_lora": True})

    async def ready(_):
        """After a failed check it stays unready until a good one, and a check passes in a pause too."""
        loaded.extend([{"id": "policy", "parent": "m"}] * (reloading and engine.paths["/ready"] > 2))
        sound = engine.paths["/health_generate"] and (loaded or not reloading)
        return web.Response(status=200 if sound else 503)

    engine.routes = {"/v1/models": about, "/server_info": about, "/ready": ready, "/health_generate": about}
    async with asking(engine.serve(), model=pin, update_patience_s=3) as upstreams:
        upstreams.role, upstreams.goes_by_table = Role("policy", True, True), True
        await ask(upstreams, "chat", {"model": "policy"})
        loaded.append({"id": "policy", "parent": "m"})
        await ask(upstreams, "chat", {"model": "policy"})
    assert [each["model"] for each in engine.requests] == ["m:policy" if reloading else "policy", "m:policy"]


async def test_the_servers_first_version_is_known_before_a_rollout_starts(monkeypatch):
    monkeypatch.setattr("rollbook.engines.servers.probe.VERSION_S", 60)
    with running_engine("vllm") as engine:
        async with Upstreams([engine.url]) as upstreams:
            await upstreams.generate("r", BODY)
            engine.label("1")
            await upstreams.learn_versions("new")
            assert upstreams.pool.versions.in_use == ["1"]


def test_first_weights_get_no_version_after_every_server_and_worker_has_restarted(tmp_path):
    def label():
        agent = scene.agent()
        call = agent.delivered().id
        return agent.rows()[call]["weight_version"]

    def is_recorded():
        files = [each for each in scene.cluster.dir.glob("control.db*") if each.is_file()]
        return any(b"labelled\x91" in each.read_bytes() for each in files)  # A list of one, in MessagePack.

    with running_scene(tmp_path, "sglang") as scene:
        publish(scene, "120")
        scene.upstream.label("120")
        assert label() == "120"
        until(is_recorded, "the control store to hear that the server names versions")
        (checkpoint := scene.checkpoint()).take()
        scene.cluster.stop()
        scene.upstream.label("default")
        scene.cluster.start()
        assert label() is None
        checkpoint.restore().ok()
        assert label() is None


@pytest.mark.parametrize("loads_one", [False, True])
@steadily
async def test_a_table_with_no_adapter_waits_out_a_pause_that_outlasts_the_deadline_for_a_server(loads_one):
    engine, loaded, ends_at = Reciter("sglang", PROSE), [], 0

    async def about(_):
        return web.json_response({"data": [{"id": "m", "owned_by": "sglang"}, *loaded], "enable_lora": True})

    async def ready(_):
        if now() < ends_at:
            return web.Response(status=503)
        loaded.extend([{"id": "policy", "parent": "m"}] * bool(loads_one and ends_at))
        return web.Response()

    engine.routes = {"/v1/models": about, "/server_info": about, "/ready": ready, "/health_generate": about}
    async with asking(engine.serve()) as upstreams:
        upstreams.role, upstreams.goes_by_table = Role("policy", True, True), True
        await ask(upstreams, "chat", {"model": "policy"})
        ends_at = now() + 2
        with pool.reaching_by(now() + 1):
            assert (await ask(upstreams, "chat", {"model": "policy"})).token_ids
    assert [each["model"] for each in engine.requests] == ["policy", "m:policy" if loads_one else "policy"]

"""A long reply goes on from its saved tokens, and ends as if nothing had happened."""

import asyncio
import itertools
import math

import pytest
from aiohttp import web

from rollbook.config import Engine
from rollbook.doctor.engine import tokens
from rollbook.engines.upstream import Upstreams
from rollbook.stub import generate
from rollbook.stub.ranks import Capacity, Ranks
from rollbook.stub.streams import Stream
from tests.archives.support import client, listing, loaded, moved, save
from tests.cluster.http_roll import Roll
from tests.engines.reciter import KEPT, PROSE, STOPS, TOOLS, WORK, Reciter, ask, seen
from tests.engines.saves import Saves
from tests.engines.support import ENGINES, asking, cut, labels, publish, running_scene
from tests.engines.timed_stub import HELLO, hello, stub
from tests.support.cluster import running_cluster
from tests.support.scene import RETRY, Scene
from tests.support.steady_clock import steadily
from tests.support.waiting import until

either_engine = pytest.mark.parametrize("name", ENGINES)


@either_engine
@pytest.mark.parametrize(
    "route, text, fields",
    [
        *((route, PROSE, fields) for route in ("chat", "ids") for fields in ({"max_tokens": 9}, STOPS, KEPT)),
        ("chat", WORK, {"tools": TOOLS}),
    ],
)
async def test_a_call_that_is_lost_after_any_tokens_changes_nothing(name, route, text, fields, monkeypatch):
    monkeypatch.setattr("rollbook.engines.resume.saving.Saver.prepare_break", lambda _: None)
    monkeypatch.setattr("rollbook.engines.resume.saving.now", itertools.count().__next__)
    monkeypatch.setattr(
        "rollbook.engines.upstream._BACK_OFF_S", 0.03
    )  # So that it is lost before it goes on.
    engine, lost = Reciter(name, text), 0
    async with asking(engine.serve(), routed_experts=True, save_every_s=1) as upstreams:
        whole = await ask(upstreams, route, fields)
        places = range(1, len(whole.token_ids))
        for aborts in (*([at] for at in places), list(places)):
            engine.aborts, saves = list(aborts), Saves(lost_after=1)
            while not (made := await saves.during(ask(upstreams, route, fields))):
                saves, lost = Saves(saves.chunks, lost_after=1), lost + 1
            assert (seen(made), saves.drawing.inherits) == (seen(whole), False), aborts
    assert lost >= len(places) / 2


@either_engine
@steadily
async def test_only_a_long_reply_is_saved(name):
    async with asking(stub(name), save_every_s=0.5) as upstreams:
        short = await (unsaved := Saves()).during(hello(upstreams, 0.05))
        long = await (saved := Saves()).during(hello(upstreams, 1.4))
    assert (long.token_ids, long.restarts) == (short.token_ids, 0)
    assert saved.chunks and not unsaved.chunks


@either_engine
@pytest.mark.parametrize(
    "fields", [{"response_format": {"type": "json_object"}}, {"presence_penalty": 1}, {"bad_words": ["x"]}]
)
@steadily
async def test_a_reply_that_might_have_to_start_again_is_left_alone(name, fields):
    async with asking(stub(name), save_every_s=0.1) as upstreams:
        made = await (saves := Saves()).during(hello(upstreams, 0.4, **fields))
    assert (made.restarts, saves.chunks, upstreams.outcomes) == (0, [], {"reply": 1})


@steadily
async def test_a_seeded_reply_is_left_alone_if_it_would_come_out_otherwise():
    async with asking(stub("vllm"), save_every_s=0.1) as upstreams:
        await (drawn := Saves()).during(hello(upstreams, 0.5, seed=7))
        await (greedy := Saves()).during(hello(upstreams, 0.5, seed=7, temperature=0))
    assert greedy.chunks and not drawn.chunks


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Neither engine takes up a grammar or a presence penalty part way",
)
@either_engine
@pytest.mark.parametrize("fields", [{"response_format": {"type": "json_object"}}, {"presence_penalty": 1}])
@steadily
async def test_every_long_reply_is_saved(name, fields):
    async with asking(stub(name), save_every_s=0.1) as upstreams:
        await (saves := Saves()).during(hello(upstreams, 0.4, **fields))
    assert saves.chunks


@steadily
async def test_a_long_reply_that_no_stream_could_save_costs_later_calls_nothing():
    paths = []

    async def note(request, handler):
        paths.append(request.path)
        return web.Response(status=404) if "render" in request.path else await handler(request)

    async with asking(stub("vllm", note), save_every_s=0.4) as upstreams:
        await Saves().during(hello(upstreams, 1, tools=TOOLS))
        paths.clear()
        await Saves().during(hello(upstreams, 0))
    assert not [path for path in paths if "render" in path]


async def refuse(request, handler):
    return web.Response(status=401) if "abort" in request.path else await handler(request)


async def test_the_doctor_says_if_sglang_wants_a_key_for_that():
    with stub("sglang", refuse) as url:
        assert "--admin-api-key" in (await tokens(f"{url}/v1", Engine(), None)).advice
        assert (await tokens(f"{url}/v1", Engine(save_every_s=0), None)).level == "ok"


@either_engine
@steadily
async def test_a_server_that_aborts_no_request_still_gives_its_reply(name, caplog):
    async with asking(stub(name, refuse), save_every_s=0.1) as upstreams:
        made = await (saves := Saves()).during(hello(upstreams, 1))
    assert (made.restarts, saves.chunks) == (0, []) and "--enable-scale-out" in caplog.text


@pytest.mark.parametrize("name, hidden", [("vllm", None), ("sglang", None), ("sglang", "/generate")])
@steadily
async def test_each_reply_of_a_full_server_is_saved_as_it_goes(name, hidden):
    """Only where it cannot be streamed does it lose its slot more than once."""

    async def gateway(request, handler):
        return web.Response(status=404) if request.path == hidden else await handler(request)

    ranks, all_saves = Ranks(Capacity(slots=1)), [Saves() for _ in range(3)]
    async with asking(stub(name, gateway, ranks), save_every_s=0.3) as upstreams:
        upstreams.tally.count_saving = (counted := []).append
        replies = await asyncio.gather(*(each.during(hello(upstreams, 2)) for each in all_saves))
    expected = generate(HELLO | {"stub": {"tokens": 100}}).token_ids
    assert [(made.token_ids, made.restarts) for made in replies] == [(expected, 0)] * 3
    assert min(len(each.chunks) for each in all_saves) >= 4
    assert counted.count("interrupted") >= 12 if hidden else counted.count("interrupted") == 3


@steadily
async def test_a_prompt_that_takes_longer_to_read_than_a_save_is_read_in_the_end():
    slow = Ranks(Capacity(prefill_per_s=len(generate(HELLO).prompt_token_ids) / 0.3))
    async with asking(stub("vllm", ranks=slow), save_every_s=0.1) as upstreams:
        made = await asyncio.wait_for(Saves().during(hello(upstreams, 0)), 30)
    assert not made.restarts and slow.each["0"].counts["requests"] > 1


@steadily
async def test_the_answer_to_a_break_is_no_sign_that_its_server_is_well():
    async with asking(stub("vllm"), save_every_s=0.1) as upstreams:
        await Saves(lost_after=1).during(hello(upstreams, 30))
        assert [member.replied for member in upstreams.pool.members.values()] == [-math.inf]


@steadily
async def test_a_reply_is_saved_on_time_while_others_queue():
    async def queue(request, handler):
        await asyncio.sleep(2.1 * (b"rollbook-saving" in await request.read()))
        return await handler(request)

    async with asking(stub("vllm", queue), save_every_s=0.1) as upstreams:
        await (saves := Saves()).during(hello(upstreams, 2.6))
    assert saves.chunks


@steadily
async def test_tokens_of_other_settings_are_not_gone_on_from():
    async with asking(stub("vllm"), save_every_s=0.1) as upstreams:
        await (first := Saves(lost_after=1)).during(hello(upstreams, 0.5))
        await (other := Saves(first.chunks)).during(hello(upstreams, 0.5, temperature=0.5))
    assert first.chunks and other.drawing.inherits


@steadily
async def test_a_call_goes_on_from_its_own_tokens_when_its_server_is_lost():
    prompts = []

    async def die_once(request, handler):
        if request.path.endswith("completions") and (body := await request.json()).get("request_id"):
            prompts.append(body.get("prompt"))
            if len(prompts) == 2:
                request.transport.abort()
        return await handler(request)

    with stub("vllm", die_once) as url:
        async with Upstreams([f"{url}/v1"], Engine(save_every_s=0.3)) as upstreams:
            made = await Saves().during(hello(upstreams, 0.5))
    assert prompts[1] and prompts[2] == prompts[1]
    assert (made.token_ids, made.restarts) == (generate(HELLO | {"stub": {"tokens": 100}}).token_ids, 0)


# On a cluster

SAVING = "--save-every=0.3"
LONG = {"latency_s": 3, "tokens": 300, "vary": True}
SAVE_TOKENS = 30


def saved_twice(agent, **options):
    """Sends a long call. Returns it, and its prompt with the tokens of at least two saves."""
    streamed = agent.upstream.streamed
    before, exchange = len(streamed), agent.send(**options)
    [so_far] = until(
        lambda: [each for each in [*streamed.values()][before:] if len(each.token_ids) >= 3 * SAVE_TOKENS],
        "three saves' worth",
    )
    return exchange, so_far.prompt_ids() + so_far.token_ids[:SAVE_TOKENS]


def row_of(agent, answer):
    agent.wait_for_fate(answer.id, "delivered")
    agent.ack(answer.id)
    [sample] = listing(agent.cluster, f"/v1/rollouts/{agent.rollout}/samples")[-1:]
    return sample


def goes_on(agent, begun, headers=None, **options):
    sample = row_of(agent, agent.ask(headers, **options))
    assert sample["spans"][-1]["restarts"] == 0
    return sample["token_ids"][: len(begun)] == begun


@pytest.fixture(scope="module", params=ENGINES)
def scene(request, tmp_path_factory):
    async def send(stream, so_far, versions, send=Stream.send):
        scene.upstream.streamed[stream] = so_far
        await send(stream, so_far, versions)

    with (
        running_scene(tmp_path_factory.mktemp("saving"), request.param, SAVING) as scene,
        pytest.MonkeyPatch.context() as patch,
    ):
        scene.upstream.streamed = {}
        patch.setattr(Stream, "send", send)
        yield scene


def test_one_request_goes_on_after_a_timeout_and_another_after_a_lost_worker(scene):
    agent, worker = scene.agent(stub=LONG), scene.cluster.next_worker()
    exchange, first = saved_twice(agent)
    exchange.close()
    agent.wait_for_fates("abandoned")
    _, second = saved_twice(agent, at=worker)
    scene.cluster.kill_worker(worker)
    assert second[: len(first)] == first and goes_on(agent, second, RETRY)
    assert not goes_on(agent, first)


def test_a_rewind_and_a_restore_go_on_from_the_checkpoints_tokens_under_their_versions(scene):
    agent, book = scene.agent(stub=LONG), client(scene)
    publish(scene, "1")
    exchange, begun = saved_twice(agent)
    checkpoint = scene.checkpoint().take()
    exchange.answer()
    publish(scene, "2")
    book.rewind({agent.rollout: 1}, to=checkpoint.name, old_keys="serve")
    answer = agent.ask()
    [row] = listing(scene.cluster, f"/v1/rollouts/{agent.rollout}/calls?include=tokens")
    assert (row["id"], labels([row])) == (answer.id, [("1", None), ("2", None)])
    checkpoint.restore().ok()
    assert goes_on(agent, begun)


def test_a_restored_rolls_tokens_claim_no_weights_that_it_lacks(scene):
    agent = scene.agent(stub=LONG | {"latency_s": 0})
    publish(scene, "5")
    agent.turn()
    agent.fields["stub"], roll = LONG, Roll(scene)
    publish(scene, "6")
    saved_twice(agent)
    for other in roll.cluster.get(f"{roll.path}/uncut").rows():
        if other["rollout"] != agent.rollout:
            scene.cluster.post(f"/v1/rollouts/{other['rollout']}/cancel").ok()
    cut(roll, agent)
    roll.restore().ok()
    assert labels([row_of(agent, agent.ask())]) == [("5", None), (None, "5"), ("5", None)]


def test_an_archive_carries_them_to_a_new_cluster(scene, tmp_path):
    agent = scene.agent(stub=LONG)
    _, begun = saved_twice(agent)
    save(checkpoint := scene.checkpoint().take(), archive := tmp_path / "archive").ok()
    with running_cluster(tmp_path / "new", hosts=1, upstreams=[scene.upstream.url]) as cluster:
        new = Scene(cluster, scene.upstream)
        loaded(new, checkpoint, archive).restore().ok()
        assert goes_on(moved(agent, new), begun)

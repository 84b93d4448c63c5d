"""Weight versions, weight updates and routed experts on a real cluster, in front of either engine."""

import pytest

from rollbook.stub import routed_experts
from tests.engines.support import (
    ENGINES,
    experts,
    publish,
    running_scene,
    samples,
    send_and_abort,
    start_generating,
)
from tests.support.waiting import until


@pytest.fixture(scope="module", params=ENGINES)
def shared(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    with running_scene(directory, request.param, "--routed-experts", routed_experts=True) as scene:
        yield scene


@pytest.fixture(scope="module", params=ENGINES)
def shared_named(request, tmp_path_factory):
    """Its engine is given versions, after which the trainer's no longer stand in."""
    with running_scene(
        tmp_path_factory.mktemp(request.param), request.param, "--routed-experts", routed_experts=True
    ) as scene:
        yield scene


def tidied(shared):
    yield shared
    shared.hang_up()
    shared.upstream.gpu.busy = shared.upstream.gpu.endless = False
    shared.upstream.resume()
    shared.leave_cluster_idle()


@pytest.fixture
def scene(shared):
    yield from tidied(shared)


@pytest.fixture
def named(shared_named):
    yield from tidied(shared_named)


TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]


def current(scene):
    return scene.cluster.get("/v1/weights").ok()["version"]


def version_of(agent, answer):
    call = answer.id
    shown, stored = agent.rows()[call], agent.rows("?include=tokens")[call]
    assert shown["weight_version"] == (stored["weight_versions"] or [{"version": None}])[0]["version"]
    return shown["weight_version"]


def test_every_worker_has_the_version_once_it_is_set(scene):
    agent = scene.agent()
    for step in range(3):
        assert publish(scene, step) == current(scene) == str(step)
        for worker in scene.cluster.workers:
            assert version_of(agent, agent.delivered(at=worker, seed=step)) == str(step)


def test_a_late_repeat_does_not_undo_a_newer_version(scene):
    publish(scene, "old", request_id="first")
    publish(scene, "new", request_id="second")
    assert publish(scene, "old", request_id="first") == current(scene) == "new"


@pytest.mark.parametrize("body", [{}, {"version": ""}, {"version": None}, {"version": "v" * 201}, {"v": "1"}])
def test_a_bad_version_changes_nothing(scene, body):
    publish(scene, "good")
    assert scene.cluster.post("/v1/weights", **body).error == (400, "invalid_request")
    assert current(scene) == "good"


def test_the_engines_own_version_wins(named):
    agent = named.agent()
    publish(named, "trainer's")
    named.upstream.label("engine's")
    answer = agent.delivered()
    assert version_of(agent, answer) == "engine's"
    assert b"engine's" not in answer.body


def test_a_carried_call_claims_no_version_and_a_queued_one_gets_the_new(scene):
    carried, queued = scene.agents(2)
    checkpoint = scene.checkpoint()
    publish(scene, "before")
    first = carried.generating()
    checkpoint.prepare().ok()
    second = queued.send()
    scene.cluster.wait_for_calls("queued", 1)
    publish(scene, "during")
    assert checkpoint.commit().ok()["weight_version"] == "during"
    carried.let_generate()
    assert (version_of(carried, first.answer()), version_of(queued, second.answer())) == (None, "during")
    carried.wait_for_fates("delivered")
    [[weights]] = [row["weight_versions"] for row in carried.rows("?include=tokens").values()]
    assert (weights["version"], weights["since"]) == (None, "before")
    assert [each["since"] for sample in samples(carried) for each in sample.weight_versions] == ["before"]


def test_a_call_claims_no_version_if_that_changed_and_changed_back(scene):
    agent = scene.agent()
    publish(scene, "policy")
    exchange = agent.generating()
    publish(scene, "reference")
    publish(scene, "policy")
    agent.let_generate()
    assert version_of(agent, exchange.answer()) is None


@pytest.fixture(params=ENGINES)
def own(request, tmp_path):
    """After a restore, `samples` would lack the unproven replies of later tests' agents."""
    with running_scene(tmp_path, request.param, "--routed-experts", routed_experts=True) as scene:
        yield scene


def test_a_restore_brings_the_checkpoints_version_back(own):
    agent = own.agent()
    publish(own, "saved")
    before = agent.turn()
    checkpoint = own.checkpoint().take()
    publish(own, "lost")
    checkpoint.restore().ok()
    assert current(own) == own.cluster.status()["weight_version"] == "saved"
    assert version_of(agent, agent.delivered()) == agent.rows()[before]["weight_version"] == "saved"


def test_an_update_costs_no_token_and_those_after_it_have_the_new_version(named):
    agent, engine = named.agent(stub={"tokens": 10}), named.upstream
    engine.label("before")
    exchange = send_and_abort(agent, engine)
    # vLLM turns retries away, more often than an error would be retried. SGLang keeps one waiting.
    until(lambda: agent.generated >= (6 if engine.name == "vllm" else 2), "retries")
    engine.label("after")
    engine.resume()
    answer = exchange.answer()
    assert answer.ok()["choices"][0]["finish_reason"] == "stop"
    assert version_of(agent, answer) == "before"
    agent.wait_for_fates("delivered")
    assert agent.rows("?include=tokens")[answer.id]["weight_versions"] == [
        {"version": "before", "start": 0, "end": 1},
        {"version": "after", "start": 1, "end": 10},
    ]


def test_an_aborted_reply_goes_on_under_a_version_set_late_in_the_pause(scene):
    agent, engine = scene.agent(tools=TOOLS, stub={"reasoning": True, "tool_calls": 2}), scene.upstream
    scene.cluster.post("/v1/weights", version="old").ok()
    whole = agent.delivered()
    exchange = send_and_abort(agent, engine)
    asked = engine.asked_if_paused
    until(lambda: engine.asked_if_paused > asked + 5, "the worker to wait")
    scene.cluster.post("/v1/weights", version="new").ok()
    engine.resume()
    answer = exchange.answer()
    agent.wait_for_fate(answer.id, "delivered")

    before, after = (agent.rows("?include=tokens")[each.id] for each in (whole, answer))
    assert (after["token_ids"], after["logprobs"]) == (before["token_ids"], before["logprobs"])
    assert [(span["version"], span["start"]) for span in after["weight_versions"]] == [("old", 0), ("new", 1)]
    said = [[call["function"] for call in each.message["tool_calls"]] for each in (whole, answer)]
    assert said[0] == said[1] and answer.message["content"] == whole.message["content"]
    assert agent.link(agent.take(answer) and agent.turn()) == ("verified", answer.id)
    scrapes = [scene.cluster.get("/metrics", at=worker).body for worker in scene.cluster.workers]
    assert any(b'rollbook_aborted_replies_total{outcome="continued"}' in scrape for scrape in scrapes)


def test_spans_say_what_was_restarted_cut_and_shown_an_image(scene):
    agent, engine = scene.agent(), scene.upstream
    agent.turn()
    agent.messages[-1] = {"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}
    exchange = send_and_abort(agent, engine)
    engine.resume()
    agent.take(exchange.answer())
    agent.turn(max_tokens=2, temperature=0.25)
    spans = [span for sample in samples(agent) for span in sample.spans if span["trained"]]
    assert [(span["finish_reason"], span["media"], span["restarts"]) for span in spans] == [
        ("stop", False, 0),
        ("stop", True, 1),
        ("length", True, 0),
    ]
    assert (spans[2]["sampling"]["temperature"], "temperature" in spans[1]["sampling"]) == (0.25, False)
    scrapes = [scene.cluster.get("/metrics", at=worker).body for worker in scene.cluster.workers]
    assert any(b'rollbook_engine_tries_total{outcome="aborted"}' in scrape for scrape in scrapes)


def test_retries_end_when_the_client_leaves(scene):
    agent = scene.agent(stub={"finish_reason": "abort"})
    exchange = agent.send()
    until(lambda: agent.generated >= 2, "a retry")
    exchange.close()
    agent.wait_for_fates("abandoned")
    scene.cluster.wait_for_calls("generating", 0)


def test_a_reply_that_spans_an_update_says_which_tokens_had_which_weights(named):
    agent, engine = named.agent(stub={"tokens": 10}), named.upstream
    engine.label("v1")
    engine.gpu.busy = True
    exchange = start_generating(agent)
    engine.pause(keep=True)
    engine.gpu.busy = False
    engine.label("v2")
    engine.resume()
    answer = exchange.answer()
    assert version_of(agent, answer) == "v1"
    spans = agent.rows("?include=tokens")[answer.id]["weight_versions"]
    assert spans == [{"version": "v1", "start": 0, "end": 5}, {"version": "v2", "start": 5, "end": 10}]
    assert agent.generated == 1


def test_routed_experts_come_back_whole_for_every_call(scene):
    agent = scene.agent(routed_experts_start_len=2, routed_experts_prompt_start=2)
    agent.turn()
    agent.turn(stub={"reasoning": True})
    for key in "reasoning", "reasoning_content":  # The next prompt then shares only part of its parent's.
        agent.messages[-2].pop(key, None)
    agent.turn()
    assert b"routed_experts" not in agent.delivered().body
    rows = agent.rows("?include=tokens,routed_experts").values()
    assert [row["parent"]["link"] for row in rows] == ["root", "verified", "verified", "verified"]
    for row in rows:
        assert experts(row["routed_experts"]) == routed_experts(row["prompt_token_ids"] + row["token_ids"])


@pytest.mark.parametrize(
    "fields", [{"response_format": {"type": "json_object"}}, {"bad_words": ["x"], "custom_params": {"a": 1}}]
)
def test_the_sample_of_a_reply_that_an_update_drew_again_says_so(scene, fields):
    agent = scene.agent(**fields)
    exchange = send_and_abort(agent, scene.upstream)
    scene.upstream.resume()
    agent.take(exchange.answer())
    assert [span["restarts"] for sample in samples(agent) for span in sample.spans] == [1]

"""The cluster, and not the agent, says which model is asked and how it is sampled."""

import json

import pytest

from rollbook.engines.forms.pins import Pins
from rollbook.wire.parsing.jsontext import loads
from tests.engines.support import samples
from tests.habits.parrot import call, user
from tests.support.http import bearer, fetch
from tests.support.scene import RETRY

PINNED = {"temperature": 0.75, "max_tokens": 64}


@pytest.fixture
def scene(scene_with):
    return scene_with("--model", "policy", "--sampling", "temperature=.75, max-tokens=64")


@pytest.mark.parametrize(
    "path, body",
    [
        ("chat/completions", {"messages": [user("Go.")]}),
        ("chat/completions", {"messages": [user("Go.")], "top_p": 0.1, "max_completion_tokens": 9000}),
        ("responses", {"input": "Go.", "temperature": 0, "max_output_tokens": 9000}),
        ("messages", {"messages": [user("Go.")], "temperature": 1, "top_k": 5, "max_tokens": 32_000}),
    ],
)
def test_the_engine_gets_them_and_the_span_says_so(scene, path, body):
    agent = scene.agent(model="claude-haiku", seed=3)
    call(agent, path, **body).ok()
    [sent], [[span]] = (
        scene.upstream.requests[agent.rollout],
        [each.spans for each in samples(agent.ack_all())],
    )
    assert (span["model"], span["sampling"]) == ("policy", PINNED | {"seed": 3})
    assert {key: sent.get(key) for key in ("model", *PINNED)} == {"model": "policy", **PINNED}
    assert not sent.keys() & {"top_p", "top_k", "max_completion_tokens"}


@pytest.mark.parametrize(
    "path, body",
    [
        ("v1/completions", {"model": "other", "prompt": [1, 2], "top_p": 0.1, "max_tokens": 99}),
        ("generate", {"input_ids": [1, 2], "sampling_params": {"top_p": 0.1, "max_new_tokens": 99}}),
    ],
)
def test_the_engine_gets_the_pins_for_a_prompt_of_token_ids(scene, path, body):
    agent = scene.agent()
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/{path}"
    fetch("POST", url, body, bearer(scene.cluster.token)).ok()
    [[span]], sent = [each.spans for each in samples(agent.ack_all())], scene.upstream.requests[None][-1]
    for seen in sent, span["sampling"] | {"model": span["model"]}:
        assert [seen.get(key) for key in ("model", "top_p", *PINNED)] == ["policy", None, *PINNED.values()]


def test_a_lower_limit_counts_and_a_retry_is_still_replayed(scene):
    agent = scene.agent(max_tokens=2, temperature=0)
    first = agent.delivered()
    assert first.message["content"] == "Fi"
    assert agent.ask(RETRY).id == first.id


def test_a_limit_alone_leaves_the_agent_its_temperature():
    body, _ = Pins(None, {"max_tokens": 9}).on_completion(b'{"prompt":[1],"temperature":0.5}')
    assert json.loads(body) == {"prompt": [1], "temperature": 0.5, "max_tokens": 9}


def test_a_request_with_an_infinity_is_pinned_too():
    body, _ = Pins("policy", {}).on_completion(b'{"logit_bias":{"7":-Infinity}}')
    assert loads(body) == {"logit_bias": {"7": float("-inf")}, "model": "policy"}


def test_an_agent_can_pick_no_adapter_and_no_tokens():
    asked = {
        "lora_path": "teacher",
        "allowed_token_ids": [1],
        "bad_words": ["x"],
        "custom_logit_processor": "p",
    }
    body, _ = Pins("policy", {"temperature": 1}).on_completion(json.dumps(asked | {"seed": 1}).encode())
    assert json.loads(body) == {"model": "policy", "temperature": 1, "seed": 1}

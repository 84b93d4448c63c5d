"""A rollout's `max_length` and `priority`, on their way to either engine in either mode."""

import pytest

from rollbook import Rollbook
from rollbook.stub.vocabulary import Real
from tests.engines.support import SMOL, running_scene

LONG = {"tokens": 30, "tool_calls": 0}


@pytest.fixture(scope="module", params=[("sglang",), ("vllm", "--tokenizer", SMOL)], ids=["chat", "token-in"])
def scene(request, tmp_path_factory):
    with running_scene(tmp_path_factory.mktemp("lengths"), *request.param, vocabulary=Real(SMOL)) as scene:
        yield scene


def test_a_sample_ends_at_its_length_and_then_the_agent_gets_a_context_error(scene):
    book, free, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent(), scene.agent()
    free.turn(stub=LONG)
    book.finish(free.rollout, last_call=free.turn(stub=LONG))
    most = book.samples(free.rollout)[-1].spans[-1].start + 12
    book.start(agent.rollout, max_length=most, priority=-3)
    calls = [agent.turn(stub=LONG), agent.turn(stub=LONG, max_completion_tokens=500, priority=9)]
    refusal = scene.cluster.post(f"/r/{agent.rollout}/v1/chat/completions", messages=agent.messages)
    assert (refusal.status, refusal.json["error"]["code"]) == (400, "context_length_exceeded")
    assert f"maximum context length is {most} tokens" in refusal.json["error"]["message"]

    book.finish(agent.rollout, last_call=calls[-1])
    spans = [span for sample in book.samples(agent.rollout) for span in sample.spans]
    assert [(span.call, span.finish_reason, span.restarts) for span in spans] == [
        (calls[0], "stop", 0),
        (calls[1], "length", 0),
    ]
    assert spans[-1].end == most and spans[-1].sampling["max_tokens"] == most - spans[-1].start
    assert {each["priority"] for each in scene.upstream.requests[agent.rollout]} == {-3}


@pytest.mark.parametrize(("limit", "tokens"), [(2, 2), (9, 4)])
def test_a_prompt_of_ids_counts_too_and_a_lower_limit_stays(scene, limit, tokens):
    Rollbook.from_dir(scene.cluster.dir).start(rollout := scene.agent().rollout, max_length=7)
    body = {"prompt": [5, 6, 7], "max_tokens": limit, "stub": LONG}
    assert (
        scene.cluster.post(f"/r/{rollout}/v1/completions", **body).ok()["usage"]["completion_tokens"]
        == tokens
    )

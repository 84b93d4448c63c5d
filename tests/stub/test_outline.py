import json

import pytest

from rollbook.drill.traffic.episode import Reply, Script, is_outlined
from rollbook.drill.traffic.profile import Profile
from rollbook.stub import draw_of, generate
from rollbook.stub.outline import part
from tests.stub.support import running_stub
from tests.support.http import fetch

SCRIPT = Script("run", 0, Profile(first_kb=300, last_kb=450, resample=0, fork=0, outlined=1))


@pytest.fixture(scope="module")
def url():
    with running_stub() as (url, _):
        yield f"{url}/v1/chat/completions"


def body_of(episode, **steering):
    body = json.loads(b"".join(SCRIPT.request(episode, 1).parts(stream=False)))
    return body | {"stub": body["stub"] | {"latency_s": 0} | steering}


def test_a_prompt_extends_its_parent_and_has_as_many_tokens_as_if_it_were_read():
    episode, before = SCRIPT.begin(0, 1), []
    for _ in range(5):
        made = generate(body_of(episode))
        read = generate(body_of(episode, outline=None))
        assert made.prompt_token_ids[: len(before)] == before
        assert len(made.prompt_token_ids) == pytest.approx(len(read.prompt_token_ids), rel=0.03)
        assert 300 <= len(made.token_ids) == len(made.logprobs) < 340
        assert sum(made.logprobs) / len(made.logprobs) == pytest.approx(-2, abs=0.3)
        before = made.prompt_token_ids + made.token_ids
        episode = SCRIPT.advance(episode, Reply("call", made.message))
    rerun = generate(body_of(episode.from_disk(2)))
    assert rerun.prompt_token_ids != generate(body_of(episode)).prompt_token_ids


def test_replies_that_vary_have_their_own_tokens_which_a_checker_can_compute():
    body = body_of(SCRIPT.begin(0, 1), vary=True)
    replies = [generate(body) for _ in range(5)]
    assert len({tuple(each.token_ids) for each in replies}) == 5
    for each in replies:
        again = generate(body, draw=draw_of(each.message))
        assert (again.token_ids, again.logprobs) == (each.token_ids, each.logprobs)


@pytest.mark.parametrize("messages_last", [False, True])
@pytest.mark.parametrize("limit", [None, 20])
def test_the_server_answers_as_the_pure_function_says(url, messages_last, limit):
    body = body_of(SCRIPT.begin(0, 1), tool_calls=2) | {"return_token_ids": True, "logprobs": True}
    if messages_last:
        body["messages"] = body.pop("messages")
    body["max_tokens"] = limit
    expected = generate(body, seed=7)
    answer = fetch("POST", url, json.dumps(body, separators=(",", ":")).encode()).ok()
    [choice] = answer["choices"]
    assert answer["prompt_token_ids"] == expected.prompt_token_ids
    assert (choice["token_ids"], choice["message"]) == (expected.token_ids, expected.message)
    entries = choice["logprobs"]["content"]
    assert [entry["logprob"] for entry in entries] == expected.logprobs
    assert b"".join(bytes(entry["bytes"]) for entry in entries) == expected.rendered_reply


@pytest.mark.parametrize("outline", ["", "abc", "g" * 16, "0" * 16, part("long", 2**25)])
def test_a_bad_outline_is_refused(url, outline):
    assert fetch("POST", url, {"messages": [{"role": "user"}], "stub": {"outline": outline}}).status == 400


def test_the_first_agent_and_one_in_a_hundred_are_read_in_full():
    read = [agent for agent in range(4000) if not is_outlined(f"run-{agent}-0", Profile(outlined=0.99))]
    assert read[0] == 0 and 39 <= len(read) <= 42

"""Model calls with the gate open: what is served, what is recorded, and who the parent is."""

import json

import pytest

from tests.support.http import bearer, fetch
from tests.support.waiting import until

TOOLS = [
    {"type": "function", "function": {"name": "bash", "parameters": {"properties": {"cmd": {}, "cwd": {}}}}}
]


def test_a_conversation_over_every_worker_is_one_verified_chain(scene):
    agent = scene.agent(tools=TOOLS)
    # No waiting between turns: the next call may come before the last is settled.
    calls = [agent.take(agent.ask(at=worker)) for worker in scene.cluster.workers * 3]
    assert len(set(calls)) == len(calls)
    assert [agent.link(call) for call in calls] == [("root", None), *(("verified", c) for c in calls[:-1])]
    agent.wait_for_fates(*["delivered"] * len(calls))


def test_rows_hold_what_the_model_generated(scene):
    agent = scene.agent(tools=TOOLS, stub={"reasoning": True})
    answers = []
    for turn in range(4):
        if turn == 2:  # Pruning makes a prompt that does not extend the last one.
            agent.messages[2] = {**agent.messages[2], "content": "[pruned] ☃"}
        answers.append(agent.delivered())
        agent.take(answers[-1])

    rows = agent.rows("?include=reply,tokens")
    for answer in answers:
        row, generation = rows[answer.id], scene.upstream.generations[answer.message["content"]]
        assert row["rollout"] == agent.rollout
        unmarked = [call | {"id": call["id"][:-10]} for call in answer.message["tool_calls"]]
        assert row["reply"] == answer.message | {"tool_calls": unmarked}
        assert row["reply"]["tool_calls"] == generation.message["tool_calls"]
        assert row["prompt_token_ids"] == generation.prompt_token_ids
        assert (row["token_ids"], row["logprobs"]) == (generation.token_ids, generation.logprobs)


@pytest.mark.parametrize("listing", ["rollout", "all", "checkpoint"])
def test_include_adds_only_what_it_names(scene, listing):
    agent = scene.agent()
    call = agent.turn()
    paths = {
        "rollout": f"/v1/rollouts/{agent.rollout}",
        "all": "/v1",
        "checkpoint": scene.checkpoint().take().path,
    }
    tokens = {"prompt_token_ids", "token_ids", "logprobs"}
    for query, extra in {
        "": set(),
        "reply": {"reply"},
        "tokens": tokens,
        "reply,tokens": {"reply", *tokens},
    }.items():
        rows = scene.cluster.get(f"{paths[listing]}/calls{query and f'?include={query}'}").rows()
        [row] = [row for row in rows if row["id"] == call]
        assert row.keys() >= {"id", "rollout", "epoch", "worker", "fate", "parent"}
        assert row.keys() & {"reply", *tokens} == extra


def test_upstream_gets_an_unstreamed_request_for_tokens_with_other_fields_intact(scene):
    agent = scene.agent(temperature=0.7, chat_template_kwargs={"enable_thinking": False})
    answer = agent.ask(stream=True, stream_options={"include_usage": True})
    [request] = scene.upstream.requests[agent.rollout]
    assert not request.get("stream")
    assert not request.get("stream_options")
    assert (request["return_token_ids"], request["logprobs"]) == (True, True)
    assert request.items() >= {**agent.fields, "messages": agent.messages}.items()

    assert answer.headers["Content-Type"].startswith("text/event-stream")
    *events, done = (line[6:] for line in answer.body.decode().splitlines() if line.startswith("data: "))
    assert done == "[DONE]"
    assert {json.loads(event)["id"] for event in events} == set(agent.rows())


def test_a_long_history_is_served(scene):
    agent = scene.agent()
    agent.messages = [{"role": "user", "content": "def f(): pass\n" * 150_000}]
    first = agent.turn()
    assert agent.link(agent.turn()) == ("verified", first)


def test_a_respelled_reply_is_still_its_parent(scene):
    agent = scene.agent(tools=TOOLS)
    first = agent.turn()
    reply = agent.messages[1]
    [call] = reply["tool_calls"]
    arguments = json.dumps(dict(reversed(json.loads(call["function"]["arguments"]).items())), indent=1)
    agent.messages[1] = {
        "tool_calls": [{**call, "index": 0, "function": {"arguments": arguments, "name": "bash"}}],
        "content": [{"type": "text", "text": reply["content"]}],
        "refusal": None,
        "role": "assistant",
    }
    assert agent.link(agent.turn()) == ("verified", first)


@pytest.mark.parametrize("edited", [0, 1, 2, 3], ids=["prompt", "older reply", "older result", "last reply"])
def test_an_edited_history_is_unresolved_and_never_linked_to_a_grandparent(scene, edited):
    agent = scene.agent()
    agent.turn()
    agent.turn()
    agent.messages[edited] = {**agent.messages[edited], "content": "Something else."}
    stray = agent.turn()
    assert agent.link(stray) == ("unresolved", "no_match")
    assert agent.link(agent.turn()) == ("verified", stray)


def test_a_call_of_another_rollout_is_no_parent(scene):
    one, other = scene.agents(2)
    one.turn()
    other.messages = one.messages
    assert other.link(other.turn()) == ("unresolved", "no_match")


def test_branches_link_to_their_own_parents(scene):
    left = scene.agent()
    right = left.snapshot()
    roots = [left.turn(), right.turn()]
    assert [agent.link(agent.turn()) for agent in (left, right)] == [("verified", root) for root in roots]


def test_equal_replies_that_were_both_received_are_ambiguous(scene):
    agent = scene.agent(stub={"text": "OK"})
    assert agent.delivered().id != agent.turn()
    assert agent.link(agent.turn()) == ("unresolved", "ambiguous")


def test_an_equal_reply_that_was_never_sent_is_no_candidate(scene):
    agent, checkpoint = scene.agent(stub={"text": "OK"}), scene.checkpoint()
    [unsent] = checkpoint.hold(agent)
    unsent.close()
    checkpoint.commit().ok()
    received = agent.turn()
    assert agent.link(agent.turn()) == ("verified", received)


@pytest.mark.parametrize("leave", ["close", "reset"])
def test_a_client_that_leaves_stops_its_generation(scene, leave):
    agent = scene.agent()
    getattr(agent.generating(), leave)()
    agent.wait_for_fates("abandoned")
    until(lambda: scene.upstream.cancelled[agent.rollout], "the model to see the call go")


@pytest.mark.parametrize("status", [400, 422])
def test_an_upstream_4xx_is_passed_on_as_it_is(scene, status):
    agent = scene.agent(stub={"status": status})
    answer = agent.ask()
    direct = fetch(
        "POST", f"{scene.upstream.url}/chat/completions", {**agent.fields, "messages": agent.messages}
    )
    assert (answer.status, answer.body) == (status, direct.body)
    agent.wait_for_fates("abandoned")


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("steering", [{"status": 500}, {"finish_reason": "abort"}], ids=["failed", "aborted"])
def test_a_failed_generation_is_never_a_reply(scene, steering, stream):
    agent = scene.agent(stub=steering)
    answer = agent.ask(stream=stream)
    assert answer.error[0] == 503
    assert "Retry-After" in answer.headers
    agent.wait_for_fates("abandoned")


def test_models_come_from_upstream(scene):
    cluster = scene.cluster
    listed = fetch("GET", f"{cluster.next_worker()}/r/any/v1/models", headers=bearer(cluster.token)).ok()
    assert [model["id"] for model in listed["data"]] == ["stub"]

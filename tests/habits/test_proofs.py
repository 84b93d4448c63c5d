"""Loops on the official SDKs that change their histories, and prove their replies by marks and echoes."""

import json

import anthropic
import openai
import pytest

from rollbook import Rollbook
from tests.habits.parrot import assistant, user
from tests.support.cluster import running_cluster

TURNS = 4


def base_url(agent):
    return f"{agent.cluster.next_worker()}/r/{agent.rollout}"


def chat(agent, history, said, stream):
    """Each of these returns the reply's id, and what it adds to the history."""
    fields = {"model": "m", "messages": history, "extra_body": {"say": said, "user": agent.rollout}}
    with openai.OpenAI(base_url=f"{base_url(agent)}/v1", api_key=agent.cluster.token) as client:
        if stream:
            with client.chat.completions.stream(**fields) as events:
                reply = events.get_final_completion()
        else:
            reply = client.chat.completions.create(**fields)
    message = reply.choices[0].message
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": "ok"} for call in message.tool_calls or ()
    ]
    return reply.id, [message.model_dump(), *results]


def responses(agent, history, said, stream, **more):
    fields = {"model": "m", "input": history, "extra_body": {"say": said, "user": agent.rollout}, **more}
    with openai.OpenAI(base_url=f"{base_url(agent)}/v1", api_key=agent.cluster.token) as client:
        reply = client.responses.create(**fields, stream=stream)
        reply = list(reply)[-1].response if stream else reply
    calls = [item.call_id for item in reply.output if item.type == "function_call"]
    results = [{"type": "function_call_output", "call_id": id, "output": "ok"} for id in calls]
    return reply.id, [*reply.output, *results]


def messages(agent, history, said, stream):
    fields = {"model": "m", "messages": history, "extra_body": {"say": said, "user": agent.rollout}}
    with anthropic.Anthropic(base_url=base_url(agent), api_key=agent.cluster.token) as client:
        if stream:
            with client.messages.stream(**fields, max_tokens=999) as events:
                reply = events.get_final_message()
        else:
            reply = client.messages.create(**fields, max_tokens=999)
    calls = [block.id for block in reply.content if block.type == "tool_use"]
    results = [user([{"type": "tool_result", "tool_use_id": id, "content": "ok"}]) for id in calls]
    return reply.id, [assistant(reply.content), *results]


IDS = ["functions.run:0", "functions.run:1"]
TOOL_CALLS = {
    "tool_calls": [
        {"id": id, "type": "function", "function": {"name": "run", "arguments": "{}"}} for id in IDS
    ]
}
"""The same in every draw, so that only a mark tells them apart."""


def keep_first_of_two_draws(agent, ask, stream, say):
    """A clock in the first turn leaves no link verified. Returns the ids of the replies that it used."""
    turns, used = [], []
    for turn in range(TURNS):
        history = [user(f"It is {turn} o'clock."), *turns]
        (id, added), _ = (ask(agent, history, say(turn, draw), stream) for draw in range(2))
        turns += *added, user("Go on.")
        used.append(id)
    agent.tell("finish", last_call=id).ok()
    return used


def proofs(agent):
    samples = Rollbook.from_dir(agent.cluster.dir).samples(agent.rollout)
    return {span.call: span.proof for sample in samples for span in sample.spans}


def proven_by(proof, used):
    return dict.fromkeys(used, proof) | {used[-1]: "acked"}


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("ask", [chat, responses, messages])
def test_marks_prove_the_draws_that_were_used_and_reach_neither_engine_nor_row(scene, ask, stream):
    agent = scene.agent()
    used = keep_first_of_two_draws(agent, ask, stream, lambda *_: TOOL_CALLS)
    assert proofs(agent) == proven_by("marked", used)
    sent = agent.upstream.requests[agent.rollout][-1]["messages"]
    assert [call["id"] for each in sent for call in each.get("tool_calls", ())] == IDS * (TURNS - 1)
    assert [each["tool_call_id"] for each in sent if each["role"] == "tool"] == IDS * (TURNS - 1)
    stored = {json.dumps(row["reply"]["tool_calls"]) for row in agent.rows("?include=reply").values()}
    assert stored == {json.dumps(TOOL_CALLS["tool_calls"])}


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("ask", [chat, responses, messages])
def test_echoes_prove_the_draws_that_were_used(scene, ask, stream):
    agent = scene.agent()
    used = keep_first_of_two_draws(agent, ask, stream, lambda *at: f"{at}: " + "an unlikely reply " * 3)
    assert proofs(agent) == proven_by("echoed", used)


def test_the_echo_of_a_likely_reply_proves_nothing(scene):
    agent = scene.agent()
    used = keep_first_of_two_draws(agent, chat, False, lambda *at: str(at))
    assert proofs(agent) == {used[-1]: "acked"}


def test_marked_results_of_a_stored_response_reach_the_model_in_the_order_of_its_calls(scene):
    agent = scene.agent()
    first, added = responses(agent, "Go.", TOOL_CALLS, False)
    second, _ = responses(agent, added[:1:-1], "Done.", False, previous_response_id=first)
    sent = agent.upstream.requests[agent.rollout][-1]["messages"]
    assert [each["tool_call_id"] for each in sent[-2:]] == IDS
    assert agent.link(second) == ("verified", first)


def test_a_count_of_tokens_sends_the_engine_no_mark(scene):
    agent = scene.agent()
    history = [user(agent.rollout), *messages(agent, [user("Go.")], TOOL_CALLS, False)[1]]
    with anthropic.Anthropic(base_url=base_url(agent), api_key=agent.cluster.token) as client:
        client.messages.count_tokens(model="m", messages=history)
    [sent] = (each["messages"] for each in agent.upstream.requests[None] if history[0] in each["messages"])
    assert [each["tool_call_id"] for each in sent[-2:]] == IDS


def test_with_marks_off_an_agent_gets_the_engines_ids(scene_with):
    _, added = chat(scene_with("--no-marks").agent(), [user("Go.")], TOOL_CALLS, False)
    assert [each["tool_call_id"] for each in added[1:]] == IDS


@pytest.fixture(scope="module")
def book(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ids") / "run"
    with running_cluster(directory, hosts=1):
        yield Rollbook.from_dir(directory)


def complete(book, rollout, prompt, seed=0, **headers):
    with openai.OpenAI(base_url=book.base_url(rollout), api_key=book.key(rollout)) as client:
        more = {"return_token_ids": True, "seed": seed, "stub": {"tokens": 200}}
        reply = client.completions.create(
            model="stub", prompt=prompt, max_tokens=999, extra_body=more, extra_headers=headers
        )
    return reply.id, reply.choices[0].token_ids


def test_a_window_of_token_ids_proves_the_draws_that_it_holds_whole(book):
    kept, used = [], []
    for turn in range(TURNS):
        (id, kept), _ = (complete(book, "window", [50 + turn, *kept, 70], seed) for seed in range(2))
        used.append(id)
    book.finish("window", last_call=id)
    spans = {span.call: span.proof for sample in book.samples("window") for span in sample.spans}
    assert spans == proven_by("echoed", used)


def test_a_second_branch_of_token_ids_is_verified_only_if_it_names_its_parent(book):
    root, reply = complete(book, "tree", [50])
    first, second = (complete(book, "tree", [50, *reply, seen])[0] for seen in (60, 61))
    named, _ = complete(book, "tree", [50, *reply, 62], **{"Rollbook-Parent": root})
    edited, _ = complete(book, "tree", [50, *reply[1:], 63], **{"Rollbook-Parent": root})
    parents = {row.id: row.parent.id for row in book.calls("tree")}
    assert [parents[id] for id in (first, second, named, edited)] == [root, None, root, None]

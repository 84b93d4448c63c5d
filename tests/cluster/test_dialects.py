"""The promises in each dialect, streamed and not."""

import itertools

import pytest

from tests.support.dialects import DIALECTS, Responses, Speaker, every_dialect, streamed_or_not
from tests.support.http import Exchange, bearer, fetch
from tests.support.scene import RETRY

TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]
RICH = {"reasoning": True, "tool_calls": 2}


def speakers(scene, dialect, streamed, count):
    return [Speaker(scene, dialect, streamed, TOOLS, stub=RICH) for _ in range(count)]


@every_dialect
@streamed_or_not
def test_hold_abandon_replay_and_restore(scene, dialect, streamed):
    stays, leaves = speakers(scene, dialect, streamed, 2)
    first, other = stays.turn(), leaves.turn()
    assert first.startswith(dialect.prefix)
    saved, checkpoint = list(stays.messages), scene.checkpoint()
    held, given_up = checkpoint.hold(stays, leaves)
    assert not held.has_bytes() and not given_up.has_bytes()
    given_up.close()
    leaves.wait_for_fates("delivered", "abandoned")
    checkpoint.commit().ok()
    reply = held.answer()
    assert checkpoint.kinds() == {first: "delivered", other: "delivered", reply.id: "held"}

    generated = stays.generated
    assert stays.ask(RETRY).raw == reply.raw and stays.generated == generated
    stays.take(reply)
    discarded = stays.turn()
    assert stays.link(discarded) == ("verified", reply.id)

    checkpoint.restore().ok()
    assert stays.ask().error == (410, "discarded_history")
    assert stays.fates() == {first: "delivered", reply.id: "owed"}
    stays.messages, generated = saved, stays.generated
    again = stays.delivered()
    assert again.raw == reply.raw and stays.generated == generated
    stays.take(again)
    assert stays.link(stays.turn()) == ("verified", reply.id)
    assert leaves.link(leaves.turn()) == ("verified", other)


@every_dialect
@streamed_or_not
def test_a_reply_that_was_cut_off_is_replayed(scene, dialect, streamed):
    agent = Speaker(scene, dialect, streamed)
    call = agent.cut_off()
    assert agent.delivered().id == call and agent.generated == 1


def test_a_history_goes_on_in_any_dialect_and_its_tokens_still_extend(scene):
    [agent] = speakers(scene, DIALECTS[0], False, 1)
    agent.messages.insert(0, {"role": "system", "content": "Be brief."})
    calls = []
    for index, pair in enumerate(itertools.permutations(DIALECTS, 2)):
        for agent.dialect in pair:
            agent.streamed = bool(index % 2)
            calls.append(agent.turn())
    rows = agent.rows("?include=tokens")
    for parent, child in itertools.pairwise(rows[call] for call in calls):
        assert child["parent"] == {"link": "verified", "id": parent["id"], "reason": None}
        before = parent["prompt_token_ids"] + parent["token_ids"]
        assert child["prompt_token_ids"][: len(before)] == before


def test_a_replay_is_in_the_dialect_that_asks(scene):
    agent = Speaker(scene, DIALECTS[0], stub={"reasoning": True})
    first = agent.delivered()
    for count, (agent.dialect, agent.streamed) in enumerate(itertools.product(DIALECTS, [False, True]), 1):
        again = agent.delivered({"x-stainless-retry-count": str(count)})
        assert (again.id, again.message) == (first.id, first.message)
    assert agent.generated == 1


def follow(agent, call, text="Go on.", **fields):
    return agent.ask(previous_response_id=call, input=text, **fields)


@streamed_or_not
def test_previous_response_id_stands_for_the_whole_history(scene, streamed):
    [agent] = speakers(scene, Responses, streamed, 1)
    agent.fields["instructions"] = "Be brief."
    answer = agent.ask()
    for _ in range(3):
        known = len(agent.messages) + 1
        parent = agent.take(answer)
        answer = follow(agent, parent, Responses.body(agent.messages[known:])["input"])
        assert agent.link(answer.id) == ("verified", parent)
    spelled_out = agent.ask()
    assert agent.link(spelled_out.id) == ("verified", parent)
    rows = agent.rows("?include=tokens")
    assert rows[answer.id]["prompt_token_ids"] == rows[spelled_out.id]["prompt_token_ids"]
    agent.take(answer)
    assert agent.link(agent.turn()) == ("verified", answer.id)


def test_previous_response_id_tells_equal_replies_apart(scene):
    agent = Speaker(scene, Responses, stub={"text": "Same."})
    lookalikes = [agent.delivered(), agent.delivered()]
    for lookalike in lookalikes:
        assert agent.link(follow(agent, lookalike.id).id) == ("verified", lookalike.id)
    agent.take(lookalikes[0])
    call = agent.turn()
    parent = agent.rows()[call]["parent"]
    assert (parent["reason"], parent["candidates"]) == (
        "ambiguous",
        [lookalike.id for lookalike in lookalikes],
    )


def test_instructions_are_not_inherited_and_the_named_call_is_still_quoted(scene):
    agent = Speaker(scene, Responses, instructions="Be brief.")
    call = agent.cut_off()
    del agent.fields["instructions"], agent.fields["stub"]
    child = follow(agent, call).id
    assert [m["role"] for m in agent.upstream.requests[agent.rollout][-1]["messages"]] == [
        "user",
        "assistant",
        "user",
    ]
    rows = agent.rows()
    assert rows[call]["fate"] == "delivered"
    assert [rows[child]["parent"][key] for key in ("link", "detail", "turn")] == [
        "unresolved",
        "turn_changed",
        1,
    ]
    assert agent.link(follow(agent, child).id) == ("verified", child)


def test_a_system_item_is_inherited(scene):
    agent = Speaker(scene, Responses)
    agent.messages.insert(0, {"role": "developer", "content": "Be brief."})
    call = agent.delivered().id
    assert agent.link(follow(agent, call).id) == ("verified", call)


def test_previous_response_id_must_name_a_reply_that_this_rollout_may_have(scene):
    agent, stranger = Speaker(scene, Responses), Speaker(scene, Responses)
    kept, checkpoint = agent.turn(), scene.checkpoint()
    [held] = checkpoint.hold(agent)
    [unsent] = set(agent.rows()) - {kept}
    assert follow(agent, unsent).error == (400, "previous_response_not_found")
    held.close()
    agent.wait_for_fate(unsent, "abandoned")
    checkpoint.commit().ok()
    for call in "resp_none", unsent, stranger.turn():
        assert follow(agent, call).error == (400, "previous_response_not_found")
    assert set(agent.rows()) == {kept, unsent}

    discarded = agent.turn()
    checkpoint.restore().ok()
    assert follow(agent, discarded).error == (410, "discarded_history")
    assert agent.link(follow(agent, kept).id) == ("verified", kept)


def test_counting_tokens_waits_for_the_end_of_a_pause(scene):
    [agent], checkpoint = speakers(scene, DIALECTS[2], False, 1), scene.checkpoint()
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1/messages/count_tokens"
    body = {"model": "stub", **agent.dialect.body(agent.messages, TOOLS)}
    checkpoint.prepare().ok()
    counting = Exchange("POST", url, body, bearer(scene.cluster.token))
    answered = counting.has_bytes(1)
    checkpoint.commit().ok()
    assert counting.answer().ok()["input_tokens"] and not answered


def test_an_ended_rollout_cannot_count_tokens(scene):
    [agent] = speakers(scene, DIALECTS[2], False, 1)
    agent.tell("cancel").ok()
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1/messages/count_tokens"
    body = {"model": "stub", **agent.dialect.body(agent.messages, TOOLS)}
    assert fetch("POST", url, body, bearer(scene.cluster.token)).status == 410


def test_counting_tokens_leaves_no_row_and_agrees_with_the_call(scene):
    [agent] = speakers(scene, DIALECTS[2], False, 1)
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1/messages/count_tokens?beta=true"
    body = {"model": "stub", **agent.dialect.body(agent.messages, TOOLS)}
    counted = fetch("POST", url, body, bearer(scene.cluster.token)).ok()
    call = agent.turn()
    [row] = agent.rows("?include=tokens").values()
    assert (row["id"], counted) == (call, {"input_tokens": len(row["prompt_token_ids"])})


@pytest.mark.parametrize("meanwhile", ["cancel", "restore"])
def test_a_count_is_refused_if_its_rollout_or_timeline_ends_while_it_waits(scene, meanwhile):
    [agent], cluster = speakers(scene, DIALECTS[2], False, 1), scene.cluster
    agent.turn()
    earlier, checkpoint, timeline = (
        scene.checkpoint().take(),
        scene.checkpoint(),
        cluster.status()["timeline"],
    )
    url = f"{cluster.next_worker()}/t/{{}}/r/{agent.rollout}/v1/messages/count_tokens"
    request = {"model": "stub", **agent.dialect.body(agent.messages, TOOLS)}, bearer(cluster.token)
    assert fetch("POST", url.format(timeline + 1), *request).status == 400
    checkpoint.prepare().ok()
    counting = Exchange("POST", url.format(timeline), *request)
    assert not counting.has_bytes(0.5)
    if meanwhile == "cancel":
        agent.tell("cancel").ok()
        checkpoint.commit().ok()
    else:
        earlier.restore().ok()
    assert counting.answer().status == fetch("POST", url.format(timeline), *request).status == 410

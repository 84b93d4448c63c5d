"""Kinds of fault that people who record agents' calls have reported, each with the right answer."""

import json

import pytest

from tests.support.dialects import Chat, Messages, Responses, Speaker, every_dialect
from tests.support.http import bearer, fetch
from tests.support.scene import RETRY
from tests.support.waiting import until
from tests.wire.samples import assistant, user

TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]


def coder(scene, dialect=Chat, turns=0, **stub):
    """An agent that calls one tool a turn, and its calls so far."""
    agent = Speaker(scene, dialect, tools=TOOLS, stub={"reasoning": True, "tool_calls": 1} | stub)
    return agent, [agent.turn() for _ in range(turns)]


def why(agent, call):
    parent = agent.rows()[call]["parent"]
    assert (parent["link"], parent["id"], parent["reason"]) == ("unresolved", None, "no_match")
    return parent["detail"], parent["turn"], parent["role"], parent["after"]


def extends(agent, parent, child):
    rows = agent.rows("?include=tokens")
    before = rows[parent]["prompt_token_ids"] + rows[parent]["token_ids"]
    return rows[child]["prompt_token_ids"][: len(before)] == before


@pytest.mark.parametrize(
    "dialect, spell",
    [
        (Messages, lambda line: {"system": [{"type": "text", "text": t} for t in (line, "Be brief.")]}),
        (Messages, lambda line: {"system": line + "Be brief."}),
        (Responses, lambda line: {"instructions": line + "\n\nBe brief."}),
    ],
    ids=["block", "joined", "through_a_proxy"],
)
def test_volatile_transport_data_is_outside_the_history_and_the_prompt(scene, dialect, spell):
    agent, _ = coder(scene, dialect)
    first, second = (
        agent.turn(**spell(f"x-anthropic-billing-header: cc_version=9.9.{n}; cch=0{n}f;")) for n in (1, 2)
    )
    assert agent.link(second) == ("verified", first) and extends(agent, first, second)
    assert "billing" not in json.dumps(agent.upstream.requests[agent.rollout])


@every_dialect
def test_another_spelling_of_a_reply_is_not_another_reply(scene, dialect):
    agent, [first] = coder(scene, dialect, 1)
    function = agent.messages[1]["tool_calls"][0]["function"]
    function["arguments"] = json.dumps(json.loads(function["arguments"]), indent=3)
    second = agent.turn()
    assert agent.link(second) == ("verified", first) and extends(agent, first, second)


@every_dialect
def test_matching_does_not_depend_on_an_optional_field(scene, dialect):
    agent, calls = coder(scene, dialect, 2)
    for message in agent.messages:
        message.pop("reasoning", None)
    assert agent.link(agent.turn()) == ("verified", calls[-1])


def test_reasoning_that_is_echoed_only_with_tool_calls_loses_no_link(scene):
    agent, calls = coder(scene, turns=1)
    for tool_calls in 0, 1, 0, 1:
        calls.append(agent.turn(stub={"reasoning": True, "tool_calls": tool_calls}))
        if not tool_calls:
            del agent.messages[-2]["reasoning"]
        assert agent.link(calls[-1]) == ("verified", calls[-2])


def test_the_last_delivered_call_is_not_always_the_parent(scene):
    agent, [kept] = coder(scene, turns=1)
    thrown_away = agent.delivered().id
    agent.messages.append(user("That was not in the format that I asked for."))
    assert agent.link(agent.turn()) == ("verified", kept)
    assert agent.fates()[thrown_away] == "delivered"


@every_dialect
def test_identity_does_not_depend_on_how_a_turn_is_grouped(scene, dialect):
    agent, [first] = coder(scene, dialect, 1, tool_calls=2)
    calls = agent.messages[1].pop("tool_calls")
    agent.messages[2:2] = [assistant(None, call) for call in calls]
    assert agent.link(agent.turn()) == ("verified", first)


@every_dialect
def test_an_edited_reply_is_not_the_sampled_one_and_costs_nothing_before_it(scene, dialect):
    agent, calls = coder(scene, dialect, 2)
    agent.messages[3]["content"] += " Tidied."
    edited = agent.turn()
    assert why(agent, edited) == ("reply_edited", 4, "assistant", calls[0])
    assert agent.link(calls[1]) == ("verified", calls[0])
    assert agent.link(agent.turn()) == ("verified", edited)


def test_sub_agents_and_forks_make_a_tree(scene):
    agent, [root] = coder(scene, Messages, 1)
    histories = {"main": agent.messages, "fork": [*agent.messages, user("Try the other way.")]}
    histories["helper"] = [{"role": "system", "content": "You search."}, user("Find the config.")]
    heads = {"main": root, "fork": root, "helper": None}
    for name in ["helper", "main", "fork", "helper", "fork", "main"]:
        agent.messages = histories[name]
        call = agent.turn()
        assert agent.link(call) == ("verified" if heads[name] else "root", heads[name])
        histories[name], heads[name] = agent.messages, call


@every_dialect
def test_compaction_starts_a_new_branch(scene, dialect):
    agent, calls = coder(scene, dialect, 3)
    summary, tail = user("So far: two tools were run."), agent.messages[-2:]
    agent.messages = [summary]
    assert agent.link(agent.turn()) == ("root", None)
    agent.messages = [user("In short: it is nearly done."), *tail]
    with_tail = agent.turn()
    assert why(agent, with_tail) == ("turn_changed", 1, "user", None)
    assert agent.link(agent.turn()) == ("verified", with_tail)
    assert [agent.fates()[call] for call in calls] == ["delivered"] * 3


@every_dialect
def test_matching_covers_the_turns_that_the_model_did_not_write(scene, dialect):
    agent, calls = coder(scene, dialect, 3)
    agent.messages[4]["content"] = "[pruned]"
    pruned = agent.turn()
    assert why(agent, pruned) == ("turn_changed", 5, "tool", calls[1])
    assert not extends(agent, calls[2], pruned)


def test_side_traffic_leaves_no_row(scene):
    agent, [call] = coder(scene, turns=1)
    base, key = f"{scene.cluster.next_worker()}/r/{agent.rollout}", bearer(scene.cluster.token)
    paths = ["/v1/models", "/api/tags", "/v1/props", "/v1/responses"]
    assert [fetch("GET", base + path, headers=key).status for path in paths] == [200, 404, 404, 404]
    assert agent.ask(n=2).error == (400, "unsupported_parameter")
    assert agent.fates() == {call: "delivered"}


@every_dialect
def test_generation_is_not_delivery(scene, dialect):
    agent, _ = coder(scene, dialect)
    agent.generating().close()
    agent.wait_for_fates("abandoned")
    agent.let_generate()
    retried = agent.turn(headers=RETRY)
    assert agent.link(agent.turn()) == ("verified", retried)
    agent.wait_for_fates("abandoned", "delivered", "delivered")


@every_dialect
def test_one_logical_call_never_has_two_live_rows(scene, dialect):
    agent, _ = coder(scene, dialect)
    original, retry = agent.generating(), agent.generating(RETRY)
    assert original.answer().error == (503, "call_replaced")
    agent.let_generate()
    assert retry.answer().id == agent.ask({"x-stainless-retry-count": "2"}).id
    agent.wait_for_fates("abandoned", "delivered")


def test_an_equal_body_is_no_proof_of_a_retry(scene):
    agent, _ = coder(scene)
    opening = agent.messages
    calls = [agent.turn(), agent.turn()]
    agent.messages = opening
    assert agent.turn() not in calls and agent.generated == 3


def test_a_resample_is_granted_and_keeps_its_lineage(scene):
    agent, [first] = coder(scene, turns=1)
    one, other = agent.delivered(), agent.delivered()
    assert one.message != other.message
    assert agent.link(one.id) == agent.link(other.id) == ("verified", first)
    agent.take(one)
    assert agent.link(agent.turn()) == ("verified", one.id)


@every_dialect
def test_no_layer_of_the_real_server_hides_a_disconnect(scene, dialect):
    agent, worker = Speaker(scene, dialect, streamed=True), scene.cluster.next_worker()
    exchange = agent.generating(at=worker)
    assert scene.cluster.get("/metrics", at=worker).status == 200
    exchange.close()
    agent.wait_for_fates("abandoned")


@every_dialect
def test_a_reply_is_recorded_before_its_end_is_seen(scene, dialect):
    agent = Speaker(scene, dialect, streamed=True)
    answer = agent.ask()
    assert agent.rows("?include=reply")[answer.id]["reply"]["content"] == answer.message["content"]


def test_what_is_stored_for_a_call_does_not_grow_with_its_rollout(own_scene):
    def on(host, pattern):
        return sum(file.stat().st_size for file in host.dir.rglob(pattern) if file.is_file())

    def stored():
        hosts = own_scene.cluster.hosts
        until(lambda: len({on(host, "shard*.log") for host in hosts}) == 1, "the third copy, which lags")
        return on(hosts[0], "shard*")

    agent, sizes = Speaker(own_scene, Messages, stub={"tokens": 200}), []
    for _ in range(3):
        before = stored()
        for _ in range(15):
            agent.turn()
        sizes.append(stored() - before)
    assert 0 < sizes[2] < 1.5 * sizes[0]


@every_dialect
def test_lone_surrogates_and_broken_arguments_are_ordinary(scene, dialect):
    agent, _ = coder(scene, dialect)
    broken = {"id": "a", "type": "function", "function": {"name": "run", "arguments": '{"cmd": "ls'}}
    agent.messages = [
        user("Hi"),
        assistant(None, broken),
        {"role": "tool", "tool_call_id": "a", "content": "\ud83d"},
    ]
    first = agent.turn()
    assert agent.upstream.requests[agent.rollout][0]["messages"][2]["content"] == "\ufffd"
    assert agent.link(agent.turn()) == ("verified", first)
    if dialect is Responses:
        assert agent.link(agent.turn(previous_response_id=first, input="More.")) == ("verified", first)


def test_an_unresolved_link_says_why_and_is_counted(own_scene):
    agent, calls = coder(own_scene, turns=2)
    history, worker = agent.messages, own_scene.cluster.next_worker()

    def reason(*messages, **fields):
        agent.messages = list(messages)
        return why(agent, agent.delivered(at=worker, **fields).id)

    assert reason(*history, tools=[]) == ("tools_changed", 0, "tools", None)
    assert reason(*history[:3], user("By the way."), *history[3:]) == ("turn_changed", 4, "user", calls[0])
    assert reason(*history, assistant("Made up."), user("So?")) == ("reply_unknown", 6, "assistant", calls[1])
    rethought = history[3] | {"reasoning": "Something else."}
    assert reason(*history[:3], rethought, history[4]) == ("reasoning_changed", 4, "assistant", calls[0])
    unsent = {"text": "Nobody saw this."}
    agent.messages, checkpoint = history, own_scene.checkpoint()
    agent.fields["stub"] = unsent
    [held] = checkpoint.hold(agent)
    held.close()
    own_scene.cluster.wait_for_calls("held", 0)
    checkpoint.abort().ok()
    assert reason(*history, assistant(unsent["text"]), user("?"))[0] == "reply_never_sent"
    stranger, _ = coder(own_scene)
    stranger.messages = history
    assert why(stranger, stranger.turn())[0] == "no_earlier_call"

    own_scene.cluster.wait_for_calls("sending", 0)
    metrics = own_scene.cluster.get("/metrics", at=worker).body.decode()
    for detail in "tools_changed", "turn_changed", "reply_unknown", "reasoning_changed":
        assert f'rollbook_unresolved_links_total{{detail="{detail}",reason="no_match"}} 1.0' in metrics

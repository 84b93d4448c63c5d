"""Harnesses that fork, prune or edit, and a very long loop of ids, on real processes."""

from concurrent.futures import ThreadPoolExecutor

from rollbook.core import limits
from rollbook.stub.model import Model
from rollbook.stub.script import Call, Reply, Script, Task
from tests.cluster.support import trained
from tests.cluster.token_loop import Loop
from tests.engines.formats import TOOLS
from tests.engines.support import samples


def with_result(agent, text, task=None):
    other, (first, reply, result) = agent.snapshot(), agent.messages
    other.messages = [first | {"content": task or first["content"]}, reply, result | {"content": text}]
    return other


def test_neither_an_old_agent_that_prunes_nor_an_unacked_report_is_trained_on(scene):
    agent = scene.agent(tools=TOOLS)
    first = agent.turn(stub={"tool_calls": 1})
    scene.checkpoint().take().restore().ok()
    with_result(agent, "The old sandbox's output.", "(omitted)").turn(stub={"tool_calls": 1})
    report = with_result(agent, "You are the fork.").delivered(stub={"text": "The bug is in the parser."})
    last = with_result(agent, f"<report>{report.message['content']}</report>", "(omitted)").turn()
    scene.cluster.post(f"/v1/rollouts/{agent.rollout}/finish", last_call=last).ok()
    assert trained(agent) == {first, last}
    agent.ack(report.id)
    assert trained(agent) == {first, report.id, last}


def test_a_command_that_lost_its_cd_is_linked_and_starts_a_sample_of_the_tokens_that_were_sent(
    scene, monkeypatch
):
    replies = (
        Reply(calls=(Call(TOOLS[0]["function"]["name"], {"command": "cd /repo && ls"}),)),
        Reply("Done."),
    )
    monkeypatch.setattr(scene.upstream, "generate", Model(0, script=Script((Task(replies),))).generate)
    agent = scene.agent(tools=TOOLS)
    first = agent.turn()
    agent.messages[1]["tool_calls"][0]["function"]["arguments"] = '{"command": "ls"}'
    assert agent.link(second := agent.turn()) == ("verified", first)
    rows = agent.rows("?include=tokens")
    assert [sample.token_ids for sample in samples(agent.ack_all())] == [
        rows[call]["prompt_token_ids"] + rows[call]["token_ids"] for call in (first, second)
    ]


def test_a_loop_of_ids_keeps_its_links_in_a_rollout_too_long_to_be_listed(scene):
    loop = Loop(scene)
    calls = [loop.turn()]
    others = scene.agent(stub={"tokens": 1})
    others.rollout = loop.rollout
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda seed: others.ask(seed=seed).ok(), range(limits.TOKEN_PARENTS)))
    calls += [loop.turn(), loop.turn()]
    assert [loop.link(call) for call in calls[1:]] == [("verified", call) for call in calls[:-1]]

"""A child goes on from its prefix, however its harness quotes replies."""

import pytest

from rollbook import Rollbook
from tests.engines.support import samples
from tests.habits.parrot import call as ask
from tests.habits.parrot import user
from tests.habits.support import go_on, last_sent, prefilled, references


def go_on_in_a_child(agent, at):
    """The parent is deleted, so the child can use only its own copy."""
    book, child = Rollbook.from_dir(agent.cluster.dir), agent.scene.agent().rollout
    assert [each.state for each in book.fork(agent.rollout, at=at, into=[child])] == ["forked"]
    book.cancel(agent.rollout)
    book.delete_rollout(agent.rollout)
    agent.rollout = agent.fields["user"] = child


def test_a_child_refers_to_the_items_of_every_reply_in_its_prefix(scene):
    agent, items, spelled = scene.agent(), [user("Go.")], [user("Go.")]
    for turn in range(7):
        used = {"id": f"t{turn}", "type": "function", "function": {"name": "run", "arguments": "{}"}}
        said = {"content": "Look." * (turn % 3), "reasoning_content": f"Hm {turn}.", "tool_calls": [used]}
        reply = ask(agent, "responses", input=items, say=said).ok()
        assert last_sent(agent) == spelled
        items += *references(reply), {"type": "function_call_output", "call_id": used["id"], "output": "ok"}
        spelled += said | {"role": "assistant"}, {"role": "tool", "tool_call_id": used["id"], "content": "ok"}
        if turn in (2, 4):
            go_on_in_a_child(agent, at := reply["id"])
    [sample] = samples(agent.ack_all())
    assert (len(sample.calls), sample.split["reason"], sample.split["parent"]) == (2, "fork", at)
    assert ask(agent, "responses", input=items[:4]).error == (400, "item_not_found")


def test_a_child_finds_just_the_items_that_a_pruned_history_kept(scene):
    """Two replies were merged into one turn, which lacks their reasoning and their first tool calls."""
    agent, kept, pruned = scene.agent(), [], []
    for turn in range(2):
        function = {"name": "run", "arguments": "{}"}
        used = [{"id": f"t{turn}{each}", "type": "function", "function": function} for each in "ab"]
        said = {"content": f"Löök {turn}.", "reasoning_content": "Hm.", "tool_calls": used}
        items = references(ask(agent, "responses", input=[user(f"Go {turn}.")], say=said).ok())
        pruned += items[::2]
        kept += items[1::2]
    items = [user("[pruned]"), {"role": "assistant", "content": "So: "}, *kept, user("More.")]
    reply = ask(agent, "responses", input=items, instructions="Be brief.").ok()
    merged = last_sent(agent)[2]
    assert merged["content"] == "So: Löök 0.Löök 1."
    assert [each["id"] for each in merged["tool_calls"]] == ["t0b", "t1b"]
    for first in "[pruned]", "[pruned]", "[pruned again]", "[pruned again]":
        go_on_in_a_child(agent, reply["id"])
        items = [user(first), *items[1:], *references(reply), user("More.")]
        reply = ask(agent, "responses", input=items, instructions="Be brief.").ok()
        assert last_sent(agent)[2] == merged
    for item in pruned:
        assert ask(agent, "responses", input=[user("Go."), item, *items]).error == (400, "item_not_found")


def test_a_child_refers_to_items_from_before_its_parents_history_changed(scene):
    agent, items = scene.agent(), [user("Go.")]
    for _ in range(2):
        reply = ask(agent, "responses", input=items).ok()
        items = [user("[pruned]"), *items[1:], *references(reply), user("More.")]
    go_on_in_a_child(agent, reply["id"])
    assert ask(agent, "responses", input=items).status == 200


@pytest.mark.parametrize("continued, detail", [(False, "turn_changed"), (True, None)])
def test_a_childs_pruned_history_is_not_blamed_on_its_tools(scene, continued, detail):
    agent = scene.agent()
    at = agent.delivered(say="abcd", max_tokens=2 if continued else 99)
    if continued:
        at = prefilled(agent, "ab", say="cd")
    go_on(agent, "abcd")
    go_on_in_a_child(agent, at.id)
    agent.messages[0] = user("[pruned]")
    own = agent.turn()
    assert agent.link(own) == ("unresolved", "no_match")
    assert agent.rows()[own]["parent"].get("detail") == detail

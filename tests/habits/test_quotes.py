"""Ways to quote a reply other than word for word: after a prefill, with its stop string, or by its items."""

import pytest

from rollbook.core.shard.state.call_index import SCANNED_CALLS
from tests.engines.support import samples
from tests.habits.parrot import assistant, call, system, user
from tests.habits.support import CAT, DOG, GO_ON, go_on, last_sent, picture, prefilled, references
from tests.support.scene import RETRY

STOP = {"stop": ["</act>"], "say": "<act>ls</act> and more"}


def test_a_prefill_on_every_turn_is_one_sample_that_trains_on_no_prefill(scene):
    agent, calls = scene.agent(max_tokens=99), []
    for turn in range(3):
        reply = call(agent, "messages", messages=[*agent.messages, assistant("{")], say=f"{turn}}}").ok()
        go_on(agent, "{" + reply["content"][0]["text"])
        calls.append(reply["id"])
    assert [agent.link(each) for each in calls[1:]] == [("verified", each) for each in calls[:2]]
    [sample] = samples(agent.ack_all())
    trained = "".join(chr(id) for id, mask in zip(sample.token_ids, sample.loss_mask, strict=True) if mask)
    assert trained == "0}\x031}\x032}\x03"


def test_the_history_and_the_images_are_whole_after_a_prefill_and_after_a_cut_reply(scene):
    agent = scene.agent()
    agent.turn()
    agent.messages[-1] = user([picture(CAT)])
    cut = prefilled(agent, "{", say="abcd", max_tokens=2)
    rest = prefilled(agent, "{ab", say="cd")
    go_on(agent, "{abcd", [picture(DOG)])
    last = prefilled(agent, "[", say="]")
    assert [agent.link(each.id) for each in (rest, last)] == [("verified", cut.id), ("verified", rest.id)]
    after = call(agent, "responses", previous_response_id=last.id, input="Done?").ok()
    assert agent.link(after["id"]) == ("verified", last.id)
    assert samples(agent.ack_all())[-1].media == [picture(CAT), picture(DOG)]


@pytest.mark.parametrize("start", ["", "{"])
def test_a_cut_reply_that_was_trimmed_is_not_taken_for_a_prefill(scene, start):
    agent = scene.agent()
    agent.turn()
    cut = {"say": "one two", "max_tokens": 4}
    prefilled(agent, start, **cut) if start else agent.delivered(**cut)
    assert agent.link(prefilled(agent, f"{start}one").id) == ("unresolved", "no_match")


def test_several_samples_of_one_prefill_share_a_parent_and_a_retry_is_replayed(scene):
    agent = scene.agent()
    first = agent.turn()
    calls = [prefilled(agent, "{", seed=seed).id for seed in (1, 2)]
    assert [agent.link(each) for each in calls] == [("verified", first)] * 2
    assert prefilled(agent, "{", seed=2, headers=RETRY).id == calls[1]


def test_a_prefill_to_which_the_model_added_nothing_is_no_quote_of_that_reply(scene):
    agent = scene.agent()
    first = agent.turn()
    calls = [prefilled(agent, "Done.", say="", seed=seed).id for seed in (1, 2)]
    assert prefilled(agent, "Done.", say="", seed=2, headers=RETRY).id == calls[1]
    assert [agent.link(each) for each in calls] == [("verified", first)] * 2


def test_a_last_turn_that_is_not_to_be_continued_is_no_prefill(scene):
    agent = scene.agent()
    agent.turn()
    assert agent.link(agent.delivered(messages=[*agent.messages, assistant("{")]).id)[0] == "unresolved"


@pytest.mark.parametrize("name", ["stop_reason", "matched_stop"])
@pytest.mark.parametrize("echo, count", [("<act>ls</act>", 1), ("<act>ls", 2)])
def test_a_stop_string_may_be_put_back(scene, name, echo, count):
    agent = scene.agent(**STOP, stop_is_called=name)
    first = agent.delivered()
    go_on(agent, echo)
    assert agent.link(agent.delivered().id) == ("verified", first.id)
    assert len(samples(agent.ack_all())) == count


def test_a_stop_string_may_be_put_back_in_a_rollout_of_many_calls(scene):
    agent = scene.agent(**STOP)
    for _ in range(SCANNED_CALLS + 3):
        agent.ask().ok()
        go_on(agent, "<act>ls</act>")
    assert [len(sample.calls) for sample in samples(agent.ack_all())] == [SCANNED_CALLS + 3]


@pytest.mark.parametrize("said, echo", [("<act>ls", "<act>ls</act>"), (STOP["say"], "<act>ls</run>")])
def test_one_that_the_model_did_not_write_may_not(scene, said, echo):
    agent = scene.agent(stop=["</act>", "</run>"], say=said)
    agent.delivered()
    go_on(agent, echo)
    answer = agent.delivered()
    assert agent.rows()[answer.id]["parent"]["detail"] == "reply_edited"


def test_items_of_every_kind_are_looked_up_over_several_turns(scene):
    calls = [{"id": id, "type": "function", "function": {"name": "run", "arguments": "{}"}} for id in "ab"]
    said = {"content": "Looking.", "reasoning_content": "Hm.", "tool_calls": calls}
    agent, items = scene.agent(say=said), [user("Go.")]
    results = [{"type": "function_call_output", "call_id": id, "output": "done"} for id in "ab"]
    for _ in range(3):
        items += *references(call(agent, "responses", input=items).ok()), *results
    assert last_sent(agent)[1] == last_sent(agent)[4] == assistant("") | said
    assert [len(sample.calls) for sample in samples(agent.ack_all())] == [3]


def test_a_reference_tells_equal_replies_apart_and_outlasts_a_changed_history(scene):
    agent = scene.agent()
    first, _ = (call(agent, "responses", input="Go.", seed=seed).ok() for seed in (1, 2))
    items = [user("Go."), {"id": first["output"][0]["id"]}, user("More.")]
    assert agent.link(call(agent, "responses", input=items).ok()["id"]) == ("verified", first["id"])
    items[0] = user("[pruned]")
    changed = call(agent, "responses", input=items).ok()
    last = call(agent, "responses", input=[*items, *references(changed), user("Again.")]).ok()
    assert agent.link(changed["id"])[0] == "unresolved"
    assert agent.link(last["id"]) == ("verified", changed["id"])


def test_an_item_that_this_rollout_was_not_sent_is_refused(scene):
    agent, other = scene.agents(2)
    own, others = (call(each, "responses", input="Go.").ok()["output"][0]["id"] for each in (agent, other))
    for id in others, own.replace("msg_", "rs_"), own.replace("msg_", "fc_") + "-0", "msg_68af", "é":
        assert call(agent, "responses", input=[{"id": id}]).error == (400, "item_not_found")


def test_each_way_to_quote_a_discarded_reply_gets_a_410(scene):
    agent = scene.agent(**STOP)
    checkpoint = scene.checkpoint().take()
    first = call(agent, "responses", input=agent.messages).ok()
    checkpoint.restore().ok()
    gone = 410, "discarded_history"
    assert call(agent, "responses", input=[*agent.messages, *references(first), user("More.")]).error == gone
    go_on(agent, "<act>ls</act>")
    assert agent.ask().error == gone
    assert agent.ask(messages=[*agent.messages, assistant("{")], **GO_ON).error == gone


def test_a_system_message_that_has_expired_is_not_shown_and_breaks_no_link(scene):
    agent, passing = scene.agent(max_tokens=99), system("Hurry.") | {"clear_at": "next_user_message"}
    first = call(agent, "messages", messages=[user("Go."), passing]).ok()
    assert last_sent(agent) == [user("Go."), system("Hurry.")]
    second = call(agent, "messages", messages=[user("Go."), passing, assistant("Fine."), user("More.")]).ok()
    assert last_sent(agent) == [user("Go."), assistant("Fine."), user("More.")]
    assert agent.link(second["id"]) == ("verified", first["id"])


def test_a_number_of_replies_that_is_text_is_called_that(scene):
    assert "it is text" in scene.agent().ask(n="1").json["error"]["message"]

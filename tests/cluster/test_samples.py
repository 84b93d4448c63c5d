"""Samples over HTTP, token for token against what the model generated."""

import json

import pytest

from tests.support.scene import RETRY


def listing(scene, path):
    answer = scene.cluster.get(path)
    assert answer.status == 200, answer
    *items, end = map(json.loads, answer.body.splitlines())
    assert (end["end"], end["count"]) == (True, len(items))
    return [item for item in items if item["rollout"] in scene.rollouts], end


def samples(agent):
    """Also checks each sample's tokens, mask and logprobs, and that the other listing agrees."""
    found, end = listing(agent.scene, f"/v1/rollouts/{agent.rollout}/samples")
    rows = agent.rows("?include=reply")
    trained = []
    for sample in found:
        made = [agent.upstream.generations[rows[call]["reply"]["content"]] for call in sample["calls"]]
        assert sample["token_ids"] == made[-1].prompt_token_ids + made[-1].token_ids
        mask, logprobs = [0] * len(sample["token_ids"]), [0.0] * len(sample["token_ids"])
        for span, generation in zip(sample["spans"], made, strict=True):
            where = slice(span["start"], span["end"])
            assert sample["token_ids"][: span["end"]] == generation.prompt_token_ids + generation.token_ids
            assert sample["token_ids"][where] == generation.token_ids
            if span["trained"]:
                mask[where], logprobs[where] = [1] * len(generation.token_ids), generation.logprobs
                trained.append(span["call"])
        assert (sample["loss_mask"], sample["logprobs"]) == (mask, logprobs)
        assert sample["left_out"] == end["left_out"]
    assert sorted(trained + [each["call"] for each in end["left_out"]]) == sorted(rows)
    assert [s for s in listing(agent.scene, "/v1/samples")[0] if s["rollout"] == agent.rollout] == found
    return found, end


def runs(agent):
    return sorted(sample["calls"] for sample in samples(agent)[0])


def reasons(agent):
    return {each["call"]: each["reason"] for each in samples(agent)[1]["left_out"]}


def test_a_finished_rollout_is_one_sample_with_its_reward(scene):
    agent = scene.agent()
    calls = [agent.take(agent.ask()) for _ in range(4)]
    agent.tell("finish", last_call=calls[-1], metadata={"reward": 0.5}).ok()
    [sample], end = samples(agent)
    assert sample["calls"] == calls
    assert sample["split"] == {"reason": "root", "call": calls[0]}
    for line in sample, end:
        assert (line["state"], line["metadata"]) == ("finished", {"reward": 0.5})


def test_a_rollout_with_no_calls_has_no_samples(scene):
    (agent := scene.agent()).tell("start").ok()
    found, end = samples(agent)
    assert (found, end["state"]) == ([], "live")


def test_a_fork_trains_on_its_shared_turns_once(scene):
    agent = scene.agent()
    first = agent.turn()
    clone = agent.snapshot()
    clone.messages[-1] = {"role": "user", "content": "Try another way."}
    left, right = agent.turn(), clone.turn()
    agent.ack(left, right)
    found, end = samples(agent)
    assert [[(span["call"], span["trained"]) for span in sample["spans"]] for sample in found] == [
        [(first, True), (left, True)],
        [(first, False), (right, True)],
    ]
    assert end["split_counts"] == {"root": 1, "fork": 1}


def test_dropped_reasoning_splits_the_rollout_and_loses_no_token(scene):
    agent, calls = scene.agent(stub={"reasoning": True}), []
    for _ in range(3):
        calls.append(agent.turn())
        agent.messages[-2] = {"role": "assistant", "content": agent.messages[-2]["content"]}
    agent.ack(calls[-1])
    found, end = samples(agent)
    assert [sample["calls"] for sample in found] == [[call] for call in calls]
    assert end["split_counts"] == {"root": 1, "reasoning_dropped": 2}
    assert found[1]["split"]["token"] == found[0]["spans"][0]["start"]


def test_reasoning_dropped_from_older_turns_names_the_first_of_them(scene):
    agent = scene.agent(stub={"reasoning": True})
    first, second = agent.turn(), agent.turn()
    agent.messages = [{"role": turn["role"], "content": turn["content"]} for turn in agent.messages]
    agent.ack(third := agent.turn())
    found, _ = samples(agent)
    assert [sample["calls"] for sample in found] == [[first, second], [third]]
    split = found[1]["split"]
    assert (split["reason"], split["parent"], split["detail"]) == ("reasoning_dropped", second, first)


def test_a_sub_agent_on_the_same_url_does_not_split_its_parent(scene):
    agent = scene.agent()
    helper = agent.snapshot()
    helper.messages = [{"role": "user", "content": "Find the config file."}]
    calls = [each.turn() for each in (agent, helper, agent, helper, agent)]
    agent.ack(*calls[-2:])
    assert runs(agent) == sorted([calls[0::2], calls[1::2]])


def test_compaction_starts_a_sample_and_keeps_the_one_before(scene):
    agent = scene.agent()
    before = [agent.turn(), agent.turn()]
    agent.messages = [{"role": "user", "content": "Summary: the test still fails."}, *agent.messages[-2:]]
    after = [agent.turn(), agent.turn()]
    agent.ack(before[-1], after[-1])
    found, end = samples(agent)
    assert [sample["calls"] for sample in found] == [before, after]
    assert end["split_counts"] == {"root": 1, "unresolved": 1}
    assert found[1]["split"]["detail"] == agent.link(after[0])[1]


def test_a_reply_that_the_harness_discards_is_not_trained_on(scene):
    agent = scene.agent()
    first, discarded = agent.turn(), agent.delivered().id
    agent.messages.append({"role": "user", "content": "That was not a valid command."})
    agent.ack(corrected := agent.turn())
    assert (runs(agent), reasons(agent)) == ([[first, corrected]], {discarded: "unproven"})


def test_retries_leave_no_dead_branch(scene):
    agent = scene.agent()
    first = agent.turn()
    agent.generating()
    retry = agent.send(RETRY)
    agent.wait_for_fates("delivered", "abandoned", "open")
    agent.let_generate()
    unused, second = retry.answer().id, agent.turn()
    agent.ack(third := agent.turn())
    assert runs(agent) == [[first, second, third]]
    left_out = samples(agent)[1]["left_out"]
    assert [(each["reason"], each["detail"]) for each in left_out] == [
        ("abandoned", "retried"),
        ("superseded", second),
    ]
    assert left_out[1]["call"] == unused


def test_of_equal_requests_none_counts_until_one_is_acked(scene):
    agent = scene.agent()
    early, late = agent.delivered().id, agent.delivered().id
    assert (runs(agent), reasons(agent)) == ([], {early: "unproven", late: "unproven"})
    agent.tell("ack", call=early).ok()
    assert (runs(agent), reasons(agent)) == ([[early]], {late: "superseded"})
    agent.tell("ack", call=late).ok()
    assert runs(agent) == sorted([[early], [late]])


@pytest.mark.parametrize("quoted", [True, False])
def test_a_restore_gives_the_checkpoints_samples_whatever_came_later(scene, quoted):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    early, late = agent.delivered(), agent.delivered()
    agent.take(early)
    if quoted:  # By a call that is carried, so that the checkpoint has the quote but not the child.
        agent.generating(prefix=f"/t/{scene.cluster.status()['timeline']}")
    checkpoint.take()
    then, _ = listing(scene, f"{checkpoint.path}/samples")
    assert [sample["calls"] for sample in then] == ([[early.id]] if quoted else [])

    agent.let_generate()
    agent.turn()
    agent.tell("finish", last_call=late.id, metadata={"reward": 1}).ok()
    assert listing(scene, f"{checkpoint.path}/samples")[0] == then
    checkpoint.restore().ok()
    assert samples(agent)[0] == listing(scene, f"{checkpoint.path}/samples")[0] == then


def test_an_owed_call_is_omitted_until_it_is_replayed(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    agent.ack(first := agent.turn())
    [exchange] = checkpoint.hold(agent)
    checkpoint.commit().ok()
    held = exchange.answer().id
    assert [sample["calls"] for sample in listing(scene, f"{checkpoint.path}/samples")[0]] == [[first]]
    checkpoint.restore().ok()
    assert (runs(agent), reasons(agent)) == ([[first]], {held: "owed"})
    assert agent.turn() == held
    agent.ack(held)
    assert runs(agent) == [[first, held]]


def test_the_feed_gives_each_ending_once_from_any_worker(scene):
    _, cursor = scene.feed()
    agents = scene.agents(8)
    for n, agent in enumerate(agents[1:]):
        agent.tell("finish", metadata={"n": n}).ok()
    agents[0].tell("cancel").ok()
    found, end = listing(scene, f"/v1/endings?cursor={cursor}")
    assert {each["rollout"]: (each["state"], each["metadata"]) for each in found} == {
        agents[0].rollout: ("cancelled", {}),
        **{agent.rollout: ("finished", {"n": n}) for n, agent in enumerate(agents[1:])},
    }
    for n, each in enumerate(found):
        assert listing(scene, f"/v1/endings?cursor={each['cursor']}")[0] == found[n + 1 :]
    assert listing(scene, f"/v1/endings?cursor={end['cursor']}&wait_s=0.3")[0] == []


def test_a_cursor_crosses_a_restore_only_when_told_of_it(scene):
    read, unread, in_pause, after = scene.agents(4)
    checkpoint = scene.checkpoint()
    _, start = scene.feed()
    read.tell("finish").ok()
    end = listing(scene, f"/v1/endings?cursor={start}")[1]
    unread.tell("finish").ok()
    checkpoint.prepare().ok()
    in_pause.tell("finish").ok()
    checkpoint.commit().ok()
    after.tell("finish", metadata="undone").ok()
    timeline = checkpoint.restore().ok()["timeline"]
    after.tell("finish", metadata="again").ok()

    assert scene.cluster.get(f"/v1/endings?cursor={end['cursor']}").error == (410, "timeline_ended")
    stale = f"/v1/rollouts/{read.rollout}/samples?timeline={end['timeline']}"
    assert scene.cluster.get(stale).error == (410, "timeline_ended")
    found, _ = listing(scene, f"/v1/endings?cursor={end['cursor']}&timeline={timeline}")
    assert sorted((each["rollout"], each["metadata"] or "") for each in found) == sorted(
        [(unread.rollout, ""), (after.rollout, "again")]
    )


@pytest.mark.parametrize(
    ("path", "error"),
    [
        ("/v1/endings?cursor=17", (400, "invalid_cursor")),
        ("/v1/endings?cursor=1.0123456789abcdef.1.0.0.0.0.0.0", (400, "invalid_cursor")),
        ("/v1/endings?wait_s=600", (400, "invalid_request")),
        ("/v1/endings?timeline=99999", (400, "unknown_timeline")),
        ("/v1/samples?state=done", (400, "invalid_request")),
        ("/v1/checkpoints/never-taken/samples", (404, "unknown_checkpoint")),
    ],
)
def test_a_bad_request_is_refused_by_name(scene, path, error):
    assert scene.cluster.get(path).error == error

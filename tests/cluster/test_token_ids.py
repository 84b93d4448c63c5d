"""The promises for a trainer's own loop, which sends token ids."""

import json

import pytest
from openai import OpenAI

from tests.cluster.token_loop import Loop, either_route
from tests.engines.support import samples
from tests.support.scene import RETRY


@either_route
def test_a_loop_gives_one_sample_of_its_own_tokens(scene, route):
    loop = Loop(scene, route)
    calls, logprobs = [], [0] * len(loop.ids)
    for _ in range(3):
        answer = loop.delivered()
        logprobs += [*loop.read(answer)[2], 0, 0]
        calls.append(loop.take(answer))
    assert [loop.link(call) for call in calls] == [("root", None), *(("verified", c) for c in calls[:-1])]
    [sample] = samples(loop.ack_all())
    assert (sample.calls, sample.token_ids, sample.logprobs) == (calls, loop.ids[:-2], logprobs[:-2])
    assert sample.loss_mask == [int(value < 0) for value in logprobs[:-2]]
    assert loop.rows("?include=reply")[calls[0]]["reply"]["content"]


@either_route
def test_hold_abandon_replay_and_restore(scene, route):
    stays, leaves = Loop(scene, route), Loop(scene, route)
    first, other = stays.turn(), leaves.turn()
    saved, checkpoint = stays.ids, scene.checkpoint()
    held, given_up = checkpoint.hold(stays, leaves)
    assert not held.has_bytes()
    given_up.close()
    leaves.wait_for_fates("delivered", "abandoned")
    checkpoint.commit().ok()
    reply, generated = held.answer(), stays.generated
    assert stays.ask(RETRY).body == reply.body and stays.generated == generated
    second = stays.take(reply)
    assert checkpoint.kinds() == {first: "delivered", other: "delivered", second: "held"}
    stays.turn()

    checkpoint.restore().ok()
    assert stays.ask().error == (410, "discarded_history")
    stays.ids, generated = saved, stays.generated
    again = stays.delivered()
    assert again.body == reply.body and stays.generated == generated
    stays.take(again)
    assert stays.link(stays.turn()) == ("verified", second)
    assert leaves.link(leaves.turn()) == ("verified", other)


def test_a_parent_is_never_guessed(scene):
    loop = Loop(scene)
    start, same = loop.ids, {"text": "one two six ten"}

    def link_of(ids, **fields):
        loop.ids = ids
        call, tokens, _ = loop.read(loop.delivered(**fields))
        return loop.link(call), call, tokens

    _, whole, reply = link_of(start, stub=same)
    assert link_of(start + reply)[0] == ("verified", whole)
    assert link_of([*start, *reply[:-1], 5])[0] == ("unresolved", "no_match")
    assert link_of([*start, *reply[:-1], 10 * reply[-1] % 2**32])[0] == ("unresolved", "no_match")
    link, _, part = link_of(start, stub=same, max_tokens=2)
    assert link == ("root", None) and part == reply[:2]
    assert link_of([*start, *part, 5])[0] == ("unresolved", "ambiguous")  # Or its harness cut the whole one.
    assert link_of([*start, *reply, 5])[0] == ("unresolved", "ambiguous")
    link_of(start, stub=same, max_tokens=2)
    assert link_of([*start, *part, 6])[0] == ("unresolved", "ambiguous")


def test_token_ids_go_on_from_a_chat_call_and_from_the_other_route(scene):
    agent = scene.agent(return_token_ids=True)
    chat = agent.delivered().ok()
    loop = Loop(scene, "generate", agent.rollout)
    loop.ids = [*chat["prompt_token_ids"], *chat["choices"][0]["token_ids"], 9]
    second = loop.turn()
    loop.route = "v1/completions"
    third = loop.turn()
    assert [sample.calls for sample in samples(loop.ack_all())] == [[chat["id"], second, third]]
    loop.route = "v1/responses"
    refused = loop.ask(input="Go on.", previous_response_id=third)
    assert refused.status == 400 and b"token ids" in refused.body


@pytest.mark.filterwarnings("ignore:deprecated")  # OpenAI has retired the route, which engines still serve.
def test_streams_are_whole(scene):
    loop = Loop(scene, "generate")
    event, done = loop.ask(stream=True, sampling_params={"max_new_tokens": 3}).body.split(b"\n\n")[:2]
    assert json.loads(event[6:])["meta_info"]["finish_reason"] == {"type": "length", "length": 3}
    assert done == b"data: [DONE]"
    with OpenAI(
        base_url=f"{scene.cluster.next_worker()}/r/{loop.rollout}/v1", api_key=scene.cluster.token
    ) as sdk:
        options = {"extra_body": {"stub": {"text": "Hello."}}, "stream_options": {"include_usage": True}}
        text, usage = sdk.completions.create(model="stub", prompt=[[1, 2]], stream=True, **options)
    assert text.choices[0].text.strip() == "Hello." and usage.usage.prompt_tokens == 2


def test_generate_has_the_defaults_of_sglang_in_the_words_of_both_engines(scene):
    loop = Loop(scene, "generate")
    loop.delivered(sampling_params={"sampling_seed": 3, "regex": "a+", "no_stop_trim": True, "top_p": 0.5})
    expected = {"max_tokens": 128, "temperature": 1, "top_k": -1, "top_p": 0.5, "seed": 3, "regex": "a+"}
    expected |= {"structured_outputs": {"regex": "a+"}, "include_stop_str_in_output": True}
    assert expected.items() <= scene.upstream.requests[loop.rollout][0].items()


BAD = [
    *(("v1/completions", {"prompt": text}, "not text") for text in ("Hello", ["Hello"])),
    *(
        ("v1/completions", {"prompt": ids}, "from 0 to 2^32")
        for ids in (None, [], [[]], 125, [-1], [2**32], [1.5], [1, "2"], [True], [[1], 2], {"a": 1})
    ),
    ("v1/completions", {"prompt": [[1], [2]]}, "one prompt"),
    *(("v1/completions", {key: 2}, f"`{key}` must be 1") for key in ("n", "best_of")),
    *(
        ("v1/completions", {key: value}, f"`{key}`")
        for key, value in [("echo", True), ("prompt_logprobs", 0)]
    ),
    ("v1/completions", {"logprobs": "all"}, "`logprobs`"),
    ("generate", {"input_ids": None, "text": "Hello"}, "Tokenise"),
    ("generate", {"input_ids": [2**40]}, "`input_ids`"),
    ("generate", {"image_data": ["cat.png"]}, "`image_data`"),
    ("generate", {"logprob_start_len": 0}, "`logprob_start_len`"),
    ("generate", {"sampling_params": {"n": 4}}, "`n` must be 1"),
    ("generate", {"sampling_params": {"max_tokens": 4}}, "`sampling_params.max_tokens`"),
    ("generate", {"sampling_params": [{}]}, "`sampling_params`"),
]


def test_what_cannot_be_recorded_is_refused_by_name(scene):
    loop = Loop(scene)
    for loop.route, fields, cause in BAD:
        answer = loop.ask(**fields)
        assert answer.status == 400 and cause in answer.json["error"]["message"], fields
    assert not loop.generated and not loop.rows()

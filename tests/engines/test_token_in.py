"""Token-in mode on a real cluster, with a real tokenizer and replies that do not survive being re-encoded."""

import anthropic
import pytest
from transformers import AutoTokenizer

from rollbook import Rollbook
from rollbook.stub import routed_experts
from rollbook.stub.vocabulary import Real
from tests.engines.formats import TOOLS
from tests.engines.support import ENGINES, SMOL, experts, running_scene, samples, send_and_abort

TURNS = 8


@pytest.fixture(scope="module")
def tokenizer():
    return AutoTokenizer.from_pretrained(SMOL)


@pytest.fixture(scope="module", params=ENGINES)
def scene(request, tmp_path_factory):
    directory, options = tmp_path_factory.mktemp(request.param), ["--tokenizer", SMOL, "--routed-experts"]
    with running_scene(
        directory, request.param, *options, vocabulary=Real(SMOL), routed_experts=True
    ) as scene:
        yield scene


def rows_of(agent):
    return list(agent.rows("?include=reply,tokens,routed_experts").values())


def full_render(tokenizer, messages):
    return tokenizer.apply_chat_template(messages, add_generation_prompt=True, tokenize=False)


def test_without_it_retokenising_splits_a_rollout(tmp_path, tokenizer):
    with running_scene(tmp_path, "vllm", vocabulary=Real(SMOL)) as scene:
        agent = scene.agent()
        for _ in range(TURNS):
            agent.turn()
        *earlier, _ = rows = rows_of(agent)
        changed = [r for r in earlier if tokenizer.encode(tokenizer.decode(r["token_ids"])) != r["token_ids"]]
        assert {row["parent"]["link"] for row in rows[1:]} == {"verified"}
        assert len(samples(agent)) == 1 + len(changed) > 2


@pytest.mark.parametrize("sticky", [True, False], ids=["from the cache", "from the ledger"])
def test_with_it_a_rollout_is_one_sample(scene, tokenizer, sticky):
    agent, asked = scene.agent(), []
    for _ in range(TURNS):
        asked.append(agent.messages)
        agent.turn(at=scene.cluster.workers[0 if sticky else len(asked) % 2])
    rows = rows_of(agent)
    [sample] = samples(agent)
    assert sample.calls == [row["id"] for row in rows]
    assert tokenizer.encode(tokenizer.decode(sample.token_ids)) != sample.token_ids
    assert sum(sample.loss_mask) == sum(len(row["token_ids"]) for row in rows) > 16 * TURNS
    for row, messages, sent in zip(rows, asked, scene.upstream.requests[agent.rollout], strict=True):
        assert row["prompt_token_ids"] == sent["prompt"]
        assert tokenizer.decode(sent["prompt"]) == full_render(tokenizer, messages)
        assert experts(row["routed_experts"]) == routed_experts(row["prompt_token_ids"] + row["token_ids"])
    before = rows[-2]["prompt_token_ids"] + rows[-2]["token_ids"]
    assert sent["routed_experts_start_len"] == sent["routed_experts_prompt_start"] == len(before) - 1


def test_a_child_goes_on_from_its_parents_very_tokens_and_experts(scene):
    book, agent, prefix = Rollbook.from_dir(scene.cluster.dir), scene.agent(tools=TOOLS), []
    for _ in range(3):
        calls = [agent.turn(), agent.turn(stub={"text": "Looking.", "tool_calls": 2})]
        book.finish(agent.rollout, last_call=calls[-1])
        (sample,), last = book.samples(agent.rollout, routed_experts=True), rows_of(agent)[-1]
        tokens = sample.token_ids.tolist()
        assert sample.calls == calls and tokens == last["prompt_token_ids"] + last["token_ids"]
        assert tokens[: len(prefix)] == prefix and not sample.loss_mask[: len(prefix)].any()
        routed = sample.routed_experts.reshape(len(tokens) - 1, -1).tolist()
        assert routed == experts(last["routed_experts"]) == routed_experts(tokens)
        book.fork(agent.rollout, at=calls[-1], into=[child := f"{agent.rollout}.a"])
        book.delete_rollout(agent.rollout)
        agent.rollout, prefix = child, tokens


def test_tools_dropped_reasoning_and_a_cut_reply_do_not_split_it(scene, tokenizer):
    agent = scene.agent(tools=TOOLS)
    answer = agent.delivered(stub={"text": "Looking.", "tool_calls": 2, "reasoning": True})
    choice, message = answer.json["choices"][0], answer.message
    assert (choice["finish_reason"], message["content"]) == ("tool_calls", "Looking.")
    assert message["reasoning_content"] and len({call["id"] for call in message["tool_calls"]}) == 2
    agent.take(answer)
    del agent.messages[1]["reasoning_content"]
    cut = agent.delivered(max_completion_tokens=5, logprobs=True)
    assert cut.json["choices"][0]["finish_reason"] == "length"
    agent.take(cut)
    agent.turn()
    [sample] = samples(agent)
    assert [each["logprob"] for each in cut.json["choices"][0]["logprobs"]["content"]] == rows_of(agent)[1][
        "logprobs"
    ]
    text = tokenizer.decode(sample.token_ids)
    assert "</tool_call><|im_end|>\n<|im_start|>tool\ndone<|im_end|>\n<|im_start|>tool\ndone" in text
    assert f"{cut.message['content']}<|im_end|>\n<|im_start|>user\nGo on." in text


def test_a_changed_history_is_rendered_as_the_client_sent_it(scene, tokenizer):
    agent = scene.agent()
    agent.turn(), agent.turn()
    agent.messages[2] = {"role": "user", "content": "[pruned]"}
    messages, call = agent.messages, agent.turn()
    assert agent.link(call)[0] == "unresolved"
    assert rows_of(agent)[-1]["prompt_token_ids"] == tokenizer.encode(full_render(tokenizer, messages))


def test_a_control_token_that_a_file_spells_stays_text(scene, tokenizer):
    """In a prompt that the server renders, and in one that extends its parent's."""
    agent, spelled = scene.agent(), {"role": "user", "content": 'EOS = "<|im_end|>"'}
    agent.messages = [spelled]
    agent.turn()
    agent.messages[-1] = spelled
    asked = agent.messages
    agent.turn()
    [sample], prompt = samples(agent), rows_of(agent)[-1]["prompt_token_ids"]
    assert len(sample.calls) == 2 and tokenizer.decode(prompt) == full_render(tokenizer, asked)
    assert prompt.count(tokenizer.eos_token_id) == 1 + len(asked)  # The template adds a system turn.


@pytest.fixture(params=ENGINES)
def own(request, tmp_path):
    """After a restore, `samples` would lack the unproven replies of later tests' agents."""
    options = "--tokenizer", SMOL, "--routed-experts"
    with running_scene(
        tmp_path, request.param, *options, vocabulary=Real(SMOL), routed_experts=True
    ) as scene:
        yield scene


def test_forks_and_a_restored_rollout_go_on_from_the_right_tokens(own):
    agent = own.agent()
    root = agent.turn()
    fork, saved = agent.snapshot(), agent.snapshot()
    checkpoint = own.checkpoint().take()
    agent.turn()
    checkpoint.restore().ok()
    calls = [saved.turn(seed=1), saved.turn()], [fork.turn(seed=2), fork.turn()]
    own.cluster.post(f"/v1/rollouts/{agent.rollout}/finish", used=[root, *calls[0], *calls[1]]).ok()
    assert sorted(sample.calls for sample in samples(agent)) == sorted([root, *each] for each in calls)


@pytest.mark.parametrize(
    "fields",
    [
        {"tools": TOOLS, "tool_choice": "required"},
        {"messages": [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}]},
    ],
)
def test_what_token_ids_cannot_say_goes_to_the_chat_endpoint(scene, fields):
    agent = scene.agent()
    agent.delivered(**fields)
    [sent] = scene.upstream.requests[agent.rollout]
    assert "prompt" not in sent and fields.items() <= sent.items()


def test_another_models_tokenizer_is_noticed(tmp_path):
    with running_scene(tmp_path, "vllm", "--tokenizer", SMOL) as scene:
        assert scene.agent().ask().error == (502, "wrong_tokenizer")


def test_another_dialect_streamed_is_one_sample_too(scene):
    agent = scene.agent()
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}"
    with anthropic.Anthropic(base_url=url, api_key=scene.cluster.token) as client:
        for _ in range(3):
            with client.messages.stream(model="stub", max_tokens=999, messages=agent.messages) as stream:
                reply = {"role": "assistant", "content": stream.get_final_message().content}
            agent.messages += [reply, {"role": "user", "content": "Go on."}]
    assert [len(sample.calls) for sample in samples(agent)] == [3]


def test_a_system_message_that_has_expired_leaves_the_prompt(scene, tokenizer):
    agent, hurry = scene.agent(), {"role": "system", "content": "Hurry.", "clear_at": "next_user_message"}
    messages, url = [*agent.messages, hurry], f"{scene.cluster.next_worker()}/r/{agent.rollout}"
    with anthropic.Anthropic(base_url=url, api_key=scene.cluster.token) as client:
        for _ in range(3):
            counted = client.messages.count_tokens(model="stub", messages=messages).input_tokens
            reply = client.messages.create(model="stub", max_tokens=999, messages=messages)
            assert counted == reply.usage.input_tokens + (reply.usage.cache_read_input_tokens or 0)
            messages += [{"role": "assistant", "content": reply.content}, {"role": "user", "content": "On."}]
    agent.wait_for_fates(*["delivered"] * 3)
    assert ["Hurry." in tokenizer.decode(row["prompt_token_ids"]) for row in rows_of(agent)] == [
        True,
        False,
        False,
    ]
    assert [len(sample.calls) for sample in samples(agent)] == [1, 2]


def test_an_aborted_reply_goes_on_and_the_rollout_is_still_one_sample(scene):
    agent, engine = scene.agent(stub={"reasoning": True}), scene.upstream
    first = agent.turn()
    exchange = send_and_abort(agent, engine)
    engine.resume()
    answer = exchange.answer()
    calls = [first, agent.take(answer), agent.turn()]
    asked, *_, rest = engine.requests[agent.rollout][1:-1]
    row = rows_of(agent)[1]
    assert rest["prompt"] == asked["prompt"] + row["token_ids"][:1]
    assert experts(row["routed_experts"]) == routed_experts(asked["prompt"] + row["token_ids"])
    assert answer.message["reasoning_content"] and "think>" not in answer.message["content"]
    [sample] = samples(agent)
    assert (sample.calls, sample.spans[1]["restarts"]) == (calls, 0)


def test_a_reply_that_a_retry_adopts_keeps_the_rollout_in_one_sample(scene):
    agent, checkpoint, (here, there, *_) = scene.agent(), scene.checkpoint(), scene.cluster.workers
    first = agent.turn()
    dropped = agent.generating(at=here)
    checkpoint.prepare().ok()
    dropped.reset()
    agent.wait_for_fates("delivered", "abandoned")
    checkpoint.commit().ok()
    agent.let_generate()
    adopted, last = agent.turn(at=there), agent.turn(at=there)
    [sample] = samples(agent)
    assert (sample.calls, agent.generated) == ([first, adopted, last], 3)


@pytest.mark.parametrize("worker", [0, 1], ids=["from the cache", "from the ledger"])
def test_a_count_is_of_the_prompt_that_extends_the_parent(scene, worker):
    agent = scene.agent()
    agent.turn(at=scene.cluster.workers[0], stub={"reasoning": True, "tool_calls": 0})
    messages = [{"role": each["role"], "content": each["content"]} for each in agent.messages]
    url = f"{scene.cluster.workers[worker]}/r/{agent.rollout}"
    with anthropic.Anthropic(base_url=url, api_key=scene.cluster.token) as client:
        counted = client.messages.count_tokens(model="stub", messages=messages).input_tokens
        reply = client.messages.create(model="stub", messages=messages, max_tokens=5)
    assert counted == reply.usage.input_tokens + (reply.usage.cache_read_input_tokens or 0)
    assert len(samples(agent)) == 1

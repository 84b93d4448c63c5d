"""A client gives up on a slow request, leaves its socket open and retries. Either may arrive first."""

from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from tests.cluster.support import trained
from tests.support.waiting import until


def tries(count, key=None):
    """The headers of a request and of its retry."""
    keyed = {"Idempotency-Key": key} if key else {}
    return [{"x-stainless-retry-count": str(each), **keyed} for each in (count, count + 1)]


MARKED = [pytest.param(*tries(0, "turn-1"), id="key"), pytest.param(*tries(1), id="count")]
marked = pytest.mark.parametrize(("first", "again"), MARKED)


def owed_call(scene, agent):
    checkpoint = scene.checkpoint()
    [held] = checkpoint.hold(agent)
    checkpoint.commit().ok()
    call = held.answer().id
    checkpoint.restore().ok()
    return call


@pytest.mark.parametrize(("first", "again"), [*MARKED, pytest.param(*tries(0), id="unmarked")])
def test_a_slow_request_that_still_arrives_first_is_replaced(scene, first, again):
    agent = scene.agent()
    agent.upstream.stalled.add(agent.rollout)
    stale, retry = agent.send(first, slow=True), agent.send(again, slow=True)
    stale.finish()
    until(lambda: agent.generated, "the call to reach the model")
    retry.finish()
    assert stale.answer().error == (503, "call_replaced")
    agent.let_generate()
    call = retry.answer().id
    agent.wait_for_fates("abandoned", "delivered")
    assert list(agent.rows())[1] == call


@marked
def test_a_stale_request_leaves_its_open_retry_alone(scene, first, again):
    agent = scene.agent()
    stale, retry = agent.send(first, slow=True), agent.generating(again)
    stale.finish()
    until(lambda: stale.has_bytes() or retry.has_bytes(), "one of them to lose")
    agent.let_generate()
    call = retry.answer().id
    assert stale.answer().error == (503, "overtaken")
    assert list(agent.rows()) == [call]


@marked
def test_a_stale_request_leaves_its_retrys_replay_alone(scene, first, again):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    call = owed_call(scene, agent)
    checkpoint.prepare().ok()
    stale, retry = agent.send(first, slow=True), agent.send(again)
    until(lambda: "replay" in scene.cluster.get(f"/v1/calls/{call}").body.decode(), "the claim")
    stale.finish()
    until(lambda: stale.has_bytes() or retry.has_bytes(), "one of them to lose")
    checkpoint.commit().ok()
    assert retry.answer().id == call
    assert stale.answer().error == (503, "overtaken")


def test_a_stale_request_with_a_key_is_replayed_the_reply_that_its_retry_took(scene):
    agent, (first, again) = scene.agent(), tries(0, "turn-1")
    stale, call = agent.send(first, slow=True), agent.delivered(again).id
    assert stale.finish().answer().id == call
    assert list(agent.rows()) == [call]


@marked
@pytest.mark.parametrize("restored", [False, True])
def test_a_stale_request_adds_no_row_once_its_client_has_gone_on(scene, first, again, restored):
    agent = scene.agent()
    if restored:
        owed_call(scene, agent)
    stale = agent.send(first, slow=True)
    seen = {agent.take(agent.delivered(again)), agent.turn()}
    answer = stale.finish().answer()
    assert set(scene.checkpoint().take().kinds()) == seen
    assert answer.error == (503, "overtaken")


@pytest.mark.parametrize("count", [0, 1])
@pytest.mark.parametrize("restored", [False, True])
def test_a_stale_request_with_no_key_adds_no_row_once_its_retry_is_answered(scene, count, restored):
    agent, (first, again) = scene.agent(), tries(count)
    if restored:
        owed_call(scene, agent)
    stale = agent.send(first, slow=True)
    call = agent.take(agent.delivered(again))
    assert stale.finish().answer().error == (503, "overtaken")
    assert list(scene.checkpoint().take().kinds()) == [call]
    assert agent.link(agent.turn()) == ("verified", call)


def test_an_sdk_that_is_taken_for_a_stale_request_still_gets_a_reply_of_its_own(scene):
    agent, (first, again) = scene.agent(), tries(0)
    calls = {agent.delivered(headers).id for headers in (first, first, again)}
    url = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1"
    with openai.OpenAI(base_url=url, api_key=scene.cluster.token) as client:
        raw = client.chat.completions.with_raw_response.create(**agent.fields, messages=agent.messages)
    assert (raw.retries_taken, raw.parse().id in calls) == (1, False)


def test_a_restored_client_counts_afresh(scene):
    agent, (first, again) = scene.agent(), tries(0, "turn-1")
    clone = agent.snapshot()
    call = agent.take(agent.delivered(again))
    agent.turn()
    scene.checkpoint().take().restore().ok()
    assert clone.ask(first).id == call


def test_a_loop_that_counts_afresh_gets_through_at_the_count_that_it_had_reached(scene):
    agent, (first, again) = scene.agent(), tries(0, "turn-1")
    hidden = agent.generating(again)
    refusal = agent.ask(first)
    assert (refusal.error, refusal.headers["Retry-After"]) == ((503, "overtaken"), "1")
    retry = agent.generating(again)
    assert hidden.answer().error == (503, "call_replaced")
    agent.let_generate()
    agent.wait_for_fate(retry.answer().id, "delivered")


def test_a_loop_around_the_sdk_gets_through_in_one_round_while_its_last_socket_is_open(scene):
    agent, (last, _) = scene.agent(), tries(openai.DEFAULT_MAX_RETRIES, "turn-1")
    hidden, url = agent.generating(last), f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1"
    request = {**agent.fields, "messages": agent.messages, "extra_headers": {"Idempotency-Key": "turn-1"}}
    with openai.OpenAI(base_url=url, api_key=scene.cluster.token) as client, ThreadPoolExecutor() as pool:
        reply = pool.submit(client.chat.completions.create, **request)
        try:
            assert hidden.answer().error == (503, "call_replaced")
        finally:
            agent.let_generate()
        agent.wait_for_fates("abandoned", "delivered")
        assert list(agent.rows())[1] == reply.result().id


def test_a_retry_with_no_key_replaces_only_its_own_try_if_the_counts_show_which(scene):
    agent, (first, again) = scene.agent(), tries(1)
    own, other = agent.generating(first), agent.generating()
    retry = agent.generating(again)
    assert own.answer().error == (503, "call_replaced")
    agent.let_generate()
    assert other.answer().id != retry.answer().id


@pytest.mark.parametrize("paused", [False, True])
def test_a_retry_among_equal_requests_leaves_no_unseen_row_and_draws_nothing_again(scene, paused):
    agent, (first, again), checkpoint = scene.agent(), tries(0), scene.checkpoint()
    given_up, *others = [agent.generating(first) for _ in range(3)]
    if paused:
        checkpoint.prepare().ok()
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 3)
    retries = [agent.send(again)]
    until(given_up.has_bytes, "the try that was given up to end")
    agent.wait_for_fates(*["abandoned"] * 3, "open")
    for other in others:
        assert other.answer().error == (503, "call_replaced")
        retries.append(agent.send(again))
    agent.wait_for_fates(*["abandoned"] * 3, *["open"] * 3)
    if paused:
        checkpoint.commit().ok()
        assert checkpoint.kinds() == {}
    agent.let_generate()
    replies = {answer.id: answer.message["content"] for answer in (each.answer() for each in retries)}
    assert (len(set(replies.values())), agent.generated) == (3, 3)
    assert set(scene.checkpoint().take().kinds()) == set(replies)


@pytest.mark.parametrize("equal_replies", [False, True])
def test_a_stale_first_try_with_no_key_and_no_count_is_a_second_sample(scene, equal_replies):
    """Nothing tells it from one. Its row is in checkpoints, and in no sample once the other is quoted."""
    agent, (_, again) = scene.agent(), tries(0)
    fixed = {"stub": {"text": "Done."}} if equal_replies else {}
    stale, retry = agent.send(slow=True, **fixed), agent.delivered(again, **fixed)
    unseen = stale.finish().answer().id
    agent.wait_for_fate(unseen, "delivered")
    assert list(agent.rows()) == [retry.id, unseen]
    agent.take(retry)
    child = agent.turn()
    assert set(scene.checkpoint().take().kinds()) == {retry.id, unseen, child}
    if equal_replies:
        assert agent.link(child) == ("unresolved", "ambiguous")
    else:
        agent.ack(child)
        assert (agent.link(child), trained(agent)) == (("verified", retry.id), {retry.id, child})


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A second sample from a client that does not count sends the same.",
)
def test_a_stale_request_with_no_key_and_no_count_adds_no_row(scene):
    agent = scene.agent()
    stale, call = agent.send(slow=True), agent.delivered().id
    stale.finish().answer()
    assert list(scene.checkpoint().take().kinds()) == [call]


@pytest.mark.parametrize("samples", [7, 15])
def test_a_stale_request_with_no_key_adds_no_row_however_many_samples_follow_its_retry(scene, samples):
    agent, (first, again) = scene.agent(), tries(0)
    stale, calls = agent.send(first, slow=True), {agent.delivered(again).id}
    for _ in range(samples):
        answer = agent.send(first).answer()
        calls.add(answer.id if answer.status == 200 else agent.delivered(again).id)
    agent.wait_for_fates(*["delivered"] * (samples + 1))
    stale.finish().answer()
    assert set(scene.checkpoint().take().kinds()) == calls

"""Under `rollbook exec` or the HTTP client, no acknowledgement by a proxy or a tunnel delivers a reply."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from openai import APIStatusError, OpenAI

from rollbook import RequestRejected
from rollbook.agent import HttpClient
from tests.agent.relays import relayed
from tests.agent.sandboxes import WAYS, Sandbox
from tests.agent.tunnel import Tunnel
from tests.support.http import bearer, fetch
from tests.support.waiting import PATIENCE_S, until

BY_RECEIPT = {"Rollbook-Delivery": "receipt"}


def hold(scene, sandboxes):
    (checkpoint := scene.checkpoint()).prepare().ok()
    for each in sandboxes:
        each.agent.let_generate()
    scene.cluster.wait_for_calls("held", len(sandboxes))
    return checkpoint


def test_behind_a_tunnel_a_held_reply_is_a_row_if_its_sandbox_was_paused_and_not_if_it_vanished(
    scene, tunnel, generating
):
    sandboxes = generating(tunnel.url, [*WAYS] * 2)
    paused, vanished, checkpoint = sandboxes[:2], sandboxes[2:], hold(scene, sandboxes)
    for each in sandboxes:
        each.signal(signal.SIGSTOP if each in paused else signal.SIGKILL)
    tunnel.passing.clear()
    with ThreadPoolExecutor(1) as trainer:
        committing = trainer.submit(checkpoint.commit)
        assert tunnel.keeps_a_reply.wait(PATIENCE_S)
        tunnel.passing.set()
        for each in paused:
            each.signal(signal.SIGCONT)
        assert committing.result().ok()["counts"]["unconfirmed"] == len(vanished)
    assert checkpoint.kinds() == {each.reply(): "held" for each in paused}
    for each in vanished:
        each.agent.wait_for_fates("in_doubt")


def test_on_its_own_connection_a_sandbox_may_stay_paused_through_the_commit(scene, book, generating):
    checkpoint = hold(scene, sandboxes := generating(book.urls[0]))
    for each in sandboxes:
        each.signal(signal.SIGSTOP)
    checkpoint.commit().ok()
    for each in sandboxes:
        each.signal(signal.SIGCONT)
    assert checkpoint.kinds() == {each.reply(): "held" for each in sandboxes}


@pytest.mark.parametrize("way", WAYS)
def test_a_reply_that_a_tunnel_kept_delays_no_prepare_and_is_a_row_once_it_is_read(
    scene, tunnel, generating, way
):
    [sandbox] = generating(tunnel.url, [way])
    tunnel.passing.clear()
    sandbox.agent.let_generate()
    assert tunnel.keeps_a_reply.wait(PATIENCE_S)
    (checkpoint := scene.checkpoint()).prepare().ok()
    assert "delivered" not in sandbox.agent.fates().values()
    tunnel.passing.set()
    sandbox.agent.wait_for_fates("delivered")
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {sandbox.reply(): "delivered"}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("snapshot", ["before it", "after it"])
def test_a_reply_that_arrives_in_a_pause_is_one_row_whenever_the_snapshot_was_taken(
    stack, scene, book, tunnel, generating, way, snapshot
):
    [sandbox] = generating(tunnel.url, [way])
    tunnel.passing.clear()
    (agent := sandbox.agent).let_generate()
    assert tunnel.keeps_a_reply.wait(PATIENCE_S)
    (checkpoint := scene.checkpoint()).prepare().ok()
    tunnel.passing.set()
    late = sandbox.reply()
    checkpoint.commit().ok()
    book.restore(checkpoint.name)
    if snapshot == "after it":
        said = book.transcript(agent.rollout).turns[0].reply
        agent.messages = [*agent.messages, said, {"role": "user", "content": "Go on."}]
    next_reply = Sandbox(stack, book, agent, way, book.urls[0]).reply()
    rows = [(each.id, each.parent.id) for each in book.calls(agent.rollout)]
    assert rows == [(late, None), *[(next_reply, late)] * (snapshot == "after it")]
    assert (next_reply == late) == (snapshot == "before it") and agent.generated == len(rows)


@pytest.mark.parametrize("way", WAYS)
def test_a_reply_that_a_tunnel_lost_is_replayed_at_whichever_worker(stack, scene, book, generating, way):
    tunnel = stack.enter_context(Tunnel(*book.urls))
    [sandbox] = generating(tunnel.url, [way])
    tunnel.passing.clear()
    sandbox.agent.let_generate()
    assert tunnel.keeps_a_reply.wait(PATIENCE_S)
    tunnel.drop_clients()
    tunnel.passing.set()
    sandbox.agent.wait_for_fates("delivered")
    assert scene.checkpoint().take().kinds() == {sandbox.reply(): "delivered"}
    assert sandbox.agent.generated == 1


@pytest.mark.parametrize("way", WAYS)
def test_equal_requests_each_get_one_row_though_a_first_try_is_given_up_and_comes_late(
    stack, scene, book, tunnel, way
):
    agent = scene.agent()
    first = Sandbox(stack, book, agent, way, tunnel.url).reply()
    agent.wait_for_fates("delivered")
    kept, freed = tunnel.keep_next_call()
    sandbox = Sandbox(stack, book, agent, way, tunnel.url)
    assert kept.wait(PATIENCE_S)
    tunnel.drop_clients()
    second = sandbox.reply()
    agent.wait_for_fates("delivered", "delivered")
    tunnel.passing.clear()
    freed.set()
    assert tunnel.keeps_a_reply.wait(PATIENCE_S)
    assert list(scene.checkpoint().take().kinds()) == [first, second] and agent.generated == 2


def test_an_old_agent_with_a_runners_url_proves_nothing_and_earns_no_reward(scene, book):
    agent, checkpoint = scene.agent(), scene.checkpoint()

    def launch():
        """As `Runner` does."""
        url = book.base_url(agent.rollout, timeline=book.timeline())
        return OpenAI(base_url=url, api_key=book.key(agent.rollout), http_client=HttpClient(), max_retries=0)

    def ask(sdk, messages):
        return sdk.chat.completions.create(messages=messages, **agent.fields)

    scene.upstream.stalled.add(agent.rollout)
    with launch() as old, ThreadPoolExecutor(1) as sandbox:
        asking = sandbox.submit(ask, old, agent.messages)
        until(lambda: agent.generated, "the call")
        checkpoint.prepare().ok()
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 1)
        checkpoint.commit().ok()
        said = {"role": "assistant", "content": (held := asking.result()).choices[0].message.content}
        book.restore(checkpoint.name)
        for messages in agent.messages, [*agent.messages, said, {"role": "user", "content": "Go on."}]:
            with pytest.raises(APIStatusError, match="410 - The run was restored"):
                ask(old, messages)
    assert agent.fates() == {held.id: "owed"}
    with launch() as new:
        assert ask(new, agent.messages).id == held.id
    book.finish(agent.rollout, last_call="latest", one_agent=True)
    assert [sample.calls for sample in book.samples(agent.rollout)] == [[held.id]] and agent.generated == 1


def test_a_reply_that_the_agent_leaves_unread_in_its_socket_is_no_row(scene, book):
    agent = scene.agent()
    with relayed(book, agent.rollout, book.urls[0]) as origin:
        exchange = agent.send(at=origin)
        assert exchange.has_bytes(PATIENCE_S)
        exchange.reset()
        until(lambda: agent.fates() and "open" not in agent.fates().values(), "its outcome")
    assert "delivered" not in agent.fates().values() and scene.checkpoint().take().kinds() == {}


@pytest.mark.parametrize(("stops_at", "fate"), [("content", "abandoned"), ("finish_reason", "delivered")])
@pytest.mark.parametrize("extra", [{}, {"return_token_ids": True, "stub": {"tokens": 600}}])
def test_a_stream_is_delivered_if_the_agent_reads_as_far_as_why_it_ended(scene, book, stops_at, fate, extra):
    agent = scene.agent(extra_body=extra)
    url, key = book.base_url(agent.rollout), book.key(agent.rollout)
    with OpenAI(base_url=url, api_key=key, http_client=HttpClient()) as sdk:
        with sdk.chat.completions.create(messages=agent.messages, stream=True, **agent.fields) as stream:
            choices = (chunk.choices[0] for chunk in stream)
            next(each for each in choices if stops_at == "content" or each.finish_reason)
        agent.wait_for_fates(fate)


def test_a_quote_or_the_trainers_word_does_for_a_receipt(scene, book):
    agent = scene.agent()
    headers = BY_RECEIPT | bearer(book.key(agent.rollout))
    first = agent.take(agent.ask(headers))
    last = agent.ask(headers).id
    agent.wait_for_fate(last, "in_doubt")
    assert agent.fates()[first] == "delivered"
    with pytest.raises(RequestRejected, match="which reply was the agent's last"):
        book.finish(agent.rollout, last_call="latest")
    book.finish(agent.rollout, last_call=last)
    assert [sample.calls for sample in book.samples(agent.rollout)] == [[first, last]]


def test_only_the_rollouts_own_receipt_of_this_life_delivers_it(scene, book):
    agent, other = scene.agents(2)
    answer, worker = agent.ask(BY_RECEIPT, at=book.urls[0]), book.urls[0]

    def give(rollout, receipt):
        headers = bearer(book.key(rollout)) | {"Rollbook-Receipts": receipt}
        assert fetch("POST", f"{worker}/r/{rollout}/v1/receipts", None, headers).status == 204
        return agent.fates()[answer.id]

    timeline = (receipt := answer.headers["Rollbook-Receipt"]).partition(":")[0]
    assert give(other.rollout, receipt) != "delivered"
    assert give(agent.rollout, f"{timeline}.2:{answer.id},{int(timeline) + 1}:{answer.id}") != "delivered"
    assert give(agent.rollout, receipt) == "delivered"
    assert agent.ask({"Rollbook-Delivery": "socket"}).status == 400


@pytest.mark.parametrize("way", WAYS)
def test_a_call_that_is_given_up_behind_a_tunnel_gets_no_reply_and_is_not_the_latest(
    scene, book, tunnel, generating, way
):
    [sandbox] = generating(tunnel.url, [way])
    sandbox.interrupt()
    sandbox.agent.let_generate()
    sandbox.agent.wait_for_fates("abandoned")
    with pytest.raises(RequestRejected, match="which reply was the agent's last"):
        book.finish(sandbox.agent.rollout, last_call="latest")


@pytest.mark.parametrize("way", WAYS)
def test_a_receipt_goes_round_a_worker_that_has_gone_silent(stack, scene, book, generating, way):
    tunnel = stack.enter_context(Tunnel(book.urls[0]))
    [sandbox] = generating(tunnel.url, [way], ROLLBOOK_URL=book.urls[-1])
    tunnel.swallows_receipts = True
    sandbox.agent.let_generate()
    sandbox.agent.wait_for_fates("delivered")


def test_a_reply_whose_relay_was_killed_before_it_could_say_unread_is_not_the_latest(stack, scene, book):
    """The relay is kept from speaking, as if it had been killed within 0.2 s of the reply."""
    agent, tunnel = scene.agent(), stack.enter_context(Tunnel(book.urls[0]))
    tunnel.passing.clear()
    sandbox = Sandbox(stack, book, agent, "exec", tunnel.url)
    assert tunnel.keeps_a_reply.wait(PATIENCE_S)
    sandbox.signal(signal.SIGKILL)
    with pytest.raises(RequestRejected, match="which reply was the agent's last"):
        book.finish(agent.rollout, last_call="latest")


def test_the_relays_note_does_for_a_last_receipt_that_could_not_leave(stack, scene, book, tunnel, tmp_path):
    agent, note, tunnel.swallows_receipts = scene.agent(), tmp_path / "last", True
    call = Sandbox(stack, book, agent, "exec", tunnel.url, ROLLOUT_LAST_CALL_FILE=str(note)).reply()
    book.finish(agent.rollout, last_call=note.read_text().strip())
    assert [sample.calls for sample in book.samples(agent.rollout)] == [[call]]

"""Calls that a quarantined worker passes on, for an SDK that follows no redirect."""

import os
import signal

import anthropic
import openai
import pytest

from tests.support.http import fetch
from tests.support.scene import LONG_REPLY
from tests.support.waiting import PATIENCE_S, until

SDK = {"x-stainless-lang": "python", "x-stainless-retry-count": "0"}
BACK = SDK | {"x-stainless-retry-count": "1"}


@pytest.fixture
def scene(start_scene, request):
    with start_scene(hosts=3, workers=1, options=getattr(request, "param", ())) as scene:
        scene.relay = scene.cluster.hosts[0].workers[0]
        scene.cluster.post("/v1/hosts/h0/quarantine", at=scene.relay).ok()
        scene.cluster.next_worker = lambda: scene.cluster.hosts[1].workers[0]
        until(lambda: scene.cluster.get("/r/r/v1/workers").ok()["absent"], "it to leave the roster")
        scene.pid = fetch("GET", f"{scene.relay}/healthz").json["pid"]
        yield scene


def redirected(scene):
    agent = scene.agent()
    assert agent.ask(SDK, at=scene.relay).status == 307
    return agent


def test_sdks_that_follow_no_redirect_are_served_linked_and_checkpointed(scene):
    one, other, token = *scene.agents(2), scene.cluster.token
    plain = openai.DefaultHttpxClient(follow_redirects=False, trust_env=False)
    messages, ids = [{"role": "user", "content": "Hi"}], []
    with openai.OpenAI(base_url=f"{scene.relay}/r/{one.rollout}/v1", api_key=token, http_client=plain) as sdk:
        ids.append((reply := sdk.chat.completions.create(model="m", messages=messages)).id)
        more = [reply.choices[0].message.model_dump(exclude_none=True), {"role": "user", "content": "Go on."}]
        ids += {
            each.id for each in sdk.chat.completions.create(model="m", messages=messages + more, stream=True)
        }
        with pytest.raises(openai.BadRequestError):
            sdk.chat.completions.create(model="m", messages=7)
    plain = anthropic.DefaultHttpxClient(follow_redirects=False, trust_env=False)
    url = f"{scene.relay}/r/{other.rollout}"
    with anthropic.Anthropic(base_url=url, api_key=token, http_client=plain) as sdk:
        assert sdk.messages.count_tokens(model="m", messages=messages).input_tokens
        ids.append(sdk.messages.create(model="m", messages=messages, max_tokens=999).id)
    assert scene.checkpoint().take().kinds() == dict.fromkeys(ids, "delivered")
    assert one.link(ids[1]) == ("verified", ids[0])


@pytest.mark.parametrize("scene", [[], ["--tls"]], indirect=True, ids=["http", "https"])
def test_a_checkpoint_holds_a_relayed_call_only_if_its_agent_stayed(scene):
    stays, leaves, checkpoint = redirected(scene), redirected(scene), scene.checkpoint()
    kept, left = (agent.generating(BACK, at=scene.relay) for agent in (stays, leaves))
    checkpoint.prepare().ok()
    stays.let_generate(), leaves.let_generate()
    scene.cluster.wait_for_calls("held", 2)
    left.reset()
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {kept.answer().id: "held"}
    leaves.wait_for_fates("abandoned")


def test_a_reply_that_only_the_relay_took_is_not_delivered_then_or_later(scene):
    exchange = (agent := redirected(scene)).generating(BACK, at=scene.relay)
    os.kill(scene.pid, signal.SIGSTOP)
    try:
        agent.let_generate()
        agent.wait_for_fates("in_doubt")
    finally:
        os.kill(scene.pid, signal.SIGCONT)
    assert exchange.answer().error == (503, "worker_quarantined")


def test_a_reply_that_its_agent_has_no_room_for_is_abandoned(scene):
    (agent := redirected(scene)).fields["stub"] = LONG_REPLY
    assert agent.send(BACK, at=scene.relay, narrow=True).has_bytes(PATIENCE_S)
    agent.wait_for_fates("abandoned")

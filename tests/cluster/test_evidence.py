"""Samples train on no reply that the evidence says its agent lacks, and a vanished client refuses nothing."""

import json
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from tests.cluster.support import samples
from tests.support.http import Exchange, bearer, fetch
from tests.support.waiting import until


def unconfirmed(checkpoint):
    rows = checkpoint.cluster.get(f"{checkpoint.path}/unconfirmed").rows()
    assert checkpoint.show()["counts"]["unconfirmed"] == len(rows)
    return {row["id"]: row["rollout"] for row in rows if row["rollout"] in checkpoint.scene.rollouts}


def ending(agent):
    endings, _ = agent.scene.feed()
    return [(each["state"], each["metadata"]) for each in endings if each["rollout"] == agent.rollout]


def test_an_agent_that_reruns_its_tool_after_a_restore_is_trained_on_one_branch(scene):
    agent = scene.agent()
    first = agent.turn()
    restored, unseen = agent.snapshot(), agent.delivered().id
    scene.checkpoint().take().restore().ok()
    restored.messages[-1] = {"role": "user", "content": "Go on. That took 0.43 s."}
    last = restored.turn()
    agent.tell("finish", last_call=last).ok()
    assert samples(agent) == ({first: "quoted", last: "acked"}, {unseen: "unproven"})


@pytest.mark.parametrize("action", ["finish", "cancel"])
def test_a_reply_in_a_stopped_agents_kernel_is_not_trained_on(scene, action):
    agent = scene.agent()
    first = agent.turn()
    agent.send()
    agent.wait_for_fates("delivered", "delivered")
    agent.tell(action, last_call=first).ok()
    trained, left_out = samples(agent)
    assert (trained, list(left_out.values())) == ({first: "acked"}, ["unproven"])


def test_a_client_that_vanishes_in_a_send_refuses_no_checkpoint(scene):
    agent = scene.agent()
    exchange, call = agent.being_sent()
    exchange.vanish_while_reading()
    agent.wait_for_fate(call, "in_doubt")
    assert {"rollout": agent.rollout, "call": call, "refuses": False} in scene.cluster.status()["in_doubt"]
    checkpoint = scene.checkpoint().take()
    assert (checkpoint.kinds(), unconfirmed(checkpoint)) == ({}, {call: agent.rollout})
    assert checkpoint.rollouts() == {agent.rollout: (None, [])}
    explained = scene.cluster.get(f"/v1/calls/{call}?checkpoint={checkpoint.name}").ok()
    assert explained["checkpoint"]["reason"] == "unconfirmed"


@pytest.mark.parametrize("archived", [False, True])
def test_an_agent_that_had_an_unconfirmed_reply_goes_on_after_a_restore(scene, own_scene, tmp_path, archived):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    call = agent.cut_off()
    reply = agent.rows("?include=reply")[call]["reply"]
    checkpoint.take()
    if archived:
        scene.cluster.post(f"{checkpoint.path}/save", to=str(tmp_path / "archive")).ok()
        agent.cluster = checkpoint.cluster = own_scene.cluster
        checkpoint.cluster.post(f"{checkpoint.path}/load", **{"from": str(tmp_path / "archive")}).ok()
    checkpoint.restore().ok()
    assert (unconfirmed(checkpoint), agent.rows()) == ({call: agent.rollout}, {})
    agent.messages += [reply, {"role": "user", "content": "Go on."}]
    child = agent.turn(stub={})
    assert agent.link(child) == ("verified", call)
    agent.ack(child)
    assert samples(agent) == ({call: "quoted", child: "acked"}, {})


def test_an_ended_rollout_keeps_an_unconfirmed_reply_through_an_archive(scene, own_scene, tmp_path):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    call = agent.cut_off()
    before = scene.cluster.get(f"/v1/calls/{call}?include=messages").ok()
    scene.cluster.post(f"/v1/rollouts/{agent.rollout}/finish", last_call=None).ok()
    checkpoint.take()
    scene.cluster.post(f"{checkpoint.path}/save", to=str(tmp_path / "archive")).ok()
    agent.cluster = checkpoint.cluster = own_scene.cluster
    checkpoint.cluster.post(f"{checkpoint.path}/load", **{"from": str(tmp_path / "archive")}).ok()
    checkpoint.restore().ok()
    after = agent.cluster.get(f"/v1/calls/{call}?include=messages").ok()
    assert (after["fate"], after["reply"]) == ("unconfirmed", before["reply"])
    assert (call in unconfirmed(checkpoint), agent.rows(), bool(after["reply"])) == (False, {}, True)


def test_a_lost_workers_doubt_can_be_kept(own_scene):
    agent, checkpoint = own_scene.agent(), own_scene.checkpoint()
    _, call = agent.in_doubt()
    own_scene.cluster.wait_until_healthy()
    assert checkpoint.prepare().json["reason"] == "in_doubt"
    assert checkpoint.prepare(on_doubt="keep").ok()["counts"]["unconfirmed"] == 1
    assert checkpoint.commit().ok()["doubted"] == [agent.rollout]
    assert (checkpoint.kinds(), unconfirmed(checkpoint)) == ({}, {call: agent.rollout})
    assert agent.fates() == {call: "in_doubt"}


def test_a_rollout_without_a_snapshot_goes_on_until_a_restore_cancels_it(scene):
    (kept, failed, done), checkpoint = scene.agents(3), scene.checkpoint()
    last, _, _ = kept.turn(), failed.turn(), done.turn()
    done.tell("finish", metadata={"reward": 1}).ok()
    checkpoint.prepare().ok()
    assert checkpoint.commit(without=["not a name"]).error == (400, "invalid_rollout")
    assert checkpoint.commit(without=[failed.rollout, done.rollout]).ok()["counts"]["without"] == 1
    failed.turn()
    assert (checkpoint.rollouts(), ending(failed)) == ({kept.rollout: (last, [])}, [])
    checkpoint.restore().ok()
    assert ending(failed) == [("cancelled", {"rollbook": "without_snapshot"})]
    assert ending(done) == [("finished", {"reward": 1})]
    assert failed.ask().error == (410, "rollout_ended")


def test_a_rollout_whose_first_call_is_generating_is_listed(scene):
    (early, late), checkpoint = scene.agents(2), scene.checkpoint()
    early.generating()
    checkpoint.prepare().ok()
    late.send()
    scene.cluster.wait_for_calls("queued", 1)
    checkpoint.commit().ok()
    assert checkpoint.rollouts() == {early.rollout: (None, [])}


def test_every_request_about_a_rollout_can_name_its_timeline(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    call = agent.turn()
    old = checkpoint.take().show()["timeline"]
    new = checkpoint.restore().ok()["timeline"]
    path = f"/v1/rollouts/{agent.rollout}"
    for action in ("abandon", "cancel", "finish", "ack"):
        body = {"call": call} if action == "ack" else {}
        assert agent.tell(action, timeline=old, **body).error == (410, "timeline_ended")
        assert agent.tell(f"{action}?timeline={old}", **body).error == (410, "timeline_ended")
    for read in (f"{path}/calls", f"{path}/tree", f"{path}/samples", f"/v1/calls/{call}"):
        assert scene.cluster.get(f"{read}?timeline={old}").error == (410, "timeline_ended")
        assert scene.cluster.get(f"{read}?timeline={new}").status == 200
    assert agent.tell(f"finish?timeline={old}", timeline=new).error == (400, "invalid_request")
    assert agent.tell("finish", timeline=new).ok()["state"] == "finished"


def test_a_deleted_rollout_stays_deleted_when_the_cluster_loads_its_own_checkpoint(scene, tmp_path):
    deleted, later = scene.agents(2)
    for agent in (deleted, later):
        agent.snapshot().turn()
        agent.tell("cancel").ok()
        scene.cluster.request("DELETE", f"/v1/rollouts/{agent.rollout}").ok()
        if agent is deleted:
            checkpoint = scene.checkpoint().take()
    scene.cluster.post(f"{checkpoint.path}/save", to=str(tmp_path)).ok()
    scene.cluster.request("DELETE", checkpoint.path).ok()
    scene.cluster.post(f"{checkpoint.path}/load", **{"from": str(tmp_path)}).ok()
    checkpoint.restore().ok()
    assert (deleted.ask().error, later.ask().status) == ((410, "rollout_ended"), 200)


def test_requests_that_wait_in_a_frozen_worker_do_not_cross_a_restore(own_scene):
    cluster, agent, checkpoint = own_scene.cluster, own_scene.agent(), own_scene.checkpoint()
    call, frozen, other = agent.turn(), cluster.next_worker(), cluster.next_worker()
    checkpoint.take()
    pid = fetch("GET", f"{frozen}/healthz").ok()["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        url = f"{frozen}/v1/rollouts/{agent.rollout}/finish"
        finish, ask = [Exchange("POST", url, {}, bearer(cluster.token), slow=True), agent.send(at=frozen)]
        fetch("POST", f"{other}{checkpoint.path}/restore", {}, bearer(cluster.token)).ok()
    finally:
        os.kill(pid, signal.SIGCONT)
    cluster.wait_until_healthy()
    assert (finish.finish().answer().error, ask.answer().status) == ((410, "timeline_ended"), 503)
    assert (agent.fates(), ending(agent)) == ({call: "delivered"}, [])


def test_a_worker_that_was_dropped_while_frozen_is_not_healthy_until_it_has_joined_again(own_scene):
    cluster, agent, checkpoint = own_scene.cluster, own_scene.agent(), own_scene.checkpoint()
    frozen, other = cluster.next_worker(), cluster.next_worker()
    checkpoint.take()
    pid = fetch("GET", f"{frozen}/healthz").ok()["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        probe = Exchange("GET", f"{frozen}/healthz")
        fetch("POST", f"{other}{checkpoint.path}/restore", {}, bearer(cluster.token)).ok()
    finally:
        os.kill(pid, signal.SIGCONT)
    if probe.answer().status != 200:
        cluster.wait_until_healthy()
    assert agent.send(at=frozen).answer().status == 200


def test_best_of_eight_with_the_sdk_gets_eight_replies_when_every_first_try_fails(scene):
    agent = scene.agent()
    url, failed = f"{scene.cluster.next_worker()}/r/{agent.rollout}/v1", []

    (closed := socket.socket()).bind(("127.0.0.1", 0))

    def refuse_first_tries(request):
        if request.headers["x-stainless-retry-count"] == "0":
            failed.append(request)
            request.url = request.url.copy_with(port=closed.getsockname()[1])

    http = openai.DefaultHttpxClient(event_hooks={"request": [refuse_first_tries]})
    agent.upstream.stalled.add(agent.rollout)
    with closed, openai.OpenAI(base_url=url, api_key=scene.cluster.token, http_client=http) as client:
        with ThreadPoolExecutor(8) as pool:
            ask = client.chat.completions.create
            replies = [pool.submit(ask, messages=agent.messages, **agent.fields) for _ in range(8)]
            try:
                until(lambda: agent.generated == 8, "eight calls at the model")
            finally:
                agent.let_generate()
        assert len(failed) == len({reply.result().id for reply in replies}) == 8


def test_neither_an_unread_reply_nor_its_held_repeat_is_trained_on(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    unread = agent.delivered().id
    [again] = checkpoint.hold(agent)
    checkpoint.commit().ok()
    held = again.answer().id

    def trained(path):
        *lines, end = map(json.loads, scene.cluster.get(path).body.splitlines())
        assert end["end"]
        own = (each for each in lines if each["rollout"] == agent.rollout)
        return [span["call"] for sample in own for span in sample["spans"] if span["trained"]]

    assert trained(f"{checkpoint.path}/samples") == []
    checkpoint.restore().ok()
    assert trained("/v1/samples") == []
    assert samples(agent) == ({}, {unread: "unproven", held: "owed"})
    agent.tell("finish").ok()
    assert samples(agent) == ({}, {unread: "unproven", held: "abandoned"})

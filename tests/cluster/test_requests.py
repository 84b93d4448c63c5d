"""Keys, and requests that are wrong."""

import hmac
import json

import pytest

from tests.support.http import bearer, fetch

CHAT = {"model": "stub", "messages": [{"role": "user", "content": "Hello"}]}
CONTROL = [
    *(("POST", f"/v1/checkpoints/c/{action}") for action in ("prepare", "commit", "abort", "restore")),
    *(("POST", f"/v1/rollouts/mine/{action}") for action in ("abandon", "cancel", "finish", "ack")),
    *(("GET", f"/v1/checkpoints{rest}") for rest in ("", "/c", "/c/calls", "/c/rollouts")),
    *(("GET", path) for path in ("/v1/calls", "/v1/rollouts/mine/calls", "/v1/status", "/metrics")),
]


def key_of(cluster, rollout):
    return hmac.digest(cluster.token.encode(), rollout.encode(), "sha256").hex()


def call(cluster, rollout, body=CHAT, headers=None):
    url = f"{cluster.next_worker()}/r/{rollout}/v1/chat/completions"
    return fetch("POST", url, body, bearer(cluster.token) if headers is None else headers)


def test_a_rollouts_key_opens_only_its_own_model_calls(scene):
    cluster, key = scene.cluster, key_of(scene.cluster, "mine")
    for headers in bearer(key), {"x-api-key": key}, {"x-api-key": cluster.token}:
        assert call(cluster, "mine", headers=headers).status == 200
    for headers in {}, bearer(""), bearer("wröng"), bearer(key):
        assert call(cluster, "theirs", headers=headers).error[0] == 401
        assert fetch("GET", f"{cluster.next_worker()}/r/theirs/v1/models", None, headers).status == 401
    assert cluster.get("/v1/rollouts/theirs/calls").rows() == []


def test_control_requests_need_the_token(scene):
    cluster = scene.cluster
    for method, path in CONTROL:
        for headers in {}, bearer("wrong"), bearer(key_of(cluster, "mine")):
            assert fetch(method, cluster.next_worker() + path, None, headers).error[0] == 401, path


def test_health_needs_no_token_and_a_pause_counts_as_serving(scene):
    scene.checkpoint().prepare().ok()
    answers = [fetch("GET", f"{worker}/healthz").ok() for worker in scene.cluster.workers]
    assert len({answer["worker"] for answer in answers}) == len({answer["pid"] for answer in answers}) == 6


def test_metrics_are_in_the_prometheus_format(scene):
    from prometheus_client.parser import text_string_to_metric_families

    scene.agent().turn()
    families = text_string_to_metric_families(scene.cluster.get("/metrics").body.decode())
    assert any(family.name.startswith("rollbook_") and family.samples for family in families)


@pytest.mark.parametrize("rollout", ["a", "A1.b_c:d-e", "x" * 200])
def test_rollout_ids_that_are_allowed(scene, rollout):
    answer = call(scene.cluster, rollout)
    assert [row["id"] for row in scene.cluster.get(f"/v1/rollouts/{rollout}/calls").rows()] == [answer.id]


@pytest.mark.parametrize("rollout", ["-a", ".hidden", "a%20b", "a%2Fb", "a%0A", "%C3%A9", "x" * 201])
def test_rollout_ids_that_are_not(scene, rollout):
    assert call(scene.cluster, rollout).error[0] == 400
    assert scene.cluster.post(f"/v1/rollouts/{rollout}/cancel").error[0] == 400


@pytest.mark.parametrize(
    "body",
    [b"", b"{", b"\xff\xfe", b"[" * 100_000, [], {}, {"messages": "hi"}, {"messages": []}, {"messages": [1]}],
    ids=lambda body: str(body)[:20],
)
def test_a_malformed_call_is_a_400_and_leaves_no_open_row(scene, body):
    agent = scene.agent()
    assert call(scene.cluster, agent.rollout, body).error[0] == 400
    assert set(agent.fates().values()) <= {"abandoned"}


@pytest.mark.parametrize(
    "body",
    [
        b"{",
        [],
        {"pause_limit_s": 29},
        {"pause_limit_s": 0},
        {"pause_limit_s": "soon"},
        {"drain_s": -1},
        {"on_doubt": "guess"},
    ],
    ids=str,
)
def test_a_malformed_prepare_is_a_400_and_closes_nothing(scene, body):
    assert scene.cluster.request("POST", f"{scene.checkpoint().path}/prepare", body).error[0] == 400
    assert scene.cluster.status()["pause"] is None


def test_other_malformed_control_requests(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    agent.turn()
    checkpoint.prepare().ok()
    assert checkpoint.commit(epoch="1st").error[0] == 400
    assert checkpoint.restore().error[0] == 409
    assert scene.cluster.get(f"{checkpoint.path}/calls").error[0] == 409
    checkpoint.commit().ok()
    assert checkpoint.restore(from_timeline="now").error[0] == 400
    assert agent.tell("ack").error[0] == 400
    assert scene.cluster.get("/v1/calls?include=everything").error[0] == 400


def test_what_does_not_exist_is_a_404(scene):
    cluster, unknown = scene.cluster, scene.checkpoint()
    answers = [unknown.commit(), unknown.abort(), unknown.restore(), cluster.get("/v1/nothing")]
    answers += [cluster.get(unknown.path + rest) for rest in ("", "/calls", "/rollouts")]
    assert [answer.error[0] for answer in answers] == [404] * len(answers)


def test_tools_may_be_written_with_a_line_break_before_each_comma(scene):
    agent, tools = scene.agent(), [{"type": "function", "function": {"name": "run", "description": "a\n,b"}}]
    body = {"tools": tools, **agent.fields, "messages": agent.messages}
    written = json.dumps(body, separators=("\n,", ":")).encode()
    scene.cluster.request("POST", f"/r/{agent.rollout}/v1/chat/completions", written).ok()
    [sent] = scene.upstream.requests[agent.rollout]
    assert (sent["tools"], sent["messages"]) == (tools, agent.messages)

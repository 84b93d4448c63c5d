"""Calls through a balancer that cuts silent connections."""

import subprocess
from contextlib import suppress

import pytest

from tests.support.cluster import running_cluster
from tests.support.http import Exchange, bearer, fetch
from tests.support.scene import RETRY
from tests.support.waiting import PATIENCE_S, until

ONLY, CUT = {"Idempotency-Key": "only", "Rollbook-Delivery": "receipt"}, {"Rollbook-Cut": "1"}


def test_a_keyed_call_that_a_balancer_cuts_adopts_its_generation(own_scene):
    agent = own_scene.agent()
    agent.generating(ONLY).close()
    agent.wait_for_fates("abandoned")
    retry = agent.send(ONLY | RETRY | CUT)
    agent.let_generate()
    retry.answer().ok()
    assert agent.generated == 1


def test_a_lone_hosts_restart_ends_no_stream_that_no_sdk_would_retry(upstream, tmp_path):
    options = {
        "hosts": 1,
        "workers": 1,
        "upstreams": [upstream.url],
        "options": ["--public-url", "http://lb"],
    }
    with running_cluster(tmp_path / "run", **options) as cluster:
        [host], body = cluster.hosts, {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}
        [worker], headers = host.workers, bearer(cluster.token) | {"Host": "lb"}
        upstream.stalled.add("r")
        stream = Exchange(
            "POST", f"{worker}/r/r/v1/chat/completions", body | {"stream": True, "user": "r"}, headers
        )
        assert stream.has_bytes(PATIENCE_S)  # Its first keep-alive.
        node = [*host._command[: host._command.index("node")], "node", "--host", host.name]
        with subprocess.Popen([*node, "--config", cluster.dir / "rollbook.toml", "--restart"]) as restart:
            until(lambda: fetch("GET", f"{worker}/healthz").status == 503, "the drain")
            with suppress(subprocess.TimeoutExpired):
                restart.wait(PATIENCE_S)  # It outlasts `drain_s`.
            upstream.stalled.discard("r")
            assert b"worker_stopping" not in stream.answer().body


@pytest.mark.parametrize("other", [{}, CUT, {"Idempotency-Key": "other"} | CUT])
def test_no_other_request_adopts_it_since_long_draws_are_the_ones_that_get_cut(scene, other):
    agent = scene.agent()
    agent.generating(ONLY).close()
    agent.wait_for_fates("abandoned")
    agent.let_generate()
    agent.ask(other).ok()
    assert agent.generated == 2


@pytest.mark.parametrize("is_noticed", [True, False])
@pytest.mark.parametrize("key", [ONLY, {"Idempotency-Key": "only"}], ids=["by receipt", "a bare SDK"])
def test_a_retry_after_the_agents_own_timeout_draws_afresh(scene, key, is_noticed):
    """The model server may have lost the first request."""
    agent = scene.agent()
    agent.fields = agent.fields | {"presence_penalty": 0.5}  # So that no save asks the model again.
    first = agent.generating(key)
    if is_noticed:
        first.close()
        agent.wait_for_fates("abandoned")
    retry = agent.send(key | RETRY)
    until(lambda: len(agent.fates()) == 2, "the retry")
    agent.let_generate()
    assert retry.answer().ok() and agent.generated == 2

"""Calls through a balancer that cuts silent connections."""

import subprocess
from contextlib import suppress

import pytest

from tests.support.cluster import running_cluster
from tests.support.http import Exchange, bearer, fetch
from tests.support.scene import RETRY
from tests.support.waiting import PATIENCE_S, until


class CutOff(AssertionError):
    """The failure that a test here is expected to have."""


@pytest.mark.xfail(strict=True, raises=CutOff, reason="A generation is kept only around a checkpoint.")
def test_a_keyed_call_that_a_balancer_cuts_adopts_its_generation(own_scene):
    agent, key = own_scene.agent(), {"Idempotency-Key": "only"}
    agent.generating(key).close()
    agent.wait_for_fates("abandoned")
    retry = agent.send(key | RETRY)
    agent.let_generate()
    retry.answer().ok()
    if agent.generated > 1:
        raise CutOff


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
            if b"worker_stopping" in stream.answer().body:
                raise CutOff

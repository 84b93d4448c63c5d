"""Agents that reach every host by one name leave a worker only when its port refuses them."""

import os
import signal
from contextlib import closing, suppress

import pytest

from tests.network.rig import PORT, running_rig
from tests.support.cluster import health
from tests.support.http import Exchange, bearer, fetch
from tests.support.waiting import until

NAME = "book.test"
BODY = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}


@pytest.fixture
def rig(namespaces, tmp_path):
    with running_rig(tmp_path, options=["--dns-name", NAME]) as running:
        yield running


def post(rig, host, path, body=None):
    return Exchange("POST", host.worker + path, body, bearer(rig.config.token) | {"Host": f"{NAME}:{PORT}"})


def test_a_worker_that_drains_in_a_pause_does_not_lock_the_trainer_out(rig):
    host = rig.hosts[0]
    pid = until(lambda: health(host.worker), "the worker")["pid"]
    post(rig, host, "/v1/checkpoints/c/prepare").answer().ok()
    os.kill(pid, signal.SIGTERM)
    until(lambda: fetch("GET", f"{host.worker}/readyz").status == 503, "the worker to drain")
    with closing(post(rig, host, "/r/r/v1/chat/completions", BODY)) as call:
        assert not call.has_bytes(1)
        assert post(rig, host, "/v1/checkpoints/c/prepare").answer().ok()["state"] == "prepared"
        assert post(rig, rig.hosts[1], "/v1/checkpoints/c/commit").answer().ok()["state"] == "committed"
        assert call.answer().error == (503, "worker_stopping")


def test_a_count_of_tokens_is_sent_elsewhere_as_a_call_is(rig):
    def is_refused():
        with suppress(ConnectionError):
            post(rig, host, "/r/r/v1/messages/count_tokens", BODY).answer()
            return False
        return True

    with rig.fault("isolated", host := rig.hosts[2]):
        until(is_refused, "the port to refuse connections")

"""A balancer picks a worker only for a new connection, so a worker that cannot serve closes a call's."""

import os
import signal

from tests.support.cluster import health
from tests.support.http import fetch
from tests.support.waiting import PATIENCE_S, until


def test_a_call_that_is_told_to_try_another_worker_loses_its_connection(start_scene):
    with start_scene(hosts=3, workers=1) as scene:
        (agent, late), [worker] = scene.agents(2), scene.cluster.hosts[0].workers
        open_call = agent.generating(at=worker)
        os.kill(health(worker)["pid"], signal.SIGTERM)
        until(lambda: fetch("GET", f"{worker}/healthz").status == 503, "the worker to drain")
        scene.cluster.hosts[0].state = "stopping"
        refused = late.send({"Host": "balancer:8400"}, at=worker)
        with refused._socket.dup() as sock:
            sock.settimeout(PATIENCE_S / 4)
            assert b"worker_stopping" in b"".join(iter(lambda: sock.recv(2**16), b""))
        agent.let_generate()
        assert open_call.answer().ok()

"""A pause is silent even after a worker is lost in mid-send, and an honest slow reader is not cut off."""

import json
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from http.client import HTTPException, HTTPResponse
from urllib.parse import urlsplit

import pytest

from rollbook.protocol import timing
from tests.support.cluster import health
from tests.support.scene import LONG_REPLY
from tests.support.waiting import PATIENCE_S, until


@pytest.mark.parametrize("loss", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "frozen"])
def test_a_lost_workers_reply_does_not_reach_a_slow_reader_in_a_later_pause(own_scene, loss):
    cluster, agent, checkpoint = own_scene.cluster, own_scene.agent(), own_scene.checkpoint()
    lost, witness = cluster.workers[:2]
    pid = until(lambda: health(lost), "a healthy worker")["pid"]
    cluster.next_worker = lambda: witness
    unread, call = agent.being_sent(at=lost)
    lost_at = time.monotonic()
    os.kill(pid, loss)
    with ThreadPoolExecutor() as pool:
        try:
            agent.wait_for_fate(call, "in_doubt")
            agent.tell("abandon").ok()
            until(lambda: checkpoint.prepare().status == 200, "a pause")
            waited_s = time.monotonic() - lost_at
            wait([answer := pool.submit(unread.answer)], timeout=1)
        finally:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)  # It wakes in the pause, with a reader that has room.
        assert isinstance(answer.exception(), ConnectionError | HTTPException), answer.result()
    assert waited_s > timing.SEND_LEASE * timing.CLOCK_RATIO  # Its kernel could retransmit until then.
    checkpoint.abort().ok()


def test_a_reader_that_trickles_past_its_permission_gets_its_reply_before_the_next_answer(scene):
    agent, where = scene.agent(), urlsplit(scene.cluster.next_worker())
    body = json.dumps({**agent.fields, "messages": agent.messages, "stub": LONG_REPLY})
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {scene.cluster.token}\r\n"
    call = f"POST /r/{agent.rollout}/v1/chat/completions {head}Content-Length: {len(body)}\r\n\r\n{body}"
    with socket.socket() as client:
        client.settimeout(PATIENCE_S)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect((where.hostname, where.port))
        client.sendall(f"{call}GET /healthz {head}\r\n".encode())
        response = HTTPResponse(client)
        stream = response.fp
        response.begin()
        size, reply, steps = response.length, b"", 50
        for step in range(1, steps + 1):
            reply += stream.read(size * step // steps - len(reply))
            time.sleep(1.5 * timing.SEND_LEASE / steps)
        assert stream.readline().startswith(b"HTTP/1.1 200")
    agent.wait_for_fate(json.loads(reply)["id"], "delivered")


def test_no_more_of_a_reply_leaves_once_its_permission_cannot_be_renewed(own_scene):
    own, *others = own_scene.cluster.hosts
    unread, _ = own_scene.agent().being_sent(at=own.workers[0])
    with ThreadPoolExecutor() as pool:
        for host in others:
            host.freeze()
        time.sleep(timing.FRESH_PERMISSION)
        done, _ = wait([answer := pool.submit(unread.answer)], timeout=1.5)
        for host in others:
            host.thaw()
    assert not done or isinstance(answer.exception(), ConnectionError | HTTPException)

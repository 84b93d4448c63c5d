"""A retry that one worker refuses unread calls off the try that is open at another, if they have a key."""

import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

from rollbook.core import limits
from tests.support.http import bearer, fetch
from tests.support.waiting import until

KEY, COUNT = "Idempotency-Key", "x-stainless-retry-count"


def test_the_socket_that_was_left_open_gets_no_reply(scene):
    agent, (first, second, *_) = scene.agent(), scene.cluster.workers
    left_open, where = agent.generating({KEY: "k", COUNT: "0"}, at=first), urlsplit(second)
    head = (
        f"POST /r/{agent.rollout}/v1/chat/completions HTTP/1.1\r\nHost: {where.netloc}\r\n{COUNT}: 1\r\n"
        f"Authorization: Bearer {scene.cluster.token}\r\nContent-Length: 2\r\n\r\n{{"
    )

    def refusal(headers):
        return agent.ask(headers | {COUNT: "1"}, at=second, messages=None).error[1]

    with ExitStack() as stack:
        for _ in range(2 * limits.ROLLOUT_OPEN_CALLS):
            stack.enter_context(socket.create_connection((where.hostname, where.port))).sendall(head.encode())
        until(lambda: refusal({}) == "rollout_busy", "the uploads to fill the rollout's room")
        assert refusal({KEY: "k"}) == "rollout_busy"
    # That worker sends this to the same shard after the refusal's word, and waits for its answer.
    barrier = bearer(scene.cluster.token) | {"Rollbook-Given-Up": "0:another"}
    assert fetch("POST", f"{second}/r/{agent.rollout}/v1/receipts", None, barrier).status == 204
    agent.let_generate()
    assert left_open.answer().error == (503, "call_replaced")
    agent.wait_for_fates("abandoned")

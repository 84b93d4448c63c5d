"""The reply that the relay notes as its agent's last."""

import sys
from contextlib import ExitStack

import pytest

from tests.agent.stand_ins import Worker
from tests.agent.test_exec import RECEIPT, run
from tests.support.waiting import PATIENCE_S

LEAVES_ITS_STREAM = """
import os, pathlib, sys, time
from rollbook.agent import HttpClient

url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
with HttpClient() as client, client.stream("POST", url, json={"stream": True}) as unread:
    print(unread.status_code)
    for _ in range(2000):  # The relay may pass on a stream's start before it has seen the end.
        if pathlib.Path(sys.argv[1]).read_text().strip():
            break
        time.sleep(0.01)
"""
STREAM = b'data: {"choices":[{"finish_reason":"stop"}]}\n\ndata: [DONE]\n\n'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The relay notes what it hands to that client.")
def test_a_reply_that_the_http_client_took_and_its_agent_left_is_not_the_last_call(tmp_path):
    note = tmp_path / "last"
    with ExitStack() as stack:
        own = Worker(stack)
        own.listing["workers"] = [own.url]
        agent = sys.executable, "-c", LEAVES_ITS_STREAM, note
        with run(own, *agent, ROLLOUT_LAST_CALL_FILE=str(note)) as process:
            own.next().answer(STREAM, more=RECEIPT + b"Content-Type: text/event-stream\r\n")
            said = process.communicate(timeout=PATIENCE_S)
    if said != ("200\n", "") or "1:c" in own.receipts.queue:
        pytest.fail(f"The agent did not leave its reply unread: {said}, {own.receipts.queue}")
    assert not note.read_text().strip()

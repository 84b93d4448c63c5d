"""A restored image vouches for a reply that its checkpoint has as unconfirmed, even with no further call."""

import json
import os
import subprocess
import sys

import pytest

from rollbook import RequestRejected
from rollbook.trainers.sandboxes import Caller
from tests.support.cluster import ROLLBOOK
from tests.support.http import bearer, fetch
from tests.support.waiting import PATIENCE_S

UNDER_EXEC = """
import http.client, json, os, select, sys, urllib.parse
url = urllib.parse.urlsplit(os.environ["OPENAI_BASE_URL"])
connection, key = http.client.HTTPConnection(url.netloc), os.environ["OPENAI_API_KEY"]
connection.request("POST", url.path + "/chat/completions", sys.argv[1], {"Authorization": "Bearer " + key})
select.select([connection.sock], [], [])
input("It has come.\\n")
print(json.load(connection.getresponse())["id"])
"""
WITH_THE_CLIENT = """
import json, sys
from rollbook.agent import HttpClient
with HttpClient().stream("POST", "http://any/r/any/v1/chat/completions", content=sys.argv[1]) as reply:
    input("It has come.\\n")
    print(json.loads(reply.read())["id"])
"""
WAYS = {
    "exec": [ROLLBOOK, "exec", "--", sys.executable, "-c", UNDER_EXEC],
    "client": [sys.executable, "-c", WITH_THE_CLIENT],
}


def restore_with_the_reply_unconfirmed(scene, book):
    with book.checkpoint(name := scene.checkpoint().name):
        pass
    book.restore(name)


@pytest.mark.parametrize("way", WAYS)
def test_a_last_reply_that_is_read_after_a_restore_is_trained_on(scene, book, tmp_path, way):
    """The process stands for its own image."""
    agent, file = scene.agent(), tmp_path / "caller"

    def name_the_caller():
        (tmp_path / "new").write_bytes(
            Caller(book.base_url(agent.rollout), book.key(agent.rollout)).as_json()
        )
        (tmp_path / "new").replace(file)

    name_the_caller()
    env = os.environ | {"ROLLOUT_FILE": str(file), "ROLLOUT_LAST_CALL_FILE": str(tmp_path / "last")}
    command = [*WAYS[way], json.dumps({"messages": agent.messages, **agent.fields})]
    with subprocess.Popen(
        command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as image:
        assert image.stdout.readline() == "It has come.\n"
        restore_with_the_reply_unconfirmed(scene, book)
        name_the_caller()
        call = image.communicate("\n", PATIENCE_S)[0].strip()
    book.finish(agent.rollout, last_call=f"latest:{call}", one_agent=True)
    assert [sample.calls for sample in book.samples(agent.rollout)] == [[call]]


@pytest.mark.parametrize("speaker", ["the original", "the copy, after the ending"])
def test_no_other_receipt_makes_a_row_of_that_reply(scene, book, speaker):
    agent = scene.agent()
    key, answer = (
        book.key(agent.rollout),
        agent.ask({"Rollbook-Delivery": "receipt", "Rollbook-Receipts": "none"}),
    )
    restore_with_the_reply_unconfirmed(scene, book)
    if speaker != "the original":
        key = book.key(agent.rollout)
        book.finish(agent.rollout, last_call=None, one_agent=True)
    headers = bearer(key) | {"Rollbook-Receipts": answer.headers["Rollbook-Receipt"]}
    assert fetch("POST", f"{book.base_url(agent.rollout)}/receipts", None, headers).status == 204
    assert "delivered" not in agent.fates().values()
    if speaker == "the original":
        with pytest.raises(RequestRejected, match="latest"):
            book.finish(agent.rollout, last_call="latest", one_agent=True)

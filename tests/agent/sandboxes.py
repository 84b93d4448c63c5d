"""An agent in a process of its own, under either of rollbook's clients."""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress

from tests.agent.relays import session_runs
from tests.support.cluster import ROLLBOOK
from tests.support.waiting import PATIENCE_S, until

UNDER_EXEC = """
import json, os, signal, sys, urllib.request
signal.signal(signal.SIGINT, signal.default_int_handler)
url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
print(json.load(urllib.request.urlopen(urllib.request.Request(url, sys.argv[1].encode(), headers)))["id"])
"""
WITH_THE_CLIENT = """
import json, os, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
from rollbook.agent import HttpClient
with HttpClient() as http:
    url, key = os.environ["ROLLOUT_URL"] + "/chat/completions", os.environ["ROLLOUT_KEY"]
    headers = {"Authorization": "Bearer " + key}
    print(http.post(url, json=json.loads(sys.argv[1]), headers=headers, timeout=None).json()["id"])
"""
WAYS = {
    "exec": [ROLLBOOK, "exec", "--", sys.executable, "-c", UNDER_EXEC],
    "client": [sys.executable, "-c", WITH_THE_CLIENT],
}


class Sandbox:
    """An agent that makes one call. It and its relay have a process group of their own."""

    def __init__(self, stack, book, agent, way, origin, **more):
        self.agent, key = agent, book.key(agent.rollout)
        env = os.environ | {"ROLLOUT_URL": f"{origin}/r/{agent.rollout}/v1", "ROLLOUT_KEY": key} | more
        command = [*WAYS[way], json.dumps({"messages": agent.messages, **agent.fields})]
        self._process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, start_new_session=True)
        stack.enter_context(self._process)
        stack.callback(self.signal, signal.SIGKILL)

    def signal(self, number):
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)

    def interrupt(self):
        """Its agent alone gets a Ctrl-C. Returns once any relay has ended too."""
        self._process.send_signal(signal.SIGINT)
        self._process.wait(PATIENCE_S)
        until(lambda: not session_runs(self._process.pid), "its last word to have left")

    def reply(self):
        return self._process.communicate(timeout=PATIENCE_S)[0].decode().strip()

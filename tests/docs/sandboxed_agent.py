"""An agent as a process. All that it knows, its URL included, is in one file, so a copy is a snapshot.

    sandboxed_agent.py STATE TURNS

It takes a turn only while the file TURNS has a higher number than it has replies.
"""

import json
import os
import sys
import time
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

TURNS = 4
SUMMARY = 1
"""After the reply with this index, an agent that compacts begins a new thread."""


def replace(path, text):
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


def ask(state, messages):
    body = json.dumps({"model": "stub", "user": state["task"], "messages": messages}).encode()
    request = Request(f"{state['url']}/chat/completions", body, {"x-api-key": state["key"]})
    request.add_header("Content-Type", "application/json")
    while True:
        try:
            return json.load(build_opener(ProxyHandler({})).open(request))
        except HTTPError as error:
            if error.status != 503:
                sys.exit(json.load(error)["error"]["code"])
            time.sleep(0.1)


def main(path, allowed):
    state = json.loads(path.read_text())
    while len(state["read"]) < TURNS:
        while int(allowed.read_text()) <= len(state["read"]):
            time.sleep(0.02)
        # The tool runs after the last save, so a restored agent runs it again.
        took = f" in {os.urandom(4).hex()}" if "timed" in state["task"] else ""
        messages = [*state["messages"], {"role": "user", "content": f"3 tests pass{took}."}]
        reply = ask(state, messages)
        state["messages"] = [*messages, reply["choices"][0]["message"]]
        if "compacts" in state["task"] and len(state["read"]) == SUMMARY:
            state["messages"] = [{"role": "system", "content": "Half of the work is done."}]
        state["read"].append(reply["id"])
        replace(path, json.dumps(state))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))

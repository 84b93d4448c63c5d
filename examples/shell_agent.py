"""An agent with a shell tool, which keeps all that it knows in its working directory.

So a copy of the directory is its snapshot. SIGUSR1 stands for a platform whose snapshots drop connections:
it drops the agent's, and stops it until SIGCONT. rolling_checkpoints.py starts these agents.
"""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

STATE = Path("state.json")
NOTE = 'printf "%s\\n" "$1" >> notes.txt && sleep 0.2 && wc -l < notes.txt && cksum < notes.txt'


def save(state):
    STATE.with_suffix(".new").write_text(json.dumps(state))
    STATE.with_suffix(".new").replace(STATE)


def freeze(*_):
    if connection.sock:
        with contextlib.suppress(OSError):
            connection.sock.shutdown(socket.SHUT_RDWR)
    signal.raise_signal(signal.SIGSTOP)


def ask(request):
    """It counts its retries as the OpenAI SDK does, which is how rollbook knows them from new calls."""
    retries = 0
    while os.getppid() == trainer:
        headers = {"x-api-key": os.environ["OPENAI_API_KEY"], "x-stainless-retry-count": str(retries)}
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("POST", f"{url.path}/chat/completions", json.dumps(request), headers)
            answer = connection.getresponse()
            if answer.status == 200:
                return json.loads(answer.read())
            if answer.status != 503 and os.getppid() == trainer:
                sys.exit(answer.read().decode())
        time.sleep(0.01 * retries)
        retries += 1
    raise SystemExit


def main():
    state = json.loads(STATE.read_text())
    messages = state["request"]["messages"]
    while len(state["calls"]) < state["turns"]:
        # If the snapshot came while the tool ran, a restored agent runs it again.
        for call in messages[-1].get("tool_calls", ()):
            done = subprocess.run(
                ["sh", "-c", NOTE, "sh", call["function"]["arguments"]], capture_output=True
            )
            messages.append({"role": "tool", "tool_call_id": call["id"], "content": done.stdout.decode()})
        save(state)
        reply = ask(state["request"])
        messages.append(reply["choices"][0]["message"])
        state["calls"].append(reply["id"])
        save(state)


if __name__ == "__main__":
    trainer = int(sys.argv[1])  # Its parent, which may be dead already.
    url = urlsplit(os.environ["OPENAI_BASE_URL"])
    connection = http.client.HTTPConnection(url.netloc)
    signal.signal(signal.SIGUSR1, freeze)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
    main()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])  # The handler is gone before the process is.

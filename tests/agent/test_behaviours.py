"""What an agent does with its reply decides its row, whichever its client and the kind of checkpoint."""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from typing import NamedTuple

import pytest

from rollbook import RequestRejected
from tests.agent.relays import session_runs
from tests.support.cluster import ROLLBOOK
from tests.support.waiting import until

UNDER_EXEC = """
import http.client, select, urllib.parse
url = urllib.parse.urlsplit(os.environ["OPENAI_BASE_URL"])
reply = http.client.HTTPConnection(url.netloc)
key = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"]}
reply.request("POST", url.path + "/chat/completions", sys.argv[1], key)
wait, read = lambda: select.select([reply.sock], [], []), lambda: reply.getresponse().read()
"""
WITH_THE_CLIENT = """
from rollbook.agent import HttpClient
http, key = HttpClient(), {"Authorization": "Bearer " + os.environ["ROLLOUT_KEY"]}
url = os.environ["ROLLOUT_URL"] + "/chat/completions"
request = http.build_request("POST", url, json=json.loads(sys.argv[1]), headers=key, timeout=None)
def wait():
    global reply
    reply = http.send(request, stream=True)
read = lambda: reply.read()
"""
AGENT = """
import ctypes, json, os, signal, sys
signal.signal(signal.SIGUSR1, signal.default_int_handler)
signal.signal(signal.SIGUSR2, lambda *_: ctypes.PyDLL(None).sleep(5))
%s
try:
    wait()
except KeyboardInterrupt:
    sys.exit()
print("has it", flush=True)
for line in sys.stdin:
    {"read": read, "close": reply.close, "exit": sys.exit}[line.strip()]()
    print("done", flush=True)
"""
CLIENTS = {
    "exec": [ROLLBOOK, "exec", "--", sys.executable, "-c", AGENT % UNDER_EXEC],
    "client": [sys.executable, "-c", AGENT % WITH_THE_CLIENT],
}
LONGER_THAN_A_PAUSED_SANDBOX_TAKES_S = 2


class Behaviour(NamedTuple):
    """The steps of `Sandbox` that it takes at each moment, and what must come of them."""

    row: str | None
    trained: bool
    before: str = ""
    """Just before the checkpoint."""
    sent: str = ""
    """Still before it, if the reply has left by then."""
    held: str = ""
    """While its reply is held."""
    busy: str = ""
    """A while after the reply has come, and before the commit stops waiting."""
    after: str = ""


BEHAVIOURS = {
    "reads": Behaviour("held", True, held="read"),
    "reads late": Behaviour("held", True, busy="read"),
    "reads only after the commit": Behaviour(None, True, after="read"),
    "closes the reply unread": Behaviour(None, False, held="close"),
    "closes it late": Behaviour(None, False, busy="close"),
    "closes it after the commit": Behaviour(None, False, after="close"),
    "keeps Python's lock, and then closes it": Behaviour(None, False, held="hog close"),
    "exits with it unread": Behaviour(None, False, held="exit"),
    "gives the call up": Behaviour(None, False, held="interrupt"),
    "is killed": Behaviour(None, False, held="kill"),
    "is paused": Behaviour("held", True, held="pause", after="thaw read"),
    "is paused as its reply leaves": Behaviour("delivered", True, before="pause generate", after="thaw read"),
    "is paused, and then closes it": Behaviour("held", False, held="pause", after="thaw close"),
    "is paused and cancelled": Behaviour(None, False, before="pause generate", sent="cancel"),
}


class Sandbox:
    """An agent that makes one call. It and its relay have a process group of their own."""

    def __init__(self, stack, book, agent, client, behaviour):
        self._book, self.agent, self.behaviour, self._unheard = book, agent, behaviour, 0
        env = os.environ | {
            "ROLLOUT_URL": book.base_url(agent.rollout),
            "ROLLOUT_KEY": book.key(agent.rollout),
        }
        command = [*CLIENTS[client], json.dumps({"messages": agent.messages, **agent.fields})]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        self._process = stack.enter_context(
            subprocess.Popen(command, env=env, start_new_session=True, **pipes)
        )
        stack.callback(self._signal, signal.SIGKILL)

    def _signal(self, number):
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)

    def take(self, steps):
        for step in steps.split():
            if step in ("read", "close", "exit"):
                self._process.stdin.write(f"{step}\n".encode())
                self._unheard += step != "exit"
            elif step in ("interrupt", "kill"):
                self._process.send_signal(signal.SIGUSR1) if step == "interrupt" else self._signal(
                    signal.SIGKILL
                )
                self.agent.wait_for_fates("abandoned")
            elif step == "hog":
                self._process.send_signal(signal.SIGUSR2)
            elif step == "generate":
                self.agent.let_generate()
            elif step == "cancel":
                self._book.cancel(self.agent.rollout)
            else:
                self._signal({"pause": signal.SIGSTOP, "thaw": signal.SIGCONT}[step])

    def is_trained(self):
        """With the word of a trainer that takes its agent to have run to its end."""
        if self._unheard:
            assert [self._process.stdout.readline() for _ in range(2)] == [b"has it\n", b"done\n"]
        if self.behaviour.trained:
            self.agent.wait_for_fates("delivered")
        self._process.stdin.close()
        if self.behaviour.sent != "cancel":
            self._process.wait()
            until(lambda: not session_runs(self._process.pid), "its last word to have left")
        with suppress(RequestRejected):
            self._book.finish(self.agent.rollout, last_call="latest")
        return bool(self._book.samples(self.agent.rollout))


@contextmanager
def a_pause(book, name, rollouts):
    with book.checkpoint(name):
        yield


@contextmanager
def a_pause_with_each(book, name, rollouts):
    with book.checkpoint(name) as attempt:
        yield
        attempt.each(str, rollouts)
        time.sleep(LONGER_THAN_A_PAUSED_SANDBOX_TAKES_S)


@contextmanager
def a_roll(book, name, rollouts):
    with book.rolling(name) as roll:
        holds = roll.hold(rollouts)
        yield
        roll.release(holds)
        roll.each(str)


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("kind", [a_pause, a_pause_with_each, a_roll])
def test_each_behaviour_has_its_row(scene, book, kind, client):
    checkpoint, agents = scene.checkpoint(), scene.agents(len(BEHAVIOURS))
    scene.upstream.stalled |= (rollouts := {agent.rollout for agent in agents})
    with ThreadPoolExecutor(len(agents)) as pool, ExitStack() as stack:
        sandboxes = [
            Sandbox(stack, book, agent, client, behaviour)
            for agent, behaviour in zip(agents, BEHAVIOURS.values(), strict=True)
        ]

        def take(moment, wait_s=0):
            time.sleep(wait_s)
            for each in sandboxes:
                each.take(getattr(each.behaviour, moment))

        until(lambda: all(agent.generated for agent in agents), "the calls")
        take("before")
        scene.cluster.wait_for_calls(
            "sending", early := sum(bool(each.before) for each in BEHAVIOURS.values())
        )
        take("sent")
        with kind(book, checkpoint.name, sorted(rollouts)):
            for agent in agents:
                agent.let_generate()
            scene.cluster.wait_for_calls("held", len(agents) - early)
            take("held")
            busy = pool.submit(take, "busy", LONGER_THAN_A_PAUSED_SANDBOX_TAKES_S)
        busy.result()
        take("after")
        kinds = checkpoint.kinds()
        found = {
            name: (kinds.get(*each.agent.rows()), trained)
            for name, each, trained in zip(
                BEHAVIOURS, sandboxes, pool.map(Sandbox.is_trained, sandboxes), strict=True
            )
        }
    assert found == {name: each[:2] for name, each in BEHAVIOURS.items()}

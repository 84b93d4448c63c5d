"""A job of one task, whose reward is 1 unless a signal has ended the program that it waits for.

That program writes its id to the file `pid`, and runs until the file `gate` is there.
"""

import asyncio
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

from rollbook import InSandbox, Outcome, Runner
from rollbook.trainers.sandboxes import Processes
from tests.support.waiting import until
from tests.trainers.agents import ask

cluster, directory, kind, handler = sys.argv[1:]
os.chdir(directory)
HERE = Path.cwd()
WAITS = [
    "sh",
    "-c",
    'echo $$ >"$0/new"; mv "$0/new" "$0/pid"; until [ -e "$0/gate" ]; do sleep 0.05; done',
    HERE,
]
BOXED = """
import json, os, pathlib, sys, time, urllib.request
here, command = pathlib.Path(sys.argv[1]), sys.argv[2:]
headers = {"Authorization": "Bearer " + os.environ["OPENAI_API_KEY"], "Content-Type": "application/json"}
body = json.dumps({"model": "stub", "messages": [{"role": "user", "content": "Hi"}]}).encode()
request = urllib.request.Request(os.environ["OPENAI_BASE_URL"] + "/chat/completions", body, headers)
while not os.path.exists("called") or not (here / "saved").exists():
    urllib.request.urlopen(request).read()
    open("called", "w").close()
    (here / "called").touch()
os.execvp(command[0], command)
"""


async def with_a_tool(episode):
    state = episode.restored or {"call": (await ask(episode, [{"role": "user", "content": "Hi"}]))[0]}
    episode.snapshot = lambda _: state
    Path("called").touch()
    await asyncio.to_thread(until, Path("saved").exists, "the first save")
    if "code" not in state:
        state["code"] = await (await asyncio.create_subprocess_exec(*WAITS)).wait()
    if kind == "tool that raises" and state["code"]:
        raise RuntimeError("The tool has failed.")
    if kind == "tool in mid-task":
        await asyncio.to_thread(until, Path("gate").exists, "the gate")
    return Outcome(float(not state["code"]), state["call"])


def boxed(command, judge):
    return InSandbox(
        Processes("boxes"), ["python3", "-Sc", BOXED, str(HERE), *command], judge, exit_codes=None
    )


def train():
    agent = {
        "sandbox": lambda: boxed(list(map(str, WAITS)), lambda exited: float(not exited.exit_code)),
        "judge": lambda: boxed(["true"], lambda _: float(not subprocess.run(WAITS, check=False).returncode)),
    }.get(kind, lambda: with_a_tool)()
    with Runner(cluster, agent, "checkpoints", tries=1) as runner:
        if handler == "replaced":
            signal.signal(signal.SIGTERM, lambda *_: None)
        resumed = runner.restore("checkpoints/0", 0)
        started = runner.start("a", {})
        if not resumed:
            until(Path("called").exists, "a reply")
            runner.save("checkpoints/0", 0)
            Path("saved").touch()
        result = started.result()
        with open("results", "a") as results:
            print(result.rollout, result.reward, file=results)


if handler == "thread":
    signal.signal(signal.SIGTERM, lambda *_: None)
    (thread := threading.Thread(target=train)).start()
    thread.join()
else:
    train()

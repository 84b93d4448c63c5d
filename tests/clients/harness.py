"""Runs a real client as a process of its own, against a real cluster whose stub follows a script."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import msgspec
from aiohttp import web

from rollbook import Rollbook
from rollbook.stub import LogNormal, Model
from rollbook.stub.script import Script
from tests.support.cluster import ROLLBOOK
from tests.support.waiting import PATIENCE_S, until

HERE = Path(__file__).parent
RECIPES = HERE.parent.parent / "docs" / "reference" / "clients.md"
AGENTS, VENV = HERE / "agents/node_modules/.bin", HERE / "python/.venv/bin"
NODE = shutil.which("node")


def recipes(heading):
    """The code blocks under a heading of the manual, so that what it says is what is tested."""
    section = RECIPES.read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"^```\w+\n(.*?)^```$", section, re.DOTALL | re.MULTILINE)


class ScriptedModel:
    """The stub, with a script that each test sets, and one reply that waits until it is let go."""

    def __init__(self):
        self.requests = []
        self.stall_on, self.stalling = None, False
        self._model = Model(latency_s=LogNormal(0, 0))

    def follow(self, tasks):
        self.requests.clear()
        self._model = replace(self._model, script=msgspec.convert({"tasks": tasks}, Script))

    def generate(self, request):
        return self._model.generate(request)

    @web.middleware
    async def watch(self, request, handler):
        if request.method == "POST":
            self.requests.append(body := await request.json())
            text = self.generate(body).message["content"]
            while text and text == self.stall_on:
                self.stalling = True
                await asyncio.sleep(0.01)
        return await handler(request)


class Sandbox:
    """A rollout's home and working directory. Its programs inherit nothing of this process's environment."""

    def __init__(self, scene, directory):
        self.scene, self.cluster, self.model = scene, scene.cluster, scene.upstream
        self.ledger, self.worker = scene.agent(), None
        self.root, self._log = directory / "sandbox", directory / "client.log"
        self.work = self.root / "work"
        for name in "bin", "home", "tmp", "work":
            (self.root / name).mkdir(parents=True)
        (self.root / "bin/rollbook").symlink_to(ROLLBOOK)
        self.book = Rollbook.from_dir(self.cluster.dir)
        self._key, self._life = self.book.key(self.ledger.rollout), 1

    @contextmanager
    def running(self, command, task):
        """Leaving the block waits for the program to succeed."""
        rollout = self.ledger.rollout
        programs = [AGENTS, VENV, *([Path(NODE).parent] if NODE else []), "/usr/bin", "/bin"]
        environment = {
            "PATH": os.pathsep.join(map(str, [self.root / "bin", *programs])),
            "HOME": str(self.root / "home"),
            "TMPDIR": str(self.root / "tmp"),
            "LANG": "C.UTF-8",
            "ROLLOUT_URL": f"{self.worker or self.cluster.next_worker()}/r/{rollout}",
            "ROLLOUT_KEY": self._key,
            "TASK": task,
        }
        with open(self._log, "ab") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            process = subprocess.Popen(
                command, cwd=self.work, env=environment, start_new_session=True, **streams
            )
        try:
            yield process
            assert process.wait(PATIENCE_S) == 0
            self.cluster.wait_for_calls("sending", 0)  # The relay outlives it, to give the last receipt.
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            print(self._log.read_text(errors="replace")[-6000:], file=sys.stderr)

    def run(self, command, task):
        with self.running(command, task):
            pass

    def run_through_checkpoint(self, command, task, held_text):
        """Commits a checkpoint while the reply with this text is held, and checks that it has that reply."""
        self.model.stall_on, self.model.stalling = held_text, False
        with self.running(command, task) as process:
            until(lambda: self.model.stalling or process.poll() is not None, "the call that is to be held")
            assert self.model.stalling, "The client ended before it."
            checkpoint = self.scene.checkpoint()
            checkpoint.prepare().ok()
            self.model.stall_on = None
            self.cluster.wait_for_calls("held", 1)
            assert checkpoint.commit().ok()["state"] == "committed"
        assert checkpoint.kinds()[self.call_that_said(held_text)] == "held"

    def checkpoint(self):
        """With a snapshot of the disk. Returns its name."""
        name = self.scene.checkpoint().take().name
        shutil.copytree(self.root, self.root.with_name(name), symlinks=True)
        return name

    def restore(self, name):
        self.book.restore(name)
        self.go_back(name)

    def go_back(self, name):
        """After a restore."""
        self.book = Rollbook.from_dir(self.cluster.dir)
        self._go_back(name, self.book.key(self.ledger.rollout), 1)

    def go_back_as_a_memory_image(self):
        """A restore and a rewind. An agent that waits in a tool is its own image, and keeps its key."""
        name = self.scene.checkpoint().take().name
        self.book.restore(name)
        [answer] = self.book.rewind({self.ledger.rollout: 1}, to=name, old_keys="serve")
        assert answer.state == "rewound"
        self._life = answer.life

    def rewind(self, name):
        [answer] = self.book.rewind({self.ledger.rollout: self._life}, to=name)
        assert answer.state == "rewound"
        self._go_back(name, answer.key, answer.life)

    def _go_back(self, name, key, life):
        shutil.rmtree(self.root)
        self.root.with_name(name).rename(self.root)
        self._key, self._life = key, life

    def finish(self, status=0):
        """By the manual's recipe. Returns the calls that are trained on."""
        rollout, [recipe] = self.ledger.rollout, recipes("Ending an agent's rollout")
        given = {"ROLLOUT": rollout, "TIMELINE": self.book.timeline(), "LIFE": self._life, "STATUS": status}
        given |= {"REWARD": 1, "ROLLBOOK_DIR": self.cluster.dir, "PATH": f"{self.root}/bin:/usr/bin:/bin"}
        subprocess.run(["bash", "-ec", recipe], env={name: str(given[name]) for name in given}, check=True)
        return {span.call for sample in self.book.samples(rollout) for span in sample.spans if span.trained}

    def rows(self):
        self.cluster.wait_for_calls("sending", 0)
        return self.ledger.rows("?include=reply,tokens")

    def call_that_said(self, text):
        [call] = [call for call, row in self.rows().items() if (row["reply"] or {}).get("content") == text]
        return call

    def line_to(self, text):
        """The rows from a root to the call with this reply. Each must be verified, and all are delivered."""
        rows = self.rows()
        assert [row["parent"] for row in rows.values() if row["parent"]["link"] == "unresolved"] == []
        line = [rows[self.call_that_said(text)]]
        while line[0]["parent"]["link"] == "verified":
            line.insert(0, rows[line[0]["parent"]["id"]])
        assert {row["fate"] for row in line} == {"delivered"}
        return line


def ids(rows):
    return {row["id"] for row in rows}


def check_line(line, replies):
    assert [row["reply"]["content"] or "" for row in line] == [reply.get("text", "") for reply in replies]


def token_breaks(line):
    """Positions of the calls whose prompt does not extend the parent's tokens. Each one splits a sample."""
    return [
        position
        for position, (parent, child) in enumerate(pairwise(line), 1)
        if child["prompt_token_ids"][: len(seen := parent["prompt_token_ids"] + parent["token_ids"])] != seen
    ]

"""The agent of one life of a rollout, with its harness. It may be copied, and may outlive its replacement."""

import contextlib
import itertools
import random
import secrets
import subprocess
import sys
import threading
import time
import traceback
from dataclasses import asdict, dataclass, replace
from urllib.parse import urlsplit

from tests.independent.habits import reply_in_stream, reply_of, request_of
from tests.independent.wire import Exchange

TAGS = itertools.count()
MOVES = {"goes on": 30, "reads late": 6, "retries": 3, "misses it": 3, "draws twice": 3, "compacts": 3}
SHAPES = ["appends", "appends", "has a clock", "slides", "edits", "edits, names its parent"]
SHOWING = ["appends", "edits, names its parent"]  # These always show which call they go on from.


@dataclass(frozen=True)
class Memory:
    """All that a snapshot keeps."""

    head: str | None  # Of its API key, unless that is bare.
    history: tuple = ()
    asking: tuple | None = None  # With its Idempotency-Key.
    used: tuple = ()
    shown: tuple = ()  # (a used reply, one that its request proved, the `head` that it was sent with)
    alone: bool = True  # Whether `one_agent` is true of it.
    done: bool = False


class Mortal(threading.Thread):
    def __init__(self, run, rollout, life, memory, rival=False):
        """`rival` says that another agent may be served in this life."""
        super().__init__(daemon=True)
        self.world, self.cluster, self.record, self.rollout = run, run.cluster, run.record, rollout
        self.who = {"rollout": rollout, "timeline": run.timeline, "life": life}
        self.random, self.halt = random.Random(f"{run.seed}/{self.who}"), threading.Event()
        self.memory, self.earlier, self.rival = memory, memory, rival
        habits = random.Random(f"{run.seed}/{run.family(rollout)}")
        self.dialect = habits.choice(["chat", "responses", "messages", "ids"])
        self.shape, self.relayed = habits.choice(SHAPES), habits.random() < 0.3
        self.calls_tools, self.relay = self.dialect != "ids" and habits.random() < 0.7, None

    @contextlib.contextmanager
    def under_exec(self):
        """The program that `exec` runs only hands over the relay's URL, and this thread does its talking."""
        urls = self.cluster.urls
        env = {"ROLLOUT_URL": f"{self.random.choice(urls)}/r/{self.rollout}", "ROLLBOOK_URL": ",".join(urls)}
        env["ROLLOUT_KEY"] = self.cluster.key(self.rollout, self.memory.head)
        command = [
            sys.executable,
            "-I",
            self.world.exec_file,
            "--",
            "/bin/sh",
            "-c",
            "echo $OPENAI_BASE_URL; read x",
        ]
        with subprocess.Popen(
            command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as agent:
            self.relay = "http://" + urlsplit(agent.stdout.readline()).netloc
            yield

    def run(self):
        try:
            with self.under_exec() if self.relayed else contextlib.nullcontext():
                while not (self.halt.is_set() or self.memory.done) and self.step():
                    pass
            if not self.halt.is_set():
                self.end()
        except Exception:
            self.record["stuck"].append(f"{self.who}: {traceback.format_exc(-2)}")

    def shaped(self, history, tag):
        if self.shape == "has a clock" and history:
            return [(f"the time is {tag}", history[0][1]), *history[1:]]
        if self.shape.startswith("edits"):
            return [
                (asked, {"text": r["text"][3:], "tools": [], "ids": r.get("ids", [])[3:]})
                for asked, r in history
            ]
        return history[-2:] if self.shape == "slides" else history

    def proves_its_parent(self, history):
        asked, reply = history[-1]
        if self.shape.startswith("edits"):
            return self.shape != "edits"
        return self.shape == "appends" or bool(reply["tools"]) or asked.endswith("1")

    def extras(self, tag):
        """More fields for a request's body, and for the note of it."""
        return {}, {}

    def attempt(self, asking, key, patience=75):
        """One try, as it is written down."""
        history, tag = self.memory.history, asking.split()[0]
        parent = history[-1][1]["id"] if history else None
        headers = {} if self.relayed else {"Idempotency-Key": key}
        headers |= {"Rollbook-Parent": parent} if parent and "names" in self.shape else {}
        path, body = request_of(self.dialect, self.shaped(history, tag), asking)
        fields, noted = self.extras(tag)
        url, secret = (
            self.relay or self.random.choice(self.cluster.urls),
            self.cluster.key(self.rollout, self.memory.head),
        )
        exchange = Exchange(url, "POST", f"/r/{self.rollout}/v1/{path}", secret, body | fields, headers)
        while not (over := exchange.wait(0.05)) and time.time() < exchange.sent + patience:
            if self.halt.is_set():
                break
        while not (exchange.over or exchange.go_silent()):
            exchange.wait(0.05)
        exchange.close(reset=True)
        note = self.who | {"tag": tag, "key": key, "parent": parent, "head": self.memory.head, "stayed": over}
        note |= {"dialect": self.dialect, "shape": self.shape, "relayed": self.relayed, "url": url}
        note |= {
            "began": exchange.began,
            "ended": exchange.ended,
            "status": exchange.status,
            "code": exchange.code,
        }
        note |= noted | {"reply": None, "retry_after": exchange.headers.get("retry-after")}
        if exchange.status == 200 and fields.get("stream"):
            note["reply"] = reply_in_stream(self.dialect, exchange.body)
        elif exchange.status == 200:
            note["reply"] = reply_of(self.dialect, exchange.json)
        self.record["attempts"].append(note)
        return note

    def insist(self, asking, key):
        while not self.halt.is_set():
            if (note := self.attempt(asking, key))["status"] in range(200, 500):
                return note["reply"]
            self.halt.wait(0.3)
        return None

    def step(self):
        """False once it is turned away, or its harness cancels it."""
        draw, m = self.random, self.memory
        move = draw.choices(list(MOVES), list(MOVES.values()))[0]
        if not m.asking:
            seconds, tools = draw.choice([0, 0.05, 0.2, 0.5, 1]), draw.choice([0, 1, 1, 3]) * self.calls_tools
            asking = f"q{next(TAGS)} {seconds} {tools} {draw.choice([0, 1, 1])}", secrets.token_hex(8)
            self.earlier, self.memory = m, replace(m, asking=asking, history=m.history * (move != "compacts"))
        asking, key = (m := self.memory).asking
        if move == "retries":
            self.attempt(asking, key, patience=draw.random() / 2)
        reply = self.insist(asking, key)
        if reply and move == "draws twice":
            reply = draw.choice([reply, self.insist(asking, secrets.token_hex(8))])
        if self.halt.wait(2 * draw.random() * (move == "reads late")) or not reply or draw.random() < 0.01:
            return False
        if move == "misses it":
            self.memory = replace(m, asking=None)
            return True
        shown = (
            [(reply["id"], m.history[-1][1]["id"], m.head)]
            if m.history and m.used and self.proves_its_parent(m.history)
            else []
        )
        m = replace(m, history=(*m.history, (asking, reply)), used=(*m.used, reply["id"]), asking=None)
        self.memory = replace(
            m, shown=(*m.shown, *shown), done=self.world.over or draw.random() < len(m.used) / 400
        )
        return True

    def end(self):
        draw, m, path = self.random, self.memory, f"rollouts/{self.rollout}"
        word = {"last_call": m.used[-1] if m.used and draw.random() < 0.75 else None}
        word |= {"used": list(m.used) * (draw.random() < 0.15), "one_agent": m.alone and draw.random() < 0.5}
        word |= {"timeline": self.who["timeline"], "life": self.who["life"]}
        verb, answer, began = "finish" if m.done else "cancel", None, time.time()
        if latest := bool(m.done and word["last_call"] and draw.random() < 0.4):
            answer = self.cluster.post(f"{path}/{verb}", **word | {"last_call": "latest"})
        if not (latest := latest and answer.code != "latest_unknown"):
            answer = self.cluster.post(f"{path}/{verb}", **word)
        went_back = word["timeline"] > 1 or word["life"] > 1
        all_named = m.alone and not self.rival and len(word["used"]) == len(m.used)
        says_whose = word["last_call"] or word["one_agent"] or all_named
        if answer.code == "agent_unknown" and went_back and not says_whose:
            answer = self.cluster.post(f"{path}/cancel", **word)  # It cannot say whose reward this is.
        note = self.who | {
            "word": word,
            "memory": asdict(replace(m, history=())),
            "rival": self.rival,
            "latest": latest,
        }
        note |= {"status": answer.status, "code": answer.code, "began": began, "ended": time.time()}
        if answer.status == 200:
            asked = f"/v1/{path}/samples?timeline={word['timeline']}"
            note["samples"] = self.cluster.ask("GET", asked, listing=True).lines
        self.record["endings"].append(note)

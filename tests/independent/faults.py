"""One failure at a time: strike, stay broken for a while, mend."""

import contextlib
import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from tests.independent.cluster import Stuck, send_signal, until

KINDS = [f"{how} {what}" for how in ("kill", "freeze") for what in ("worker", "keeper", "host", "control")]
KINDS += [
    "kill host, old disk",
    "kill host, empty disk",
    "kill all",
    "kill all, empty disk",
    "kill all, old disk",
    "term worker",
    "term node",
    "term host",
]
SIGNALS = {"kill": SIGKILL, "freeze": SIGSTOP, "term": SIGTERM}


class Fault(threading.Thread):
    def __init__(self, run, kind, phase, seconds=None):
        super().__init__(daemon=True)
        self.cluster, draw = run.cluster, run.random
        self.how, self.what, *rest = kind.replace(",", "").split()
        self.disk = rest[0] if rest else "whole"
        self.host = draw.choice(self.cluster.hosts)
        self.seconds = seconds or draw.choice([0.3, 1.5, 4, 8])
        self.delay = draw.choice([0, 0.003, 0.01, 0.02, 0.05, 0.1]) if phase.startswith("in ") else 0
        self.struck, self.mend = threading.Event(), threading.Event()
        self.pids, urls = self.choose(draw)
        self.note = {"kind": kind, "phase": phase, "host": self.host["name"], "urls": urls}
        if self.how in (
            "term",
            "restart",
        ):  # These workers are not lost, so no check makes allowances for them.
            self.note |= {"urls": [], "draining": urls}
        if self.how == "starve":
            self.note["urls"], self.turns = [], (draw.choice([0.1, 0.3, 0.8]), draw.choice([0.02, 0.05]))
        self.record = run.record

    def choose(self, draw):
        cluster, host = self.cluster, self.host
        if self.what == "worker":
            url = draw.choice(host["workers"])
            return [cluster.health(url).json.get("pid") or cluster.members(host, "worker")[0]], [url]
        if self.what == "keeper":
            return cluster.members(host, "server.keeper"), []
        if self.what == "control":
            return cluster.control(), []
        if self.what == "node":
            return [host["pid"]], host["workers"]
        if self.what == "host":
            return [-host["pid"]], host["workers"]
        return [-h["pid"] for h in cluster.hosts], cluster.urls

    def run(self):
        time.sleep(self.delay)
        self.note["began"] = time.time()
        if self.how in ("restart", "slow", "starve"):
            getattr(self, self.how)()
            return
        for pid in self.pids:
            send_signal(pid, SIGNALS[self.how])
        self.note |= {"struck": time.time(), "pids": self.pids}
        self.record["faults"].append(self.note)
        self.struck.set()
        if self.how == "term":
            self.await_exit()
        self.mend.wait(self.seconds)
        self.note["mending"] = time.time()
        if self.how == "freeze":
            for pid in self.pids:
                send_signal(pid, SIGCONT)
        elif self.what in ("node", "host", "all"):
            for host in self.cluster.hosts if self.what == "all" else [self.host]:
                self.cluster.kill(host)
                if self.disk == "whole" and host is self.host:
                    self.cluster.keep_disk(host)
                self.cluster.revive(host, self.disk if host is self.host else "whole")
        self.note["mended"] = time.time()

    def restart(self):
        where = "--config", self.cluster.dir / "rollbook.toml", "--host", self.host["name"]
        command = self.cluster.spawn([self.cluster.command[0], "node", *where, "--restart"])
        self.note["struck"] = time.time()
        self.record["faults"].append(self.note)
        self.struck.set()
        if command.wait() == 0:
            self.note["exited"] = time.time()
        self.note["mending"] = self.note["mended"] = time.time()

    def slow(self):
        """It runs a third of the time, so that its leads move by load."""
        self.starve((0.06, 0.03))
        leads = {host["name"]: host["leads"] for host in self.cluster.get("hosts").json["hosts"]}
        print(f"{'':9}leads with {self.host['name']} slow: {leads}", flush=True)

    def starve(self, turns=None):
        """For 15 s it is stopped and runs by turns. It is not lost, so no check makes allowances for it."""
        self.note["struck"] = time.time()
        self.record["faults"].append(self.note)
        self.struck.set()
        while time.time() < self.note["struck"] + 15:
            for number, seconds in zip((SIGSTOP, SIGCONT), turns or self.turns, strict=True):
                for pid in self.pids:
                    send_signal(pid, number)
                time.sleep(seconds)
        self.note["mending"] = self.note["mended"] = time.time()

    def await_exit(self):
        def gone():
            left = self.cluster.members(self.host)
            return self.pids[0] not in left if self.what == "worker" else not left

        with contextlib.suppress(Stuck):  # The record shows it.
            until(gone, "a drained exit", 70)
            self.note["exited"] = time.time()

"""Faults beyond one process or host that stops: racks, slow and flapping hosts, packet loss, lost engines."""

import time
from signal import SIGCONT, SIGSTOP

from tests.independent.cluster import send_signal
from tests.independent.faults import SIGNALS, Fault
from tests.independent.rolls import CutOff


class Trouble(Fault):
    """`last` goes on until `lasting` is false, and mends what it broke."""

    def run(self):
        time.sleep(self.delay)
        self.note["began"] = time.time()
        self.record["faults"].append(self.note)
        self.last()
        self.note["mended"] = time.time()

    def signal(self, number):
        for pid in self.pids:
            send_signal(pid, number)
        self.struck.set()

    def lasting(self):
        return not self.mend.is_set() and time.time() < self.note["began"] + self.seconds


class LostRack(Trouble):
    def choose(self, draw):
        racks = {host["name"]: host["rack"] for host in self.cluster.get("hosts").json["hosts"]}
        self.hosts = [h for h in self.cluster.hosts if racks[h["name"]] == racks[self.host["name"]]]
        return [-h["pid"] for h in self.hosts], [url for h in self.hosts for url in h["workers"]]

    def last(self):
        self.signal(SIGNALS[self.how])
        self.mend.wait(self.seconds)
        self.note["mending"] = time.time()
        if self.how == "freeze":
            self.signal(SIGCONT)
            return
        for host in self.hosts:
            self.cluster.kill(host)
            self.cluster.revive(host, self.disk)


class UnsteadyHost(Trouble):
    """A slow one is never silent for long enough to be taken for dead, and a flapping one always is."""

    def last(self):
        stopped, running = {"slow": (0.27, 0.03), "flap": (5, 3)}[self.how]
        while self.lasting() or not self.struck.is_set():
            self.signal(SIGSTOP)
            time.sleep(stopped)
            self.signal(SIGCONT)
            self.mend.wait(running)


class Quarantine(Trouble):
    def last(self):
        self.note["status"] = self.cluster.post(f"hosts/{self.host['name']}/quarantine").status
        self.struck.set()
        self.mend.wait(self.seconds)
        self.cluster.post(f"hosts/{self.host['name']}/release")


class LossyHost(CutOff):
    verdict = "numgen random mod 100 < 25 drop"


class LostEngines(Trouble):
    """Every generation's connection breaks, as when its server restarts."""

    def __init__(self, run, kind, phase):
        self.fleet = run.fleet
        super().__init__(run, kind, phase)

    def choose(self, draw):
        return [], []

    def last(self):
        self.fleet.crashes += 1
        self.struck.set()

"""The lives again, on racks, with a judge, rollouts' own settings, streams, ranks and saves that fail."""

import ctypes
import re
import threading
import time
from functools import partial
from types import MappingProxyType

from tests.independent.cluster import until
from tests.independent.lives import PHASES, Lives
from tests.independent.mortal import Memory, Mortal
from tests.independent.ranks import Ranks
from tests.independent.troubles import LossyHost, LostRack, Quarantine, UnsteadyHost
from tests.independent.wire import Exchange

TABLES = """
[models.policy]
upstreams = ["{}"]
aliases = ["*"]
sampling = {{ temperature = 1 }}

[models.judge]
upstreams = ["{}"]
train = false
aliases = ["gpt-5"]
sampling = {{ temperature = 0 }}
"""
REPLY_TOKENS = 11
SETTINGS = [None] * 4 + [
    {"model": "own-adapter"},
    {"sampling": {"temperature": 0.25}},
    {"train": False, "sampling": {"temperature": 0.5}},
    {"max_calls": 6},
    {"max_tokens": 9 * REPLY_TOKENS, "model": "own-adapter"},
]
RACKS = ["kill rack, empty disk", "kill rack", "freeze rack"]


def is_judged(tag):
    return int(tag[1:]) % 5 == 0


def exchange_paths(one, other):
    """In one step, or a save could make a new archive in between."""
    here, exchange = -100, 2
    assert not ctypes.CDLL(None).renameat2(here, bytes(one), here, bytes(other), exchange)


class Judged(Mortal):
    """A user simulator takes one turn in five, and half of the replies are streamed."""

    def extras(self, tag):
        talks = self.dialect != "ids"
        judged, stream = talks and is_judged(tag), talks and int(tag[1:]) % 2 == 0
        fields = {"model": self.random.choice(["judge", "gpt-5"])} if judged else {}
        return fields | {"stream": stream}, {"judged": judged, "stream": stream, "used": self.memory.used}


class Mixed(Lives):
    mortal = Judged
    faults = MappingProxyType(
        Lives.faults
        | dict.fromkeys(RACKS, LostRack)
        | dict.fromkeys(("slow host", "flap host"), partial(UnsteadyHost, seconds=15))
        | {"quarantine host": Quarantine, "lossy host": partial(LossyHost, seconds=8)}
    )

    def __init__(self, cluster, seed, agents, cuts, policy, judge):
        super().__init__(cluster, seed, agents, cuts)
        (tables := cluster.folder / "models.toml").write_text(TABLES.format(policy.url, judge.url))
        cluster.command += ["--models", tables, "--racks", 3, "--quarantine", 5]
        self.record |= {name: [] for name in ("reads", "adapters", "failed_saves", "statuses", "restarts")}
        self.record |= {"starts": {}, "servers": {"policy": policy.url, "judge": judge.url}}
        self.ranks, self.saved, self.adapter = Ranks(self), {}, None

    def begin(self, number):
        rollout = f"g{number // 3}.{number}"
        self.present[rollout] = agent = Judged(self, rollout, 1, Memory(self.cluster.new_head()))
        if settings := SETTINGS[number % len(SETTINGS)]:
            self.record["starts"][rollout] = settings
            path = f"rollouts/{rollout}/start"
            tries = settings, settings, {"max_calls": 999}
            told = [self.cluster.post(path, timeline=self.timeline, **body) for body in tries]
            self.record["restarts"].append([rollout, *(answer.code or answer.status for answer in told)])
        agent.start()
        self.everyone.append(agent)

    def other_size(self):
        return 11 - self.cluster.size[0], 1

    def plan(self, seconds, wanted):
        """First the faults that last until the cluster has dealt with them."""
        draw = self.random
        first = [(kind, "stays") for kind in ("slow host", *RACKS)]
        kinds = [*RACKS, "slow host", "flap host", "quarantine host", *["lossy host"] * self.cuts]
        own = [(kind, draw.choice(PHASES)) for kind in draw.sample(kinds, len(kinds)) * 9]
        usual = super().plan(seconds, "")[1:]
        plan = first + [each for n in range(20) for each in (*own[3 * n : 3 * n + 3], usual[n])]
        return [each for each in plan if re.search(wanted, " / ".join(each))]

    def play(self, seconds, wanted):
        self.ranks.start()
        threading.Thread(target=self.watch_status, daemon=True).start()
        try:
            super().play(seconds, wanted)
        finally:
            self.ranks.stopped = True

    def watch_status(self):
        while not self.over:
            url = self.ranks.random.choice(self.cluster.urls)
            answer = Exchange(url, "GET", "/v1/status", self.cluster.token).done(3)
            if answer.status == 200:
                out = {name: case["reason"] for name, case in answer.json["quarantined"].items()}
                urls = [
                    u for u, name in self.cluster.names.items() if out.keys() & {name, name.split("/")[0]}
                ]
                note = {"began": answer.began, "ended": answer.ended, "out": out, "urls": urls}
                self.record["statuses"].append(note | {"workers": len(self.cluster.urls)})
            time.sleep(0.3)

    def quarantined(self):
        return self.cluster.get("status").json["quarantined"]

    def round(self, kind, phase):
        until(lambda: (self.cluster.get("status").json["layout"] or {}).get("survives") == "rack", "racks")
        self.ranks.repartition()
        self.name_adapter(f"step-{len(self.record['adapters'])}")
        if phase != "stays":
            return super().round(kind, phase)
        print(f"{time.strftime('%T')} {kind} / {phase}", flush=True)
        self.fault = fault = self.faults[kind](self, kind, phase, seconds=6 if "freeze" in kind else 600)
        self.reach(phase)
        if "rack" in kind:
            time.sleep(0 if kind == "kill rack" else 5)  # To time a checkpoint at once, or else the calls.
        else:
            until(self.quarantined, "a slow host's quarantine", 60)
        fault.note["asked"] = time.time()
        self.insist()
        fault.note["committed"] = self.record["checkpoints"][-1]["committed"]
        fault.mend.set()
        fault.join()
        until(lambda: "rack" in kind or not self.quarantined(), "a mended host's return by itself", 60)
        self.cluster.await_health()
        return self.rewind()

    def name_adapter(self, name):
        began = time.time()
        self.cluster.post("weights", version=name, served_as=name, request_id=name, timeline=self.timeline)
        self.record["adapters"].append((began, time.time(), name))
        self.adapter = name

    def step(self, note, verb, **body):
        if verb in ("prepare", "open"):
            self.saved[note["name"]] = self.ranks.state, self.adapter
        if verb == "commit" and len(self.record["checkpoints"]) % 3 == 2 and not self.fault_stays():
            self.fail_to_save(note, body)
        told = super().step(note, verb, **body)
        note |= {"committed": time.time()} if verb == "commit" else {}
        return told

    def fault_stays(self):
        return self.fault and self.fault.is_alive() and self.fault.note["phase"] == "stays"

    def fail_to_save(self, note, body):
        """The archive's mount is gone, and a file is in its place."""
        archive = self.cluster.folder / "archive"
        (away := archive.with_name("away")).touch()
        exchange_paths(archive, away)
        try:
            answer = self.cluster.post(f"checkpoints/{note['name']}/commit", timeline=self.timeline, **body)
        finally:
            exchange_paths(archive, away)
        self.record["failed_saves"].append(
            {"name": note["name"], "status": answer.status, "told": answer.json}
        )

    def close_timeline(self):
        super().close_timeline()
        self.record["timelines"][-1]["followed"] = self.ranks.catch_up()
        self.record["timelines"][-1]["ended_by_then"] = [ending["rollout"] for ending in self.endings()]

    def resume(self, preempted=False):
        with self.ranks.lock:
            super().resume(preempted)
            note = self.record["timelines"][-1]
            state, self.adapter = self.saved[note["from"]]
            self.record["adapters"].append((note["began"], note["ended"], self.adapter))
            self.ranks.repartition(state)

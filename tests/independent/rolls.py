"""Rolls, pauses and restores under faults, while snapshots drop connections and engines abort and change."""

import itertools
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import MappingProxyType

from tests.independent.cluster import Stuck, until
from tests.independent.faults import KINDS, Fault
from tests.independent.sandbox import AFTER_A_DROP, Sandbox
from tests.independent.trainer import FULL, Run
from tests.network.rig import set_rule

LISTS = "attempts checkpoints timelines faults endings deletions abandons weights engines stalls stuck moves"
PHASES = ["in open", "in hold", "held", "in release", "in commit", "paused", "in restore", "trainer dies"]
SNAPSHOTS = {"freeze": 4, "run on": 1, "reset": 4, "silent": 1}
LAPSE_S = 28


class OneKeeper(Fault):
    def choose(self, draw):
        return [draw.choice(self.cluster.members(self.host, "server.keeper"))], []


class CutOff(Fault):
    """Agents still reach the host's workers, and nobody reaches its peer ports. Only in a private network."""

    verdict = "drop"

    def run(self):
        ports = [int(url.rpartition(":")[2]) for url in self.host["workers"]]
        time.sleep(self.delay)
        self.note["began"] = time.time()
        set_rule("input", f"tcp dport {ports[-1] + 1}-{ports[-1] + len(ports) + 3} {self.verdict}")
        self.record["faults"].append(self.note)
        self.struck.set()
        self.mend.wait(self.seconds)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        self.note["mended"] = time.time()


class Rolls(Run):
    sandbox = Sandbox
    faults = MappingProxyType({"kill one": OneKeeper, "freeze one": OneKeeper, "cut host": CutOff})

    def __init__(self, cluster, fleet, seed, agents, cuts):
        self.cluster, self.fleet, self.seed, self.random = cluster, fleet, seed, random.Random(seed)
        self.record = {"requests": {}, **{name: [] for name in LISTS.split()}}
        self.record["timelines"].append({"number": 1, "from": None, "began": 0})
        self.timeline, self.over, self.fault, self.size = 1, False, None, agents
        self.sandboxes, self.births, self.names = {}, {}, itertools.count()
        self.starting, self.striking = threading.Lock(), threading.Lock()
        self.updating, self.late, self.cuts = threading.Lock(), 0, cuts

    def live(self):
        return [sandbox for sandbox in list(self.sandboxes.values()) if sandbox.is_alive()]

    def start(self, rollout, disk=None, otherwise=False):
        sandbox = self.sandboxes[rollout] = self.sandbox(self, rollout, disk)
        self.births.setdefault(rollout, (time.time(), sandbox.first))
        if otherwise:
            sandbox.ask_otherwise()
        sandbox.start()

    def keep_full(self):
        while not self.over:
            with self.starting:
                for _ in range(0 if self.over else self.size - len(self.live())):
                    self.start(f"r{next(self.names)}")
            time.sleep(0.1)

    def update_engines(self):
        draw = random.Random(self.seed)
        while not self.over:
            with self.updating:
                began, version = time.time(), f"v{time.time_ns()}"
                if self.over:
                    break
                if draw.random() < 0.2:
                    urls = draw.sample(self.fleet.urls, draw.choice([1, 2]))
                    answer = self.cluster.ask("PUT", "/v1/engines", {"upstreams": urls})
                    note = {"began": began, "ended": time.time(), "urls": urls, "status": answer.status}
                    self.record["engines"].append(note | {"told": self.cluster.get("engines").json})
                else:
                    self.cluster.post("weights", version=version, request_id=version)
                    self.record["weights"].append((began, time.time(), version))
                    self.fleet.aborts += 1
            time.sleep(draw.uniform(0.1, 1.5))

    def plan(self, seconds, wanted):
        kinds = [kind for kind in KINDS if "term" not in kind] + ["kill one", "freeze one"] * 2
        kinds += ["cut host"] * 8 * self.cuts
        plan = [(k, phase) for k in kinds for phase in PHASES if re.search(wanted, f"{k} / {phase}")]
        self.random.shuffle(plan)
        return plan

    def play(self, seconds, wanted):
        self.keep_disks()
        for job in (self.keep_full, self.update_engines, self.watch_clock):
            threading.Thread(target=job, daemon=True).start()
        deadline = time.time() + seconds
        try:
            self.progress()
            self.insist()
            self.pause()
            for number, (kind, phase) in enumerate(self.plan(seconds, wanted) * 100):
                if time.time() > deadline:
                    break
                self.round(kind, phase)
                if number % 4 == 1:
                    self.late = 2
                    self.insist()
                    self.restore(archive=number % 8 == 1)
            self.insist()
            self.restore()
            self.progress()
            self.insist()
            with self.starting, self.updating:
                self.over = True
                self.close_timeline()
                self.list_again(self.committed())
        except Stuck as error:
            self.record["stuck"].append(f"{error}, after {self.record['faults'][-1:]}")
        finally:
            self.over = True
            for sandbox in self.live():
                sandbox.halt.set()
            if self.fault and self.fault.is_alive():
                self.fault.mend.set()
                self.fault.join()

    def round(self, kind, phase):
        print(f"{time.strftime('%T')} {kind} / {phase}", flush=True)
        self.fault = self.faults.get(kind, Fault)(self, kind, phase)
        if phase == "paused":
            self.pause()
        elif phase in ("in restore", "trainer dies"):
            self.restore()
        else:
            self.roll()
        self.reach(phase)
        self.fault.join()
        self.cluster.await_health()
        self.progress()
        self.insist()
        self.pause()

    def reach(self, phase):
        with self.striking:
            super().reach(phase)

    def progress(self):
        attempts, start = self.record["attempts"], len(self.record["attempts"])
        until(lambda: sum(bool(a["id"]) for a in attempts[start:]) > self.size, "replies flowing")

    def insist(self):
        until(self.roll, "a committed roll", 200)

    def open_calls(self, rollout):
        return [row for row in self.cluster.rows(f"rollouts/{rollout}/calls?include=reply") if is_open(row)]

    def snapshot(self, rollout, cut, seconds, how=None):
        """Copy its disk at some moment of the freeze. It then runs for a little before it is released."""
        sandbox, draw = self.sandboxes[rollout], self.random
        how = how or draw.choices(list(SNAPSHOTS), list(SNAPSHOTS.values()))[0]
        with sandbox.running:
            time.sleep(seconds * (early := draw.random()))
            cut["disk"] = sandbox.disk
            if how in ("reset", "silent") and sandbox.open:
                sandbox.drop(how == "silent", snapshot=how, cut=cut["id"])
                sandbox.plan = draw.choices(list(AFTER_A_DROP), list(AFTER_A_DROP.values()))[0]
            time.sleep(seconds * (1 - early) * (how != "run on"))
            cut["noticed"] = not self.open_calls(rollout)
        time.sleep(draw.choice([0, 0, 0.1, 0.5]))
        cut["ready"] = [row["id"] for row in self.open_calls(rollout) if row["reply"]]

    def begin(self, verb, **body):
        name, on_doubt = (
            f"cp-{len(self.record['checkpoints'])}",
            self.random.choice(["refuse", "keep"] * 2 + ["cancel"]),
        )
        note = {"name": name, "timeline": self.timeline, "on_doubt": on_doubt, "rolling": verb == "open"}
        note |= {"cuts": {}, "holds": [], "without": [], "early": []}
        self.record["checkpoints"].append(note)
        body |= {"request_id": name} if verb == "open" else {"on_doubt": on_doubt}
        note["p0"] = time.time()
        answer = self.cluster.post(f"checkpoints/{name}/{verb}", **body)
        note |= {"p1": answer.stamp, "first": answer.json, "final": answer.json}
        return note, answer.status == 200

    def step(self, note, verb, **body):
        return self.cluster.post(f"checkpoints/{note['name']}/{verb}", epoch=note["first"]["epoch"], **body)

    def commit(self, note, **body):
        path, note["c0"] = f"checkpoints/{note['name']}", time.time()
        answer = self.step(note, "commit", without=note["without"], **body)
        note |= {"c1": answer.stamp, "final": answer.json}
        if answer.json.get("state") == "committed":
            note["rollouts"] = self.cluster.rows(f"{path}/rollouts")
            note["unconfirmed"] = [line["id"] for line in self.cluster.rows(f"{path}/unconfirmed")]
            note["rows"] = self.cluster.rows(f"{path}/calls{FULL}")
        return "rows" in note

    def pause(self):
        before = [row["id"] for row in self.cluster.rows("calls") if is_open(row)]
        note, prepared = self.begin("prepare")
        if prepared:
            cuts = {r: {"id": f"{note['name']}/{r}", "disk": s.disk} for r, s in list(self.sandboxes.items())}
            with ThreadPoolExecutor(self.size * 2) as pool:
                self.reach("paused")
                list(
                    pool.map(
                        lambda s: self.snapshot(s.rollout, cuts.get(s.rollout, {"id": ""}), 1), self.live()
                    )
                )
            self.commit(note)
            times = {key: note[key] for key in ("p0", "p1", "c0", "c1")}
            state = "lapsed" if note["final"].get("state") != "committed" else "cut"
            note["cuts"] = {r: cut | times | {"state": state, "before": before} for r, cut in cuts.items()}
            note["holds"] = [cut | {"rollout": r} for r, cut in note["cuts"].items() if "ready" in cut]

    def hold(self, note, rollouts, **when):
        cuts = {r: {"rollout": r, "before": [row["id"] for row in self.open_calls(r)]} for r in rollouts}
        self.reach("in hold")
        began = time.time()
        answer = self.step(note, "hold", rollouts=rollouts, on_doubt=note["on_doubt"], **when)
        for told in answer.json.get("rollouts", []):
            cuts[told["rollout"]] |= (
                told | when | {"p0": began, "p1": answer.stamp, "id": str(time.time_ns())}
            )
            note["holds"].append(cuts[told["rollout"]])
        return [cut for cut in cuts.values() if cut.get("state") == "held"]

    def long_hold_s(self, note):
        return LAPSE_S + self.random.uniform(-0.5, 3)

    def cut(self, note, rollouts):
        draw, held = self.random, self.hold(note, rollouts)
        self.reach("held")
        late, self.late = self.late and len(held) == 1, max(0, self.late - (len(held) == 1))
        for cut in held:
            seconds = self.long_hold_s(note) if late else draw.choice([0, 0.1, 0.5, 1.5])
            self.snapshot(cut["rollout"], cut, seconds / len(held), "freeze" if late else None)
            cut["ok"] = draw.random() > 0.1
        self.reach("in release")
        began, tokens = time.time(), [{key: cut[key] for key in ("rollout", "token", "ok")} for cut in held]
        answer = self.step(note, "release", rollouts=tokens) if held else None
        for cut, told in zip(held, answer.json.get("rollouts", []) if answer else [], strict=False):
            cut |= {"state": told["state"], "c0": began, "c1": answer.stamp}
            if told["state"] == "cut":
                note["cuts"][cut["rollout"]] = cut
            if told["state"] != "ended" and draw.random() < (0.02 if cut["ok"] else 0.2):
                note["without"].append(cut["rollout"])

    def uncut(self, note):
        path = f"/v1/checkpoints/{note['name']}/uncut?epoch={note['first']['epoch']}"
        lines = self.cluster.ask("GET", path, listing=True).lines or []
        return [line["rollout"] for line in lines if line["rollout"] not in note["without"]]

    def roll(self):
        self.reach("in open")
        note, opened = self.begin("open")
        deadline, draw = time.time() + 150, self.random
        while opened and (left := self.uncut(note)):
            if time.time() > deadline:
                raise Stuck(f"{left} could not be cut: {note['holds'][-3:]}")
            if draw.random() < 0.3 and len(left) > self.size // 2:
                # With no id of its own, its refusal would make the real commit look like a late copy.
                id = f"{note['name']} early {len(note['early'])}"
                note["early"].append(self.step(note, "commit", request_id=id).json)
            left += [s.rollout for s in self.live()[-2:] if self.births[s.rollout][0] > note["p1"]]
            draw.shuffle(left)
            batches = [left[:3], *([rollout] for rollout in left[3:])]
            with ThreadPoolExecutor(self.size // 2) as pool:
                list(pool.map(lambda batch: self.cut(note, batch), batches))
        self.reach("in commit")
        return opened and self.commit(note, on_doubt=note["on_doubt"])

    def close_timeline(self):
        for sandbox in (live := self.live()):
            sandbox.halt.set()
        for sandbox in live:
            sandbox.join()
        note = self.record["timelines"][-1]

        def quiet():
            note["rows"] = self.cluster.rows("calls" + FULL)
            return not any(map(is_open, note["rows"]))

        until(quiet, "no open call once every client has left", 60)
        note["samples"] = self.cluster.rows("samples")
        note["read"] = note.get("read", {}) | {r: s.disk["read"] for r, s in self.sandboxes.items()}

    def restore(self, archive=False):
        """The trainer dies with every rollout held, so their generations wait for retries that never come."""
        source = self.random.choice(self.committed()[-1:] * 3 + self.committed()[-3:])
        with self.starting, self.updating:
            left, (note, opened) = [s.rollout for s in self.live()], self.begin("open")
            if opened:
                self.hold(note, left)
            self.reach("trainer dies")
            self.close_timeline()
            if archive:
                self.move(source)
            self.reach("in restore")
            began, leaving = time.time(), 1 if archive else self.timeline
            answer = self.cluster.post(f"checkpoints/{source['name']}/restore", from_timeline=leaving)
            self.record["weights"].append((began, time.time(), source["final"].get("weight_version")))
            self.timeline, self.sandboxes = answer.json["timeline"], {}
            timeline = {"number": self.timeline, "from": source["name"], "began": began}
            timeline |= {"first_rows": self.cluster.rows("calls" + FULL), "endings": list(self.endings())}
            timeline["read"] = next(t for t in self.record["timelines"] if t["number"] == source["timeline"])[
                "read"
            ]
            self.record["timelines"].append(timeline)
            for rollout in (entry["rollout"] for entry in source["rollouts"]):
                if cut := source["cuts"].get(rollout):
                    self.start(rollout, cut["disk"], otherwise=self.random.random() < 0.4)
            for rollout in (rollout for rollout in left if self.births[rollout][0] > source["p1"]):
                self.start(rollout, {"request": self.births[rollout][1], "read": [], "last": None})

    def move(self, source):
        """Save it, lose the cluster, and load it into one with another number of keepers."""
        cluster, archive = self.cluster, str(self.cluster.folder / "archive")
        note = {"before": [self.contents(source["name"])], "visible": []}
        note["save"] = self.transfer("save", [source], {"to": archive})
        self.list_again(self.committed())
        for checkpoint in self.committed():
            checkpoint |= {} if checkpoint is source else {"left_behind": True}
        began = time.time()
        cluster.replace((3, 7 - cluster.size[1] if cluster.size[1] > 2 else 3 - cluster.size[1]))
        self.record["engines"].append({"began": began, "ended": time.time(), "urls": self.fleet.urls[:1]})
        self.keep_disks()
        note["load"] = self.transfer("load", [source], {"from": archive})
        verified = cluster.tool("archive", "verify", archive)
        note |= {"after": [self.contents(source["name"])], "verify": (verified.returncode, verified.stderr)}
        self.record["moves"].append(note)


def is_open(row):
    return row["fate"] == "open"

"""Checkpoints and restores under load, with a fault at one phase of each, and keeps the record."""

import contextlib
import itertools
import random
import re
import threading
import time
from signal import SIGCONT, SIGSTOP

from tests.independent.agents import Agent
from tests.independent.cluster import Stuck, send_signal, until
from tests.independent.faults import KINDS, Fault

PHASES = ["before prepare", "in prepare", "pause", "in commit", "after commit", "in abort"]
PHASES += ["in restore", "after restore", "in save", "in load"]
FULL = "?include=reply,tokens"
LISTS = "attempts checkpoints timelines faults endings acks weights stalls stuck recoveries moves"
LISTS += " deletions feeds late_calls late_deletions catalogues explanations changes calm drops verifications"
SIZES = [(3, 1), (3, 2), (4, 1), (4, 2), (5, 1)]


class Run:
    kinds = KINDS
    redirects = False

    def __init__(self, cluster, seed, agents, chat_only, pace):
        self.cluster, self.seed, self.random, self.chat_only = cluster, seed, random.Random(seed), chat_only
        self.dialects = ["chat"] if chat_only else ["chat", "responses", "messages"]
        self.record = {"requests": {}, **{name: [] for name in LISTS.split()}}
        self.record["timelines"].append({"number": 1, "from": None})
        self.timeline, self.over, self.fault, self.pace = 1, False, None, pace
        self.numbered = 1  # The record counts timelines, but after a load the cluster's numbers jump.
        self.agents = [Agent(self, number) for number in range(agents)]

    def keep_disks(self):
        for host in self.cluster.hosts:
            send_signal(-host["pid"], SIGSTOP)
            self.cluster.keep_disk(host)
            send_signal(-host["pid"], SIGCONT)

    def padded(self, turns):
        return turns

    def plan(self, seconds, wanted):
        plan = [step for step in itertools.product(self.kinds, PHASES) if re.search(wanted, " / ".join(step))]
        self.random.shuffle(plan)
        plan.insert(0, ("kill worker", "pause"))
        if seconds >= 120 and not wanted:
            plan.insert(
                3, (self.random.choice(["freeze control", "kill host", "kill keeper"]), "trainer dies")
            )
            plan.insert(5, ("kill host", "stays dead"))
        return plan

    def after_faults(self):
        self.insist()

    def after_restart(self):
        self.record["reopened"] = self.cluster.rows("calls" + FULL)
        self.list_again(self.committed())

    def play(self, seconds, wanted):
        self.keep_disks()
        for thread in [*self.agents, threading.Thread(target=self.watch_clock, daemon=True)]:
            thread.start()
        deadline, plan = time.time() + seconds, self.plan(seconds, wanted)
        try:
            self.progress()
            self.insist()
            for kind, phase in plan * 100:
                self.round(kind, phase)
                if time.time() > deadline:
                    break
            self.after_faults()
            self.restore()
            self.progress()
            self.insist()
            with self.halted(self.agents):
                self.close_timeline()
                self.cluster.stop()
                self.cluster.start()
                self.after_restart()
                self.over = True
        except Stuck as error:
            self.record["stuck"].append(f"{error}, after {self.record['faults'][-1:]}")
        finally:
            self.over = True
            if self.fault and self.fault.is_alive():
                self.fault.mend.set()
                self.fault.join()

    def list_again(self, checkpoints):
        for checkpoint in checkpoints:
            checkpoint["later"] = self.cluster.rows(f"checkpoints/{checkpoint['name']}/calls{FULL}")
            checkpoint["later_state"] = self.cluster.get(f"checkpoints/{checkpoint['name']}").json

    def watch_clock(self):
        """Evidence of starvation: every time that this process overslept."""
        while not self.over:
            before = time.time()
            time.sleep(0.05)
            if time.time() - before > 0.3:
                self.record["stalls"].append((before, time.time()))

    def round(self, kind, phase):
        print(f"{time.strftime('%T')} {kind} / {phase}", flush=True)
        self.fault = Fault(self, kind, phase, {"trainer dies": 34, "stays dead": 600}.get(phase))
        if phase == "stays dead":
            self.reach(phase)
            self.progress()
            self.insist()
            self.fault.mend.set()
        elif phase == "trainer dies":
            self.checkpoint("vanish")
            self.reach(phase)
        elif phase in ("in save", "in load"):
            self.move(kind, phase)
        elif "restore" in phase:
            self.restore()
        else:
            self.checkpoint("abort" if "abort" in phase else "commit")
            self.reach(phase)
            self.checkpoint("commit")
        self.fault.join()
        self.cluster.await_health()
        self.progress()
        self.record["recoveries"].append(time.time() - self.fault.note["mended"])
        self.insist()

    def reach(self, phase):
        if self.fault and self.fault.note["phase"] == phase and self.fault.ident is None:
            self.fault.start()
            if not phase.startswith("in "):
                self.fault.struck.wait()

    def progress(self):
        attempts, start = self.record["attempts"], len(self.record["attempts"])
        until(lambda: sum(bool(a["id"]) for a in attempts[start:]) > len(self.agents), "replies flowing")

    def committed(self):
        return [c for c in self.record["checkpoints"] if "rows" in c and "left_behind" not in c]

    def insist(self):
        until(lambda: self.checkpoint("commit"), "a committed checkpoint")

    def prepare(self, note, **body):
        answer = self.cluster.post(f"checkpoints/{note['name']}/prepare", **body)
        note |= {"p1": answer.stamp, "prepare": answer.json, "final": answer.json}
        return answer

    def conclude(self, note, verb, **body):
        return self.cluster.post(f"checkpoints/{note['name']}/{verb}", **body)

    def checkpoint(self, verb):
        cluster, draw, name = self.cluster, self.random, f"cp-{len(self.record['checkpoints'])}"
        path, on_doubt = f"checkpoints/{name}", draw.choice(["refuse", "refuse", "cancel", "keep"])
        self.reach("before prepare")
        self.reach("in prepare")
        note = {"name": name, "timeline": self.timeline, "on_doubt": on_doubt, "p0": time.time()}
        self.record["checkpoints"].append(note)
        answer = self.prepare(note, on_doubt=on_doubt, drain_s=draw.choice([0, 0, 0.5]))
        if answer.status == 200 and verb != "vanish":
            time.sleep(draw.choice([0, 0.3, 1, 1.5]))
            if not self.chat_only and draw.random() < 0.4:
                began = time.time()
                cluster.post("weights", version=name, request_id=name)
                self.record["weights"].append((began, time.time(), name))
            note["workers"] = cluster.get("status").json.get("workers", [])
            self.reach("pause")
            self.reach(f"in {verb}")
            body = {"metadata": {"of": name}} if verb == "commit" else {}
            note["c0"] = time.time()
            answer = self.conclude(note, verb, epoch=answer.json["epoch"], **body)
            note |= {"c1": answer.stamp, "final": answer.json}
            self.reach("after commit")
        if note["final"].get("state") == "committed":
            note["rollouts"] = cluster.rows(f"{path}/rollouts")
            note["unconfirmed"] = [line["id"] for line in cluster.rows(f"{path}/unconfirmed")]
            note["rows"] = cluster.rows(f"{path}/calls{FULL}")
        elif note["final"].get("reason") == "in_doubt":
            for rollout in note["final"]["doubted"]:
                self.settle(rollout)
        return "rows" in note

    def was_ended(self, rollout):
        named = any(rollout in c.get("final", {}).get("doubted", []) for c in self.record["checkpoints"])
        if named or any(e["rollout"] == rollout for e in self.record["endings"]):
            return True
        return any(a["code"] == "rollout_cancelled" for a in self.attempts_of(rollout) if "code" in a)

    def attempts_of(self, rollout):
        requests = self.record["requests"]
        return [a for a in self.record["attempts"] if requests[a["tag"]]["rollout"] == rollout]

    def ack_received(self, rollout):
        """Tell the truth about every reply that arrived and that the ledger is unsure of."""
        read = [a for a in self.attempts_of(rollout) if a["id"] and a["conduct"] != "stopped"]
        got = {a["id"] for a in read if a["timeline"] == self.timeline}
        rude = {a["id"] for a in read if a["timeline"] == self.timeline and a["conduct"] == "read and reset"}
        fates = {row["id"]: row["fate"] for row in self.cluster.rows(f"rollouts/{rollout}/calls")}
        unsure = {call for call in got if fates.get(call) in ("open", "in_doubt")}
        unsure |= {call for call in rude if fates.get(call) == "abandoned"}
        (agent,) = (agent for agent in self.agents if rollout.startswith(agent.prefix + "."))
        for call in unsure | ({a["id"] for a in read} & set(agent.memory())) - fates.keys():
            self.record["acks"].append(call)
            self.cluster.post(f"rollouts/{rollout}/ack", call=call)

    def settle(self, rollout):
        with self.halted([a for a in self.agents if rollout.startswith(a.prefix + ".")]):
            self.ack_received(rollout)
            self.cluster.post(f"rollouts/{rollout}/abandon", request_id=f"r{time.time_ns()}")

    @contextlib.contextmanager
    def halted(self, agents):
        for agent in agents:
            agent.halt.set()
        with contextlib.ExitStack() as stack:
            for agent in agents:
                stack.enter_context(agent.busy)
            yield
        for agent in agents:
            agent.halt.clear()

    def close_timeline(self):
        note = self.record["timelines"][-1]

        def quiet():
            note["rows"] = self.cluster.rows("calls" + FULL)
            return all(row["fate"] != "open" for row in note["rows"])

        until(quiet, "no open call once every client has left", 60)
        if not self.chat_only:
            note["samples"] = self.cluster.rows("samples")
            note["ended"] = [ending["rollout"] for ending in self.endings()]
            note["read"] = [call for agent in self.agents for call in agent.memory()]

    def endings(self):
        page = self.cluster.ask("GET", "/v1/endings", listing=True)
        while page.lines:
            yield from page.lines
            page = self.cluster.ask("GET", f"/v1/endings?cursor={page.lines[-1]['cursor']}", listing=True)

    def restore(self):
        source = self.random.choice(self.committed()[-1:] * 3 + self.committed()[-6:])
        with self.halted(self.agents):
            self.close_timeline()
            self.go_back(source, self.numbered)

    def go_back(self, source, leaving):
        self.reach("in restore")
        began = time.time()
        answer = self.cluster.post(f"checkpoints/{source['name']}/restore", from_timeline=leaving)
        self.reach("after restore")
        self.timeline, self.numbered = self.timeline + 1, answer.json.get("timeline")
        self.record["weights"].append((began, time.time(), source["final"].get("weight_version")))
        note = {"number": self.timeline, "from": source["name"], "answer": answer.json, "left": leaving}
        note["loaded"] = any(source["name"] in move["names"] for move in self.record["moves"])
        note |= {"first_rows": self.cluster.rows("calls" + FULL)}
        note["pending"] = [
            agent.rewind(self.timeline - 1, source["timeline"], source["c0"]) for agent in self.agents
        ]
        self.record["timelines"].append(note)

    def contents(self, name):
        lists = {"calls": "calls" + FULL, "rollouts": "rollouts", "samples": "samples"}
        lists["unconfirmed"] = "unconfirmed"
        found = {key: self.cluster.rows(f"checkpoints/{name}/{path}") for key, path in lists.items()}
        return found | {"state": [self.cluster.get(f"checkpoints/{name}").json]}

    def transfer(self, verb, checkpoints, body):
        self.reach(f"in {verb}")
        began = time.time()
        answers = [self.cluster.post(f"checkpoints/{c['name']}/{verb}", **body) for c in checkpoints]
        return {"began": began, "ended": time.time(), "answers": [(a.status, a.json) for a in answers]}

    def move(self, kind, phase):
        """Save the newest checkpoint and an older one, lose the cluster, and go on in one of another size."""
        cluster, archive = self.cluster, str(self.cluster.folder / "archive")
        self.insist()
        kept = [self.committed()[-1], self.random.choice(self.committed()[:-1])]
        note = {"before": [self.contents(c["name"]) for c in kept], "names": [c["name"] for c in kept]}
        note["save"] = self.transfer("save", kept, {"to": archive})
        if phase == "in save":
            self.fault.join()
            cluster.await_health()
        with self.halted(self.agents):
            self.close_timeline()
            self.list_again(self.committed())
            for checkpoint in self.committed():
                if checkpoint not in kept:
                    checkpoint["left_behind"] = True
            cluster.replace(self.random.choice([size for size in SIZES if size[0] != cluster.size[0]]))
            self.keep_disks()
            if phase == "in load":
                self.fault = Fault(self, kind, phase)
            note["load"] = self.transfer("load", kept, {"from": archive})
            note["visible"] = cluster.rows("calls")
            note["after"] = [self.contents(c["name"]) for c in kept]
            verified = cluster.tool("archive", "verify", archive)
            note["verify"] = verified.returncode, verified.stderr
            self.record["moves"].append(note)
            self.go_back(kept[0], 1)

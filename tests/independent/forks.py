"""The lives again, on several model servers, while rollouts are forked and their parents are deleted."""

import random
import re
import threading
import time
import traceback
from dataclasses import replace

from tests.independent.faults import KINDS
from tests.independent.lives import Lives
from tests.independent.mortal import SHAPES, SHOWING, TAGS, Memory, Mortal


class Erring(Mortal):
    """Now and then it asks what its model server rejects."""

    def step(self):
        if not self.memory.asking and self.random.random() < 0.04:
            self.attempt(f"q{(number := next(TAGS))} 0.05 0 0 refuse", f"k{number}")
        return super().step()


class Forks(Lives):
    """A child waits in `idle` for its agent, so many go through checkpoints and restores with no call."""

    mortal = Erring

    def __init__(self, cluster, seed, agents, cuts, *servers):
        super().__init__(cluster, seed, agents, cuts)
        for server in servers:
            server.show_ranks()
            cluster.command += ["--upstream", server.url]
        self.record |= {"forks": [], "deletions": [], "upstreams": [server.url for server in servers]}
        self.forking, self.draw = threading.RLock(), random.Random(f"{seed}/forks")
        self.idle, self.freed, self.births, self.families = [], [], {}, {}

    def family(self, rollout):
        return self.families.get(rollout, rollout)

    def first_memory(self, rollout, head):
        return replace(self.births.get(rollout, Memory(head)), head=head)

    def begin(self, number):
        if not self.idle or number % 3 == 0:
            return super().begin(number)
        child = self.idle.pop(self.draw.choice([0, -1]))
        return self.start(child, 1, self.births[child])

    def plan(self, seconds, wanted):
        """Every third fault strikes in a fork."""
        kinds = ["cut power"] * (not self.cluster.hurried) + self.random.sample(KINDS, len(KINDS))
        usual = super().plan(seconds, "")
        plan = [
            each for n, kind in enumerate(kinds) for each in ((kind, "in fork"), *usual[2 * n : 2 * n + 2])
        ]
        return [each for each in plan if re.search(wanted, " / ".join(each))]

    def play(self, seconds, wanted):
        threading.Thread(target=self.branch_and_prune, daemon=True).start()
        super().play(seconds, wanted)

    def branch_and_prune(self):
        try:
            while not self.over:
                time.sleep(0.2)
                if len(self.idle) < self.size / 2:
                    self.fork(phase="")
                self.delete_a_parent()
        except Exception:
            self.record["stuck"] += [traceback.format_exc(-2)] * (not self.over)

    def step(self, note, verb, **body):
        told = super().step(note, verb, **body)
        note |= {"opened": time.time()} if verb in ("prepare", "open") else {}
        note |= {"committed": time.time()} if verb == "commit" else {}
        return told

    def fate(self, rollout, call):
        rows = self.cluster.ask("GET", f"/v1/rollouts/{rollout}/calls", listing=True).lines
        return next((row["fate"] for row in rows or () if row["id"] == call), None)

    def ask_to_fork(self, note, into):
        body = {"timeline": note["timeline"], "at": note["at"], "into": into}
        told = self.cluster.post(f"rollouts/{note['parent']}/fork", **body).json
        assert "rollouts" in told, (note, told)
        return {each["rollout"]: each["state"] for each in told["rollouts"]}

    def clone(self, memory, turns):
        """Most go on from the fork. Others ask for its reply again, or have more of the parent's history."""
        turns = self.draw.choice([turns] * 6 + [turns - 1, len(memory.history)])
        asking = memory.asking
        for asked, reply in memory.history[turns : turns + 1]:
            asking = asked, next(a["key"] for a in reversed(self.record["attempts"]) if a["reply"] == reply)
        return Memory(
            self.cluster.new_head(), memory.history[:turns], self.draw.choice([asking, asking, None])
        )

    def fork(self, phase="in fork", shapes=SHAPES):
        """The parent's agent may be an old one, whose calls are discarded."""
        with self.forking:
            draw, recent = self.draw, [(a, a.memory) for a in self.everyone[-2 * self.size :]]
            recent = [(agent, memory) for agent, memory in recent if memory.history and agent.shape in shapes]
            if self.over or not recent:
                return
            (agent, memory), into = draw.choice(recent), []
            turns = draw.choice([len(memory.history), draw.randint(1, len(memory.history))])
            parent, at = agent.rollout, memory.history[turns - 1][1]["id"]
            for _ in range(draw.randint(1, 3)):
                into.append(child := self.freed.pop() if self.freed else f"c{next(self.names)}")
                self.births[child], self.families[child] = self.clone(memory, turns), self.family(parent)
                self.present[child] = self.mortal(self, child, 1, self.births[child])
            served = (
                a for a in self.record["attempts"][-2:] if a["reply"] and a["timeline"] == self.timeline
            )
            note = {"timeline": self.timeline, "parent": parent, "at": at, "looked": time.time()}
            note |= {"taken": sorted({a["rollout"] for a in served}), "fates": [self.fate(parent, at)]}
            self.reach(phase)
            note |= {"began": time.time(), "told": self.ask_to_fork(note, into + note["taken"])}
            note |= {"ended": time.time(), "fates": [*note["fates"], self.fate(parent, at)]}
            children = [child for child in into if note["told"][child] == "forked"]
            note |= {"again": self.ask_to_fork(note, children) if children else {}, "done": time.time()}
            self.record["forks"].append(note)
            self.idle += children

    def delete_a_parent(self):
        with self.starting:
            own = {key: self.of_this_timeline(key) for key in ("forks", "endings", "deletions")}
            ended = {e["rollout"] for e in own["endings"] if e["status"] == 200}
            ended -= {d["rollout"] for d in own["deletions"]}
            if self.over or not (forks := [f for f in own["forks"] if f["parent"] in ended and f["again"]]):
                return
            path = f"rollouts/{forks[0]['parent']}"
            note = {"timeline": self.timeline, "rollout": forks[0]["parent"]}
            note["rows"] = self.cluster.rows(f"{path}/calls?include=reply")
            endings = (e for e in own["endings"] if e["rollout"] == note["rollout"])
            note["unlisted"] = self.unlisted(endings, note["rows"])
            note |= {"samples": self.cluster.rows(f"{path}/samples"), "began": time.time()}
            if self.cluster.ask("DELETE", f"/v1/{path}?timeline={self.timeline}").code != "sending":
                note |= {"ended": time.time(), "again": self.ask_to_fork(forks[0], list(forks[0]["again"]))}
                self.record["deletions"].append(note)

    def of_this_timeline(self, key):
        return [note for note in list(self.record[key]) if note["timeline"] == self.timeline]

    def close_timeline(self):
        """What was deleted is judged as it was just before."""
        with self.forking:
            super().close_timeline()
            note = self.record["timelines"][-1]
            note["endings"], note["idle"], self.idle = list(self.endings()), self.idle, []
            for d in self.of_this_timeline("deletions"):
                note["rows"] += d["rows"]
                note["samples"] += d["samples"]
                note["unlisted"] |= d["unlisted"]

    def resume(self, preempted=False):
        with self.forking:
            self.fork(phase="")
            self.fork(phase="", shapes=SHOWING)  # For `start_late`.
            before = self.present
            super().resume(preempted)
            self.freed = [
                child for child in self.record["timelines"][-2]["idle"] if child not in self.present
            ]
            for child in self.freed * (not preempted):
                self.start_late(before[child])

    def start_late(self, agent):
        """A freed child's old agent makes its first call. One that may be served would take the id."""
        at = next(f["at"] for f in reversed(self.record["forks"]) if agent.rollout in f["again"])
        if agent.shape in SHOWING and [reply["id"] for _, reply in agent.memory.history[-1:]] == [at]:
            agent.relayed = False
            agent.insist(f"q{(number := next(TAGS))} 0 0 0", f"late{number}")

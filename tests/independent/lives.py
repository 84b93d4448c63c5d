"""Rewinds, restores and preemptions under faults and power cuts, while some of the old agents live on."""

import itertools
import random
import re
import threading
import time
from dataclasses import replace
from signal import SIGKILL
from types import MappingProxyType

from rollbook.drill.matrix.disks import Disk
from tests.independent.cluster import Stuck, send_signal, until
from tests.independent.faults import KINDS, Fault
from tests.independent.mortal import Memory, Mortal
from tests.independent.rolls import CutOff
from tests.independent.trainer import Run

LISTS = "attempts checkpoints timelines faults endings rewinds stalls stuck"
PHASES = ["in rewind", "in rewind", "after rewind", "before rewind", "in commit", "in resume", "after resume"]


class PowerCut(Fault):
    """Every host dies amid slow syncs, and its logs lose what was not synced."""

    def run(self):
        cluster = self.cluster
        disks = [Disk(host["dir"], random.Random(self.seconds)) for host in cluster.hosts]
        self.note["began"] = time.time()
        for disk in disks:
            disk.misbehave(0.1)
        time.sleep(0.15 + 2 * self.delay)
        for pid in self.pids:
            send_signal(pid, SIGKILL)
        self.record["faults"].append(self.note)
        self.struck.set()
        for host in cluster.hosts:
            cluster.kill(host)
        self.note["lost_bytes"] = sum(disk.drop_unsynced() for disk in disks)
        for host, disk in zip(cluster.hosts, disks, strict=True):
            disk.misbehave(None)
            cluster.revive(host)
        self.note["mended"] = time.time()


class Lives(Run):
    mortal = Mortal
    faults = MappingProxyType({"cut power": PowerCut, "cut host": CutOff})

    def __init__(self, cluster, seed, agents, cuts):
        self.cluster, self.seed, self.random, self.cuts = cluster, seed, random.Random(seed), cuts
        self.record = {name: [] for name in LISTS.split()}
        self.record["timelines"].append({"number": 1})
        self.timeline, self.over, self.fault, self.size = 1, False, None, agents
        self.present, self.everyone, self.names, self.starting = {}, [], itertools.count(), threading.Lock()
        self.exec_file, self.usable = cluster.folder / "rollbook_exec.py", []
        self.exec_file.write_text(cluster.tool("exec", "--source").stdout)

    def live(self):
        return [agent for agent in list(self.present.values()) if agent.is_alive()]

    def start(self, rollout, life, memory, rival=False):
        self.present[rollout] = agent = self.mortal(self, rollout, life, memory, rival)
        agent.start()
        self.everyone.append(agent)

    def begin(self, number):
        self.start(f"r{number}", 1, Memory(self.cluster.new_head()))

    def family(self, rollout):
        """The rollout whose agent's habits it has."""
        return rollout

    def first_memory(self, rollout, head):
        return Memory(head)

    def other_size(self):
        return 7 - self.cluster.size[0], 1

    def keep_full(self):
        while not self.over:
            with self.starting:
                for _ in range(0 if self.over else self.size - len(self.live())):
                    self.begin(next(self.names))
            time.sleep(0.1)

    def plan(self, seconds, wanted):
        power = ["cut power"] * (not self.cluster.hurried)
        kinds = KINDS + power * 5 + ["cut host"] * 4 * self.cuts
        plan = [(k, phase) for k in kinds for phase in PHASES if re.search(wanted, f"{k} / {phase}")]
        self.random.shuffle(plan)
        return [(kind, "in rewind") for kind in power] + plan

    def play(self, seconds, wanted):
        self.keep_disks()
        for job in (self.keep_full, self.watch_clock):
            threading.Thread(target=job, daemon=True).start()
        deadline = time.time() + seconds
        try:
            self.progress()
            self.insist()
            for number, (kind, phase) in enumerate(self.plan(seconds, wanted) * 100):
                self.round(kind, phase)
                if time.time() > deadline:
                    break
                if number % 5 == 1:
                    self.resume(preempted=True)
            self.resume()
            self.rewind()
            with self.starting:
                self.over = True
            until(lambda: not self.live(), "every rollout's ending")
            self.close_timeline()
            self.list_again()
        except Stuck as error:
            self.record["stuck"].append(f"{error}, after {self.record['faults'][-1:]}")
        finally:
            self.over = True
            for agent in self.everyone:
                agent.halt.set()
            if self.fault and self.fault.is_alive():
                self.fault.mend.set()
                self.fault.join()
        self.stop(self.everyone)

    def round(self, kind, phase):
        print(f"{time.strftime('%T')} {kind} / {phase}", flush=True)
        self.fault = self.faults.get(kind, Fault)(self, kind, phase)
        getattr(self, phase.split()[1].replace("commit", "checkpoint"))()
        self.reach(phase)
        self.fault.join()
        self.cluster.await_health()
        self.insist()
        self.rewind()

    def progress(self):
        attempts, start = self.record["attempts"], len(self.record["attempts"])
        until(lambda: sum(bool(a["reply"]) for a in attempts[start:]) > 2 * self.size, "replies flowing")

    def stop(self, agents):
        for agent in agents:
            agent.halt.set()
        for agent in agents:
            agent.join()

    def insist(self):
        until(self.checkpoint, "a committed checkpoint", 200)

    def step(self, note, verb, **body):
        return self.cluster.post(f"checkpoints/{note['name']}/{verb}", timeline=self.timeline, **body).json

    def snapshots(self, rollouts):
        """A few were taken too early, which the trainer knows."""
        agents = {r: self.present[r] for r in rollouts}
        early = {r: replace(a.earlier, alone=False) for r, a in agents.items() if self.random.random() < 0.1}
        return {r: agent.memory for r, agent in agents.items()} | early

    def roll(self, note):
        """Halfway through, some sandboxes die and go back to an earlier checkpoint."""
        path, taken = f"/v1/checkpoints/{note['name']}/uncut?epoch={note['epoch']}", {}
        for number in range(50):
            if not (
                left := [line["rollout"] for line in self.cluster.ask("GET", path, listing=True).lines or ()]
            ):
                break
            told = self.step(
                note, "hold", epoch=note["epoch"], rollouts=left[: self.size // 2], on_doubt="keep"
            )
            held = {
                each["rollout"]: each["token"] for each in told.get("rollouts", ()) if each["state"] == "held"
            }
            time.sleep(0.3)
            snapshots = self.snapshots(held)
            if number == 1 and self.usable and self.random.random() < 0.5:
                self.rewind(settle=False)
            tokens = [{"rollout": r, "token": token, "ok": True} for r, token in held.items()]
            told = self.step(note, "release", epoch=note["epoch"], rollouts=tokens).get("rollouts", ())
            taken |= {each["rollout"]: snapshots[each["rollout"]] for each in told if each["state"] == "cut"}
        return taken

    def checkpoint(self):
        name, rolling = f"cp-{len(self.record['checkpoints'])}", self.random.random() < 0.4
        self.record["checkpoints"].append(
            note := {"name": name, "timeline": self.timeline, "began": time.time()}
        )
        body = {"request_id": name} if rolling else {"on_doubt": "keep"}
        told = self.step(note, "open" if rolling else "prepare", **body)
        if told.get("state") not in ("rolling", "prepared"):
            return False
        note["epoch"] = told["epoch"]
        snapshots = self.roll(note) if rolling else self.snapshots(list(self.present))
        time.sleep(self.random.choice([0, 0.3, 1]))
        self.reach("in commit")
        note["final"] = self.step(note, "commit", epoch=note["epoch"], on_doubt="keep", wait_saved=True)
        if note["final"].get("state") != "committed":
            return False
        note |= self.contents(name) | {"used": {r: memory.used for r, memory in snapshots.items()}}
        self.usable.append((note, snapshots))
        return True

    def contents(self, name):
        lists = {"calls": "?include=reply", "samples": "?state=live", "rollouts": "", "unconfirmed": ""}
        return {key: self.cluster.rows(f"checkpoints/{name}/{key}{query}") for key, query in lists.items()}

    def list_again(self):
        for note, _ in self.usable:
            note["later"] = self.contents(note["name"])

    def copy(self, memory, head, survives):
        """From a disk if it has a new key, and else a memory image. Its last tool may run again."""
        asking = memory.asking if self.random.random() < 0.6 else None
        asking = (asking[0], f"k{time.time_ns()}") if asking and head else asking
        return replace(memory, head=head or memory.head, asking=asking, alone=memory.alone and not survives)

    def rewind(self, settle=True):
        if settle:
            self.progress()
        self.reach("before rewind")
        draw, cluster = self.random, self.cluster
        (source, snapshots), old_keys = draw.choice(self.usable[-2:]), draw.choice(["refuse", "serve"])
        with self.starting:
            lost = {agent.rollout: agent for agent in self.live() if draw.random() < 0.4}
            self.stop([agent for agent in lost.values() if draw.random() < 0.5])
            note = {"timeline": self.timeline, "from": source["name"], "old_keys": old_keys}
            note["asked"] = [{"rollout": r, "life": agent.who["life"]} for r, agent in lost.items()]
            body = {"epoch": source["epoch"], "request_id": f"r{time.time_ns()}", "old_keys": old_keys}
            self.reach("in rewind")
            if not lost:
                return
            note["began"] = time.time()
            note["answer"] = self.step(source, "rewind", rollouts=note["asked"], **body)
            note["ended"] = time.time()
            if "rollouts" not in note["answer"]:
                raise Stuck(f"a rewind: {note['answer']}")
            self.reach("after rewind")
            note["again"] = self.step(source, "rewind", rollouts=note["asked"], **body)
            note["rows"] = [row for r in lost for row in cluster.rows(f"rollouts/{r}/calls")]
            self.record["rewinds"].append(note)
            for told in (told for told in note["answer"]["rollouts"] if told.get("key")):
                rollout, head = told["rollout"], told["key"].rpartition(".")[0]
                rival = old_keys == "serve" and self.survived(rollout, note["began"])
                memory = (
                    snapshots[rollout] if told["state"] == "rewound" else self.first_memory(rollout, head)
                )
                head = head if old_keys == "refuse" or draw.random() < 0.3 else None
                self.start(rollout, told["life"], self.copy(memory, head, rival), rival)

    def survived(self, rollout, moment):
        alive = any(agent.rollout == rollout and agent.is_alive() for agent in self.everyone)
        return alive or any(a["rollout"] == rollout and a["ended"] > moment for a in self.record["attempts"])

    def close_timeline(self):
        note, began = self.record["timelines"][-1], time.time()
        note |= {"read_at": began, "samples": self.cluster.rows("samples")}
        note["rows"] = self.cluster.rows("calls?include=reply")
        endings = (e for e in list(self.record["endings"]) if e["timeline"] == note["number"])
        note["unlisted"] = self.unlisted(endings, note["rows"])

    def unlisted(self, endings, rows):
        """What the cluster says of each reply that these agents used, and that is no row."""
        used = {call for e in endings if e["status"] == 200 for call in e["memory"]["used"]}
        unlisted = used - {row["id"] for row in rows}
        return {id: self.cluster.get(f"calls/{id}?include=messages").json for id in unlisted}

    def resume(self, preempted=False):
        draw, cluster, (source, snapshots) = self.random, self.cluster, self.usable[-1]
        self.progress()
        with self.starting:
            self.stop([agent for agent in self.everyone if preempted or draw.random() < 0.6])
            self.close_timeline()
            self.list_again()
            if preempted:
                cluster.replace(self.other_size())
                self.keep_disks()
            self.reach("in resume")
            note = {"from": source["name"], "preempted": preempted, "began": time.time()}
            body = {"timeline": 1 if preempted else self.timeline, "request_id": f"r{time.time_ns()}"}
            note |= {"answer": cluster.post("resume", **body).json, "ended": time.time()}
            if "timeline" not in note["answer"]:
                raise Stuck(f"resume: {note['answer']}")
            self.reach("after resume")
            note |= {"again": cluster.post("resume", **body).json, "first_rows": cluster.rows("calls")}
            self.timeline = note["number"] = note["answer"]["timeline"]
            self.record["timelines"].append(note)
            self.present, self.usable = {}, self.usable[-1:]
            for rollout in (entry["rollout"] for entry in source["rollouts"]):
                head, rival = (
                    cluster.new_head() if draw.random() < 0.5 else None,
                    self.survived(rollout, note["began"]),
                )
                self.start(rollout, 1, self.copy(snapshots[rollout], head, rival), rival)
            # An old agent would bring back a rollout that began after the checkpoint.
            for rollout in {a.rollout for a in self.everyone} - self.present.keys():
                if self.survived(rollout, note["began"] - 10):
                    cluster.post(f"rollouts/{rollout}/cancel", timeline=self.timeline)

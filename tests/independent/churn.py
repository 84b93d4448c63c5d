"""The same faults, while rollouts and checkpoints are deleted, logs are compacted and hosts come and go."""

import contextlib
import random
import re
import threading
import time
import traceback
import zlib
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM

from tests.independent.cluster import Stuck, send_signal, until
from tests.independent.model import noise, text_of
from tests.independent.trainer import FULL, Run
from tests.independent.wire import Exchange, request_body

PAD_BYTES = 160_000
KEEP = 3
FIRST = ["kill host, old disk", "kill host, empty disk", "kill keeper", "kill all, old disk", "freeze host"]
EMPTY_MIB = 18  # For each copy of a shard: one segment, and the index.


class Deleter(threading.Thread):
    """Reads rollouts as they end, and deletes them. It spares one in ten, which compaction has to move."""

    def __init__(self, run):
        super().__init__(daemon=True)
        self.world, self.cluster, self.record = run, run.cluster, run.record
        self.random = random.Random(f"{run.seed}/deleter")
        self.halt, self.busy = threading.Event(), threading.Lock()

    def run(self):
        try:
            while not self.world.over:
                with self.busy:
                    if not self.halt.is_set() and not self.world.over:
                        self.step(self.world.timeline)
                time.sleep(0.2)
        except Exception:
            self.record["stuck"].append("the deleter: " + traceback.format_exc(-2))

    def step(self, timeline):
        began = time.time()
        ended = [ending["rollout"] for ending in self.cluster.rows("endings")]
        self.record["feeds"].append({"timeline": timeline, "began": began, "rollouts": ended})
        used = {agent.log[-1][1]["rollout"] for agent in self.world.agents}
        ready = [r for r in ended if r not in used and zlib.crc32(r.encode()) % 10]
        rows = {
            r: self.cluster.rows(f"rollouts/{r}/calls{FULL}") for r in ready if self.random.random() < 0.5
        }
        rows = {r: own for r, own in rows.items() if all(row["fate"] != "open" for row in own)}
        if not rows:
            return
        note = {"timeline": timeline, "rollouts": list(rows), "rows": [x for r in rows for x in rows[r]]}
        note["samples"] = [s for r in rows for s in self.cluster.rows(f"rollouts/{r}/samples")]
        note["began"] = time.time()
        self.record["deletions"].append(note)
        for _ in range(self.random.choice([1, 1, 2])):
            answer = self.cluster.post("rollouts/delete", rollouts=list(rows), timeline=timeline)
            note.setdefault("answers", []).append((answer.status, answer.json))
        gone = [result["name"] for result in answer.json.get("results", []) if result["state"] == "deleted"]
        note |= {"gone": gone, "ended": time.time()}
        if gone and self.random.random() < 0.2:
            tag = f"late{time.time_ns()}"
            self.record["requests"][tag] = {"tag": tag, "rollout": gone[0], "turns": [tag], "parent": None}
            late = self.cluster.call(gone[0], request_body("chat", [tag]), prefix=f"/t/{timeline}").done(2)
            self.record["late_calls"].append((gone[0], late.status))


class Churn(Run):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.deleter, self.change, self.joined = Deleter(self), None, len(self.cluster.hosts)
        self.usual, self.most = len(self.cluster.hosts), 0

    def padded(self, turns):
        def pad(turn):
            return f"{turn} padded {noise(turn, PAD_BYTES)}"

        return [turn if number % 2 else pad(turn) for number, turn in enumerate(turns)]

    def plan(self, seconds, wanted):
        plan = super().plan(0, wanted)[1:]
        plan = [(kind, phase) for kind, phase in plan if phase not in ("in save", "in load")]
        first = [] if wanted else [next(step for step in plan if step[0] == kind) for kind in FIRST]
        self.random.shuffle(first)
        return first + plan

    def play(self, seconds, wanted):
        self.deleter.start()
        threading.Thread(target=self.watch_files, daemon=True).start()
        super().play(seconds, wanted)

    def halted(self, agents):
        return super().halted([*agents, self.deleter] if agents is self.agents else agents)

    def watch_files(self):
        """Notes each segment that goes while a later one of its log stays."""
        before = set()
        while not self.over and "reopened" not in self.record:
            time.sleep(0.25)
            now = set()
            for host in self.cluster.hosts:
                try:
                    names = [file.name for file in Path(host["dir"], "ledger").iterdir()]
                except FileNotFoundError:
                    continue
                found = filter(None, (re.fullmatch(r"shard-(\d+)\.?(\w*)\.log", name) for name in names))
                now |= {(host["name"], host["pid"], int(m[1]), m[2].zfill(24)) for m in found}
                self.most = max(self.most, self.cluster.ledger_bytes(host))
            for gone in before - now:
                if any(stays[:3] == gone[:3] and stays > gone for stays in before & now):
                    self.record["drops"].append({"at": time.time(), "host": gone[0], "shard": gone[2]})
            before = now

    def round(self, kind, phase):
        if self.change and self.balanced():
            self.end_change()
        if not self.change:
            self.begin_change()
        copied = [host for host in self.cluster.hosts if (self.cluster.folder / host["name"]).exists()]
        for host in self.cluster.hosts:
            if host not in copied or self.random.random() < 0.3:
                self.copy_disk(host)
        super().round(kind, phase)
        until(self.sound, "a status with no problem")

    def sound(self):
        status = self.cluster.get("status").json
        return not status["silent_hosts"] and not any(shard["problem"] for shard in status["shards"])

    def copy_disk(self, host):
        note = {
            "kind": "freeze host",
            "phase": "copying its disk",
            "urls": host["workers"],
            "began": time.time(),
        }
        send_signal(-host["pid"], SIGSTOP)
        note["struck"] = time.time()
        self.cluster.keep_disk(host)
        note["mending"] = time.time()
        send_signal(-host["pid"], SIGCONT)
        self.record["faults"].append(note | {"mended": time.time()})

    def host_command(self, *words):
        def worked():
            result = self.cluster.tool("host", *words, "--dir", self.cluster.dir)
            if result.returncode not in (0, 4):
                raise Stuck(f"host {words}: exit {result.returncode}, {result.stderr}")
            return result.returncode == 0

        print(f"{time.strftime('%T')} host {' '.join(words)}", flush=True)
        until(worked, f"host {words}")

    def begin_change(self):
        cluster = self.cluster
        if len(cluster.hosts) == self.usual:
            name, self.joined = f"h{self.joined}", self.joined + 1
            self.change = {"verb": "add", "host": name, "began": time.time()}
            self.host_command("add", name, "--no-wait")
            cluster.adopt(name)
        else:
            host = self.random.choice(cluster.hosts)
            self.change = {"verb": "drain", "host": host["name"], "began": time.time()}
            self.host_command("drain", host["name"], "--no-wait")
            cluster.draining = host["workers"]
        self.record["changes"].append(self.change)

    def balanced(self):
        self.change["hosts"] = found = self.cluster.get("hosts").json
        return found["balanced"] and all(h["running"] and h["state"] != "draining" for h in found["hosts"])

    def end_change(self):
        cluster, change, self.change = self.cluster, self.change, None
        change["ended"] = time.time()
        if change["verb"] == "drain":
            (host,) = (host for host in cluster.hosts if host["name"] == change["host"])
            cluster.urls = [url for url in cluster.urls if url not in host["workers"]]
            time.sleep(1)
            send_signal(host["pid"], SIGTERM)
            until(lambda: not cluster.members(host), "a drained host's exit", 70)
            cluster.hosts, cluster.draining = [h for h in cluster.hosts if h is not host], []
            self.host_command("remove", host["name"])

    def see_change_through(self):
        until(lambda: self.insist() or self.balanced(), f"balance after {self.change['verb']}")
        self.end_change()

    def after_faults(self):
        """An addition and a drain with no fault, in which no call may fail."""
        self.see_change_through()
        self.cluster.await_health()
        began = time.time()
        for _ in range(2):
            self.begin_change()
            self.see_change_through()
        self.record["calm"].append((began, time.time()))

    def checkpoint(self, verb):
        committed = super().checkpoint(verb)
        if committed:
            self.explain(self.record["checkpoints"][-1])
            if self.random.random() < 0.7:
                self.drop(self.committed()[:-KEEP], keep_last=KEEP, prefix="cp-")
        return committed

    def drop(self, doomed, **body):
        self.list_again(doomed)
        answers = [self.cluster.post("checkpoints/delete", **body) for _ in range(self.random.choice([1, 2]))]
        gone = []
        for checkpoint in doomed:
            checkpoint["left_behind"], path = True, f"checkpoints/{checkpoint['name']}"
            gone += [self.cluster.get(path + end).status for end in ("", "/calls", "/samples")]
            gone.append(self.cluster.post(f"{path}/restore", from_timeline=self.timeline).status)
        self.catalogue(body, answers=[(a.status, a.json) for a in answers], statuses=gone)

    def catalogue(self, body, **more):
        listed = {c["name"]: c["state"] for c in self.cluster.rows("checkpoints")}
        self.record["catalogues"].append({"at": time.time(), "asked": body, "listed": listed, **more})

    def explain(self, checkpoint):
        recent = [a["id"] for a in self.record["attempts"][-300:] if a["id"]]
        recent += [r["id"] for d in self.record["deletions"][-20:] for r in d["rows"] if not r["reply"]]
        held = [row["id"] for row in checkpoint["rows"] if row["kind"] == "held"]
        inside = [row["id"] for row in checkpoint["rows"]]
        draw = self.deleter.random
        for call in [draw.choice(calls) for calls in [recent] * 5 + [inside] * 4 + [held] if calls]:
            began = time.time()
            answer = self.cluster.get(f"calls/{call}?checkpoint={checkpoint['name']}&include=messages")
            told = answer.json
            if messages := (told.pop("request", None) or {}).get("messages"):
                turns = [text_of(message) for message in messages]
                told["turns"] = [turn.partition(" padded ")[0] for turn in turns]
                told["padding_intact"] = self.padded(told["turns"]) == turns
            note = {"call": call, "name": checkpoint["name"], "began": began, "ended": time.time()}
            self.record["explanations"].append(note | {"status": answer.status, "told": told})

    def with_deleted(self, key):
        return [x for d in self.record["deletions"] if d["timeline"] == self.timeline for x in d[key]]

    def close_timeline(self):
        """The checks of the five promises see each deleted rollout as it was just before it went."""
        super().close_timeline()
        note = self.record["timelines"][-1]
        note["listed"] = sorted({x["rollout"] for x in note["rows"] + note["samples"]})
        note["rows"] += self.with_deleted("rows")
        note["samples"] += self.with_deleted("samples")
        note["ended"] += self.with_deleted("rollouts")

    def go_back(self, source, leaving):
        """Deletions for the timeline that is left race the restore, and come again after it."""
        cluster, ended = self.cluster, [e["rollout"] for e in self.cluster.rows("endings")]
        body = {"rollouts": (ended + [row["rollout"] for row in source["rows"]])[:1000], "timeline": leaving}
        racing = Exchange(
            self.random.choice(cluster.urls), "POST", "/v1/rollouts/delete", cluster.token, body
        )
        super().go_back(source, leaving)
        racing.done(1)
        self.record["late_deletions"].append(cluster.post("rollouts/delete", **body).status)
        if self.random.random() < 0.6:
            self.drop([source], names=[source["name"]])

    def verify(self, when):
        result = self.cluster.tool("verify", "--dir", self.cluster.dir)
        self.record["verifications"].append((when, result.returncode, (result.stdout + result.stderr)[-900:]))

    def after_restart(self):
        cluster = self.cluster
        super().after_restart()
        self.record["relisted"] = sorted({row["rollout"] for row in self.record["reopened"]})
        self.record["reopened"] += self.with_deleted("rows")
        self.catalogue({})
        cluster.await_health()
        self.verify("after a restart")
        left = sorted({r["rollout"] for path in ("calls", "endings") for r in cluster.rows(path)})
        for rollout in left:
            cluster.post(f"rollouts/{rollout}/cancel")
        for start in range(0, len(left), 1000):
            cluster.post("rollouts/delete", rollouts=left[start : start + 1000])
        for verb in ("prepare", "commit"):
            cluster.post(f"checkpoints/tidy/{verb}")
        cluster.post("checkpoints/delete", keep_last=1)
        self.record["leftovers"] = cluster.rows("calls") + cluster.rows("checkpoints/tidy/calls")

        def per_copy():
            copies = {host["name"]: host["copies"] for host in cluster.get("hosts").json["hosts"]}
            return max(cluster.ledger_bytes(host) // copies[host["name"]] for host in cluster.hosts) >> 20

        with contextlib.suppress(Stuck):  # The record shows it.
            until(lambda: per_copy() <= EMPTY_MIB, "the disk coming back", 30)
        self.record["disk"] = self.most >> 20, per_copy()
        self.verify("once all was deleted")

"""Tells many stories side by side, through checkpoints, restores, rewinds, crashes and new clusters."""

import itertools
import json
import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from tests.independent.cluster import Stuck, until
from tests.independent.evidence import Evidence
from tests.independent.stories import Process, Story
from tests.independent.wire import request_body

EVENTS = ["restore", "rewind", "move", "rewind", "crash", "restore", "empty disk", "restore", "nothing"]


class Telling:
    def __init__(self, cluster, model, seed, width):
        self.cluster, self.model, self.seed, self.width = cluster, model, seed, width
        self.random, self.stories, self.saved, self.stale = random.Random(seed), [], {}, []
        self.record, self.timeline = {"views": [], "answers": [], "lists": [], "steps": {}}, 1

    def each(self, step):
        def guarded(story):
            try:
                return None if story.spoilt else step(story)
            except Exception as error:
                return story.expect("the story to go on", repr(error), False)

        with ThreadPoolExecutor(self.width) as pool:
            return list(pool.map(guarded, self.stories))

    def step(self, name, verb, **body):
        answer = self.cluster.post(f"checkpoints/{name}/{verb}", **body)
        if answer.status != 200:
            raise Stuck(f"{verb} of {name}, with no worker lost: {answer.body[:400]}")
        return answer.json

    def play(self, rounds):
        try:
            for number, event in zip(range(rounds), itertools.cycle(EVENTS)):
                print(f"{time.strftime('%T')} stories: a checkpoint, then {event}", flush=True)
                while sum(s.evidence.state == "live" and not s.spoilt for s in self.stories) < self.width:
                    self.stories.append(Story(self, f"s{len(self.stories)}"))
                self.each(Story.play)
                self.checkpoint(name := f"c{number}")
                self.each(Story.play)
                self.happen(event, name)
            self.each(Story.play)
            self.each(Story.conclude)
            for name in self.saved:
                self.read(name)
        except Stuck as error:
            self.record["answers"].append(["the run to go on", str(error), False, None, 0])
        self.record["steps"] = {story.name: story.steps for story in self.stories}

    def checkpoint(self, name):
        def held():
            return sum(worker.get("held") or 0 for worker in self.cluster.get("status").json["workers"])

        self.each(Story.before_pause)
        self.step(name, "prepare")
        count = sum(filter(None, self.each(Story.in_pause)))
        until(lambda: held() >= count, "every reply held", 15)
        self.each(Story.before_commit)
        without = {story.name for story in self.stories if self.random.random() < 0.03}
        self.step(name, "commit", without=sorted(without))
        self.each(Story.after_pause)
        self.saved[name] = {
            s.name: (s.kept, s.held, s.snapshot, s.name in without) for s in self.stories if not s.spoilt
        }
        self.read(name)

    def read(self, name):
        found, saved = defaultdict(lambda: defaultdict(list)), self.saved[name]
        for path in ("calls", "samples", "rollouts", "unconfirmed"):
            for line in self.cluster.rows(f"checkpoints/{name}/{path}"):
                found[path][line["rollout"]].append(line)
        counted = self.cluster.get(f"checkpoints/{name}").json["counts"]["unconfirmed"]
        self.record["lists"].append([name, None, counted, sum(map(len, found["unconfirmed"].values()))])
        for story in (s for s in self.stories if s.name in saved and not s.spoilt):
            kept, held, _, without = saved[story.name]
            samples = found["samples"][story.name]
            left_out = samples[0]["left_out"] if samples else None
            story.view(name, kept, found["calls"][story.name], samples, left_out, held=held)
            unsure = sorted(call.id for call in kept.having("unconfirmed"))
            last = [None, *(call.id for call in kept.having("delivered"))][-1]
            listed = kept.begun and kept.state == "live" and not without
            have = [
                (e["last_call"], e["held"], sorted(e["unconfirmed"])) for e in found["rollouts"][story.name]
            ]
            self.record["lists"].append([name, story.name, have, [(last, held, unsure)] * listed])
            have = sorted(line["id"] for line in found["unconfirmed"][story.name])
            self.record["lists"].append([name, story.name, have, unsure])

    def happen(self, event, name):
        cluster = self.cluster
        for story in self.stories if event in ("crash", "empty disk") else ():
            story.orphan = None  # It dies with its worker.
        if event == "crash":
            cluster.stop()
            cluster.start()
        elif event == "empty disk":
            for host in cluster.hosts:
                cluster.kill(host)
                cluster.revive(host, "empty")
                cluster.await_health()
        elif event == "move":
            archive = str(cluster.folder / "archive")
            self.saved = dict(list(self.saved.items())[-2:])
            for kept in self.saved:
                self.step(kept, "save", to=archive)
            self.export(name, archive)
            cluster.replace((7 - cluster.size[0], 1))
            for kept in self.saved:
                self.step(kept, "load", **{"from": archive})
                self.read(kept)
            self.stale = []
            self.restore(name)
        elif event == "restore":
            self.stale += [(s, s.process) for s in self.stories if s.process.parent in s.evidence.calls]
            self.restore(self.random.choice([name, name, *list(self.saved)[-3:]]))
        elif event == "rewind":
            self.rewind(name)
        for old in list(self.saved)[:-3]:
            cluster.ask("DELETE", f"/v1/checkpoints/{old}")
            del self.saved[old]
        cluster.await_health()
        self.each(Story.look)
        self.haunt()

    def export(self, name, archive):
        """Samples that are read from the archive, with no cluster, weigh the same evidence."""

        def essence(samples):
            return sorted([(x["call"], x["trained"], x["proof"]) for x in s["spans"]] for s in samples)

        target = self.cluster.folder / f"{name}.jsonl"
        self.cluster.tool("export", target, "--archive", archive, "--checkpoint", name)
        written = essence(map(json.loads, target.read_bytes().splitlines()))
        served = essence(self.cluster.rows(f"checkpoints/{name}/samples"))
        self.record["answers"].append(
            ["the samples that the cluster has", "others", written == served, name, 0]
        )

    def restore(self, name):
        self.timeline = self.step(name, "restore")["timeline"]
        for story in self.stories:
            story.note("restore of", name)
            head = self.cluster.new_head() if self.random.random() < 0.5 else None
            saved = self.saved[name].get(story.name, (Evidence(), [], Process(), False))
            story.come_back((self.timeline, 1), *saved, head)

    def rewind(self, name):
        epoch = self.cluster.get(f"checkpoints/{name}").json["epoch"]
        for story in (s for s in self.stories if not s.spoilt and self.random.random() < 0.7):
            life, old_keys = story.evidence.life[1], self.random.choice(["refuse", "serve"])
            body = {"timeline": self.timeline, "epoch": epoch, "request_id": name, "old_keys": old_keys}
            (told,) = self.step(name, "rewind", rollouts=[{"rollout": story.name, "life": life}], **body)[
                "rollouts"
            ]
            kept, _, _, without = saved = self.saved[name][story.name]
            want = "no_snapshot" if without else "rewound" if kept.begun else "restarted"
            want = want if story.evidence.state == "live" else "ended"
            story.expect(want, told, told["state"] == want)
            if told.get("key"):
                story.note("rewind to", name, old_keys)
                self.stale += [(story, story.process)] * (story.process.parent in story.evidence.calls)
                head = told["key"].rpartition(".")[0] if old_keys == "refuse" else None
                story.come_back((self.timeline, life + 1), *saved, head)
                story.evidence.begun = True

    def haunt(self):
        """Agents that nobody stopped go on from discarded replies that no snapshot has."""
        for story, ghost in self.random.sample(self.stale, min(len(self.stale), 2 * self.width)):
            if ghost.parent not in {*story.evidence.calls, *story.asked_again} and not story.spoilt:
                body = request_body("chat", [*ghost.turns, "ghost"])
                answer = self.cluster.call(story.name, body, head=ghost.head).done()
                story.expect(f"410 after {ghost.parent}", answer.body[:200].decode(), answer.status == 410)

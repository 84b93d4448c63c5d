"""Ranks that each follow their part of the endings, at uneven paces, and whose number keeps changing."""

import json
import random
import threading
import time

from tests.independent.cluster import Stuck


class Ranks(threading.Thread):
    """`state` is what a checkpoint saves: the cursors, and the rollouts that were read before them."""

    def __init__(self, run):
        super().__init__(daemon=True)
        self.world, self.cluster, self.record = run, run.cluster, run.record
        self.random, self.lock = random.Random(run.seed), threading.RLock()
        self.state, self.stopped = ((None,) * 3, ()), False

    def run(self):
        try:
            while not self.stopped:
                with self.lock:
                    # The last rank is never read here, so a repartition always has a backlog to hand on.
                    self.read(self.random.randrange(max(1, len(self.state[0]) - 1)))
                time.sleep(0.2)
        except Stuck as error:
            self.record["stuck"] += [f"a rank: {error}"] * (not self.stopped)

    def read(self, rank, whole=False):
        """Whether there is more. It may stop in the middle of a page."""
        (cursors, read), timeline = self.state, self.world.timeline
        query = f"part={rank}/{len(cursors)}&group_until=.&timeline={timeline}"
        query += f"&cursor={cursors[rank]}" * bool(cursors[rank])
        page = self.cluster.ask("GET", f"/v1/endings?{query}", listing=True)
        if page.status != 200:
            raise Stuck(f"{query}: {page.status} {page.body}")
        lines, last = page.lines, json.loads(page.body.splitlines()[-1])
        if len(lines) > 1 and not whole and self.random.random() < 0.5:
            lines, last = lines[:1], lines[0]
        rollouts = [line["rollout"] for line in lines]
        self.record["reads"] += [{"rollout": r, "rank": rank, "world": len(cursors)} for r in rollouts]
        self.state = (*cursors[:rank], last["cursor"], *cursors[rank + 1 :]), (*read, *rollouts)
        return last.get("more")

    def repartition(self, state=None):
        with self.lock:
            cursors, read = state or self.state
            body = {"world": self.random.choice([1, 2, 3, 5, 8]), "group_until": "."}
            answer = self.cluster.post(
                "endings/repartition", cursors=cursors, timeline=self.world.timeline, **body
            )
            if answer.status != 200:
                raise Stuck(f"repartition: {answer.status} {answer.body}")
            self.state = tuple(answer.json["cursors"]), read

    def catch_up(self):
        """Every rollout that has been read, since the run began or by the checkpoint that it went back to."""
        with self.lock:
            for rank in range(len(self.state[0])):
                while self.read(rank, whole=True):
                    time.sleep(0.1)
            return self.state[1]

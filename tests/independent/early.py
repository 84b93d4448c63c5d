"""A trainer that waits for no client: it asks who is quiet, reopens in batches, and goes on undecided."""

import time

from tests.independent.faults import KINDS
from tests.independent.trainer import Run


class Early(Run):
    kinds = (*KINDS, "restart node", "slow keeper")

    def plan(self, seconds, wanted):
        plan = super().plan(seconds, wanted)
        for kind in ("restart node", "slow keeper"):
            plan[2:2] = [step for step in plan if step[0] == kind][:1]
        return plan

    def reopen(self, note, rollouts, **body):
        path = f"checkpoints/{note['name']}/reopen"
        return self.cluster.post(path, epoch=note["prepare"]["epoch"], rollouts=rollouts, **body)

    def prepare(self, note, **body):
        """For the other checks, the gate has closed once every rollout is quiet."""
        answer = super().prepare(note, name_sending=self.random.random() < 0.8, **body)
        latest, note["quiet"] = answer, []
        while latest.status == 200:
            if (sending := latest.json.get("sending", [] if latest is answer else None)) is not None:
                note["quiet"].append((latest.stamp, sending))
            if sending == []:
                note["p1"] = latest.stamp
                return answer
            time.sleep(0.05)
            latest = self.reopen(note, [])
        note["final"] = latest.json
        return latest

    def conclude(self, note, verb, **body):
        draw, cluster = self.random, self.cluster
        note["weights"] = self.record["weights"][-1][2] if self.record["weights"] else None
        rollouts = [agent.log[-1][1]["rollout"] for agent in self.agents]
        for start in range(draw.choice([0, 1, 3])):
            self.reopen(note, rollouts[start::3], wait=draw.random() < 0.3)
            time.sleep(draw.choice([0, 0.1, 0.4]))
        if verb != "commit":
            return super().conclude(note, verb, **body)
        told = super().conclude(note, verb, wait=False, **body)
        note |= {"told": told.json, "told_at": told.stamp}
        self.reach("after commit")
        if told.status == 200 and not self.chat_only:
            began, version = time.time(), f"after-{note['name']}"
            cluster.post("weights", version=version, request_id=version)
            self.record["weights"].append((began, time.time(), version))
        return super().conclude(note, verb, **body)


class Starved(Early):
    """Its agents follow redirects, as from a worker that sheds load or drains."""

    kinds = ("starve worker", "starve host", "starve keeper", "starve control", "restart node", "term host")
    redirects = True

    def plan(self, seconds, wanted):
        return super().plan(seconds, wanted or ".")

    def checkpoint(self, verb):
        """One follows another for as long as the fault lasts."""
        committed = super().checkpoint(verb)
        while self.fault and self.fault.is_alive():
            committed = super().checkpoint("commit")
        return committed

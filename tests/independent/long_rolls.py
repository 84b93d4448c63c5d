"""The rolls again, with agents that run tools, safe points, long holds, and saved tokens."""

import re
import time
from functools import partial
from types import MappingProxyType

from tests.independent.rolls import PHASES, Rolls
from tests.independent.sandbox import CONDUCT, Sandbox
from tests.independent.troubles import LossyHost, LostEngines, UnsteadyHost

SAVE_EVERY_S, HOLD_LIMIT_S = 1, 36


class Worker(Sandbox):
    """It works between its calls, and may time out in a long reply or leave it in silence."""

    conducts, durations = CONDUCT | {"times out": 25, "vanishes": 15}, (0.05, 0.3, 1.2, 2.5, 7, 9)
    works_until = 0

    def take(self, exchanges):
        super().take(exchanges)
        self.works_until = time.time() + self.random.choice([0, 0, 0.5, 2]) * (not self.tries)

    def give_up(self, conduct):
        self.drop(silently := conduct == "vanishes")
        self.works_until = time.time() + 4 * silently

    def begin(self):
        if time.time() < self.works_until:
            return "stay", 0
        conduct, moment = super().begin()
        return conduct, moment + 4 * (conduct == "times out")


class LongRolls(Rolls):
    sandbox = Worker
    faults = MappingProxyType(
        Rolls.faults
        | {"kill engine": LostEngines, "lossy host": LossyHost}
        | dict.fromkeys(("slow host", "flap host"), partial(UnsteadyHost, seconds=12))
    )

    def __init__(self, cluster, *rest):
        super().__init__(cluster, *rest)
        cluster.command += ["--save-every", SAVE_EVERY_S]
        self.record["save_every"], self.long_holds = SAVE_EVERY_S, 0

    def plan(self, seconds, wanted):
        """Every other fault is of a kind that only this run has."""
        kinds = ["slow host", "flap host"] + ["lossy host"] * self.cuts
        kinds = [*self.random.sample(kinds, len(kinds)), "kill engine"] * 9
        own = [("kill engine", "in open"), *((kind, self.random.choice(PHASES)) for kind in kinds)]
        plan = [each for pair in zip(own, super().plan(seconds, ""), strict=False) for each in pair]
        return [each for each in plan if re.search(wanted, " / ".join(each))]

    def roll(self):
        time.sleep(4)  # So that its faults and cuts meet long replies which no snapshot has dropped.
        return super().roll()

    def begin(self, verb, **body):
        """Only the first long holds take their time."""
        limit = self.random.choice([5, 28, HOLD_LIMIT_S])
        limit = (5 if self.long_holds else HOLD_LIMIT_S) if self.late else limit
        body |= {"hold_limit_s": limit} if verb == "open" else {}
        note, begun = super().begin(verb, **body)
        note |= body
        return note, begun

    def long_hold_s(self, note):
        self.long_holds += 1
        return note["hold_limit_s"] + (12 if self.long_holds % 2 else -3)

    def hold(self, note, rollouts):
        if self.random.random() < 0.3:
            return super().hold(note, rollouts)
        when = {"when": "in_call", "wait_s": self.random.choice([0, 1, 3])}
        held = super().hold(note, rollouts, **when)
        for cut in held:
            again = self.step(note, "hold", rollouts=[cut["rollout"]], on_doubt=note["on_doubt"], **when)
            cut["again"] = again.json.get("rollouts", [{}])[0]
        return held

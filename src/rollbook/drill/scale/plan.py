"""The timetable of a run. No step begins before its time, and one that is late puts off the next."""

from itertools import accumulate

from msgspec import Struct, json
from msgspec.structs import replace

from rollbook.drill.bench import SATURATING
from rollbook.drill.record import digest
from rollbook.drill.settings import Rolling, Settings
from rollbook.drill.traffic.profile import Profile

SNAPSHOT_HOLD_S = 6.0
RESTORE_S = 3.0
"""The agents go on this long after the restore is due."""
REWARM_S = 30.0
"""Restored rollouts are in the ledger already, so their first calls store little."""
ROLL_SPARE_S = 12.0
"""For the last snapshots of a roll that is to be restored, and their retries. None of them is slow."""
LEAVING_PER_S = 0.01
"""The share of waiting clients that give up in each second of a pause."""


class Plan(Struct, frozen=True):
    """Calls flow for `warm_s`. With a restore there follow a checkpoint, any rewind, a stop of `audit_s` in
    which the ledger is read, the restore, and up to 30 s more. Then come the checkpoints that are timed."""

    name: str
    settings: Settings
    warm_s: float = 30
    ramp_s: float | None = None
    """The agents' first calls are spread over this long, or over one cycle. Each stores a whole history."""
    audit_s: float = 30
    rewinds: int = 0
    """How many rollouts go back to the checkpoint that is later restored."""
    roll_s: float = 0
    """If it is not 0, a roll of this length comes after half of the timed pauses."""
    readers: int = 1
    """How many ranks read each rollout's samples as it ends, and delete it."""
    reading_on: tuple[str, ...] = ()
    """The machines that share them. With none, the trainer's has them all."""
    save_to: str | None = None
    """Where the trainer saves each checkpoint. On one machine, the default is beside the record."""
    start: float = 0
    machines: tuple[str, ...] = ()
    """The trainer's address, and then the names of those that play agents."""
    port: int = 0
    """The trainer's."""

    @property
    def run(self) -> str:
        """Machines that were given different options disagree on it."""
        typed = json.decode(json.encode(self), type=Plan)  # So that 30 and 30.0 are equal.
        return f"scale{digest(typed)[:8]}"

    def ranks_on(self, machine: str) -> range:
        machines = self.reading_on or self.machines[:1]
        return (
            range(machines.index(machine), self.readers, len(machines)) if machine in machines else range(0)
        )

    @property
    def snapshot_pause(self) -> float:
        return self.start + self.warm_s

    @property
    def rewind(self) -> float:
        rolling = self.settings.rolling
        taking_s = rolling.over_s + ROLL_SPARE_S if rolling else SNAPSHOT_HOLD_S
        return self.snapshot_pause + taking_s + self.settings.play_s

    @property
    def first_stop(self) -> float:
        return self.rewind + self.settings.play_s * bool(self.rewinds)

    @property
    def restore(self) -> float:
        return self.first_stop + self.audit_s

    @property
    def resume(self) -> float:
        return self.restore + RESTORE_S

    @property
    def rewarm_s(self) -> float:
        return min(self.warm_s, REWARM_S)

    @property
    def roll_settings(self) -> Settings:
        if self.settings.rolling:
            return self.settings
        return replace(rolled(self).settings, rolling=Rolling(over_s=self.roll_s))

    @property
    def timed(self) -> list[tuple[float, Settings]]:
        """When each timed checkpoint is due, and how it is taken."""
        kinds = [self.settings] * self.settings.checkpoints
        if self.roll_s:
            kinds.insert((len(kinds) + 1) // 2, self.roll_settings)
        first = self.resume + self.rewarm_s if self.settings.restores else self.start + self.warm_s
        return list(zip(accumulate(map(_period_s, kinds), initial=first), kinds, strict=False))

    @property
    def end(self) -> float:
        due, settings = self.timed[-1]
        return due + _period_s(settings)


def _period_s(settings: Settings) -> float:
    return (settings.rolling.over_s if settings.rolling else 0) + settings.hold_s + settings.play_s


def rolled(plan: Plan) -> Plan:
    """The same load, with rolling checkpoints whose snapshots freeze each agent for 2 s."""
    leave = 2 * LEAVING_PER_S
    return replace(plan, settings=replace(plan.settings, rolling=Rolling(), hold_s=2.0, leave=leave))


def _cheap(profile: Profile) -> Profile:
    """The stub reads one agent's messages in a hundred, and tokens are checked only after the timed part."""
    return replace(profile, outlined=0.99, token_sample=0)


def _agents(name: str, rollouts: int, readers: int) -> Plan:
    """One call a second for every 8 rollouts, and 250 KB a request on average."""
    profile = Profile(rollouts, first_kb=50, last_kb=450, latency_s=3.6, think_s=2.8)
    settings = Settings(_cheap(profile), hosts=16, workers=4, checkpoints=20, hold_s=0, play_s=12)
    return Plan(name, settings, readers=readers)


def _heavy(plan: Plan) -> Plan:
    """Half of the calls, each of 128,000 tokens on average, with 500 more in its reply and masks of 13."""
    sizes = {"first_kb": 212, "last_kb": 812, "reply_tokens": 500, "top_k": 50}
    profile = replace(plan.settings.profile, latency_s=7.2, think_s=5.6, **sizes)
    return replace(plan, settings=replace(plan.settings, profile=profile))


_SATURATED = Settings(_cheap(SATURATING), checkpoints=1, restores=0, hold_s=1, play_s=3)
PLANS = {
    plan.name: plan
    for plan in (
        _agents("today", 4000, 1),
        _agents("tenfold", 40_000, 4),
        _agents("reach", 100_000, 8),
        _heavy(_agents("heavy", 32_000, 8)),
        Plan("saturated", _SATURATED, readers=0),
    )
}

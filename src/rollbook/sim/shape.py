"""What a seed decides before its run starts. Each seed turns on its own few kinds of trouble."""

from dataclasses import dataclass, replace
from functools import cached_property
from random import Random
from typing import Literal

from rollbook.core.cluster.quarantine import USUAL_S

Weather = Literal["calm", "faulty", "disaster"]

USUAL_LIMIT_S = 28
"""Of a pause and of a hold, unless a trainer sets another."""

PROCESS_FAULTS = (
    *("crash", "freeze", "coma", "straggler", "stop"),
    *("host_crash", "host_freeze", "host_off", "power_cut"),
)
NETWORK_FAULTS = (
    *("isolate", "partition", "one_way", "lossy", "delays"),
    *("undialable", "cannot_dial", "blocked_port", "large_in", "large_out"),
)
RACK_FAULTS = ("rack_off", "rack_freeze", "rack_cut", "rack_wiped")
BAD_HOST_FAULTS = ("flap", "slow_host", "slow_link", "quarantine")
SHORTAGES = ("narrow_link", "short_cpu")
CONTROL_FAULTS = ("control_down", "control_cut", "control_slow", "control_flaky")
DISK_FAULTS = (
    *("slow_disk", "full_disk", "failing_sync", "empty_disk", "old_disk", "flipped_bit"),
    *("lost_segment", "lost_index", "old_index"),
)

# Clients and trainers do these on a good day too, and none of them may cost a refusal or an error.
HABITS = (
    *("close", "reset", "hidden", "unmarked", "keys", "forks", "equal_replies", "rewritten_ids", "edits"),
    *("slow_reader", "pinned", "abort", "restore", "words", "drain", "request_ids"),
    *("deletes", "prunes", "follows", "reports", "late_words", "without"),
    *("stopped", "freezes", "reruns", "old_snapshots", "reads_and_resets", "vanishes", "parallel", "held_up"),
)
BAD_HABITS = (
    *("silent", "stalls", "lost_packets", "lost_ack", "model_errors"),
    *("walk_away", "rival", "lost_answers", "cancel_doubts", "keep_doubts"),
)
# What agents show of their replies and of themselves, and what the trainer says of them.
PROVING_HABITS = (
    *("tools", "long_replies", "windows", "opaque", "names_parents", "discards", "gives_up", "side_calls"),
    *("token", "plain_keys", "memory_images", "survivors", "latest", "used", "one_agent", "trains_unproven"),
)
REWINDING_HABITS = ("serves_old_keys", "late_rewinds", "relapses")
ROLLING_HABITS = ("late_snapshots", "hasty_commits")
HOLDING_HABITS = ("safe_points", "hold_limits")
# How `Runner` checkpoints, and how the clients that it gives its agents behave.
RUNNER_HABITS = ("by_receipt", "keys", "request_ids", "keep_doubts", "reopens", "goes_on")


@dataclass(frozen=True)
class Shape:
    weather: Weather
    """`calm` has no fault. `disaster` damages more disks at once than the design tolerates."""
    hosts: int
    workers: int
    shards: int
    agents: int
    duration_s: float
    faults: tuple[str, ...]
    habits: tuple[str, ...]
    fault_gap_s: float
    pause_limit_s: float
    think_s: float
    generate_s: float
    latency_s: float
    sync_s: float
    lag_s: float
    clock_skew: float
    rebuild_after_s: float
    small_buffers: bool
    """Pages, chunks and the cached tail are tiny, so that short logs take the paths of long ones."""
    churns: bool
    """Rollouts leave memory at once, and segments are tiny, so that the log is compacted all the time."""
    hasty: bool
    """The slower timeouts are a quarter as long, so that more happens in a short run."""
    loses_host: bool
    """After healing, one host is lost for good, and the rest must carry on."""
    keepers: int = 1
    """On each host."""
    long_turns: bool = False
    """A worker's commands of 30 ms share a batch, as in a crowd."""
    changes_hosts: bool = False
    """An operator adds, drains and removes hosts."""
    spares: int = 0
    """The last hosts run from the start, and are not members until they are added."""
    resizes: bool = False
    """The operator also drains all hosts but one. No disk may then go bad."""
    moves_at_once: int = 2
    move_bytes_per_s: float = 1e9
    purges: bool = False
    """If it churns, the trainer deletes everything at the end."""
    archive_s: float = 0.0
    """How long a request to an archive's storage takes."""
    quarantine_s: float = USUAL_S
    """At 0, no worker is quarantined or sheds calls, and no keeper hands a lead over."""
    racks: str = ""
    """A letter for each host. After healing, a rack is then lost for good, if there are three."""
    names_racks_late: bool = False
    """The cluster is founded with none, and the operator names them one host at a time."""

    @cached_property
    def rack_names(self) -> dict[str, str]:
        return {f"h{index}": rack for index, rack in enumerate(self.racks[: self.hosts])}

    @staticmethod
    def draw(random: Random) -> "Shape":
        def some(names: tuple[str, ...], share: float) -> tuple[str, ...]:
            return tuple(name for name in names if random.random() < share)

        weathers: list[Weather] = ["calm", "faulty", "disaster"]
        weather = random.choices(weathers, [8, 86, 6])[0]
        calm = weather == "calm"
        hosts = random.choices([1, 2, 3, 4, 5], [4, 5, 56, 28, 7])[0]
        long = random.random() < 0.02
        every_fault = PROCESS_FAULTS + NETWORK_FAULTS + CONTROL_FAULTS + DISK_FAULTS
        faults = some(every_fault, random.choice([0.1, 0.25, 0.6])) or (random.choice(every_fault),)
        duration_s = random.uniform(35, 60) if long else random.uniform(2, 6 if calm else 14)
        pace = duration_s / 8
        shape = Shape(
            weather=weather,
            hosts=hosts,
            workers=2 if hosts < 4 and random.random() < 0.3 else 1,
            shards=random.choices([1, 2, 3, 4], [55, 33, 8, 4])[0],
            agents=random.randint(2, 7),
            duration_s=duration_s,
            faults=() if calm else faults,
            habits=some(HABITS, 0.55) + (() if calm else some(BAD_HABITS, 0.7 if long else 0.35)),
            fault_gap_s=random.choice([0.4, 1, 2.5]) * max(1, pace / 2),
            pause_limit_s=USUAL_LIMIT_S if long or calm else random.choice([0.3, 1, 2, 5]),
            think_s=random.choice([0.1, 0.3, 0.6]) * pace,
            generate_s=random.choice([0.05, 0.2, 0.5]) * pace,
            latency_s=random.choice([0.0002, 0.002, 0.01]),
            sync_s=random.choice([0.0005, 0.004, 0.02]),
            lag_s=random.choice([0, 0, 0.0005, 0.003]),
            clock_skew=0 if calm else random.choice([0, 0.01, 0.15]),
            rebuild_after_s=random.choice([0.5, 2.5, 6]),
            small_buffers=random.random() < 0.4,
            churns=random.random() < 0.5,
            hasty=not calm and not long and random.random() < 0.5,
            loses_host=weather == "faulty" and hosts >= 3 and random.random() < 0.06,
            purges=random.random() < 0.4,
        )
        shape = shape._with_changing_hosts(Random(duration_s))._with_upkeep(Random(duration_s + 1))
        shape = shape._with_racks(Random(duration_s + 0.25))
        shape = shape._with_rolls(Random(duration_s + 5))
        shape = shape._with_holds(Random(duration_s + 5.5))
        shape = shape._with_proofs(Random(duration_s + 10))
        shape = shape._with_bad_hosts(Random(duration_s + 31))
        if Random(duration_s + 6).random() < 0.45:
            shape = replace(shape, habits=(*shape.habits, "drops"))
        if Random(duration_s + 8).random() < 0.3:
            shape = replace(shape, habits=(*shape.habits, "receipts"))
        if Random(duration_s + 8.5).random() < 0.25:
            shape = replace(shape, habits=(*shape.habits, "by_receipt", "tunnels"))
        if Random(duration_s + 9).random() < 0.15:
            shape = replace(shape, habits=(*shape.habits, "streams"))
        if Random(duration_s + 11).random() < 0.3:
            shape = replace(shape, habits=(*shape.habits, "generates_ahead"))
        if Random(duration_s + 48).random() < 0.25:
            shape = replace(shape, habits=(*shape.habits, "reopens"))
        if Random(duration_s + 49).random() < 0.25:
            shape = replace(shape, habits=(*shape.habits, "goes_on"))
        for offset, habit in enumerate(("models", "starts"), 30):
            if Random(duration_s + offset).random() < 0.25:
                shape = replace(shape, habits=(*shape.habits, habit))
        if shape.faults and Random(duration_s + 3.5).random() < 0.15:
            shape = replace(shape, faults=shape.faults + SHORTAGES)
        if Random(duration_s + 41).random() < 0.3:
            shape = replace(shape, habits=(*shape.habits, "saves_tokens"))
        if Random(duration_s + 76).random() < 0.3:
            shape = replace(shape, habits=(*shape.habits, "several_servers"))
        if Random(duration_s + 53).random() < 0.2:
            shape = replace(shape, habits=(*shape.habits, "tree_search"))
        shape = replace(shape, long_turns=Random(duration_s + 7).random() < 0.25)
        shape = shape._with_defaults(Random(duration_s + 61))._with_a_crowd(Random(duration_s + 62))
        several = shape.shards > 1 and Random(duration_s + 0.5).random() < 0.3
        return replace(shape, keepers=3) if several else shape

    def _with_racks(self, random: Random) -> "Shape":
        if self.hosts < 4 or self.weather == "disaster" or random.random() > 0.35:
            return self
        racks = random.choice(("aabbcc", "abcabc", "aabbc", "aabc", "aabbccd", "aaabbc", "abcab", "aaabb"))
        late, changes = random.random() < 0.3, self.changes_hosts or random.random() < 0.3
        return replace(
            self,
            hosts=len(racks),
            racks=racks,
            shards=max(self.shards, random.choice((2, 3, 5))),
            faults=self.faults and (*self.faults, *(random.choice(RACK_FAULTS) for _ in self.faults)),
            names_racks_late=late,
            changes_hosts=changes or late,
            spares=random.randint(0, 1) if changes else 0,
            loses_host=False,
        )

    def _with_bad_hosts(self, random: Random) -> "Shape":
        """A short quarantine lets a worker come back, and go out again, while the faults last."""
        if self.weather == "calm":
            return self
        if random.random() > 0.4:
            return replace(self, quarantine_s=0) if random.random() < 0.15 else self
        faults = self.faults + tuple(name for name in BAD_HOST_FAULTS if random.random() < 0.6)
        return replace(self, faults=faults, quarantine_s=random.choice([0.3, 1, USUAL_S]))

    def _with_defaults(self, random: Random) -> "Shape":
        """A run as users have it: under `Runner`, with no timeout, pause limit or quarantine shortened."""
        if random.random() > 0.4:
            return self
        habits = tuple(dict.fromkeys(self.habits + RUNNER_HABITS))
        return replace(self, habits=habits, hasty=False, pause_limit_s=USUAL_LIMIT_S, quarantine_s=USUAL_S)

    def _with_a_crowd(self, random: Random) -> "Shape":
        """Enough agents that a slow worker has calls to shed. Each thinks for longer, to bound the cost."""
        if random.random() > 0.05:
            return self
        return replace(self, agents=random.randint(12, 30), think_s=2 * self.think_s)

    def _with_rolls(self, random: Random) -> "Shape":
        habits = ("rolls", *(name for name in ROLLING_HABITS if random.random() < 0.5))
        return replace(self, habits=self.habits + habits) if random.random() < 0.35 else self

    def _with_holds(self, random: Random) -> "Shape":
        habits = tuple(name for name in HOLDING_HABITS if random.random() < 0.4)
        return replace(self, habits=self.habits + habits) if "rolls" in self.habits else self

    def _with_proofs(self, random: Random) -> "Shape":
        habits = tuple(name for name in PROVING_HABITS if random.random() < 0.5)
        if random.random() < 0.5:
            habits += ("rewinds", *(name for name in REWINDING_HABITS if random.random() < 0.6))
        return replace(self, habits=self.habits + habits)

    def _with_upkeep(self, random: Random) -> "Shape":
        if not self.churns or self.weather == "disaster":
            return self
        shape = replace(self, habits=self.habits + ("verifies",) * (random.random() < 0.2))
        return shape.archiving(random.choice([0.002, 0.01, 0.03])) if random.random() < 0.3 else shape

    def archiving(self, archive_s: float) -> "Shape":
        habits = ("archives",) if self.weather == "calm" else ("archives", "archive_errors")
        return replace(self, habits=tuple(dict.fromkeys(self.habits + habits)), archive_s=archive_s)

    def _with_changing_hosts(self, random: Random) -> "Shape":
        if self.hosts < 3 or self.loses_host or random.random() > (0.5 if self.hosts > 3 else 0.08):
            return self
        return replace(
            self,
            changes_hosts=True,
            spares=random.randint(self.hosts == 3, self.hosts - 2),
            shards=random.choice([self.shards, self.shards, 3, 5]),
            moves_at_once=random.choice([1, 2]),
            move_bytes_per_s=random.choice([5e3, 5e4, 1e9]),
        )

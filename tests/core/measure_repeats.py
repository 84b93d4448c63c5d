"""What the rules for retries with no key cost: `python -m tests.core.measure_repeats [ODDS [FAULT...]]`.

SDKs with two retries send equal requests to one shard. The traffic depends on the seed alone, so two commits
can be compared.
"""

import heapq
import sys
from collections import Counter
from itertools import count as counter
from random import Random

from rollbook.core import commands
from rollbook.core.call import TAKEN, UNSENT, Stamp
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from rollbook.core.shard.rules import Decision
from tests.core.shard import A, Shard, history_digest

SAMPLES, RETRIES, MEAN_S = 40_000, 2, 5.0
FAULTS = ("lost", "late", "fails", "closes", "hides", "unread", "begins again", "cancelled")
SHAPES = {
    "one": (1, 1),
    "8 at once": (8, 1),
    "32 at once": (32, 1),
    "64 at once": (64, 1),
    "8 in a row": (1, 8),
    "100 in a row": (1, 100),
}


class Rollout:
    def __init__(self, seed, odds, faults, totals):
        self.shard, self.seed, self.odds, self.totals = Shard(), seed, odds, totals
        self.faults = faults
        self.now, self.events, self.numbers = 0.0, [], counter()
        self.open, self.lengths, self.ready_at, self.read, self.taken = {}, {}, {}, [], set()

    def ask(self, command):
        self.shard.book.lend(self.shard.records)
        decision = Decision(self.shard.book, 0)
        decision.align(self.shard.run)
        answer = decision.answer(command, A)
        for _, attempt, _ in decision.evicted:
            self.open.pop(attempt)(None)
        return answer

    def after(self, seconds, action):
        heapq.heappush(self.events, (self.now + seconds, next(self.numbers), action))

    def attempt(self, sample, left, tried=0, count=0):
        random, id, waiting = Random(f"{self.seed}/{sample}/{left}/{tried}"), f"c{next(self.numbers)}", [True]
        fault = random.choice(self.faults) if random.random() < self.odds else None
        length = random.expovariate(1 / MEAN_S)

        def end(call, next_count=count + 1):
            if not waiting:
                return
            waiting.clear()
            if not call and next_count <= RETRIES:
                self.after(random.uniform(0.4, 1), lambda: self.attempt(sample, left, tried + 1, next_count))
                return
            self.read += [call] if call else []
            self.totals["no reply"] += not call and fault != "cancelled"
            if left > 1:
                self.after(0.01, lambda: self.attempt(sample, left - 1))

        def leave(next_count=count + 1):
            if self.open.pop(id, None):
                self.ask(commands.Settle("r", id, UNSENT, "client_left"))
                end(None, next_count)

        def deliver(call):
            if self.open.pop(id, None):
                self.ask(
                    commands.Record(
                        "r", id, commands.Draft(history_digest(call), b"", call.encode()), Stamp(1)
                    )
                )
                self.ask(commands.Settle("r", id, TAKEN, "taken"))
                self.taken.add(call)
                end(None if fault == "unread" else call)

        def arrive():
            self.totals["requests"] += 1
            answer = self.ask(commands.Arrive(id, CallRequest("r", Fingerprint(b"q", None), None, count), 1))
            if isinstance(answer, commands.Refused):
                end(None)
                return
            self.open[id], call = end, self.shard.book.branch("r").claimed_by(id).id
            if call == id:
                source = answer.adopts and answer.adopts.call
                self.lengths[id] = self.lengths[source] if source else length
                self.ready_at[id] = self.ready_at[source] if source else self.now + length
            wait_s = max(self.ready_at[call] - self.now, 0.01)
            self.after(wait_s, lambda: deliver(call))
            trouble = {
                "fails": leave,
                "closes": leave,
                "hides": lambda: end(None),
                "begins again": lambda: leave(0),
                "cancelled": lambda: leave(RETRIES + 1),
            }
            self.after(random.random() * wait_s, trouble.get(fault, lambda: None))

        if fault in ("lost", "late"):
            end(None)
        if fault != "lost":
            self.after(
                random.expovariate(1 / (6 * MEAN_S)) if fault == "late" else random.random() / 20, arrive
            )

    def play(self, at_once, in_a_row):
        for sample in range(at_once):
            self.attempt(sample, in_a_row)
        while self.events:
            self.now, _, action = heapq.heappop(self.events)
            action()
        self.totals["unseen"] += len(self.taken - set(self.read))
        self.totals["shared"] += len(self.read) - len(set(self.read))
        self.totals["replies"] += len(self.read)
        self.totals["length"] += sum(self.lengths[call] for call in self.read)


def main(odds=0.01, *faults):
    for name, (at_once, in_a_row) in SHAPES.items():
        totals = Counter()
        for seed in range(SAMPLES // (at_once * in_a_row)):
            Rollout(seed, float(odds), faults or FAULTS, totals).play(at_once, in_a_row)
        print(
            f"{name}: {totals['unseen']} unseen, {totals['shared']} shared,",
            f"{totals['no reply']} with no reply,",
            f"{totals['requests'] / SAMPLES:.2f} requests each,",
            f"length {totals['length'] / totals['replies'] / MEAN_S - 1:+.1%}",
        )


if __name__ == "__main__":
    main(*sys.argv[1:])

"""One shard, driven without a log."""

from zlib import crc32

from rollbook.core import commands, facts
from rollbook.core.call import TAKEN, Incarnation, Stamp, Stored
from rollbook.core.commands import Scope
from rollbook.core.lineage import Fingerprint, HistoryDigest
from rollbook.core.request import CallRequest
from rollbook.core.saved import SavedCall
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.lookup import Wanted
from rollbook.core.shard.storage import frames, upkeep

WORKER = Incarnation("h0/w0", 1)


class Story:
    """A shard beside a model of it: whether each rollout is live, now and in each checkpoint."""

    def __init__(self):
        self.book, self.records, self.position, self.reads = Book(), {}, 0, 0
        self.written = 0
        self.epoch, self.live, self.checkpoints = 1, {}, {}

    def decide(self, work):
        lent = {}
        while True:
            self.position += 100_000
            self.book.lend(lent)
            decision = Decision(self.book, self.position)
            try:
                result = work(decision)
            except Wanted as wanted:
                lent |= {record: self.records[record] for record in wanted.records}
                self.reads += len(wanted.records)
                continue
            at = self.position
            for row in decision.rows:
                self.records[Stored(at, len(row), crc32(row))] = row
                at += len(row)
            self.written += at - self.position + len(frames.encode(1, 0, 0, decision.facts))
            return result

    def ask(self, command):
        return self.decide(lambda decision: decision.answer(command, WORKER))

    def call(self, rollout):
        if self.live.setdefault(rollout, True):
            id = f"call-{self.position}"
            self.ask(commands.Arrive(id, CallRequest(rollout, Fingerprint(id.encode(), None)), self.epoch))
            draft = commands.Draft(HistoryDigest(id.encode(), b"", b""), b"", b"row")
            self.ask(commands.Record(rollout, id, draft, Stamp(self.epoch)))
            self.ask(commands.Settle(rollout, id, TAKEN, "taken"))

    def finish(self, rollout):
        self.ask(commands.Declare(rollout, self.epoch, ending="finished"))
        self.live[rollout] = False

    def offload(self):
        self.decide(lambda decision: upkeep.offload(decision, list(self.book.rollouts), self.epoch))

    def checkpoint(self):
        self.ask(commands.Seal(self.epoch))
        self.checkpoints[scope := Scope(self.book.summary.timeline, self.epoch)] = dict(self.live)
        self.epoch += 1
        return scope

    def restore(self, scope):
        self.epoch, self.live = max(self.epoch, scope.epoch) + 1, dict(self.checkpoints[scope])
        restored = facts.Restored(self.book.summary.timeline + 1, self.epoch, scope.timeline, scope.epoch)
        self.decide(lambda decision: decision.add(restored))

    def load(self, other):
        """Another cluster's checkpoint, whose epochs have nothing to do with these."""
        epoch, timeline = other.checkpoint().epoch, -self.position - 1
        branches = other.decide(lambda _: {rollout: other.book.branch(rollout) for rollout in other.live})
        saved = [
            facts.SavedRollout(
                id, branch.ended, [SavedCall.of(call, epoch) for call in branch.calls.values()]
            )
            for id, branch in branches.items()
        ]
        self.ask(commands.Import(timeline, saved, {call.id: b"row" for each in saved for call in each.calls}))
        self.ask(commands.Freeze(Scope(timeline, epoch)))
        self.checkpoints[Scope(timeline, epoch)] = dict(other.live)

    def listed(self, scope):
        found, cursor = [], (0, 0)
        while cursor:
            page = self.ask(commands.ListRollouts(scope, cursor))
            found, cursor = found + [each.rollout for each in page.items], page.cursor
        return sorted(found)

    def play(self, random, steps):
        for _ in range(steps):
            random.choice([self.call, self.call, self.finish])(f"r{random.randrange(6)}")
            if random.random() < 0.5:
                self.checkpoint()
        return self

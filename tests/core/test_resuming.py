"""Listing a checkpoint's unended rollouts passes over ended ones unread, and never over any other."""

from random import Random

import pytest

from rollbook.core import commands, facts
from rollbook.core.call import TAKEN, Incarnation, Stamp
from rollbook.core.commands import Scope
from rollbook.core.lineage import Fingerprint, Mark
from rollbook.core.request import CallRequest
from rollbook.core.saved import SavedCall
from rollbook.core.shard import summary, upkeep
from rollbook.core.shard.book import Book, Wanted
from rollbook.core.shard.rules import Decision

WORKER = Incarnation("h0/w0", 1)


class Story:
    """A shard beside a model of it: whether each rollout is live, now and in each checkpoint."""

    def __init__(self):
        self.book, self.records, self.position, self.reads = Book(), {}, 0, 0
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
            cards = [fact.card for fact in decision.facts if isinstance(fact, facts.Shelved) and fact.card]
            self.records |= zip((card.record for card in cards), decision.rows, strict=False)
            return result

    def ask(self, command):
        return self.decide(lambda decision: decision.answer(command, WORKER))

    def call(self, rollout):
        if self.live.setdefault(rollout, True):
            id = f"call-{self.position}"
            self.ask(commands.Arrive(id, CallRequest(rollout, Fingerprint(id.encode(), None)), self.epoch))
            draft = commands.Draft(Mark(id.encode(), b"", b""), b"", b"row")
            self.ask(commands.Record(rollout, id, draft, Stamp(self.epoch)))
            self.ask(commands.Settle(rollout, id, TAKEN, "taken"))

    def finish(self, rollout):
        self.ask(commands.Declare(rollout, self.epoch, ending="finished"))
        self.live[rollout] = False

    def shelve(self):
        self.decide(lambda decision: upkeep.shelve(decision, list(self.book.rollouts), self.epoch))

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
        branches = {rollout: other.book.branch(rollout) for rollout in other.live}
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


@pytest.mark.parametrize("block", [1, 4])
def test_every_checkpoint_lists_its_live_rollouts_whatever_came_after(block, monkeypatch):
    monkeypatch.setattr(summary, "BLOCK_ROLLOUTS", block)
    for seed in range(100):
        random, story = Random(seed), Story()
        for _ in range(6):
            story.play(random, 4).checkpoint()
            if random.random() < 0.3:
                story.load(Story().play(random, random.randrange(20)))
            if random.random() < 0.6:
                story.restore(random.choice(list(story.checkpoints)))
            story.shelve()
            for scope, live in story.checkpoints.items():
                assert story.listed(scope) == sorted(filter(live.get, live)), (seed, scope)


def test_ended_neighbours_are_not_read_even_if_they_lived_through_a_restore():
    story, ended = Story(), [f"r{number}" for number in range(20)]
    for rollout in [*ended, "live"]:
        story.call(rollout)
    story.restore(story.checkpoint())
    story.checkpoint()
    for rollout in ended:
        story.finish(rollout)
    scope = story.checkpoint()
    story.shelve()
    assert (story.listed(scope), story.reads) == (["live"], 1)

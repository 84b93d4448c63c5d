"""Random transcripts, with no agent behind them. So any acks, keys and proofs can meet."""

import dataclasses
from collections import Counter
from functools import partial
from random import Random

from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.call import RESET, TAKEN, UNKNOWN, UNSENT, Stamp
from rollbook.core.models import Settings
from rollbook.core.request import Sender, ToolMark
from rollbook.core.shard.state import rollout, verdicts
from tests.core.shard import Run, history_digest, roll


def read(run, scope=None, **options):
    steps = run.steps(scope, **options)
    return {step.id: (step.proof, step.left_out, step.detail) for step in steps if step.fate == "delivered"}


def lasting(branch, scope):
    """All of its restored copy that an archive is meant to keep. The rest explains or locates."""
    copy = branch.restored(scope.epoch)
    calls = {id: replace(call, trail=(), arrived_in=0, stored=None) for id, call in copy.calls.items()}
    ended = copy.ended and replace(copy.ended, former=None)
    return dataclasses.replace(copy, calls=calls, ended=ended, place=0)


def loaded(saved, scope):
    successor, rows = Run("archive"), {call.id: b"row" for each in saved for call in each.calls}
    successor.ask(commands.Import(-1, saved, rows))
    successor.ask(commands.Freeze(commands.Scope(-1, scope.epoch)))
    return lasting(successor.book.branch("r", -1), scope)


class Transcript:
    def __init__(self, travel, seed):
        self.run, self.rng, self.seen = Run(travel), Random(seed), Counter()
        self.requests, self.checkpoints = [], {}
        self.keys = self.rng.choice([["new"], ["new", "new", None], ["new", "other"]])
        self.saved = None
        if self.rng.random() < 0.3:
            self.run.ask(commands.Start("r", Settings(max_calls=self.rng.randint(1, 4))))

    @property
    def branch(self):
        self.run.steps()
        return self.run.book.branch("r")

    def call(self, *, held=False, unsent=False, **when):
        run, rng, known = self.run, self.rng, list(self.branch.calls)
        id = f"{len(self.requests):04}"
        request = {"request": id, "key": id.encode()}
        for each in rng.sample(known, min(len(known), rng.choice([0, 1, 1, 2]))):
            shows = {"after": each}, {"parent": each}, {"marks": (ToolMark(each),)}
            request |= rng.choice([*shows, {"echoes": (each.encode(),)}])
        if self.requests and rng.random() < 0.25:
            request = rng.choice(self.requests[-4:])
        self.requests.append(request)
        name = rng.choice(self.keys)
        sender = name and Sender(run.run.timeline, self.branch.life, name)
        if isinstance(run.arrive(id, sender=sender, **request, **when), commands.Refused):
            return
        outcome = TAKEN if held else UNSENT if unsent else rng.choice([TAKEN, TAKEN, UNKNOWN, RESET, UNSENT])
        if outcome is not UNSENT:
            draft = commands.Draft(replace(history_digest(id), telling=rng.random() < 0.5), b"", b"row")
            run.ask(commands.Record("r", id, draft, Stamp(run.epoch, held)))
        run.settle(id, outcome)

    def ack(self):
        calls = list(self.branch.calls.values())
        unconfirmed = [call for call in calls if call.unconfirmed_in(self.run.epoch) and call.went_back]
        if calls and isinstance(
            self.run.declare(ack=self.rng.choice(unconfirmed or calls).id), commands.Declared
        ):
            self.seen["acks of unconfirmed replies" if unconfirmed else "other acks"] += 1

    def abandon(self):
        self.run.declare(abandon=True)

    def end(self):
        last = self.rng.choice([None, None, *list(self.branch.calls)[-1:]])
        self.run.declare(ending="finished", ack=last, one_agent=self.rng.random() < 0.2)

    def checkpoint(self):
        run, way = self.run, self.rng.choice(["quiet", "quiet", "pause", "roll"])
        if held := way != "roll" and self.rng.random() < 0.2:
            self.call(held=True)
        present = read(run)
        if way == "pause":
            self.call(unsent=True, epoch=run.epoch + 1, in_pause=True)
        rolls = way == "roll" and self.branch.live
        scope = roll(run, partial(self.call, unsent=True), after_the_cut=self.call) if rolls else run.seal()
        assert way != "quiet" or read(run, scope) == present
        self.checkpoints[scope] = read(run, scope), read(run, scope, train_unproven=True), held
        self.check_save(scope)
        return scope

    def check_save(self, scope):
        """A save passes over a block that is said to be unchanged. A load gives what a restore does."""
        run, (earlier, saved) = self.run, self.saved or (None, None)
        self.saved = scope, run.ask(commands.ReadBlock(scope, 0)).items
        alike = earlier and earlier.timeline == scope.timeline
        reused = alike and not any(run.ask(commands.ListBlocks(scope, earlier.epoch)).changed.values())
        if known := run.book.find("r"):
            restored = lasting(run.book.derived(known, scope.timeline, scope.epoch), scope)
            assert loaded(saved if reused else self.saved[1], scope) == restored

    def go_back(self):
        run, scope = self.run, self.checkpoint()
        if self.rng.random() < 0.2:
            scope = self.rng.choice([each for each in self.checkpoints if each.timeline == scope.timeline])
        self.check()
        if self.rng.random() < 0.5 and not self.branch.ended:
            run.ask(commands.Rewind(scope, str(run.epoch), {"r": self.branch.life}, refuse_old_keys=False))
        else:
            run.restore(scope)
            if run.travel == "archive":
                self.checkpoints = {(base := run.run.origins[0].base): self.checkpoints[scope]}
                scope = base
        self.check()
        found, _, held = self.checkpoints[scope]
        assert held or read(run) == found

    def check(self):
        book = self.run.book
        for scope, (found, risked, _) in self.checkpoints.items():
            assert (read(self.run, scope), read(self.run, scope, train_unproven=True)) == (found, risked)
            if known := book.find("r"):  # The disk index and a snapshot both hold this record.
                stored = rollout.from_record(rollout.record_of(known))
                assert verdicts.judge(book.derived(stored, scope.timeline, scope.epoch), scope.epoch) == found

    def play(self):
        acts = self.call, self.ack, self.abandon, self.checkpoint, self.go_back
        acts = self.rng.choices(acts, [20, 6, 1, 2, 4], k=self.rng.randint(6, 24))
        for act in *acts, self.end, self.go_back:
            act()
        return self.seen

"""One shard with one rollout, `r`, driven by transcripts of what reaches it."""

from itertools import accumulate, count
from zlib import crc32

from msgspec.structs import replace

from rollbook.core import commands, facts
from rollbook.core.call import TAKEN, Incarnation, Stamp, Stored
from rollbook.core.cluster import run as barrier
from rollbook.core.commands import Done, Scope
from rollbook.core.lineage import Fingerprint, HistoryDigest, step
from rollbook.core.request import CallRequest, Receipt
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.storage import frames

A, B = Incarnation("h0/w0", 2), Incarnation("h1/w0", 3)
LOADS = count(1)


def history_digest(text):
    return HistoryDigest(text.encode(), b"", b"", whole=(text.encode(),), telling=text != "ok")


class Shard:
    """A leader's book, and a follower's that sees only the log."""

    def __init__(self):
        self.book, self.follower = Book(), Book()
        self.records = {}
        self.run = barrier.Run("c", ("h0",), 1, serial=3, roster={A.worker: A.number, B.worker: B.number})

    def ask(self, command, sender=A):
        self.book.lend(self.records)
        decision = Decision(self.book, 0)
        decision.run = self.run
        decision.align(self.run)
        answer = decision.answer(command, sender)
        for row, at in zip(decision.rows, accumulate(map(len, decision.rows), initial=0), strict=False):
            self.records[Stored(at, len(row), crc32(row))] = row
        self.follower.lend(self.records)
        for fact in frames.decode(frames.encode(1, 0, 0, decision.facts), 0, 0).facts:
            self.follower.apply(fact, 0)
        assert self.follower.branch("r") == self.book.branch("r")
        return answer

    def change(self, change):
        self.run = replace(change.run, serial=self.run.serial + 1)

    def arrive(self, attempt, request="q", *, quote=None, retry=None, key=None, at=A):
        fingerprint = Fingerprint(request.encode(), quote and history_digest(quote))
        return self.ask(commands.Arrive(attempt, CallRequest("r", fingerprint, key, retry), 1), at)

    def record(self, attempt, stamp, reply="reply"):
        return self.ask(
            commands.Record("r", attempt, commands.Draft(history_digest(reply), b"", b"row"), stamp)
        )

    def settle(self, attempt, event):
        self.ask(commands.Settle("r", attempt, event, "test"))

    def send(self, attempt, stamp, outcome, request="q"):
        self.arrive(attempt, request)
        assert self.record(attempt, stamp) == Done()
        self.settle(attempt, outcome)

    def rows(self, scope=None):
        return self.ask(commands.ListCalls(scope, None, False), B).items

    def fates(self):
        return {row.id: row.fate for row in self.rows()}

    def checkpoint(self, epoch=1):
        cut = self.ask(commands.Seal(epoch), B)
        rows = self.rows(commands.Scope(self.run.timeline, epoch))
        assert (cut.tally.rows, cut.tally.held) == (len(rows), sum(row.held for row in rows))
        return {row.id: "held" if row.held else "delivered" for row in rows}


class Run(Shard):
    """Each call's reply is its own id, so that a request quotes a call by naming it."""

    def __init__(self, travel):
        super().__init__()
        self.epoch, self.travel = 1, travel

    def arrive(
        self, id, request=None, after=None, *, retry=None, epoch=None, key=None, in_pause=False, **shows
    ):
        steps = step("tools", b"none") + (step("assistant", after.encode().ljust(4)) if after else b"")
        fingerprint = Fingerprint((request or id).encode(), after and history_digest(after), steps)
        seen = {"in_pause": in_pause, "unwritten": shows.pop("unwritten", ())}
        asked = CallRequest("r", fingerprint, key, retry, **shows)
        return self.ask(commands.Arrive(id, asked, epoch or self.epoch, **seen))

    def call(self, id, request=None, after=None, *, outcome=TAKEN, held=False, cause="test", **more):
        answer = self.arrive(id, request, after, **more)
        assert self.record(id, Stamp(self.epoch, held), reply=id) == commands.Done()
        self.ask(commands.Settle("r", id, outcome, cause))
        return answer

    def declare(self, epoch=None, **word):
        return self.ask(commands.Declare("r", epoch or self.epoch, **word))

    def seal(self, **options):
        self.cut = self.ask(commands.Seal(self.epoch, **options))
        self.epoch += 1
        return Scope(self.run.timeline, self.epoch - 1)

    def restore(self, scope):
        number = self.run.timeline + 1
        if self.travel == "archive":
            saved, timeline = self.ask(commands.ReadBlock(scope, 0)).items, -next(LOADS)
            cut = self.ask(commands.FindSeal(scope))
            Shard.__init__(self)
            rows = {call.id: b"row" for each in saved for call in each.calls}
            for _ in range(2):
                self.ask(commands.Import(timeline, saved, rows))
            loaded = self.ask(commands.Freeze(scope := Scope(timeline, scope.epoch)))
            assert (loaded.tally, loaded.unconfirmed, loaded.without) == (
                cut.tally,
                cut.unconfirmed,
                cut.without,
            )
        self.epoch += 1
        origin = barrier.Origin(number, self.epoch, "c", scope)
        self.change(barrier.Change(replace(self.run, timeline=number, origins=(origin,))))

    def round_trip(self):
        self.restore(self.seal())

    def steps(self, scope=None, **options):
        return self.ask(commands.ListOutlines(scope, chosen=["r"], **options)).items[0].steps

    def trained(self, scope=None):
        return {step.id for step in self.steps(scope) if not step.left_out}

    def left_out(self, scope=None):
        return {step.id: step.left_out for step in self.steps(scope) if step.left_out}

    def listed(self, scope, **options):
        return self.ask(commands.ListRollouts(scope, **options)).items

    def unconfirmed(self, scope):
        found = [id for each in self.listed(scope, unconfirmed=True) for id in each.unconfirmed]
        assert self.ask(commands.FindSeal(scope)).unconfirmed == len(found)
        return found

    def endings(self):
        return [ended for _, ended in self.ask(commands.ListEndings(0, lazy=False)).items]


def read(run, call, timeline=None, epoch=None):
    run.declare(epoch, receipts=(Receipt(timeline or run.run.timeline, call),))


def proofs(run, scope=None):
    return {step.id: step.left_out or step.proof for step in run.steps(scope)}


def roll(run, in_the_hold, *, ok=True, after_the_cut=lambda: None):
    """Returns the checkpoint, and leaves a rollout whose hold failed to be cut in a second one."""

    def note(fact):
        for book in run.book, run.follower:
            Entry(book, 0).add(fact)

    def release(held, ok):
        run.ask(commands.Release(run.epoch, [commands.Released("r", held.outcomes[0].token, ok)]))

    run.ask(commands.ListDoubts())
    note(facts.RollOpened(run.epoch))
    run.ask(commands.Hold(run.epoch, ["r"]))
    in_the_hold()
    release(run.ask(commands.Hold(run.epoch, ["r"])), ok)
    if not ok:
        release(run.ask(commands.Hold(run.epoch, ["r"])), True)
    after_the_cut()
    scope = run.seal()
    note(facts.RollEnded())
    return scope

"""One shard that follows a run's record, for stories of rewinds. A second copy folds each entry."""

from itertools import count
from zlib import crc32

from msgspec.structs import replace

from rollbook.core import commands, facts
from rollbook.core.call import TAKEN, Incarnation, Stamp, Stored
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.run import Checkpoint, Pause, Rolling, Run
from rollbook.core.commands import Scope
from rollbook.core.lineage import Fingerprint, HistoryDigest
from rollbook.core.prefix import ForkedFrom
from rollbook.core.request import CallRequest
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.lookup import Wanted
from rollbook.core.shard.storage import census, frames, upkeep
from rollbook.core.tally import Tally

WORKER = Incarnation("h0/w0", 1)
_serials = count(1)


def history_digest(call):
    return HistoryDigest(call.encode(), b"", b"")


def code(answer):
    return (answer.status, answer.code) if isinstance(answer, commands.Refused) else answer


class Shard:
    call_id = "call-{}"

    def __init__(self):
        self.book, self.follower, self.records, self.position = Book(), Book(), {}, 1
        self.run = Run("c", ("h0",), 1, roster={WORKER.worker: WORKER.number})
        self.facts, self.seals, self.requests = [], {}, {}

    def decide(self, work):
        lent = {}
        while True:
            self.book.lend(lent)
            decision = Decision(self.book, self.position)
            decision.run = self.run
            try:
                result = work(decision)
                break
            except Wanted as wanted:
                assert not decision.facts
                lent |= {record: self.records[record] for record in wanted.records}
        self.book.lend({})
        frame = frames.encode(1, self.position, 0, decision.facts)
        for fact in frames.decode(memoryview(frame), 0, self.position).facts:
            self.follower.apply(fact, self.position)
        self.facts += decision.facts
        for row in decision.rows:
            self.records[Stored(self.position, len(row), crc32(row))] = row
            self.position += len(row)
        self.position += len(frame)
        return result

    def ask(self, command):
        return self.decide(lambda decision: decision.answer(command, WORKER))

    def change(self, **fields):
        self.run = replace(self.run, serial=self.run.serial + 1, **fields)
        self.decide(lambda decision: decision.align(self.run))

    # Agents

    def arrive(self, rollout, after=None, *, like=None, epoch=None, **fields):
        """The attempt and its answer. It goes on from the call `after`, or repeats the call `like`."""
        attempt = self.call_id.format(next(_serials))
        asked = (
            self.requests[like].fingerprint
            if like
            else Fingerprint(attempt.encode(), after and history_digest(after))
        )
        self.requests[attempt] = CallRequest(rollout, asked, **fields)
        return attempt, self.arrive_again(attempt, epoch)

    def arrive_again(self, attempt, epoch=None):
        return self.ask(commands.Arrive(attempt, self.requests[attempt], epoch or self.run.epoch))

    def record(self, attempt, stamp=None, *, lookalike_of=None):
        draft = commands.Draft(history_digest(lookalike_of or attempt), b"", attempt.encode())
        return self.ask(commands.Record(self.requests[attempt].rollout, attempt, draft, stamp))

    def settle(self, attempt, event=TAKEN):
        self.ask(commands.Settle(self.requests[attempt].rollout, attempt, event, event.value))

    def call(self, rollout, after=None, *, held=False, event=TAKEN, epoch=None, **fields):
        """With no `event`, the reply is left on its way."""
        attempt, answer = self.arrive(rollout, after, epoch=epoch, **fields)
        assert isinstance(answer, commands.Replay if fields.get("like") else commands.Generate), answer
        assert self.record(attempt, Stamp(epoch or self.run.epoch, held)) == commands.Done()
        if event:
            self.settle(attempt, event)
        return fields.get("like") or attempt

    def line(self, rollout, length, after=None):
        return [after := self.call(rollout, after) for _ in range(length)]

    # The trainer

    def declare(self, rollout, life, *, epoch=None, **word):
        return self.ask(commands.Declare(rollout, epoch or self.run.epoch, life=life, **word))

    def delete(self, rollout, life):
        self.declare(rollout, life, ending="finished")
        assert self.ask(commands.Delete(rollout, self.run.epoch, self.run.epoch)).state == "deleted"

    def rewind(self, base, rollout, life, request_id=None, **fields):
        """Its state and its present life."""
        answer = self.ask(
            commands.Rewind(base, request_id or f"id-{next(_serials)}", {rollout: life}, **fields)
        )
        if isinstance(answer, commands.Refused):
            return code(answer)
        (outcome,) = answer.outcomes
        return outcome.state, outcome.life

    def fork(self, rollout, at, child):
        command = commands.Fork(child, ForkedFrom(rollout, at))
        if isinstance(history := self.ask(commands.FindHistory(rollout, at)), commands.History):
            line = self.ask(commands.ReadCalls(None, [(rollout, step.id) for step in history.line])).items
            row = self.flatten([self.records[each.stored] for each in line])
            command = replace(command, prefix=history.prefix, settings=history.settings, row=row)
        return getattr(answer := self.ask(command), "state", code(answer))

    def flatten(self, line):
        return line[-1]

    def pause(self):
        self.change(pause=Pause(self._attempt("prepared"), 28, "refuse"))

    def roll(self):
        self.change(rolling=Rolling(self._attempt("rolling"), 600))

    def _attempt(self, state):
        return Checkpoint("step", state, self.run.epoch, self.run.timeline)

    def hold(self, rollout):
        return self.ask(commands.Hold(self.run.epoch, [rollout])).outcomes[0]

    def release(self, held):
        release = commands.Release(self.run.epoch, [commands.Released(held.rollout, held.token)])
        return self.ask(release).outcomes[0].state

    def uncut(self):
        return sorted(each.rollout for each in self.ask(commands.ListUncut(self.run.epoch)).items)

    def abort(self):
        self.change(epoch=self.run.epoch + 1, pause=None, rolling=None)

    def checkpoint(self, without=()):
        scope = Scope(self.run.timeline, self.run.epoch)
        self.ask(commands.Exclude(scope.epoch, list(without)))
        self.seals[scope] = self.ask(commands.Seal(scope.epoch))
        assert isinstance(self.seals[scope], commands.ShardSeal), self.seals[scope]
        self.abort()
        return scope

    def forget(self, scope):
        del self.seals[scope]
        self.decide(lambda decision: decision.add(facts.Released(scope.timeline, scope.epoch)))

    def restore(self, scope):
        timeline, epoch = self.run.timeline + 1, max(self.run.epoch, scope.epoch) + 1
        origins = (barrier.Origin(timeline, epoch, "step", scope),)
        self.change(timeline=timeline, epoch=epoch, origins=origins, pause=None, rolling=None)

    def save(self, scope):
        groups = self.ask(commands.ReadTombstones(scope)).items.values()
        return self.ask(commands.ReadBlock(scope, 0)).items + [each for group in groups for each in group]

    def load(self, saved, epoch):
        scope = Scope(-next(_serials), epoch)
        self.ask(
            commands.Import(scope.timeline, saved, {c.id: c.id.encode() for r in saved for c in r.calls})
        )
        self.seals[scope] = self.ask(commands.Freeze(scope))
        return scope

    # Upkeep

    def offload(self):
        """Takes every rollout out of memory, and drops those that nothing needs."""
        ids = [
            *self.book.rollouts,
            *(locator.rollout for locator in self.book.disk_index.locators(None, 1000)),
        ]
        self.decide(lambda decision: upkeep.offload(decision, ids, self.run.epoch))

    def compact(self, rollout):
        """Moves its rows, and wipes the old ones."""
        rows = self.decide(lambda _: upkeep.rows_of(self.book, [rollout]))
        moves = self.decide(
            lambda entry: {row.entry: entry.attach(self.records.pop(row)).entry for row in rows}
        )
        self.decide(lambda decision: upkeep.offload(decision, [rollout], self.run.epoch, moves))

    def take_over(self):
        self.book, self.follower = self.follower, self.book

    def restart(self):
        """The leader starts again from a snapshot."""
        snapshot = self.decide(lambda entry: upkeep.begin_snapshot(entry, []) or entry.rows[0])
        book, first = Book(self.book.disk_index, snapshot), len(self.facts)
        self.decide(lambda entry: entry.carry(list(self.book.uncarried)))
        for fact in self.facts[first:]:
            book.apply(fact, self.position)
        self.book = book

    # Readers

    def rows(self, scope, rollout=None):
        found, cursor = [], (0, 0)
        while cursor:
            page = self.ask(commands.ListCalls(scope, rollout, True, cursor))
            found, cursor = found + page.items, page.cursor
        assert all(self.records[row.stored] == row.id.encode() for row in found if row.stored)
        return found

    def fates(self, rollout):
        return {row.id: row.fate for row in self.rows(None, rollout)}

    def listed(self, scope):
        return {each.rollout: each for each in self.ask(commands.ListRollouts(scope)).items}

    def kinds(self, scope, rollout):
        """Also checks the checkpoint's rows against its digest and counts, as readers and `verify` do."""
        rows, shard_seal = self.rows(scope), self.seals[scope]
        assert sum((Tally.of(row.id, row.parent, held=row.held) for row in rows), Tally()) == shard_seal.tally
        assert self.ask(commands.FindSeal(scope)) == shard_seal
        assert sum(len(each.unconfirmed) for each in self.listed(scope).values()) == shard_seal.unconfirmed
        assert self.decide(lambda _: self._recounts(census.Sealed("step", scope, shard_seal.tally)))
        return {row.id: "held" if row.held else "delivered" for row in rows if row.rollout == rollout}

    def _recounts(self, sealed):
        recount = census.Recount(self.book, [sealed])
        for _, id in self.book.by_number(0, 10**9).rollouts:
            recount.add(self.book.find(id))
        return recount.matches(sealed)

"""A drill's record of one rollout, written step by step. Each step takes ten seconds."""

import msgspec

from rollbook.drill import record as records
from rollbook.drill.checks import History, check
from rollbook.drill.record import Account, Attempt, Link, Listing, Pause, Row
from rollbook.drill.settings import Settings

ROLLOUT = "only"


class Story:
    """The ledger is honest unless a step is told otherwise."""

    def __init__(self):
        start = records.Start(records.FORMAT, "story", 0, 1, msgspec.to_builtins(Settings()))
        self.record, self.rows, self.timeline, self._now = records.Record(start), {}, 1, 0

    def _step(self):
        self._now += 10
        return self._now

    def ask(self, request, parent=None, **fields):
        """A request that gets no reply."""
        now, fields = self._step(), {"from_this_life": self.timeline == 1} | fields
        attempt = Attempt(ROLLOUT, self.timeline, "w", request, parent, 1, now, ended=now + 1, **fields)
        self.record.attempts.append(attempt)
        return attempt

    def call(self, call, parent=None, *, request=None, read=True, fate="delivered", **fields):
        """A request whose reply reaches the agent's kernel. Its client is stopped, unless it reads that."""
        fields = {"status": 200, "call": call, "reply": call, "taken": read} | fields
        attempt = self.ask(request or call, parent, **{"left": None if read else "halt"} | fields)
        attempt.arrived = attempt.ended
        link = Link("verified", parent) if parent else Link("root")
        self.rows[call] = Row(call, ROLLOUT, fate, link, reply=attempt.reply)
        return attempt

    def tell(self, verb, call=None, status=200, one_agent=False):
        now = self._step()
        word = records.Word(ROLLOUT, self.timeline, verb, call, now, now + 1, status, one_agent)
        self.record.words.append(word)

    def fault(self):
        self.record.faults.append(records.Fault("killed", self._now + 1, self._now + 1, killed=["w"]))

    def checkpoint(self, name="c", *, unconfirmed=(), listed=None, **fields):
        now = self._step()
        rows = [
            msgspec.structs.replace(r, kind="delivered") for r in self.rows.values() if r.fate == "delivered"
        ]
        counts = {"delivered": len(rows), "unconfirmed": len(unconfirmed)}
        times = {"began": now, "prepared": now + 1, "released": now + 2, "ended": now + 3}
        pause = Pause(
            name, self.timeline, "any", 28, **times | {"state": "committed", "counts": counts} | fields
        )
        self.record.pauses.append(pause)
        if pause.state == "committed":
            listed = {ROLLOUT: rows[-1].id if rows else None} if listed is None else listed
            self.record.listings.append(Listing("checkpoint", self.timeline, now + 4, rows, name))
            self.record.registers.append(records.Register(name, listed, dict.fromkeys(unconfirmed, ROLLOUT)))
        return pause

    def restore(self, *remembered, ended=None):
        """Of the last checkpoint. The agent comes back with those replies, unless its rollout has ended."""
        self.audit()
        now, name = self._step(), self.record.pauses[-1].name
        self.timeline += 1
        self.rows = dict(History(self.record).checkpoints[name])
        self.record.restores.append(records.Restore(name, self.timeline, now, now + 1))
        self.record.endings.append(records.Endings(self.timeline, {ROLLOUT: ended} if ended else {}))
        if not ended:
            self.record.resumed.append(records.Resumed(ROLLOUT, self.timeline, list(remembered)))

    def audit(self):
        rows = [msgspec.structs.replace(row) for row in self.rows.values()]
        self.record.listings.append(Listing("audit", self.timeline, self._step(), rows))

    def samples(self, trained, *, state="live", checkpoint=None, **left_out):
        """`trained` has a word for each span, such as `a:quoted`."""
        self.audit()
        spans = [tuple(word.split(":")) for word in trained.split()]
        accounts = {ROLLOUT: Account(state, spans, left_out)} if spans or not checkpoint else {}
        self.record.samples.append(records.Samples(self.timeline, self._step(), {}, 0, accounts, checkpoint))

    def violations(self):
        """Under any promise."""
        self.audit()
        return {kind for verdict in check(History(self.record)) for kind in verdict.violations}

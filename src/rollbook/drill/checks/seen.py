"""Promise 6. Samples train on what each agent's process read, and not on what only its kernel took.

The drill knows which replies its agents read. The cluster has only evidence: quotes, acks, retry counts and
endings. So a reply that nobody read may be trained on until there is evidence against it, and no longer.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import cached_property

from rollbook.drill.checks.history import History
from rollbook.drill.checks.moment import Moment
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Account, Attempt, Row, Samples

_EARLY_S = 0.01
"""By how much the stub's timers may fire early."""


def check(history: History) -> Verdict:
    verdict = Verdict("Seen", needs="replies read and trained on")
    pauses = {pause.name: pause for pause in history.committed}
    for reading in history.record.samples:
        if reading.checkpoint:
            verdict.count("checkpoints whose samples were read")
            moment = Moment.of_close(history, pauses[reading.checkpoint])
            _check_reading(reading, history.checkpoints.get(reading.checkpoint, {}), moment, verdict)
        else:
            moment = Moment(history, reading.timeline, reading.at, reading.at)
            _check_reading(reading, history.audit(reading.timeline, reading.at) or {}, moment, verdict)
    return verdict


def _check_reading(reading: Samples, ledger: dict[str, Row], moment: Moment, verdict: Verdict) -> None:
    rows: dict[str, list[Row]] = defaultdict(list)
    for row in ledger.values():
        rows[row.rollout].append(row)
    where = reading.checkpoint or f"timeline {reading.timeline}"
    for rollout in sorted({*reading.accounts, *(rows if reading.checkpoint else ())}):
        if any(row.fate in ("open", "in_doubt") for row in rows[rollout]):
            verdict.count("rollouts with a call still undecided, not judged")
        else:
            _Rollout(rollout, rows[rollout], reading.accounts.get(rollout), moment, verdict, where).check()


class _Rollout:
    def __init__(
        self, name: str, rows: list[Row], told: Account | None, moment: Moment, verdict: Verdict, where: str
    ) -> None:
        """`told` is None for a rollout of a checkpoint that has no sample, and so gives no reasons."""
        self._name, self._told, self._moment, self._verdict, self._where = name, told, moment, verdict, where
        self._history, self._rows = moment.history, rows
        self._delivered = [row.id for row in rows if row.fate == "delivered"]
        receipts = filter(None, map(self._history.first_receipt.get, self._delivered))
        self._made = {
            made.call: made
            for made in receipts
            if made.call
            and made.timeline in moment.timelines
            and made.call not in self._history.base(made.timeline)
        }
        """The request that made each. Behind a proxy, a call may reach a socket only later, or never."""
        self._trained = Counter(call for call, _ in told.trained) if told else Counter[str]()
        self._reasons = told.left_out if told else {}
        self._attempts = moment.attempts(name)
        self._acked = moment.acked(name, surely=False)
        self._proven = moment.acked(name, surely=True) | {row.parent.id for row in rows if row.parent.id}
        self._maybe_proven = moment.claimed(name) | self._proven
        self._read = moment.read(name) | self._acked

    def check(self) -> None:
        for call in self._trained.keys() - self._delivered:
            self._violate("undelivered call trained on", call)
        if self._told:
            self._check_state(self._told.state)
            for call, proof in self._told.trained:
                self._check_proof(call, proof)
        for call in self._delivered:
            if self._trained[call] > 1:
                self._violate("trained on twice", call)
            elif self._trained[call]:
                self._check_trained(call)
            else:
                self._check_left_out(call)

    def _violate(self, kind: str, call: str, why: str = "") -> None:
        story = self._history.describe(self._made[call]) if call in self._made else f"rollout {self._name}"
        self._verdict.violate(kind, f"{self._where}, {call}{why and ' '}{why}: {story}")

    def _check_state(self, state: str) -> None:
        if self._moment.ended(self._name, surely=state == "live") == (state == "live"):
            self._verdict.violate("wrong ending", f"{self._where} has rollout {self._name} as {state}")

    def _check_proof(self, call: str, proof: str | None) -> None:
        quoted = any(attempt.parent == call for attempt in self._attempts)
        possible = {"quoted": quoted, "acked": call in self._acked, "socket": call not in self._proven}
        if possible.get(proof or ""):
            self._verdict.count(f"spans with proof {proof}")
        else:
            self._violate("wrong proof", call, f"has proof {proof}")

    def _check_trained(self, call: str) -> None:
        # Nobody can tell which of two equal replies an agent has, and they train alike.
        read = call in self._read or any(
            other in self._read and self._made[other].reply == self._made[call].reply
            for other in self._equals(call)
        )
        if call in self._reasons:
            self._violate("wrong reason", call, f"is trained on, and named as {self._reasons[call]}")
        elif reason := self._surely_out(call):
            kind = "trained on against the evidence" if read else "unread reply trained on"
            self._violate(kind, call, f"should be {reason}")
        elif read:
            self._verdict.count("replies read and trained on")
        elif self._moment.ended(self._name, surely=True) and not self._looks_as_good_as_a_read_one(call):
            self._violate("unread reply trained on", call, "in a rollout that has ended")
        else:
            self._verdict.count("unread replies that nothing yet speaks against")

    def _check_left_out(self, call: str) -> None:
        tests: dict[str, Callable[[str], bool]] = {
            "superseded": self._may_be_superseded,
            "unproven": self._may_be_unproven,
            "left_behind": self._may_be_left_behind,
        }
        acked = self._moment.acked(self._name, surely=True)
        vouched = any(call in self._history.ancestry(each) for each in acked) and call in self._proven
        possible = [] if vouched else [reason for reason, test in tests.items() if test(call)]
        reason = self._reasons.get(call)
        if not possible:
            kind = "used reply not trained on" if call in self._proven else "left out for no reason"
            self._violate(kind, call, f"is named as {reason}")
        elif self._told and reason not in possible:
            self._violate("wrong reason", call, f"is named as {reason}, not {' or '.join(possible)}")
        else:
            self._verdict.count(f"left out as {reason or possible[0]}")
            self._verdict.count("unread replies left out", call not in self._read)

    def _surely_out(self, call: str) -> str | None:
        if call in self._maybe_proven or call not in self._made:
            return None
        # Of two equal calls, either the other is proven, or one outranks the other.
        if any(self._trained[other] for other in self._equals(call)):
            return "superseded"
        if self._surely_left_behind(call) or self._surely_anothers(self._made[call]):
            return "left_behind"
        proven = self._maybe_proven.intersection(self._delivered)
        if self._moment.ended(self._name, surely=True) and all(self._after(call, each) for each in proven):
            return "unproven"
        return None

    def _looks_as_good_as_a_read_one(self, call: str) -> bool:
        """The agent read an equal request's reply, never showed that, and did not count higher for it."""
        return any(
            other in self._read and other not in self._proven and self._count(other) <= self._count(call)
            for other in self._equals(call)
        )

    def _may_be_superseded(self, call: str) -> bool:
        known = self._made.keys()
        rivals = [*self._equals(call), *(self._delivered - known)] if call in known else self._delivered
        if call not in self._proven and self._has_a_held_equal(call):
            return True
        return call not in self._proven and any(
            other != call
            and self._reasons.get(other) not in ("superseded", "left_behind")
            and (other in self._maybe_proven or not self._outranks(call, other))
            for other in rivals
        )

    def _has_a_held_equal(self, call: str) -> bool:
        """A restore made that one owed, and changes no verdict until this one is replayed."""
        history, moment = self._history, self._moment
        if not (made := history.first_receipt.get(call)):
            return False
        tries = [each for each in history.of_rollout[self._name] if each.request == made.request]
        if all(each.retry < made.retry for each in tries if each.call != call):
            return False
        replays = (each.timeline for each in moment.surely_taken(self._name) if each.call == call)
        since = max(replays, default=0)
        bases = [history.base(timeline) for timeline in moment.timelines if timeline > since]
        return any(
            call in base and each.call != call and each.call in base and base[each.call].kind == "held"
            for base in bases
            for each in tries
        )

    def _may_be_unproven(self, call: str) -> bool:
        return (
            call not in self._proven
            and self._moment.ended(self._name, surely=False)
            and not any(self._after(each, call) for each in self._proven)
        )

    def _may_be_left_behind(self, call: str) -> bool:
        if not (made := self._made.get(call)):
            return len(self._moment.timelines) > 1
        if made.role == "stale":
            # Only the trainer's word shows which line was the restored agent's, which keeps what it quoted.
            shared = any(each.parent == call and each.role != "stale" for each in self._attempts)
            return bool(self._acked) and not shared and self._moment.ended(self._name, surely=False)
        line = {self._made[each].request for each in self._history.ancestry(call) if each in self._made}
        elsewhere = [
            attempt.timeline
            for attempt in self._attempts
            if attempt.timeline > made.timeline
            and attempt.call != call
            and (attempt.request in line or (attempt.parent == made.parent and call not in self._proven))
        ]
        return bool(elsewhere) and not any(
            later.timeline >= max(elsewhere) and call in self._history.ancestry(later.parent)
            for later in self._linked
        )

    def _surely_left_behind(self, call: str) -> bool:
        """For a call that is unproven."""
        made = self._made[call]
        if self._may_be_gone_past(made):
            return False
        for new in self._linked:
            sibling = new.parent == made.parent and call in self._history.base(new.timeline)
            if sibling and not self._may_have_been_open(new):
                repeats = (
                    a for a in self._attempts if a.timeline >= new.timeline and a.request == made.request
                )
                if all(attempt.call not in (None, call) for attempt in repeats):
                    return True
        return False

    def _may_be_gone_past(self, made: Attempt) -> bool:
        """Its agent may have asked something else at that point once the reply was sent, with no restore."""
        history = self._history
        generated = min(each.sent + each.latency_s for each in history.tries[made.timeline, made.request])
        ready = max(made.sent, generated - _EARLY_S)

        def came_first(each: Attempt) -> bool:
            alone = len(history.tries[each.timeline, each.request]) == 1  # So it adopted no generation.
            return each.ended <= made.sent or (alone and history.surely_arrived(each, ready))

        return any(
            (each.timeline, each.parent) == (made.timeline, made.parent) and not came_first(each)
            for each in self._attempts
            if each.request != made.request
        )

    def _surely_anothers(self, made: Attempt) -> bool:
        """A lost cluster's agent made it, and the restored one went on from the checkpoint to the end."""
        history, base = self._history, self._history.base(made.timeline)
        words = self._moment.words(self._name, surely=True)
        ends = (
            word for word in words if word.verb in ("cancel", "finish") and word.timeline == made.timeline
        )
        if made.role != "stale" or not (last := next((word.call for word in ends), None)):
            return False
        parents = {row.id: row.parent.id for row in self._rows}
        line = list(history.ancestry(last))
        fork = next((call for call in history.ancestry(made.parent) if call in base), None)
        made_here = [
            a for a in self._attempts if a.call and a.sent < made.ended and a.timeline == made.timeline
        ]
        alone = fork in self._made and not self._equals(fork) and made_here == [made]
        return alone and line[-1] in base and all(parents.get(call) for call in line if call not in base)

    def _may_have_been_open(self, new: Attempt) -> bool:
        """Its request was first made before the restore, so to repeat it is not to go another way."""
        for timeline in self._moment.timelines:
            origin = self._history.origins.get(timeline) if timeline <= new.timeline else None
            tries = self._history.tries.get((origin.timeline, new.request), []) if origin else []
            tries = [each for each in tries if origin and each.sent < origin.ended]
            waiting = tries if new.role == "parallel" else tries[-1:]
            if any(each.call not in self._history.base(timeline) for each in waiting):
                return True
        return False

    @cached_property
    def _linked(self) -> list[Attempt]:
        """The requests that made the delivered calls whose parent the cluster has verified."""
        return [self._made[row.id] for row in self._rows if row.parent.id and row.id in self._made]

    @cached_property
    def _by_request(self) -> dict[str, list[str]]:
        calls = defaultdict(list)
        for call, made in self._made.items():
            calls[made.request].append(call)
        return calls

    def _equals(self, call: str) -> list[str]:
        equal = self._by_request[self._made[call].request] if call in self._made else []
        return [other for other in equal if other != call]

    def _count(self, call: str) -> int:
        return max((attempt.retry for attempt in self._attempts if attempt.call == call), default=0)

    def _outranks(self, call: str, other: str) -> bool:
        """It can be known only if each try of their request got a call of its own."""
        if not {call, other} <= self._made.keys():
            return False
        request = self._made[call].request
        answers = [a.call for a in self._history.of_rollout[self._name] if a.request == request]
        if None in answers or len(set(answers)) < len(answers):
            return False
        ours, theirs = self._made[call].retry, self._made[other].retry
        return ours > theirs or (ours == theirs and self._after(call, other))

    def _after(self, call: str, other: str) -> bool:
        """Whether the cluster must take it to have been delivered after the other."""
        if not {call, other} <= self._made.keys() or call == other:
            return False
        made = self._made[call]
        last = max(a.arrived for a in self._history.of_rollout[self._name] if a.call == other)
        if other in self._history.ancestry(call):
            return last < made.sent
        slack_s = self._history.slack_s(last, last)
        # A reply that was cut off is delivered only when it is proven, which may be at any later time.
        return slack_s is not None and last + slack_s < made.arrived and not self._made[other].reset

"""Promise 6. Nothing that the rewarded agent lacked is trained on, and every reply with a proof is.

The drill knows which replies each agent read, and what its requests and its trainer then said of them.
"""

from collections import Counter, defaultdict

from rollbook.drill.checks import models
from rollbook.drill.checks.history import History
from rollbook.drill.checks.moment import Moment
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Account, Attempt, Row, Samples


def check(history: History) -> Verdict:
    verdict = Verdict("Seen", needs="replies read and trained on")
    models.check_requests(history, verdict)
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
        models.check_rows(moment.history, rollout, rows[rollout], verdict)
        verdict.meet("rollouts")
        if any(row.fate in ("open", "in_doubt") for row in rows[rollout]):
            near = moment.history.met_a_fault(rollout)
            verdict.pass_over("rollouts", "rollouts with a call still undecided", near_a_fault=near)
        else:
            _Rollout(rollout, rows[rollout], reading.accounts.get(rollout), moment, verdict, where).check()


class _Rollout:
    def __init__(
        self, name: str, rows: list[Row], told: Account | None, moment: Moment, verdict: Verdict, where: str
    ) -> None:
        """`told` is None for a rollout of a checkpoint that has no sample, and so gives no reasons."""
        self._name, self._told, self._moment, self._verdict, self._where = name, told, moment, verdict, where
        self._history = history = moment.history
        self._rows = {row.id: row for row in rows if row.fate == "delivered"}
        self._made = {
            call: history.first_receipt[call] for call in self._rows if call in history.first_receipt
        }
        """A request that got each. Behind a proxy, a call may never reach a socket."""
        self._trained = Counter(call for call, _ in told.trained) if told else Counter[str]()
        self._reasons = told.left_out if told else {}
        self._attempts = moment.attempts(name)
        self._acked = moment.acked(name, surely=False)
        self._sent_back = {each.parent for each in self._attempts if each.parent and each.role != "stale"}
        self._had = moment.read(name) | self._acked

    def check(self) -> None:
        for call in self._trained.keys() - self._rows.keys():
            self._violate("undelivered call trained on", call)
        if self._told:
            self._check_state(self._told.state)
            for call, proof in self._told.trained:
                self._check_trained(call, proof)
        proven = self._proven()
        for call in self._rows.keys() - self._trained.keys():
            if not self._rows[call].train:
                self._check_untrained(call)
            elif call in proven:
                self._violate("proven reply not trained on", call, f"is named as {self._reasons.get(call)}")
            else:
                self._check_left_out(call)

    def _violate(self, kind: str, call: str, why: str = "") -> None:
        story = self._history.describe(self._made[call]) if call in self._made else f"rollout {self._name}"
        self._verdict.violate(kind, f"{self._where}, {call}{why and ' '}{why}: {story}")

    def _check_state(self, state: str) -> None:
        if self._moment.ended(self._name, surely=state == "live") == (state == "live"):
            self._verdict.violate("wrong ending", f"{self._where} has rollout {self._name} as {state}")

    def _check_trained(self, call: str, proof: str | None) -> None:
        alike = self._history.lookalikes(call)  # They have the same tokens, and train alike.
        shown = self._acked if proof == "acked" else self._sent_back if proof != "socket" else set()
        if call in self._rows and not self._rows[call].train:
            self._violate("untrained call trained on", call)
        elif self._trained[call] > 1:
            self._violate("trained on twice", call)
        elif call in self._reasons:
            self._violate("wrong reason", call, f"is trained on, and named as {self._reasons[call]}")
        elif alike.isdisjoint(self._had):
            self._violate("lacked reply trained on", call)
        elif alike.isdisjoint(shown):
            self._violate("wrong proof", call, f"has proof {proof}")
        else:
            self._verdict.count(f"spans with proof {proof}")
            self._verdict.count(
                "replies read and trained on" if call in self._had else "lookalikes trained on"
            )

    def _check_untrained(self, call: str) -> None:
        if self._told and self._reasons.get(call) != "not_trained":
            self._violate("wrong reason", call, f"is named as {self._reasons.get(call)}, not not_trained")
        self._verdict.count("left out as not_trained")

    def _check_left_out(self, call: str) -> None:
        reason = self._reasons.get(call)
        if self._told and reason not in (possible := self._possible_reasons(call)):
            self._violate("wrong reason", call, f"is named as {reason}, not {' or '.join(possible)}")
        else:
            self._verdict.count(f"left out as {reason or 'unproven'}")
            self._verdict.count(
                "read replies that lack proof" if call in self._had else "unread replies left out"
            )

    def _possible_reasons(self, call: str) -> list[str]:
        """Requests that go on from two lookalikes are equal only if the lookalikes have no marks."""
        made = self._made.get(call)
        used = [self._made.get(other) for other in self._trained]
        equal = [each for each in used if not (made and each) or each.request == made.request]
        if made and any(each and each.parent == made.parent for each in equal):
            return ["superseded"]
        return ["unproven", "superseded"] if equal else ["unproven"]

    def _proven(self) -> set[str]:
        """The rows that a chain of proofs surely leads to."""
        proven = self._moment.acked(self._name, surely=True) & self._rows.keys()
        asked = [*proven, *self._counted()]
        while asked:
            if (parent := self._parent_of(asked.pop())) and parent in self._rows and parent not in proven:
                proven.add(parent)
                asked.append(parent)
        return proven

    def _parent_of(self, call: str) -> str | None:
        """Other promises judge the links.

        One to any of several lookalikes proves the parent that they share.
        """
        link, made = self._rows[call].parent, self._made.get(call)
        if link.reason != "ambiguous" or not (made and made.parent):
            return link.id
        lookalikes = self._history.lookalikes(made.parent) | (self._rows.keys() - self._made.keys())
        shared = {self._rows[lookalike].parent.id for lookalike in lookalikes if lookalike in self._rows}
        return shared.pop() if len(shared) == 1 else None

    def _counted(self) -> list[str]:
        """The rows whose requests the cluster must know to be the rewarded agent's, proven or not."""
        endings = [w for w in self._moment.words(self._name, surely=False) if w.verb in ("cancel", "finish")]
        ended = self._moment.ended(self._name, surely=True)
        if ended and endings and all(word.one_agent and word.status == 200 for word in endings):
            return list(self._rows)
        last = max((each.timeline for each in self._attempts), default=0)

        def is_from_this_life(made: Attempt | None) -> bool:
            new = made and made.timeline == last and made.call not in self._history.base(last)
            return bool(made and new and made.from_this_life and not self._history.in_ended_life(made))

        if all(
            is_from_this_life(self._made.get(word.call)) and word.timeline == last
            for word in endings
            if word.call
        ):
            return [call for call, made in self._made.items() if is_from_this_life(made)]
        return []

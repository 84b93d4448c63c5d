"""What the ledger must have known of a rollout's calls at some moment, and what it may have.

It is worked out from what agents and trainers sent. Requests race with one another and with the moment, so
each answer is a pair of bounds.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from rollbook.core.worker.samples import LeftOut
from rollbook.sim.history import NEVER, Exchange, Word
from rollbook.sim.oracle.evidence import Bounds, Evidence, Moment

_PROMPT_S = 0.2
"""A send that is acknowledged within this long, and had room, counts as delivered when it began."""


class Testimony:
    def __init__(
        self, evidence: Evidence, moment: Moment, rollout: str, parents: dict[str, str | None]
    ) -> None:
        """`parents` has the link of each delivered call, which other checks have found to be right."""
        self._evidence, self._moment, self._rollout, self._parents = evidence, moment, rollout, parents
        self._calls = evidence.history.calls
        key = moment.timeline, rollout
        until = moment.prepared_at if moment.opening else moment.ended_at
        self.exchanges = [each for each in evidence.by_rollout[key] if each.arrived_at < until]
        self.words = [word for word in evidence.words[key] if word.asked_at < until]
        self.base: Testimony | None = None
        self._restored: set[str] = set()
        self._left_out: dict[str, LeftOut] = {}
        """In the checkpoint that was restored."""
        if start := evidence.history.starts.get(moment.timeline):
            before = start.base.samples.get(rollout)
            self.base = Testimony(
                evidence, evidence.moment(start.base, rollout), rollout, before.parents if before else {}
            )
            self._restored = {*self.base._parents, *start.base.unconfirmed}
            self._left_out = {each.call: each for each in before.left_out} if before else {}
        self.sends: dict[str, list[Exchange]] = defaultdict(list)
        """Every request that had each call, in this timeline or one that it came from."""
        for exchange in (each for past in self.pasts() for each in past.exchanges if each.call):
            self.sends[exchange.call].append(exchange)
        self._proof_surely_by, self._proof_by = moment.hold or (moment.began_at, until)
        self._timely = [each for each in self.exchanges if each.arrived_at < self._proof_by]
        self._sure = [each for each in self._timely if evidence.surely_arrived(each, moment)]
        """The requests that may have come in time to be evidence, and those that surely did."""
        if moment.hold:
            self._sure = [each for each in self._sure if each.admitted_at < self._proof_surely_by]
        self._equal_replies = Counter(self._calls[call].mark.chain for call in self.sends)
        self._may_quote = {each.prompt.quote.chain for each in self._timely if each.prompt.quote}
        self._must_quote = {each.prompt.parent for each in self._sure if self._is_plain_quote(each)}
        self._unanswered = {each.prompt[1:3] for each in evidence.maybe_unanswered(*key)}
        self._linked = set(parents.values())
        self._may_ack = self.with_ancestors(word.ack for past in self.pasts() for word in past.words)
        self._must_ack = self.with_ancestors(word.ack for past in self.pasts() for word in past.answered())
        self._may_read, self._must_read = self._read()
        self._may_use, self._must_use = self._used()

    def pasts(self) -> Iterator["Testimony"]:
        past: Testimony | None = self
        while past:
            yield past
            past = past.base

    def answered(self) -> list[Word]:
        return [word for word in self.words if word.answered_at < self._proof_surely_by]

    def ancestry(self, call: str | None) -> Iterator[str]:
        """The call, and then each that it descends from."""
        while call:
            yield call
            call = self._parents.get(call)

    def with_ancestors(self, calls: Iterable[str | None]) -> set[str]:
        return {each for call in set(calls) for each in self.ancestry(call)}

    def request(self, call: str) -> bytes:
        return self._calls[call].exchange.prompt.digest

    def _is_plain_quote(self, exchange: Exchange) -> bool:
        quote = exchange.prompt.quote
        plain = quote and not exchange.replay and self._equal_replies[quote.chain] == 1
        return bool(plain) and not self._has_a_discarded_twin(exchange.prompt.parent)

    def _has_a_discarded_twin(self, call: str | None) -> bool:
        """Its quote was ambiguous before the restore, and an old agent may send it."""
        if not (made := self._calls.get(call or "")):
            return False
        return any(
            each.call != call
            and each.ready_at < NEVER
            and self._calls[each.call].mark.chain == made.mark.chain
            for timeline in range(made.exchange.timeline, self._moment.timeline)
            for each in self._evidence.by_rollout[timeline, self._rollout]
            if each.call
        )

    def quoted(self, call: str) -> Bounds:
        chain = self._calls[call].mark.chain
        must = call in self._linked or any(call in past._must_quote for past in self.pasts())
        return Bounds(must, any(chain in past._may_quote for past in self.pasts()))

    def acked(self, call: str) -> Bounds:
        return Bounds(
            any(word.ack == call for past in self.pasts() for word in past.answered()),
            any(w.ack == call and w.asked_at < past._proof_by for past in self.pasts() for w in past.words),
        )

    def proven(self, call: str) -> Bounds:
        quoted, acked = self.quoted(call), self.acked(call)
        return Bounds(quoted.must or acked.must, quoted.may or acked.may)

    def read(self, call: str) -> Bounds:
        """By its agent's receipt, which proves that reply and says nothing of those before it."""
        return Bounds(call in self._must_read, call in self._may_read)

    def _read(self) -> tuple[set[str | None], set[str | None]]:
        """A restore forgets receipts, unless the rollout had ended. None counts after an ending."""
        evidence, moment, rollout = self._evidence, self._moment, self._rollout
        may = {
            word.ack
            for word in evidence.receipts[moment.timeline, rollout]
            if (at := word.asked_at) < self._proof_by
            and not evidence.ended(Moment(moment.timeline, at, at, at), rollout).must
        }
        must = evidence.surely_read(moment._replace(began_at=self._proof_surely_by), rollout)
        if self.base:
            ended = evidence.ended(self.base._moment, rollout)
            may |= self.base._may_read if ended.may else set()
            must |= self.base._must_read if ended.must else set()
        return may, must

    def had(self, call: str) -> Bounds:
        """It is proven in any of the three ways."""
        proven, read = self.proven(call), self.read(call)
        return Bounds(proven.must or read.must, proven.may or read.may)

    def vouched_for(self, call: str) -> Bounds:
        """It is acked, or an acked call descends from it."""
        return Bounds(call in self._must_ack, call in self._may_ack)

    def still_superseded(self, call: str) -> Bounds:
        """A restore alone changes no verdict, even if the rival is now owed or has lost its receipt."""
        if not self.base or not (was := self._left_out.get(call)):
            return Bounds(False, False)
        untouched = all(each.prompt.digest != self.request(call) for each in self.exchanges)
        had, before = self.had(call), self.base.still_superseded(call)
        must = was.reason == "superseded" and untouched and not had.may and not self._may_lose(was.detail)
        return Bounds(must, (was.reason == "superseded" or before.may) and not had.must)

    def may_still_stand(self, call: str) -> bool:
        """Its receipt, which a restore has since forgotten, may have kept it beside an equal call."""
        if call in self._left_out or call in self._surely_replayed():
            return False
        return any(
            past.read(call).may
            and any(each != call and self.request(each) == self.request(call) for each in past._parents)
            for past in (self.base.pasts() if self.base else ())
        )

    def surely_stands(self, call: str) -> bool:
        """A receipt kept it beside an equal call in the restored checkpoint, and no replay has come since."""
        if not (base := self.base) or call not in base._parents or call in self._left_out:
            return False
        repeats = (each for each in self.exchanges if each.prompt.digest == self.request(call))
        if any(each.call in (call, "") for each in repeats):
            return False
        kept = (each for each in base._parents if each != call and each not in self._left_out)
        had_receipt = base.read(call).must and not base.quoted(call).may
        return base.surely_stands(call) or (
            had_receipt and any(self.request(each) == self.request(call) for each in kept)
        )

    def _surely_replayed(self) -> set[str]:
        """A checkpoint waits for a send that is under way. A reading of the live run does not."""
        began_at, live = self._moment.began_at, self._moment.live
        return {
            each.call
            for each in self._sure
            if each.replay and self._delivered_by(each) < began_at and (not live or each.taken_at < began_at)
        }

    def _may_lose(self, call: str | None) -> bool:
        return call in self._parents and self.left_behind(call or "").may

    def _went_on_after(self, call: str) -> Bounds:
        """It began a thread, and the checkpoint proves a reply that was delivered later."""
        if not (base := self.base) or call not in base._parents or self._calls[call].exchange.prompt.quote:
            return Bounds(False, False)
        others = [each for each in base._parents if each != call]
        return Bounds(
            any(base.proven(each).must and base.surely_before(call, each) for each in others),
            any(base.proven(each).may and not base.surely_before(each, call) for each in others),
        )

    def _may_be_gone_past(self, call: str) -> bool:
        """Before the restore, its agent may have asked something else at the same point once it was sent."""
        own, sent_at = self._calls[call].exchange, min(each.ready_at for each in self.sends[call])
        return any(
            _chain(each) == _chain(own) and each.prompt.digest != own.prompt.digest
            for past in (self.base.pasts() if self.base else ())
            for each in past.exchanges
            if not each.replay and min(each.admitted_at, each.generated_at) >= sent_at
        )

    def _may_be_over(self, call: str) -> set[bytes]:
        """The requests of its ancestry whose threads may have been over before a repeat in the checkpoint, or
        before a reply that the restored agent has. To repeat one of those is to begin another thread."""
        assert self.base
        base, found = self.base, set[bytes]()
        had = base.with_ancestors(c for c in self.sends if self._calls[c].mark.chain in self._may_quote)
        for first in self.ancestry(call):
            repeats = (each for each in self._restored if self.request(each) == self.request(first))
            later = {*had, *repeats} & self._restored - {first}
            if base.proven(first).may and any(not base.surely_before(each, call) for each in later):
                found.add(self.request(first))
        return found

    def counts(self, call: str) -> tuple[int, int]:
        """The least and the most that its retry count can be."""
        counts = [each.retry or 0 for each in self.sends[call] if each.ready_at < NEVER]
        return min(counts), max(counts)

    def surely_before(self, first: str, second: str) -> bool:
        """Whether the one was delivered before the other."""
        sends = [each for each in self.sends[first] if each.ready_at < NEVER]
        if len(sends) == 1 and first != second and first in self.ancestry(second):
            return True
        return max(map(self._delivered_by, sends)) < min(each.ready_at for each in self.sends[second])

    def _delivered_by(self, send: Exchange) -> float:
        prompt = send.seen == "taken" and send.settled_at < send.written_at + _PROMPT_S
        prompt &= not send.lacked_room
        return send.written_at if prompt and not self._evidence.unsure(send, NEVER) else NEVER

    def closed(self) -> Bounds:
        """The rollout was cancelled, or ended with `last_call`."""
        evidence, moment, rollout = self._evidence, self._moment, self._rollout
        endings = [word for word in self.words if word.kind in ("cancel", "finish")]
        closing = [word for word in endings if word.kind == "cancel" or word.ack]
        may = bool(closing) or evidence.may_be_cancelled(rollout, moment.ended_at)
        must = closing == endings and any(word.answered_at < moment.began_at for word in closing)
        if not self.base:
            return Bounds(must, may)
        before, ended = self.base.closed(), evidence.ended(self.base._moment, rollout)
        without = rollout in evidence.history.starts[moment.timeline].base.without
        freed = not self.base._parents
        must = ((must or (without and not freed)) and not ended.may) or (before.must and not freed)
        return Bounds(must, may or before.may or (without and not (ended.must and not freed)))

    def _used(self) -> tuple[set[str], set[str]]:
        """The calls at or under which this timeline may have quoted or replayed one, and surely has."""
        replays = {each.call for each in self.exchanges if each.replay}
        unserved = {each.prompt.digest for each in self.exchanges if not each.call}
        may = [
            call
            for call in self.sends
            if self._calls[call].mark.chain in self._may_quote
            or call in replays
            or self.request(call) in unserved
        ]
        may += self._side_calls_before_a_quoted_reply()
        taken = self._surely_replayed()
        # A proven reply that only a socket took again is left behind by yet another repeat of its request.
        doubted = {call for call in taken if self._is_repeated_after_a_replay(call) and self.proven(call).may}
        taken = (taken - doubted) | {self._parents.get(call) or "" for call in doubted}
        quoted = {self._parents[call] for call in self._parents if call not in self._restored}
        return self._with_lost_ancestors(may), self.with_ancestors(self._must_quote | taken | quoted)

    def _side_calls_before_a_quoted_reply(self) -> list[str]:
        """A restored agent that has a reply from its snapshot ran after the earlier ones were delivered."""
        if not (base := self.base):
            return []
        had = [call for call in base._parents if self._calls[call].mark.chain in self._may_quote]
        return [
            call
            for call in base._parents
            if not (self._calls[call].exchange.prompt.quote or base.proven(call).must)
            and not base.left_behind(call).must
            and any(
                self.request(each) != self.request(call) and not base.surely_before(each, call)
                for each in had
            )
        ]

    def _is_repeated_after_a_replay(self, call: str) -> bool:
        equal = [each for each in self.exchanges if each.prompt.digest == self.request(call)]
        sent_at = min(each.written_at for each in equal if each.call == call)
        return any(not each.replay and each.admitted_at > sent_at for each in equal)

    def _with_lost_ancestors(self, calls: list[str]) -> set[str]:
        """An owed call is not among the delivered, and yet has a parent that is."""
        quoted = {quote.chain for call in calls if (quote := self._calls[call].exchange.prompt.quote)}
        return self.with_ancestors(
            [*calls, *(c for c in self._parents if self._calls[c].mark.chain in quoted)]
        )

    def left_behind(self, call: str) -> Bounds:
        if not self.base or call not in self.base._parents:  # Only proof delivers an unconfirmed call.
            return Bounds(False, False)
        before, vouched, proven = self.base.left_behind(call), self.vouched_for(call), self.proven(call)
        requests, own = set(map(self.request, self.ancestry(call))), self._calls[call].exchange.prompt
        went_on, telling = self._went_on_after(call), requests - self._may_be_over(call)
        went_on = Bounds(went_on.must, went_on.may or self._may_be_gone_past(call))
        must = before.must or any(
            (each.prompt.digest in telling and (each.prompt.digest, each.prompt.key) not in self._unanswered)
            or (
                not (proven.may or went_on.may)
                and self._has_parent_of(each, call)
                and all(each.prompt.digest != digest for digest, _ in self._unanswered)
            )
            for each in self._sure
            if not each.replay
        )
        may = before.may or any(
            each.prompt.digest in requests
            or (not proven.must and not went_on.must and _chain(each) == (own.quote and own.quote.chain))
            for each in self._timely
            if not each.replay
        )
        # A replay of another reply to the request is a repeat too, as is one that only a key gets.
        line = set(self.ancestry(call))
        may |= any(
            each.replay
            and each.prompt.digest in requests
            and (each.call not in line or bool(each.prompt.key))
            for each in self._timely
        )
        must |= any(self._replays_a_twin(each, line) for each in self._sure)
        return Bounds(
            must and call not in self._may_use and not vouched.may,
            may and call not in self._must_use and not vouched.must,
        )

    def _replays_a_twin(self, exchange: Exchange, line: set[str]) -> bool:
        """It got a delivered reply of the checkpoint's, and not the proven one in `line` to that request."""
        assert self.base
        base = self.base
        if not exchange.replay or exchange.call in line or exchange.call not in base._parents:
            return False
        if exchange.prompt[1:3] in self._unanswered:
            return False
        rows = self._evidence.inherited(self._moment.timeline) or {}
        twins = (each for each in line if self.request(each) == exchange.prompt.digest)
        return not rows[exchange.call].held and any(base.proven(each).must for each in twins)

    def _has_parent_of(self, exchange: Exchange, call: str) -> bool:
        if not exchange.prompt.quote:
            return not self._calls[call].exchange.prompt.quote
        parent = self._parents.get(call, self._calls[call].exchange.prompt.parent)  # It may be owed.
        return self._is_plain_quote(exchange) and (exchange.prompt.parent or "") == parent


def _chain(exchange: Exchange) -> bytes | None:
    return exchange.prompt.quote.chain if exchange.prompt.quote else None

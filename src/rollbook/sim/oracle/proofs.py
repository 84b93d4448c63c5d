"""Which replies a rollout's rewarded agent had at some moment, and which of them it had proven.

It is worked out from what agents and trainers did and sent. Requests race with one another and with the
moment, so there are proofs that the ledger must have had, and more that it may have had.
"""

from collections.abc import Iterator
from dataclasses import replace

from rollbook.core.lineage import HistoryDigest
from rollbook.sim.history import NEVER, Exchange, Word
from rollbook.sim.oracle.evidence import Bounds, Evidence, Moment


class Life:
    """One life of a rollout, up to the moment or to the checkpoint from which the next one began."""

    def __init__(self, evidence: Evidence, moment: Moment, rollout: str) -> None:
        self.moment, key = moment, (moment.timeline, rollout)
        until = moment.prepared_at if moment.opening else moment.ended_at
        surely_by, by = moment.hold or (moment.began_at, until)
        self.timely = [each for each in evidence.by_rollout[key] if each.arrived_at < by]
        self.sure = [each for each in self.timely if evidence.surely_arrived(each, moment) and not each.stale]
        """The requests that may have come in time, and those of its own agent that surely did."""
        if moment.hold:
            self.sure = [each for each in self.sure if each.admitted_at < surely_by]
        words = evidence.words[key]
        self.may_ack = {call for word in words if word.asked_at < by for call in (*word.acks, word.latest)}
        self.must_ack = {call for word in words if word.answered_at < surely_by for call in word.acks}
        endings = [word for word in words if word.ends and word.asked_at < until]
        first = min((word.answered_at for word in endings), default=NEVER)
        self.endings = [word for word in endings if word.asked_at <= first]
        """Those that may be the one that ended it."""
        self.birth = evidence.history.births.get((moment.timeline, 1, rollout))
        own = (each for each in evidence.by_rollout[key] if not each.stale)
        self.used = {each.call for each in own if each.used_at <= moment.ended_at}


class Proofs:
    def __init__(
        self, evidence: Evidence, moment: Moment, rollout: str, parents: dict[str, str | None]
    ) -> None:
        """`parents` has the link of each delivered call, which other checks have found to be right."""
        self._evidence, self._rollout, self._parents = evidence, rollout, parents
        self._calls = evidence.history.calls
        self.lives = [Life(evidence, moment, rollout)]
        """The present one, and then each that it came from."""
        while start := evidence.history.starts.get(self.lives[-1].moment.timeline):
            self.lives.append(Life(evidence, evidence.moment(start.base, rollout), rollout))

    def had(self) -> set[str]:
        """The replies that the agent used, be it before its snapshot or since. This asks nothing of any rule.

        One that is no true copy takes over with its first row, or once the trainer names its last call.
        """
        had, copied = set[str](), False
        for life in self.lives:
            if not copied:
                had |= life.used | set(life.birth.used if life.birth else ())
            named = (ending := self.ending()) and ending.timeline == life.moment.timeline and ending.ack
            heard = any(each.call in self._parents and not each.replay for each in life.sure)
            if life.birth and (named or heard):
                break
            copied = bool(life.birth and life.birth.true_copy)
        return had

    def offered(self, call: str) -> set[str]:
        """The kinds of proof that anybody may have given of it."""
        calls, history_digest = self._calls, self._calls[call].history_digest
        prompts = [each.prompt for life in self.lives for each in life.timely]
        found = {
            "acked": any(call in life.may_ack for life in self.lives),
            "quoted": any(
                p.named == call or (p.quote and p.quote.chain == history_digest.chain) for p in prompts
            ),
            "marked": any(call in p.marks for p in prompts),
            "echoed": history_digest.telling
            and any(calls[c].history_digest.whole == history_digest.whole for p in prompts for c in p.echoes),
        }
        return {kind for kind, offered in found.items() if offered}

    def proven(self) -> set[str]:
        """The calls to which a chain of proofs surely leads from the rewarded agent."""
        ending, proven = self.ending(), set[str]()
        due = [call for life in self.lives for call in life.must_ack]
        due += [ending.latest] if ending and ending.latest else []
        if not any(word.ack or word.latest for life in self.lives for word in life.endings):
            due += (call for each in self._last_agents_requests() for call in self._proven_by(each))
        while due:
            if (call := due.pop()) not in proven:
                proven.add(call)
                counted = self._own_request(call), *self._same_agents_requests(call)
                due += {call for each in counted for call in self._proven_by(each)}
        return proven

    def _own_request(self, call: str) -> Exchange:
        """An equal request that names a lookalike as its parent may have been replayed the call."""
        made = self._calls[call].exchange
        others = (each for life in self.lives for each in life.timely if each.call in ("", call))
        named = {each.prompt.named for each in others if each.prompt.digest == made.prompt.digest}
        return made if len(named) < 2 else replace(made, prompt=made.prompt._replace(named=None))

    def ending(self) -> Word | None:
        """The word that surely ended it."""
        endings = [(word, life) for life in self.lives for word in life.endings]
        if len(endings) != 1 or self._may_be_cancelled_by_a_checkpoint():
            return None
        word, life = endings[0]
        return word if word.answered_at < life.moment.began_at else None

    def closed(self) -> Bounds:
        """It was cancelled, or ended with a `last_call`."""
        words = (word for life in self.lives for word in life.endings)
        closing = [word for word in words if word.kind == "cancel" or word.ack or word.latest]
        return Bounds(self.ending() in closing, bool(closing) or self._may_be_cancelled_by_a_checkpoint())

    def _may_be_cancelled_by_a_checkpoint(self) -> bool:
        starts = (self._evidence.history.starts[life.moment.timeline] for life in self.lives[:-1])
        lacks_snapshot = any(self._rollout in start.base.without for start in starts)
        return lacks_snapshot or self._evidence.may_be_cancelled(self._rollout, NEVER)

    def _one_agents_requests(self) -> list[Exchange]:
        """All, if the trainer has said that one agent made them and no life saw both old keys and new."""
        if not (ending := self.ending()) or not ending.one_agent:
            return []
        mixed = any(len({each.from_this_life for each in life.timely}) > 1 for life in self.lives)
        return [] if mixed else [each for life in self.lives for each in life.sure]

    def _last_agents_requests(self) -> list[Exchange]:
        last = next((life.sure for life in self.lives if life.timely), [])
        return self._one_agents_requests() or [each for each in last if each.from_this_life]

    def _same_agents_requests(self, call: str) -> list[Exchange]:
        """A key shows who made a call. Until it was delivered, that agent was the rewarded one's past."""
        made, ending = self._calls[call].exchange, self.ending()
        if (every := self._one_agents_requests()) or not made.from_this_life:
            return every
        own = [
            e for life in self.lives for e in life.sure if e.from_this_life and e.timeline == made.timeline
        ]
        if ending and ending.timeline == made.timeline:
            return own
        later = (each for life in self.lives for each in life.timely if each.timeline > made.timeline)
        if any(each.prompt.digest == made.prompt.digest for each in later):
            return []  # An agent that was replayed it need not have had it from its snapshot.
        return [each for each in own if each.admitted_at < made.ready_at < NEVER]

    def _proven_by(self, exchange: Exchange) -> Iterator[str]:
        prompt = exchange.prompt
        shown = [*prompt.marks, prompt.named, *(c for c in prompt.echoes if self._is_echoed(c, exchange))]
        if (
            prompt.quote
            and sum(history_digest.chain == prompt.quote.chain for history_digest in self._replies(exchange))
            == 1
        ):
            shown.append(prompt.parent)
        known = (
            c for c in shown if c and self._evidence.surely_has(c, exchange.timeline, exchange.written_at)
        )
        return filter(None, (*known, self._parents.get(exchange.call)))

    def _replies(self, by: Exchange) -> list[HistoryDigest]:
        """Those that its sender may have, for all that its key and URL say."""
        made = self._evidence.made[self._rollout]
        return [
            self._calls[c].history_digest
            for c in made
            if not by.from_this_life or self._evidence.may_have(c, by.timeline)
        ]

    def _is_echoed(self, call: str, by: Exchange) -> bool:
        history_digest = self._calls[call].history_digest
        return (
            history_digest.telling
            and sum(each.whole == history_digest.whole for each in self._replies(by)) == 1
        )

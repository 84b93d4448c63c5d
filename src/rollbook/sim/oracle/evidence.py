"""A history, arranged for the questions that the checks ask of it."""

from collections import defaultdict

from rollbook.core.commands import Row
from rollbook.sim.history import NEVER, Exchange, History, Word


class Violation(Exception):
    def __init__(self, check: str, message: str) -> None:
        super().__init__(message)
        self.check = check


class Evidence:
    def __init__(self, history: History, clock_skew: float) -> None:
        self.history = history
        self.clock_skew = clock_skew
        self.by_call: dict[tuple[int, str], list[Exchange]] = defaultdict(list)
        self.by_rollout: dict[tuple[int, str], list[Exchange]] = defaultdict(list)
        self.words: dict[tuple[int, str], list[Word]] = defaultdict(list)
        for exchange in history.exchanges:
            self.by_call[exchange.timeline, exchange.call].append(exchange)
            self.by_rollout[exchange.timeline, exchange.prompt.rollout].append(exchange)
        for word in history.words:
            self.words[word.timeline, word.rollout].append(word)
        self.written = [exchange for exchange in history.exchanges if exchange.written_at < NEVER]

    def inherited(self, timeline: int) -> dict[str, Row] | None:
        """The rows that a timeline started with, or None if they could never be read."""
        start = self.history.starts.get(timeline)
        return start.base.rows if start else {} if timeline == 1 else None

    def belongs(self, call: str, timeline: int) -> bool:
        """False if the call is known to be of another timeline, and not restored into this one."""
        made, inherited = self.history.calls.get(call), self.inherited(timeline)
        return not made or made.exchange.timeline == timeline or inherited is None or call in inherited

    def unsure(self, exchange: Exchange, by: float) -> bool:
        """The ledger may never have learnt how this send ended."""
        lost_at = self.history.left_roster.get(exchange.sender, NEVER) if exchange.sender else 0
        return exchange.ready_at < NEVER and (exchange.seen is None or lost_at < by)

    def may_be_cancelled(self, rollout: str, by: float) -> bool:
        """By a checkpoint with `on_doubt=cancel`."""
        return self.history.cancelling_since < by and rollout in self.history.doubted

    def denied(self, exchange: Exchange, by: float) -> bool:
        """A trainer may have declared, truly or not, that this reply reached no client."""
        words = self.words[exchange.timeline, exchange.prompt.rollout]
        said = self.may_be_cancelled(exchange.prompt.rollout, by) or any(
            word.kind != "ack" and word.asked_at < by for word in words
        )
        return said and self.unsure(exchange, by)

    def asked_again(self, exchange: Exchange, by: float) -> bool:
        """Its outcome was unknown, and then a replay showed that the agent did not have the reply."""
        sends = self.by_call[exchange.timeline, exchange.call]
        return self.unsure(exchange, by) and any(exchange.ready_at < each.ready_at < by for each in sends)

    def delivered(self, exchange: Exchange, by: float) -> bool:
        """The client's end took the reply, and the ledger has no excuse to think otherwise."""
        return exchange.taken_at < by and exchange.seen != "cut" and not self.denied(exchange, by)

"""A rewind must leave a rollout as a restore would. So each life is judged as a timeline of its own.

Only the shard's log says which life a request landed in, if it raced with a rewind. `place` reads that order,
and `rewinds.py` checks it against the clock.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from math import inf

from rollbook.core import facts
from rollbook.core.commands import Resumable
from rollbook.core.request import Receipt
from rollbook.core.shard.storage import frames
from rollbook.sim.history import (
    NEVER,
    Exchange,
    Harvested,
    History,
    Hold,
    Listing,
    Pause,
    Rewind,
    Start,
    Word,
)

_STRAY = 2**62
"""Stands for a second cluster's own timeline 1, which is not the first cluster's and leads nowhere."""


def place(history: History, logs: dict[int, bytearray]) -> None:
    """Note the epoch of each of this cluster's rewinds, and the life of each of its requests."""
    for each in history.exchanges if history.founded_at else ():
        if each.sent_at >= history.founded_at and each.timeline == 1:
            each.timeline = _STRAY
    asked = {(e.request_id, e.rollout): e for e in history.rewinds if e.asked_at >= history.founded_at}
    landed: dict[str, int] = {}
    for log in logs.values() if asked else ():
        lives: dict[str, int] = {}
        for fact in (fact for frame in frames.split(bytes(log), 0) for fact in frame.facts):
            if isinstance(fact, facts.Restored):
                lives.clear()
            elif isinstance(fact, facts.Rewound):
                lives[fact.rollout] = fact.life
                asked[fact.request_id, fact.rollout].logged[fact.life] = fact.epoch
            elif isinstance(fact, facts.Arrived | facts.Claimed | facts.Overtaken):
                id = fact.call if isinstance(fact, facts.Arrived) else fact.attempt
                landed.setdefault(id[: id.find("-") + 1], lives.get(fact.rollout, 1))
    for each in (each for each in history.exchanges if asked and each.sent_at >= history.founded_at):
        possible = lives_between(history, each.timeline, each.prompt.rollout, each.sent_at, each.served_until)
        unlogged = each.told_life if each.call else possible[-1] if each.final else possible[0]
        each.life = landed.get(each.id_prefix, unlogged)


def acted(history: History, timeline: int, rollout: str) -> list[Rewind]:
    return [e for e in history.rewinds if (e.timeline, e.rollout) == (timeline, rollout) and e.acted]


def lives_between(history: History, timeline: int, rollout: str, start: float, end: float) -> range:
    """Those that the rollout may have had at some time from `start` to `end`."""
    rewinds = acted(history, timeline, rollout)
    return range(
        1 + sum(e.answered_at <= start for e in rewinds), 2 + sum(e.asked_at <= end for e in rewinds)
    )


def views(history: History) -> Iterator[History]:
    """One of all the rollouts that nobody tried to rewind, and one of each other."""
    rewound = dict.fromkeys(each.rollout for each in history.rewinds)
    yield _View(history, "", lambda rollout: rollout not in rewound).history()
    for rollout in rewound:
        yield _View(history, rollout, {rollout}.__contains__).history()


class _View:
    """The rollouts that it `has` all had the lives of `rollout`. Those are numbered as timelines, from 1."""

    def __init__(self, whole: History, rollout: str, has: Callable[[str], bool]) -> None:
        self._whole, self._rollout, self._has = whole, rollout, has
        timelines = sorted({1, *whole.bases, *whole.starts, *(each.timeline for each in whole.exchanges)})
        self._rewinds = {timeline: acted(whole, timeline, rollout) for timeline in timelines}
        lives = ((t, life + 1) for t, rewinds in self._rewinds.items() for life in range(len(rewinds) + 1))
        self._numbers = {life: number for number, life in enumerate(lives, 1)}
        self._pauses: dict[int, Pause] = {}

    def history(self) -> History:
        whole, has, numbers = self._whole, self._has, self._numbers
        copies = {id(each): self._exchange(each) for each in whole.exchanges if has(each.prompt.rollout)}
        for each in copies.values():
            each.adopted_from = each.adopted_from and copies[id(each.adopted_from)]
        starts = {numbers[t, 1]: Start(self._pause(base), at) for t, (base, at) in whole.starts.items()}
        for rewind in (each for rewinds in self._rewinds.values() for each in rewinds):
            starts[numbers[rewind.timeline, rewind.life + 1]] = self._start(rewind)
        return replace(
            whole,
            exchanges=list(copies.values()),
            calls={
                call: made._replace(exchange=copies[id(made.exchange)])
                for call, made in whole.calls.items()
                if id(made.exchange) in copies
            },
            words=self._words(whole.words),
            receipts=self._words(whole.receipts),
            deletions=[
                replace(w, timeline=self._last(w.timeline)) for w in whole.deletions if has(w.rollout)
            ],
            rewinds=[replace(e, timeline=self._last(e.timeline)) for e in whole.rewinds if has(e.rollout)],
            endings={self._last(t): list(filter(has, followed)) for t, followed in whole.endings.items()},
            pauses={epoch: self._pause(pause) for epoch, pause in whole.pauses.items()},
            starts=starts,
            births={
                (numbers[t, life], 1, rollout): birth
                for (t, life, rollout), birth in whole.births.items()
                if has(rollout)
            },
            listings=[self._listing(each, at) for each in whole.listings if (at := self._read_in(each))],
            harvests=[
                each._replace(timeline=at, rollouts={r: y for r, y in each.rollouts.items() if has(r)})
                for each in whole.harvests
                if (at := self._read_in(each))
            ],
            final=whole.final and self._listing(whole.final, self._last(whole.final.timeline)),
        )

    def _last(self, timeline: int) -> int:
        return self._numbers.get((timeline, len(self._rewinds.get(timeline, ())) + 1), 0)

    def _exchange(self, each: Exchange) -> Exchange:
        read = (r for r in each.receipts if r.read)
        receipts = (Receipt(self._numbers.get((r.timeline, r.life), 0), r.call) for r in read)
        return replace(
            each,
            timeline=self._numbers[each.timeline, each.life],
            receipts=tuple(receipts),
            stale=each.home not in (None, (each.timeline, each.life)),
            from_this_life=each.names == (each.timeline, each.life)
            or (each.life == 1 and (each.pinned or each.timeline == 1)),
        )

    def _words(self, words: list[Word]) -> list[Word]:
        """No ending can have acted in a life that a rewind then left."""
        return [
            replace(word, timeline=number)
            for word in words
            if self._has(word.rollout) and (number := self._numbers.get((word.timeline, word.life)))
            if not word.ends or number == self._last(word.timeline)
        ]

    def _read_in(self, reading: Listing | Harvested) -> int | None:
        """None if it raced with a rewind."""
        times = reading.asked_at, reading.answered_at
        lives = lives_between(self._whole, reading.timeline, self._rollout, *times)
        return self._numbers[reading.timeline, lives[0]] if len(lives) == 1 else None

    def _listing(self, listing: Listing, number: int) -> Listing:
        return Listing(number, [row for row in listing.rows if self._has(row.rollout)])

    def _start(self, rewind: Rewind) -> Start:
        """One that the checkpoint does not list is live all the same."""
        base = self._pause(rewind.base)
        if base.rollouts == {}:
            base = replace(base, rollouts={self._rollout: Resumable(self._rollout, None, [])})
        return Start(base, rewind.answered_at)

    def _pause(self, pause: Pause) -> Pause:
        if known := self._pauses.get(id(pause)):
            return known
        has, life = self._has, life_in(pause, self._rewinds[pause.timeline])
        holds = {id(hold): self._hold(hold) for r, own in pause.holds.items() if has(r) for hold in own}
        self._pauses[id(pause)] = replace(
            pause,
            timeline=self._numbers[pause.timeline, life],
            rows=pause.rows and {call: row for call, row in pause.rows.items() if has(row.rollout)},
            rollouts=pause.rollouts and {r: each for r, each in pause.rollouts.items() if has(r)},
            unconfirmed={call: r for call, r in pause.unconfirmed.items() if has(r)},
            samples={r: each for r, each in pause.samples.items() if has(r)},
            holds={r: [holds[id(hold)] for hold in own] for r, own in pause.holds.items() if has(r)},
            cuts={r: holds[id(hold)] for r, hold in pause.cuts.items() if has(r)},
        )
        return self._pauses[id(pause)]

    def _hold(self, hold: Hold) -> Hold:
        ends = (each.asked_at for each in self._rewinds[hold.timeline] if each.life == hold.life)
        return replace(hold, timeline=self._numbers[hold.timeline, hold.life], rewound_at=next(ends, NEVER))


def life_in(pause: Pause, rewinds: list[Rewind]) -> int:
    """The one that a checkpoint holds, of a rollout that had these rewinds in its timeline."""
    if not pause.committed:
        return 1 + sum(each.answered_at < pause.began_at for each in rewinds)
    return 1 + sum(each.logged.get(each.life + 1, inf) <= pause.committed.epoch for each in rewinds)

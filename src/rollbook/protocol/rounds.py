"""Where the time of a prepare or a commit went. Nothing is decided by it."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field

from rollbook.protocol.waiting import now

_SLOWEST_SHOWN = 3


def ms(seconds: float) -> int:
    return round(1000 * seconds)


@dataclass
class Round:
    name: str
    began: float = field(default_factory=now)
    seconds: float = 0.0
    _answered_at: dict[str, float] = field(default_factory=dict)
    _notes: dict[str, str | Mapping[str, float]] = field(default_factory=dict)

    def answered(self, who: str, note: str | Mapping[str, float] = "") -> None:
        """`note` may be the times of its steps. Only the few answers that are shown are put in words."""
        self._answered_at[who], self._notes[who] = now(), note

    def describe(self, since: float) -> str:
        start = f"from {ms(self.began - since)}"
        if not (order := sorted(self._answered_at, key=self._answered_at.__getitem__, reverse=True)):
            return start
        slowest = ", ".join(map(self._told, order[:_SLOWEST_SHOWN]))
        return f"{start}; median {self._told(order[len(order) // 2])}; slowest {slowest}"

    def _told(self, who: str) -> str:
        if not isinstance(note := self._notes[who], str):
            note = " ".join(f"{step} {ms(at)}" for step, at in note.items())
        return f"{who} {ms(self._answered_at[who] - self.began)}" + (f" ({note})" if note else "")


@dataclass
class Rounds:
    all: list[Round] = field(default_factory=list)
    over: bool = False
    """Tasks that the request began may outlive it."""


_current: ContextVar[Rounds | None] = ContextVar("rounds", default=None)


@contextmanager
def recording() -> Iterator[list[Round]]:
    token = _current.set(rounds := Rounds())
    try:
        yield rounds.all
    finally:
        rounds.over = True
        _current.reset(token)


@contextmanager
def timed(name: str) -> Iterator[Round]:
    each = Round(name)
    if (rounds := _current.get()) and not rounds.over:
        rounds.all.append(each)
    try:
        yield each
    finally:
        if rounds and not rounds.over:
            each.seconds = now() - each.began

"""Where the time of a prepare or a commit went. Nothing is decided by it."""

from collections.abc import Iterator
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
    _answers: dict[str, tuple[float, str]] = field(default_factory=dict)

    def answered(self, who: str, note: str = "") -> None:
        self._answers[who] = now() - self.began, note

    def describe(self, since: float) -> str:
        told = [
            f"{who} {ms(seconds)}" + (f" ({note})" if note else "")
            for who, (seconds, note) in sorted(self._answers.items(), key=lambda each: -each[1][0])
        ]
        start = f"from {ms(self.began - since)}"
        if not told:
            return start
        return f"{start}; median {told[len(told) // 2]}; slowest {', '.join(told[:_SLOWEST_SHOWN])}"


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

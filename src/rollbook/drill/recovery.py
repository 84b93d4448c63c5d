"""What each strike of the fault matrix cost the calls that it did not hit."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from rollbook.drill.checks import History
from rollbook.drill.record import Attempt, Strike


def _looks_late(history: History, attempt: Attempt) -> bool:
    """It is turned away after an equal request's retry, whose earlier try went to the lost worker.

    It is another sample, or its agent has no key and counts afresh, which only the drill's stop causes.
    """
    tries = history.tries[attempt.timeline, attempt.request]
    higher = [each for each in tries if each.retry > attempt.retry and each.sent < attempt.ended]
    if attempt.error != "503 overtaken" or not higher:
        return False
    restarted = any(each.role == attempt.role and each.ended <= attempt.sent for each in higher)
    return attempt.role in ("parallel", "resample") or (restarted and not attempt.keyed)


@dataclass
class Recovery:
    phase: str
    errors_elsewhere: dict[str, int]
    added_wait_s: float | None
    """The worst, among calls on other workers that met no pause. Only where the gate stayed open."""
    wait_before_s: float | None
    """The same just before the strike, which shows what a busy machine adds by itself."""
    committed_after_s: float | None
    in_doubt_s: list[float]
    """For each call that it left in doubt."""

    @classmethod
    def of(cls, history: History, strike: Strike) -> "Recovery":
        elsewhere = [attempt for attempt in history.record.attempts if attempt.worker not in strike.victims]
        # A call that outlasts this round still counts in it, unless it lasts until the next strike.
        horizon = min((each.at for each in history.record.strikes if each.at > strike.at), default=math.inf)
        spared = [each for each in elsewhere if each.sent < strike.until and strike.at < each.ended < horizon]

        def worst_wait(attempts: Iterable[Attempt]) -> float | None:
            waits = (
                (attempt.arrived if attempt.taken else attempt.ended) - attempt.sent - attempt.latency_s
                for attempt in attempts
                if attempt.left in (None, "stopped") and not history.meets_pause(attempt)
            )
            return max(waits, default=None) if strike.quiet_s else None

        failed = (each for each in spared if not each.left and each.role != "stale")
        errors = Counter(a.error for a in failed if a.error and not _looks_late(history, a))
        doubts = [each for each in history.record.doubts if strike.at < each.seen < strike.until]
        return cls(
            strike.phase,
            dict(errors),
            worst_wait(each for each in spared if each.sent < strike.at + strike.quiet_s),
            worst_wait(each for each in elsewhere if strike.at - strike.quiet_s < each.ended < strike.at),
            strike.committed_after_s,
            [doubt.gone - doubt.seen for doubt in doubts],
        )

    def describe(self) -> str:
        parts = [
            f"{sum(self.errors_elsewhere.values())} errors elsewhere",
            f"{len(self.in_doubt_s)} in doubt",
        ]
        if self.added_wait_s is not None:
            parts.append(
                f"added wait {self.added_wait_s:.2f} s at most ({self.wait_before_s or 0:.2f} s before)"
            )
        if self.committed_after_s is not None:
            parts.append(f"committed again after {self.committed_after_s:.2f} s")
        return f"while {self.phase}: {', '.join(parts)}"

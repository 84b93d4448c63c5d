"""Judging the model servers, from what the workers' calls met and from what one worker asks them.

Replies are not streamed, so a long generation is as silent as a hang. No call's age is therefore evidence.
A server is hung only if it fails to answer a question that takes a sound one no time.
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import Literal

from msgspec import Struct

from rollbook.core.weights import UNTOLD

State = Literal["ok", "paused", "hung", "unreachable", "failing", "unknown"]
AILING: tuple[State, ...] = ("hung", "unreachable", "failing")

SILENT_S = 3.0
"""A server that answers nothing for this long gets no new calls."""
STALLED_S = 4.0
"""Nor does one that has been asked this long ago to show that it generates, and has not."""
SILENT_MOVE_S = 10.0
"""The calls that wait on it are moved later, since a mistake there throws generations away."""
STALLED_MOVE_S = (20.0, 120.0)
"""Between these, it is half again the longest generation of late. A full server may just be queueing."""
STEADY_S = 10.0
"""Calls move only to a server that has been well for this long, since an update ends on each in turn."""
LATELY_S = 600.0


class Sighting(Struct, array_like=True, gc=False):
    """What one worker's calls have met at one server. Times are seconds ago, and infinite for never."""

    url: str
    replied_s: float
    waited_s: float
    """Since a call last waited there in vain. It is 0 while one is waiting."""
    longest_s: float
    """How long the longest generation since the last sighting took."""
    given: bool = False
    """The worker has known this model's servers to name a version."""
    vouched_s: float = math.inf
    """Since it answered this worker's own ping, while the watcher found it silent."""


class Health(Struct, frozen=True, array_like=True, gc=False):
    url: str
    state: State = "unknown"
    detail: str | None = None
    """It follows the server's name in a sentence."""
    for_s: float = 0.0
    move: bool = False
    """The calls that wait on it should start again elsewhere."""
    barred: bool = False
    """It may serve another model or give wrong samples, so it gets no call even if no other is well."""
    ranks: int = 0
    """How many data parallel ranks it has. It is 0 until it has shown that."""
    version: str | None = UNTOLD
    """What it calls its weights."""
    lost_version: bool = False
    unheard: bool = False
    """It does not answer the watcher, so each worker is to try it."""
    vouched: bool = False
    """It has just answered one of those, so the fault is on the watcher's way to it."""


@dataclass(slots=True)
class Case:
    """All that is known of one server. Times are on the watcher's clock."""

    url: str
    heard: float = -math.inf
    vouched: float = -math.inf
    generated: float = -math.inf
    wanted: float = -math.inf
    """When a call last waited on it."""
    owing_since: float = math.inf
    """Since when calls have waited, with no sign that it generates."""
    pinged_since: float = math.inf
    """The first ping since it was last heard."""
    refusal: tuple[State, str] | None = None
    """How the last ping failed, unless by silence."""
    examined_since: float = math.inf
    rank_hung_since: float = math.inf
    """Its other ranks may go on replying."""
    paused: bool = False
    failed: bool = False
    """These two are by its own account."""
    models: tuple[str, ...] = ()
    """What it has listed, if anything."""
    barred: bool = False
    flaw: str | None = None
    """Why it cannot give right samples. Empty if it can, and None until it has been looked at."""
    version: str | None = UNTOLD
    unlabelled: bool = False
    """It could name a version, and has been given none."""
    lost_version: bool = False
    """It had one before that, so it has been started again."""
    given: bool = False
    """As in some `Sighting`."""
    behind_since: float = math.inf
    """Since when it has been unlabelled while another has named a version."""
    ranks: int = 0
    state: State = "unknown"
    state_since: float = -math.inf

    def answered(self, at: float) -> None:
        if at > self.heard:
            self.heard = at
        if at >= self.pinged_since:
            self.pinged_since, self.refusal = math.inf, None

    def showed_progress(self, at: float) -> None:
        self.answered(at)
        self.generated = max(self.generated, at)
        if at >= self.owing_since:
            self.owing_since = math.inf
        if at >= self.examined_since:
            self.examined_since, self.paused = math.inf, False

    def doubted(self, now: float) -> bool:
        silent = now - self.pinged_since > SILENT_S and not self.refusal
        stalled = now - self.examined_since > STALLED_S and not self.paused
        return silent or stalled or self.rank_hung_since <= now

    @property
    def owes_answer_since(self) -> float:
        return min(self.pinged_since, self.examined_since, self.rank_hung_since)

    def is_refuge_from(self, other: "Case", now: float) -> bool:
        """Whether it has gone on generating while `other` has not, as it would not in an update of both."""
        steady = self.state == "ok" and self.state_since <= now - STEADY_S <= self.generated
        return steady and self.generated > other.owes_answer_since + SILENT_S


def shared_models(listings: Iterable[Iterable[str]]) -> set[str]:
    first, *others = listings
    return set(first).intersection(*others)


class Judge:
    def __init__(self, update_patience_s: float) -> None:
        self._update_patience_s = update_patience_s
        self._longest_s, self._longest_at = 0.0, -math.inf
        self.weights_changed = -math.inf
        self._policy: set[str] = set()
        """The names that every server had, when they last agreed."""

    def note(self, case: Case, seen: Sighting, now: float) -> None:
        case.given |= seen.given
        case.vouched = max(case.vouched, now - seen.vouched_s)
        case.showed_progress(now - seen.replied_s)
        case.wanted = max(case.wanted, now - seen.waited_s)
        if case.wanted > case.generated:
            case.owing_since = min(case.owing_since, now)
        if seen.longest_s > self._longest_s or now > self._longest_at + LATELY_S:
            self._longest_s, self._longest_at = seen.longest_s, now

    def verdicts(self, cases: Collection[Case], now: float) -> list[Health]:
        self._bar_other_models(cases)
        found, named = [], any(case.version and not case.refusal for case in cases)
        for case in cases:
            case.behind_since = min(case.behind_since, now) if named and case.unlabelled else math.inf
            asked = case.owes_answer_since < now - SILENT_S
            refuge = asked and any(other.is_refuge_from(case, now) for other in cases)
            state, detail, move = self._verdict(case, now, refuge=refuge)
            if state != case.state:
                first = case.state == "unknown" and state == "ok"
                case.state, case.state_since = state, -math.inf if first else now
            for_s = 0.0 if state in ("ok", "unknown") else round(now - case.state_since, 1)
            barred = case.barred or bool(case.flaw)
            unheard = now - case.pinged_since > SILENT_S
            found.append(
                Health(
                    case.url,
                    state,
                    detail,
                    for_s,
                    move and refuge,
                    barred,
                    case.ranks,
                    case.version,
                    case.lost_version or (case.given and case.unlabelled),
                    unheard,
                    unheard and now - case.vouched < SILENT_S,
                )
            )
        return found

    def _bar_other_models(self, cases: Collection[Case]) -> None:
        """If they have never all agreed, nothing tells which has the policy."""
        listings = [case.models for case in cases if case.models]
        agreed = not listings or bool(shared_models(listings))
        trusted = [case.models for case in cases if agreed or not case.barred]
        if trusted and all(trusted):
            self._policy = shared_models(trusted) or self._policy
        for case in cases:
            if case.models:
                case.barred = not agreed and self._policy.isdisjoint(case.models)

    def _verdict(self, case: Case, now: float, *, refuge: bool) -> tuple[State, str | None, bool]:
        silent_s, stalled_s = now - case.pinged_since, now - case.examined_since
        if case.barred and not case.refusal:
            serves = f"serves {case.models[0][:200]!r}, and " if case.models else ""
            return "failing", f"{serves}has no model in common with the other servers", False
        if case.flaw and not case.refusal:
            return "failing", case.flaw.removesuffix("."), False
        if case.refusal and now - case.generated > SILENT_S:
            return *case.refusal, False  # One that is shutting down may yet finish its generations.
        if silent_s > SILENT_S:
            return "hung", "does not answer", silent_s > SILENT_MOVE_S
        patient = stalled_s < self._update_patience_s
        if case.paused and patient:
            return "paused", "is paused", False
        if case.rank_hung_since <= now:
            return "hung", "has a rank that generates nothing", True
        if stalled_s <= STALLED_S:
            # A first update reaches each in turn.
            if now - case.behind_since >= (0 if case.lost_version else STEADY_S):
                return "failing", "names no weight version, though other servers do", False
            return "ok" if case.heard > -math.inf else "unknown", None, False
        if patient and self.weights_changed > case.generated and not refuge:
            return "paused", "has generated nothing since the weights were changed", False
        least_s, most_s = STALLED_MOVE_S
        move = stalled_s > (least_s if case.failed else min(max(least_s, 1.5 * self._longest_s), most_s))
        return "hung", "answers but generates nothing", move

"""A rollout's own settings hold from its start, through everything, and its budget is kept."""

from collections import Counter

from rollbook.core.models import Settings, is_trained
from rollbook.core.worker.samples import TOKEN_BYTES
from rollbook.sim.history import NEVER, Exchange, History
from rollbook.sim.models import settings_of, source_of
from rollbook.sim.oracle.evidence import Evidence, Violation


def is_untrained(made: Exchange) -> bool:
    """`check_settings` shows that a rollout has its settings just when its calls do."""
    settings = settings_of(made.prompt.rollout) if made.overrides else None
    return not is_trained(source_of(made.prompt)) or bool(settings and not settings.train)


def check_settings(evidence: Evidence, counts: Counter[str]) -> None:
    history = evidence.history
    for each in history.exchanges:
        rollout = each.prompt.rollout
        settings = settings_of(rollout)
        sure = settings and is_started(evidence, each.timeline, rollout, each.sent_at)
        if sure and each.refusal == "already_started":
            raise Violation("settings", f"{rollout} has lost the settings that {each} repeats.")
        if each.generated or each.adopted_from:
            due = settings.overrides if settings and is_trained(source_of(each.prompt)) else None
            if each.overrides != due and (sure or each.overrides):
                raise Violation("settings", f"{each} was generated with {each.overrides}, and not {due}.")
            if each.overrides and settings:
                _check_admitted(evidence, each, settings)
                counts["settings.applied"] += 1
        if each.refusal == "budget_spent":
            _check_refused(evidence, each, settings)
    _check_listed(evidence)
    _check_rows(history)


def is_started(evidence: Evidence, timeline: int, rollout: str, by: float) -> bool:
    """Surely. A life that a rewind began has its settings from the life before."""
    history = evidence.history
    if any(each.started_at < by for each in evidence.by_rollout[timeline, rollout]):
        return True
    if not (start := history.starts.get(timeline)):
        return False
    if evidence.began_with_a_rewind(timeline, rollout):
        return is_started(evidence, timeline - 1, rollout, by)
    return is_started(evidence, start.base.timeline, rollout, start.base.began_at)


def _is_spent(history: History, settings: Settings, calls: set[str]) -> bool:
    made = [history.calls[call] for call in calls]
    sizes = [len(each.reply) // TOKEN_BYTES for each in made if is_trained(source_of(each.exchange.prompt))]
    return len(sizes) >= (settings.max_calls or NEVER) or sum(sizes) >= (settings.max_tokens or NEVER)


def _check_refused(evidence: Evidence, refused: Exchange, settings: Settings | None) -> None:
    """Only for replies that this life may have."""
    rollout, start = refused.prompt.rollout, evidence.history.starts.get(refused.timeline)
    if not settings or not is_trained(source_of(refused.prompt)):
        raise Violation("budget", f"{refused} was refused, and has no budget.")
    raced = any(
        each.rollout == rollout
        and each.asked_at < refused.served_until
        and refused.sent_at < each.answered_at
        for each in evidence.history.rewinds
    )
    if raced or (refused.timeline > 1 and not (start and start.base.rows is not None)):
        return
    own = evidence.by_rollout[refused.timeline, rollout]
    calls = {each.call for each in own if each.generated_at < refused.served_until}
    if start:
        calls |= {*(start.base.rows or ()), *start.base.unconfirmed} & set(evidence.made[rollout])
    if not _is_spent(evidence.history, settings, calls):
        raise Violation("budget", f"{refused} was refused, with {len(calls)} replies of {settings}.")


def _check_admitted(evidence: Evidence, new: Exchange, settings: Settings) -> None:
    """A request that equals no earlier one is no retry, so the replies that came before it leave room."""
    history, rollout = evidence.history, new.prompt.rollout
    others = (each for each in history.exchanges if each is not new and each.prompt[:2] == new.prompt[:2])
    if any(each.arrived_at < new.admitted_at for each in others):
        return
    own = (each for each in evidence.by_rollout[new.timeline, rollout] if each.settled_at < new.sent_at)
    calls = {each.call for each in own if each.seen == "taken" and not evidence.unsure(each, NEVER)}
    calls |= {
        call
        for call, row in (evidence.inherited(new.timeline) or {}).items()
        if row.rollout == rollout and not row.held
    }
    if _is_spent(history, settings, calls):
        raise Violation("budget", f"{new} reached the model after {len(calls)} replies, despite {settings}.")


def _check_listed(evidence: Evidence) -> None:
    """A started rollout is live, as if it had called."""
    starts = [each for each in evidence.history.exchanges if each.started_at < NEVER]
    for pause in evidence.history.pauses.values():
        for each in starts if pause.rollouts is not None else ():
            rollout = each.prompt.rollout
            if each.timeline != pause.timeline or each.started_at >= pause.began_at:
                continue
            moment = evidence.moment(pause, rollout)
            if (
                rollout not in (*(pause.rollouts or ()), *pause.without)
                and not evidence.ended(moment, rollout).may
            ):
                raise Violation(
                    "rollouts", f"{pause.name} does not resume {rollout}, which had been started."
                )


def _check_rows(history: History) -> None:
    listings = [*(list((each.rows or {}).values()) for each in history.pauses.values())]
    for row in (row for rows in (*listings, history.final.rows if history.final else []) for row in rows):
        if row.fate == "delivered":
            made = history.calls[row.id].exchange
            if (row.source, row.train) != (source_of(made.prompt), not is_untrained(made)):
                raise Violation("settings", f"{made} is listed as of {row.source}, with train={row.train}.")

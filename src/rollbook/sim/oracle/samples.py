"""Samples train once on each reply that an agent used, and on none that the evidence says it lacks."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from rollbook.sim.history import NEVER, Yield
from rollbook.sim.oracle.evidence import Bounds, Evidence, Moment, Violation
from rollbook.sim.oracle.testimony import Testimony

_TOKEN_BYTES = 4


def check_samples(evidence: Evidence, counts: Counter[str]) -> None:
    for name, moment, rollouts in _readings(evidence):
        for rollout, found in rollouts.items():
            trained = _check_tokens(evidence, name, found)
            if not _is_known(evidence, moment.timeline):
                continue
            testimony = Testimony(evidence, moment, rollout, found.parents)
            _check_process(evidence, name, rollout, testimony, trained)
            _check_proofs(name, testimony, found)
            _check_reasons(name, testimony, found)
            counts.update(f"sample.{each.reason}" for each in found.left_out if each.call in found.parents)
            counts["sample.trained"] += len(trained)


def _readings(evidence: Evidence) -> Iterator[tuple[str, Moment, dict[str, Yield]]]:
    history = evidence.history
    for pause in history.pauses.values():
        calls = {call for found in pause.samples.values() for call in found.parents}
        if odd := calls ^ set(pause.rows or ()):
            raise Violation("samples", f"The samples and the rows of {pause.name} differ in {sorted(odd)}.")
        for rollout, found in pause.samples.items():
            yield pause.name, evidence.moment(pause, rollout), {rollout: found}
    for timeline, asked_at, answered_at, rollouts in history.harvests:
        yield f"The run at {answered_at:.4f}", Moment(timeline, asked_at, answered_at, answered_at), rollouts
    if history.final and history.harvests:
        last = history.harvests[-1].rollouts
        calls = {call for found in last.values() for call in found.parents}
        # A deletion that the faults delayed may land between the two readings.
        moment, rows = Moment.last(history.final.timeline), history.final.rows
        kept = (row for row in rows if row.rollout in last or not evidence.deleted(moment, row.rollout).may)
        if odd := {row.id for row in kept if row.fate == "delivered"} - calls:
            raise Violation("samples", f"The last samples do not account for {sorted(odd)}.")


def _is_known(evidence: Evidence, timeline: int) -> bool:
    """Every checkpoint that the timeline came from was read before it was deleted."""
    while timeline > 1:
        if evidence.inherited(timeline) is None:
            return False
        timeline = evidence.history.starts[timeline].base.timeline
    return True


def _check_tokens(evidence: Evidence, name: str, found: Yield) -> list[str]:
    """Returns the calls that are trained on. Each sample is what the model saw and made, token for token."""
    calls, trained = evidence.history.calls, list[str]()
    for sample in found.samples:
        last = calls[sample.spans[-1].call]
        sound = sample.token_ids == last.prompt + last.reply
        for span in sample.spans:
            start, end, made = span.start * _TOKEN_BYTES, span.end * _TOKEN_BYTES, calls[span.call]
            sound &= (sample.token_ids[:start], sample.token_ids[start:end]) == (made.prompt, made.reply)
            trained += [span.call] * span.trained
        if not sound:
            raise Violation("samples", f"{name} has other tokens for {last.exchange} than the model had.")
    left_out = [each.call for each in found.left_out if each.call in found.parents]
    if sorted(trained + left_out) != sorted(found.parents):
        raise Violation(
            "samples", f"{name} trains on {trained} and leaves out {left_out}, of {found.parents}."
        )
    for call in trained:
        if not any(each.taken_at < NEVER for each in evidence.sends[call]):
            raise Violation("seen", f"{name} trains on {call}, which no client took.")
    return trained


def _check_process(
    evidence: Evidence, name: str, rollout: str, testimony: Testimony, trained: list[str]
) -> None:
    """Where one agent made the rollout and the trainer closed it, only what that agent went on from counts.

    This asks nothing of the rules for leaving calls out. It is what they are for.
    """
    history = evidence.history
    chains = {history.calls[call].mark.chain for call in testimony.sends}
    if rollout in history.tangled or len(chains) < len(testimony.sends) or not testimony.closed().must:
        return
    kept = testimony.with_ancestors(word.ack for past in testimony.pasts() for word in past.words)
    kept |= testimony.with_ancestors(
        call for call in trained if testimony.read(call).may or testimony.may_still_stand(call)
    )
    for past in testimony.pasts():
        kept |= testimony.with_ancestors(each.prompt.parent for each in past.exchanges)
    for call in trained:
        if call not in kept or not any(each.read for each in testimony.sends[call]):
            raise Violation("seen", f"{name} trains on {call}, which the agent of {rollout} does not have.")


def _check_proofs(name: str, testimony: Testimony, found: Yield) -> None:
    for call, proof in {span.call: span.proof for each in found.samples for span in each.spans}.items():
        right = {
            "quoted": testimony.quoted(call).may,
            "acked": testimony.acked(call).may or testimony.read(call).may,
            "socket": not testimony.had(call).must,
        }
        if not right[proof]:
            raise Violation("proof", f"{name} wrongly gives {call} the proof {proof}.")


def _check_reasons(name: str, testimony: Testimony, found: Yield) -> None:
    given = {each.call: each.reason for each in found.left_out}
    proven = {call: testimony.proven(call) for call in found.parents}
    had = {call: testimony.had(call) for call in found.parents}
    behind = {call: testimony.left_behind(call) for call in found.parents}
    still = {call: testimony.still_superseded(call) for call in found.parents}
    equals = defaultdict(list)
    for call in found.parents:
        equals[testimony.request(call)].append(call)
    closed = testimony.closed()
    for call in found.parents:
        twins = [each for each in equals[testimony.request(call)] if each != call]
        rivals = [each for each in twins if not still[each].may], twins
        must, may = (_superseded(testimony, call, each, had, behind) for each in rivals)
        stands = testimony.may_still_stand(call)
        reasons = {
            "superseded": Bounds(
                (must.must and not stands) or still[call].must,
                (may.may or still[call].may) and not testimony.surely_stands(call),
            ),
            "unproven": _unproven(testimony, call, proven, closed),
            "left_behind": behind[call],
        }
        if reason := given.get(call):
            if reason not in reasons or not reasons[reason].may or testimony.vouched_for(call).must:
                raise Violation("left_out", f"{name} wrongly leaves out {call} as {reason}.")
            if all(given.get(each) == "superseded" and not still[each].may for each in (call, *twins)):
                raise Violation("left_out", f"{name} leaves out {call} and all its equals as superseded.")
            continue
        due = [reason for reason, bounds in reasons.items() if bounds.must]
        if not (had[call].may or stands) and any(
            each not in given and not testimony.may_still_stand(each) for each in twins
        ):
            due.append("superseded")  # Whichever was delivered later, one of them is.
        if due:
            raise Violation("seen", f"{name} trains on {call}, which is {due[0]}.")


def _superseded(
    testimony: Testimony, call: str, twins: list[str], proven: dict[str, Bounds], behind: dict[str, Bounds]
) -> Bounds:
    must = may = False
    for twin in twins:
        (least, most), (its_least, its_most) = testimony.counts(call), testimony.counts(twin)
        surely = (its_least, testimony.surely_before(call, twin)) > (most, False)
        perhaps = (its_most, not testimony.surely_before(twin, call)) > (least, False)
        must |= not behind[twin].may and (proven[twin].must or surely)
        may |= not behind[twin].must and (proven[twin].may or perhaps)
    return Bounds(must and not proven[call].may, may and not proven[call].must)


def _unproven(testimony: Testimony, call: str, proven: dict[str, Bounds], closed: Bounds) -> Bounds:
    if (had := testimony.had(call)).must or not closed.may:
        return Bounds(False, False)
    after = all(testimony.surely_before(each, call) for each in proven if proven[each].may)
    before = any(testimony.surely_before(call, each) for each in proven if proven[each].must)
    return Bounds(closed.must and not had.may and after, not before)

"""Nothing that the rewarded agent lacked is trained on, and every reply with a proof is."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from rollbook.core.models import name_of
from rollbook.sim.history import NEVER, Yield
from rollbook.sim.models import source_of
from rollbook.sim.oracle.evidence import Evidence, Moment, Violation
from rollbook.sim.oracle.main_line import check_main_line
from rollbook.sim.oracle.proofs import Proofs
from rollbook.sim.oracle.settings import is_untrained

_TOKEN_BYTES = 4


class _Reading(NamedTuple):
    name: str
    moment: Moment
    rollouts: dict[str, Yield]
    train_unproven: bool = False
    last: bool = False


def check_samples(evidence: Evidence, counts: Counter[str]) -> None:
    for name, moment, rollouts, train_unproven, last in _readings(evidence):
        for rollout, found in rollouts.items():
            trained = _check_tokens(evidence, name, found)
            untrained = _check_models(evidence, name, found)
            if not _is_known(evidence, moment.timeline):
                continue
            proofs = Proofs(evidence, moment, rollout, found.parents)
            risked = [call for call, proof in trained.items() if train_unproven and proof == "socket"]
            proven = {call: proof for call, proof in trained.items() if call not in risked}
            had = proofs.had()
            lookalikes = _check_nothing_lacked(evidence, name, had, proven)
            _check_proofs(name, proofs, proven, untrained)
            counts["sample.main_line"] += check_main_line(evidence, name, proofs, untrained | proven.keys())
            _check_reasons(evidence, name, found, proven, trained)
            if train_unproven:
                _check_risked(evidence, name, rollout, proofs, found, proven, risked)
            counts.update(f"sample.{each.reason}" for each in found.left_out if each.call in found.parents)
            counts.update(f"sample.proof.{proof}" for proof in trained.values())
            counts["sample.trained"] += len(trained)
            counts["sample.lookalikes"] += lookalikes
            if last:
                used, ending = had & found.parents.keys() - untrained, proofs.ending()
                named = ending and (ending.ack or ending.latest)
                for group in ("all", "with_last_call")[: 2 if named else 1]:
                    counts[f"replies.{group}.used"] += len(used)
                    counts[f"replies.{group}.masked"] += len(used - trained.keys())


def _readings(evidence: Evidence) -> Iterator[_Reading]:
    history = evidence.history
    for pause in history.pauses.values():
        calls = {call for found in pause.samples.values() for call in found.parents}
        if odd := calls ^ set(pause.rows or ()):
            raise Violation("samples", f"The samples and the rows of {pause.name} differ in {sorted(odd)}.")
        for rollout, found in pause.samples.items():
            yield _Reading(pause.name, evidence.moment(pause, rollout), {rollout: found})
    for each in history.harvests:
        at, is_last = each.answered_at, bool(history.final) and each is history.harvests[-1]
        moment = Moment(each.timeline, each.asked_at, at, at)
        yield _Reading(f"The run at {at:.4f}", moment, each.rollouts, each.train_unproven, is_last)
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


def _check_tokens(evidence: Evidence, name: str, found: Yield) -> dict[str, str]:
    """Each sample is what the model saw and made. Returns the proof of each call that is trained on."""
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
    return {span.call: span.proof for each in found.samples for span in each.spans if span.trained}


def _check_models(evidence: Evidence, name: str, found: Yield) -> set[str]:
    """No sample has two models' replies, or an untrained one. Returns the calls that are untrained."""
    made = {call: evidence.history.calls[call].exchange for call in found.parents}
    untrained = {call for call, each in made.items() if is_untrained(each)}
    if odd := untrained ^ {each.call for each in found.left_out if each.reason == "not_trained"}:
        raise Violation("left_out", f"{name} is wrong about whether {max(odd)} is `not_trained`.")
    for sample in found.samples:
        if {name_of(source_of(made[span.call].prompt)) for span in sample.spans} != {sample.served_by}:
            raise Violation("samples", f"{name} has another model's reply in a sample of {sample.served_by}.")
    return untrained


def _check_nothing_lacked(evidence: Evidence, name: str, had: set[str], trained: dict[str, str]) -> int:
    """Returns how many of them only have the very prompt and reply of a call that the agent used."""
    calls = evidence.history.calls
    lacked = [call for call in trained if call not in had]
    for call in lacked:
        if all((calls[c].prompt, calls[c].reply) != (calls[call].prompt, calls[call].reply) for c in had):
            raise Violation("seen", f"{name} trains on {calls[call].exchange}, which its agent lacks.")
    return len(lacked)


def _check_proofs(name: str, proofs: Proofs, trained: dict[str, str], untrained: set[str]) -> None:
    if masked := proofs.proven() - trained.keys() - untrained:
        raise Violation("left_out", f"{name} does not train on {max(masked)}, which has a proof.")
    for call, proof in trained.items():
        if proof not in proofs.offered(call):
            raise Violation("proof", f"{name} wrongly gives {call} the proof {proof}.")


def _check_reasons(
    evidence: Evidence, name: str, found: Yield, proven: dict[str, str], trained: dict[str, str]
) -> None:
    """A masked reply is `superseded` just if an equal request's reply is trained on."""
    request = {call: evidence.history.calls[call].exchange.prompt.digest for call in found.parents}
    for each in (each for each in found.left_out if each.call in found.parents):
        equal = {call for call in trained if request[call] == request[each.call]}
        right = {"superseded": each.detail in equal, "unproven": equal.isdisjoint(proven)}
        if each.reason != "not_trained" and not right.get(each.reason):
            raise Violation("left_out", f"{name} wrongly leaves out {each.call} as {each.reason}.")


def _check_risked(
    evidence: Evidence,
    name: str,
    rollout: str,
    proofs: Proofs,
    found: Yield,
    proven: dict[str, str],
    risked: list[str],
) -> None:
    """With `unproven=train`. It counts only where no restore or rewind has been, and has two exceptions."""
    made = {call: evidence.history.calls[call].exchange for call in found.parents}
    closed, (_, *earlier) = proofs.closed(), proofs.lives
    has_old_key = any(each.stale and each.credential and each.credential.name for each in made.values())
    touched = has_old_key or any(each.life > 1 for each in made.values())
    touched |= any(life.sure and not evidence.ended(life.moment, rollout).may for life in earlier)
    shown = [*proven, *(call for call, each in made.items() if is_untrained(each) and proofs.offered(call))]
    sends = [each for call in shown for each in evidence.sends[call] if each.ready_at < NEVER]
    for call in risked:
        superseded = any(made[each].prompt.digest == made[call].prompt.digest for each in proven)
        if touched or superseded or (closed.must and all(e.settled_at < made[call].sent_at for e in sends)):
            raise Violation("seen", f"{name} trains on {made[call]}, which `unproven=train` does not cover.")
    draws = Counter(each.prompt.digest for each in made.values())
    for each in found.left_out if not earlier and not closed.may else ():
        if each.call in made and each.reason != "not_trained" and draws[made[each.call].prompt.digest] == 1:
            raise Violation("left_out", f"{name} leaves out {each.call}, despite `unproven=train`.")

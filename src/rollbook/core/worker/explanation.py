"""What became of a call, who saw it, and why a checkpoint has it or lacks it, in plain words."""

from typing import Literal

from msgspec import Struct

from rollbook.core.call import (
    CUT_OFF,
    DELIVERED,
    DENIED,
    DISCARDED,
    DROPPED,
    IN_DOUBT,
    NO_ROOM,
    OPEN,
    OWED,
    PROVEN,
    RESET,
    TAKEN,
    UNCONFIRMED,
    UNKNOWN,
    UNSENT,
    WORKER_LOST,
    Adoption,
    Sighting,
)
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.commands import Life, Seen, Step
from rollbook.core.epochs import is_set
from rollbook.core.lineage import Link

Reason = Literal[
    "delivered",
    "held",
    "after_close",
    "carried",
    "abandoned",
    "unconfirmed",
    "owed",
    "discarded",
    "deleted",
    "other_cluster",
    "not_committed",
]

_CAUSES = {
    "client_left": "its client left",
    "client_silent": "its client went silent",
    "client_paused": "its client was stopped, and the kernel of that machine took the reply",
    "no_receipt": "its client, or a proxy, took the reply, and no receipt followed",
    "not_read_yet": "its client had the reply, and its last word was that the agent had yet to read it",
    "unread": "its client said that the agent did not read the reply to its end",
    "cut_off": "its client closed the connection",
    NO_ROOM: "its client stopped reading or answering, so the end of the reply was never sent",
    "asked_again": "the restored client asked again",
    "retried": "a retry of its request took its place",
    "call_replaced": "a retry came that may have been its client's",
    "cancelled": "the trainer cancelled its rollout",
    "finished": "the trainer finished its rollout",
    "abandoned_by_trainer": "the trainer abandoned it",
    "rewound": "the trainer rewound its rollout",
    "worker_starved": "its worker was too short of CPU to read its reply in time",
    "not_admitted": "it could not be admitted within 30 s",
    "worker_quarantined": "its worker was quarantined",
    "worker_stopping": "its worker was stopping",
    "restored": "it was held in the restored checkpoint, and its rollout had ended",
    WORKER_LOST: "its worker was lost",
}
_REQUESTS = {
    "retried": "Got a retry of the request, which took the place of the one before.",
    "asked_again": "Got the same request again from the restored client.",
    "quoted": "Got a later request that quoted the reply, which proves that the client had it.",
    "read": "Got the agent's receipt for the reply.",
    "acked": "Got the trainer's word that the client had the reply.",
    "cancelled": "Got the trainer's request to cancel the rollout.",
    "finished": "Got the trainer's request to finish the rollout.",
    "rewound": "Got the trainer's request to rewind the rollout.",
    "abandoned_by_trainer": "Got the trainer's request to abandon the rollout's calls.",
}
_PROOFS = {
    "acked": "the trainer named it as a reply that the agent used",
    "quoted": "a later request goes on from it",
    "marked": "a later request has the id of its last tool call",
    "echoed": "a later request has all of its text or token ids",
}
_MASKED = {
    "unproven": "nothing proves that the agent used it. A later request of that agent must quote it, or the "
    "trainer must name it in `last_call`, `used` or an ack",
    "superseded": "nothing proves that the agent used it, and it used {detail}, to an equal request",
    "not_trained": "its model is not trained, or its rollout was started with `train: false`",
    "unrecorded": "it lacks a sampling mask or top logprobs that the cluster's `record` names",
}


class _Wording(Struct, frozen=True):
    held: str
    close: str
    after_close: str
    was_held: str
    carried: str


_PAUSE = _Wording(
    held="its reply was held in that pause, and its client stayed and took it at the reopening.",
    close="the gate closed",
    after_close="it arrived after the gate had closed for that checkpoint.",
    was_held="its reply was held in a pause",
    carried="it was still generating when the gate reopened, and so was carried on.",
)
_ROLL = _Wording(
    held="its reply was ready during its rollout's hold, and its client stayed and took it at the release.",
    close="the roll cut or closed its rollout",
    after_close="it arrived after the roll had cut or closed its rollout, or that began after the opening.",
    was_held="its reply was held",
    carried="it arrived during its rollout's hold, or was still generating when that was cut or closed.",
)


class Told(Struct):
    worker: str | None
    what: str
    text: str


class Verdict(Struct):
    name: str
    holds: bool
    reason: Reason
    why: str


def _because(cause: str) -> str:
    return _CAUSES.get(cause) or f"it failed with {cause}"


def summary(call: Seen) -> str:
    if call.state is DELIVERED:
        how = "held, and delivered at the end of" if call.stamp.held else "delivered in"
        return f"Its reply was {how} epoch {call.stamp.epoch}."
    if call.state is DROPPED:
        return f"It was abandoned with nothing sent, because {_because(call.cause)}."
    if call.state is CUT_OFF:
        return f"It was abandoned because {_because(call.cause)}. A quote, ack or replay still delivers it."
    if call.state is IN_DOUBT:
        effect = "are refused by default" if call.cause == WORKER_LOST else "name it as unconfirmed"
        return (
            f"Nobody knows whether its client has the reply: sending had begun, and {_because(call.cause)}. "
            f"Checkpoints {effect} until it is acked, abandoned, quoted or replayed."
        )
    if call.state is UNCONFIRMED:
        return (
            "Its client may have the reply. It was unconfirmed in the restored checkpoint, and is in no list "
            "unless it is quoted or acked before its rollout ends."
        )
    if call.state is DISCARDED:
        return f"It was unconfirmed in the restored checkpoint, and then {_because(call.cause)}."
    if call.state is OWED:
        return "It was held in the restored checkpoint, and the restored client has yet to ask for it again."
    if call.sending:
        return "Its reply is being sent."
    if call.withheld:
        return "Its reply is held by a rolling checkpoint, until the trainer releases its rollout."
    return "Its reply is held until the gate reopens." if call.recorded else "It is queued or generating."


def training(step: Step | None, left_out: str | None) -> str:
    if not step:
        return "No sample has it, since the present timeline lacks it."
    if not left_out:
        return f"Samples train on it: {_PROOFS.get(step.proof, 'it was stored before proofs were required')}."
    if left_out not in _MASKED:
        why = "it has not been delivered" if left_out == step.fate else "its agent went on without it"
        return f"No sample trains on it: {why}."
    return f"No sample trains on it: {_MASKED[left_out].format(detail=step.detail)}."


def lineage(parent: Link) -> str:
    if parent.link != "unresolved":
        return f"It continues {parent.id}." if parent.id else "It is a root: its request quotes no reply."
    if parent.reason == "ambiguous":
        return "Its parent is unresolved: several calls have the history that it quotes."
    where = (
        f" It first differs at turn {parent.turn} ({parent.role}): {parent.detail}." if parent.detail else ""
    )
    return f"Its parent is unresolved: no call has the history that it quotes.{where}"


def sightings(call: Seen) -> list[Told]:
    """An ordinary delivery leaves no trail, and is told from the call itself."""
    epoch = f" for epoch {call.arrived_in}" if call.arrived_in else ", in the cluster that it was loaded from"
    told = [Told(call.worker, "arrived", f"Took the request in{epoch}.")]
    adoption = call.adoption or Adoption()
    if adoption.source:
        text = f"Took over the generation of {adoption.source}, which a checkpoint had interrupted."
        told.append(Told(call.worker, "adopted", text))
    if call.arrived_in and call.state is not OPEN and not (call.trail and call.trail[0].event):
        told.append(_told(Sighting(TAKEN, "taken", call.worker, 0, None if call.trail else call.stamp)))
    told += map(_told, call.trail)
    if adoption.adopter or adoption.orphaned:
        came = f"It went to {adoption.adopter}" if adoption.adopter else "None has come"
        told.append(Told(call.worker, "orphaned", f"Kept its generation for an equal request. {came}."))
    return told


def _told(sighting: Sighting) -> Told:
    event, cause, because = sighting.event, sighting.cause, _because(sighting.cause)
    reply = "the held reply at the reopening" if sighting.sending and sighting.sending.held else "the reply"
    if event is None:
        text = "Got the same request again, and took it on as a replay."
    elif cause in _REQUESTS:
        denial = "" if cause in ("finished", "cancelled") else " That settled it as not received."
        text = _REQUESTS[cause] + {PROVEN: "", DENIED: denial}.get(
            event, " Nothing was sent for that one." if cause == "retried" else " Nothing had been sent."
        )
    elif event is TAKEN:
        text = f"Sent {reply}, and the client's end acknowledged all of it."
    elif cause == WORKER_LOST:
        text = (
            "Was lost before it could send." if event is UNSENT else f"Was lost while it could send {reply}."
        )
    elif event is UNSENT:
        text = f"Gave up with nothing sent: {because}."
    else:
        text = f"Began to send {reply}, and {because}."
    return Told(sighting.worker or None, cause, text)


def verdict(call: Seen, life: Life | None, checkpoint: Checkpoint) -> Verdict:
    """`life` is the call's in the checkpoint's own timeline, if that is committed."""
    reason, why = _reason(call, life, checkpoint)
    holds = reason in ("delivered", "held")
    text = f"It is {'in' if holds else 'not in'} checkpoint {checkpoint.name}: {why}"
    return Verdict(checkpoint.name, holds, reason, text)


def _reason(anywhere: Seen, life: Life | None, checkpoint: Checkpoint) -> tuple[Reason, str]:
    epoch, words = checkpoint.epoch, _ROLL if checkpoint.rolling else _PAUSE
    if not life:
        state = f"{checkpoint.state} ({checkpoint.reason})" if checkpoint.reason else checkpoint.state
        return "not_committed", f"that attempt is {state}, and only a committed checkpoint holds calls."
    call = life.calls[0] if life.calls else None
    if 0 < life.deleted_in <= epoch:
        return "deleted", "the trainer had deleted its rollout."
    if call and call.state is DELIVERED and call.stamp.epoch <= epoch:
        if call.stamp.held and call.stamp.epoch == epoch:
            return "held", words.held
        return "delivered", f"its reply was delivered before {words.close}."
    if call and is_set(call.unconfirmed, epoch):
        why = "sending had begun, and nobody knew whether its client had the reply."
        return "unconfirmed", f"{why} The checkpoint keeps it as unconfirmed, apart from its rows."
    if checkpoint.loaded_from:
        return "other_cluster", f"that was loaded from an archive of cluster {checkpoint.loaded_from}."
    if anywhere.arrived_in > epoch:
        return "after_close", words.after_close
    if not call and life.number > 1:
        return "discarded", f"that holds life {life.number} of its rollout, and a rewind had left it out."
    if not call:
        return "discarded", f"that belongs to timeline {checkpoint.timeline}, and a restore had left it out."

    later = f" It was delivered later, in epoch {call.stamp.epoch}." if call.state is DELIVERED else ""
    if call.state is DISCARDED:
        return "discarded", f"it was unconfirmed in the restored checkpoint, and {_because(call.cause)}."
    if life.base_epoch and call.arrived_in <= life.base_epoch:
        return "owed", f"it was held in the restored checkpoint, and not yet replayed to its client.{later}"
    misses = [s for s in call.trail if s.epoch <= epoch and s.event in (UNSENT, RESET, UNKNOWN, DENIED)]
    if misses:
        miss = misses[-1]
        # Only a held reply is recorded with no permission to send.
        held = miss.sending.held if miss.sending else call.state is DROPPED and call.recorded
        start = f"{words.was_held}, and then it" if held else "it"
        return "abandoned", f"{start} was abandoned because {_because(miss.cause)}.{later}"
    return "carried", words.carried + later

"""What becomes of a model request: a new call, a replay of an earlier one, a wait or a refusal."""

from msgspec.structs import replace

from rollbook.core import commands, facts, limits
from rollbook.core.asked import Asked
from rollbook.core.call import ASKED_AGAIN, RETRIED, Call, Incarnation
from rollbook.core.commands import ABANDONED, Answer, Refused
from rollbook.core.lineage import ENDING_BYTES, Link
from rollbook.core.models import is_trained
from rollbook.core.request import CallRequest
from rollbook.core.shard import adoption, receipts, redraws, retiring, rolling, saving, senders, starts
from rollbook.core.shard.fates import Ruling
from rollbook.core.shard.inference import parents, proofs
from rollbook.core.shard.inference.divergence import explainable
from rollbook.core.shard.inference.repeats import (
    Action,
    Repeat,
    find_repeat,
    lacks,
    outdated_by,
    still_owed,
    unseen_tries,
    would_retry,
)
from rollbook.core.shard.state.branch import DISPLACED, OVERTAKEN, Branch

# Worth retrying, because a loop around the SDK starts counting afresh and its client may well be waiting.
_OVERTAKEN = Refused(503, "overtaken", "A later retry of this request came first.")
# So is this, since the request may be the new life's, and have reached a worker that had yet to hear of that.
_WAITED = Refused(503, "life_ended", "This request may be from before its rollout was rewound. Ask again.")
_KEPT_REFUSALS = 2 * limits.REMEMBERED_REQUESTS


def arrive(entry: Ruling, command: commands.Arrive, sender: Incarnation) -> Answer:
    """Step 1 of a call. The same attempt may arrive again, and then gets the answer that it would get now.

    In order, this checks the sender, finds the parent and the proofs, looks for an earlier call that the
    request repeats, and applies the limits. It then logs a claim on that call's reply, or a new call. A new
    call may adopt an abandoned one's generation or its saved tokens.
    """
    request, attempt, retry = command.request, command.attempt, command.request.retry or 0
    branch = entry.book.branch(request.rollout)
    if attempt in branch.calls or attempt in branch.other_attempts or branch.has_outlived(attempt):
        return next_step(entry, request.rollout, attempt)
    if branch.ended:
        return Refused(410, "rollout_ended", f"This rollout was {branch.ended.ending}.")
    if not branch.calls and retiring.is_closed(entry.book, request.rollout):
        return retiring.REFUSED
    if refusal := senders.refusal(entry.book, branch, request.sender):
        return refusal
    from_this_life = senders.is_from_this_life(entry.book, branch, request)
    if not from_this_life and branch.rewound and request.serial < branch.rewound.serial:
        return _WAITED
    if isinstance(parent := parents.find(entry.book, request, from_this_life=from_this_life), Refused):
        return parent
    if isinstance(shown := proofs.shown(entry.book, request, parent, from_this_life=from_this_life), Refused):
        return shown

    replaces, evicted, unlinked = None, False, False
    index, equal = branch.indexed(), branch.equal_to(request)
    if certain := shown.quoted + shown.marked:  # It is no retry of a call whose reply it has.
        equal = [call for call in equal if call.id not in certain]
    roll = entry.book.summary.roll
    arrived_in = rolling.epoch_of_arrival(entry.book, roll, request.rollout) if roll else command.epoch
    arrived_in = max(arrived_in, branch.since)  # Its worker may be behind.
    epoch = max(arrived_in, entry.book.summary.open_epoch)
    if request.receipts:
        receipts.note(entry, request.rollout, request.receipts, epoch, parent.id)
        if from_this_life:
            receipts.note_restored(entry, request.rollout, request.receipts, epoch)
    was_open = branch.was_open(request.fingerprint.request, request.key)
    expected = branch.awaits_retry(request)
    repeat = find_repeat(request, parent, equal, was_open=was_open, expected=expected)
    if equal and from_this_life and not (repeat or was_open or request.moved):
        repeat = still_owed(parent, equal)
    if index and (refusal := _over_limit(branch, index.open_calls, repeat)):
        if refusal.status == 400:
            _settle_returned(entry, request.rollout, shown)
            _keep_refused(entry, request.rollout, senders.asked(entry.book, command, epoch, shown), parent)
        return refusal
    if refusal := _too_large(entry, request.rollout, index.step_bytes if index else 0, repeat):
        return refusal
    # A reply or a generation that is waiting for this request costs nothing more, and must not be lost.
    awaited = repeat or (equal and any(call.adoption and call.adoption.orphaned for call in equal))
    if not awaited and (refusal := entry.admission(command, not parent.id)):
        return refusal
    if repeat:
        action, earlier, rivals, _ = repeat
        if action is Action.WAIT:
            if request.retry is None or retry >= earlier.count:  # Or it is the one that was given up.
                entry.call_off_claim(earlier, RETRIED)
            return commands.Wait()
        if action is Action.OVERTAKEN:
            if not request.key:
                entry.add(facts.Overtaken(request.rollout, attempt, request.fingerprint.request, retry))
            return _OVERTAKEN
        unlinked = action is Action.REPLAY and earlier.parent.id not in (None, parent.id)
        if relinked := action is Action.REPLACE and _keeps_link(request, parent, earlier):
            parent = earlier.parent
        if relinked or (action is Action.REPLAY and parent.id and parent.id != earlier.parent.id):
            # The call keeps its own link, so the request must keep all that it shows beyond that one.
            if isinstance(
                shown := proofs.shown(entry.book, request, earlier.parent, from_this_life=from_this_life),
                Refused,
            ):
                return shown
            certain = shown.quoted + shown.marked
        evicted = bool(earlier.claim and (rivals or adoption.was_interrupted(entry.book, earlier, command)))
        redraws.note_retry(entry, earlier, command)
        entry.evict(earlier, RETRIED, commands.DISPLACED)
        for rival in filter(would_retry, rivals):
            entry.evict(rival, RETRIED, commands.DISPLACED)
            entry.add(facts.Orphaned(request.rollout, rival.id))
        if action is Action.REPLACE:
            replaces = earlier.id

    if command.waited and entry.book.is_held(request.rollout):
        # It was waiting for a send, and no hold is answered during one. So the snapshot has this request.
        entry.add(facts.Joined(request.rollout, attempt))
    fingerprint, replays = request.fingerprint, repeat and repeat.action is Action.REPLAY
    for id in (parent.id, *certain) if parent.id and not replays else certain:
        entry.prove(branch.calls[id], "quoted")
    _settle_returned(entry, request.rollout, shown)
    opens_like = None if parent.id or replays else [call for call in equal if call.id != replaces]
    asked = senders.asked(
        entry.book, command, epoch, shown, replay=bool(replays), unlinked=unlinked, opens_like=opens_like
    )
    if branch.settings and not repeat and (refusal := starts.over_budget(entry.book, request, equal)):
        _keep_refused(entry, request.rollout, asked, parent)
        return refusal
    senders.note_key(entry, request.rollout, asked)
    if repeat and replays:
        key = request.key or b""  # Or else the client with the old key could end this request.
        entry.add(facts.Claimed(request.rollout, repeat.earlier.id, attempt, sender, key, retry, asked))
        return next_step(entry, request.rollout, attempt)

    for call in equal:
        # A request that waits for the next epoch may have discarded it already, but only from then on.
        if not call.listed and lacks(request, call, was_open=was_open):
            entry.give_up(call, ASKED_AGAIN, epoch)
    if not entry.book.is_listed(request.rollout, epoch):
        entry.add(facts.Began(request.rollout, epoch))
    steps = fingerprint.steps_after(branch.calls[parent.id].history_digest if parent.id else None)
    entry.add(
        facts.Arrived(
            request.rollout,
            attempt,
            sender,
            arrived_in,
            fingerprint.request,
            request.key,
            parent,
            replaces,
            steps=steps if not index or explainable(branch) else steps[-ENDING_BYTES:],
            retry=retry,
            uncounted=request.retry is None,
            outdates=outdated_by(request, equal) if equal and not replaces else (),
            asked=asked,
            came_back=expected and not replaces,
            source=request.source,
            arrived_ms=command.arrived_ms,
            unseen_tries=0 if request.key else unseen_tries(request, repeat, equal, expected=expected),
        )
    )
    if command.in_pause:
        entry.add(facts.Interrupted(request.rollout, attempt))
    if equal:  # Another model's generation is of no use to it.
        equal = [call for call in equal if call.source == request.source]
    if equal and (orphan := adoption.choose(equal, request, parent, replaces, evicted=evicted)):
        entry.add(facts.Adopted(request.rollout, attempt, orphan.id))
    if equal or branch.lost or branch.tokens:
        call = entry.book.branch(request.rollout).calls[attempt]
        redraws.inherit(entry, call, equal, replaces, saving.take_over(entry, call, replaces))
    if command.salt and not branch.salt:
        entry.add(facts.Salted(request.rollout, command.salt))
    return next_step(entry, request.rollout, attempt)


def _keeps_link(request: CallRequest, link: Link, first_try: Call) -> bool:
    """Whether only a reply that came after its first try leaves a prompt of token ids unresolved.

    Its key proves that the prompt was made before that reply.
    """
    same_call = request.key is not None and request.key == first_try.key
    return (
        same_call and link.reason == "no_match" and request.fingerprint.follows == (first_try.parent.id or "")
    )


def _settle_returned(entry: Ruling, rollout: str, shown: proofs.Shown) -> None:
    """Delivers the undelivered replies that the request has sent back whole."""
    for id in shown.returned:
        entry.prove(entry.book.branch(rollout).calls[id], "echoed" if id in shown.echoed else "quoted")


def _keep_refused(entry: Ruling, rollout: str, asked: Asked, parent: Link) -> None:
    """Keeps the proofs of a request that is refused for good.

    No client retries it, so it may be all that shows the agent to have used its last reply. A life keeps
    enough of them for each of its threads, and not all that a loop sends.
    """
    branch, asked = entry.book.branch(rollout), asked.with_parent(parent.id)
    for id in asked.certain:
        entry.prove(branch.calls[id], "quoted")
    senders.note_key(entry, rollout, asked)
    if branch.unkept[-1:] == (replace(asked, tick=asked.tick - 1),):
        return  # Nothing has happened since an equal one.
    earlier = branch.unkept[-_KEPT_REFUSALS : 1 - _KEPT_REFUSALS]
    if not earlier or earlier[0].life_name != asked.life_name:
        entry.add(facts.OverBudget(rollout, asked))


def unclaimed(entry: Ruling, rollout: str, attempt: str) -> Refused:
    """The answer to an attempt that has lost its claim."""
    if (branch := entry.book.branch(rollout)).has_outlived(attempt):
        return commands.LIFE_ENDED
    became = branch.other_attempts.get(attempt)
    return _OVERTAKEN if became == OVERTAKEN else commands.DISPLACED if became == DISPLACED else ABANDONED


def next_step(entry: Ruling, rollout: str, attempt: str) -> Answer:
    """What the attempt's worker is to do now: replay the stored row, generate a reply, or give up."""
    branch = entry.book.branch(rollout)
    if not (call := branch.claimed_by(attempt)):
        return unclaimed(entry, rollout, attempt)
    if call.stored:
        return commands.Replay(call.stored, life=branch.life)
    unresolved = call.parent if call.parent.link == "unresolved" else None
    adopts = adoption.source(entry.book, call) if call.adoption else None
    overrides = branch.settings.overrides if branch.settings and is_trained(call.source) else None
    return commands.Generate(
        basis(entry, call),
        unresolved,
        adopts,
        branch.life,
        branch.salt,
        redraws.before(call),
        overrides=overrides,
        inherits=bool(branch.tokens) and saving.has_taken(branch, call),
    )


def basis(entry: Ruling, call: Call) -> bytes | None:
    """The `basis` of the call's verified parent. It is empty if that came from another model."""
    if not call.parent.id:
        return None
    parent = entry.book.branch(call.rollout).calls[call.parent.id]
    return parent.basis if parent.source == call.source else b""


def _too_large(entry: Ruling, rollout: str, step_bytes: int, repeat: Repeat | None) -> Refused | None:
    """The refusal for a rollout that has outgrown its share of the disks.

    A call that fails leaves no row, but its steps are stored, so `step_bytes` count too.
    """
    size = step_bytes + (known.size if (known := entry.book.find(rollout)) else 0)
    if size <= limits.ROLLOUT_SMALL_BYTES or (repeat and repeat.action in (Action.REPLAY, Action.WAIT)):
        return None
    if size <= entry.allowance():
        return None
    message = (
        f"This rollout takes {size // limits.MIB} MiB of the ledger's disks, which is more than is "
        "left for all the others. End it, or have the operator free or add space."
    )
    return Refused(503, "rollout_too_large", message)


def _over_limit(branch: Branch, open_calls: int, repeat: Repeat | None) -> Refused | None:
    """The refusal for a rollout with too many calls, or too many open ones.

    A replay adds no call, and a retry that replaces an open call adds no open one.
    """
    if repeat and repeat.action in (Action.REPLAY, Action.WAIT):
        return None
    swaps = bool(repeat and repeat.action is Action.REPLACE and repeat.earlier.claim)
    if len(branch.calls) >= limits.ROLLOUT_CALLS + swaps * limits.ROLLOUT_OPEN_CALLS:
        message = f"This rollout is at its limit of {limits.ROLLOUT_CALLS} calls. Give each episode its own."
        return Refused(400, "too_many_calls", message)
    if open_calls >= limits.ROLLOUT_OPEN_CALLS and not swaps:
        message = f"This rollout is at its limit of {limits.ROLLOUT_OPEN_CALLS} open calls. Let some finish."
        return Refused(503, "rollout_busy", message)
    return None

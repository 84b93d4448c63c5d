"""Who may save a generation's tokens, who goes on from them, and when they are spent.

They have one writer at a time, which is the last call to have taken them. An orphan's worker goes on saving,
and its tokens belong to whichever call adopts it.
"""

from rollbook.core import commands, facts, limits
from rollbook.core.call import Call
from rollbook.core.commands import Answer, Done, Refused
from rollbook.core.shard import rolling
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.entry import Entry
from rollbook.core.shard.state.saved_tokens import owner
from rollbook.core.shard.storage.spent_tokens import free

_UNWANTED = Refused(410, "unwanted", "No request can go on from these tokens.")
_TOO_MANY = Refused(413, "too_many_tokens", "This rollout's saved tokens are at their limit.")


def save(entry: Entry, command: commands.SaveTokens) -> Answer:
    rollout, attempt = command.rollout, command.attempt
    branch = entry.book.branch(rollout)
    if branch.ended or not _awaits_reply(owner(branch.calls, attempt)):
        return _UNWANTED
    own = next((at for at in _unspent(branch) if branch.tokens[at].writer == attempt), None)
    if command.index:
        if own is None or branch.tokens[own].draw != command.draw:
            return _UNWANTED
        if command.index != (count := len(branch.tokens[own].chunks)):
            return Done() if command.index < count else _UNWANTED
    elif any(each.begun_by[0] == attempt and each.begun_by[1] >= command.draw for each in branch.tokens):
        return Done()
    if sum(branch.tokens[at].size for at in _unspent(branch)) + len(command.data) > limits.SAVED_TOKEN_BYTES:
        return _TOO_MANY
    epoch = _epoch(entry.book, rollout, command.epoch)
    if own is not None and not command.index:
        entry.add(facts.TokensSpent(rollout, own, epoch))
    place = own if command.index else None
    entry.add(facts.TokensSaved(rollout, attempt, command.draw, place, entry.attach(command.data), epoch))
    return Done()


def _awaits_reply(call: Call | None) -> bool:
    return bool(call and not call.stored and (call.claim or (call.adoption and call.adoption.orphaned)))


def _unspent(branch: Branch) -> list[int]:
    return [at for at, each in enumerate(branch.tokens) if not each.spent_in]


def _owned(branch: Branch, call: Call) -> list[int]:
    return [at for at in _unspent(branch) if owner(branch.calls, branch.tokens[at].writer) is call]


def _epoch(book: Book, rollout: str, workers: int) -> int:
    epoch = rolling.epoch_of(book, roll, rollout) if (roll := book.summary.roll) else workers
    return max(epoch, book.open_epoch_of(book.branch(rollout)))


def take_over(entry: Entry, new: Call, replaces: str | None) -> str | None:
    """For a new call. Returns the last call to have had them, or "". None if it gets none."""
    if new.adoption and new.adoption.source:
        return None
    branch, choices = entry.book.branch(new.rollout), []
    for at in _unspent(branch):
        saved = branch.tokens[at]
        last = owner(branch.calls, saved.writer)
        equal = (saved.request, saved.parent, saved.source) == (new.request, new.parent.id, new.source)
        if equal and not _awaits_reply(last):
            id = last.id if last else ""
            choices.append((id == replaces, saved.key == new.key, at, id))
    if not choices:
        return None
    *_, at, id = max(choices)
    entry.add(facts.TokensTaken(new.rollout, new.id, at))
    return id


def has_taken(branch: Branch, call: Call) -> bool:
    return any(each.writer == call.id and not each.draw for each in branch.tokens)


def take_up(entry: Entry, call: Call) -> Answer:
    """The generation that it adopted may be lost only to its worker, and must then save no more."""
    branch = entry.book.branch(call.rollout)
    if not (owned := _owned(branch, call)):
        return commands.Chunks([])
    at = next((at for at in owned if branch.tokens[at].writer == call.id), owned[-1])
    if branch.tokens[at].writer != call.id:
        entry.add(facts.TokensTaken(call.rollout, call.id, at))
    return commands.Chunks([chunk.stored for chunk in branch.tokens[at].chunks])


def spend(entry: Entry, call: Call, epoch: int) -> None:
    """Its reply is being stored. If that is held and its client leaves, the checkpoint has the tokens."""
    book, rollout = entry.book, call.rollout
    epoch = _epoch(book, rollout, epoch) + book.is_held(rollout)
    for at in _owned(book.branch(rollout), call):
        entry.add(facts.TokensSpent(rollout, at, epoch))
    free(entry, rollout)


def spend_all(entry: Entry, rollout: str, epoch: int) -> None:
    for at in _unspent(entry.book.branch(rollout)):
        entry.add(facts.TokensSpent(rollout, at, epoch))
    free(entry, rollout)

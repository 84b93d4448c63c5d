"""A rollout's own settings, and its budget."""

from collections.abc import Sequence

from rollbook.core import commands, facts
from rollbook.core.call import Call
from rollbook.core.cluster.run import Run
from rollbook.core.commands import Answer, Refused
from rollbook.core.models import Settings, is_trained
from rollbook.core.request import CallRequest
from rollbook.core.shard import retiring, rolling
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.entry import Entry


def start(entry: Entry, command: commands.Start, run: Run) -> Answer:
    """A prepare asks every shard, so each knows of the pause before the trainer does."""
    book, id = entry.book, command.rollout
    branch = book.branch(id)
    if branch.settings == command.settings and not branch.deleted_in:
        return commands.Declared(branch.ended.ending if branch.ended else "live")
    if (branch.begun_in or branch.calls) and not branch.deleted_in:
        how = "was started with other settings" if branch.settings else "has begun without settings"
        return Refused(409, "already_started", f"Rollout {id} {how}. Start a rollout before its first call.")
    if branch.ended:
        return commands.rollout_ended(branch.ended.ending)
    if retiring.is_closed(book, id):
        return retiring.REFUSED
    begin(entry, id, command.settings, run)
    return commands.Declared("live")


def begin(entry: Entry, id: str, settings: Settings | None, run: Run) -> int:
    """Make a new rollout live, as if it had called. Returns the first epoch whose checkpoint has it."""
    book, roll = entry.book, entry.book.summary.roll
    epoch = rolling.epoch_of(book, roll, id) if roll else run.epoch + bool(run.pause)
    entry.add(facts.Began(id, epoch := max(epoch, book.summary.open_epoch)))
    if settings:
        entry.add(facts.Started(id, settings))
    return epoch


def over_budget(book: Book, request: CallRequest, equal: Sequence[Call]) -> Refused | None:
    """For a request that repeats no call by the usual rules. A judge may still be asked."""
    branch = book.branch(request.rollout)
    assert branch.settings
    spent = is_trained(request.source) and _spent(branch, branch.settings)
    if not spent or _was_admitted(branch, request, equal):
        return None
    return Refused(400, "budget_spent", f"This rollout has used its budget of {spent}.")


def _spent(branch: Branch, settings: Settings) -> str | None:
    most_calls, most_tokens = settings.max_calls, settings.max_tokens
    if most_tokens is None and (most_calls is None or len(branch.calls) < most_calls):
        return None
    spending = branch.spending()
    if most_calls is not None and spending.calls >= most_calls:
        return f"{most_calls} calls"
    if most_tokens is not None and spending.tokens >= most_tokens:
        return f"{most_tokens} generated tokens"
    return None


def _was_admitted(branch: Branch, request: CallRequest, equal: Sequence[Call]) -> bool:
    """A snapshot cut off its earlier try, or a restore did."""
    if any(call.adoption and call.adoption.orphaned for call in equal):
        return True
    waiting = branch.unanswered.get(request.fingerprint.request, [])
    return len(waiting) > sum(not call.went_back for call in equal)

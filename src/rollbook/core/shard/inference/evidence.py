"""What a send's outcome adds to a call, beside its state.

Each note has the epoch in which it was made, which is never a sealed one. So a checkpoint is the same for
ever, and passes exactly its own evidence on to a restore or an archive.
"""

from rollbook.core import facts
from rollbook.core.call import DELIVERED, NO_ROOM, RESET, TAKEN, UNKNOWN, Call, Event
from rollbook.core.epochs import is_set
from rollbook.core.shard.state.entry import Entry


def note_outcome(entry: Entry, call: Call, event: Event, cause: str) -> None:
    """Notes what the outcome of the call's permitted send shows: a replay taken, or a reply that may be
    lost.
    """
    if not (send := call.sending):
        return
    if event is TAKEN and call.went_back and not call.replayed_in:
        entry.add(facts.Used(call.rollout, call.id, _unsealed(entry, call, send.epoch), replayed=True))
    elif event in (RESET, UNKNOWN) and cause != NO_ROOM and call.state is not DELIVERED:
        note_unconfirmed(entry, call, send.epoch)


def note_unconfirmed(entry: Entry, call: Call, epoch: int) -> None:
    """From `epoch` on, nobody knows whether the client has the reply."""
    if not is_set(call.unconfirmed, None):
        entry.add(facts.Unconfirmed(call.rollout, call.id, _unsealed(entry, call, epoch), on=True))


def note_known(entry: Entry, call: Call, epoch: int) -> None:
    """From `epoch` on, the call is no longer unconfirmed: it is delivered or given up."""
    epoch = _unsealed(entry, call, epoch)
    if is_set(call.unconfirmed, None) or (call.unconfirmed and call.unconfirmed[-1] > epoch):
        entry.add(facts.Unconfirmed(call.rollout, call.id, epoch, on=False))


def note_unread(entry: Entry, call: Call, *, on: bool) -> None:
    """The client says that its agent left the reply unread, or with `on` false, something outranks that."""
    if is_set(call.unread, None) != on:
        entry.add(facts.Unread(call.rollout, call.id, _unsealed(entry, call, 0), on))


def _unsealed(entry: Entry, call: Call, epoch: int) -> int:
    """`epoch`, or the first one after it that no checkpoint has sealed for this rollout."""
    return max(epoch, entry.book.open_epoch_of(entry.book.branch(call.rollout)))

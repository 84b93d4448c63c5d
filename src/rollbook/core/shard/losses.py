"""Getting past a rollout's record that every copy has lost.

A deletion needs only the card. That stays while an earlier checkpoint may need the record, which may yet be
put back. A load gives the record up for good. Each timeline that may have had the rollout then notes the
loss, and refuses whatever would take the rollout for one that it never had.
"""

from msgspec.structs import replace

from rollbook.core import commands, facts
from rollbook.core.call import Stored
from rollbook.core.commands import Answer, Command
from rollbook.core.facts import Card, Grave, Share
from rollbook.core.shard import graves, transfer, upkeep
from rollbook.core.shard.book import Book
from rollbook.core.shard.entry import Entry
from rollbook.core.shard.summary import NEVER

_PAGE_CARDS = 64
_READS_ALL = commands.ListCalls | commands.ListOutlines | commands.ListBlocks | commands.ReadBlock


def _share(book: Book, card: Card) -> Share | None:
    return card.share if upkeep.is_current(book, card) else None


def delete(entry: Entry, command: commands.Delete, lost: set[Stored], epoch: int) -> Answer | None:
    """None unless its record was given up, or is among the `lost` and enough is known to delete it."""
    book, id = entry.book, command.rollout
    if (loss := book.present.lost.get(id)) and loss.until == NEVER:
        if not (share := loss.card.share) or (epoch := max(epoch, share.since)) > command.decided:
            return _refused(id)
        book.require([id])
        entry.add(facts.Expunged(id, loss.card.number, epoch, share.tally))
        entry.add(facts.Ended(id, share.ending or "cancelled", epoch, b""))
        entry.add(facts.Deleted(id, epoch))
        return commands.Declared("deleted")
    if not (card := book.card(id)) or card.record not in lost or not (share := _share(book, card)):
        return None
    if (epoch := share.deleted_in or max(epoch, share.since)) > command.decided:
        return None
    entry.add(facts.Expunged(id, card.number, epoch, share.tally))
    deletion = book.summary.timeline, share.ending or "cancelled", epoch, epoch
    remains = Grave(id, (*(card.remains.deletions if card.remains else ()), deletion), b"")
    upkeep.keep_unread(entry, card, replace(card, changed_in=max(card.changed_in, epoch), remains=remains))
    return commands.Declared("deleted")


def write_off(entry: Entry, command: commands.WriteOff, lost: set[Stored]) -> Answer:
    book, shard = entry.book, entry.book.summary
    cards = book.shelf.cards(command.after, _PAGE_CARDS)
    book.require(card.rollout for card in cards if card.record not in lost)
    for card in (card for card in cards if card.record in lost):
        # The load brings what its own timeline, and those restored from that, need of an earlier record.
        spared = command.timeline if book.source_of(card.timeline) != command.timeline else 0
        remains = graves.exhumed(card.remains or Grave(card.rollout, (), b""))
        until = {
            number: book.derived(remains, number).deleted_in or NEVER
            for number, each in shard.timelines.items()
            if (number == shard.timeline or each.seals or each.loading) and book.source_of(number) != spared
        }
        entry.add(facts.WrittenOff(card, until, _share(book, card)))
        upkeep.bury_remains(entry, card)
    return commands.Scanned(cards[-1].rollout if cards else None)


def refusal(book: Book, command: Command) -> Answer | None:
    """The answer, if the command needs a record that was given up."""
    scope = getattr(command, "scope", None)
    timeline = book.summary.timelines.get(scope.timeline) if scope else book.present
    if not timeline or not timeline.lost or isinstance(command, commands.Delete):
        return None
    epoch = scope.epoch if scope else NEVER - 1
    if ids := transfer.rollouts_of(command):
        needed = [timeline.lost[id] for id in ids if id in timeline.lost]
    elif isinstance(command, commands.ListRollouts):
        numbers = {*timeline.resumable_in(epoch), *timeline.unconfirmed_in(epoch)}
        needed = [loss for loss in timeline.lost.values() if loss.card.number in numbers]
    elif isinstance(command, commands.ListEndings):
        needed = [loss for loss in timeline.lost.values() if max(loss.card.places, default=0) > command.start]
    else:
        needed = list(timeline.lost.values()) if isinstance(command, _READS_ALL) else []
    if not (first := next((loss for loss in needed if loss.until > epoch), None)):
        return None
    return commands.Done() if isinstance(command, commands.Settle) else _refused(first.card.rollout)


def _refused(rollout: str) -> Answer:
    message = (
        f"Every copy has lost rollout {rollout}. Restore a checkpoint that was loaded from an archive since, "
        "or delete the rollout between checkpoints, so that later ones can be read."
    )
    return commands.Refused(500, "calls_lost", message)

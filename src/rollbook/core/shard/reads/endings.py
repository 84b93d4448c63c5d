"""The present timeline's endings, in the order of their places."""

from collections.abc import Iterator

from rollbook.core import commands
from rollbook.core.commands import Answer
from rollbook.core.facts import Ended
from rollbook.core.prefix import ForkedFrom
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.lookup import PAGE_ROLLOUTS, Page

_MOST_SCANNED = 1000
"""Of the ids that one page passes over. No record is read for them."""
_RENUMBERED = commands.Refused(
    400,
    "invalid_cursor",
    "The run was restored from a loaded checkpoint, whose endings have new places. "
    "Give the cursors that were saved with it to `repartition`.",
)
_AHEAD = commands.Refused(400, "invalid_cursor", "This cursor is ahead of the ledger.")


def listed(book: Book, query: commands.ListEndings, calls: int, most_bytes: int) -> Answer:
    count, timeline = book.summary.endings, book.summary.timeline
    if query.read_in and book.source_of(query.read_in) != book.source_of(timeline):
        return _RENUMBERED
    if query.start > count:
        return _AHEAD
    if query.start == count and query.lazy:
        return commands.Wait()
    scanned = _MOST_SCANNED if query.only else min(query.most * query.part.world, _MOST_SCANNED)
    candidates, end = book.by_ending(query.start + 1, scanned)
    if only := set(query.only):
        end = min(end or count + 1, max(only) + 1)
    own = [(at, id) for at, id in candidates if (not only or at in only) and query.part.has(id)]
    if query.lazy and not (own or end) and len(candidates) < PAGE_ROLLOUTS:
        return commands.Wait()
    if len(own) > query.most:
        own, end = own[: query.most], own[query.most][0]
    page = book.page(own, calls)
    found, size, end = list[tuple[int, Ended]](), 0, page.next or end
    origins: dict[str, ForkedFrom] = {}
    for branch, ended in _standing(book, page):
        if size >= most_bytes:
            end = branch.place
            break
        found.append((branch.place, ended))
        size += len(ended.metadata)
        if origin := branch.forked_from:
            origins[ended.rollout] = origin
    if 0 < query.room < size:
        return commands.EndingPage([], query.start, True, book.numbering(timeline), withheld=size)
    return commands.EndingPage(found, end - 1 if end else count, bool(end), book.numbering(timeline), origins)


def places(book: Book, query: commands.ListPlaces, calls: int) -> Answer:
    count, timeline = book.summary.endings, book.summary.timeline
    candidates, end = (
        book.by_ending(query.start + 1, PAGE_ROLLOUTS) if query.start < query.end else ([], None)
    )
    page, loaded_in = (
        book.page((each for each in candidates if each[0] <= query.end), calls),
        _loaded_in(book),
    )
    found = [
        commands.Placed(ended.rollout, branch.place, ended.former, ended.epoch <= loaded_in)
        for branch, ended in _standing(book, page)
    ]
    return commands.PlacePage(
        found,
        min(end - 1 if (end := page.next or end) else count, query.end),
        count,
        book.numbering(timeline),
        [book.numbering(each) for each in query.timelines],
        book.source_of(timeline) < 0,
    )


def _standing(book: Book, page: Page) -> Iterator[tuple[Branch, Ended]]:
    """Those that no restore has undone, and that are not deleted."""
    for place, rollout in page.rollouts:
        known = book.find(rollout)
        assert known
        branch = book.derived(known, book.summary.timeline)  # More of it may be on its way from an archive.
        if branch.place == place and (ended := branch.ended_by(None)):
            yield branch, ended


def _loaded_in(book: Book) -> int:
    """The epoch of the loaded checkpoint that the present descends from, or 0."""
    timeline, epoch = book.summary.timeline, 0
    while base := book.summary.timelines[timeline].base:
        timeline, epoch = base.base_timeline, base.base_epoch
    return epoch if timeline < 0 else 0

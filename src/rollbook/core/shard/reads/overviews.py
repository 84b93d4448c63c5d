"""Searching a shard's rollouts, newest first."""

from bisect import bisect_left
from heapq import nlargest

from rollbook.core import commands, limits
from rollbook.core.call import CUT_OFF, DELIVERED, DROPPED, IN_DOUBT, OPEN
from rollbook.core.effort import is_unrecorded, unpack_effort
from rollbook.core.overview import Overview, Search
from rollbook.core.shard.state import verdicts
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.disk_index import DiskIndex
from rollbook.core.shard.state.lookup import PAGE_ROLLOUTS

_STRIDE, _STRIDES = 128, 16
"""The disk index is read only upwards, so a page steps down it by so many numbers, at most so many times."""


def listed(book: Book, query: commands.ListOverviews, calls: int) -> commands.OverviewPage:
    """It may have more than `most` items, if only their records tell which match."""
    search = query.search
    most = min(query.most, PAGE_ROLLOUTS) if search == Search(search.prefix) else PAGE_ROLLOUTS
    candidates, floor = _candidates(book, search, min(query.before, book.summary.numbered), most)
    page = book.page(((-number, id) for number, id in candidates[:most]), calls).rollouts
    found = (_overview(-place, id, book, search) for place, id in page)
    rest = candidates[len(page) :]
    return commands.OverviewPage([each for each in found if each], rest[0][0] + 1 if rest else floor)


def _candidates(book: Book, search: Search, before: int, most: int) -> tuple[list[tuple[int, str]], int]:
    """The next that may match, as far as is known without a record, and the lowest number looked at."""
    prefix, live = search.prefix, book.present.unended if search.state == "live" else None

    def chosen(pairs: list[tuple[int, str]]) -> list[tuple[int, str]]:
        return [(n, id) for n, id in pairs if id.startswith(prefix) and (live is None or n in live)]

    found, floor = list[tuple[int, str]](), before
    for _ in range(_STRIDES):
        if floor and len(found) < most:
            stride, floor = _stride(book.disk_index, floor)
            found += chosen(stride)
    found += chosen(
        [(each.number, id) for id, each in book.rollouts.items() if floor <= each.number < before]
    )
    return nlargest(most + 1, reversed(found)), floor


def _stride(disk_index: DiskIndex, before: int) -> tuple[list[tuple[int, str]], int]:
    """An empty one reaches down to the next rollout, however many have been deleted in between."""

    def is_empty_from(first: int) -> bool:
        return all(number >= before for number, _ in disk_index.by_number(first, 1))

    first = max(0, before - _STRIDE)
    found = [each for each in disk_index.by_number(first, _STRIDE) if each[0] < before]
    return found, first if found else bisect_left(range(first), True, key=is_empty_from)


def _overview(number: int, id: str, book: Book, search: Search) -> Overview | None:
    ended = (branch := book.branch(id)).ended
    metadata = ended.metadata if ended and len(ended.metadata) <= limits.LISTED_METADATA_BYTES else b""
    line = Overview(number, id, ended.ending if ended else "live", branch.life, metadata)
    if branch.deleted_in or not (ended or branch.live) or search.state not in (None, line.state):
        return None
    engines = _add_calls(line, branch)
    if search.engine and not any(search.engine in each for each in engines):
        return None
    if search.idle_since_ms is not None and (line.active_ms is None or line.active_ms > search.idle_since_ms):
        return None
    if search.masked and ended:  # A live rollout's last reply has no proof yet.
        line.masked = book.read_from(id, branch, _masked)
    return None if (search.failed and not line.failed) or (search.masked and not line.masked) else line


def _masked(branch: Branch) -> int:
    """Delivered replies of a trained model that no sample trains on."""
    return sum(
        bool(verdict.left_out) or is_unrecorded(branch.calls[id].effort)
        for id, verdict in verdicts.judge(branch, None).items()
        if verdict.left_out != verdicts.NOT_TRAINED
    )


def _add_calls(line: Overview, branch: Branch) -> set[str]:
    """Returns their servers."""
    engines, dates, counted = set(), [], set()
    for call in branch.calls_in(None):
        line.calls += 1
        line.delivered += call.state is DELIVERED
        line.open += call.state is OPEN
        line.failed += call.state in (DROPPED, CUT_OFF, IN_DOUBT)
        if call.failure:
            line.failure = call.failure.brief
        if call.arrived_ms is not None:
            dates.append(call.arrived_ms)
        if effort := unpack_effort(call.effort):
            dates.append(effort.started_ms + effort.generated_ms)
            line.engine = effort.engine or line.engine
            engines.add(effort.engine)
            if effort.usage and not (call.adoption and call.adoption.source and call.effort in counted):
                counted.add(call.effort)  # Both calls of an adoption may have its one generation.
                line.prompt_tokens += effort.usage[0]
                line.completion_tokens += effort.usage[1]
    if dates:
        line.began_ms, line.active_ms = dates[0], max(dates)
    return engines

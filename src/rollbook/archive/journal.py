"""An archive's journal, which orders the clusters that use it. `core/cluster/journal.py` has the rule.

    journal/NUMBER_AFTER_STAMP_CLUSTER

An entry is an empty file, so it cannot rot and it fits on a full disk, and one listing reads them all. There
is one for each time that the run has changed hands or restarted. None is ever removed, since the save of a
checkpoint that it covers may arrive at any later time.
"""

import math
import re
from collections.abc import Sequence
from contextlib import suppress

from rollbook.archive.files import DAMAGE, Archive
from rollbook.core.cluster.journal import Entry, Event, Journal, has_passed
from rollbook.core.cluster.run import Run

FOLDER = "journal"
_ENTRY = re.compile(rf"{FOLDER}/([0-9]+)_([0-9]+\.[0-9]+)_([0-9]+)_(.+)")


async def read(archive: Archive) -> Journal:
    found = filter(None, map(_ENTRY.fullmatch, await archive.store.entries(FOLDER)))
    return Journal(tuple(Entry(int(each[1]), each[4], float(each[2]), int(each[3])) for each in found))


async def join(archive: Archive, run: Run) -> None:
    """What the cluster does next comes after all that the archive has. As a rule, this only lists."""
    if not (journal := await read(archive)).ends_with(run.cluster, run.stamp):
        await _append(archive, journal, run.cluster, run.latest_date, run.stamp)


async def _append(archive: Archive, journal: Journal, cluster: str, after: float, stamp: int = 0) -> int:
    """It writes and then looks, so of two clusters that take one number, at least one goes on to the next."""
    while True:
        number = journal.last + 1
        await archive.store.write(f"{FOLDER}/{number}_{float(after)}_{stamp}_{cluster}", b"")
        journal = await read(archive)
        if all(each.cluster == cluster for each in journal.entries if each.number == number):
            return number


async def number_for(archive: Archive, way: Sequence[Event], *, in_step: bool, may_add: bool = True) -> int:
    """For the last event of `way`, which is about to be written down. The others led to it.

    `in_step` is whether its cluster joins this journal before it acts. If no entry was made for the event,
    it goes before whatever has come of it, or else last. Without `may_add`, it then goes first.
    """
    *before, event = way
    journal = await read(archive)
    number = journal.covering(event)
    if event.early:
        return 0
    if number is not None and (in_step or number == journal.last):
        # It may have gone on from another cluster's checkpoint while it could not reach this archive.
        if not may_add or all((journal.covering(each) or 0) <= number for each in before):
            return number
    elif later := await _numbers_after(archive, journal, event):
        return min(later)
    if not may_add:
        return number or 0
    return await _append(archive, journal, event.cluster, max(0, math.nextafter(event.date, 0)))


async def _numbers_after(archive: Archive, journal: Journal, event: Event) -> list[int]:
    found = [each.number for each in journal.entries if each.cluster == event.cluster]
    found = [number for number in found if number > (journal.covering(event) or 0)]
    for name in await archive.names():
        with suppress(*DAMAGE):
            if (manifest := await archive.find(name)) and has_passed(manifest.way, event):
                found.append(manifest.number)
    return found

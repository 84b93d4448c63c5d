"""The fence between a prune and a save, which holds however long either of them is suspended.

    a prune                                 a save
    1. lists the files that it may delete   1. writes its manifest
    2. reads the manifests                  2. reads those lists
    3. deletes the files that none names    3. looks for its files
    4. removes its list                     4. answers only if all are there, and none is on a list

So either the prune sees the manifest, or the save sees the list, or it sees that the files have gone.
A prune that has died looks like one that will wake, so its list stays, and saves never use those names again.
So it is with a file whose deletion took several tries, since the first may still be on its way.

A full disk has no room for a list. Then an empty file beside the manifests stands for each of a few files.
"""

import uuid
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager
from typing import NamedTuple

from rollbook.archive.files import DATA, MANIFESTS, Archive, encode
from rollbook.archive.stores import NoRoom

_FOLDER, _SUFFIX, _MARK = "doomed", ".list", ".doomed"
_MARKED_AT_ONCE = 8
"""So few that their directory is unlikely to need another block."""


class Doomed(NamedTuple):
    files: list[str]
    for_good: list[str]
    """The files that are put here stay doomed in any case."""


@asynccontextmanager
async def dooming(archive: Archive, sizes: dict[str, int]) -> AsyncIterator[Doomed]:
    """All of these, or on a full disk the largest few.

    The list outlasts an error, since a deletion that seemed to fail may still take effect.
    """
    try:
        doomed, records = Doomed(list(sizes), []), [await _doom(archive, sizes)]
    except NoRoom:
        doomed = Doomed(sorted(sizes, key=sizes.__getitem__)[-_MARKED_AT_ONCE:], [])
        own = uuid.uuid4().hex
        records = [f"{MANIFESTS}/{own}.{file.partition('/')[2]}{_MARK}" for file in doomed.files]
        for name in records:
            await archive.store.write(name, b"")
    yield doomed
    if doomed.for_good:
        await _doom(archive, doomed.for_good)
    for name in records:
        await archive.store.delete(name)


async def _doom(archive: Archive, files: Collection[str]) -> str:
    name = f"{_FOLDER}/{uuid.uuid4().hex}{_SUFFIX}"
    await archive.store.write(name, encode(sorted(files)))
    return name


async def doomed_files(archive: Archive) -> frozenset[str]:
    marks = (name for name in await archive.store.entries(MANIFESTS) if name.endswith(_MARK))
    found = {f"{DATA}/{name.removesuffix(_MARK).partition('.')[2]}" for name in marks}
    for name in await archive.store.entries(_FOLDER):
        if name.endswith(_SUFFIX) and (data := await archive.store.read(name)) is not None:
            found.update(archive.decode(name, data, list[str]))
    return frozenset(found)

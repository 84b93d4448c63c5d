"""The fence between a prune and a save, which holds however long either of them is suspended.

    a prune                                 a save
    1. lists the files that it may delete   1. writes its manifest
    2. reads the manifests                  2. reads those lists
    3. deletes the files that none names    3. looks for its files
    4. removes its list                     4. answers only if all are there, and none is on a list

So either the prune sees the manifest, or the save sees the list, or it sees that the files have gone.
A prune that has died looks like one that will wake, so its list stays, and saves never use those names again.
So it is with a file whose deletion took several tries, since the first may still be on its way.
"""

import uuid
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager

from rollbook.archive.files import Archive, encode

_FOLDER, _SUFFIX = "doomed", ".list"


@asynccontextmanager
async def dooming(archive: Archive, files: Iterable[str]) -> AsyncIterator[list[str]]:
    """The list outlasts an error, since a deletion that seemed to fail may still take effect.

    The files that are put in the list which it gives stay doomed in any case.
    """
    name, for_good = await _doom(archive, files), list[str]()
    yield for_good
    if for_good:
        await _doom(archive, for_good)
    await archive.store.delete(name)


async def _doom(archive: Archive, files: Iterable[str]) -> str:
    name = f"{_FOLDER}/{uuid.uuid4().hex}{_SUFFIX}"
    await archive.store.write(name, encode(sorted(files)))
    return name


async def doomed_files(archive: Archive) -> frozenset[str]:
    found: set[str] = set()
    for name in await archive.store.entries(_FOLDER):
        if name.endswith(_SUFFIX) and (data := await archive.store.read(name)) is not None:
            found.update(archive.decode(name, data, list[str]))
    return frozenset(found)

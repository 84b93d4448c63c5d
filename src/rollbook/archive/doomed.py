"""The fence between a prune and a save, which holds however long either of them is suspended.

    a prune                                 a save
    1. lists the files that it may delete   1. writes its manifest
    2. reads the manifests                  2. reads those lists
    3. deletes the files that none names    3. looks for its files
    4. removes its list                     4. answers only if all are there, and none is on a list

So either the prune sees the manifest, or the save sees the list, or it sees that the files have gone.
A prune that has died looks like one that will wake, so its list stays, and saves never use those names again.
So it is with a file whose deletion took several tries, since the first may still be on its way.
A damaged list may have named any file. So a stand-in lists all that are there, and new ones get salted names.

A full store has no room for a list. Then an empty file beside the manifests stands for each of a few files.
"""

import logging
import uuid
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from rollbook.archive.files import DAMAGE, DATA, DOOMED, MANIFESTS, Archive, digest_of, encode
from rollbook.core.errors import ApiError

logger = logging.getLogger(__name__)

LIST_SUFFIX, _SUFFIX = ".list", ".doomed"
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
    except ApiError:  # Servers have no common word for a quota. In an outage the empty files fail too.
        doomed = Doomed(sorted(sizes, key=sizes.__getitem__)[-_MARKED_AT_ONCE:], [])
        own = uuid.uuid4().hex
        records = [f"{MANIFESTS}/{own}.{file.partition('/')[2]}{_SUFFIX}" for file in doomed.files]
        for name in records:
            await archive.store.write(name, b"")
    yield doomed
    if doomed.for_good:
        await _doom(archive, doomed.for_good)
    for name in records:
        await archive.store.delete(name)


async def _doom(archive: Archive, files: Collection[str]) -> str:
    name = f"{DOOMED}/{uuid.uuid4().hex}{LIST_SUFFIX}"
    await archive.store.write(name, encode(sorted(files)))
    return name


async def doomed_files(archive: Archive) -> frozenset[str]:
    """With the names of the damaged lists, which are the salt."""
    markers = (name for name in await archive.store.entries(MANIFESTS) if name.endswith(_SUFFIX))
    found = {f"{DATA}/{name.removesuffix(_SUFFIX).partition('.')[2]}" for name in markers}
    for name in await archive.store.entries(DOOMED):
        if name.endswith(LIST_SUFFIX):
            found.update(await _listed(archive, name))
    return frozenset(found)


async def _listed(archive: Archive, name: str) -> list[str]:
    for _ in range(2):  # One bad answer must not get every file written again.
        with suppress(*DAMAGE):
            data = await archive.store.read(name)
            return [] if data is None else archive.decode(name, data, list[str])
    stand_in = f"{DOOMED}/{digest_of(name.encode())}{LIST_SUFFIX}"
    if not (files := await _listed(archive, stand_in)):
        logger.warning("%s of %s is damaged, so no file that is there now is reused.", name, archive.location)
        files = [name, *await archive.sizes()]
        await archive.store.write(stand_in, encode(files))
    return [name, *files]

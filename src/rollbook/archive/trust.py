"""Which parts of an earlier save a later one uses without reading them. See journal/what-a-save-reads.md."""

from typing import NamedTuple

from rollbook.archive.files import DATA, MANIFESTS, Archive, Manifest, manifest_file
from rollbook.archive.readback import marked_files

PATROL_BYTES = 2**30
"""How much each save reads of the parts that nothing speaks against. Only reading finds silent rot."""


class Trust(NamedTuple):
    indexes: frozenset[str] = frozenset()
    """Those of the parts that need no reading."""
    patrolled_to: tuple[int, int] | None = None


async def trust_in(archive: Archive, manifest: Manifest) -> Trust:
    """All but those whose turn it is, and those with a file that is marked or has been written since.

    Turns go from new blocks to old. The other way, a run that grew fast enough would never end a lap.
    """
    parts = sorted(manifest.parts, key=lambda part: part.position, reverse=True)
    if last := manifest.patrolled_to:
        parts.sort(key=lambda part: part.position >= last)
    rest, read = iter(parts), 0
    for reached in rest:
        if (read := read + sum(reached.files.values())) >= PATROL_BYTES:
            break
    else:
        return Trust()
    if not (saved := (await archive.store.entries(MANIFESTS)).get(manifest_file(manifest.checkpoint.name))):
        return Trust()
    marked = await marked_files(archive, manifest)
    untouched = {
        file: entry.size
        for file, entry in (await archive.store.entries(DATA)).items()
        if entry.modified <= saved.modified and file not in marked
    }
    indexes = frozenset(part.index for part in rest if part.files.items() <= untouched.items())
    return Trust(indexes, reached.position)

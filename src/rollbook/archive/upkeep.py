"""Checking and pruning an archive, with no cluster."""

import re
import uuid
from collections.abc import Sequence
from typing import NamedTuple

from rollbook.archive.doomed import dooming
from rollbook.archive.files import MANIFESTS, Archive, Manifest, manifest_file
from rollbook.archive.turns import Busy, turn

_OURS = re.compile(r"data/[0-9a-f]{32}\.(index|pack|metadata|partial)")


class Pruned(NamedTuple):
    dropped: list[str]
    files: dict[str, int]
    """The deleted data files, with their sizes."""
    put_off: bool = False
    """A save may be using the spare files, so they are left to the next prune."""
    unsure: Sequence[str] = ()
    """The dropped checkpoints of which a first try at the deletion may still be on its way."""


async def verify(archive: Archive, *manifests: Manifest) -> None:
    """Read all that loading them would, and raise what it would."""
    for manifest in manifests:
        await archive.require_files(manifest)
        await archive.checkpoint(manifest)
    for part in {part.index: part for manifest in manifests for part in manifest.parts}.values():
        await archive.check(part)


async def prune(archive: Archive, keep: int | None, drop: Sequence[str], *, dry_run: bool = False) -> Pruned:
    """Remove the checkpoints in `drop` and all but the newest `keep`, then the files that no other one needs.

    Manifests go first, so a prune that is cut short leaves only spare files. A damaged manifest that is not
    in `drop` stops it, since nothing then says which files are needed. The manifests are read twice, and a
    file goes only if neither reading needs it.
    """
    for unknown in set(drop) - set(await archive.names()):
        await archive.manifest(unknown)
    kept = await archive.manifests(leaving_out=drop)
    old, kept = (kept[:-keep], kept[-keep:]) if keep else ([], kept)
    if old:  # Good checkpoints must not make way for broken ones.
        await verify(archive, *kept)
    dropped = [*dict.fromkeys(drop), *(manifest.checkpoint.name for manifest in old)]
    ours = {file: size for file, size in (await archive.sizes()).items() if _OURS.fullmatch(file)}
    spare = _unneeded(ours, kept)
    if dry_run:
        return Pruned(dropped, spare)
    for name in dropped:
        await archive.note_pruned(name)
    unsure = [name for name in dropped if not await archive.store.delete(manifest_file(name))]
    if not spare:
        return Pruned(dropped, spare, unsure=unsure)
    try:
        async with turn(archive.store, "prune"), dooming(archive, spare) as for_good:
            spare = _unneeded(spare, await _every_manifest(archive))  # A save may have ended meanwhile.
            for_good += [file for file in spare if not await archive.store.delete(file)]
    except Busy:
        return Pruned(dropped, {}, put_off=True, unsure=unsure)
    return Pruned(dropped, spare, unsure=unsure)


async def _every_manifest(archive: Archive) -> list[Manifest]:
    """A gateway's own page, or a lost mount, reads as an empty listing. So this one must have a new file."""
    await archive.store.write(proof := f"{MANIFESTS}/zzzz-{uuid.uuid4().hex}.proof", b"")
    try:
        return await archive.manifests_of(await archive.names(proof))
    finally:
        await archive.store.delete(proof)


def _unneeded(sizes: dict[str, int], kept: list[Manifest]) -> dict[str, int]:
    needed = {file for manifest in kept for file in manifest.files}
    return {file: size for file, size in sizes.items() if file not in needed}

"""What each shard will hold of a checkpoint, worked out before its ended rollouts are read."""

import asyncio
import struct
from collections.abc import Iterator

from rollbook.archive import files
from rollbook.archive.files import DAMAGE, Archive, Manifest, Part
from rollbook.core.call import Stamp
from rollbook.core.cluster.placement import shard_of, shard_with
from rollbook.core.facts import SavedRollout
from rollbook.core.saved import totals
from rollbook.core.tally import Tally

DIGEST_BYTES = 8
_SHARE = struct.Struct("<IQ")


def shares_of(rollouts: list[SavedRollout]) -> bytes:
    tallies = (sum(totals(each.calls)[0].values(), Tally()) for each in rollouts)
    return b"".join(_SHARE.pack(tally.rows, tally.digest) for tally in tallies)


def digests_in(part: Part) -> Iterator[bytes]:
    digests = part.ended or b""
    return (digests[at : at + DIGEST_BYTES] for at in range(0, len(digests), DIGEST_BYTES))


def may_have_uncounted(part: Part) -> bool:
    """Whether any of its ended rollouts may add nothing to its tally."""
    return part.shares is None or not all(rows for rows, _ in _SHARE.iter_unpack(part.shares))


def says(manifest: Manifest, part: Part, shards: int) -> bool:
    """Whether the manifest alone shows how the part's calls divide among this many shards."""
    return part.ended is not None and (part.shares is not None or len(manifest.checkpoint.cuts) % shards == 0)


async def by_shard(archive: Archive, manifest: Manifest, shards: int) -> list[Tally] | None:
    """The calls that a restore keeps, which are all but the owed. None if the archive does not say."""
    found = await asyncio.to_thread(_from_manifest, manifest, shards)
    owed, held = Stamp(manifest.checkpoint.epoch, held=True), 0
    for part in manifest.parts:
        if part.tally.rows and not says(manifest, part, shards):
            try:
                rollouts = await archive.rollouts(part)
            except DAMAGE:  # The live rollouts are in, and need not wait until the past has been repaired.
                return None
            for rollout in rollouts:
                tallies, _ = totals(rollout.calls)
                held += tallies.pop(owed, Tally()).rows
                found[shard_of(rollout.id, shards)] += sum(tallies.values(), Tally())
    return found if held == files.total(manifest.checkpoint.cuts).held else None


def _from_manifest(manifest: Manifest, shards: int) -> list[Tally]:
    found = [Tally()] * shards
    for part in (each for each in manifest.parts if says(manifest, each, shards)):
        if part.shares is None or len(manifest.checkpoint.cuts) % shards == 0:
            found[part.shard % shards] += part.tally
        else:
            for digest, (rows, total) in zip(digests_in(part), _SHARE.iter_unpack(part.shares), strict=False):
                found[shard_with(digest, shards)] += Tally(rows, 0, total)
    return found

"""Whether a load fits on the hosts' disks and leaves them above their `full` thresholds, so that calls go
on.
"""

from collections import Counter

from rollbook.archive import files
from rollbook.archive.files import Archive, Manifest, Part
from rollbook.core.cluster import space
from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB
from rollbook.protocol.process import Process
from rollbook.protocol.room import gauge
from rollbook.protocol.waiting import every

_INDEX_GROWTH = 4
"""An archive's indexes are compressed, and the ledger's records are not."""


async def require_room(process: Process, archive: Archive, manifest: Manifest, rows_in: int) -> None:
    """`rows_in` have been loaded already. A host that does not answer is not written to either."""
    run, placements = process.view.run, process.view.placements
    copies = Counter(host for placement in placements for host in space.written_to(run, placement))
    a_shard = {host: shard for shard, placement in enumerate(placements) for host in placement.members}
    gauged = await every(gauge(process, host, a_shard[host]) for host in copies)
    spare = {host: max(found.spare, 0) for host, found in zip(copies, gauged, strict=True) if found}
    parts, rows = manifest.parts, files.total(manifest.parts).rows
    left = 1 - rows_in / rows if rows else 1
    indexes = sum(part.files[part.index] for part in parts)

    def shortfall(row_bytes: int) -> str | None:
        for host, room in spare.items():
            needed = left * (row_bytes + _INDEX_GROWTH * indexes) * copies[host] / len(placements)
            if needed > room:
                return f"needs {needed / MIB:,.0f} MiB on host {host}, which can spare {room / MIB:,.0f} MiB"
        return None

    # Its packs may also have rows that only other checkpoints need, but it takes longer to find out.
    metadata = manifest.metadata[1] if manifest.metadata else 0
    if shortfall(sum(manifest.files.values())) and (
        what := shortfall(metadata + await _row_bytes(archive, parts))
    ):
        advice = "Delete ended rollouts and old checkpoints, or give that host more space, and load it again."
        raise ApiError(507, "disk_full", f"Checkpoint {manifest.checkpoint.name} {what}. {advice}")


async def _row_bytes(archive: Archive, parts: list[Part]) -> int:
    size = 0
    for part in parts:
        size += sum(call.size for rollout in await archive.rollouts(part) for call in rollout.calls)
    return size

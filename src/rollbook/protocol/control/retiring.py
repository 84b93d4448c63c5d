"""Telling every shard of retired ids. Each range only grows, so any request may be repeated or late."""

from rollbook.core import commands, limits
from rollbook.core.errors import ApiError
from rollbook.core.shard.state.summary import joined
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.shard_client import ShardClient


async def spread(ledger: ShardClient, ranges: dict[str, str], timeline: int = 0) -> dict[str, str]:
    """Returns all that any shard has. With no `ranges` it only reads. `timeline` is that of a checkpoint."""
    command = commands.Retire(ranges, frozen=min(timeline, 0))
    answers = await every(ledger.ask(shard, command, 0) for shard in ledger.shards)
    return joined(*(each.ranges for each in answers if isinstance(each, commands.RetiredRanges)))


async def retire(shards: Shards, first: str, before: str) -> str:
    """Returns where the range from `first` ends now."""
    if len(first) != len(before) or before < first:
        raise ApiError(400, "invalid_request", "`before` must be as long as `first`, and not sort before it.")
    known = await spread(ledger := shards.session.ledger, {})
    if before == first:
        return known.get(first, first)
    if first not in known and len(known) >= limits.RETIRED_RANGES:
        message = f"The run has {len(known)} retired ranges. Extend one, by giving its `first` again."
        raise ApiError(409, "too_many_ranges", message)
    return (await spread(ledger, {first: before}))[first]

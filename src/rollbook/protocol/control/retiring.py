"""Telling every shard of retired ids. Each range only grows, so any request may be repeated or late."""

from rollbook.core import commands, limits
from rollbook.core.errors import ApiError
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.shard_client import ShardClient


async def spread(ledger: ShardClient, ranges: dict[str, str]) -> dict[str, str]:
    """Returns all that any shard has. With no `ranges` it only reads."""
    merged: dict[str, str] = {}
    for answer in await every(ledger.ask(shard, commands.Retire(ranges), 0) for shard in ledger.shards):
        assert isinstance(answer, commands.RetiredRanges)
        merged |= {first: max(before, merged.get(first, first)) for first, before in answer.ranges.items()}
    return merged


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

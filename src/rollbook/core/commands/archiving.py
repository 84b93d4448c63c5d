"""Reading a checkpoint out of a shard to save it, and loading a saved one into a shard."""

from rollbook.core.commands.base import Message, Scope
from rollbook.core.facts import SavedRollout
from rollbook.core.saved import SavedCall


class ListBlocks(Message):
    """Answered by `Blocks`."""

    scope: Scope
    since: int


class Blocks(Message):
    changed: dict[int, bool]
    """For each block, whether it may differ from the same timeline's checkpoint `since`."""


class ReadBlock(Message):
    """Answered by `BlockPage`."""

    scope: Scope
    block: int
    skip: int = 0
    skip_calls: int = 0
    """Of the first rollout."""


class BlockPage(Message):
    items: list[SavedRollout]
    skip: int | None
    ahead: list[SavedCall] = []
    """Calls of the next rollout, which is too long for one page. Its item will have only its last ones."""


class ReadTombstones(Message, tag="ReadGraves"):
    """What a checkpoint keeps of the rollouts that are in no block. Answered by `TombstonePage`."""

    scope: Scope
    after: str = ""
    skipped: frozenset[int] = frozenset()
    """Of these groups, only the digests are wanted."""


class TombstonePage(Message, tag="GravePage"):
    items: dict[int, list[SavedRollout]]
    """By group. See `transfer.read_tombstones`."""
    digests: dict[int, int]
    """Add them up over all pages. While a group's sum stays the same in a timeline, so do its items."""
    after: str | None


class Import(Message):
    """Add to a frozen timeline. A rollout's calls must come in order, but may come in several commands."""

    timeline: int
    rollouts: list[SavedRollout]
    rows: dict[str, bytes]


class WriteOff(Message):
    """Give up the next records that no copy has, for the sake of a frozen timeline. Answered by `Scanned`."""

    timeline: int
    after: str | None = None


class Scanned(Message):
    after: str | None
    """None at the end."""


class CountLoaded(Message):
    """What a frozen timeline has so far. Answered by `ShardSeal`."""

    scope: Scope


class Freeze(Message):
    """Seal a frozen timeline. Answered by `ShardSeal`."""

    scope: Scope

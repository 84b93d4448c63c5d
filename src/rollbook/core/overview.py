"""A rollout in one line, for someone who is looking for those that went wrong."""

from typing import Literal

from msgspec import Struct

from rollbook.core.effort import Failure

RolloutState = Literal["live", "finished", "cancelled"]


class Search(Struct, frozen=True, array_like=True, gc=False):
    """A rollout must meet every condition that is given."""

    prefix: str = ""
    state: RolloutState | None = None
    failed: bool = False
    engine: str = ""
    """Part of the address of a server that any of its calls went to."""
    idle_since_ms: int | None = None
    masked: bool = False


class Overview(Struct, array_like=True, gc=False):
    number: int
    rollout: str
    state: RolloutState
    life: int
    metadata: bytes
    calls: int = 0
    delivered: int = 0
    open: int = 0
    failed: int = 0
    began_ms: int | None = None
    active_ms: int | None = None
    """When a call last arrived, or came back from the model."""
    prompt_tokens: int = 0
    completion_tokens: int = 0
    engine: str = ""
    failure: Failure | None = None
    """These two are the latest."""
    masked: int | None = None
    """It is counted only for a search for those."""

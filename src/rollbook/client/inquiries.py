"""What the cluster answers when asked what happened to a call or a rollout."""

from typing import Any, Literal

from msgspec import Struct

from rollbook.client.records import Failure, ForkedFrom, Parent, Particulars, Record, RolloutState, Usage


class ListedRollout(Record):
    rollout: str
    state: RolloutState
    life: int
    calls: int
    delivered: int
    open: int
    failed: int
    """Its calls that are abandoned or in doubt."""
    began_at: float | None
    active_at: float | None
    """When a call last arrived, or came back from the model."""
    idle_s: float | None
    usage: Usage | None
    """Of all its calls."""
    engine: str | None
    failure: Failure | None
    """These two are the latest."""
    metadata: Any
    """Its ending's, or None if that is over 4 KiB."""
    masked: int | None = None
    """Its replies that no sample trains on, if the search was for those."""


class RolloutList(Record):
    rollouts: list[ListedRollout]
    cursor: str | None
    """Only the last page has none. Any page may be short."""
    timeline: int


class TreeCall(Particulars):
    id: str
    parent: Parent
    worker: str
    epoch: int
    fate: str
    cause: str | None
    replays: int
    first_checkpoint: str | None
    """From this one on, the present timeline's checkpoints hold it."""
    kind: Literal["delivered", "held"] | None
    """Its kind in that one."""
    held_by: str | None
    """The rolling checkpoint whose hold keeps its reply back."""
    trained: bool = False
    """Whether the rollout's samples, if they were read now, would train on it."""
    proof: str | None = None
    left_out: str | None = None
    """Why they would not."""


class Cut(Struct):
    """The checkpoints whose gate closed between the arrival of the call `after` and that of the next."""

    after: str
    first: str
    last: str
    checkpoints: int


class Tree(Record):
    rollout: str
    state: RolloutState
    timeline: int
    calls: list[TreeCall]
    """In order of arrival."""
    cuts: list[Cut]
    life: int = 1
    metadata: Any = None
    """What `finish` was given."""
    forked_from: ForkedFrom | None = None


class Sighting(Struct):
    worker: str | None
    what: str
    text: str


class Verdict(Struct):
    name: str
    holds: bool
    reason: str
    why: str


class Explanation(TreeCall, kw_only=True):
    """The `fate` of a call that the present timeline lacks is `discarded`, `deleted` or `archived`."""

    rollout: str
    summary: str
    training: str
    """Why samples train on it, or do not."""
    lineage: str
    sightings: list[Sighting]
    checkpoint: Verdict | None
    request: dict[str, Any] | None = None
    """With a verified parent, it has only the messages that follow the parent's reply."""
    reply: dict[str, Any] | None = None

"""Where a rollout's replies are generated. Field order is a stored format."""

from typing import NamedTuple


class EngineQueue(NamedTuple):
    """One prefix cache and one queue."""

    server: str
    """Its URL, with no password."""
    rank: int | None = None
    """Its data parallel rank, if it was known to have several."""

"""What a worker's drawing of one reply takes from the call's shard, and gives back."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import lru_cache
from hashlib import blake2b
from typing import Protocol

from msgspec import msgpack

from rollbook.core.errors import ApiError
from rollbook.core.models import Overrides
from rollbook.core.weights import Weights


class Saves(Protocol):
    """The tokens that a call's shard keeps of its generation."""

    async def take_up(self) -> list[bytes]:
        """The chunks that it is to go on from, if any. Its saves add to them as draw 0."""

    async def save(self, draw: int, index: int, data: bytes) -> bool:
        """One at a time, in order. False if the shard wants no more of that draw."""


@dataclass(slots=True)
class Drawing:
    salt: str = ""
    """An engine shares cached prefixes only among requests that have the same one."""
    draws: int = 0
    """How many generations of the reply have begun, those of earlier calls included."""
    refused_draws: int = 0
    """Those that were lost before a refusal, which the worker may yet get round."""
    admission: Callable[[], Awaitable[None]] | None = None
    """While the gate keeps the call. It may get its request ready, but awaits this before it sends any."""
    overrides: Overrides | None = None
    pinned_name: str | None = None
    """The name that its request was given in place of the agent's or the file's, if any."""
    sent_name: str | None = None
    """The one that its last tokens were asked for under, if that has replaced it since."""
    strict: bool = False
    """One of its tools is."""
    unexpanded: list[int] | None = None
    """The ids to send for a history with media, with one placeholder for each medium. They are cleared
    if the engine's own rendering has to be used after all."""
    hold_bytes: Callable[[int], object] = bool
    """Told the size of a body that it keeps besides its request, or the negative once that is freed."""
    saves: Saves | None = None
    inherits: bool = False
    """An earlier generation, which is not among the `draws`, may have saved tokens. Going on clears this."""
    saved: list[bytes] | None = None
    """Those, once they have been asked for."""
    saved_draws: int = 0
    unread_s: float = 0.0
    """How long the engine's last answer waited for this worker to read it."""
    waited_s: float = 0.0
    """How long the call has waited in all: to reach the model, and for each of its answers to be read."""
    is_held: Callable[[], bool] = bool
    """Whether a pause would hold the reply if it were finished now."""
    give_up: Callable[[ApiError], Awaitable[None]] | None = None
    """Answers the call's client with an error, and returns once the client's retry asks for the reply."""
    engine: str = ""
    usage: tuple[int, int] | None = None
    unrecorded: bool = False
    """These three are as in `Effort`."""


@lru_cache(1)
def salt_for(cluster: str, timeline: int, weight_version: str | None, *named: Weights | str) -> str:
    """For a rollout that starts now. After a restore, a version's name is given to other weights."""
    return _digest(msgpack.encode((cluster, timeline, weight_version, *named)))


def with_agents_salt(salt: str, own: bytes) -> str:
    return _digest(salt.encode() + own) if own else salt


def _digest(data: bytes) -> str:
    return blake2b(data, digest_size=12).hexdigest()

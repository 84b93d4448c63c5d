"""Several models, and rollouts with settings of their own.

A rollout's id says whether it has either, so that every timeline and a second cluster agree on it.
"""

from rollbook.core.models import Overrides, Settings, Source
from rollbook.sim.history import Prompt
from rollbook.sim.world import World, digest

_SOURCES = (None, None, None, None, Source("rival", True), Source("judge", False), Source("judge", False))


def id_prefix(world: World) -> str:
    return "r" + "m" * world.tends("models", 0.7) + "s" * world.tends("starts", 0.6)


def source_of(prompt: Prompt) -> Source | None:
    return _SOURCES[prompt.digest[3] % len(_SOURCES)] if prompt.rollout.startswith("rm") else None


def settings_of(rollout: str) -> Settings | None:
    if not rollout.startswith(("rs", "rms")):
        return None
    drawn = digest(rollout.encode())
    calls, tokens = (None, 1, 2, 4)[drawn[1] % 4], (None, None, 3, 6)[drawn[2] % 4]
    return Settings(Overrides(f"adapter of {rollout}"), bool(drawn[0] % 4), calls, tokens)

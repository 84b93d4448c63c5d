"""Which of a trainer's ranks reads a rollout."""

from hashlib import blake2b

from msgspec import Struct


class Part(Struct, frozen=True, array_like=True, gc=False):
    rank: int = 0
    world: int = 1
    group_until: str = ""
    """Rollouts whose ids are equal up to this character have one rank."""

    def rank_of(self, rollout: str) -> int:
        group = rollout.partition(self.group_until)[0] if self.group_until else rollout
        return int.from_bytes(blake2b(group.encode(), digest_size=8).digest()) % self.world

    def has(self, rollout: str) -> bool:
        return self.world == 1 or self.rank_of(rollout) == self.rank

    def __str__(self) -> str:
        grouping = f"grouped until {self.group_until!r}" if self.group_until else "with no grouping"
        return f"part {self.rank}/{self.world} {grouping}"

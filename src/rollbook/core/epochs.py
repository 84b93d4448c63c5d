"""Things that are true of a call in some checkpoints and not in others.

A checkpoint copies nothing, so whatever is learned of a call is kept with the epoch in which it was learned.
Here an epoch stands for its checkpoint, and None for the present.
"""

from bisect import bisect_left, bisect_right

Flag = tuple[int, ...]
"""The rising epochs at which it was set, cleared, set again, and so on."""

Counts = tuple[tuple[int, int], ...]
"""Rising epochs, each with the value of a rising count from then on."""


def is_set(flag: Flag, epoch: int | None) -> bool:
    return bool((bisect_right(flag, epoch) if epoch else len(flag)) % 2)


def switched(flag: Flag, epoch: int, *, on: bool) -> Flag:
    """The same before `epoch`, and `on` ever after."""
    earlier = flag[: bisect_left(flag, epoch)]
    return earlier if is_set(earlier, None) == on else (*earlier, epoch)


def postponed(flag: Flag, epoch: int, *, was: bool) -> Flag:
    """What it became in the epoch before `epoch` counts only from `epoch` on. Until then it `was` so."""
    return switched(switched(flag, epoch - 1, on=was), epoch, on=is_set(flag, None))


def flag_as_of(flag: Flag, epoch: int) -> Flag:
    """What checkpoint `epoch` passes on to a restore or an archive."""
    return flag[: bisect_right(flag, epoch)][-1:] if is_set(flag, epoch) else ()


def count_in(counts: Counts, epoch: int | None) -> int:
    return max((count for since, count in counts if not epoch or since <= epoch), default=0)


def raised(counts: Counts, epoch: int, count: int) -> Counts:
    return (*(each for each in counts if each[0] < epoch), (epoch, count))


def counts_as_of(counts: Counts, epoch: int) -> Counts:
    return tuple(each for each in counts if each[0] <= epoch)[-1:]

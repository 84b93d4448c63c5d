"""Whether the ranks of a timed run read every ending once, and how far behind they were."""

from collections import Counter
from collections.abc import Iterator

from rollbook.drill.record import Record

Key = tuple[int, str]
"""A timeline and a rollout."""


def problems(record: Record) -> Iterator[str]:
    yield from (f"Rank {each.rank}: {each.problem}" for each in record.followed if each.problem)
    given = Counter((each.timeline, rollout) for each in record.followed for rollout in each.rollouts)
    yield from (f"{rollout} was read {times} times." for (_, rollout), times in given.items() if times > 1)
    first, world = record.start.timeline, record.start.settings.get("readers", 0)
    for timeline in [first, *(each.timeline for each in record.restores)] if world else ():
        caught_up = {e.rank: e.caught_up for e in record.followed if e.timeline == timeline and e.caught_up}
        if behind := sorted(set(range(world)) - caught_up.keys()):
            yield f"These ranks never caught up in timeline {timeline}: {behind}."
            continue
        for key, at in _endings(record).items():
            if key[0] == timeline and at < min(caught_up.values()) and key not in given:
                yield f"No rank was given {key[1]}, which had ended in timeline {timeline}."


def readings(record: Record) -> list[tuple[float, float]]:
    """When each rollout's samples had been read, and how long that was after its ending's answer."""
    ended = _endings(record)
    read = (((each.timeline, name), at) for each in record.followed for name, at in each.rollouts.items())
    return [(at, at - ended[key]) for key, at in read if key in ended]


def lags_s(record: Record) -> tuple[list[float], list[float]]:
    """From each ending's answer until its samples had been read, and until it had been deleted."""
    ended = _endings(record)
    gone = (((each.timeline, name), each.ended) for each in record.deletions for name in each.rollouts)
    return [lag_s for _, lag_s in readings(record)], [at - ended[key] for key, at in gone if key in ended]


def _endings(record: Record) -> dict[Key, float]:
    words = (each for each in record.words if each.verb in ("finish", "cancel") and each.status == 200)
    return {(each.timeline, each.rollout): each.ended for each in sorted(words, key=lambda each: -each.ended)}

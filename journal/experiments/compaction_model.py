"""What compaction moves and keeps, by how much waste the running rollouts may leave. No real code runs.

Rollouts have a first row of 50 KB and then rows of 12 KB, and are deleted as they end.
"""

import heapq
from itertools import count
from random import Random

ROLLOUTS, SECONDS, FIRST, ROW = 300, 6000, 50, 12


def run(slack, kept, turns):
    """Returns the bytes moved for each new one, and the log's mean size over that of the running rollouts."""
    random, ids = Random(1), count()
    size, oldest, running, pins, left = {}, {}, set(), [], {}
    due = sorted((random.uniform(0, 260), -1) for _ in range(ROLLOUTS))
    end = live = active = new = moved = 0
    sizes, checkpoint_at = [], 600
    while (now := due[0][0]) < SECONDS:
        if (id := heapq.heappop(due)[1]) < 0:
            running.add(id := next(ids))
            size[id], oldest[id], left[id] = 0, end, turns(random)
        row = ROW if size[id] else FIRST
        size[id], end, live, active, new = size[id] + row, end + row, live + row, active + row, new + row
        left[id] -= 1
        dying = set()
        if not left[id]:
            running.remove(id)
            active, dying = active - size[id], {id}
        heapq.heappush(due, (now + min(80, random.lognormvariate(1.3, 1)) + 2.8, id if left[id] else -1))
        if kept and now > checkpoint_at:
            checkpoint_at += 600
            pins.append(set(running))
            dying |= pins.pop(0) - running if len(pins) > kept else set()
        for each in (each for each in dying if not any(each in pin for pin in pins)):
            live -= size.pop(each)
            del oldest[each]
        while (whole := end - oldest[first := next(iter(oldest))]) - live > whole / 3 + slack * active:
            del oldest[first]
            oldest[first], end, moved = end, end + size[first], moved + size[first]
        if now < SECONDS / 2:
            new = moved = 0
        else:
            sizes.append(whole / active)
    return moved / new, sum(sizes) / len(sizes)


if __name__ == "__main__":
    lengths = {"33 turns": lambda _: 33, "uneven": lambda random: 1 + int(random.expovariate(1 / 32))}
    for name, turns in lengths.items():
        for kept in 0, 2:
            cells = (run(slack, kept, turns) for slack in (0, 0.25, 0.5, 1, 2))
            print(f"| {name} | {kept} |", *(f"{moved:.2f}, {size:.1f} |" for moved, size in cells))

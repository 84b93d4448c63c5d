"""A fixed piece of work, whose instructions are the unit of the ruler's budget. Never change it.

Like a call, it is mostly Python's own work, with some passes over bytes. The argument says how often.
"""

import asyncio
import json
import sys
from dataclasses import dataclass, replace

TEXT = json.dumps([{"role": "user", "content": f'line "{number}"\n' * 400} for number in range(20)]).encode()


@dataclass(frozen=True)
class Row:
    name: str
    number: int


async def step(rows, number):
    for turn in range(10):
        row = rows.setdefault(name := f"row-{number}-{turn % 3}", Row(name, 0))
        rows[name] = replace(row, number=max(row.number, turn) + len(name.split("-")))
    await asyncio.sleep(0)


async def work(times):
    for _ in range(times):
        rows = {"messages": json.loads(TEXT)}
        await asyncio.gather(*(step(rows, number) for number in range(20)))


asyncio.run(work(int(sys.argv[1])))

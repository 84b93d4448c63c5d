"""One shard whose leader can read only so many rows a second, and a crowd that would fill it for seconds.

python -m tests.sim.congested    # Prints how much of that it stores, for each round and number of senders.
"""

import asyncio
import dataclasses
from contextlib import ExitStack
from functools import partial
from itertools import product
from multiprocessing import Pool
from unittest.mock import patch

from msgspec.structs import replace

from rollbook.sim import disk, uplink, world
from rollbook.sim.connection import Connection
from rollbook.sim.history import Generated
from rollbook.sim.loop import Scheduler
from rollbook.sim.network import Network
from rollbook.sim.oracle import live
from tests.sim.stage import perform

ROWS_PER_S = 100
SHAPE = {"shards": 1, "latency_s": 0.0002, "sync_s": 0.0005, "clock_skew": 0, "generate_s": 0.01}
SHAPE |= {"small_buffers": False, "churns": False}


def share_of_capacity(round_s, senders, row_bytes, plant=None):
    """Late in a crowd of 12 s, less any rows that were sent twice. Each sync takes `round_s`."""
    generate, deliver, readers, read_at = Connection.generate, Network._deliver, {}, []

    async def generate_large(self, call, *more):
        draft = await generate(self, call, *more)
        draft = replace(draft, row=draft.row + bytes(row_bytes))
        self._world.history.calls[call] = Generated(self.exchange, draft.mark, draft.row)
        return draft

    def read_slowly(self, source, peer, data, answer):
        then = partial(deliver, self, source, peer, data, answer)
        if len(data) < row_bytes or "/w" not in source.name:
            return then()
        reader = readers.setdefault(peer, uplink.Uplink(self._scheduler, ROWS_PER_S * row_bytes))
        rows = len(data) // row_bytes

        def read():
            read_at.extend([self._scheduler.now] * rows)
            then()

        return reader.send(source.name, rows * row_bytes - uplink._HEADER_BYTES, read)

    async def script(stage):
        await asyncio.sleep(1)
        stage.world.shape = dataclasses.replace(stage.world.shape, sync_s=round_s)
        about = stage.world.about
        stage.world.about = lambda mean: mean if mean == round_s else about(mean)
        calls = [stage.send(stage.workers[each % senders]) for each in range(12 * ROWS_PER_S)]
        for call in calls:
            await call.over
            assert call.exchange.read, f"A call got {call.exchange.error}."

    with ExitStack() as stack:
        for owner, name, value in (
            (live, "check_write", lambda *_: None),  # At these sizes it takes minutes.
            (disk, "_LOG_BYTES_PER_REQUEST", 2 * row_bytes),
            (world, "Scheduler", lambda _: Scheduler(0)),
            (Connection, "generate", generate_large),
            (Network, "_deliver", read_slowly),
        ):
            stack.enter_context(patch.object(owner, name, value))
        failure = perform(script, 1, plant, workers=max(12, -(-senders // 3)), **SHAPE)
    assert not failure, failure
    first, last = 5 * ROWS_PER_S, 11 * ROWS_PER_S
    return (last - first) / (read_at[last] - read_at[first]) / ROWS_PER_S * 12 * ROWS_PER_S / len(read_at)


def _line(case):
    try:
        share = f"{share_of_capacity(*case):.0%}"
    except AssertionError as error:
        share = str(error)[:100]
    return f"rounds of {case[0]} s, {case[1]} senders, rows of {case[2]} bytes: {share}"


if __name__ == "__main__":
    with Pool(5) as pool:
        for line in pool.imap(_line, product((0.001, 0.11, 0.3), (4, 64, 512), (20_000, 100_000))):
            print(line, flush=True)

"""One shard whose leader can read only so many rows a second, and a crowd that would fill it for seconds.

python -m tests.sim.congested    # Prints how much of that it stores, for each round and number of senders.
"""

import asyncio
import dataclasses
from functools import partial
from itertools import product
from multiprocessing import Pool
from unittest.mock import patch

from rollbook.sim import uplink
from rollbook.sim.network import Network
from tests.sim.loaded import perform_with_rows

ROWS_PER_S = 100


def share_of_capacity(*case):
    return crowded(*case)[0]


def crowded(round_s, senders, row_bytes, plant=None):
    """The share late in a crowd of 12 s, less any rows that were sent twice. Each sync takes `round_s`.

    Also the most rows that were ever on their way to the leader at once.
    """
    deliver, readers, read_at, sent, most = Network._deliver, {}, [], 0, 0

    def read_slowly(self, source, peer, data, answer):
        nonlocal sent, most
        then = partial(deliver, self, source, peer, data, answer)
        if len(data) < row_bytes or "/w" not in source.name:
            return then()
        reader = readers.setdefault(peer, uplink.Uplink(self._scheduler, ROWS_PER_S * row_bytes))
        sent += (rows := len(data) // row_bytes)
        most = max(most, sent - len(read_at))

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

    with patch.object(Network, "_deliver", read_slowly):
        failure = perform_with_rows(script, row_bytes, plant=plant, workers=max(12, -(-senders // 3)))
    assert not failure, failure
    first, last = 5 * ROWS_PER_S, 11 * ROWS_PER_S
    share = (last - first) / (read_at[last] - read_at[first]) / ROWS_PER_S * 12 * ROWS_PER_S / len(read_at)
    return share, most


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

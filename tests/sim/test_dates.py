"""A row's times, when its worker has to wait for a core."""

from functools import partial
from unittest.mock import patch

import pytest

from tests.sim.stage import perform


async def a_worker_is_preempted_just_after_it_reads_the_date(reading, stage):
    """Reading 0 is the oracle's own."""
    process, waits = stage.program(worker := stage.workers[0]).process, iter([0] * reading + [0.02])
    unix_time = process.unix_time
    with patch.object(process, "unix_time", lambda: unix_time() - next(waits, 0)):
        await stage.call(worker)
    await stage.requests.calls(None)


@pytest.mark.parametrize("reading", [1, 2])
def test_a_preempted_worker_dates_its_call_rightly(reading):
    assert perform(partial(a_worker_is_preempted_just_after_it_reads_the_date, reading), 1) is None

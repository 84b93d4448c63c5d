import asyncio
from unittest.mock import patch

import pytest

from rollbook.adapters.time_limit import TimeLimit
from rollbook.protocol.waiting import now
from tests.support.steady_clock import steadily


async def wait_within(limit, awaited=None):
    with limit:
        return await (awaited or asyncio.Future())


async def begun(limit, awaited=None):
    task = asyncio.create_task(wait_within(limit, awaited))
    await asyncio.sleep(0)
    return task


async def test_each_block_ends_at_its_own_limit_whichever_began_first():
    start, ended = now(), []

    async def wait(seconds):
        with pytest.raises(TimeoutError):
            await wait_within(TimeLimit(start + seconds))
        assert now() > start + seconds - 0.002 and not asyncio.current_task().cancelling()
        ended.append(seconds)

    far = await begun(TimeLimit(start + 3600))
    await asyncio.wait_for(asyncio.gather(*map(wait, [0.1, -1, 0.15, 0.05])), 20)
    await asyncio.wait_for(wait(0.2), 20)
    assert sorted(ended) == [-1, 0.05, 0.1, 0.15, 0.2] and not far.done()
    far.cancel()


@steadily
@pytest.mark.parametrize("own_timer", [False, True])
async def test_a_block_that_has_ended_or_lifted_its_limit_is_left_alone(own_timer):
    with TimeLimit(now() + 0.5), TimeLimit(now() + 0.5) as lifted:
        if own_timer:
            with pytest.raises(TimeoutError):
                await wait_within(TimeLimit(0))
        lifted.lift()
    with TimeLimit(now() + 0.01) as limit:
        limit.lift()
        await asyncio.sleep(0.6)
    assert not limit.expired and not lifted.expired


async def test_blocks_that_end_in_time_share_a_timer():
    loop = asyncio.get_running_loop()
    with patch.object(loop, "call_at", wraps=loop.call_at) as call_at:
        for _ in range(100):
            await wait_within(TimeLimit(now() + 3600), asyncio.sleep(0))
    assert call_at.call_count <= 1


async def test_hastening_ends_a_block_but_loses_no_answer_that_has_come():
    answer, limits = asyncio.Future(), [TimeLimit(), TimeLimit()]
    tasks = await begun(limits[0]), await begun(limits[1], answer)
    answer.set_result("answer")
    for limit in limits * 2:
        limit.hasten()
    late, answered = await asyncio.gather(*tasks, return_exceptions=True)
    assert (type(late), answered) == (TimeoutError, "answer")


async def test_a_cancellation_that_meets_the_limit_stays_a_cancellation():
    task = await begun(limit := TimeLimit())
    limit.hasten()
    asyncio.get_running_loop().call_soon(task.cancel)
    await asyncio.wait([task])
    assert limit.expired and task.cancelled()

"""New calls give way to a checkpoint's steps."""

import asyncio

from rollbook.protocol.precedence import Precedence


async def test_calls_start_one_a_turn_and_in_order_until_the_claim_ends():
    precedence, started = Precedence(), []

    async def call(number):
        await precedence.give_way()
        started.append(number)

    with precedence.claim():
        calls = [asyncio.create_task(call(number)) for number in range(100)]
        for _ in range(10):
            await asyncio.sleep(0)
        assert 0 < len(started) < 10
    calls.pop(50).cancel()
    calls.append(asyncio.create_task(call(100)))
    for _ in range(4):
        await asyncio.sleep(0)
    assert started == [number for number in range(101) if number != 50]

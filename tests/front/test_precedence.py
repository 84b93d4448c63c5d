"""Calls give way to a checkpoint's steps."""

import asyncio
from functools import partial

from rollbook.adapters.turns import Turns
from rollbook.protocol.precedence import Precedence


async def pass_turns(count):
    for _ in range(count):
        await asyncio.sleep(0)


async def test_queued_calls_start_in_order_and_one_a_turn_until_the_claim_ends():
    precedence, started = Precedence(), []
    with precedence.claim():
        for number in range(50):
            precedence.line_up(partial(started.append, number))
        await pass_turns(10)
        assert len(started) == 10
    await pass_turns(10)
    assert started == [*range(50)]


async def test_new_requests_are_parsed_one_a_turn_during_a_claim():
    turns = Turns()
    with turns.precedence.claim():
        requests = [asyncio.create_task(turns.for_request(retry=False)) for _ in range(50)]
        await pass_turns(10)
        assert 0 < sum(request.done() for request in requests) <= 10
        await asyncio.gather(*requests)

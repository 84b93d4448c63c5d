import asyncio

from rollbook.stub.ranks import Capacity, Rank
from rollbook.stub.updates import Updates


def test_only_what_is_not_cached_under_that_salt_takes_time():
    rank = Rank(Capacity(cache_tokens=160, prefill_per_s=1))
    prompt, reply = list(range(64)), [7] * 16
    assert rank.prefill("a", prompt, reply) == 64
    assert rank.prefill("a", prompt + reply + [8] * 16, []) == 16
    assert rank.prefill("b", prompt * 2, []) == 128
    assert rank.prefill("a", prompt, []) == 32, "Only its first two blocks still fitted."


async def test_a_request_waits_for_a_slot():
    rank, running = Rank(Capacity(slots=2)), []

    async def generate():
        async with rank.slot(Updates().abortable(None)):
            running.append(rank.counts["running"])
            await asyncio.sleep(0)

    await asyncio.gather(*(generate() for _ in range(5)))
    assert (len(running), max(running), rank.counts["running"]) == (5, 2, 0)

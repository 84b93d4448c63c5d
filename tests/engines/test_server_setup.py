"""What a server does because of how it was started. `real/` shows the same on the real ones."""

import asyncio

from tests.engines.test_continuation import (
    TOOLS,
    WORK,
    Reciter,
    ask,
    no_back_off,  # noqa: F401
)
from tests.engines.test_setbacks import asking


async def test_the_replies_that_one_update_aborts_share_a_look_at_sglangs_options():
    engine = Reciter("sglang", WORK)
    engine.aborts = [3] * 20
    async with asking(engine.serve()) as upstreams:
        made = await asyncio.gather(*(ask(upstreams, "chat", {"tools": TOOLS}) for _ in range(20)))
    assert all((each.token_ids, each.restarts) == (engine.tokens, 0) for each in made)
    assert (engine.aborts, engine.paths["/server_info"]) == ([], 1)


async def test_a_reply_starts_again_at_once_if_sglangs_route_for_parsing_crashes():
    engine = Reciter("sglang", WORK)
    engine.aborts, engine.failing["/parse_function_call"] = [3], 1000
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.token_ids, made.restarts, engine.generated) == (engine.tokens, 1, 3 + len(engine.tokens))

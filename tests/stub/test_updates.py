"""The stub's processes share their weight updates and aborts."""

import asyncio
import threading

from rollbook.stub.updates import Updates


async def test_a_process_goes_on_though_another_was_killed_while_it_had_their_lock():
    updates = Updates()
    updates._abort("unwanted")
    (killed := threading.Thread(target=updates._named.get_lock().acquire)).start()
    killed.join()
    with updates.abortable("unwanted") as finished:
        async for _ in updates.watch(None):
            assert await asyncio.shield(finished) is False

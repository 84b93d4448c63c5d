"""A call lasts long enough for its objects to count as old, and a full collection stops every agent."""

import asyncio
import gc
import weakref

from rollbook.agent import AsyncHttpClient
from tests.support.http import bearer
from tests.support.waiting import until


async def test_a_request_is_freed_with_no_full_collection(scene, book):
    rollout = (agent := scene.agent()).rollout
    body = {"model": "stub", "user": rollout, "messages": [{"role": "user", "content": "Hi"}]}
    gc.disable()
    try:
        async with AsyncHttpClient() as http:
            url = f"{book.base_url(rollout)}/chat/completions"
            request = http.build_request(
                "POST", url, json=body, headers=bearer(book.key(rollout)), timeout=60
            )
            scene.upstream.stalled.add(rollout)
            call, request = asyncio.create_task(http.send(request)), weakref.ref(request)
            await asyncio.to_thread(until, lambda: agent.generated, "the call")
            gc.collect()
            agent.let_generate()
            assert (await call).status_code == 200
            del call
        gc.collect(1)
        assert request() is None
    finally:
        gc.enable()

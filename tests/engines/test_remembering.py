"""What a worker has learned of its servers is not asked again for each call, nor kept for good."""

import asyncio

import pytest

from rollbook.core.worker.drawing import Drawing
from rollbook.engines.forms.partial import CannotContinue
from rollbook.engines.resume.chunks import Start
from rollbook.engines.resume.saving import Saver
from rollbook.engines.servers.memory import Lately
from tests.engines.support import asking
from tests.engines.timed_stub import stub
from tests.wire.samples import request, user

IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}


async def test_an_entry_is_forgotten_in_time_or_to_make_room():
    brief, few = Lately(9, 0.01), Lately(2)
    brief["a"] = few["a"] = few["b"] = few["a"] = few["c"] = 1
    assert (brief, [*few]) == ({"a": 1}, ["a", "c"])
    async with asyncio.timeout(60):
        while brief:
            await asyncio.sleep(0.005)


async def test_a_server_is_asked_once_whether_replies_with_the_same_settings_can_be_saved():
    asked = []

    async def note(request, handler):
        asked.append(request.path)
        return await handler(request)

    async def questions(content, **fields):
        body, before = request([user(content)], model="stub", **fields).for_engine, len(asked)
        saver = Saver(upstreams.savers, Drawing(), body, Start(None, None), chat=True, name=lambda: None)
        await saver._try_going_on(upstreams.pool.informant(*upstreams.pool.listed), None)
        return len(asked) - before

    async with asking(stub("vllm", note)) as upstreams:
        assert await questions("One") and not await questions("Two " * 999)
        assert not await questions([{"type": "text", "text": "Three " * 999}])
        for _ in range(2):
            with pytest.raises(CannotContinue, match="sampling"):
                await questions("One", presence_penalty=1)
        with pytest.raises(CannotContinue, match="media"):
            await questions([{"type": "text", "text": "Three " * 999}, IMAGE])

"""An example proxy in front of a cluster."""

import asyncio
from contextlib import AsyncExitStack, contextmanager

from rollbook.drill.races.proxies import running_proxy


@contextmanager
def in_front(proxy, tmp_path, cluster):
    running = running_proxy(proxy, tmp_path / "proxy", cluster.workers)
    with asyncio.Runner() as loop:
        stack = AsyncExitStack()
        yield loop.run(stack.enter_async_context(running))
        loop.run(stack.aclose())

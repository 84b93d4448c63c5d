import asyncio
import threading
from contextlib import contextmanager

from aiohttp import web

from tests.support.steady_clock import result_of


@contextmanager
def serving(app):
    """Runs an aiohttp app on a loop in another thread, and gives its URL."""
    loop = asyncio.new_event_loop()
    runner = web.AppRunner(app, handler_cancellation=True, access_log=None, shutdown_timeout=0.1)

    async def start():
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0, backlog=1024).start()

    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        result_of(asyncio.run_coroutine_threadsafe(start(), loop))
        yield f"http://127.0.0.1:{runner.addresses[0][1]}"
    finally:
        result_of(asyncio.run_coroutine_threadsafe(runner.cleanup(), loop))
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()

"""Whether anything takes connections at a port."""

import asyncio


async def listens(endpoint: tuple[str, int], *, if_silent: bool = True) -> bool:
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(*endpoint), 1)
    except OSError as error:
        return if_silent and isinstance(error, TimeoutError)
    writer.close()
    return True

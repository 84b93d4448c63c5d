import asyncio

from rollbook.protocol.ports import ControlUnavailable
from tests.support.waiting import PATIENCE_S


async def read_when_up(store, *prefixes):
    async with asyncio.timeout(PATIENCE_S):
        while True:
            try:
                return await store.read(*prefixes)
            except ControlUnavailable:
                await asyncio.sleep(0.05)


async def put_when_up(store, key, value):
    """Creates the key, settling an unknown outcome by reading."""
    while key not in (await read_when_up(store, key)).items:
        try:
            await store.swap({key: 0}, {key: value})
        except ControlUnavailable:
            continue


async def values(store, *prefixes):
    return {key: item.value for key, item in (await read_when_up(store, *prefixes)).items.items()}

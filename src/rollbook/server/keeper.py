"""The keeper process."""

import asyncio

from rollbook.adapters.disk import Directory
from rollbook.adapters.rpc import serve_peers
from rollbook.config import Config
from rollbook.core.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.keeper import Keeper
from rollbook.server.launch import arguments, launch, open_process, run_until_stopped


async def serve(config: Config, host: str) -> None:
    async with open_process(config, keeper_name(host)) as process:
        hosts = tuple(each.name for each in config.hosts)
        keeper = Keeper(process, Directory(config.host_dir(host) / "ledger"), hosts, config.rebuild_after_s)
        async with await serve_peers(config, process.name, process.crew, keeper.handle):
            # Workers that are stopping at the same time have their last outcomes to record.
            await run_until_stopped(process, keeper.run(), lambda: asyncio.sleep(timing.STOP / 2))


if __name__ == "__main__":
    config, host, _ = arguments()
    launch(keeper_name(host), config, serve(config, host))

"""A sandbox whose snapshots drop its connections, as a relay between an SDK and the workers."""

import asyncio
import socket
import struct
from contextlib import asynccontextmanager, suppress
from urllib.parse import urlsplit


class Sandbox:
    def __init__(self, next_worker):
        self.url = None
        self.running = asyncio.Event()
        """While this is clear, the agent sends and reads nothing."""
        self.running.set()
        self._next_worker = next_worker
        self._open = set()
        self.relays = set()

    def drop_connections(self):
        for writer in self._open:
            with suppress(OSError):
                linger = struct.pack("ii", 1, 0)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            writer.transport.abort()

    def accept(self, from_agent, to_agent):
        self.relays.add(task := asyncio.create_task(self._relay(from_agent, to_agent)))
        task.add_done_callback(self.relays.remove)

    async def _relay(self, from_agent, to_agent):
        await self.running.wait()
        worker = urlsplit(self._next_worker())
        from_worker, to_worker = await asyncio.open_connection(worker.hostname, worker.port)
        self._open |= {to_agent, to_worker}
        await asyncio.gather(self._copy(from_agent, to_worker), self._copy(from_worker, to_agent))
        self._open -= {to_agent, to_worker}

    async def _copy(self, reader, writer):
        with suppress(OSError):
            while data := await reader.read(2**16):
                await self.running.wait()
                if writer.is_closing():
                    break
                writer.write(data)
        writer.close()


@asynccontextmanager
async def running_sandbox(next_worker):
    sandbox = Sandbox(next_worker)
    server = await asyncio.start_server(sandbox.accept, "127.0.0.1", 0)
    sandbox.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    try:
        yield sandbox
    finally:
        server.close()
        sandbox.drop_connections()
        sandbox.running.set()
        await asyncio.gather(*sandbox.relays)

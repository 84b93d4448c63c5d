"""A worker's HTTP port, with or without TLS."""

import asyncio
import logging
import socket
import ssl
from functools import partial

from aiohttp import web
from aiohttp.http import HttpProcessingError

from rollbook.adapters.client_tls import ClientTls


async def open_port(runner: web.AppRunner, sock: socket.socket, tls: ssl.SSLContext | None) -> asyncio.Server:
    assert runner.server
    logging.getLogger("aiohttp.server").addFilter(_without_the_request)
    protocol = partial(ClientTls, tls, runner.server) if tls else runner.server
    return await asyncio.get_running_loop().create_server(protocol, sock=sock, backlog=4096)


def _without_the_request(record: logging.LogRecord) -> bool:
    """The parser's errors quote the line that it refused, which may be the one with the client's key."""
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, HttpProcessingError):
        record.msg, record.args = "%s: %s", (record.getMessage(), type(error).__name__)
        record.exc_info = None
    return True

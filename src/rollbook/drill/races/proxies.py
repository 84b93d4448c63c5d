"""nginx or HAProxy in front of a cluster, run from the example configurations."""

import asyncio
import os
import re
import shutil
import socket
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from importlib.resources import files
from pathlib import Path
from typing import NamedTuple

from rollbook.drill.errors import DrillError
from rollbook.drill.settings import Proxy
from rollbook.host.process import child

START_LIMIT_S = 30.0
_EXAMPLE_ADDRESS = "127.0.0.1:8080"
_EXAMPLE_WORKER = "127.0.0.1:8400"
_SERVER_LINES = re.compile(r"( *server .*127\.0\.0\.1:84\d\d.*\n)+")


class _Example(NamedTuple):
    file: str
    passes_disconnects: str
    hides_disconnects: str


_EXAMPLES = {
    "nginx": _Example("nginx.conf", "proxy_ignore_client_abort off;", "proxy_ignore_client_abort on;"),
    "haproxy": _Example("haproxy.cfg", "option abortonclose", "no option abortonclose"),
}


def _configuration(proxy: Proxy, address: str, workers: Sequence[str]) -> str:
    """The example, with other addresses."""
    example = _EXAMPLES[proxy.program]
    text = files(__package__).joinpath(example.file).read_text()

    def servers(found: re.Match[str]) -> str:
        first = found[0].splitlines(keepends=True)[0]
        return "".join(
            first.replace(" w0 ", f" w{index} ").replace(_EXAMPLE_WORKER, url.removeprefix("http://"))
            for index, url in enumerate(workers)
        )

    text = _SERVER_LINES.sub(servers, text.replace(_EXAMPLE_ADDRESS, address))
    return text.replace(example.passes_disconnects, example.hides_disconnects) if proxy.hides else text


def _install(program: str, directory: Path, text: str) -> list[str]:
    """Write the configuration into a new directory, and return the command that runs it."""
    found = shutil.which(program, path=f"{os.environ.get('PATH', '')}:/usr/sbin")
    if not found:
        raise DrillError(f"This scenario needs {program} on PATH.")
    directory.mkdir()
    path = directory / _EXAMPLES[program].file
    path.write_text(text)
    options = ["-p", str(directory), "-c"] if program == "nginx" else ["-db", "-f"]
    return [found, *options, str(path)]


@asynccontextmanager
async def running_proxy(proxy: Proxy, directory: Path, workers: Sequence[str]) -> AsyncIterator[str]:
    """Gives its URL."""
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    command = _install(proxy.program, directory, _configuration(proxy, f"127.0.0.1:{port}", workers))
    log = directory / "proxy.log"
    with log.open("wb") as output:
        async with child(command, grace_s=5, own_group=True, stdout=output, stderr=output) as process:
            deadline = time.monotonic() + START_LIMIT_S
            while not _listens(port):
                if process.returncode is not None or time.monotonic() > deadline:
                    said = log.read_text(errors="replace")
                    raise DrillError(f"{proxy.program} did not start. It said:\n{said}")
                await asyncio.sleep(0.02)
            yield f"http://127.0.0.1:{port}"


def _listens(port: int) -> bool:
    with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
        return True
    return False

"""The log of a host's processes: one line for each event, with no secret in it.

The keys `ts`, `level` and `msg` are those of etcd, whose lines go to the same place.
"""

import asyncio
import json
import logging
import os
import queue
import re
import sys
import threading
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any
from urllib.parse import unquote, urlsplit

from rollbook.common.text import plain
from rollbook.common.tokens import read_token
from rollbook.config import Config

FORMAT_VARIABLE = "ROLLBOOK_LOG"
"""`json` or `text`. A node's children inherit it."""
_WAITING_LINES = 10_000
"""Any more are dropped."""
_LINE_S, _LAST_LINE_S = 0.05, 1.0
_SHORTEST_SECRET = 8
"""Hiding a shorter one, such as vLLM's customary key `EMPTY`, would garble ordinary words."""
_PASSWORD = re.compile(r"(://[^/\s:@]*:)[^/\s]+@")
"""In any URL, since the model servers can be changed while a process runs."""


class Lines(logging.Formatter):
    """A call site adds keys with `extra={"fields": {...}}`."""

    def __init__(self, process: str, secrets: list[str], *, as_json: bool) -> None:
        super().__init__()
        self._process = process
        self._secrets = sorted(secrets, key=len, reverse=True)
        self._as_json = as_json

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds")
        entry: dict[str, Any] = {
            "ts": time.replace("+00:00", "Z"),
            "level": record.levelname.lower(),
            "process": self._process,
            "logger": record.name,
            "msg": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            entry["stacktrace"] = self.formatException(record.exc_info)
        entry = {key: self._hide(value) if isinstance(value, str) else value for key, value in entry.items()}
        if self._as_json:
            return json.dumps(entry)  # ASCII, so that no reader finds a line break or an escape in a value.
        lines = [f"{entry['ts']} {self._process} {record.levelname} {entry['msg']}"]
        lines += (f"    {line}" for line in entry.get("stacktrace", "").splitlines())
        return "\n".join(map(plain, lines))

    def _hide(self, text: str) -> str:
        for secret in self._secrets:
            text = text.replace(secret, "[secret]")
        return _PASSWORD.sub(r"\1[secret]@", text)


class Unblocking(logging.Handler):
    """Writes in a thread, since a stuck disk or an unread pipe must not stop the event loop."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._lines: queue.Queue[tuple[bytes, threading.Event]] = queue.Queue(_WAITING_LINES)
        threading.Thread(target=self._write_all, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        """It waits a moment unless the writer is behind, so that a process's last line is not lost."""
        behind, written = self._lines.unfinished_tasks, threading.Event()
        try:
            self._lines.put_nowait((f"{self.format(record)}\n".encode(errors="backslashreplace"), written))
        except queue.Full:
            pass
        except Exception:
            self.handleError(record)
        else:
            written.wait(_LAST_LINE_S if record.levelno >= logging.CRITICAL else 0 if behind else _LINE_S)

    def _write_all(self) -> None:
        while True:
            line, written = self._lines.get()
            with suppress(OSError):
                while line:
                    line = line[os.write(self._descriptor, line) :]
            self._lines.task_done()
            written.set()


def secrets_of(config: Config) -> list[str]:
    tables = config.tables().values()
    urls = [*(url for table in tables for url in table.upstreams), *config.etcd]
    passwords = [urlsplit(url).password or "" for url in urls]
    keys = [key or "" for table in tables for key in (table.api_key, table.admin_api_key)]
    found = [config.token, read_token(config.token), *keys, *passwords, *map(unquote, passwords)]
    return [secret for secret in found if len(secret) >= _SHORTEST_SECRET]


def on_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Logs all but one, which is uvloop's own and harms nothing.

    If a TLS connect is cancelled in the turn in which its handshake ends, as by a timeout in a starved
    process, uvloop closes the socket and then tries to send the handshake's last bytes on it.
    """
    error, in_tls = context.get("exception"), context["message"] == "Fatal error on SSL protocol"
    if not (in_tls and isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")):
        loop.default_exception_handler(context)


def start(process: str, config: Config) -> None:
    """Everything goes to stderr, warnings and a crash's traceback too: as text if that is a terminal."""
    as_json = os.environ.get(FORMAT_VARIABLE, "text" if sys.stderr.isatty() else "json") != "text"
    handler = Unblocking(sys.stderr.fileno())
    handler.setFormatter(Lines(process, secrets_of(config), as_json=as_json))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
    sys.excepthook = lambda kind, error, trace: logging.critical(
        "Stopping: %s", error, exc_info=(kind, error, trace)
    )

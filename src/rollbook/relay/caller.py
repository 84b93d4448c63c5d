"""Whose calls these are. The HTTP client shares this.

A memory image keeps its variables, and so would keep the URL and key of the sandbox that it was taken from.
Its launcher tells it the new ones through the file that ROLLOUT_FILE names.
"""

import fcntl
import json
import mmap
import os
import re
import ssl
import stat
import threading
from collections import namedtuple
from urllib.parse import urlsplit

from rollbook.relay.retrying import code_of

LOOK_S = 0.25
"""How often a call that waits looks at the file."""
REPLACED = {"timeline_ended", "life_ended", "agent_replaced", "discarded_history", "invalid_api_key"}
"""The refusals that an image gets if it runs before its file is written."""
RELAY_VARIABLE = "ROLLBOOK_RELAY"
"""Where the relay listens, for an agent under `rollbook exec`."""
_BASE_URL = re.compile(r"(https?://\S+?/r/[\w.:-]+)(/v1)?/?")

Caller = namedtuple("Caller", ["url", "key", "ca", "spares", "moved"])
"""The URL has no `/v1`. The CA is PEM text, or empty. The spares are URLs with commas between.

`moved` is the launcher's word that the sandbox was restored with its memory. A process that has started since
cannot tell that from a restart of the agent.
"""


class Moved(Exception):
    """The file no longer names the caller that a try was made for."""


def origin_of(url: str) -> "tuple[str, int]":
    parts = urlsplit(url if "://" in url else f"http://{url}")
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError("A worker's URL looks like http://host:8400.")
    return parts.hostname, parts.port or (443 if parts.scheme == "https" else 80)


def is_relay(url: str) -> bool:
    """A client of the relay must use no spare, since only the relay knows whose calls they are by now."""
    return RELAY_VARIABLE in os.environ and origin_of(url) == origin_of(os.environ[RELAY_VARIABLE])


def ca_text(given: str) -> str:
    """From the certificate itself, or from its file's name."""
    named = "ROLLBOOK_CA" if "-----BEGIN" in given else given
    try:
        if given and named == given:
            with open(given, encoding="ascii", errors="ignore") as file:  # Its comments may be in any code.
                given = file.read() or "an empty file"
        if given:
            ssl.create_default_context(cadata=given)
    except (OSError, TypeError) as error:
        raise ValueError(
            f"Cannot read a CA from {named}: {getattr(error, 'strerror', '') or error}."
        ) from None
    return given


def caller_of(said: "dict[str, str]") -> Caller:
    """From the variables, or from the file, which has the same names."""
    url, key, ca, spares = (
        said.get(name) or "" for name in ("ROLLOUT_URL", "ROLLOUT_KEY", "ROLLBOOK_CA", "ROLLBOOK_URL")
    )
    found = _BASE_URL.fullmatch(url.strip())
    if not found or not re.fullmatch(r"[ -~]+", key.strip()):
        raise ValueError("Set ROLLOUT_URL, such as http://host:8400/r/task-17, and ROLLOUT_KEY.")
    for each in filter(None, map(str.strip, [found[1], *spares.split(",")])):
        origin_of(each)
    spares = "" if is_relay(found[1]) else spares
    ca = ca_text(ca) if url.strip().startswith("https:") else ""
    return Caller(found[1], key.strip(), ca, spares, said.get("ROLLOUT_MOVED") == "1")


def may_be_replaced(status: int, body: bytes) -> bool:
    return status in (401, 410) and code_of(body) in REPLACED


def content_of(path: str) -> bytes:
    """A virtual machine may have the file as a block device, which is read past the kernel's cache.

    Linux keeps that cache while any process has the device open, and so does a memory image.
    """
    with open(path, "rb", buffering=0) as file:
        if not stat.S_ISBLK(os.fstat(file.fileno()).st_mode):
            return file.read()
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        size = file.seek(0, os.SEEK_END)
        file.seek(0)
        with mmap.mmap(-1, size + mmap.PAGESIZE) as aligned:
            return aligned.read(file.readinto(aligned))


class CallerFile:
    """The file is read again before each try is sent, while it waits, and before its answer is passed on.

    The read before a send comes after the connection is made. So a copy of an image can use its original's
    key only on its original's connection, which is dead for it.
    """

    def __init__(self, path: str, default_ca: str) -> None:
        self.path, self._default_ca = path, default_ca
        self._lock = threading.Lock()
        self._data: bytes | None = None
        self._caller: Caller | None = None
        self.problem = ""
        """Why it names nobody, unless that is because it is empty or has never been there."""

    @property
    def unused(self) -> bool:
        """It has never been there. A launcher may write it only when it restores the sandbox."""
        return self._data is None and not self.problem

    def read(self) -> "Caller | None":
        """None while it is empty, absent or half written. No try is sent then."""
        with self._lock:
            try:
                data = content_of(self.path).strip()
            except OSError as error:
                if not (self.unused and isinstance(error, FileNotFoundError)):
                    self._data, self._caller = b"\0", None
                    self.problem = f"Cannot read ROLLOUT_FILE, {self.path}: {error.strerror}."
                return None
            if data != self._data or self.problem:
                self._data, self._caller, self.problem = data, None, ""
                try:
                    self._caller = (
                        caller_of({"ROLLBOOK_CA": self._default_ca, **json.loads(data)}) if data else None
                    )
                except (ValueError, AttributeError, TypeError) as error:
                    self.problem = (
                        f"ROLLOUT_FILE, {self.path}, is no JSON object that names a caller. {error}"
                    )
            return self._caller

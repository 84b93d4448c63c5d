"""Keeping, in a file, the `last_call` for the agent's ending.

The cluster sees requests in the order of their arrival, and not those that it rejects. The relay sees all of
them, in the agent's own order.
"""

import os
import threading
from contextlib import suppress

LAST_REPLY_VARIABLE = "ROLLOUT_LAST_CALL_FILE"
LAST_REPLY_BYTES = 256
"""It is overwritten in place, which works on a full disk."""
SIGTERM_SUFFIX = ".sigterm"


def note_sigterm() -> None:
    """Makes a file beside that one, since an agent that is slow to stop would pass for one at work."""
    path = os.environ.get(LAST_REPLY_VARIABLE)
    if path:
        with suppress(OSError):
            os.close(os.open(path + SIGTERM_SUFFIX, os.O_WRONLY | os.O_CREAT | os.O_NONBLOCK, 0o644))


class LastReply:
    def __init__(self) -> None:
        self._path, self._lock, self._asked = os.environ.get(LAST_REPLY_VARIABLE), threading.Lock(), 0

    def ask(self) -> int:
        """The agent has begun a call, and may have given up every earlier one. Returns its number."""
        with self._lock:
            self._asked += 1
            self._write("")
            return self._asked

    def answer(self, number: int, call: str) -> None:
        """Once the agent, or rollbook's HTTP client in it, has the reply. The note stands for a receipt."""
        with self._lock:
            if number == self._asked:
                self._write(f"latest:{call}")

    def _write(self, text: str) -> None:
        if self._path:
            with suppress(OSError), open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
                file.write(text.encode("latin-1").ljust(LAST_REPLY_BYTES))

"""Whether an address is one worker's, and if not, whether a call that went there lives.

The HTTP client shares this. Behind a proxy, any worker may answer a probe, and the proxy keeps the connection
of a call whose host has lost power. So there a client asks the cluster about the call itself.
"""

import socket
import sys
import time
from contextlib import suppress

LISTED_S = 60.0
"""How often the worker in use is asked for the list of all."""
AWAITED, OPEN = "rollbook-awaited", "rollbook-open"
"""The header that asks after a try, and that of the answer, which is 1 or 0."""
PROBES_PER_QUESTION = 4
ANSWER_S = 10.0
DENIALS = 3
"""So many questions outlast the wait for admission, before which the ledger may lack a call."""
_BYTES_MOVED = slice(120, 136)
"""Of Linux's `struct tcp_info`: the bytes that were acknowledged, and those that were received."""


def entry_for(
    origin: "tuple[str, int]", addresses: "list[str]", listed: "list[tuple[str, int]]"
) -> "tuple[str, int] | None":
    """The one listed worker that a host and port with these addresses means, if there is one.

    Without one, the way leads through a proxy or a translated address, and the list may mean other machines.
    """
    if origin in listed:
        return origin
    same = {(address, origin[1]) for address in addresses}.intersection(listed)
    return same.pop() if len(same) == 1 else None


class Sight:
    """What the cluster has said of one try."""

    def __init__(self) -> None:
        self._seen_at = self._doubted_at = time.monotonic()
        self._denials = 0
        self._moved: bytes | None = None

    def hear(self, said: "str | None", sock: "socket.socket | None") -> None:
        """`said` is the `OPEN` header, or None with no answer. Bytes that move on `sock` outweigh it."""
        before, self._moved = self._moved, b""
        with suppress(OSError):
            if sock and sys.platform == "linux":
                self._moved = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136)[_BYTES_MOVED]
        if said == "1" or before not in (None, self._moved):
            self._seen_at, self._denials = time.monotonic(), 0
        else:
            self._doubted_at = time.monotonic()
            self._denials += said == "0"

    @property
    def is_lost(self) -> bool:
        """No worker has the try, so it is to be made again."""
        return self._denials >= DENIALS

    def is_unseen_for(self, seconds: float) -> bool:
        """It takes a question that went without proof, since this process may itself have been stopped."""
        return self._seen_at < min(self._doubted_at, time.monotonic() - seconds)

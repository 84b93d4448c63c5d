"""When to try another worker, and for how long. The HTTP client shares this."""

import json
import os
import socket
import sys
import time
from contextlib import suppress

PATIENCE_S = 30.0
"""From a request's first failure, how long new tries may begin."""
LONG_TRIES = 20
"""A try that outlasts the patience starts it afresh. There is a limit, as a proxy's timeout does too."""
CLUSTER_WIDE = {"upstream_unavailable", "disk_full", "ledger_busy", "rollout_busy", "rollout_too_large"}
"""Another worker would give the same 503, so the agent's own rules for retrying apply."""
BEHIND = "rollbook-behind"
"""The header by which a worker asks for less load."""
MOVED_S = 120.0
"""How long a rollout then stays with another. Its own worker is nearer to its shard."""
ASKED_TO_TAKE_OVER = 2
RECEIPT, RECEIPTS = "rollbook-receipt", "rollbook-receipts"
"""The header of a reply, and that of a request."""
DELIVERY = "rollbook-delivery"
"""The header by which a call asks that only its receipt deliver it."""
MOVED = "rollbook-moved"
"""The header of every call of a client that has had a reply as another caller, and so is a memory image."""
CUT = "rollbook-cut"
"""The header of a try that follows one which failed, and which the agent has not given up."""
GIVEN_UP = "rollbook-given-up"
"""The header that names a call which the agent has left with no reply."""
READ_S = 0.2
"""If the agent has not read a reply by then, its client shows that it runs. A worker waits for 0.5 s."""
WORD_S = 1.5
"""How long a receipt may be under way, alone or on a call, before it is sent again by another way.

So the receipt of a call that took longer waits for no ride: the next call would be too slow as well."""
RIDE_WAIT_S = 0.01
"""How long a receipt waits for a call to carry it. A commit or a hold may be waiting for the receipt."""
RECEIPTS_AT_ONCE = 32
RECEIPTS_REMEMBERED = 16
"""A moved agent's calls carry its last ones again, since its checkpoint may lack them."""
FLUSH_S = 12.0
"""For the last receipts. It is long enough to notice a silent worker and reach another."""


def by_receipt(own_end: "tuple[str, int]") -> str:
    """That header's value. A worker that sees the same address knows that no proxy is in between."""
    return f"receipt; from={own_end[0]}:{own_end[1]}"


def unread(receipt: str) -> str:
    """What to send in place of a receipt, if the agent has left the reply without reading to its end."""
    return receipt.replace(":", ":unread-", 1)


def pending(receipt: str) -> str:
    """What to send meanwhile, if the agent has yet to read the reply."""
    return receipt.replace(":", ":pending-", 1)


def given_up(key: str, tries: int) -> str:
    """That header's value, and `AWAITED`'s, for a call that was tried so often."""
    return f"{tries - 1}:{key}"


def code_of(body: bytes) -> "str | None":
    with suppress(ValueError, LookupError, TypeError):
        code = json.loads(body)["error"]["code"]
        return code if isinstance(code, str) else None
    return None


def another_may_serve(status: int, body: bytes, *, behind: bool) -> bool:
    if status not in (502, 503, 504):  # The agent would follow a quarantined worker's 307 past this relay.
        return status == 307 and behind
    code = code_of(body)  # With none, it is a proxy's, whose worker has gone.
    return code is None or (status == 503 and code not in CLUSTER_WIDE)


class Patience:
    """That of one request, through all of its tries."""

    def __init__(self) -> None:
        self.spent = f"No worker answered for {PATIENCE_S:g} s."
        self._deadline, self._back_off_s, self._long_tries, self._untrusted = 0.0, 0.0, 0, False

    def after_failure(self, began: float, *, refused: bool, untrusted: bool) -> "float | None":
        """How long to wait before the next try, if there is to be one.

        That goes to a worker which has answered a probe, if any has. So two untrusted ones end it.
        """
        now, untrusted_before, self._untrusted = time.monotonic(), self._untrusted, untrusted
        long = now - began > PATIENCE_S
        self._long_tries += long
        if not self._deadline or (long and self._long_tries <= LONG_TRIES):
            self._deadline, self._back_off_s = now + PATIENCE_S, 0.05
        if now >= self._deadline or (untrusted and untrusted_before):
            return None
        wait_s = self._back_off_s * (1 - os.urandom(1)[0] / 512)
        self._back_off_s = min((4 if refused else 2) * self._back_off_s, 1.0)
        return wait_s


class Pulse:
    """Finds a connection dead though its worker lives, as after a firewall or a rewind has dropped it.

    Neither end may reset it: the worker's may have gone on, with later sequence numbers. Only Linux tells.
    """

    def __init__(self) -> None:
        self._unanswered = 0

    def has_stopped(self, sock: "socket.socket | None") -> bool:
        """Ask each time that the worker has answered on another connection.

        Once is no proof, since this machine's network may have only just come back.
        """
        before, self._unanswered = self._unanswered, 0
        with suppress(OSError):
            if sock and sys.platform == "linux":
                _, _, resends, probes = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
                self._unanswered = resends + probes
        return self._unanswered > before >= 2

    def forget(self) -> None:
        """The worker has not answered either."""
        self._unanswered = 0

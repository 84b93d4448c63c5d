"""A send whose client gives receipts, so that its socket's acknowledgement is not enough.

Behind a proxy or a tunnel, that acknowledgement is the proxy's. So the send stays open until the receipt
comes, and is in doubt if none does. journal/exact-delivery.md has the reasons for each wait.
"""

import asyncio
import math

from rollbook.core.call import NO_RECEIPT, NO_ROOM, NOT_READ_YET, PAUSED, RESET, TAKEN, UNKNOWN, UNREAD
from rollbook.core.request import CallRequest
from rollbook.protocol import timing
from rollbook.protocol.ports import Caller
from rollbook.protocol.waiting import now, running_loop
from rollbook.protocol.workers.sending import Send

_LOOK_S = 0.25
_PROMPT_S = 1.5
"""A client with a process of its own has said something by then, if it runs."""


class ReceiptWait:
    read_here = False
    """The receipt has come to this worker, and says that the reply was read."""
    stored: asyncio.Future[bool] | None = None
    """Once the receipt has come to this worker: whether it has reached the ledger, with the outcome."""
    client_runs = False
    """The client has said that it has the reply, and that its agent has yet to read that."""
    _read: bool | None = None
    _maybe_unread = False
    """Some send of the reply was left unread, and the receipt does not say whether it was this one."""
    _taken_at = _closed_at = math.inf

    def __init__(self, send: Send, caller: Caller, request: CallRequest, *, replay: bool) -> None:
        self._send, self._caller, self._replay = send, caller, replay
        self._direct, self._prompt = request.direct, request.prompt

    def hear(self, *, read: bool, here: bool = False) -> None:
        """What does not come `here` comes from the shard, which has already acted on it."""
        if self._replay and not read:  # It may be an earlier try's, so this send's may still come.
            self._maybe_unread = True
        else:
            self._read = self._read or read
        if here and read:
            self.read_here = True
            self.stored = self.stored or running_loop().create_future()

    def look(self, *, held: bool, paused: bool) -> float | None:
        """Returns the time to the next look, or None once the outcome that its socket gave is put right."""
        send = self._send
        if self.read_here and send.outcome is not TAKEN:
            send.outcome, send.cause = TAKEN, "taken"
        elif self._read is False and send.outcome is TAKEN:
            send.outcome, send.cause = RESET, UNREAD
        if self._read is not None or send.outcome is UNKNOWN or send.cause == NO_ROOM:
            return None
        self._taken_at = min(self._taken_at, now())
        counted = held or send.hurried_at < math.inf
        longest = self._deadline(counted, paused)
        deadline = min(longest, max(self._taken_at, send.wanted_at) + timing.RECEIPT)
        may_be_stopped = self._direct and not (self._maybe_unread or self.client_runs)
        if (counted or send.hold_at < math.inf) and may_be_stopped and send.outcome is TAKEN:
            # A client that runs closes the connection unless its agent reads the reply at once. So if its own
            # kernel has the reply, and answers a probe after the receipt was due, the client is stopped.
            # One in its agent's process can be starved for seconds, so it gets all the time there is.
            due = self._counted_since + _PROMPT_S
            heard_at = now() - self._caller.quiet_s()
            if heard_at > due and (self._prompt or now() >= longest):
                send.cause = PAUSED
                return None
            if heard_at == -math.inf and self._prompt:  # It has closed, but its word may be on its way.
                self._closed_at = min(self._closed_at, now())
                deadline = min(deadline, self._closed_at + 2 * timing.RECEIPT)
        if not send.called_off and (left_s := deadline - now()) > 0:
            return min(left_s, _LOOK_S)
        if send.outcome is TAKEN:
            unknown = UNKNOWN, NOT_READ_YET if self.client_runs else NO_RECEIPT
            send.outcome, send.cause = (RESET, UNREAD) if self._maybe_unread else unknown
        return None

    @property
    def _counted_since(self) -> float:
        awaited_at = self._send.hurried_at if self._send.hurried_at < math.inf else self._send.hold_at
        return max(self._taken_at, awaited_at) if awaited_at < math.inf else self._taken_at

    def _deadline(self, counted: bool, paused: bool) -> float:
        """`counted` says that a checkpoint has the call as a row only if this wait ends well."""
        taken_at = self._taken_at
        if self._send.outcome is RESET:  # Whoever reset the connection may have had all of the reply.
            own = taken_at + timing.RECEIPT
        elif counted:
            latest = self._send.hurried_at + timing.TAKING + timing.RECEIPT
            own = min(self._counted_since + timing.COMMIT_SILENCE, latest)
        elif self._direct and self._send.hold_at < math.inf:  # A stopped client's kernel must be probed.
            own = max(taken_at + timing.CLIENT_SILENCE, self._counted_since + _PROMPT_S + timing.PROBE)
        else:  # In a pause, its sandbox may have been frozen just before it could send the receipt.
            own = math.inf if paused else taken_at + timing.CLIENT_SILENCE
        return own

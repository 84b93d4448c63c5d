"""Keeping the agent from timing out while its reply is generated.

A worker sends the relay no keep-alive events. Its own would name the call, and so no other call's reply could
follow them after a failover or a restore. These name none.
"""

import json
import time
from contextlib import suppress

from rollbook.relay.messages import Message, chunk

EVERY_S = 30.0
FIRST_S = 30.0
"""By then a call that was not admitted has had its status, which the agent can retry."""
MARGIN_S = 15.0
FETCH_SILENCE_S = 300.0
"""Node's `fetch` waits no longer for a byte."""
PING = b'event: ping\ndata: {"type":"ping"}\n\n'
RESPONSES_EVENT = b'event: keepalive\ndata: {"type":"keepalive"}\n\n'
COMMENT = b": keep-alive\n\n"
PROCESSING = b"HTTP/1.1 102 Processing\r\n\r\n"
STREAM_HEAD = Message(
    b"HTTP/1.1 200 OK", {b"content-type": b"text/event-stream", b"cache-control": b"no-cache"}
)


class KeepAlives:
    def __init__(self, request: Message, framing: "dict[bytes, bytes]") -> None:
        self._request, self._framing = request, framing
        self._began = time.monotonic()
        self._next = self._began + FIRST_S
        self._streams: bool | None = None
        self.begun = False
        """The agent has the head of a stream."""

    def due(self) -> bytes:
        """What to send to the agent now, if anything."""
        if time.monotonic() < self._next:
            return b""
        if self._streams is None:  # Few calls last so long, so no other's body is parsed.
            self._streams = asks_for_a_stream(self._request.body)
            self._next = max(self._next, self._began + self._patience_s())
            return self.due()
        self._next = time.monotonic() + EVERY_S
        if not self._streams:
            return PROCESSING
        head = b"" if self.begun else STREAM_HEAD.head({**self._framing, b"transfer-encoding": b"chunked"})
        self.begun = True
        return head + chunk(self._event())

    def _patience_s(self) -> float:
        """As long as the agent's SDK says that it waits. After a stream's head, no SDK retries."""
        headers = self._request.headers
        if b"HTTP/1.0" in self._request.line:
            return float("inf")
        node_sdk = headers.get(b"user-agent", b"").startswith((b"OpenAI/JS", b"Anthropic/JS"))
        if not self._streams:  # Some other clients fail on an interim response.
            fetches = node_sdk or headers.get(b"sec-fetch-mode") == b"cors"
            return FETCH_SILENCE_S - 2 * MARGIN_S if fetches else float("inf")
        with suppress(ValueError, KeyError):
            if node_sdk:
                return min(float(headers[b"x-stainless-timeout"]), FETCH_SILENCE_S) - MARGIN_S
            return float(headers[b"x-stainless-read-timeout"]) - MARGIN_S
        return 0.0

    def _event(self) -> bytes:
        """Codex counts only events. OpenAI's SDKs count bytes, and want `response.created` first."""
        path = self._request.line.split()[1].partition(b"?")[0].rstrip(b"/")
        if path.endswith(b"/responses") and b"x-stainless-lang" not in self._request.headers:
            return RESPONSES_EVENT
        return PING if path.endswith(b"/messages") else COMMENT


def asks_for_a_stream(body: bytes) -> bool:
    try:
        asked = json.loads(body)
    except (ValueError, RecursionError):
        return False
    return isinstance(asked, dict) and asked.get("stream") is True

"""The protocol's `Caller` for a Chat Completions request that came over HTTP."""

from aiohttp import web

from rollbook.adapters.client_socket import ClientSocket
from rollbook.adapters.upstream import Upstreams
from rollbook.protocol.ports import Draft, Presence, Progress
from rollbook.wire import rows
from rollbook.wire.chat import ChatRequest, events
from rollbook.wire.jsontext import dumps, loads

_JSON = b"Content-Type: application/json\r\n"
_EVENTS = b"Content-Type: text/event-stream; charset=utf-8\r\nCache-Control: no-cache\r\n"


class ChatCaller:
    def __init__(self, http: web.Request, rollout: str, chat: ChatRequest, upstreams: Upstreams) -> None:
        self.socket = ClientSocket(http.transport)
        self._rollout = rollout
        self._chat = chat
        self._upstreams = upstreams
        self._head = b"HTTP/%d.%d 200 OK\r\nConnection: %b\r\n%b" % (
            *http.version,
            b"keep-alive" if http.keep_alive else b"close",
            _EVENTS if chat.stream else _JSON,
        )
        self._response = b""

    async def generate(self, call: str, basis: bytes | None) -> Draft:
        generation = await self._upstreams.generate(self._rollout, self._chat.for_engine)
        mark = self._chat.mark(generation)
        reply = dumps(self._chat.reply(call, generation))
        own_basis, row = self._chat.row(reply, generation, basis)
        self._keep(reply)
        return Draft(mark, own_basis, row)

    def recall(self, row: bytes) -> None:
        self._keep(rows.completion_of(row))

    def _keep(self, reply: bytes) -> None:
        """Renders it now, so that releasing thousands of held replies costs only their writes.

        A stream has a Content-Length too. A client that stops at `[DONE]` would leave a chunked trailer
        unread, and its close would then be a reset.
        """
        body = events(loads(reply), usage=self._chat.stream_usage) if self._chat.stream else reply
        self._response = b"%bContent-Length: %d\r\n\r\n%b" % (self._head, len(body), body)

    def presence(self) -> Presence:
        return self.socket.presence()

    def write(self) -> bool:
        return self.socket.write(self._response)

    def progress(self) -> Progress:
        return self.socket.progress()

    def release(self, *, reset: bool) -> bool:
        return self.socket.release(reset=reset)

"""HTTP over raw sockets, with the kernel's own arrival times, and the three dialects as clients see them."""

import contextlib
import ctypes
import json
import select
import socket
import ssl
import struct
import time

SO_ATTACH_FILTER, SO_DETACH_FILTER, SO_TIMESTAMPNS, SO_MEMINFO = 26, 27, 35, 55
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
# Drops a packet that is longer than a TCP header can be, and so lets keep-alive probes through.
DROP_DATA = ctypes.create_string_buffer(
    struct.pack("HBBI" * 4, *(0x80, 0, 0, 0), *(0x25, 0, 1, 60), *(6, 0, 0, 0), *(6, 0, 0, 2**32 - 1))
)
PATHS = {"chat": "chat/completions", "responses": "responses", "messages": "messages"}


def drop(sock, program):
    sock.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", len(program) // 8, ctypes.addressof(program))
    )


class Exchange:
    """One request. `stamp` is when the kernel got the last byte, however late we read."""

    trust = None  # For https URLs. TLS runs in memory, so that the socket and its times stay ours.

    def __init__(self, url, method, path, key=None, body=None, headers=None, sock=None):
        self.raw, self.body, self.headers = b"", b"", {}
        self.status = self.stamp = self.earliest = self.balance = None
        self.whole = self.over = False
        data = body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
        fields = {"Host": "localhost", "Content-Type": "application/json", "Content-Length": len(data)}
        fields |= ({"Authorization": f"Bearer {key}"} if key else {}) | (headers or {})
        head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in fields.items())
        self.sock = sock or socket.socket()
        self.sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.sock.settimeout(20)
        self.unsent, self.tls = head.encode() + b"\r\n" + data, None
        if url.startswith("https"):
            self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            self.tls = self.trust.wrap_bio(self.incoming, self.outgoing, server_hostname="127.0.0.1")
        self.began = self.empty_at = time.time()
        try:
            if not sock:
                self.sock.connect(("127.0.0.1", int(url.rsplit(":", 1)[1])))
            if self.tls:
                self._decrypt(b"")
            else:
                self.sock.sendall(self.unsent)
        except OSError:
            self.close()
        self.sent = time.time()

    def _decrypt(self, data):
        """The plain text that `data` completes. Sends the request as soon as the handshake allows."""
        self.incoming.write(data)
        plain = b""
        with contextlib.suppress(ssl.SSLWantReadError):
            if self.unsent:
                self.tls.do_handshake()
                self.tls.write(self.unsent)
                self.unsent = b""
            while part := self.tls.read(1 << 20):
                plain += part
        if self.outgoing.pending:
            self.sock.sendall(self.outgoing.read())
        return plain

    def wait(self, seconds):
        """Read for up to `seconds`, and say whether the exchange is over."""
        deadline = time.time() + seconds
        while not self.over:
            poll, now = select.poll(), time.time()
            poll.register(self.sock, select.POLLIN)
            if not poll.poll(max(0, deadline - time.time()) * 1000):
                self.empty_at = now
                break
            try:
                data, extra, _, _ = self.sock.recvmsg(1 << 20, 64)
                plain = self._decrypt(data) if self.tls and data else data
            except OSError:
                data = plain = b""
            if plain:
                self.raw += plain
                self.stamp = time.time()
                for _, _, value in extra:
                    whole_s, nanos = struct.unpack("qq", value)
                    self.stamp = whole_s + nanos / 1e9
                # A FIN that joins unread data gives it the FIN's own time. Then we know only a range.
                poll.modify(self.sock, select.POLLRDHUP)
                self.earliest = self.empty_at if poll.poll(0) else self.stamp
                self._parse()
            if self.whole or not data:
                self.close()
        return self.over

    def done(self, seconds=60):
        self.wait(seconds)
        self.close()
        return self

    def _parse(self):
        head, found, rest = self.raw.partition(b"\r\n\r\n")
        if not found:
            return
        first, *lines = head.decode().split("\r\n")
        self.headers = {k.lower(): v.strip() for k, _, v in (line.partition(":") for line in lines)}
        if first.split()[1] == "204":
            self.whole = True
        elif "content-length" in self.headers:
            self.body, self.whole = rest, len(rest) >= int(self.headers["content-length"])
        elif rest.endswith(b"0\r\n\r\n"):
            parts, at = [], 0
            while (end := rest.find(b"\r\n", at)) > 0 and not self.whole:
                size = int(rest[at:end], 16)
                parts.append(rest[end + 2 : end + 2 + size])
                at, self.whole = end + 4 + size, size == 0
            self.body = b"".join(parts)
        if self.whole:
            self.status = int(first.split()[1])

    def go_silent(self):
        """Drop every further packet, so that we know what got through. False if some already had."""
        drop(self.sock, DROP_ALL)
        time.sleep(0.002)
        if not self.wait(0) and self.raw:
            self.come_back()
        return not (self.over or self.raw)

    def lose_data(self):
        """Stay alive to the worker's probes, but take and acknowledge no byte of a reply."""
        drop(self.sock, DROP_DATA)
        self.balance = -self._segments() + self._drops()

    def _segments(self):
        return struct.unpack_from("I", self.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 144), 140)[0]

    def _drops(self):
        return struct.unpack("9I", self.sock.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36))[8]

    @property
    def dropped(self):
        """Has `lose_data` lost any? A probe counts as a drop too, but also as a segment that came in."""
        return self.balance is not None and self._drops() - self._segments() > self.balance

    def hang_up_rudely(self):
        """Reset as soon as the reply is read, ahead of the kernel's delayed acknowledgement."""
        if not self.over:
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
            self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def come_back(self):
        self.sock.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)

    def close(self, reset=False):
        if not self.over:
            if reset:
                self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.sock.close()
            self.over, self.ended = True, time.time()

    @property
    def json(self):
        with contextlib.suppress(ValueError):
            return json.loads(self.body)
        return {}

    @property
    def code(self):
        return (self.json.get("error") or {}).get("code")

    @property
    def lines(self):
        """A listing's rows, or None unless its closing line is there and counts them."""
        rows = [json.loads(line) for line in self.body.splitlines()] if self.status == 200 else []
        return rows[:-1] if rows and rows[-1].get("end") and rows[-1]["count"] == len(rows) - 1 else None

    @property
    def reply(self):
        """(id, text) of a whole model reply in any dialect, streamed or not; else None."""
        if self.status != 200:
            return None
        if "event-stream" not in self.headers["content-type"]:
            return _read_reply(self.json)
        events = [json.loads(x[5:]) for x in self.body.splitlines() if x.startswith(b"data: {")]
        if any(e.get("error") or e.get("type") == "error" for e in events):
            return None
        if "response" in events[-1]:
            return _read_reply(events[-1]["response"])
        if "message" in events[0] or "type" in events[-1]:
            start = next(e["message"] for e in events if "message" in e)
            return start["id"], "".join(e.get("delta", {}).get("text", "") for e in events)
        return events[-1]["id"], "".join(
            c["delta"].get("content") or "" for e in events for c in e["choices"]
        )


def _read_reply(body):
    if "choices" in body:
        return body["id"], body["choices"][0]["message"]["content"]
    blocks = (
        body["content"] if "content" in body else [b for i in body["output"] for b in i.get("content", [])]
    )
    return body["id"], "".join(block.get("text", "") for block in blocks)


def request_body(dialect, turns, **more):
    """`turns` alternate between the user and the assistant."""
    messages = [{"role": ("user", "assistant")[i % 2], "content": text} for i, text in enumerate(turns)]
    if dialect == "responses":
        return {"model": "m", "input": messages, "max_output_tokens": 99, **more}
    return {"model": "m", "messages": messages, "max_tokens": 99, **more}

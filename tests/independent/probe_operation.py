"""Stopping and reopening, pauses in a row, and unusual HTTP."""

import json
import socket
import time
from signal import SIGINT, SIGTERM

from tests.independent.cluster import processes, until
from tests.independent.probe import RETRY, probe
from tests.independent.probe_edges import frozen
from tests.independent.wire import request_body


@probe("a signal stops all that `up` started, and the directory reopens")
def reopening(b):
    cluster = b.cluster
    cluster.stop()
    cluster.start()
    for number in (SIGINT, SIGTERM):
        reply, token = b.say(r := b.fresh(), ["reopen"]), cluster.token
        b.step(r, "prepare")
        with frozen(-cluster.hosts[-1]["pid"]):
            cluster.up.send_signal(number)
            cluster.up.wait(90)
        until(lambda: not [c for _, _, c in processes() if f"{cluster.dir}/" in c], "no process left", 20)
        cluster.start()
        b.equal(
            (cluster.token, b.step(r, "commit")[0]), (token, 409), "the token, and the interrupted checkpoint"
        )
        b.equal(b.say(r, ["reopen"], RETRY), reply, "a retry after reopening")


@probe("a waiting call gets through between two pauses in a row")
def back_to_back(b):
    for verb in ("commit", "abort"):
        b.step(name := b.fresh(), "prepare")
        calls = {b.fresh(): url for url in b.cluster.urls * 3}
        calls = {tag: b.send(tag, [tag], url=url) for tag, url in calls.items()}
        for tag in calls:
            b.await_fates(tag, "open")
        b.step(name, verb)
        b.step(name + "b", "prepare")
        time.sleep(3)
        b.equal([tag for tag in calls if not b.model.seen(tag)], [], f"still waiting after {verb}")
        b.step(name + "b", "commit")
        b.equal(all(x.done().reply for x in calls.values()), True, "replies")


@probe("HTTP as other clients write it")
def http(b):
    body = json.dumps(request_body("chat", ["http"])).encode()
    streamed = json.dumps(request_body("chat", ["http"], stream=True)).encode()
    for version, fields, data in [
        ("1.1", "Transfer-Encoding: chunked", b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)),
        ("1.1", f"Expect: 100-continue\r\nContent-Length: {len(body)}", body),
        ("1.1", f"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {len(body)}", body),
        ("1.0", f"Content-Length: {len(body)}", body),
        ("1.0", f"Content-Length: {len(streamed)}", streamed),
    ]:
        r = b.fresh()
        head = f"POST /r/{r}/v1/chat/completions?api-version=1 HTTP/{version}\r\nHost: x\r\n"
        head += f"Connection: close\r\nauthorization: bearer {b.cluster.token}\r\n{fields}\r\n\r\n"
        with socket.create_connection(("127.0.0.1", int(b.cluster.urls[0].rsplit(":", 1)[1])), 30) as sock:
            sock.sendall(head.encode() + data)
            answer = sock.makefile("rb").read()
        b.equal(b"re http" in answer, True, f"{fields}: {answer[:200]}")
        b.await_fates(r, "delivered")

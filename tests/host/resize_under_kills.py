"""Grows a cluster from one host and shrinks it to another, again and again, while its hosts are killed.

    python -m tests.host.resize_under_kills SEED SECONDS [HOSTS]

Every reply that an agent got, and every checkpoint that was committed, must be there at the end.
"""

import itertools
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from random import Random

import msgspec

from rollbook import Rollbook
from rollbook.client import RollbookError
from rollbook.config import load
from rollbook.host import certificates
from tests.support.cluster import ROLLBOOK
from tests.support.http import bearer, fetch

PORT, TOKEN, STEP_LIMIT_S = 21000, "a token for a test of resizing", 120
HELLO = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}


class Fleet:
    def __init__(self, folder, count):
        self.folder, self.nodes, self.turn = folder, {}, threading.Lock()
        self.ports = {f"h{number}": PORT + 10 * number for number in range(1, count + 1)}
        self.urls = [f"http://127.0.0.1:{port}" for port in self.ports.values()]

    def write(self, names):
        hosts = [
            {"name": name, "address": "127.0.0.1", "port": self.ports[name], "dir": name} for name in names
        ]
        config = {"token": TOKEN, "hosts": hosts, "upstreams": [f"http://127.0.0.1:{PORT}/v1"], "workers": 1}
        config |= {"shards": 6, "certificates": "tls", "listen": "127.0.0.1"}
        (draft := self.folder / "draft").write_bytes(msgspec.toml.encode(config))
        certificates.issue(load(draft.rename(self.folder / "rollbook.toml")))

    def start(self, name):
        words = [
            "--config",
            self.folder / "rollbook.toml",
            "--host",
            name,
            "--log",
            self.folder / f"{name}.log",
        ]
        self.nodes[name] = subprocess.Popen([ROLLBOOK, "node", *words], start_new_session=True)

    def kill(self, name):
        node = self.nodes.pop(name)
        with suppress(ProcessLookupError):
            os.killpg(node.pid, signal.SIGKILL)
        node.wait()
        time.sleep(0.5)  # Its children hold the lock on its directory until they have died.


def insist(what, step):
    began = time.monotonic()
    while time.monotonic() < began + STEP_LIMIT_S:
        with suppress(RollbookError):
            if done := step():
                print(f"{what}: {time.monotonic() - began:.1f} s", flush=True)
                return done
        time.sleep(0.2)
    raise AssertionError(f"It never came about: {what}")


def call(fleet, random, over, replies):
    for number in itertools.takewhile(lambda _: not over.wait(0.02), itertools.count()):
        url = f"{random.choice(fleet.urls)}/r/r{threading.get_ident()}-{number}/v1/chat/completions"
        with suppress(OSError):
            if (answer := fetch("POST", url, HELLO, bearer(TOKEN))).status == 200:
                replies.append(answer.json["id"])


def kill_now_and_then(fleet, random, over, kills):
    while not over.wait(random.expovariate(1 / 7)):
        with fleet.turn:
            fleet.kill(name := random.choice(sorted(fleet.nodes)))
            kills.append(name)
            print(f"  killed {name}", flush=True)
            time.sleep(random.uniform(0, 1.5))
            fleet.start(name)


def checkpoint(book, name):
    with book.checkpoint(name, on_doubt="keep"):
        return name


def has_grown(found, added):
    """A host that is killed again and again is kept out, and among many there is always such a one."""
    return not any(found.until_added(name) for name in added if not found.find(name).quarantined)


def grow_and_shrink(fleet, book, random, last, committed):
    """Returns the host that is left."""
    fleet.write([last, *(others := [name for name in fleet.ports if name != last])])
    for name in others:
        insist(f"add {name}", lambda n=name: book.add_host(n, address="127.0.0.1", port=fleet.ports[n]))
        with fleet.turn:
            fleet.start(name)
    insist("grown", lambda: has_grown(book.hosts(), others))
    committed.append(insist("a checkpoint", lambda: checkpoint(book, f"c{len(committed)}")))
    last = random.choice(others)
    for name in (leaving := [name for name in fleet.ports if name != last]):
        insist(f"drain {name}", lambda n=name: book.drain_host(n, fewer_copies=True))
    insist("shrunk", lambda: not any(map(book.hosts().until_drained, leaving)))
    for name in leaving:
        with fleet.turn:
            fleet.kill(name)
    for name in leaving:
        insist(f"remove {name}", lambda n=name: book.remove_host(n))
    return last


def main(seed, seconds, count=3):
    random, folder = Random(seed), Path(tempfile.mkdtemp(prefix="resize-"))
    fleet, over, replies, kills, committed = Fleet(folder, count), threading.Event(), [], [], []
    threads = [threading.Thread(target=call, args=(fleet, Random(n), over, replies)) for n in range(4)]
    threads.append(threading.Thread(target=kill_now_and_then, args=(fleet, Random(-seed), over, kills)))
    os.umask(0o077)
    print(f"The logs are in {folder}.")
    stub = subprocess.Popen([ROLLBOOK, "stub", "--port", str(PORT)])
    try:
        fleet.write([last := "h1"])
        fleet.start(last)
        book, deadline = Rollbook(fleet.urls, TOKEN, timeout_s=15), time.monotonic() + seconds
        insist("the start", lambda: book.hosts().hosts[0].running)
        for thread in threads:
            thread.start()
        while time.monotonic() < deadline:
            last = grow_and_shrink(fleet, book, random, last, committed)
        over.set()
        for thread in threads:
            thread.join()
        listed = insist("the listing", lambda: {each.id for each in book.calls()})
        kept = {each.name for each in book.checkpoints() if each.state == "committed"}
        assert listed >= set(replies) and kept >= set(committed), "Something is lost."
        print(f"All {len(replies)} replies outlived {len(committed)} rounds and {len(kills)} kills.")
    finally:
        over.set()
        with fleet.turn:
            for name in list(fleet.nodes):
                fleet.kill(name)
        stub.kill()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

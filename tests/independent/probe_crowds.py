"""More than the cluster can take at once: large first calls, a ledger that is too slow, and many workers."""

import collections
import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from tests.independent.cluster import send_signal, until
from tests.independent.model import noise
from tests.independent.probe import probe
from tests.independent.probe_control import ids

PADDING = noise("crowd", 1 << 20)
BUSY = {"ledger_busy", "worker_busy"}


class Crowd:
    """Rollouts of one large call each, whose clients retry a 503 when it says, as an SDK would."""

    def __init__(self, b):
        self.b, self.tries, self.threads = b, collections.defaultdict(list), []
        self.leave, self.left, self.names = threading.Event(), set(), []
        self.released_at = {}

    def add(self, count, options=""):
        names = [self.b.fresh() for _ in range(count)]
        self.names += names
        for number, name in enumerate(names):
            self.threads.append(threading.Thread(target=self.ask, args=(name, options, number % 5 == 0)))
            self.threads[-1].start()
        return names

    def gather(self, count):
        """Calls that the model has, and answers when they are released."""
        names = self.add(count, "hold")
        until(lambda: set(names) <= self.b.model.requests.keys(), "the crowd at the model")
        return names

    def release(self, names):
        for name in names:
            self.released_at[name] = time.time()
            self.b.model.released[name].set()

    def due(self, name, options, exchange):
        """From when the model may answer, with room for both of a call's waits."""
        return 90 + max(exchange.sent, self.released_at.get(name, time.time()) if "hold" in options else 0)

    def ask(self, name, options, impatient):
        for count in range(20):
            exchange = self.b.send(
                name, [f"{name} padded {options} {PADDING}"], {"x-stainless-retry-count": count}
            )
            exchange.unsent = b""
            self.tries[name].append(exchange)
            while not exchange.wait(0.2) and time.time() < self.due(name, options, exchange):
                if impatient and self.leave.is_set() and exchange.go_silent():
                    exchange.close(reset=True)
                    self.left.add(name)
            if exchange.done(0).status != 503:
                return
            time.sleep(float(exchange.headers.get("retry-after", 1)))

    def checkpoint(self, finishing=()):
        """One client in five leaves during the pause. Gives what the trainer saw, and when."""
        b, name, began = self.b, self.b.fresh(), time.time()
        prepare = b.post(f"checkpoints/{name}/prepare")
        self.release(finishing)
        if prepare.status != 200:
            return {"name": name, "final": prepare.json}
        self.leave.set()
        time.sleep(3)
        self.leave.clear()
        time.sleep(1)
        note = {"name": name, "p0": began, "p1": prepare.stamp, "c0": time.time()}
        commit = b.post(f"checkpoints/{name}/commit")
        b.equal(commit.stamp - note["c0"] <= 30, True, "a commit within 30 s")
        return note | {"c1": commit.stamp, "final": commit.json}

    def judge(self, checkpoint):
        """Gives the errors that clients got, by code."""
        b = self.b
        for thread in self.threads:
            thread.join()
        got = {name: tries[-1] for name, tries in self.tries.items() if tries[-1].reply}
        lasts = (self.tries[name] for name in set(self.names) - self.left - got.keys())
        ends = collections.Counter((x.code or x.raw[:40], round(x.ended - x.began)) for *_, x in lasts)
        b.equal(dict(ends), {}, "clients that stayed and got no reply, by answer and seconds")
        starts = collections.defaultdict(list)
        for made in list(b.model.generations.values()):
            starts[made["tag"]].append(made["start"])
        longest, which, errors = 0, None, collections.Counter()
        for name, tries in self.tries.items():
            for x in tries:
                end = min([x.stamp or x.ended, *(start for start in starts[name] if start > x.began)])
                if end - x.sent > longest:
                    longest, which = end - x.sent, (name, x.sent, x.code or x.status, end in starts[name])
                if x.status not in (None, 200):
                    errors[x.code] += 1
                    when = 1 <= float(x.headers.get("retry-after", 0)) <= 18
                    b.equal((x.status, when), (503, True), f"{x.code} for {name}, and its Retry-After")
                if x.code in BUSY:
                    made = [start for start in starts[name] if x.began < start < x.ended]
                    b.equal(made, [], f"generations for {name}, which got {x.code}")
        b.equal(longest <= 30, True, f"the longest wait for the model or an error, {longest:.1f} s: {which}")
        until(lambda: all(row["fate"] != "open" for row in b.rows("calls")), "no open call", 60)
        rows = [row for row in b.rows("calls?include=reply") if row["rollout"] in self.tries]
        delivered = {(r["id"], r["reply"]["content"]) for r in rows if r["fate"] == "delivered"}
        b.equal(delivered ^ {x.reply for x in got.values()}, set(), "delivered rows against replies")
        if checkpoint["final"]["state"] == "committed":
            self.exact(checkpoint, got, {row["id"] for row in rows})
        later = ids(b, b.checkpoint())
        b.equal({row["id"] for row in rows} & later.keys(), {call for call, _ in delivered}, "the next one")
        outcome = checkpoint["final"]["detail"] or checkpoint["final"]["counts"]
        print(f"{'':9}{len(got)} replies, {len(self.left)} left, {len(rows)} rows, errors {dict(errors)}")
        print(f"{'':9}longest wait {longest:.1f} s, checkpoint {outcome}")
        return errors

    def exact(self, c, got, calls):
        b, kinds = self.b, {call: kind for call, kind in ids(self.b, c["name"]).items() if call in calls}
        for name, x in got.items():
            kind = kinds.pop(x.reply[0], None)
            if x.stamp < c["p1"]:
                b.equal(kind, "delivered", f"{name}, which had its reply before the pause")
            elif x.earliest > c["c1"] or x.began > c["p1"]:
                b.equal(kind, None, f"{name}, which came after the close or was answered after the commit")
            elif x.earliest > c["p1"]:
                b.equal((x.stamp > c["c0"], kind != "delivered"), (True, True), f"{name}, in the pause")
                # A second is time enough for its worker to read the model's answer.
                made = [g for g in b.model.seen(name) if g["text"] == x.reply[1]]
                if made[0]["end"] < min(c["p1"], c["c0"] - 1):
                    b.equal(kind, "held", f"{name}, which was ready before the pause and stayed")
        b.equal(kinds, {}, "rows that no client got")


def standing(b):
    status = b.get("status").json
    return [b.cluster.health(url).json.get("pid") for url in b.cluster.urls], [
        shard["term"] for shard in status["shards"]
    ]


@probe("crowds: 900 first calls of 1 MiB at once cost only time, and a checkpoint among them is exact")
def large_first_calls(b):
    # A host that was slow to start takes its leads a few seconds later.
    until(lambda: len({host["leads"] for host in b.get("hosts").json["hosts"]}) == 1, "even leads")
    before, crowd = standing(b), Crowd(b)
    names = crowd.gather(600)
    with ThreadPoolExecutor() as pool:
        crowd.release(names[:500])
        pool.submit(crowd.add, 300)
        checkpoint = crowd.checkpoint(names[500:])
    b.equal(bool(crowd.left), True, "clients that left in the pause")
    b.equal(checkpoint["final"]["state"], "committed", f"the checkpoint: {checkpoint['final']}")
    b.equal(crowd.judge(checkpoint).keys() - BUSY, set(), "other errors")
    b.equal(standing(b), before, "the workers' processes and the shards' terms")


@contextlib.contextmanager
def slowed(b, kinds):
    """They run for 5 ms in every 150, which is too short a silence to be taken for dead."""
    pids = [pid for h in b.cluster.hosts for kind in kinds for pid in b.cluster.members(h, f"server.{kind}")]
    over = threading.Event()

    def throttle():
        while not over.is_set():
            for number, seconds in ((SIGSTOP, 0.145), (SIGCONT, 0.005)):
                for pid in pids:
                    send_signal(pid, number)
                time.sleep(seconds)

    with ThreadPoolExecutor() as pool:
        pool.submit(throttle)
        try:
            yield
        finally:
            over.set()


@probe("crowds: a ledger that is too slow turns calls away in time, and stays exact")
def slow_ledger(b, kinds=("keeper", "worker")):
    b.cluster.replace(b.cluster.size)
    crowd = Crowd(b)
    names = crowd.gather(600)
    with slowed(b, kinds):
        crowd.release(names)
        for _ in range(6):
            time.sleep(4)
            crowd.add(30)
        checkpoint = crowd.checkpoint()
        time.sleep(10)
    mended = time.time()
    b.equal("ledger_busy" in crowd.judge(checkpoint), True, "ledger_busy among the errors")
    late = [name for name, tries in crowd.tries.items() for x in tries if x.code and x.began > mended + 20]
    b.equal(late, [], "calls refused 20 s after the ledger was mended")


@probe("crowds: so does one whose workers are not slow")
def slow_keepers_alone(b):
    slow_ledger(b, ["keeper"])


@contextlib.contextmanager
def on_one_core(b, size):
    usual = b.cluster.size
    b.cluster.wrapper = ["taskset", "-c", random.choice(list(os.sched_getaffinity(0)))]
    try:
        b.cluster.replace(size)
        b.cluster.await_health()
        yield
    finally:
        b.cluster.wrapper = []
        b.cluster.replace(usual)


@probe("crowds: the same 900 calls, with the whole cluster on one core")
def starved(b):
    with on_one_core(b, (3, 2)):
        large_first_calls(b)


@probe("crowds: a first start with 45 workers on one core")
def many_workers(b):
    with on_one_core(b, (3, 15)):
        b.step(name := b.fresh(), "prepare")
        calls = [b.send(b.fresh(), ["many"], url=url) for url in b.cluster.urls]
        b.equal(b.step(name, "commit"), (200, "committed"), "a checkpoint")
        replies = {x.done().reply[0] for x in calls}
        b.equal((len(replies), ids(b, name), ids(b, b.checkpoint()).keys()), (45, {}, replies), "the calls")

"""What the probes share: a quiet cluster, short ways to drive it, and a tally of expectations."""

import itertools
import re
import time
import traceback
from signal import SIGKILL

from tests.independent.cluster import send_signal, until
from tests.independent.wire import DROP_ALL, drop, request_body

PROBES = {}
RETRY = {"x-stainless-retry-count": 1}


def probe(name, chat_only=True):
    return lambda function: PROBES.setdefault(name, (function, chat_only))[0]


class Bench:
    def __init__(self, cluster, model):
        self.cluster, self.model, self.numbers = cluster, model, itertools.count()
        self.post, self.get, self.rows = cluster.post, cluster.get, cluster.rows
        self.cases, self.failures = 0, []

    def equal(self, have, want, what):
        self.cases += 1
        if have != want:
            self.failures.append(f"{what}: wanted {want!r:.300}, got {have!r:.400}")

    def fresh(self):
        return f"n{next(self.numbers)}"

    def send(self, rollout, turns, headers=None, dialect="chat", url=None, prefix="", **more):
        return self.cluster.call(rollout, request_body(dialect, turns, **more), dialect, headers, url, prefix)

    def say(self, rollout, turns, *args, **more):
        """(id, text), once the ledger has settled the call."""
        answer = self.send(rollout, turns, *args, **more).done()
        if not answer.reply:
            raise AssertionError(f"no reply to {turns!r:.200}: {answer.status} {answer.body[:300]}")
        self.settled(rollout, answer.reply[0])
        return answer.reply

    def row(self, rollout, call):
        return next(r for r in self.rows(f"rollouts/{rollout}/calls") if r["id"] == call)

    def settled(self, rollout, call):
        until(lambda: self.row(rollout, call)["fate"] == "delivered", f"{call} delivered", 20)

    def fates(self, rollout):
        return sorted(row["fate"] for row in self.rows(f"rollouts/{rollout}/calls"))

    def await_fates(self, rollout, *fates):
        until(lambda: self.fates(rollout) == sorted(fates), f"{rollout} with fates {fates}", 20)

    def generating(self, rollout, tag, options="", **more):
        before = len(self.model.seen(tag))
        exchange = self.send(rollout, [f"{tag} hold {options}"], **more)
        until(lambda: len(self.model.seen(tag)) > before, "the call at the model", 30)
        return exchange

    def release(self, tag, held=0):
        self.model.released[tag].set()
        until(lambda: sum(w.get("held") or 0 for w in self.get("status").json["workers"]) >= held, "held", 20)

    def vanish_as_it_is_sent(self, exchange, tag):
        """No sooner, or a probe or the reply's first byte could show that the client has gone."""
        exchange.lose_data()
        self.model.released[tag].set()
        until(lambda: exchange.dropped, "the reply on its way", 20)
        drop(exchange.sock, DROP_ALL)

    def in_doubt(self, rollout, **more):
        """A call whose client vanished just before its reply: (its turns, its id)."""
        exchange = self.generating(rollout, tag := self.fresh(), **more)
        self.vanish_as_it_is_sent(exchange, tag)
        until(lambda: "in_doubt" in self.fates(rollout), "a call in doubt", 20)
        exchange.close(reset=True)
        return [f"{tag} hold "], self.rows(f"rollouts/{rollout}/calls")[-1]["id"]

    def lost_with_worker(self, *rollouts):
        """{rollout: call} for calls whose worker was killed while it sent their replies."""
        self.cluster.await_health()
        url = self.cluster.urls[-1]
        pid, tags = self.cluster.health(url).json["pid"], [self.fresh() for _ in rollouts]
        exchanges = [self.generating(r, tag, url=url) for r, tag in zip(rollouts, tags, strict=True)]
        for exchange, tag in zip(exchanges, tags, strict=True):
            exchange.lose_data()
            self.model.released[tag].set()
        until(lambda: all(exchange.dropped for exchange in exchanges), "replies on their way", 20)
        send_signal(pid, SIGKILL)
        until(lambda: all("in_doubt" in self.fates(r) for r in rollouts), "calls in doubt", 30)
        for exchange in exchanges:
            exchange.close(reset=True)
        self.cluster.await_health()
        return {r: self.rows(f"rollouts/{r}/calls")[-1]["id"] for r in rollouts}

    def step(self, name, verb, **body):
        answer = self.post(f"checkpoints/{name}/{verb}", **body)
        return answer.status, answer.json.get("reason") or answer.json.get("state") or answer.code

    def checkpoint(self):
        name = self.fresh()
        self.equal(self.step(name, "prepare"), (200, "prepared"), "prepare")
        self.equal(self.step(name, "commit"), (200, "committed"), "commit")
        return name

    def tidy(self):
        for host in self.cluster.hosts:
            if not self.cluster.members(host):
                self.cluster.revive(host)
        for host in self.cluster.hosts:  # One probe's faults must not count toward a quarantine in the next.
            self.post(f"hosts/{host['name']}/release")
        status = self.get("status").json
        if status["pause"]:
            self.step(status["pause"]["name"], "abort")
        for doubt in status["in_doubt"]:
            self.post(f"rollouts/{doubt['rollout']}/cancel")

    def run(self, chat_only, wanted):
        verdicts = {}
        for name, (function, works_with_chat) in PROBES.items():
            if (works_with_chat or not chat_only) and re.search(wanted, name):
                print(f"{time.strftime('%T')} {name}", flush=True)
                self.cases, self.failures = 0, []
                try:
                    function(self)
                except Exception:
                    self.equal(traceback.format_exc(-3)[-380:], "no exception", "the probe could not go on")
                for failure in self.failures:
                    print(f"{'':9}{failure}", flush=True)
                self.tidy()
                verdicts[f"api: {name}"] = self.cases, self.failures
        return verdicts

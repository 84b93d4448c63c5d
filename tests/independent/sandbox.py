"""One rollout's agent, in a sandbox that can be frozen and copied, and whose connections can be dropped."""

import itertools
import random
import threading
import time

from tests.independent.engine import END, STOP, ids_of, rendered
from tests.independent.wire import PATHS, Exchange, request_body

TAGS = itertools.count()
CONDUCT = {"stay": 70, "slow to read": 20, "reset": 4, "overtake": 3, "cancel": 1}
AFTER_A_DROP = {"retry": 12, "twice": 3, "abandon": 2, "ask otherwise": 1}


def body_of(request, stream):
    dialect, stop = request["dialect"], {"stop": [STOP]} if request["stop_at"] < request["length"] else {}
    if dialect == "completions":
        body = {"model": "m", "prompt": ids_of(request["prompt"]), "return_token_ids": True}
        return "v1/completions", body | {"max_tokens": request["limit"], **stop}
    if dialect == "generate":
        settings = {"max_new_tokens": request["limit"], **stop}
        return "generate", {"input_ids": ids_of(request["prompt"]), "sampling_params": settings}
    limit = {"max_output_tokens" if dialect == "responses" else "max_tokens": request["limit"]}
    return f"v1/{PATHS[dialect]}", request_body(dialect, request["turns"], stream=stream, **limit, **stop)


def reply_of(exchange, dialect):
    """(id, text, tokens as characters if the dialect gives them), or None."""
    body = exchange.json if exchange.status == 200 else None
    if body and dialect == "completions":
        (choice,) = body["choices"]
        return body["id"], choice["text"], "".join(map(chr, choice["token_ids"]))
    if body and dialect == "generate":
        return body["meta_info"]["id"], body["text"], "".join(map(chr, body["output_ids"]))
    return exchange.reply and (*exchange.reply, None)


class Sandbox(threading.Thread):
    """`disk` is all that a snapshot keeps: the next request, the replies read, and the last one used."""

    conducts, durations = CONDUCT, (0.05, 0.3, 0.6, 1.2, 2.5)

    def __init__(self, run, rollout, disk=None):
        super().__init__(daemon=True)
        self.world, self.cluster, self.record, self.rollout = run, run.cluster, run.record, rollout
        self.timeline, self.random = run.timeline, random.Random(f"{run.seed}/{run.timeline}/{rollout}")
        self.running, self.halt = threading.Lock(), threading.Event()
        self.open, self.lost, self.receipts = [], [], []
        self.tries, self.unread, self.plan = 0, False, "retry"
        habits = random.Random(rollout)
        self.by_ids, self.marks = habits.random() < 0.5, habits.choice(["key", "count", "count", None])
        self.sends_receipts = habits.random() < 0.3
        self.disk = disk or {"request": self.compose([], "", None), "read": [], "last": None}
        self.first = self.disk["request"]

    def compose(self, history, tokens, parent):
        draw, tag = self.random, f"q{next(TAGS)}"
        dialects = ["completions", "generate"] if self.by_ids else ["chat", "chat", "responses", "messages"]
        request = {"tag": tag, "rollout": self.rollout, "parent": parent, "dialect": draw.choice(dialects)}
        stops = request["dialect"] not in ("responses", "messages") and draw.random() < 0.2
        request |= {"length": draw.randint(18, 24), "limit": draw.choice([99] * 5 + [17])}
        request |= {"stop_at": 12 if stops else 99, "history": history, "tokens": tokens}
        turn = f"{tag} {request['length']} {draw.choice(self.durations)} {request['stop_at']}"
        request["turns"] = [*history, turn]
        request["prompt"] = tokens + rendered([turn]) if self.by_ids else rendered(request["turns"])
        self.record["requests"][tag] = request
        return request

    def ask_otherwise(self):
        """As when its last tool runs again, and prints something else."""
        if request := self.disk["request"]:
            other = self.compose(request["history"], request["tokens"], request["parent"])
            self.disk, self.tries = self.disk | {"request": other}, 0

    def send(self, marked=True):
        request, url = self.disk["request"], self.random.choice(self.cluster.urls)
        marks = {"key": {"Idempotency-Key": request["tag"]}, "count": {"x-stainless-retry-count": self.tries}}
        headers = marks.get(self.marks, {}) if marked else {}
        note = {"tag": request["tag"], "url": url, "timeline": self.timeline, "marked": bool(headers)}
        note["keyed"] = "Idempotency-Key" in headers
        if self.sends_receipts:
            headers["Rollbook-Receipts"] = ",".join(self.receipts) or "none"
        path, body = body_of(request, self.random.random() < 0.3)
        path = f"/t/{self.timeline}/r/{self.rollout}/{path}"
        exchange = Exchange(url, "POST", path, self.cluster.key(self.rollout), body, headers)
        exchange.note, self.tries = note, self.tries + 1
        self.open.append(exchange)

    def write_down(self, exchange, **more):
        reply = reply_of(exchange, self.record["requests"][exchange.note["tag"]]["dialect"])
        note = exchange.note | dict(zip(("id", "text", "tokens"), reply or [None] * 3, strict=True))
        note |= {"began": exchange.began, "sent": exchange.sent, "ended": time.time(), "at": exchange.stamp}
        note |= {"earliest": exchange.earliest, "status": exchange.status, "code": exchange.code}
        self.record["attempts"].append(note | more)
        return reply

    def drop(self, silently=False, **more):
        """Lose every connection, and whatever had come on it. A silent loss tells the worker nothing."""
        for exchange in self.open:
            while not (exchange.over or exchange.go_silent()):
                exchange.wait(0.05)
            self.unread |= bool(self.write_down(exchange, dropped=True, silently=silently, **more))
            self.lost += [exchange] if silently else []
            if not silently:
                exchange.close(reset=True)
        self.open = []

    def give_up(self, conduct):
        self.drop()

    def take(self, exchanges):
        request, replies = self.disk["request"], [reply for x in exchanges if (reply := self.write_down(x))]
        if any(x.status == 410 for x in exchanges) and not replies:
            self.halt.set()
        if not replies:
            return
        (call, text, tokens), read = replies[0], [*self.disk["read"], *(reply[0] for reply in replies)]
        self.receipts = [x.headers["rollbook-receipt"] for x in exchanges if "rollbook-receipt" in x.headers]
        tokens = request["prompt"] + (tokens or text + END)
        done = len(request["turns"]) > 6 and self.random.random() < 0.25
        following = None if done else self.compose([*request["turns"], text], tokens, call)
        self.disk, self.tries, self.unread = {"request": following, "read": read, "last": call}, 0, False

    def begin(self):
        plan, self.plan = self.plan, "retry"
        if plan == "abandon":
            note = {"rollout": self.rollout, "timeline": self.timeline, "began": time.time()}
            self.control("abandon", request_id=f"r{time.time_ns()}")
            known = [row["id"] for row in self.cluster.rows(f"rollouts/{self.rollout}/calls")]
            self.record["abandons"].append(note | {"ended": time.time(), "known": known})
        elif plan == "ask otherwise" and not self.unread:
            self.ask_otherwise()
        for _ in range(1 + (plan == "twice")):
            self.send(marked=plan != "twice")
        conduct = self.random.choices(list(self.conducts), list(self.conducts.values()))[0]
        return conduct, time.time() + self.random.random()

    def run(self):
        conduct, moment = "stay", 0
        while not self.halt.wait(0.04) and self.disk["request"] and (conduct != "cancel" or self.open):
            with self.running:
                if self.halt.is_set():
                    break
                if not self.open:
                    conduct, moment = self.begin()
                elif conduct == "slow to read":
                    conduct = "stay" if time.time() > moment + 1 else conduct
                elif not [exchange for exchange in self.open if not exchange.wait(0)]:
                    exchanges, self.open = self.open, []
                    self.take(exchanges)
                elif conduct == "overtake" and time.time() > moment:
                    conduct = self.send() or "stay"
                elif (conduct != "stay" and time.time() > moment) or time.time() > self.open[0].sent + 70:
                    self.give_up(conduct)
        with self.running:
            self.drop()
        for exchange in self.lost:
            exchange.close(reset=True)
        if not self.halt.is_set():
            self.end("cancel" if self.disk["request"] else "finish")

    def control(self, verb, **body):
        return self.cluster.post(f"rollouts/{self.rollout}/{verb}", timeline=self.timeline, **body)

    def end(self, verb):
        note = {"rollout": self.rollout, "timeline": self.timeline, "began": time.time()}
        last = {"last_call": self.disk["last"]} if self.disk["last"] else {}
        status = self.control(verb, **last).status
        self.record["endings"].append(note | last | {"status": status, "ended": time.time()})
        if self.random.random() < 0.3:
            path = f"rollouts/{self.rollout}"
            note["samples"] = self.cluster.rows(f"{path}/samples")
            note["rows"] = self.cluster.rows(f"{path}/calls?include=reply,tokens")
            self.record["deletions"].append(note | {"began": time.time()})
            self.cluster.ask("DELETE", f"/v1/{path}?timeline={self.timeline}")

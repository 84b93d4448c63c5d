"""Agents that continue, fork, repeat, edit, retry, leave, vanish and are stopped, and write it all down."""

import random
import threading
import time
from urllib.parse import urlsplit

from tests.independent.wire import PATHS, Exchange, request_body

CONDUCT = {"stay": 70, "close": 8, "reset": 8, "overtake": 6, "cancel": 2, "vanish": 0.3}
CONDUCT |= {"stopped": 5, "frozen": 6, "read and reset": 5, "sample": 4}


class Following(Exchange):
    """It passes for an SDK, and so is redirected. Its times and its note are those of its last hop."""

    def __init__(self, cluster, url, target, key, body, headers):
        self.again, self.leaving = (cluster, body, headers), False
        sdk = {"Host": urlsplit(url).netloc, "x-stainless-lang": "python"}
        super().__init__(url, "POST", target, key, body, headers | sdk)

    def wait(self, seconds):
        if super().wait(seconds) and self.status == 307:
            self.status, (cluster, body, headers) = None, self.again
            if not self.leaving:
                to = urlsplit(self.headers["location"])
                url = f"{to.scheme}://{to.netloc}"
                self.note |= {"url": url, "worker": cluster.names[url], "hops": self.note.get("hops", 0) + 1}
                self.__init__(cluster, url, f"{to.path}?{to.query}", None, body, headers)
        return self.over

    def go_silent(self):
        self.leaving = True
        silent, self.leaving = super().go_silent(), False
        return silent


class Agent(threading.Thread):
    """Its `log` of (time, next request, calls just read) lets the trainer put it back to any moment."""

    def __init__(self, run, number):
        super().__init__(daemon=True)
        self.world, self.cluster, self.record = run, run.cluster, run.record
        self.random = random.Random(f"{run.seed}/{number}")
        self.prefix, self.count = f"a{number}", 0
        self.halt, self.busy, self.tries = threading.Event(), threading.Lock(), 0
        self.log, self.pasts = [(0, self.new_rollout(), [])], {}

    def new_rollout(self):
        self.count += 1
        return self.compose(f"{self.prefix}.{self.count}", [], None, self.random.random() < 0.25)

    def compose(self, rollout, history, parent, lookalike, edited=False):
        self.count += 1
        tag, draw = f"{self.prefix}q{self.count}", self.random
        words = [tag, f"wait={draw.choice([0, 0.05, 0.1, 0.2, 0.4, 0.8] * 3 + [3]) * self.world.pace}"] + [
            "lookalike"
        ] * lookalike
        words += [word for word in ("drift", "abort-once") if draw.random() < 0.04]
        request = {"tag": tag, "rollout": rollout, "turns": [*history, " ".join(words)], "parent": parent}
        request |= {"lookalike": lookalike, "edited": edited, "dialect": draw.choice(self.world.dialects)}
        request["keyed"] = draw.random() < 0.3
        self.record["requests"][tag] = request
        return request

    def follow(self, request, call, text):
        rollout, turns, lookalike, draw = (
            request["rollout"],
            request["turns"],
            request["lookalike"],
            self.random.random(),
        )
        if len(turns) > 8 and draw > 0.75:
            return self.new_rollout()
        if draw < 0.06:
            return request
        if draw < 0.12:
            return self.compose(rollout, turns[:-1], request["parent"], lookalike, request["edited"])
        if draw < 0.16:
            return self.compose(rollout, [*turns, text + " "], None, lookalike, edited=True)
        return self.compose(rollout, [*turns, text], call, lookalike)

    def run(self):
        while not self.world.over:
            if not self.halt.is_set():
                with self.busy:
                    self.step()
            time.sleep(self.random.uniform(0.02, 0.3) * self.world.pace)

    def send(self, request):
        headers = {}
        if request["keyed"]:
            headers["Idempotency-Key"] = request["tag"]
        elif self.random.random() < 0.7:
            headers["x-stainless-retry-count"] = self.tries
        self.tries += 1
        url, prefix = self.random.choice(self.cluster.urls), f"/t/{self.world.numbered}"
        turns = self.world.padded(request["turns"])
        body = request_body(request["dialect"], turns, stream=self.random.random() < 0.3)
        if self.world.redirects:
            path = f"{prefix}/r/{request['rollout']}/v1/{PATHS[request['dialect']]}"
            exchange = Following(self.cluster, url, path, self.cluster.key(request["rollout"]), body, headers)
        else:
            exchange = self.cluster.call(request["rollout"], body, request["dialect"], headers, url, prefix)
        exchange.note = {
            "tag": request["tag"],
            "url": url,
            "worker": self.cluster.names[url],
            "timeline": self.world.timeline,
            "headers": headers,
        }
        return exchange

    def step(self):
        if self.halt.is_set():
            return
        request = self.log[-1][1]
        conduct = self.random.choices(list(CONDUCT), list(CONDUCT.values()))[0]
        exchanges = [first := self.send(request)]
        if conduct == "sample" and not request["keyed"]:
            self.tries -= 1
            exchanges.append(self.send(request))
        elif conduct == "read and reset":
            first.hang_up_rudely()
        elif conduct in ("close", "reset", "overtake", "cancel", "vanish") and not first.wait(
            self.random.choice([0.05, 0.3, 1, 2]) * self.random.random() * self.world.pace
        ):
            if conduct == "overtake":
                exchanges.append(self.send(request))
            elif conduct == "cancel":
                self.end(request["rollout"], "cancel")
            elif conduct == "close":
                first.note["unsure"] = True
                first.close()
            elif first.go_silent():
                first.note["silent"] = time.time()
                self.halt.wait(6 if conduct == "vanish" else 0)
                first.close(reset=True)
        while waiting := [x for x in exchanges if not x.wait(0.05)]:
            for exchange in waiting:
                if (self.halt.is_set() or time.time() > exchange.sent + 60) and exchange.go_silent():
                    exchange.note["stopped"] = self.halt.is_set()
                    exchange.close(reset=True)
        for exchange in exchanges:
            self.write_down(exchange, conduct)
        replies = sorted((x.stamp, x.reply) for x in exchanges if x.reply)
        if replies and conduct == "stopped":
            self.after_stop(request)
        elif replies:
            self.tries, (stamp, (call, text)) = 0, replies[0]
            if conduct == "frozen":
                self.halt.wait(3 * self.random.random() * self.world.pace)
                stamp = time.time()
            self.log.append((stamp, self.follow(request, call, text), [reply[0] for _, reply in replies]))
            if self.log[-1][1]["rollout"] != request["rollout"]:
                self.record["acks"].append(call)
                self.end(request["rollout"], "finish", last_call=call, metadata={"reward": call})
        elif any(x.status == 410 for x in exchanges) and self.world.was_ended(request["rollout"]):
            self.tries = 0
            self.log.append((time.time(), self.new_rollout(), []))

    def after_stop(self, request):
        """Its kernel took a reply that it never read. It is started again, or its rollout is ended."""
        if self.random.random() < 0.5:
            self.tries *= self.random.choice([0, 1])
            return
        if request["parent"] and self.random.random() < 0.7:
            self.record["acks"].append(request["parent"])
            self.end(request["rollout"], "finish", last_call=request["parent"])
        else:
            self.end(request["rollout"], "cancel")
        self.tries = 0
        self.log.append((time.time(), self.new_rollout(), []))

    def memory(self):
        return [call for _, _, calls in self.log for call in calls]

    def write_down(self, exchange, conduct):
        call, text = exchange.reply or (None, None)
        note = exchange.note | {"conduct": conduct, "id": call, "text": text, "status": exchange.status}
        note |= {
            "began": exchange.began,
            "sent": exchange.sent,
            "ended": exchange.ended,
            "at": exchange.stamp,
        }
        note["earliest"] = exchange.earliest
        if exchange.status not in (None, 200):
            note |= {"code": exchange.code, "retry_after": exchange.headers.get("retry-after")}
        self.record["attempts"].append(note)

    def end(self, rollout, verb, **body):
        ending = {"rollout": rollout, "verb": verb, "timeline": self.world.timeline, "began": time.time()}
        ending["last_call"] = body.get("last_call")
        self.record["endings"].append(ending)
        self.world.ack_received(rollout)
        ending["status"] = self.cluster.post(f"rollouts/{rollout}/{verb}", **body).status
        ending["ended"] = time.time()

    def rewind(self, leaving, timeline, moment):
        """Back to a snapshot. Its last tool may run again, and print something else."""
        self.pasts[leaving] = self.log
        self.log, self.tries = [entry for entry in self.pasts[timeline] if entry[0] < moment], 0
        if self.random.random() < 0.4:
            last = self.log[-1][1]
            again = self.compose(
                last["rollout"], last["turns"][:-1], last["parent"], last["lookalike"], last["edited"]
            )
            self.log.append((time.time(), again, []))
        return self.log[-1][1]["tag"]

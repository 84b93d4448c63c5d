"""One rollout's agent, as a process that may not read what its kernel took, and the harness around it.

It does one thing at a time and lets the ledger settle, so `Evidence` can say exactly what must follow.
"""

import copy
import itertools
import json
import random
import time
from dataclasses import dataclass, field

from tests.independent.cluster import Stuck, until
from tests.independent.evidence import RARE, ROOT, UNRESOLVED, Evidence
from tests.independent.wire import PATHS, request_body

OUTCOMES = {"read": 10, "unread": 4, "lost": 1, "lost, reset": 1, "read, vanished": 1, "read, reset": 2}
POSTURES = {"idle": 8, "held": 4, "left": 1, "not taken": 1, "carried": 2, "queued": 2, "ends": 0.4}


@dataclass
class Process:
    """All that a snapshot of the sandbox keeps."""

    turns: tuple = ()
    parent: str = ROOT
    last: str | None = None
    read: dict = field(default_factory=dict)  # Each call's request.
    asking: tuple | None = None
    count: int = 0
    key: str | None = None
    excused: set = field(default_factory=set)
    earlier: list = field(default_factory=list)
    head: str | None = None  # Of its API key, unless that is bare.
    alone: bool = True  # Whether `one_agent` is true of it.
    origin: str | None = None  # Which kind of snapshot it has just been restored from.


@dataclass
class Try:
    exchange: object
    marks: tuple
    allowed: set
    call: str | None = None
    made: dict | None = None


class Story:
    def __init__(self, telling, name):
        self.telling, self.cluster, self.model, self.name = telling, telling.cluster, telling.model, name
        self.random, self.numbers = random.Random(f"{telling.seed}/{name}"), itertools.count()
        self.style = self.random.choice(["counts", "counts", "keys", "bare"])
        self.process, self.evidence, self.steps, self.unread = (
            Process(),
            Evidence((telling.timeline, 1)),
            [],
            None,
        )
        self.process.head = self.cluster.new_head() if self.random.random() < 0.8 else None
        self.spoilt = False
        self.asked_again = set()  # The unconfirmed calls that a repeat has discarded, in any life.
        self.orphan = (
            None  # The try that it left in a pause, and the earliest that its generation may expire.
        )

    def draw(self, weights):
        return self.random.choices(list(weights), list(weights.values()))[0]

    def note(self, *words):
        self.steps.append(" ".join(map(str, words)))

    def expect(self, what, have, fine):
        if not self.spoilt:
            self.telling.record["answers"].append([what, have, bool(fine), self.name, len(self.steps)])
        self.spoilt |= not fine  # What follows from a first difference says nothing more.

    def tell(self, verb, **body):
        timeline, life = self.evidence.life
        answer = self.cluster.post(f"rollouts/{self.name}/{verb}", timeline=timeline, life=life, **body)
        self.note(verb, body, answer.status)
        self.expect(verb, answer.json, answer.status == 200 or answer.code == "latest_unknown")
        return answer.json

    def agent(self):
        """The random part of its key, if that was made for this life."""
        *_, timeline, life, part = (self.process.head or "1.1.bare").split(".")
        return part if (int(timeline), int(life)) == self.evidence.life else None

    def rows(self):
        return self.cluster.rows(f"rollouts/{self.name}/calls")

    def compose(self, turns):
        return (*turns, f"{self.name}q{next(self.numbers)} step {self.random.choice([RARE, 'likely'])}")

    def new_key(self):
        return f"k{next(self.numbers)}" if self.style == "keys" else None

    def send(self, request, parent, count, key):
        # A try that counts lower than an equal one may be turned away, so the client starts again unmarked.
        behind = any(c.request == request and c.count > count for c in self.evidence.calls.values())
        bare = self.style == "bare" or (behind and not key)
        count *= not bare
        headers = {} if bare else {"x-stainless-retry-count": count}
        headers |= {"Idempotency-Key": key} if key else {}
        dialect, tag = self.random.choice(list(PATHS)), request[-1].split()[0]
        body = request_body(dialect, request, stream=self.random.random() < 0.3)
        seen, marks = len(self.model.seen(tag)), (request, parent, count, key)
        exchange = self.cluster.call(self.name, body, dialect, headers, head=self.process.head)
        attempt = Try(exchange, marks, self.evidence.arrive(*marks, self.agent()))
        attempt.tag, attempt.seen = tag, seen
        return attempt

    def begin(self, attempt):
        """Waits until it is at the model or is being replayed."""
        exchange, deadline = attempt.exchange, time.time() + 40
        while len(made := self.model.seen(attempt.tag)) == attempt.seen:
            if exchange.wait(0.02) or exchange.dropped:
                break
            if time.time() > deadline:
                raise Stuck(f"{self.name}: no answer, and nothing at the model")
        new = [row for row in self.rows() if row["id"] not in self.evidence.calls]
        generated = len(made) > attempt.seen
        if not new and not generated:
            return attempt
        (row,) = (row for row in new if row["fate"] == "open" or not generated)
        left, expires = self.orphan or (None, 0)
        if may_adopt := left and left.marks[:2] == attempt.marks[:2]:
            self.orphan = None
        if generated:
            self.expect("an adoption", "a generation", not (may_adopt and time.time() < expires))
        else:
            self.expect("a generation or a replay", "an adoption", may_adopt)
        attempt.made = made[-1]
        known = set(self.evidence.calls)
        attempt.call = self.evidence.add(row["id"], *attempt.marks).id
        self.asked_again |= known - self.evidence.calls.keys()
        self.evidence.calls[attempt.call].text = attempt.made["text"]
        link = row["parent"]["id"] or row["parent"]["link"]
        self.note("new call", attempt.call, attempt.tag, *attempt.marks[1:])
        self.expect("a link", row["parent"], link == attempt.marks[1])
        self.expect(f"a replay of {attempt.allowed}", "a new call", None in attempt.allowed)
        return attempt

    def start(self, request, parent, count, key):
        return self.begin(self.send(request, parent, count, key))

    def release(self, attempt):
        if attempt.made:
            self.model.released[attempt.made["text"]].set()

    def take(self, attempt):
        """(id, text), once the client's kernel has it and the ledger knows."""
        self.release(attempt)
        if not (reply := attempt.exchange.done().reply):
            raise Stuck(f"{self.name}: {attempt.exchange.status} {attempt.exchange.body[:200]}")
        if attempt.made:
            self.expect(attempt.made["text"], reply[1], reply[1] == attempt.made["text"])
            self.evidence.deliver(self.evidence.calls[attempt.call])
        else:
            self.note("replay", reply[0], attempt.tag, *attempt.marks[1:])
            self.expect(f"one of {attempt.allowed}", reply[0], reply[0] in attempt.allowed)
            self.evidence.replay(reply[0], *attempt.marks)
        self.settle()
        return reply

    def settle(self):
        """A request for its samples waits for what is being sent."""
        return self.cluster.get(f"rollouts/{self.name}/samples")

    def lose(self, attempt, reset):
        """The reply is sent, and its acknowledgement never comes."""
        self.release(attempt)
        until(lambda: attempt.exchange.dropped, "a reply on its way", 30)
        if reset:
            attempt.exchange.close(reset=True)
        self.settle()
        attempt.exchange.close(reset=True)
        call = self.evidence.calls[attempt.call]
        call.count, call.key = max(call.count, attempt.marks[2]), attempt.marks[3]
        if not attempt.made:
            call.asked.append(self.evidence.asking(*attempt.marks))
        self.evidence.lose(call)

    def read(self, call, text):
        p = self.process
        self.note("the process reads", call)
        p.turns, p.parent, p.last, p.asking, self.unread = (*p.asking, text), call, call, None, None
        p.read[call], p.origin = p.turns[:-1], None

    def decide(self):
        """What to ask next: as a rule, the history and a tool's output."""
        p, how = self.process, self.draw({"on": 14, "compact": 2, "prune": 3})
        if p.turns and how == "compact":
            p.turns, p.parent = (), ROOT
        elif p.turns and how == "prune":
            p.turns, p.parent = (f"pruned{next(self.numbers)}", *p.turns[1:]), UNRESOLVED
        p.asking, p.count, p.key, p.origin = self.compose(p.turns), 0, self.new_key(), None
        p.earlier = [*p.earlier[-3:], copy.copy(p)]
        p.earlier[-1].read, p.earlier[-1].earlier = dict(p.read), []

    def own(self):
        p = self.process
        return p.asking, p.parent, p.count, p.key

    def ask(self):
        outcome, p = self.draw(OUTCOMES), self.process
        p.origin = p.origin if p.origin == "older" else None
        attempt = self.send(*self.own())
        owed = {call.id for call in self.evidence.having("owed")}
        if len(attempt.allowed) > 1 or not attempt.allowed <= {None, *owed}:
            outcome = "read" if outcome.startswith("read") else "unread"
        if outcome not in ("read", "unread"):
            attempt.exchange.lose_data()
        self.begin(attempt)
        self.note(outcome)
        if outcome in ("read", "unread") or attempt.exchange.over:
            self.unread = reply = self.take(attempt)
        else:
            attempt.call = attempt.call or next(iter(attempt.allowed))
            self.lose(attempt, "reset" in outcome)
            rows = self.cluster.rows(f"rollouts/{self.name}/calls?include=reply")
            reply = attempt.call, next(r["reply"]["content"] for r in rows if r["id"] == attempt.call)
            self.unread = None
        if outcome.startswith("read"):
            self.read(*reply)

    def best_of(self):
        """Equal requests at once. It goes on from any one, and may ack others."""
        self.decide()
        request, parent, *_ = self.own()
        tries = [self.start(request, parent, 0, self.new_key()) for _ in range(self.random.choice([2, 3]))]
        replies = [self.take(attempt) for attempt in self.random.sample(tries, len(tries))]
        if self.random.random() < 0.3:
            return self.note("stopped before it reads any")
        for call, _ in replies:
            self.process.read[call] = request
            if self.random.random() < 0.25:
                self.ack(call)
        return self.read(*self.random.choice(replies))

    def overtaken(self):
        """The first try is so slow that its retry is answered first. Only its count keeps it out."""
        self.decide()
        request, parent, *_ = self.own()
        reply = self.take(self.start(request, parent, 1, None))
        if self.random.random() < 0.5:
            self.take(self.start(request, parent, 0, None))
        else:
            headers = {"x-stainless-retry-count": 0}
            body = request_body("chat", request)
            late = self.cluster.call(self.name, body, "chat", headers, head=self.process.head).done()
            self.expect("503 overtaken", late.code, late.code == "overtaken")
        self.read(*reply)

    def side_call(self):
        call, _ = self.take(self.start(request := self.compose(()), ROOT, 0, self.new_key()))
        self.process.read[call], self.process.last = request, call
        if self.random.random() < 0.5:
            self.ack(call)

    def ack(self, call):
        self.tell("ack", call=call)
        self.evidence.ack(call)

    def end(self):
        p = self.process
        verb, named = self.random.choice([("finish", True)] * 4 + [("cancel", True), ("cancel", False)])
        if not (named and p.last) and p.asking:
            verb = "cancel"
        word = {"last_call": p.last if named else None, "one_agent": p.alone and self.random.random() < 0.5}
        known = [call for call in p.read if call in self.evidence.calls]
        word["used"] = [call for call in known if self.random.random() < 0.1]
        if named and not p.asking and self.random.random() < 0.4:
            if "error" not in (told := self.tell(verb, **word | {"last_call": "latest"})):
                word["last_call"] = self.evidence.asked_last()
            else:
                told = self.tell(verb, **word)
        else:
            told = self.tell(verb, **word)
        self.evidence.end("finished" if verb == "finish" else "cancelled", **word)
        self.expect("its replies", told, told.get("replies") == len(self.evidence.having("delivered")))

    def go_on(self):
        """After a request that it got no reply to."""
        p = self.process
        choices = {"retries": 3, "starts again": 3, "wakes": 3 * bool(self.unread)}
        choices["reruns its tool"] = 6
        choices["ends"] = 0.7 * (p.origin != "older")
        choices["is abandoned"] = 0.5
        self.note(choice := self.draw(choices))
        if choice == "wakes":
            return self.read(*self.unread)
        if choice == "ends":
            return self.end()
        if choice == "is abandoned":
            if p.last and self.evidence.calls[p.last].fate != "delivered":
                self.ack(p.last)
            self.tell("abandon")
            self.orphan = None
            return self.evidence.abandon()
        if choice == "reruns its tool":
            self.decide()
        elif choice == "retries":
            p.count += 1
        else:
            p.count, p.key = 0, self.new_key()
        return self.ask()

    def move(self):
        if self.evidence.state != "live":
            return None
        if self.process.asking:
            return self.go_on()
        weights = {"asks": 12, "best_of": 2, "side_call": 1, "end": 0.7}
        self.note(choice := self.draw(weights | {"overtaken": self.style == "counts"}))
        if choice != "asks":
            return getattr(self, choice)()
        self.decide()
        return self.ask()

    def play(self):
        for _ in range(self.random.choice([0, 1, 1, 2, 3])):
            self.move()
            self.look()

    def conclude(self):
        while self.evidence.state == "live" and self.process.origin == "older":
            self.go_on()
        if self.evidence.state == "live":
            self.end()
        self.look()

    def before_pause(self):
        live = self.evidence.state == "live"
        self.posture = self.draw(POSTURES) if live and not self.process.asking else "idle"
        self.note("in the pause it is", self.posture)
        if self.posture not in ("idle", "queued", "ends"):
            self.decide()
            self.open = self.start(*self.own())

    def in_pause(self):
        """Takes the snapshot, and gives the number of replies that are now to be held."""
        self.held = [self.open.call] if self.posture == "held" else []
        lost = [self.open.call] if self.posture == "not taken" else []
        self.kept = self.evidence.checkpoint(self.held, lost)
        if self.posture == "queued":
            self.decide()
            self.open = self.send(*self.own())
            until(lambda: any(row["fate"] == "open" for row in self.rows()), "a queued call")
            self.kept.unanswered.add((self.process.asking, self.process.key))
        elif self.posture in ("held", "left", "not taken"):
            self.release(self.open)
        self.snapshot = copy.deepcopy(self.process)
        if self.posture == "ends":
            self.end()
        for call in self.kept.having("unconfirmed"):  # Proof in the pause shows that it arrived before it.
            if call.id in self.evidence.calls and self.evidence.calls[call.id].fate == "delivered":
                self.kept.deliver(call)
        return self.posture in ("held", "left", "not taken")

    def before_commit(self):
        if self.posture == "not taken":
            self.open.exchange.lose_data()
        elif self.posture == "left":
            self.open.exchange.close()
            self.orphan = self.open, time.time() + 10
            self.evidence.calls[self.open.call].fate = "abandoned"
            until(lambda: all(row["fate"] != "open" for row in self.rows()), "an abandoned call")

    def after_pause(self):
        if self.posture == "not taken":
            self.lose(self.open, reset=False)
        elif self.posture in ("held", "carried", "queued"):
            self.unread = self.take(self.begin(self.open) if self.posture == "queued" else self.open)
            if self.random.random() < 0.7:
                self.read(*self.unread)

    def come_back(self, life, kept, held, snapshot, without, head):
        """With no new key's `head`, it is a memory image."""
        self.evidence, p, self.unread = kept.restore(held, life), copy.deepcopy(snapshot), None
        p.origin, self.orphan = p.origin or "in the pause", None
        if without and self.evidence.state == "live":
            self.evidence.end("cancelled")
            p.alone = False
        elif p.earlier and self.evidence.state == "live" and self.random.random() < 0.15:
            older = self.random.choice(p.earlier)
            if self.evidence.calls.get(older.parent, None) or older.parent in (ROOT, UNRESOLVED):
                # The trainer's acks still stand, though they are no longer true.
                untrue = [call for call in kept.calls.values() if call.acked and call.id not in older.read]
                older.excused = p.excused | kept.led_to(untrue).keys()
                older.head = p.head  # Its own key is refused if the checkpoint has a newer one's call.
                older.alone, older.origin, p = False, "older", older
        self.process, p.head = p, head or p.head
        self.note("restored from a snapshot", p.origin, "without" * without, p.head, life)

    def view(self, where, evidence, rows, samples, left_out, **more):
        trained = [(x["call"], x["proof"]) for s in samples for x in s["spans"] if s["loss_mask"][x["start"]]]
        if not self.spoilt:
            view = {"where": where, "rollout": self.name, "steps": len(self.steps), "trained": trained}
            view |= {"left_out": left_out and {x["call"]: x["reason"] for x in left_out}}
            view |= {"in_samples": sorted({call for sample in samples for call in sample["calls"]})}
            view |= {"rows": {row["id"]: row.get("kind", row["fate"]) for row in rows}}
            view |= {
                "verdicts": evidence.verdicts(),
                "fates": {c.id: c.fate for c in evidence.calls.values()},
            }
            view["restored"] = [c.id for c in evidence.calls.values() if c.restored and c.fate != "delivered"]
            self.telling.record["views"].append(view | more)

    def look(self):
        answer, p, evidence = self.settle(), self.process, self.evidence
        if answer.status == 404 and answer.code == "unknown_rollout":  # It has had no call and no ending.
            self.expect(evidence.state, "live", evidence.state == "live")
            return self.view("the run", evidence, self.rows(), [], [])
        if answer.lines is None:
            return self.expect("its samples", answer.body[-300:].decode(), False)
        end, more = json.loads(answer.body.splitlines()[-1]), {}
        self.expect(evidence.state, end["state"], end["state"] == evidence.state)
        if evidence.state != "live" and p.origin != "older":
            acked = (call for call in evidence.calls.values() if call.acked)
            more = {"read": sorted(p.read), "excused": sorted(p.excused)}
            more["used"] = sorted({above.id for call in acked for above in evidence.line(call)})
        return self.view("the run", evidence, self.rows(), answer.lines, end["left_out"], **more)

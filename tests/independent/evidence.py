"""The manual's rules for repeats, checkpoints and samples, for one rollout whose events are in order."""

import copy
from dataclasses import dataclass

ROOT, UNRESOLVED = "root", "unresolved"
RARE = "rare"  # Asks the model for a reply that is unlikely enough for an echo to prove it.


@dataclass
class Request:
    marks: tuple  # Its turns, parent, count and key.
    life: tuple
    agent: str | None  # Its key's random part, if that key was made for this life.
    arrival: int  # The last `order` by then.
    proves: dict


@dataclass
class Call:
    id: str
    request: tuple
    parent: str
    count: int
    key: str | None
    asked: list  # The request that made it, and then those that it was replayed to.
    fate: str = "open"  # Or delivered, in doubt, given up, abandoned, owed or unconfirmed.
    order: int = 0
    quoted: bool = False
    acked: bool = False
    text: str | None = None
    # These are about the time since the last restore or rewind.
    restored: bool = False
    any_count: bool = False  # It was restored as delivered, and not as owed.
    replayable: bool = False
    replayed: bool = False

    @property
    def proven(self):
        return self.quoted or self.acked


class Evidence:
    def __init__(self, life=(1, 1)):
        self.calls, self.requests, self.clock, self.begun = {}, [], 0, False
        self.life, self.state, self.last_named, self.one_agent = life, "live", False, False
        self.ended_in = None
        self.unanswered = set()  # The requests, with their keys, that were open in the restored checkpoint.
        self.discarded = set()  # Likewise those that were unconfirmed in it, and have been given up.

    def having(self, *fates):
        return [call for call in self.calls.values() if call.fate in fates]

    def line(self, call):
        """It and its ancestors."""
        return [call, *self.line(self.calls[call.parent])] if call.parent in self.calls else [call]

    def deliver(self, call):
        """A call that is proven late keeps the place of its sending."""
        self.clock += 1
        call.fate, call.order = "delivered", call.order or self.clock

    def lose(self, call):
        self.deliver(call)
        call.fate = "in doubt"

    def ack(self, name):
        self.deliver(self.calls[name])
        self.calls[name].acked = True

    def arrive(self, request, parent, count, key, agent):
        """The calls that this request may be replayed, with None if it may be a new call."""
        self.begun, latest = True, request[1::2][-8:]
        sent = self.having("delivered", "in doubt", "given up", "unconfirmed")
        proves = {c.id: "echoed" for c in sent if c.text in latest and RARE in c.request[-1]}
        for call in sent:
            if call.id in proves and call.fate != "delivered":
                self.deliver(call)
        if quoted := self.calls.get(parent):
            self.deliver(quoted)
            quoted.quoted, proves = True, {parent: "quoted"}
        self.requests.append(Request((request, parent, count, key), self.life, agent, self.clock, proves))
        equal = [c for c in self.calls.values() if c.request == request and c.fate != "unconfirmed"]
        known = key and any((c.request, c.key) == (request, key) for c in self.having("unconfirmed"))
        if known or (request, key) in self.unanswered:
            equal = [c for c in equal if (c.key == key if key else not (c.restored and c.proven))]
        children = {call.parent: call.fate for call in self.calls.values() if call.fate != "delivered"}
        children |= {call.parent: call.fate for call in self.having("delivered")}
        waiting = {c.id for c in equal if c.fate in ("in doubt", "owed") or c.replayable}
        maybe = {call.id for call in equal if call.fate == "given up"}
        if key:
            waiting = {
                call.id
                for call in equal
                if call.fate == "owed" or (call.replayable and not (call.acked and call.key))
            }
            # A replay that was cut off leaves its call owed, and one that met silence does not.
            maybe = {call.id for call in equal if call.fate in ("in doubt", "given up") and call.restored}
        if own := [call for call in equal if key and call.key == key]:
            if own[-1].fate in ("in doubt", "owed", "delivered"):
                return {own[-1].id}
            earlier = own[-1:]
            maybe |= {call.id for call in earlier if call.fate == "given up"}  # If it was cut off.
        elif waiting:
            if key or any(call.fate != "delivered" for call in equal if call.id in waiting):
                return waiting | maybe
            # One that is merely restored gives way to one that was replayed to a lower count.
            begun = [c for c in equal if c.restored and c.replayed and c.count < count]
            sure = any(not (call.id in children or call.proven) for call in begun)
            maybe |= {call.id for call in begun if children.get(call.id) != "delivered" and not call.acked}
            return maybe if sure else waiting | maybe
        else:
            earlier = [c for c in equal if not key and count and (c.count < count or c.any_count)]
        if any(call.fate != "delivered" for call in earlier):
            return maybe | {None} | {call.id for call in earlier if call.fate == "delivered"}
        sure = {call.id for call in earlier if call.id not in children and not call.proven}
        maybe |= {call.id for call in earlier if children.get(call.id) != "delivered"}
        # Beside other samples, the reply may be another client's.
        beside_others = not key and sum(call.fate != "abandoned" for call in equal) > 1
        return maybe | sure | ({None} if not sure or beside_others else set())

    def asked_last(self):
        """The call of the last request that has one. After a replay, that is not the newest call."""
        calls = {id(call.asked[-1]): call.id for call in self.calls.values()}
        return next((calls[id(each)] for each in reversed(self.requests) if id(each) in calls), None)

    def asking(self, *marks):
        return next(request for request in reversed(self.requests) if request.marks == marks)

    def add(self, name, request, parent, count, key):
        for call in list(self.calls.values()):
            call.replayable &= call.id != parent
            own = call.request == request and (not (key and call.key) or key == call.key)
            if call.fate == "unconfirmed" and own and (request, key) not in self.unanswered:
                self.discard(call)
        self.calls[name] = Call(name, request, parent, count, key, [self.asking(request, parent, count, key)])
        return self.calls[name]

    def replay(self, name, request, parent, count, key):
        call = self.calls[name]
        call.asked.append(self.asking(request, parent, count, key))
        call.replayed, call.replayable, call.count, call.key = True, False, max(call.count, count), key
        call.order *= call.fate == "delivered"
        self.deliver(call)

    def abandon(self):
        for call in self.having("in doubt"):
            call.fate = "given up"
        for call in self.having("unconfirmed"):
            self.discard(call)

    def discard(self, call):
        self.discarded.add((call.request, call.key))
        del self.calls[call.id]

    def end(self, state, last_call=None, used=(), one_agent=False):
        for name in filter(None, [*used, last_call]):
            self.ack(name)
        self.abandon()
        for call in self.having("owed"):
            call.fate = "abandoned"
        self.state, self.last_named, self.one_agent = state, bool(last_call), one_agent
        self.ended_in = self.life

    def agent_of(self, request):
        """Equal for the requests that are known to be one agent's, and None if nothing is known."""
        new, old = ({r.life for r in self.requests if bool(r.agent) == keyed} for keyed in (True, False))
        return "the only one" if self.one_agent and not new & old else request.agent

    def led_to(self, calls, requests=()):
        """{call: its proofs}, along every chain that starts at these calls and requests."""
        found, agents = (
            {call.id: {"acked"} for call in calls},
            {id(r): self.agent_of(r) for r in self.requests},
        )
        calls, requests, counted = list(calls), list(requests), set()
        while calls or requests:
            if calls:
                call = calls.pop()
                last = call.asked[-1]
                whole = last.life == (self.ended_in or self.requests[-1].life)
                whole |= agents[id(last)] == "the only one"
                same = [r for r in self.requests if agents[id(last)] and agents[id(r)] == agents[id(last)]]
                requests += [call.asked[0], *(r for r in same if whole or r.arrival < call.order)]
            elif id(request := requests.pop()) not in counted:
                counted.add(id(request))
                for name in request.proves.keys() & self.calls.keys():
                    calls += [self.calls[name]] * (name not in found)
                    found.setdefault(name, set()).add(request.proves[name])
        return found

    def verdicts(self):
        """Each delivered call's proof, or the reason why it is left out."""
        delivered = self.having("delivered")
        last_life = [r for r in self.requests if r.life == self.requests[-1].life]
        agents = {self.agent_of(r) for r in last_life}
        alone = not self.last_named and len(agents) == 1 and None not in agents
        own = [r for r in self.requests if alone and self.agent_of(r) in agents]
        found = self.led_to([call for call in delivered if call.acked], own)

        def verdict(call):
            if call.id in found:
                return next(proof for proof in ("acked", "quoted", "echoed") if proof in found[call.id])
            rival = any(c.request == call.request and c.id in found for c in delivered)
            return "superseded" if rival else "unproven"

        return {call.id: verdict(call) for call in delivered}

    def checkpoint(self, held, unacknowledged=()):
        """What a checkpoint keeps, if those open calls were held and taken, or held and sent to no answer."""
        kept = copy.deepcopy(self)
        for name in unacknowledged:
            kept.lose(kept.calls[name])
        for name in held:
            kept.deliver(kept.calls[name])
        for call in kept.having("in doubt"):
            call.fate = "unconfirmed"
        rows, asked, kept.discarded = kept.having("delivered", "unconfirmed"), kept.discarded, set()
        for call in kept.calls.values():
            if call in rows:
                asked.discard((call.request, call.key))
            else:
                asked.add((call.request, call.key))
        kept.unanswered = asked | (kept.unanswered if all(call.restored for call in rows) else set())
        kept.calls = {call.id: call for call in rows}
        return kept

    def restore(self, held, life):
        back = copy.deepcopy(self)
        back.life, parents = life, {call.parent for call in back.having("delivered")}
        for call in back.calls.values():
            call.fate = "owed" if call.id in held else call.fate
            call.count, call.any_count, call.replayed = 0, call.fate == "delivered", False
            call.restored, call.replayable = True, call.fate == "delivered" and call.id not in parents
        return back

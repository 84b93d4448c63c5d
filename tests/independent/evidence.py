"""The manual's rules for repeats, checkpoints and samples, for one rollout whose events are in order."""

import copy
from dataclasses import dataclass

ROOT, UNRESOLVED = "root", "unresolved"


@dataclass
class Call:
    id: str
    request: tuple
    parent: str
    count: int
    key: str | None
    fate: str = "open"  # Or delivered, in doubt, given up, abandoned, owed or unconfirmed.
    order: int = 0
    highest: int = 0  # Of the counts of the requests that took it.
    quoted: bool = False
    acked: bool = False
    text: str | None = None
    diverged: bool = False  # It left others behind.
    arrival: int = 0  # The last `order` by then.
    gone_past: bool = False  # Once it was delivered, something else was asked at the same point.
    # These are about the time since the last restore.
    restored: bool = False
    any_count: bool = False  # It was restored as delivered, and not as owed.
    replayable: bool = False
    used: bool = False
    replayed: bool = False
    went_on: bool = False
    was_behind: bool = False  # In the restored checkpoint.
    repeated: bool = False
    passed_over: bool = False

    @property
    def proven(self):
        return self.quoted or self.acked


class Evidence:
    def __init__(self):
        self.calls, self.clock, self.begun = {}, 0, False
        self.state, self.last_named = "live", False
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

    def arrive(self, request, parent, count, key):
        """The calls that this request may be replayed, with None if it may be a new call."""
        self.begun = True
        for call in self.calls.values():
            if call.id == parent or (call.text,) == request[-2:-1]:
                self.spare_side_calls_before(call)
        if quoted := self.calls.get(parent):
            self.deliver(quoted)
            quoted.quoted = quoted.used = True
        for call in self.calls.values():
            call.used |= (call.text,) == request[-2:-1]
        equal = [c for c in self.calls.values() if c.request == request and c.fate != "unconfirmed"]
        if (request, key) in self.unanswered:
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
            sure = any(not (call.id in children or call.proven or call.used) for call in begun)
            maybe |= {call.id for call in begun if children.get(call.id) != "delivered" and not call.acked}
            return maybe if sure else waiting | maybe
        else:
            earlier = [c for c in equal if not key and count and (c.count < count or c.any_count)]
        if any(call.fate != "delivered" for call in earlier):
            return maybe | {None} | {call.id for call in earlier if call.fate == "delivered"}
        sure = {call.id for call in earlier if call.id not in children and not call.proven}
        maybe |= {call.id for call in earlier if children.get(call.id) != "delivered"}
        return maybe | (sure or {None})

    def spare_side_calls_before(self, quoted):
        """A restored agent that has this reply from its snapshot was running after those were delivered."""
        if quoted.restored and quoted.fate == "delivered" and not (quoted.proven or quoted.replayed):
            asked = {quoted.request, *(call.request for call in self.calls.values() if not call.restored)}
            for call in self.having("delivered"):
                side_call = call.restored and call.parent == ROOT and call.order < quoted.order
                judged = call.proven or call.went_on or call.was_behind or call.request in asked
                call.used |= side_call and not judged

    def signs(self, request, key):
        """The restored calls at or under one that a new call repeats, and those that it passes over."""
        if (request, key) in self.unanswered:
            return [], []
        restored = [call for call in self.calls.values() if call.restored]
        repeated = [
            call
            for call in restored
            for a in self.exposed_by(call)
            if a.request == request and (a.proven or not a.replayed) and not self.is_over(a)
        ]
        unconfirmed = {(call.request, call.key) for call in self.having("unconfirmed")}
        if any(request == each for each, _ in self.unanswered | self.discarded | unconfirmed):
            return repeated, []
        same_reply = (call for call in restored if call.request[-2:-1] == request[-2:-1])
        return repeated, [call for call in same_reply if not (call.proven or call.went_on or call.replayed)]

    def is_over(self, first):
        """All of its thread came before a repeat in the checkpoint, or a reply that the snapshot has."""
        restored, used = [call for call in self.calls.values() if call.restored], self.used()
        later = [call.arrival for call in restored if call.request == first.request]
        later += [call.order for call in restored if call.id in used and call.any_count and not call.replayed]
        thread = [call for call in self.calls.values() if first in self.line(call)]
        return first.quoted and all(call.order <= max(later) for call in thread)

    def exposed_by(self, call):
        """The calls whose repeats leave it behind. Once it is replayed, its ancestors' do not."""
        return [call] if call.replayed else self.line(call)

    def diverges(self, request, key):
        flagged = self.used() | {call.id for call in self.calls.values() if call.repeated or call.passed_over}
        return any(call.id not in flagged for calls in self.signs(request, key) for call in calls)

    def add(self, name, request, parent, count, key):
        diverged, (repeated, passed_over) = self.diverges(request, key), self.signs(request, key)
        for call in repeated:
            call.repeated = True
        for call in passed_over:
            call.passed_over = True
        for call in list(self.calls.values()):
            call.replayable &= call.id != parent
            sibling = call.request[-2:-1] == request[-2:-1] and call.request != request
            call.gone_past |= bool(sibling and call.order and not call.any_count)
            own = call.request == request and (not (key and call.key) or key == call.key)
            if call.fate == "unconfirmed" and own and (request, key) not in self.unanswered:
                self.discard(call)
        self.calls[name] = Call(name, request, parent, count, key, highest=count, diverged=diverged)
        self.calls[name].arrival = self.clock
        return self.calls[name]

    def replay(self, name, count, key):
        call = self.calls[name]
        asked_anew = (call.request, key) not in self.unanswered and name not in self.used()
        if call.restored and call.fate == "delivered" and asked_anew:
            for other in self.calls.values():
                rivals = (above for above in self.exposed_by(other) if above.request == call.request)
                other.repeated |= other.restored and any(above.proven for above in rivals)
        call.highest = max(call.highest, count)
        call.replayed, call.replayable, call.count, call.key = True, False, max(call.count, count), key
        call.repeated = call.passed_over = False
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

    def end(self, state, last_call=None):
        if last_call:
            self.ack(last_call)
        self.abandon()
        for call in self.having("owed"):
            call.fate = "abandoned"
        self.state, self.last_named = state, bool(last_call)

    def used(self):
        return {above.id for call in self.calls.values() if call.used for above in self.line(call)}

    def left_behind(self):
        safe = self.used() | {above.id for c in self.calls.values() if c.acked for above in self.line(c)}
        gone = (c for c in self.calls.values() if c.repeated or (c.passed_over and not c.proven))
        return {call.id for call in gone} - safe

    def verdicts(self):
        """Each delivered call's proof, or the reason why it is left out."""
        delivered, behind = self.having("delivered"), self.left_behind()
        last_proven = max((call.order for call in delivered if call.proven), default=0)

        def verdict(call):
            if call.id in behind:
                return "left_behind"
            if call.proven:
                return "acked" if call.acked else "quoted"
            rivals = (c for c in delivered if c.request == call.request and c.id not in behind)
            if any(c.proven or (c.highest, c.order) > (call.highest, call.order) for c in rivals):
                return "superseded"
            strict = self.state == "cancelled" or self.last_named
            return "unproven" if strict and call.order > last_proven else "socket"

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
        behind = kept.left_behind()
        rows, asked, kept.discarded = kept.having("delivered", "unconfirmed"), kept.discarded, set()
        for call in kept.calls.values():
            if call in rows:
                asked.discard((call.request, call.key))
            elif not call.diverged:
                asked.add((call.request, call.key))
        kept.unanswered = asked | (kept.unanswered if all(call.restored for call in rows) else set())
        kept.calls = {call.id: call for call in rows}
        for call in kept.calls.values():
            call.repeated, call.passed_over, call.used = call.id in behind, False, False
        return kept

    def restore(self, held):
        back = copy.deepcopy(self)
        parents = {call.parent for call in back.having("delivered")}
        quotes = {call.request[-2:-1] for call in back.calls.values()}
        read = (call for call in back.having("delivered") if call.proven or (call.text,) in quotes)
        last_read = max((call.order for call in read), default=0)
        for call in back.calls.values():
            side_call = call.parent == ROOT and call.fate == "delivered" and call.order < last_read
            call.went_on, call.replayed, call.diverged = side_call or (call.text,) in quotes, False, False
            call.gone_past &= call.fate == "delivered"
            call.went_on |= call.gone_past
            call.fate = "owed" if call.id in held else call.fate
            call.count, call.any_count, call.was_behind = 0, call.fate == "delivered", call.repeated
            call.restored, call.replayable = True, call.fate == "delivered" and call.id not in parents
        return back

"""One rollout's calls in one timeline, which is what the rules read and the facts change.

Only the present timeline's branch changes. It starts as a copy of what the restored checkpoint holds, made
when the rollout is next needed, so that a restore costs the same at any size. A rewind puts such a copy in
the branch's place, as its next *life*.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain, islice

from msgspec.structs import replace

from rollbook.core import facts, limits
from rollbook.core.asked import Asked, LifeName, first_and_last
from rollbook.core.call import (
    ASKED_AGAIN,
    CUT_OFF,
    DELIVERED,
    DISCARDED,
    FORKED,
    OWED,
    RESTORED,
    UNCONFIRMED,
    Adoption,
    Call,
    LostDraws,
    Stamp,
    State,
    Unanswered,
)
from rollbook.core.epochs import Flag, counts_as_of, flag_as_of, switched
from rollbook.core.lineage import HistoryDigest
from rollbook.core.models import Settings, is_trained
from rollbook.core.prefix import ForkedFrom
from rollbook.core.request import CallRequest, mark_name
from rollbook.core.saved_tokens import SavedTokens
from rollbook.core.shard.state import legacy_verdicts, saved_tokens, shortening
from rollbook.core.shard.state.call_index import SCANNED_CALLS, CallIndex, Children, Spending
from rollbook.core.shard.state.prefix_index import PrefixIndex

DISPLACED = ""
"""Stands for the call of an attempt that lost its claim to a try that may not be its client's next."""
OVERTAKEN = " "
"""Stands for the call of an attempt that was turned away as a late try."""


@dataclass(slots=True)
class Branch:
    calls: dict[str, Call] = field(default_factory=dict)
    """In order of arrival."""
    other_attempts: dict[str, str | None] = field(default_factory=dict)
    """The latest requests that have no call of their own, so that a late copy of one changes nothing.

    A replay has its call's id, and one that was withdrawn before it arrived has None."""
    ended: facts.Ended | None = None
    place: int = 0
    """Its ending's number among all of the shard's, so that a place in that order outlives a restore."""
    deleted_in: int = 0
    """The first epoch whose checkpoint omits it. A deleted branch never changes again."""
    begun_in: int = 0
    """The epoch of its first request, whatever became of that."""
    unanswered: Unanswered = field(default_factory=dict)
    """In the checkpoint that it was restored from. One of these has had no reply, so it gets no replay."""
    turned_away: tuple[tuple[bytes, int], ...] = ()
    """The request and the retry count of each overtaken try with no key, until its retry comes."""
    layout: bytes = b""
    """If `branch_pool.py` has moved its copies to the rollout's `pool`, how to make it whole."""
    unkept: tuple[Asked, ...] = ()
    """Requests with no call: those refused for good, and those whose calls a restore has left out."""
    rekeyed: bool = False
    life: int = 1
    """It starts at 1 in each timeline, and each rewind adds one."""
    rewound: facts.Rewound | None = None
    """What began this life."""
    earlier: list["Branch"] = field(default_factory=list)
    """The timeline's past lives, oldest first. They have no `earlier` of their own, and never change."""
    salt: str = ""
    lost: dict[str, LostDraws] = field(default_factory=dict)
    """By call, in the checkpoint that it was restored from."""
    settings: Settings | None = None
    tokens: list[SavedTokens] = field(default_factory=list)
    newest_key: LifeName = (0, 0)
    """Keys that were made before this life are refused, through any restore. It is the last life whose own
    key had called by the restored checkpoint, or whose rewind refused the old keys."""
    other_agents: tuple[str, ...] = ()
    """The random parts of the keys that began the rollout again in its first life. See `senders.py`."""
    index: CallIndex | None = field(default=None, compare=False, repr=False)

    @property
    def since(self) -> int:
        """The first epoch whose checkpoint can hold this life."""
        return self.rewound.epoch if self.rewound else 0

    @property
    def prefix(self) -> Call | None:
        first = next(iter(self.calls.values()), None)
        return first if first and first.state is FORKED else None

    @property
    def forked_from(self) -> ForkedFrom | None:
        return ForkedFrom(prefix.forked_from, prefix.id) if (prefix := self.prefix) else None

    def as_of(self, epoch: int | None) -> "Branch":
        """The life that the timeline's checkpoint of this epoch holds, or with None the last."""
        if epoch is None or self.since <= epoch:
            return self
        return next(life for life in reversed(self.earlier) if life.since <= epoch)

    def lives(self) -> list[tuple["Branch", int | None]]:
        """Each, oldest first, with the epoch at which the next one takes its place."""
        lives = [*self.earlier, self]
        return list(zip(lives, [*(life.since for life in lives[1:]), None], strict=True))

    def has_outlived(self, attempt: str) -> bool:
        """Whether the request belongs to a past life."""
        lives = self.earlier
        return bool(lives) and any(attempt in life.calls or attempt in life.other_attempts for life in lives)

    def succeed(self, last: "Branch", fact: facts.Rewound) -> None:
        """Become the life after `last`."""
        self.life, self.rewound, self.begun_in = fact.life, fact, last.begun_in
        self.settings = last.settings
        if (prefix := last.prefix) and not self.calls:
            self.calls[prefix.id] = replace(prefix, has_child=False, quoted_in=0, went_back=True)
        self.earlier, last.earlier, last.index = [*last.earlier, last], [], None
        if last.since == fact.epoch:  # No checkpoint can hold it, and the calls that it copied are elsewhere.
            last.calls = last.with_lookalikes(
                {id for id, c in last.calls.items() if c.arrived_in >= last.since}
            )

    def with_lookalikes(self, ids: set[str]) -> dict[str, Call]:
        """Those calls, and any with an equal reply, which shows that a quote of it was ambiguous."""
        chains = {
            chain
            for id in ids
            if (history_digest := self.calls[id].history_digest)
            for chain in history_digest.chains
        }
        return {
            id: call
            for id, call in self.calls.items()
            if id in ids or (call.history_digest and not chains.isdisjoint(call.history_digest.chains))
        }

    def indexed(self) -> CallIndex | None:
        """The index, if there are enough calls to need one. The book keeps it up to date from then on."""
        if not self.index and len(self.calls) > SCANNED_CALLS:
            self.index = CallIndex(self.calls.values())
        return self.index

    def prefixes(self) -> PrefixIndex:
        if not (index := self.indexed()):
            return PrefixIndex(self.calls.values())
        index.prefixes = index.prefixes or PrefixIndex(self.calls.values())
        return index.prefixes

    def spending(self) -> Spending:
        if not (index := self.indexed()):
            return Spending(self.calls.values())
        index.spending = index.spending or Spending(self.calls.values())
        return index.spending

    def children(self, parent: str | None, step: bytes) -> Iterable[list[Call]]:
        """Those with this among their last two steps, by their last. With b"", those that have no steps."""
        if not (index := self.indexed()):
            return Children(call for call in self.calls.values() if call.parent.id == parent).of(parent, step)
        index.children = index.children or Children(self.calls.values())
        return index.children.of(parent, step)

    def candidates(self, chain: bytes | None) -> Collection[Call]:
        """Some calls, among which are all whose reply ends in `chain`. With None, all of them."""
        index = self.indexed() if chain else None
        return index.ending_in(chain) if index and chain else self.calls.values()

    def equal_to(self, request: CallRequest) -> list[Call]:
        if index := self.indexed():
            return index.repeated_by(request)
        return [call for call in self.calls.values() if call.request == request.fingerprint.request]

    def replying(self, reply: bytes) -> list[Call]:
        """The latest calls with this in `HistoryDigest.whole`, whatever they were asked."""
        if index := self.indexed():
            return index.replying(reply)
        return [
            call for call in self.calls.values() if call.history_digest and reply in call.history_digest.whole
        ]

    def longer_than(self, reply: HistoryDigest) -> list[Call]:
        """Those of `beside` that a client could have cut down to this reply."""
        return [
            c
            for c in self.beside(reply)
            if c.history_digest and shortening.may_be_shortened(c.history_digest.outline, to=reply.outline)
        ]

    def beside(self, reply: HistoryDigest) -> list[Call]:
        """The calls with its prompt whose replies a client may have."""
        if not (prompt := shortening.prompt_of(reply.outline)):
            return []
        index = self.indexed()
        return [
            call
            for call in (index.answering(prompt) if index else self.calls.values())
            if call.history_digest and call.history_digest.outline.startswith(prompt)
            if call.maybe_received and not call.beyond_restored_client
        ]

    def was_asked_again(self, call: str, epoch: int | None = None) -> bool:
        """That discarded it. But its agent may have had it all along, and have drawn a second sample."""
        own = self.calls.get(call)
        if not (own and own.state is DISCARDED and own.cause == ASKED_AGAIN):
            return False
        return not epoch or max(own.unconfirmed, default=0) <= epoch

    def marked(self, name: str) -> list[Call]:
        """The calls with a reply that have this `mark_name`."""
        if index := self.indexed():
            return index.marked(name)
        return [
            c for id, c in self.calls.items() if name in id and c.history_digest and mark_name(id) == name
        ]

    def trains(self, call: Call) -> bool:
        return is_trained(call.source) and (not self.settings or self.settings.train)

    def requests_of(self, call: str) -> tuple[Asked, ...]:
        """Here and below, "" stands for those with no call."""
        return self.calls[call].asked if call else self.unkept

    def put_request(self, call: str, at: int, asked: Asked) -> None:
        if call:
            known = self.calls[call].asked
            self.calls[call].asked = (*known[:at], asked, *known[at + 1 :])
        else:
            self.unkept = (*self.unkept[:at], asked, *self.unkept[at + 1 :])

    def unkept_by(self, epoch: int | None) -> list[Asked]:
        return [asked for asked in self.unkept if not epoch or asked.epoch <= epoch]

    def was_open(self, request: bytes, key: bytes | None) -> bool:
        return key in self.unanswered.get(request, ())

    def note_attempt(self, attempt: str, call: str | None) -> None:
        self.other_attempts[attempt] = call
        if len(self.other_attempts) > limits.REMEMBERED_REQUESTS:
            # Replays have no limit of their own, so every one of these may still have its claim.
            over = (each for each in self.other_attempts if each != attempt and not self.claimed_by(each))
            if oldest := next(over, None):
                del self.other_attempts[oldest]

    def note_overtaken(self, fact: facts.Overtaken) -> None:
        self.note_attempt(fact.attempt, OVERTAKEN)
        self.note_came_back(fact.request, fact.retry)
        self.turned_away = (*self.turned_away, (fact.request, fact.retry))[-limits.REMEMBERED_REQUESTS :]

    def awaits_retry(self, request: CallRequest) -> bool:
        """Whether a try that was turned away would come back as this request."""
        return not request.key and (request.fingerprint.request, (request.retry or 0) - 1) in self.turned_away

    def note_came_back(self, request: bytes, retry: int) -> None:
        if (earlier := (request, retry - 1)) in self.turned_away:
            at = self.turned_away.index(earlier)
            self.turned_away = self.turned_away[:at] + self.turned_away[at + 1 :]

    def note_adoption(self, fact: facts.Interrupted | facts.Orphaned | facts.Adopted) -> None:
        def change(id: str, **parts: object) -> None:
            self.calls[id].adoption = replace(self.calls[id].adoption or Adoption(), **parts)

        match fact:
            case facts.Interrupted():
                change(fact.call, interrupted=True)
            case facts.Orphaned():
                change(fact.call, orphaned=fact.on, given_up=not fact.on)
                if fact.for_its_key:
                    change(fact.call, for_its_key=True)
            case facts.Adopted():
                if (own := self.calls[fact.call].adoption) and own.source:
                    change(own.source, adopter=None)
                change(fact.call, source=fact.source)
                if fact.source:
                    change(fact.source, orphaned=False, adopter=fact.call)

    def note_draws(self, fact: facts.Drawn) -> None:
        call = self.calls[fact.call]
        call.draws = fact.draws
        for id in fact.takes:
            if id in self.lost:
                self.lost[id] = replace(self.lost[id], redrawn_in=call.arrived_in)
            else:
                self.calls[id].redrawn_in = call.arrived_in

    def note_failure(self, fact: facts.Failed) -> None:
        self.calls[fact.call].failure, self.calls[fact.call].effort = fact.failure, fact.effort
        if fact.failure.request:
            keeping = (
                (c, c.failure) for c in reversed(self.calls.values()) if c.failure and c.failure.request
            )
            for call, failure in islice(keeping, limits.EXCERPTS, limits.EXCERPTS + 1):
                call.failure = failure.brief

    def claimed_by(self, attempt: str) -> Call | None:
        """The call that `attempt` has the claim on, unless it has lost it."""
        call = self.calls.get(self.other_attempts.get(attempt) or attempt)
        return call if call and call.claim and call.claim.attempt == attempt else None

    @property
    def live(self) -> bool:
        return bool(self.calls or self.begun_in) and not self.ended

    def deleted_by(self, epoch: int | None) -> bool:
        """Here and below, an epoch stands for its checkpoint and None for the present."""
        return 0 < self.deleted_in <= (epoch or math.inf)

    def ended_by(self, epoch: int | None) -> facts.Ended | None:
        ended = self.ended
        return ended if ended and ended.epoch <= (epoch or math.inf) and not self.deleted_by(epoch) else None

    def while_live(self, unconfirmed: Flag) -> Flag:
        """A checkpoint keeps an ended rollout's unconfirmed calls, but counts only those still to settle."""
        return switched(unconfirmed, self.ended.epoch, on=False) if self.ended else unconfirmed

    def calls_in(self, epoch: int | None) -> list[Call]:
        return [call for _, call in self.places_in(epoch, 0)]

    def places_in(self, epoch: int | None, first: int) -> Iterator[tuple[int, Call]]:
        """Each with its place among all the calls, which stays the same if an earlier one gets listed."""
        calls = () if self.deleted_by(epoch) else islice(self.calls.values(), first, None)
        return (
            (at, c) for at, c in enumerate(calls, first) if (c.in_checkpoint(epoch) if epoch else c.listed)
        )

    def begun_by(self, epoch: int) -> int:
        """The epoch of its first request, or 0 if the checkpoint knows nothing of that."""
        return self.begun_in if self.begun_in <= epoch and not self.deleted_by(epoch) else 0

    def kept_in(self, epoch: int) -> list[Call]:
        """A checkpoint's rows, and among them its unconfirmed calls and any prefix."""
        return list(self._kept_in(epoch))

    def keeps_any_in(self, epoch: int) -> bool:
        return next(self._kept_in(epoch), None) is not None

    def _kept_in(self, epoch: int) -> Iterator[Call]:
        calls = () if self.deleted_by(epoch) else self.calls.values()
        return (call for call in calls if call.kept_in(epoch))

    def unanswered_in(self, epoch: int) -> Unanswered:
        """The requests that the checkpoint lacks, and that an agent in its snapshots may be waiting on."""
        if self.ended_by(epoch) or self.deleted_by(epoch):
            return {}
        # For each, whether it stands even if an equal one came later, which was then a parallel sample.
        asked: dict[tuple[bytes, bytes | None], bool] = {}
        earlier = self.unanswered
        # Those that had failed, by what they quoted. A later call there is what the client did instead.
        failed: dict[str | bytes | None, set[tuple[bytes, bytes | None]]] = {}
        for call in self.calls.values():
            name = call.request, call.key_in(epoch)
            if call.kept_in(epoch):
                for each in failed.pop(call.quoted_history, ()) if failed else ():
                    if each[0] != call.request:
                        asked.pop(each, None)
                if earlier and not call.as_restored:
                    earlier = {}  # The restored agent has run, and has asked again for what it still wanted.
                if asked and not asked.get(name, True):
                    del asked[name]
            elif _was_asked_by(call, epoch):
                if outlasted := self._outlasted(call, epoch):
                    failed.get(call.quoted_history, set()).discard(name)
                elif name not in asked:
                    failed.setdefault(call.quoted_history, set()).add(name)
                asked[name] = asked.get(name, False) or (not name[1] and outlasted)
        asked |= {(request, key): False for request, keys in earlier.items() for key in keys}
        found: Unanswered = {}
        for request, key in asked:
            found.setdefault(request, []).append(key)
        return found

    def unkept_in(self, epoch: int) -> tuple[Asked, ...]:
        """The checkpoint's requests whose calls a copy of it lacks. They prove as much as any."""
        requests = self.unkept_by(epoch)
        for call in self.calls.values():
            if not call.kept_in(epoch):
                requests += (each.with_parent(call.parent.id) for each in call.asked_by(epoch))
        return first_and_last(requests)

    def lost_in(self, epoch: int) -> dict[str, LostDraws]:
        """The generations that began before the checkpoint, and that none of its calls counts."""
        if self.ended_by(epoch) or not (self.begun_by(epoch) or self.kept_in(epoch)):
            return {}
        own = {
            id: LostDraws(call.request, call.draws, call.redrawn_in)
            for id, call in self.calls.items()
            if call.arrived_in <= epoch and not call.kept_in(epoch)
        }
        waiting = [
            (id, replace(each, redrawn_in=0))
            for id, each in (self.lost | own).items()
            if each.draws and not 0 < each.redrawn_in <= epoch
        ]
        return dict(waiting[-limits.REMEMBERED_REQUESTS :])

    def tokens_in(self, epoch: int) -> list[SavedTokens]:
        return saved_tokens.as_of(self.tokens, self.calls, epoch) if not self.ended_by(epoch) else []

    def _outlasted(self, call: Call, epoch: int) -> bool:
        """It was still open at the checkpoint, or until its snapshot dropped the connection."""
        adoption = call.adoption or Adoption()
        if adoption.orphaned or (adoption.adopter and self.calls[adoption.adopter].arrived_in > epoch):
            return True
        return not 0 < call.troubled_in <= epoch

    def tombstone(self) -> "Branch":
        """As much of a deleted branch as it takes to turn its late calls away."""
        assert self.ended
        return Branch(ended=replace(self.ended, metadata=b""), deleted_in=self.deleted_in)

    def restored(self, epoch: int, cancel: tuple[facts.Ended, int] | None = None) -> "Branch":
        """The start of a timeline restored from checkpoint `epoch`.

        `cancel` is the ending, with its place, that the restore gives a rollout that has no snapshot.
        """
        if self.deleted_by(epoch):
            return self.tombstone()
        ended, place = (own, self.place) if (own := self.ended_by(epoch)) else cancel or (None, 0)
        kept = self.kept_in(epoch)
        rows = [call for call in kept if call.in_checkpoint(epoch)]
        named = {call.quote.call for call in rows if call.quote}
        parents = {call.parent.id for call in rows}
        parents |= {call.id for call in rows if call.id in named and 0 < call.quoted_in <= epoch}
        requests = [asked for call in rows for asked in call.asked_by(epoch)]
        parents |= {id for asked in requests for id in (*asked.certain, *asked.matched)}
        parents -= {call.id for call in kept if call.unconfirmed_in(epoch)}
        beaten = {} if requests else legacy_verdicts.superseded(rows, epoch)

        def state(call: Call) -> State:
            if call.state is FORKED:
                return FORKED
            if call.unconfirmed_in(epoch):
                return UNCONFIRMED
            return (CUT_OFF if ended else OWED) if call.held_in(epoch) else DELIVERED

        copies = {
            call.id: replace(
                call,
                state=state(call),
                stamp=call.stamp
                if call.in_checkpoint(epoch) or call.state is FORKED
                else Stamp(flag_as_of(call.unconfirmed, epoch)[0]),
                cause=RESTORED,
                claim=None,
                retry=0,
                unseen_tries=0,
                key=call.key_in(epoch),
                former_keys=(),
                adoption=None,
                has_child=call.id in parents,
                acked_in=call.acked_in if call.acked_in <= epoch else 0,
                quoted_in=call.quoted_in if call.quoted_in <= epoch else 0,
                # An agent that is restored from a disk snapshot may have lost what it had read.
                read_in=call.read_in if own and call.read_in <= epoch else 0,
                restored_leaf=call.id not in parents,
                only_old_quoted=False,
                uncounted=False,
                trail=tuple(sighting for sighting in call.trail if sighting.epoch <= epoch),
                unconfirmed=call.unconfirmed and flag_as_of(call.unconfirmed, epoch),
                once_unconfirmed=call.once_unconfirmed_by(epoch) and state(call) is not OWED,
                sent_to_old=call.sent_to_old_by(epoch),
                unread=call.unread and flag_as_of(call.unread, epoch),
                left_behind=call.left_behind and flag_as_of(call.left_behind, epoch),
                tries=call.tries and counts_as_of(call.tries, epoch),
                inherited=True,
                resent=call.resent and call.held_in(epoch) and not call.unconfirmed_in(epoch),
                replayed_in=0,
                replayed_before=call.replayed_by(epoch),
                asked=call.asked_by(epoch),
                went_back=call.went_back or not own,
                as_restored=True,
                worker_lost=False,
                ledger_lost=False,
                troubled_in=0,
                redrawn_in=0,
                superseded_by=beaten.get(call.id),
            )
            for call in kept
        }
        begun_in = self.begun_by(epoch) or (epoch if kept else 0)
        unanswered = self.unanswered_in(epoch) if begun_in and not ended else {}
        unkept = self.unkept_in(epoch)
        every = chain(unkept, (asked for call in copies.values() for asked in call.asked))
        return Branch(
            copies,
            ended=ended,
            place=place,
            begun_in=begun_in,
            unanswered=unanswered,
            unkept=unkept,
            lost=self.lost_in(epoch),
            settings=self.settings if begun_in else None,
            tokens=[] if ended else self.tokens_in(epoch),
            newest_key=max([self.newest_key, *(asked.life_name for asked in every if asked.new_key)]),
        )


def _was_asked_by(call: Call, epoch: int) -> bool:
    """A request that arrived in the pause may have been made before its sandbox's snapshot."""
    return call.arrived_in <= epoch + bool(call.adoption and call.adoption.interrupted)

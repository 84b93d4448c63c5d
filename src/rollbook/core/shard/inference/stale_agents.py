"""The calls of an agent that outlived a restore, where nothing could turn it away.

Each of its requests is one that its restored copy might send. But the trainer's `last_call` says which line
of calls earned the reward, and a line that contradicts that one from the restore on was another agent's,
unless something shows it to be that agent's own fork.
"""

from collections.abc import Iterator
from itertools import islice

from rollbook.core import facts, limits
from rollbook.core.call import DELIVERED, Call
from rollbook.core.lineage import ROLES, STEP_BYTES, Clues, Fingerprint, Link, Quote, step
from rollbook.core.request import CallRequest
from rollbook.core.shard.inference import parents
from rollbook.core.shard.inference.divergence import split_steps
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.entry import Entry

_MOST_REPORTS = 64


def is_stranger(book: Book, request: CallRequest, parent: Link, quote: Quote | None) -> bool:
    """Whether a new call goes on from a reply that a restore seems to have discarded, or from an archive's
    history with a reply that this cluster never gave."""
    if parents.lost_source(book, request.rollout, request.fingerprint, parent):
        return True
    if not (quote and quote.gist and parent.turn) or quote.call:
        return False
    calls = book.branch(request.rollout).calls
    if parent.after:
        return not calls[parent.after].arrived_in
    steps = set(split_steps(request.fingerprint.steps))  # Its last known reply may have equals.
    loaded = (call.mark for call in calls.values() if not call.arrived_in)
    return any(mark and step("assistant", mark.chain) in steps for mark in loaded)


def clues(book: Book, request: CallRequest) -> Clues | None:
    if not book.branch(request.rollout).calls:
        return None  # A rollout's first call says nothing of any other.
    reports = _reports(book, request.rollout, request.fingerprint)
    return Clues(request.fingerprint.results, request.timeline is not None, reports, book.summary.ticks)


def _reports(book: Book, rollout: str, fingerprint: Fingerprint) -> tuple[str, ...]:
    """In a restored rollout, the calls that ended a thread with words which this request has as a turn."""
    calls, base = book.branch(rollout).calls.values(), book.present.base
    if not (base and calls and fingerprint.heard) or next(iter(calls)).arrived_in >= base.first_epoch:
        return ()
    text, turns = b"\n".join(fingerprint.heard), [turn.lstrip() for turn in fingerprint.heard]

    def is_heard(words: bytes) -> bool:
        telling = len(words) >= parents.TELLING_BYTES
        return words in text and (telling or any(turn.startswith(words) for turn in turns))

    ends = (call for call in islice(reversed(calls), limits.EQUAL_CALLS) if not call.has_child)
    heard = (call.id for call in ends if call.mark and call.mark.opening and is_heard(call.mark.opening))
    return tuple(islice(heard, _MOST_REPORTS))


def leave_behind(entry: Entry, rollout: str, named: str | None, epoch: int) -> None:
    """As the rollout ends. With no call `named` as its last, the latest ack speaks only against strangers."""
    if not (restores := list(_restores(entry.book))):
        return
    calls = entry.book.branch(rollout).calls
    if not (
        last := calls[named] if named else next((c for c in reversed(calls.values()) if c.acked_in), None)
    ):
        return
    line = list(_line(calls, last.id))
    if not named and all(call.arrived_in for call in line):
        return  # A side call's ack contradicts nothing that goes on from the archive.
    own = {call.id for call in line}
    contradicting = _with_other_results(entry.book, line, restores) if named else set()
    contradicting |= parents.were_no_edits(entry.book, rollout, line) if named else set()
    edits = _edits(calls, own, last if named else None)
    others: dict[str, None] = {}
    begun = False  # A stranger from before the line's first call may be its own harness's.
    for call in calls.values():
        begun |= call.id in own
        if call is last and not (named or last.arrived_in):
            begun = False  # An ack that came with the archive is not about what followed it.
        if call.id not in own and (
            _source(call) in others
            or (begun and call.stranger and call.id not in edits)
            or call.id in contradicting
        ):
            others[call.id] = None
    if others:
        entry.add(facts.LeftBehind(rollout, list(others), epoch))


def _edits(calls: dict[str, Call], own: set[str], last: Call | None) -> set[str]:
    """The strangers that may have one of these replies with an edit, as nothing else went on from it."""

    def answered(call: Call) -> bytes:
        """The step of the turn before the reply that nobody gave."""
        edited = call.parent.detail == "reply_edited" and call.parent.turn
        return b"".join(split_steps(call.steps)[edited - 1 : edited]) if edited else b""

    if not (strangers := [call for call in calls.values() if call.stranger and answered(call)]):
        return set()
    continued = {_source(call) for call in calls.values()}
    ends = (call for call in calls.values() if call.maybe_received and call.id not in continued)
    loose = {call.steps[-STEP_BYTES:] for call in ends if call is not last}
    loose -= {answered(calls[id]) for id in own}
    return {call.id for call in strangers if answered(call) in loose}


def _with_other_results(book: Book, line: list[Call], restores: list[int]) -> set[str]:
    """The calls that answer a tool call from before a restore otherwise than `line` does after it."""
    calls, rivals = book.branch(line[0].rollout).calls, {_source(call): call for call in line}
    suspects, placeholders = list[Call](), set[bytes]()
    for call in calls.values():
        before, rival = calls.get(_source(call)), rivals.get(_source(call))
        if before and rival and _contradicts(call, rival):
            if any(before.arrived_in < at <= min(call.arrived_in, rival.arrived_in) for at in restores):
                suspects.append(call)
            elif _digest(call):
                placeholders.add(_digest(call))  # The harness gives its forks this result at other times too.
    forks = {call.id for call in line}
    for id in (id for call in line if call.clues for id in call.clues.reports):
        for call in _line(calls, id):
            if call.id in forks:
                break
            forks.add(call.id)
    return {
        call.id
        for call in suspects
        if call.id not in forks and _digest(call) not in placeholders
        if _may_be_an_old_agents(book, call, rivals[_source(call)])
    }


def _contradicts(call: Call, rival: Call) -> bool:
    """One harness sends the same kinds of turn. A fork or a side call adds one, to say what it is for."""
    ours, theirs = (each.clues and each.clues.results for each in (call, rival))
    if ours and theirs:
        return ours.digest != theirs.digest and ours.remarks <= theirs.remarks
    steps = {_last_result(call), _last_result(rival)} - {b""}  # Earlier releases kept only these.
    return bool(call.parent.id and rival.parent.id) and len(steps) == 2


def _may_be_an_old_agents(book: Book, call: Call, rival: Call) -> bool:
    """Not if its URL named the timeline, or if every earlier agent had already been answered there."""
    if all(each.clues and each.clues.named_timeline for each in (call, rival)):
        return False
    known, present, before = book.find(call.rollout), book.branch(call.rollout).calls, _source(call)
    if not known or not present[before].arrived_in:
        return True  # Nobody knows how far the agents of an archive's cluster came.
    first, since = book.timeline_of(present[before].arrived_in), book.timeline_of(call.arrived_in)

    def had_passed(timeline: int) -> bool:
        answered = known.branches[timeline].calls.values() if timeline in known.branches else ()
        return any(
            other.state is DELIVERED
            and _source(other) == before
            and other.id not in present
            and (other.request == call.request or _digest(other) not in (b"", _digest(call)))
            for other in answered
        )

    return not all(map(had_passed, range(first, since)))


def _line(calls: dict[str, Call], id: str) -> Iterator[Call]:
    """That call, and each that it goes on from."""
    while call := calls.get(id):
        yield call
        id = _source(call)


def _source(call: Call) -> str:
    """The call that it most likely goes on from. Equal candidates have equal histories."""
    return (call.sources or ("",))[-1]


def _digest(call: Call) -> bytes:
    return call.clues.results.digest if call.clues and call.clues.results else b""


def _last_result(call: Call) -> bytes:
    """The step of its last tool result, which also hashes those before it."""
    return next((each for each in reversed(split_steps(call.steps)) if ROLES.get(each[:1]) == "tool"), b"")


def _restores(book: Book) -> Iterator[int]:
    """The first epoch of each timeline that the present one descends from, but the first."""
    base = book.present.base
    while base:
        yield base.first_epoch
        base = book.summary.timelines[base.base_timeline].base

"""What lost packets excuse. Each excuse is for one call, and needs the word of that call's own socket."""

from msgspec.structs import replace

from rollbook.drill.checks.history import LONGEST_WAIT_S, History
from rollbook.drill.record import Attempt, Pause

SILENCE_S, HELD_SILENCE_S = 3.0, 10.0
"""How long the manual says that a worker waits for an acknowledgement, and for that of a held reply."""
_BETWEEN_SIGNS_S = 2.0
"""A worker's kernel repeats a reply about once a second, and each end's timer can be half a second late."""


def unacknowledged(history: History, attempt: Attempt) -> bool:
    """Whether its client read the reply, and its worker's kernel may never have learnt that."""
    unheard = history.unheard(attempt)
    if not unheard or unheard.heard:
        return attempt.reset
    return _was_cut(history, attempt) or unheard.for_s >= SILENCE_S - _BETWEEN_SIGNS_S


def unacknowledged_in_commit(history: History, attempt: Attempt, pause: Pause) -> bool:
    """The same for a held reply. Its checkpoint must name it, and have waited for a client that stayed."""
    unheard = history.unheard(attempt)
    if not unheard or unheard.heard or attempt.call not in history.unconfirmed(pause):
        return False
    if pause.rolling:
        return unacknowledged(history, attempt)
    due = (pause.released or pause.ended) + HELD_SILENCE_S
    throughout = unheard.for_s > 0 and attempt.arrived + unheard.for_s >= due - 2 * _BETWEEN_SIGNS_S
    return _was_cut(history, attempt) or (throughout and pause.ended >= due)


def _was_cut(history: History, attempt: Attempt) -> bool:
    """The client reset the connection, or went silent, while the acknowledgement was still wanted."""
    unheard = history.unheard(attempt)
    return bool(unheard and unheard.cut_s is not None and unheard.cut_s <= unheard.for_s + _BETWEEN_SIGNS_S)


def as_its_worker_had_it(history: History, attempt: Attempt) -> Attempt:
    """Less the time that its request spent on the way. The ledger's word can only undo that."""
    if any(row.queued_s > LONGEST_WAIT_S for row in history.rows_of(attempt)):
        return attempt
    return replace(attempt, sent=attempt.sent + attempt.stuck_s)

"""What to do with a request that equals an earlier one of its rollout."""

from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

from rollbook.core.call import CUT_OFF, DELIVERED, DROPPED, IN_DOUBT, OPEN, OWED, Call
from rollbook.core.lineage import Link
from rollbook.core.request import CallRequest


class Action(Enum):
    NEW = auto()
    """A new call, which leaves the earlier one alone."""
    REPLACE = auto()
    """A new call, which takes the earlier one's place."""
    REPLAY = auto()
    WAIT = auto()
    OVERTAKEN = auto()
    """A later retry arrived first, so this request is the one that its client gave up on."""


class Repeat(NamedTuple):
    action: Action
    earlier: Call


def find_repeat(request: CallRequest, parent: Link, calls: Iterable[Call]) -> Repeat | None:
    """For `REPLACE` and `REPLAY`, the caller first ends any claim that the earlier call has."""
    digest = request.fingerprint.request
    equal = [call for call in calls if call.request == digest and not call.retried]
    # An open call is only ever replaced, and its replacement gets a link of its own.
    equal = [call for call in equal if call.state is OPEN or not _continues_another(call, parent)]
    if not equal:
        return None
    keyed = [call for call in equal if request.key and call.key == request.key]
    marked = bool(keyed) or bool(request.retry and not request.key)
    earlier = max(reversed(keyed or equal), key=lambda call: (_wants_repeat(call), _last_try(request, call)))
    if marked and _overtaken(request, earlier):
        return Repeat(Action.OVERTAKEN, earlier)
    return Repeat(_action(earlier, marked), earlier)


def _continues_another(call: Call, parent: Link) -> bool:
    """Its client quoted an equal reply from elsewhere, such as a lost cluster, before `parent` gave it.

    A replay would put that call's link in place of the true one.
    """
    if call.parent.reason == "no_match":
        return parent.reason != "no_match"
    return bool(parent.id and call.parent.id) and parent.id != call.parent.id


def _overtaken(request: CallRequest, by: Call) -> bool:
    """Whether a later try has the claim, or has taken a reply that the client then went on from.

    A loop around the SDK counts from 0 again, and no clock tells that from a slow first try. Taking the
    loop for the slow try costs it a retry. The opposite mistake ends a rollout.
    """
    if request.retry is None:
        return False
    if by.claim and request.retry < by.claim.retry:
        return not by.sending
    return by.has_child and request.retry < by.retry


def _wants_repeat(call: Call) -> int:
    """Among equal requests, a repeat is of the one whose client is known or likely to lack its reply."""
    if call.claim:
        return 0
    if call.state in (DROPPED, CUT_OFF):
        return 3
    if call.state in (IN_DOUBT, OWED):
        return 2
    return int(call.restored_leaf and not call.has_child)


def _last_try(request: CallRequest, call: Call) -> bool:
    """An open retry that counts one less is likelier to be this client's than a later first try is."""
    return bool(call.claim and call.claim.retry and call.claim.retry + 1 == request.retry)


def _action(earlier: Call, marked: bool) -> Action:
    if earlier.claim and not marked:
        return Action.NEW
    if earlier.sending:
        return Action.WAIT
    if earlier.state in (OPEN, DROPPED):
        return Action.REPLACE
    if earlier.state is DELIVERED and (earlier.has_child or not (marked or earlier.restored_leaf)):
        return Action.NEW
    return Action.REPLAY

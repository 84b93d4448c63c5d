"""What a trainer says as it ends a rollout, and the warning if that proves too little."""

import enum
import warnings
from collections.abc import Iterable
from typing import Any

from rollbook.client.errors import UnprovenWarning
from rollbook.client.records import Ended


class Unsaid(enum.Enum):
    UNSAID = enum.auto()


UNSAID = Unsaid.UNSAID
_SAY_WHICH = (
    "finish() must be told which replies the agent used, since a reply is trained on only with proof. Pass "
    'last_call=reply.id for the last reply that it read, last_call="latest" if it exited by itself and you '
    "have no id, last_call=None to leave its last reply out, or used=[ids] to name each one."
)


def word(last_call: str | Unsaid | None, used: Iterable[str] | None, one_agent: bool) -> dict[str, Any]:
    """The fields of the request. None stands for a default."""
    if last_call is UNSAID and used is None:
        raise TypeError(_SAY_WHICH)
    if isinstance(used, str):
        raise TypeError(f"`used` is a list of ids, such as [{used!r}].")
    return {
        "last_call": None if last_call is UNSAID else last_call,
        "used": None if used is None else list(dict.fromkeys(used)) or None,
        "one_agent": one_agent or None,
    }


def warn_if_mostly_unproven(ended: Ended) -> None:
    if 2 * ended.unproven > ended.replies:
        warnings.warn(
            f"{ended.unproven} of the {ended.replies} replies of rollout {ended.rollout} are unproven, and "
            "will not be trained on. Give finish() `last_call`, `used` if the agent edits or drops its "
            "replies, and `one_agent=True` if it went on from a snapshot after its old copy was stopped.",
            UnprovenWarning,
            stacklevel=3,
        )

"""What the gate and the ledger know of a model request."""

import re

from msgspec import Struct

from rollbook.core.errors import ApiError
from rollbook.core.lineage import Fingerprint

_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:-]{0,199}")


def checked_name(kind: str, name: str) -> str:
    """`name`, if it may name a rollout or a checkpoint."""
    if not _NAME.fullmatch(name):
        raise ApiError(
            400,
            f"invalid_{kind}",
            f"A {kind} is named by 1 to 200 letters, digits and '._:-', starting with a letter or digit.",
        )
    return name


class Receipt(Struct, frozen=True, array_like=True, gc=False):
    """An agent's word that it has read a call's reply, which was sent to it in that timeline."""

    timeline: int
    call: str


class CallRequest(Struct, frozen=True, array_like=True, gc=False):
    rollout: str
    fingerprint: Fingerprint
    key: bytes | None = None
    """A digest of the `Idempotency-Key` header."""
    retry: int | None = None
    """The SDK's retry count, if it sent one."""
    timeline: int | None = None
    """The timeline named in the URL."""
    id_prefix: str = "chatcmpl-"
    receipts: tuple[Receipt, ...] = ()

    @property
    def gave_up_before(self) -> int:
        """Its own client has surely given up the tries with its key that count less than this.

        A key alone does not show which of two tries is the later: one that was held up may arrive last.
        """
        return self.retry or 0 if self.key else 0

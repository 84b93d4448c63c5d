"""How an agent's receipts are spelled in HTTP headers."""

import asyncio
import re

from rollbook.core.errors import ApiError
from rollbook.core.request import GivenUp, Receipt, key_digest

HEADER = "rollbook-receipts"
"""A request that has it, if only to say `none`, gets a receipt with its reply."""
DELIVERY = "rollbook-delivery"
"""With `receipt`, the reply is delivered by its receipt, and not by its socket."""
MOVED = "rollbook-moved"
"""On a call of a restored memory image. See `CallRequest.moved`."""
CUT = "rollbook-cut"
"""See `CallRequest.cut`."""
GIVEN_UP = "rollbook-given-up"
"""A retry count and an idempotency key. See `GivenUp`."""
AWAITED, OPEN = "rollbook-awaited", "Rollbook-Open"
"""The first names a try in the same way. The second answers whether some worker has it."""
_GIVEN_UP = re.compile(r"([0-9]{1,9}):(.+)")
_DELIVERY = re.compile(r"receipt(?:\s*;\s*from=(\S{1,64}):([0-9]{1,5})(\s*;\s*prompt)?)?")
MOST = 64
_RECEIPT = re.compile(r"\s*([0-9]{1,18})(?:\.([0-9]{1,9}))?:(unread-|pending-)?([\w-]{1,200})\s*", re.ASCII)


def parse(header: str | None) -> tuple[Receipt, ...]:
    if header is None or header == "none":
        return ()
    found = [_RECEIPT.fullmatch(each) for each in header.split(",", MOST)]
    if len(found) > MOST or not all(found):
        message = f"`Rollbook-Receipts` is `none`, or up to {MOST} receipts with commas between."
        raise ApiError(400, "invalid_request", message)
    return tuple(
        Receipt(int(each[1]), each[4], int(each[2] or 1), not each[3], each[3] == "pending-")
        for each in found
        if each
    )


def parse_try(header: str) -> GivenUp:
    if not (found := _GIVEN_UP.fullmatch(header)):
        raise ApiError(400, "invalid_request", "`Rollbook-Given-Up` and `Rollbook-Awaited` are `COUNT:KEY`.")
    return GivenUp(key_digest(found[2]), int(found[1]))


def parse_delivery(header: str | None, transport: asyncio.Transport | None) -> tuple[bool, bool, bool]:
    """`CallRequest.by_receipt`, `direct` and `prompt`."""
    if header is None:
        return False, False, False
    if not (found := _DELIVERY.fullmatch(header)):
        message = "`Rollbook-Delivery` is `receipt`, then perhaps `; from=ADDRESS:PORT`, then `; prompt`."
        raise ApiError(400, "invalid_request", message)
    peer = transport and transport.get_extra_info("peername")
    return True, bool(peer and found[1] and (found[1], int(found[2])) == peer[:2]), bool(found[3])


def header_line(timeline: int, life: int, call: str) -> bytes:
    return b"Rollbook-Receipt: %d%b:%b\r\n" % (timeline, b".%d" % life if life > 1 else b"", call.encode())

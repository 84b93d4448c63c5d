"""How an agent's receipts are spelled in HTTP headers."""

import re

from rollbook.core.errors import ApiError
from rollbook.core.request import Receipt

HEADER = "rollbook-receipts"
"""A request that has it, if only to say `none`, gets a receipt with its reply."""
MOST = 64
_RECEIPT = re.compile(r"\s*([0-9]{1,18})(?:\.([0-9]{1,9}))?:([\w-]{1,200})\s*", re.ASCII)


def parse(header: str | None) -> tuple[Receipt, ...]:
    if header is None or header == "none":
        return ()
    found = [_RECEIPT.fullmatch(each) for each in header.split(",", MOST)]
    if len(found) > MOST or not all(found):
        message = f"`Rollbook-Receipts` is `none`, or up to {MOST} receipts with commas between."
        raise ApiError(400, "invalid_request", message)
    return tuple(Receipt(int(each[1]), each[3], int(each[2] or 1)) for each in found if each)


def header_line(timeline: int, life: int, call: str) -> bytes:
    return b"Rollbook-Receipt: %d%b:%b\r\n" % (timeline, b".%d" % life if life > 1 else b"", call.encode())

"""Rebuilding a request from its new pieces and those that its rollout sent before. See docs/failover.md.

A request lists the digests of all its pieces. A piece is filed only under the digest that this worker took of
it, so whatever has been kept or forgotten, the result is the client's own bytes or a miss.
"""

import itertools
import re
import time
from collections import OrderedDict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.relay.pieces import PIECE_BYTES, digest_of
from rollbook.server.http.intake import Intake, Seat
from rollbook.wire.fingerprints.transcript import Resent
from rollbook.wire.parsing.bounds import too_large

_NUMBER_BYTES, _DIGEST_BYTES = 4, 16
_digests = re.compile(rb"(?s).{%d}" % _DIGEST_BYTES).findall
_PIECE_OVERHEAD_BYTES, _LISTED_BYTES, _ROLLOUT_OVERHEAD_BYTES = 200, 24, 1000
_KEPT_S = 1800
"""A worker does not hear when a rollout ends. This outlasts a restore."""
_REQUESTS_WORTH = 4
"""A rollout may keep this many times its largest request, which leaves room for sub-agents and its past."""


class Missing(ApiError):
    def __init__(self, positions: list[int], digests: set[bytes]) -> None:
        super().__init__(412, "missing_pieces", "Send the request again, with the pieces in `missing` too.")
        self.positions, self.digests = positions, digests
        """The digests are those that are worth looking for in the ledger."""


class _Request(NamedTuple):
    number: int = 0
    """0 for what was found in the ledger, which then has no more to give."""
    listing: bytes = b""
    """Its pieces' digests."""
    pieces: Sequence[bytes] = ()
    size: int = 0


@dataclass(slots=True)
class _Kept:
    last: _Request = field(default_factory=_Request)
    """The next request mostly begins as this one did, and its pieces are then not looked up again."""
    pieces: dict[bytes, bytes] = field(default_factory=dict)
    size: int = 0
    largest_request: int = 0
    used_at: float = 0.0


class Pieces:
    """They take only room that no request needs."""

    def __init__(self, room: Intake, body_bytes: int) -> None:
        self._room, self._body_bytes = room, body_bytes
        self._most = room.most.bytes // limits.PIECES_SHARE
        self._rollouts: OrderedDict[str, _Kept] = OrderedDict()
        self._numbers = itertools.count(1)
        self.reserve, room.make_way = room.reserve, self._trim

    def __contains__(self, rollout: str) -> bool:
        return rollout in self._rollouts

    def last_size(self, rollout: str) -> int:
        """Of its latest request, or of what the ledger had of that."""
        return kept.last.size if (kept := self._rollouts.get(rollout)) else 0

    @property
    def are_few(self) -> bool:
        """More can be kept, and none be forgotten for that."""
        return 4 * self._room.kept < 3 * min(self._most, self._room.most.bytes - self._room.used.bytes)

    def rebuild(self, rollout: str, sent: bytes, seat: Seat) -> Callable[[], Resent]:
        """A refusal leaves nothing behind. The result joins the pieces, which a crowd does one at a time."""
        listing, new = _parse(sent)
        kept = self._rollouts.get(rollout) or _Kept()
        old, last = kept.pieces, kept.last
        shared = _alike(listing, last.listing) // _DIGEST_BYTES
        digests = _digests(listing, shared * _DIGEST_BYTES)
        try:
            more = [old.get(digest) or new[digest] for digest in digests]
        except KeyError:
            lacking = set(digests).difference(old, new)
            positions = [at for at, it in enumerate(digests, shared) if it in lacking]
            raise Missing(positions, set() if old and not last.number else lacking) from None
        dropped = last.pieces[shared:]
        shared_bytes = last.size - sum(map(len, dropped))
        if (size := shared_bytes + sum(map(len, more))) > self._body_bytes:
            raise too_large("The request's body, once rebuilt,", self._body_bytes)
        seat.grow(size)
        request = _Request(next(self._numbers), listing, [*last.pieces[:shared], *more], size)
        self._file(rollout, kept, new, request)
        shared_bytes += _alike(dropped[0][:PIECE_BYTES], more[0]) if dropped and more else 0
        earlier = last.number
        return lambda: Resent(b"".join(request.pieces), request.number, earlier, shared_bytes)

    def keep(self, rollout: str, found: dict[bytes, bytes]) -> None:
        """Pieces of a request that has yet to come whole, under digests that this worker took."""
        kept = self._rollouts.get(rollout) or _Kept()
        listed = _Request(0, b"".join(found), list(found.values()), sum(map(len, found.values())))
        self._file(rollout, kept, found, listed)

    def _file(self, rollout: str, kept: _Kept, new: dict[bytes, bytes], request: _Request) -> None:
        """If the rollout then has too many, only the request's own stay."""
        self._forget(rollout)
        kept.largest_request = max(kept.largest_request, request.size)
        new = {digest: piece for digest, piece in new.items() if digest not in kept.pieces}
        kept.pieces.update(new)
        kept.size += _memory(new) + _LISTED_BYTES * (len(request.pieces) - len(kept.last.pieces))
        kept.last, share = request, self._most // limits.ROLLOUT_SHARE
        if kept.size > min(_REQUESTS_WORTH * kept.largest_request, share):
            kept.pieces = dict(zip(_digests(request.listing), request.pieces, strict=True))
            kept.size = _memory(kept.pieces) + _LISTED_BYTES * len(request.pieces)
        if kept.size <= share:
            kept.used_at, self._rollouts[rollout] = time.monotonic(), kept
            self._room.kept += kept.size + _ROLLOUT_OVERHEAD_BYTES
            self._trim()

    def _trim(self) -> None:
        room, stale = self._room, time.monotonic() - _KEPT_S
        most = min(self._most, room.most.bytes - room.used.bytes)
        while self._rollouts:
            rollout, oldest = next(iter(self._rollouts.items()))
            if room.kept <= most and oldest.used_at > stale:
                return
            self._forget(rollout)

    def _forget(self, rollout: str) -> None:
        if kept := self._rollouts.pop(rollout, None):
            self._room.kept -= kept.size + _ROLLOUT_OVERHEAD_BYTES


def _memory(pieces: dict[bytes, bytes]) -> int:
    return sum(map(len, pieces.values())) + _PIECE_OVERHEAD_BYTES * len(pieces)


def _alike(one: bytes, other: bytes) -> int:
    """How many bytes both begin with."""
    size = min(len(one), len(other))
    differences = int.from_bytes(one[:size]) ^ int.from_bytes(other[:size])
    return size - (differences.bit_length() + 7) // 8


def _parse(sent: bytes) -> tuple[bytes, dict[bytes, bytes]]:
    """The digests of all the pieces, and the pieces that came."""
    count = int.from_bytes(sent[:_NUMBER_BYTES])
    at = _NUMBER_BYTES + count * _DIGEST_BYTES
    if not 0 < count <= limits.PIECES:
        raise ApiError(400, "invalid_request", f"A request has from 1 to {limits.PIECES} pieces.")
    digests, new = sent[_NUMBER_BYTES:at], {}
    for _ in range(count):
        if not (size := int.from_bytes(sent[at : at + _NUMBER_BYTES])):
            break
        at += _NUMBER_BYTES + size
        piece = sent[at - size : at]
        new[digest_of(piece)] = piece
    if at != len(sent):
        raise ApiError(400, "invalid_request", "The request's body does not match its encoding.")
    return digests, new

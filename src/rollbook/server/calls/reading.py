"""Reading a model request and parsing it, with whatever it leaves to this worker or the ledger to supply."""

from collections.abc import Callable
from functools import partial

from aiohttp import web

from rollbook.adapters.time_limit import TimeLimit
from rollbook.core.errors import NotAdmitted, ensure
from rollbook.engines.models import Models
from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.scheduler import Parsing
from rollbook.server.calls.headers import try_in
from rollbook.server.calls.order import Order
from rollbook.server.calls.pieces import Missing, Pieces
from rollbook.server.calls.ports import PointAway, Worker
from rollbook.server.calls.recovery import Recovery
from rollbook.server.calls.references import completions_of, without_logprobs
from rollbook.server.http import arrival, intake
from rollbook.server.http.intake import Seat
from rollbook.server.http.plain import PlainRequest
from rollbook.wire.dialects.dialect import Dialect, ModelRequest
from rollbook.wire.dialects.item_references import Unread
from rollbook.wire.fingerprints.token_lineage import digests_at
from rollbook.wire.fingerprints.transcript import Bookmarks, Place, Resent
from rollbook.wire.parsing.fields import bad_input
from rollbook.wire.token_request import TokenRequest

Http = web.Request | PlainRequest


class Reader:
    def __init__(
        self, worker: Worker, models: Models, pieces: Pieces, body_bytes: int, point_away: PointAway
    ) -> None:
        self._worker, self._models, self._pieces = worker, models, pieces
        self._body_bytes, self._point_away = body_bytes, point_away
        self._order, self._bookmarks = Order(), Bookmarks()
        self._recovery = Recovery(lambda rollout, most_bytes: worker.latest_rows(rollout, most_bytes))

    async def take_in(
        self, kind: type[Dialect], http: Http, rollout: str, seat: Seat, parent: str | None
    ) -> tuple[Dialect, ModelRequest]:
        """Reads and parses a model request, in its turn among the worker's requests and its rollout's."""
        came, parsing = arrival.current(), self._models.scheduler.parsing(rollout)
        in_pieces = http.headers.get("content-encoding") == intake.IN_PIECES
        reserve, early = self._pieces.reserve, http.length if isinstance(http, PlainRequest) else 0
        reserve.spend(early)
        with self._order.place(rollout, came) as place:
            text = await (
                http.read(seat)
                if isinstance(http, PlainRequest)
                else intake.read(http, self._body_bytes, seat, parsing, "identity" if in_pieces else "")
            )
            try:
                with TimeLimit(came.reached + timing.INTAKE, self._models.scheduler.admissions):
                    # Before its turn, so that a miss waits for nothing.
                    join = await self._rebuild(http, rollout, text, seat, parsing) if in_pieces else None
                    if seat.calls_off:
                        await self._models.scheduler.for_calling_off()
                    else:
                        await self._models.scheduler.for_request(
                            rollout,
                            retry=seat.retry,
                            waited_s=now() - came.reached,
                            way_out=lambda: self._point_away(http.headers, http.raw_path, rollout),
                        )
                    reserve.spend(intake.COPIES * seat.size - early)
                    known = Place(self._bookmarks, rollout, join() if join else None)
                    text = known.resent.body if known.resent else text
                    understood = await self._understand(kind, text, known, seat, parsing, parent)
                    del text, join, known
                    await self._models.pick(understood[0].model).learn_versions(rollout)
                    await place.wait()
            except TimeoutError:
                raise NotAdmitted from None
        return understood

    async def _rebuild(
        self, http: Http, rollout: str, sent: bytes, seat: Seat, parsing: Parsing
    ) -> Callable[[], Resent]:
        """Puts a request that came in pieces together, from what this worker or the ledger has kept."""
        try:
            async with parsing:
                return self._pieces.rebuild(rollout, sent, seat)
        except Missing as miss:
            if self._models.scheduler.has_every_rollout and try_in(http.headers).retries:
                raise  # A slow worker has probably refused it, and that one's host has its rows.
            if not (
                found := await self._recovery.find(
                    rollout, miss.digests, seat, parsing, arrival.current().reached
                )
            ):
                raise
        async with parsing:
            self._pieces.keep(rollout, found)
            return self._pieces.rebuild(rollout, sent, seat)

    async def _understand(
        self, kind: type[Dialect], text: bytes, place: Place, seat: Seat, parsing: Parsing, parent: str | None
    ) -> tuple[Dialect, ModelRequest]:
        """Parses a request, and fetches from the ledger any earlier calls that it refers to."""
        rollout = place.rollout
        earlier: list[bytes] = []
        completions: dict[str, bytes] = {}
        while True:  # Again for a request that names earlier calls: a parsed body is too large to wait.
            unread = None
            async with parsing:
                try:
                    dialect, chat = parse(kind, text, earlier, place, completions)
                except Unread as error:
                    unread = error.calls
            if unread:
                completions = await completions_of(
                    unread, partial(self._worker.ancestry, rollout), seat, parsing
                )
                continue
            if chat:
                seat.grow(len(chat.for_engine))
                if isinstance(chat, TokenRequest):
                    known = await self._worker.replies(rollout)
                    if known.sizes is not None:
                        async with parsing:
                            digests = digests_at(chat.prompt, known.sizes)
                        known = await self._worker.replies(rollout, digests)
                    async with parsing:
                        chat.link(known, parent)
                return dialect, chat
            earlier = await self._worker.ancestry(rollout, dialect.follows or "")
            ensure(earlier, "A call that a client may have received has no row")
            seat.grow(len(text) + sum(map(len, earlier)))
            earlier = await without_logprobs(earlier, parsing)


def parse(
    kind: type[Dialect],
    text: bytes,
    earlier: list[bytes],
    place: Place | None,
    completions: dict[str, bytes],
) -> tuple[Dialect, ModelRequest | None]:
    """Parses a request's body. The request is None if it needs the `earlier` rows and lacks them."""
    with bad_input():
        body = kind.read(text, place)
        dialect = kind(body)
        if completions:
            dialect.completions = completions
        return dialect, None if dialect.follows and not earlier else dialect.request(body, earlier, place)

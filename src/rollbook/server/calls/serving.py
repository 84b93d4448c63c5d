"""Serving one model call, from its headers until its reply or its error has been written."""

import random
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass

from rollbook.core.errors import ApiError, Elsewhere
from rollbook.core.request import CallRequest, key_digest
from rollbook.engines.models import Models
from rollbook.engines.upstream import Rejected
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.lateness import Lateness
from rollbook.protocol.workers.shard_client import Fenced
from rollbook.server.auth import Key
from rollbook.server.calls import receipts
from rollbook.server.calls.caller import HttpCaller
from rollbook.server.calls.headers import is_fetch, named_parent, patience_s, whole_number
from rollbook.server.calls.paused_clients import PausedClients, is_heard_again
from rollbook.server.calls.ports import PointAway, Worker
from rollbook.server.calls.reading import Http, Reader
from rollbook.server.calls.refusals import refusal_in
from rollbook.server.calls.relay import Relay
from rollbook.server.calls.signpost import Redirect
from rollbook.server.http import arrival
from rollbook.server.http.intake import Intake, Try
from rollbook.server.http.leftovers import unlink
from rollbook.wire.dialects.dialect import Dialect, engine_error

_INTERIM_AFTER = 9
"""In keep-alives. A proxy may mishandle an interim response, so it waits until `fetch` nearly gives up."""
KEEP_ALIVE_S = 30.0
"""No pause and no wait for admission lasts this long, so neither costs a call its HTTP status."""
_CLIENT_GONE = 499


@dataclass(kw_only=True, slots=True)
class Calls:
    worker: Worker
    models: Models
    reader: Reader
    room: Intake
    paused: PausedClients
    relay: Relay
    keep_alive_s: float
    marks: bool
    lateness: Lateness | None
    present: Callable[[], int]
    serial_of: Callable[[Mapping[str, str]], int]
    """The `CallRequest.serial` of the request that this task handles, given its headers."""
    cluster_id: Callable[[], Awaitable[str]]
    keeps: Callable[[str], bool]
    may_be_cut_off: Callable[[Mapping[str, str]], bool]
    streams: set[HttpCaller]
    """The open calls that can get keep-alive events."""
    point_away: PointAway
    turn_away: Callable[[Http], Awaitable[None]]

    async def call(
        self, kind: type[Dialect], http: Http, rollout: str, timeline: int | None, api_key: Key | None
    ) -> bool:
        """Writes the reply, and says whether the connection may be used again."""
        try:
            return await self._seated_call(kind, http, rollout, timeline, api_key)
        except (Elsewhere, Fenced) as error:
            if isinstance(error, Elsewhere):
                await self.turn_away(http)
            away = self.point_away(http.headers, http.raw_path, rollout)
            if isinstance(away, Redirect) and "x-stainless-retry-count" in http.headers:
                raise  # The ledger may have this try, so the next must come with a higher count.
            raise away or error from None

    async def _seated_call(
        self, kind: type[Dialect], http: Http, rollout: str, timeline: int | None, api_key: Key | None
    ) -> bool:
        """Takes the request in, and hands it to the protocol as a `CallRequest`."""
        key = http.headers.get("idempotency-key")
        retry = whole_number(http.headers.get("x-stainless-retry-count", ""))
        read = receipts.parse(header := http.headers.get(receipts.HEADER))
        delivery = http.headers.get(receipts.DELIVERY)
        by_receipt, direct, prompt = receipts.parse_delivery(delivery, http.transport)
        parent = named_parent(http.headers)
        socket = self.relay.socket_for(http.headers, http.transport)
        with self.paused.watching(socket), self.room.seat_call(rollout, Try(retry or 0, key)) as seat:
            dialect, chat = await self.reader.take_in(kind, http, rollout, seat, parent)
            dialect.adds_marks, upstreams = self.marks, self.models.pick(dialect.model)
            digest = key_digest(key) if key else None
            request = CallRequest(
                rollout,
                chat.fingerprint,
                digest,
                retry,
                timeline,
                kind.id_prefix,
                read,
                marks=chat.marks,
                echoes=chat.echoes,
                parent=parent,
                sender=api_key.sender_in(await self.cluster_id()) if api_key else None,
                source=upstreams.role.source,
                by_receipt=by_receipt,
                direct=direct,
                prompt=prompt,
                size=seat.size,
                moved=bool(key) and receipts.MOVED in http.headers,
                cut=bool(key) and receipts.CUT in http.headers,
                serial=self.serial_of(http.headers),
            )
            reached = arrival.current().reached
            caller = HttpCaller(http, request, dialect, chat, upstreams, seat, reached, socket)
            if header is not None or by_receipt:
                caller.give_receipt(self.present)
            reusable = await self._answer(kind, http, request, caller, now() - reached)
            seat.failed = not socket.written
            return reusable

    async def _answer(
        self, kind: type[Dialect], http: Http, request: CallRequest, caller: HttpCaller, waited_s: float
    ) -> bool:
        is_behind = self.lateness and self.lateness.share and random.random() < self.lateness.share
        if is_behind or not self.keeps(request.rollout):
            caller.ask_to_move()
        if caller.kept_alive:
            self.streams.add(caller)
            patient_s = 0 if self.may_be_cut_off(http.headers) else patience_s(http.headers)
            caller.keep_alive(max(self.keep_alive_s, patient_s - waited_s), self.keep_alive_s)
        elif is_fetch(http.headers):
            caller.keep_alive(max(0, _INTERIM_AFTER * self.keep_alive_s - waited_s), self.keep_alive_s)
        try:
            await self.worker.serve(request, caller, waited_s)
        except ApiError as error:
            unanswered = error.status != _CLIENT_GONE and not caller.socket.written
            if unanswered and await _may_reach_an_image(error, request, caller):
                caller.socket.hang_up()
            elif unanswered:
                if not caller.socket.preceded:
                    raise
                if caller.socket.begun:
                    caller.fail(
                        engine_error(error.status, error.body) if isinstance(error, Rejected) else error
                    )
                else:
                    caller.socket.write_aside(refusal_in(kind, error).spelled(keep_alive=False))
            unlink(error)
            return False
        finally:
            self.streams.discard(caller)
            caller.forget()
        return http.keep_alive and not caller.socket.preceded


async def _may_reach_an_image(error: ApiError, request: CallRequest, caller: HttpCaller) -> bool:
    """Whether this 410 could reach a restored memory image, and not the dead agent that it is meant for.

    The image has that agent's connection, and would take the error for its own. It must retry instead.
    """
    restored = error.code == "timeline_ended" and request.timeline is None
    if error.status != 410 or not (restored or error.code in ("life_ended", "call_abandoned")):
        return False
    caller.quieten()
    return not await is_heard_again(caller.socket)

"""Taking a checkpoint, as a pause or as a roll."""

import asyncio
import itertools
import logging
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from copy import copy
from functools import partial
from typing import Any, Self

from rollbook.client import commits
from rollbook.client.encoding import as_json
from rollbook.client.errors import (
    CheckpointRefused,
    NotSaved,
    RequestRejected,
    Unavailable,
    commit_unknown,
)
from rollbook.client.follow import query
from rollbook.client.paused import Paused
from rollbook.client.records import (
    Checkpoint,
    Hold,
    Holds,
    Reopened,
    UncutRollout,
)
from rollbook.client.requests.base import (
    HOLDS_AT_ONCE,
    TRANSFER_TIMEOUT_S,
    Requests,
    checkpoint_path,
    in_batches,
    not_none,
    with_id,
)
from rollbook.client.rolling import ROLL_LIMIT_S, Roll
from rollbook.client.steps import OnDoubt, When, distinct
from rollbook.client.transport import ANSWER_LIMIT_S, Transport, parse
from rollbook.client.unanswered import BEGINNING, BEGUN, Request, new_id

logger = logging.getLogger("rollbook")

MAX_PAUSE_S = 28.0
REOPENED_AT_ONCE = 1000
RELAYS = 8
"""Each reopening costs the worker that passes it on a message to every host, so this many share them."""
_OPEN = ("preparing", "prepared", "rolling")
_turns = itertools.count()


class CheckpointRequests(Requests):
    _relays: Sequence[Transport] = ()

    def checkpoint(
        self,
        name: str,
        *,
        metadata: Any = None,
        drain_s: float = 0,
        pause_limit_s: float = MAX_PAUSE_S,
        on_doubt: OnDoubt = "refuse",
        generate_ahead: bool = False,
        only_each: bool = False,
        wait_saved: bool = False,
        wait: bool = True,
    ) -> Paused:
        """A block in which the run is paused. It commits if the block ends well, and aborts if it raises.

        With `only_each` it begins without waiting for clients that are slow to take a reply. Every snapshot
        must then be taken by the block's `each`, which waits for those rollouts alone.
        Without `wait` it ends before the commit is decided, and its object's `wait()` gives the outcome.
        """
        self._require_entered()
        options = {"drain_s": drain_s, "pause_limit_s": pause_limit_s, "on_doubt": on_doubt}
        options |= {"generate_ahead": generate_ahead, "only_each": only_each}
        metadata = {} if metadata is None else metadata
        return Paused(self, name, metadata, options, wait_saved=wait_saved, wait=wait)

    def _require_entered(self) -> None:
        """A trainer that forgot `with` must not go on in the belief that it has checkpoints."""
        if self._unentered:
            raise RuntimeError(self._unentered.pop())

    async def prepare(
        self,
        name: str,
        *,
        drain_s: float = 0,
        pause_limit_s: float = MAX_PAUSE_S,
        on_doubt: OnDoubt = "refuse",
        generate_ahead: bool = False,
        only_each: bool = False,
    ) -> Checkpoint:
        """Close admission and hold replies, until `commit`, `abort` or the pause limit.

        With `generate_ahead`, new calls reach the model meanwhile, for the next checkpoint.
        With `only_each`, a reply may still reach the rollouts in the answer's `sending`. See `reopen`.
        """
        body = {"drain_s": drain_s, "pause_limit_s": pause_limit_s, "on_doubt": on_doubt}
        if generate_ahead:  # An earlier release's cluster refuses the field.
            body["generate_ahead"] = True
        return await self._begin(name, "prepare", body | not_none(name_sending=only_each or None))

    async def reopen(
        self, name: str, rollouts: Iterable[str], *, epoch: int, admit: bool = True, wait: bool = True
    ) -> list[str] | None:
        """End the pause for these rollouts, whose snapshots are done. With `admit`, their calls go on too.

        Returns the others that a reply may still reach, or None without `wait` or some worker's word.
        """
        path, body = f"{checkpoint_path(name)}/reopen", await self._attempt(name, epoch) | {"admit": admit}
        body |= {} if wait else {"wait": False}
        for batch in in_batches(distinct(rollouts), REOPENED_AT_ONCE) or [[]]:
            relays = (batch and self._relays) or [self._transport.to_coordinator(for_a_step=False)]
            transport = relays[next(_turns) % len(relays)]
            status, answer = await transport.request("POST", path, body | {"rollouts": batch})
            if status != 200:
                raise CheckpointRefused(parse(Checkpoint, answer), "reopen", epoch)
        return parse(Reopened, answer).sending

    @asynccontextmanager
    async def _relayed(self) -> AsyncIterator[Self]:
        """A copy for a stream of reopenings. They are shared among workers that have just answered it.

        One that was sent to a lost worker would keep its rollouts waiting for seconds.
        """

        async def enlist(relay: Transport) -> None:
            if await relay.is_prompt():
                relays.append(relay)

        async with self._transport.kept_open() as transport:
            kept, relays = copy(self), list[Transport]()
            kept._transport, kept._relays = transport, relays
            enlisting = [asyncio.create_task(enlist(each)) for each in transport.spread(RELAYS)]
            try:
                yield kept
            finally:
                for task in enlisting:
                    task.cancel()
                await asyncio.gather(*enlisting, return_exceptions=True)

    def rolling(
        self,
        name: str,
        *,
        metadata: Any = None,
        limit_s: float = ROLL_LIMIT_S,
        hold_limit_s: float | None = None,
        on_doubt: OnDoubt = "refuse",
        wait_saved: bool = False,
        wait: bool = True,
    ) -> Roll:
        """A block in which rollouts are snapshotted one by one, while the others run.

        Save the trainer's own state first, and then call `each`. It commits or aborts as `checkpoint` does.
        """
        self._require_entered()
        return Roll(
            self,
            name,
            metadata=metadata,
            limit_s=limit_s,
            hold_limit_s=hold_limit_s,
            on_doubt=on_doubt,
            wait_saved=wait_saved,
            wait=wait,
        )

    async def join(self, name: str, *, on_doubt: OnDoubt = "refuse") -> Roll:
        """Take snapshots for another process's roll. Hand that one its `snapshots` and `without`."""
        found = await self.get_checkpoint(name)
        if found.state != "rolling":
            raise CheckpointRefused(found, "join")
        return Roll(self, name, on_doubt=on_doubt, opened=found)

    async def open(
        self, name: str, *, limit_s: float = ROLL_LIMIT_S, hold_limit_s: float | None = None
    ) -> Checkpoint:
        """Begin a rolling checkpoint. A rollout that starts later is outside it.

        A hold lapses once it has kept a reply for `hold_limit_s`, which is 28 by default.
        """
        chosen = {} if hold_limit_s is None else {"hold_limit_s": hold_limit_s}
        return await self._begin(name, "open", {"limit_s": limit_s} | chosen)

    async def hold(
        self,
        name: str,
        rollouts: Iterable[str],
        *,
        epoch: int | None = None,
        on_doubt: OnDoubt = "refuse",
        when: When = "now",
        wait_s: float | None = None,
        wait: bool = True,
    ) -> list[Hold]:
        """From its answer, no reply reaches those that are `held`. It waits for the slowest of them.

        With `in_call`, one whose agent is not waiting for the model within `wait_s` is `working` instead.
        Without `wait`, one that is `sending` says so at once. Its replies are stopped, so hold it again.
        """
        body = await self._attempt(name, epoch) | {"on_doubt": on_doubt} | ({} if wait else {"wait": False})
        body |= ({} if when == "now" else {"when": when}) | ({} if wait_s is None else {"wait_s": wait_s})
        return await self._roll(name, "hold", body, distinct(rollouts))

    async def release(
        self, name: str, holds: Iterable[Hold], *, epoch: int | None = None, ok: bool = True
    ) -> list[Hold]:
        """Let those of `holds` that are `held` go on. A snapshot counts only if its rollout answers `cut`."""
        rollouts = [
            {"rollout": each.rollout, "token": each.token, "ok": ok} | not_none(holder=each.holder)
            for each in holds
            if each.state == "held"
        ]
        return await self._roll(name, "release", await self._attempt(name, epoch), rollouts)

    async def uncut(self, name: str, *, epoch: int | None = None) -> list[UncutRollout]:
        """The live rollouts for which a rolling checkpoint still waits."""
        rollouts, _ = await self._transport.whole(
            f"{checkpoint_path(name)}/uncut{query(epoch=epoch)}", UncutRollout
        )
        return rollouts

    async def _roll(self, name: str, action: str, body: dict[str, Any], rollouts: list[Any]) -> list[Hold]:
        async def ask(batch: list[Any]) -> list[Hold]:
            path = f"{checkpoint_path(name)}/{action}"
            transport = self._every_worker[next(_turns) % len(self._every_worker)]
            status, answer = await transport.request("POST", path, body | {"rollouts": batch})
            if status != 200:
                raise CheckpointRefused(parse(Checkpoint, answer), action, body["epoch"])
            return parse(Holds, answer).rollouts

        answers = await asyncio.gather(*map(ask, in_batches(rollouts, HOLDS_AT_ONCE)))
        return [hold for answer in answers for hold in answer]

    async def _begin(self, name: str, action: str, options: dict[str, Any]) -> Checkpoint:
        await self._see_commits_through()
        body = await self._own(options)
        for earlier in self._unanswered.about(BEGINNING + name):
            if (earlier.verb, earlier.arguments) != (action, body):
                await self._take_back(name, earlier)
        request = partial(self._unanswered.request, BEGINNING + name, action, body)
        try:
            return await self._ask_to_begin(name, request())
        except CheckpointRefused as refusal:
            if refusal.reason != "busy" or not await self._abort_unanswered():
                raise
        return await self._ask_to_begin(name, request())

    async def _see_commits_through(self) -> None:
        """Only one attempt can be open, and this client may have gone on from its last before the end."""
        for awaited, awaited_name in list(self._awaited.items()):  # Another task or thread reports on these.
            with suppress(CheckpointRefused, RequestRejected):
                body = commits.body_of(awaited.arguments) | {"wait_saved": False}
                await self._step(
                    awaited_name, "commit", body | await self._attempt(awaited_name, awaited.found["epoch"])
                )
        for subject in self._unanswered.subjects():
            for request in self._unanswered.about(subject):
                if (name := request.found.get("left_running")) and self._unanswered.take(request):
                    try:
                        await self._send_commit(name, request)
                    except (CheckpointRefused, RequestRejected, NotSaved) as error:
                        logger.warning("The commit of %r, which was not waited for, failed: %s", name, error)

    async def _abort_unanswered(self) -> bool:
        """Whether an attempt was open that this client began and never heard of. Nobody else would end it."""
        for subject in [each for each in self._unanswered.subjects() if each.startswith(BEGINNING)]:
            name = subject.removeprefix(BEGINNING)
            for earlier in self._unanswered.about(subject):
                with suppress(RequestRejected):
                    is_open = (await self.get_checkpoint(name)).state in _OPEN
                    if is_open and await self._take_back(name, earlier):
                        return True
        return False

    async def _take_back(self, name: str, beginning: Request) -> bool:
        """Whether it had an attempt, which is now aborted. Either way, no copy of it can begin one."""
        with suppress(CheckpointRefused, RequestRejected):
            if self._unanswered.take(beginning):
                with self._unanswered.sending(beginning):
                    own = await self._step(name, beginning.verb, with_id(beginning))
                    await self._step(name, "abort", await self._attempt(name, own.epoch))
                return True
        return False

    async def _ask_to_begin(self, name: str, request: Request) -> Checkpoint:
        with self._unanswered.sending(request):
            try:
                begun = await self._step(name, request.verb, with_id(request))
            except CheckpointRefused as refusal:
                if refusal.reason != "request_spent":
                    raise
                request.id = new_id()  # A try whose answer was lost has been refused.
                begun = await self._step(name, request.verb, with_id(request))
        self._unanswered.forget(*(checkpoint_path(name) + step for step in ("", "/commit", "/abort")))
        self._unanswered.forget(BEGUN)
        self._unanswered.keep(Request(BEGUN, "begun", {"name": name, "epoch": begun.epoch}))
        for deletion in self._unanswered.about("checkpoints"):
            if deletion.verb == "delete" and name in deletion.arguments["names"]:
                self._unanswered.take(deletion)
        return begun

    async def commit(
        self,
        name: str,
        *,
        epoch: int | None = None,
        metadata: Any = None,
        without: Iterable[str] | None = None,
        snapshots: Mapping[str, str | None] | None = None,
        on_doubt: OnDoubt | None = None,
        wait_saved: bool = False,
        wait: bool = True,
    ) -> Checkpoint:
        """Reopen, and make the checkpoint durable. `epoch` is `prepare`'s; by default, the latest.

        `without` names the rollouts that have no snapshot. They go on, and a restore cancels them.
        `snapshots` has the others' ids. `on_doubt` is for a roll, since a pause has it from `prepare`.
        With `wait_saved`, it returns once the cluster's archive has the checkpoint, or raises `NotSaved`.
        Without `wait` it may return the open attempt, which nothing that the trainer does from then on
        changes. Commit again for the outcome.

        After an unknown outcome, a repeat has all that the first try had, and may change none of it.
        Another client cannot know those contents, so it must give them, or `epoch`.
        """
        given = not_none(
            metadata=metadata,
            snapshots=None if snapshots is None else dict(snapshots),
            without=None if without is None else distinct(without),
            on_doubt=on_doubt,
            wait_saved=wait_saved or None,
        )
        try:
            arguments = {field: as_json(value) for field, value in given.items()}
            request = await self._commit_request(name, epoch, arguments)
            return await self._send_commit(name, request, wait=wait)
        except Unavailable as error:
            raise Unavailable(f"{error}\n{commit_unknown(name)}") from error

    async def _commit_request(self, name: str, epoch: int | None, given: commits.Arguments) -> Request:
        request, unsent = Request(f"{checkpoint_path(name)}/commit", "commit", given), []
        for first in reversed(self._unanswered.about(request.subject)):
            if first.found.get("unsent"):
                commits.require_whole(first.arguments, given, epoch)
                unsent.append(first)
                continue
            objection = None if first.found.get("refused") else commits.objection(first.arguments, given)
            if objection and epoch is None:  # It may be meant for a later attempt.
                epoch = await self._latest_epoch(name)
            if epoch in (None, first.found.get("epoch", epoch)):
                if objection:
                    raise objection
                self._unanswered.take(first)
                request, first.arguments, first.found["refused"] = first, first.arguments | given, False
                break
        for first in unsent:  # This one stands for them now, even if it is refused.
            request.repeated |= self._unanswered.take(first)
        request.found |= not_none(epoch=epoch)
        if "epoch" not in request.found and commits.is_bare(request.arguments):
            request.found["epoch"] = await self._epoch_if_begun_here(name)
        return request

    async def _epoch_if_begun_here(self, name: str) -> int:
        """For a commit with no contents. Only where it was begun is it known that no earlier try had any."""
        latest = await self.get_checkpoint(name)
        own = [each.arguments for each in self._unanswered.about(BEGUN)]
        if latest.state in _OPEN and {"name": name, "epoch": latest.epoch} not in own:
            timeline = (await self._attempt(name, latest.epoch)).get("timeline")
            if timeline in (None, latest.timeline):  # Otherwise the cluster says that ours has ended.
                raise commits.begun_elsewhere(name)
        return latest.epoch

    async def _send_commit(self, name: str, request: Request, *, wait: bool = True) -> Checkpoint:
        if request.found.pop("left_running", None):
            self._awaited[request] = name
        try:
            if "epoch" not in request.found:  # Apart, so that a command has noted it before it sends.
                with self._unanswered.sending(request):
                    request.found["epoch"] = await self._latest_epoch(name)
            with self._unanswered.sending(request):
                body = commits.body_of(request.arguments) | await self._attempt(name, request.found["epoch"])
                body |= not_none(must_exist=self._launched.others(body.get("without", ())) or None)
                unsaved = not wait and body.pop("wait_saved", False)
                body |= {"request_id": request.id} | ({} if wait else {"wait": False})
                found = await self._commit(name, body)
        except (CheckpointRefused, RequestRejected, NotSaved) as answer:
            if sequel := commits.sequel(request, answer):
                self._unanswered.keep(sequel)
            raise
        finally:
            self._awaited.pop(request, None)
        if found.state in _OPEN or unsaved:
            request.repeated, request.found["left_running"] = True, name
            self._unanswered.keep(request)
        return found

    async def _commit(self, name: str, body: dict[str, Any]) -> Checkpoint:
        """A save may take long, but a cluster that is not there is reported within the usual timeout."""
        if not body.get("wait_saved"):
            return await self._step(name, "commit", body)
        try:
            return await self._step(name, "commit", body, TRANSFER_TIMEOUT_S)
        except Unavailable:
            if (await self.get_checkpoint(name)).state != "committed":
                raise
        patient = self._transport.with_timeout(TRANSFER_TIMEOUT_S)
        return await self._step(name, "commit", body, TRANSFER_TIMEOUT_S, patient)

    async def abort(self, name: str, *, epoch: int | None = None) -> Checkpoint:
        """Reopen with no checkpoint."""
        with self._sending(f"{checkpoint_path(name)}/abort", "abort", {"epoch": epoch}) as request:
            epoch = await request.once("epoch", partial(self._latest_epoch, name)) if epoch is None else epoch
            return await self._step(name, "abort", await self._attempt(name, epoch))

    async def get_checkpoint(self, name: str) -> Checkpoint:
        _, answer = await self._transport.request("GET", checkpoint_path(name))
        return parse(Checkpoint, answer)

    async def _latest_epoch(self, name: str) -> int:
        return (await self.get_checkpoint(name)).epoch

    async def _attempt(self, name: str, epoch: int | None) -> dict[str, Any]:
        """Name one attempt, so that a delayed copy of the request cannot act on a later one."""
        attempt = {"epoch": await self._latest_epoch(name) if epoch is None else epoch}
        return await self._own(attempt) if self._timeline.used else attempt

    async def _step(
        self,
        name: str,
        action: str,
        body: dict[str, Any],
        limit_s: float = ANSWER_LIMIT_S,
        via: Transport | None = None,
    ) -> Checkpoint:
        path = f"{checkpoint_path(name)}/{action}"
        transport = (via or self._transport).to_coordinator()
        status, answer = await transport.request("POST", path, body, answer_limit_s=limit_s)
        checkpoint = parse(Checkpoint, answer)
        if status != 200:
            raise CheckpointRefused(checkpoint, action, body.get("epoch"))
        return checkpoint

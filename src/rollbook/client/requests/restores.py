"""Going back to a checkpoint, and moving one to or from an archive."""

from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from typing import Any, Literal

from rollbook.client.errors import (
    RequestRejected,
    TimelineEnded,
)
from rollbook.client.records import (
    Checkpoint,
    Claimed,
    Restored,
    Resumed,
    Rewinds,
    Rewound,
    Saved,
)
from rollbook.client.requests.base import (
    HOLDS_AT_ONCE,
    TRANSFER_TIMEOUT_S,
    Location,
    Requests,
    checkpoint_path,
    in_batches,
    not_none,
    with_id,
)
from rollbook.client.timeline import Timeline
from rollbook.client.transport import ANSWER_LIMIT_S, Transport, parse
from rollbook.config import archive_location


class RestoreRequests(Requests):
    async def restore(self, name: str, *, from_timeline: int | None = None) -> int:
        """Start a new timeline from a committed checkpoint, and return its number. Stop the agents first.

        It leaves `from_timeline`, or else the client's own.
        """
        path = f"{checkpoint_path(name)}/restore"
        answer = await self._repeat_restore(path) if from_timeline is None else None
        if answer is None:
            body = await self._own({}) if from_timeline is None else {"from_timeline": from_timeline}
            answer = await self._take_up(self._transport, path, body)
        self._unanswered.forget(path)
        self.enter_timeline(timeline := parse(Restored, answer).timeline)
        return timeline

    async def _repeat_restore(self, path: str) -> Any:
        """A command is in no timeline, so it takes that of an unanswered one, unless another has ended it."""
        for first in [] if self._timeline.used else self._unanswered.about(path)[-1:]:
            with suppress(TimelineEnded):
                return await self._take_up(self._transport, path, first.arguments, unless_used=True)
        return None

    async def resume(
        self,
        archive: Location | None = None,
        prefix: str = "",
        *,
        run: str | None = None,
        take_over: bool = False,
        fresh: bool = False,
        timeout_s: float = TRANSFER_TIMEOUT_S,
    ) -> Resumed:
        """Start a new timeline from the latest checkpoint with that prefix. Stop the agents first.

        It is the cluster's own, or a newer one from `archive`, which is by default the cluster's. The ledger
        starts empty if there is no checkpoint at all, or with `fresh`.

        A cluster holds one run. It refuses a job with another `run` than the first, or one whose other
        `prefix` would discard work, unless that is to `take_over`.
        """
        body = {"from": archive and archive_location(archive), "prefix": prefix, "fresh": fresh}
        body |= {"run": run, "take_over": take_over}
        resumed = parse(Resumed, await self._bring("/v1/resume", body, timeout_s))
        self.enter_timeline(resumed.timeline)
        return resumed

    async def claim(
        self,
        run: str,
        holder: str,
        *,
        follows: str | None = None,
        take_over: bool = False,
        saved: bool = False,
    ) -> Claimed:
        """Name the cluster's run and keep other jobs out, as `Runner` does. `holder` is new for each start.

        A job that `follows` the present one gets in, unless that claims again within 5 s of being `asked`.
        With `saved`, a cluster that has had a preemption notice stops.
        """
        body = {"run": run, "holder": holder, "follows": follows, "take_over": take_over, "saved": saved}
        return parse(Claimed, (await self._transport.request("POST", "/v1/claim", await self._own(body)))[1])

    async def claimed(self) -> Claimed:
        return parse(Claimed, (await self._transport.request("GET", "/v1/claim"))[1])

    async def give_up_claim(self, holder: str) -> Claimed:
        _, answer = await self._transport.request("POST", "/v1/claim/give-up", {"holder": holder})
        return parse(Claimed, answer)

    async def rewind(
        self,
        rollouts: Mapping[str, int],
        to: str,
        *,
        old_keys: Literal["refuse", "serve"] = "refuse",
        epoch: int | None = None,
        request_id: str | None = None,
        timeline: int | None = None,
    ) -> list[Rewound]:
        """Take rollouts back to checkpoint `to`, while the others go on. Give each with the life to leave.

        Start each new agent with its answer's `key`, and give its `life` to `finish`. Memory images keep
        their keys, and need `old_keys="serve"`. After `Unavailable`, call again with the same arguments.
        """
        if not isinstance(rollouts, Mapping):
            raise TypeError('Give each rollout with the life that it is to leave, such as {"task-7": 1}.')
        path, answers = f"{checkpoint_path(to)}/rewind", list[Rewound]()
        leaving = [{"rollout": rollout, "life": life} for rollout, life in rollouts.items()]
        async with self._in(timeline) as timeline:
            options = {"timeline": timeline, "epoch": epoch, "old_keys": old_keys}
            with self._sending(path, "rewind", options | {"lives": dict(rollouts)}, request_id) as request:
                epoch = await request.once("epoch", partial(self._epoch_of, to)) if epoch is None else epoch
                body = options | {"epoch": epoch, "request_id": request.id}
                for batch in in_batches(leaving, HOLDS_AT_ONCE):
                    _, answer = await self._transport.request("POST", path, body | {"rollouts": batch})
                    answers += parse(Rewinds, answer).rollouts
        return answers

    async def save(
        self, name: str, to: Location | None = None, *, timeout_s: float = TRANSFER_TIMEOUT_S
    ) -> Saved:
        """Write a committed checkpoint to a shared directory, to S3, or to the cluster's `archive`."""
        transport, path = await self._patient(timeout_s), f"{checkpoint_path(name)}/save"
        body = await self._own(not_none(to=to and archive_location(to)))
        return parse(Saved, (await transport.request("POST", path, body, answer_limit_s=timeout_s))[1])

    async def load(
        self,
        name: str,
        source: Location | None = None,
        *,
        whole: bool | None = None,
        was_saved: bool = False,
        timeout_s: float = TRANSFER_TIMEOUT_S,
    ) -> Checkpoint:
        """Bring a checkpoint from an archive into this cluster, ready for `restore`.

        It answers once all of it is in, whatever `whole` says. If it `was_saved` there, an empty archive
        is taken for a missing mount.
        """
        body = {"from": source and archive_location(source), "whole": whole, "was_saved": was_saved or None}
        return parse(Checkpoint, await self._bring(f"{checkpoint_path(name)}/load", body, timeout_s))

    async def _patient(self, timeout_s: float) -> Transport:
        """A cluster that is not there is reported within the usual timeout, not within this long one."""
        asked = self._transport.with_timeout(min(self._timeout_s, timeout_s))
        await asked.request("GET", "/v1/weights")
        return asked.with_timeout(timeout_s)

    async def _bring(self, path: str, body: dict[str, Any], timeout_s: float) -> Any:
        transport = await self._patient(timeout_s)
        return await self._take_up(transport, path, await self._own(not_none(**body)), timeout_s)

    async def _take_up(
        self,
        transport: Transport,
        path: str,
        body: dict[str, Any],
        limit_s: float = ANSWER_LIMIT_S,
        **more: Any,
    ) -> Any:
        """A cluster that replaces a lost one has not reached this client's timeline."""

        async def send() -> Any:
            body = with_id(request) | request.found | more
            return (await transport.request("POST", path, body, answer_limit_s=limit_s))[1]

        with self._sending(path, "POST", body) as request:
            try:
                return await send()
            except RequestRejected as error:
                if error.code != "unknown_timeline":
                    raise
            request.found["timeline"] = await Timeline().resolve(self._transport)
            return await send()

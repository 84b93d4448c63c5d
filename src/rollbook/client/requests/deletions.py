"""Deleting rollouts and checkpoints."""

from collections.abc import Iterable
from functools import partial
from typing import Any

from rollbook.client.errors import (
    RequestRejected,
)
from rollbook.client.follow import query
from rollbook.client.records import (
    Deletion,
)
from rollbook.client.requests.base import (
    checkpoint_path,
    in_batches,
    not_none,
    rollout_path,
    with_id,
)
from rollbook.client.requests.readings import Readings
from rollbook.client.steps import distinct
from rollbook.client.transport import parse
from rollbook.client.unanswered import new_id

_UNREAD, _READ_BACK_TRIES = "archive_unread", 180
"""A deletion waits up to 20 s for the archive's copy to be read back, so these last about an hour."""
DELETIONS_AT_ONCE = 500
RELEASES_AT_ONCE = 128


class Deletions(Readings):
    async def delete_rollout(self, rollout: str, *, timeline: int | None = None) -> None:
        """Delete an ended rollout. Earlier checkpoints keep it, and later ones omit it."""
        path = rollout_path(rollout)
        async with self._in(timeline) as timeline:
            await self._delete_one(path, {"timeline": timeline})

    async def delete_rollouts(
        self, rollouts: Iterable[str], *, timeline: int | None = None, dry_run: bool = False
    ) -> list[Deletion]:
        """Any that has not ended is `kept`."""
        batches = in_batches(distinct(rollouts), DELETIONS_AT_ONCE)
        async with self._in(timeline) as timeline:
            options = {"timeline": timeline, "dry_run": dry_run}
            return await self._delete("rollouts", [options | {"rollouts": batch} for batch in batches])

    async def release_rollouts(
        self, rollouts: Iterable[str], *, timeline: int | None = None
    ) -> list[Deletion]:
        """Delete them, but keep their transcripts for as long as the cluster's `[retention]` says."""
        batches = in_batches(distinct(rollouts), RELEASES_AT_ONCE)
        async with self._in(timeline) as timeline:
            bodies = [{"timeline": timeline, "rollouts": batch} for batch in batches]
            return await self._delete("rollouts", bodies, "release")

    async def retire(self, first: str, before: str) -> str:
        """Let no rollout begin again with an id of their length from `first` up to `before`, restored or not.

        Those that are deleted then leave nothing. Returns where the range ends, since it only grows.
        """
        body = await self._own({"first": first, "before": before})
        return str((await self._transport.request("POST", "/v1/rollouts/retire", body))[1]["before"])

    async def pin(self, prefix: str, names: Iterable[str] | None = None) -> None:
        """From now on, no `keep_last` and no prune by count removes a checkpoint with that prefix.

        With `names`, its others so far are released, and go from the cluster's archive in time.
        """
        body = await self._own({"prefix": prefix})
        if names is not None:
            listed = [each async for each in self.checkpoints(metadata=False)]
            epoch = max((each.epoch for each in listed if each.timeline == body["timeline"]), default=0)
            body |= {"names": distinct(names), "epoch": epoch}
        await self._transport.request("POST", "/v1/checkpoints/pin", body)

    async def delete_checkpoint(self, name: str, *, epoch: int | None = None, force: bool = False) -> None:
        """Delete it, if it exists. With `force`, even if the cluster's `archive` has not got it yet."""
        with self._sending(checkpoint_path(name), "delete", {"epoch": epoch}) as request:
            if epoch is None:  # With none, it may be a load that was cut short.
                epoch = await request.once("epoch", partial(self._epoch_of, name)) or None
            await self._delete_attempt(name, await self._own(not_none(epoch=epoch, force=force or None)))

    async def _delete_attempt(self, name: str, options: dict[str, Any]) -> None:
        for left in reversed(range(_READ_BACK_TRIES)):
            try:
                await self._delete_one(checkpoint_path(name), options, pinned="epoch" in options)
                return
            except RequestRejected as error:
                if error.code != _UNREAD or not left:
                    raise

    async def delete_checkpoints(
        self, names: Iterable[str], *, force: bool = False, dry_run: bool = False
    ) -> list[Deletion]:
        """Any that is being prepared, or that the cluster's `archive` has not got yet, is `kept`."""
        left, outcomes = distinct(names), dict[str, Deletion]()
        with self._sending("checkpoints", "delete", {"names": left, "dry_run": dry_run}) as request:
            epochs = await request.once("epochs", self._epochs)
            for _ in range(_READ_BACK_TRIES):
                done = await self._delete_checkpoints(left, epochs, force, dry_run)
                outcomes |= {each.name: each for each in done}
                if not (left := [each.name for each in done if each.reason == _UNREAD]):
                    break
        return list(outcomes.values())

    async def _epochs(self) -> dict[str, int]:
        return {each.name: each.epoch async for each in self.checkpoints(metadata=False)}

    async def _delete_checkpoints(
        self, names: list[str], epochs: dict[str, int], force: bool, dry_run: bool
    ) -> list[Deletion]:
        batches = in_batches(names, DELETIONS_AT_ONCE)
        options = await self._own({"force": force, "dry_run": dry_run})
        bodies = [
            options | {"names": batch, "epochs": {name: epochs[name] for name in batch if name in epochs}}
            for batch in batches
        ]
        return await self._delete("checkpoints", bodies)

    async def keep_last(
        self, count: int, *, prefix: str = "", force: bool = False, dry_run: bool = False
    ) -> list[Deletion]:
        """Delete, once, the checkpoints before the last `count` that committed, of those with `prefix`.

        It waits until their copies in the cluster's `archive` have been read back.
        """
        body = await self._own({"keep_last": count, "prefix": prefix, "force": force, "dry_run": True})
        if dry_run:
            return await self._delete("checkpoints", [body])
        outcomes = dict[str, Deletion]()
        for _ in range(_READ_BACK_TRIES):  # Each plans anew, since a pin or a restore may have come.
            outcomes |= (latest := await self._delete_as_planned(body, force))
            if all(each.reason != _UNREAD for each in latest.values()):
                break
        return list(outcomes.values())

    async def _delete_as_planned(self, body: dict[str, Any], force: bool) -> dict[str, Deletion]:
        """They are deleted by name, since a repeat after a lost answer would no longer find them."""
        epochs, planned = await self._epochs(), await self._delete("checkpoints", [body])
        spare = {each.name: each for each in planned if each.state == "deleted" and each.name in epochs}
        done = await self._delete_checkpoints(list(spare), epochs, force, dry_run=False)
        outcomes = spare | {each.name: each for each in (*planned, *done) if each.state == "kept"}
        return {each.name: outcomes[each.name] for each in planned if each.name in outcomes}

    async def _delete(
        self, kind: str, bodies: Iterable[dict[str, Any]], verb: str = "delete"
    ) -> list[Deletion]:
        return [each for body in bodies for each in await self._delete_batch(kind, body, verb)]

    async def _delete_batch(self, kind: str, body: dict[str, Any], verb: str) -> list[Deletion]:
        async def send() -> list[Deletion]:
            _, answer = await self._transport.request("POST", f"/v1/{kind}/{verb}", with_id(request))
            return [parse(Deletion, each) for each in answer["results"]]

        with self._sending(kind, "POST", body) as request:
            done = await send()
            spent = {each.name for each in done if each.reason == "request_spent"}
            if spent and spent <= set(body.get("epochs", spent)):  # See `_delete_one`.
                request.id = new_id()
                done = await send()
        return done

    async def _delete_one(self, path: str, options: dict[str, Any], *, pinned: bool = True) -> None:
        """A try whose answer was lost may have been refused. It is asked anew if it can mean nothing else."""
        with self._sending(path, "DELETE", options) as request:
            try:
                await self._transport.request("DELETE", path + query(**with_id(request)))
            except RequestRejected as error:
                if error.code != "request_spent" or not pinned:
                    raise
                request.id = new_id()
                await self._transport.request("DELETE", path + query(**with_id(request)))

"""Reading checkpoints, calls, samples and endings. None of these changes anything."""

import math
from collections.abc import AsyncGenerator, Callable, Iterable
from contextlib import aclosing

from rollbook.client.follow import EndingPages, Feed, Samples, query, samples_query
from rollbook.client.inquiries import Explanation, ListedRollout, Tree
from rollbook.client.records import (
    Call,
    Checkpoint,
    CheckpointRollout,
    RolloutState,
    UnconfirmedCall,
)
from rollbook.client.requests.base import (
    Requests,
    T,
    checkpoint_path,
    not_none,
    rollout_path,
    segment,
)
from rollbook.client.samples import Completer, Cursors, Ending, Sample, Unproven
from rollbook.client.transcript import Transcript, Turn
from rollbook.client.transport import Listing, Rows, Transport, parse

LISTED_AT_ONCE = 1000
Share = tuple[int, int] | None


def _spelled(share: Share) -> str | None:
    return f"{share[0]}/{share[1]}" if share else None


class Readings(Requests):
    def checkpoints(self, *, metadata: bool = True) -> Listing[Checkpoint]:
        """Every name's latest attempt. Without `metadata`, which may be large, each has None for it."""
        path = f"/v1/checkpoints{query(metadata=None if metadata else 'false')}"
        return Listing(self._transport, path, Checkpoint)

    def checkpoint_calls(
        self, name: str, *, reply: bool = False, tokens: bool = False, share: Share = None
    ) -> Listing[Call]:
        """A committed checkpoint's rows. With `share=(rank, world)`, each rank has a worker list its own."""
        path = f"{checkpoint_path(name)}/calls{query(include=_include(reply, tokens), share=_spelled(share))}"
        return Listing(self._lister(share), path, Call)

    def _lister(self, share: Share) -> Transport:
        return self._transport.shifted(share[0] / share[1]) if share and share[1] else self._transport

    def checkpoint_rollouts(self, name: str) -> Listing[CheckpointRollout]:
        """The unended rollouts of a committed checkpoint: those to resume after restoring it."""
        return Listing(self._transport, f"{checkpoint_path(name)}/rollouts", CheckpointRollout)

    def checkpoint_unconfirmed(self, name: str) -> Listing[UnconfirmedCall]:
        """The calls that a committed checkpoint keeps apart from its rows, until a quote or an ack."""
        return Listing(self._transport, f"{checkpoint_path(name)}/unconfirmed", UnconfirmedCall)

    def calls(
        self,
        rollout: str | None = None,
        *,
        reply: bool = False,
        tokens: bool = False,
        timeline: int | None = None,
        released: bool = False,
        share: Share = None,
    ) -> Rows[Call]:
        """The present timeline's rows of every fate: one rollout's, or all. Or all the `released` ones."""
        prefix = "/v1" if rollout is None else rollout_path(rollout)

        async def batches() -> AsyncGenerator[list[Call], None]:
            named = timeline if rollout is None else await self._timeline.resolve(self._transport, timeline)
            which = {"timeline": named, "released": "true" if released else None, "share": _spelled(share)}
            path = f"{prefix}/calls{query(include=_include(reply, tokens), **which)}"
            async with aclosing(Listing(self._lister(share), path, Call).batches()) as listing:
                async for batch in listing:
                    self._timeline.named(timeline)
                    yield batch

        return _Batched(batches)

    async def samples(
        self,
        rollout: str,
        *,
        timeline: int | None = None,
        routed_experts: bool = False,
        unproven: Unproven = "mask",
    ) -> list[Sample]:
        """The rollout's samples. `unproven="train"` also trains on replies that lack proof, at your risk."""
        path = f"{rollout_path(rollout)}/samples"
        async with self._in(timeline) as timeline:
            options = samples_query(routed_experts, unproven, timeline=timeline)
            samples, _ = await self._transport.whole(path + options, Sample)
        return [*map(Completer(), samples)]

    def all_samples(
        self,
        *,
        checkpoint: str | None = None,
        state: RolloutState | None = None,
        routed_experts: bool = False,
        unproven: Unproven = "mask",
        released: bool = False,
        share: Share = None,
    ) -> Listing[Sample]:
        """Those of a committed checkpoint, the run, or its `released` rollouts. `state` chooses rollouts."""
        prefix = "/v1" if checkpoint is None else checkpoint_path(checkpoint)
        options = samples_query(
            routed_experts,
            unproven,
            state=state,
            released="true" if released else None,
            share=_spelled(share),
        )
        return Samples(self._lister(share), f"{prefix}/samples{options}", Sample)

    def follow(
        self,
        cursor: str | None = None,
        *,
        part: tuple[int, int] | None = None,
        group_until: str | None = None,
        timeline: int | None = None,
        wait: bool = True,
        routed_experts: bool = False,
        unproven: Unproven = "mask",
    ) -> Feed:
        """Each rollout as it ends, once, with its samples: from the run's first, or after `cursor`.

        Without `wait` it stops when it has caught up. A restore raises `TimelineEnded`. To go on, give the
        cursor that was saved with the restored checkpoint, and the new `timeline`.

        `part=(rank, world)` gives only that rank's share. Rollouts whose ids are equal up to the character
        `group_until` go to one rank. A cursor fits only its own part and grouping: see `repartition`.
        """
        pages = EndingPages(self._transport, self._timeline, cursor, timeline, part, group_until)
        return Feed(pages, wait, self._timeout_s, routed_experts, unproven)

    async def repartition(
        self,
        cursors: Iterable[str | None],
        world: int,
        *,
        group_until: str | None = None,
        timeline: int | None = None,
    ) -> list[str]:
        """A cursor for each of `world` ranks, which give just the endings that the old ranks had not read.

        `cursors` has each old rank's in order, with None for one that has none. They may be those that were
        saved with a checkpoint, once it has been restored here, even from another cluster's archive.
        """
        if isinstance(cursors, str):
            raise TypeError("Give a list of cursors, with one for each old rank.")
        body = {"cursors": list(cursors), "world": world, "group_until": group_until}
        async with self._in(timeline) as timeline:
            _, answer = await self._transport.request(
                "POST",
                "/v1/endings/repartition",
                body | {"timeline": timeline},
                answer_limit_s=self._timeout_s,
            )
        return parse(Cursors, answer).cursors

    async def endings(
        self,
        cursor: str | None = None,
        *,
        part: tuple[int, int] | None = None,
        group_until: str | None = None,
        timeline: int | None = None,
    ) -> list[Ending]:
        """The rollouts that have ended and are not deleted, without their samples. See `follow`."""
        pages = EndingPages(self._transport, self._timeline, cursor, timeline, part, group_until)
        return await pages.rest(self._timeout_s)

    async def explain(
        self, call: str, *, checkpoint: str | None = None, rollout: str | None = None, messages: bool = False
    ) -> Explanation:
        """What became of a call, and why `checkpoint` (by default the latest) holds it or does not."""
        options = query(checkpoint=checkpoint, rollout=rollout, include="messages" if messages else None)
        _, answer = await self._transport.request("GET", f"/v1/calls/{segment(call, 'call id')}{options}")
        return parse(Explanation, answer)

    async def tree(self, rollout: str, *, timeline: int | None = None) -> Tree:
        """The rollout's calls in the present timeline, and the checkpoints that cut across them."""
        path = f"{rollout_path(rollout)}/tree"
        async with self._in(timeline) as timeline:
            _, answer = await self._transport.request("GET", path + query(timeline=timeline))
        return parse(Tree, answer)

    def rollouts(
        self,
        *,
        prefix: str | None = None,
        state: RolloutState | None = None,
        failed: bool = False,
        masked: bool = False,
        idle_over_s: float | None = None,
        engine: str | None = None,
        limit: int | None = None,
        timeline: int | None = None,
    ) -> Rows[ListedRollout]:
        """The present timeline's rollouts that meet every condition given, newest first."""
        search = not_none(prefix=prefix, state=state, idle_over_s=idle_over_s, engine=engine)
        search |= {name: "true" for name, wanted in (("failed", failed), ("masked", masked)) if wanted}

        async def pages() -> AsyncGenerator[list[ListedRollout], None]:
            left, place = math.inf if limit is None else limit, {"timeline": timeline}
            while left and place.get("cursor", True):
                options = query(**search, **place, limit=min(left, LISTED_AT_ONCE))
                _, page = await self._transport.request("GET", f"/v1/rollouts{options}")
                yield [parse(ListedRollout, each) for each in page["rollouts"]]
                left, place = left - len(page["rollouts"]), {key: page[key] for key in ("cursor", "timeline")}

        return _Batched(pages)

    async def transcript(self, rollout: str, *, timeline: int | None = None) -> Transcript:
        """Its calls, with their messages and whether they are trained on. `print` makes it readable."""
        path = f"{rollout_path(rollout)}/transcript"
        async with self._in(timeline) as timeline:
            turns, end = await self._transport.whole(path + query(timeline=timeline), Turn)
        return Transcript.of(turns, end)


class _Batched(Rows[T]):
    def __init__(self, batches: Callable[[], AsyncGenerator[list[T], None]]) -> None:
        self._batches = batches

    def batches(self) -> AsyncGenerator[list[T], None]:
        return self._batches()


def _include(reply: bool, tokens: bool) -> str | None:
    return ",".join(["reply"] * reply + ["tokens"] * tokens) or None

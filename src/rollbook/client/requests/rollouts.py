"""The trainer's word on one rollout."""

from collections.abc import Iterable, Mapping
from typing import Any

from rollbook.client.endings import UNSAID, Unsaid, warn_if_mostly_unproven, word
from rollbook.client.records import (
    Ended,
    Forked,
    Forks,
    Rollout,
)
from rollbook.client.requests.base import (
    Requests,
    not_none,
    rollout_path,
)
from rollbook.client.transport import parse


class RolloutRequests(Requests):
    async def start(
        self,
        rollout: str,
        *,
        model: str | None = None,
        sampling: Mapping[str, float] | None = None,
        train: bool = True,
        max_calls: int | None = None,
        max_tokens: int | None = None,
        max_length: int | None = None,
        priority: int | None = None,
        timeline: int | None = None,
    ) -> Rollout:
        """Give a rollout its own settings, before its first call.

        `model` is the name to ask the trained model's servers for. It and `sampling` outrank that model's
        pins. `max_calls` and `max_tokens` are a budget of its replies and their tokens. No call's prompt and
        reply pass `max_length` tokens. Each of its calls has that `priority` at the servers.
        """
        own = {"model": model, "sampling": sampling and dict(sampling), "train": train, "priority": priority}
        budget = {"max_calls": max_calls, "max_tokens": max_tokens, "max_length": max_length}
        return parse(Rollout, await self._tell(rollout, "start", timeline, 1, **own, **budget))

    async def fork(
        self, rollout: str, *, at: str, into: Iterable[str], timeline: int | None = None
    ) -> list[Forked]:
        """Start up to 64 new rollouts, each with its own copy of this one's history through the reply `at`.

        Start an agent only for a child whose `state` is `forked`. After `Unavailable`, call again.
        """
        if isinstance(into, str):
            raise TypeError(f"`into` is a list of ids, such as [{into!r}].")
        return parse(Forks, await self._tell(rollout, "fork", timeline, 1, at=at, into=list(into))).rollouts

    async def abandon(
        self, rollout: str, *, request_id: str | None = None, timeline: int | None = None, life: int = 1
    ) -> Rollout:
        """Declare that the rollout's unsent and in-doubt calls reached no client. It may go on."""
        async with self._in(timeline) as named:
            where = {"timeline": named, "life": life}
            with self._sending(rollout_path(rollout), "abandon", where, request_id) as request:
                answer = await self._tell(rollout, "abandon", named, life, request_id=request.id)
        return parse(Rollout, answer)

    async def cancel(
        self,
        rollout: str,
        *,
        last_call: str | None = None,
        used: Iterable[str] | None = None,
        one_agent: bool = False,
        key: str | None = None,
        timeline: int | None = None,
        life: int = 1,
    ) -> Ended:
        """Give the rollout up. The arguments are those of `finish`, and all are optional."""
        said = word(last_call, used, one_agent) | {"key": key}
        return parse(Ended, await self._tell(rollout, "cancel", timeline, life, **said))

    async def finish(
        self,
        rollout: str,
        *,
        last_call: str | Unsaid | None = UNSAID,
        used: Iterable[str] | None = None,
        one_agent: bool = False,
        key: str | None = None,
        metadata: Any = None,
        timeline: int | None = None,
        life: int = 1,
    ) -> Ended:
        """End the rollout as complete, and store `metadata` (the reward). It needs `last_call` or `used`.

        `last_call` is the id of the last reply that the agent read, "latest" if the agent exited by itself,
        or None to leave its last reply out. `used` is the ids of more replies that it used. `one_agent` says
        that at each restore or rewind the old agent was gone, and a copy went on from its snapshot. If it
        may not have been, `key` is the API key of the agent that earned the reward.
        """
        unseen = key is None and bool(self._launched.others([rollout]))
        said = word(last_call, used, one_agent) | {"key": key, "must_exist": unseen or None}
        ended = parse(Ended, await self._tell(rollout, "finish", timeline, life, **said, metadata=metadata))
        warn_if_mostly_unproven(ended)
        return ended

    async def ack(self, rollout: str, call: str, *, timeline: int | None = None, life: int = 1) -> Rollout:
        """Declare that the agent has used this reply."""
        return parse(Rollout, await self._tell(rollout, "ack", timeline, life, call=call))

    async def _tell(self, rollout: str, action: str, timeline: int | None, life: int, **fields: Any) -> Any:
        path = f"{rollout_path(rollout)}/{action}"
        async with self._in(timeline) as timeline:
            body = not_none(**fields, timeline=timeline, life=None if life == 1 else life)
            return (await self._transport.request("POST", path, body))[1]

"""The Ray actor that runs the agents for all of verl's workers."""

import asyncio
import pkgutil
from typing import Any

from rollbook.client import RollbookError
from rollbook.trainers import replay
from rollbook.trainers.adapter_runner import AdapterRunner
from rollbook.trainers.episode import Result
from rollbook.trainers.sequences import check_media

ACTOR = "rollbook-runner"


def prompt_of(key: str) -> str:
    return key.rpartition("_")[0]


class RunnerActor:
    def __init__(self, agent: str, head_width: int, needs_experts: bool, **options: Any) -> None:
        def check(result: Result) -> None:
            check_media(result)
            replay.check_heads(result, head_width)
            if needs_experts:
                replay.check_experts(result)

        self._runner = AdapterRunner(agent=pkgutil.resolve_name(agent), check=check, **options)
        self._failure: str | None = None

    async def run(self, key: str, task: Any, sampling: dict[str, Any], on_policy: bool) -> Result:
        return await asyncio.wrap_future(self._runner.start(key, task, sampling, on_policy=on_policy))

    async def report(self, failure: str) -> None:
        self._failure = self._failure or failure

    async def check(self) -> None:
        if self._failure:
            raise RollbookError(
                f"A prompt has no rollout, so the job stops. Resuming tries it again.\n{self._failure}"
            )

    async def keep_only(self, prompts: set[str]) -> None:
        await self.call("release", lambda key: prompt_of(key) not in prompts)

    async def call(self, method: str, *arguments: Any, **options: Any) -> Any:
        return await asyncio.to_thread(getattr(self._runner, method), *arguments, **options)

"""Runs a trainer's agents, and keeps their progress with the trainer's own checkpoints.

The trainer alone decides which tasks to ask for, after a resume as before it. The runner only remembers how
far each has come. So losing what it saved costs time, and can neither skip a task nor repeat one.
"""

import asyncio
import logging
import os
from collections.abc import Callable, Coroutine, Iterable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from copy import copy
from pathlib import Path
from typing import Any, Self, TypeVar

from rollbook import paths
from rollbook.client import AsyncRollbook, RequestRejected, RollbookError, TimelineEnded
from rollbook.client.threads import private_loop
from rollbook.trainers import cuts, saved
from rollbook.trainers.episode import Agent, Result
from rollbook.trainers.saved import Progress, Saved
from rollbook.trainers.tasks import REQUESTS_AT_ONCE, Job, Task

log = logging.getLogger(__name__)

T = TypeVar("T")
Location = str | os.PathLike[str]


class Runner:
    """Agents run on an event loop in a thread of its own, so they go on while the trainer computes.

    `cluster` is the directory of `rollbook up`, a cluster's TOML file, or a client. The trainer's checkpoints
    are folders in `directory`.
    """

    def __init__(
        self,
        cluster: Location | AsyncRollbook,
        agent: Agent,
        directory: Location,
        *,
        tries: int = 3,
        save_every_s: float = 600.0,
        snapshots_at_once: int | None = None,
        keep_rollouts: bool = False,
    ) -> None:
        if tries < 1 or not save_every_s > 0:
            raise ValueError(f"`tries` and `save_every_s` must be above 0, not {tries} and {save_every_s}.")
        if snapshots_at_once is not None and snapshots_at_once < 1:
            raise ValueError(f"`snapshots_at_once` must be above 0, not {snapshots_at_once}.")
        if not callable(agent):
            raise TypeError(f"The agent must be an async function, not {agent!r}.")
        self._book = cluster if isinstance(cluster, AsyncRollbook) else _connect(Path(cluster))
        self._directory = Path(directory).resolve()
        prefix = f"job-{saved.digest(os.fsencode(self._directory))[:8]}."
        self._job = Job(self._book, agent, tries, prefix, asyncio.Semaphore(REQUESTS_AT_ONCE))
        self._save_every_s, self._keep_rollouts = save_every_s, keep_rollouts
        # Unset, all snapshots share one short pause. A roll takes any number, but the trainer waits for it.
        self._snapshots_at_once = snapshots_at_once
        self._tasks: dict[str, Task] = {}
        self._unfinished = 0
        self._all_finished = asyncio.Event()
        self._last: Saved | None = None
        self._current: tuple[Path, int] | None = None
        """The folder and step of the trainer's last checkpoint, until the engines have later weights."""
        self._lock = asyncio.Lock()
        self._stack = ExitStack()
        self._loop = self._stack.enter_context(private_loop())
        self._saving = self._submit(self._keep_saving())

    def start(self, key: str, task: Any, sampling: dict[str, Any] | None = None) -> Future[Result]:
        """Run the agent on `task`, which is JSON. If `key` has had this task, go on with that rollout."""
        return self._submit(self._result(key, saved.as_json(task), dict(sampling or {})))

    def release(self, keys: Iterable[str] | Callable[[str], bool]) -> None:
        """Forget tasks that the trainer is done with, stop their agents, and delete their rollouts."""
        self._submit(self._release(keys if callable(keys) else set(keys).__contains__)).result()

    def set_weights(self, step: int) -> None:
        """Label later calls with the number of steps that the engines' weights have been trained for."""
        self._submit(self._set_weights(step)).result()

    def set_engines(self, upstreams: Iterable[str]) -> None:
        """Send later calls to these model servers, for a trainer that starts its own."""
        self._submit(self._book.set_engines(upstreams)).result()

    def save(self, folder: Location, step: int) -> None:
        """Add the tasks' progress to the trainer's checkpoint of that step, and keep it up to date.

        If the ledger's checkpoint fails, the folder gets the last one that did not.
        """
        self._submit(self._save(self._inside(folder), step)).result()

    def restore(self, folder: Location, step: int) -> None:
        """Go back to what was saved there, before any `start`. No agent runs until its task is started."""
        self._submit(self._restore(Path(folder).resolve(), step)).result()

    def close(self) -> None:
        """Stop the agents. What was saved can still be restored."""
        if not self._saving.done():
            self._submit(self._close()).result()
        self._stack.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _submit(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    def _inside(self, folder: Location) -> Path:
        path = Path(folder).absolute()
        if path.parent.resolve() != self._directory:
            raise ValueError(f"A checkpoint must be a folder in {self._directory}, and {folder} is not.")
        return path

    async def _result(self, key: str, data: bytes, sampling: dict[str, Any]) -> Result:
        digest = saved.task_digest(data)
        task = self._tasks.get(key)
        if task and task.progress.digest != digest:
            if task.running:
                raise ValueError(f"The key {key!r} has been started with another task. Release it first.")
            log.warning("The key %r was saved with another task, so that rollout is dropped.", key)
            task = None
        if task is None:
            task = self._tasks[key] = Task(self._job, Progress(digest, self._job.new_name()))
        if task.running is None:
            self._unfinished += 1
            task.running = asyncio.create_task(task.run(data, sampling))
            task.running.add_done_callback(self._finished)
        return await asyncio.shield(task.running)

    def _finished(self, running: asyncio.Task[Result]) -> None:
        self._unfinished -= 1
        if not self._unfinished and not running.cancelled():
            self._all_finished.set()

    async def _release(self, done_with: Callable[[str], bool]) -> None:
        async with self._lock:
            tasks = [self._tasks.pop(key) for key in list(self._tasks) if done_with(key)]
            await _stop(tasks)
            ended = {task.progress.rollout for task in tasks if task.ended}
            await self._discard({task.progress.rollout for task in tasks} - ended, ended)

    async def _discard(self, live: set[str], ended: set[str]) -> None:
        async def cancel(rollout: str) -> None:
            async with self._job.requests:
                await self._book.cancel(rollout)

        await asyncio.gather(*map(cancel, live))
        if not self._keep_rollouts and (live or ended):
            await self._book.delete_rollouts(live | ended)

    async def _set_weights(self, step: int) -> None:
        async with self._lock:
            if self._current and step > self._current[1]:
                self._current = None
            await self._book.set_weights(step)

    async def _save(self, folder: Path, step: int) -> None:
        async with self._lock:
            self._current = folder, step
            await self._update(folder)

    async def _keep_saving(self) -> None:
        """Rollouts are worth adding to the trainer's last checkpoint while its weights generate them."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(self._save_every_s):
                    await self._all_finished.wait()
            self._all_finished.clear()
            async with self._lock:
                if self._current and self._tasks and paths.is_directory(self._current[0]):
                    try:
                        await self._update(self._current[0])
                    except (OSError, RollbookError):
                        log.exception("Could not bring %s up to date.", self._current[0])

    async def _update(self, folder: Path) -> None:
        try:
            self._last = await self._checkpoint()
        except TimelineEnded:
            self._current = None
            raise
        except RollbookError as error:
            log.warning("The rollouts' latest progress is not in %s. %s", folder, error)
            if self._last:
                await asyncio.to_thread(saved.write, folder, self._last)
            return
        await asyncio.to_thread(saved.write, folder, self._last)
        try:
            await self._tidy(self._last.checkpoint)
        except (OSError, ValueError, RollbookError) as error:
            log.warning("Old checkpoints and rollouts are left until the next save. %s", error)

    async def _checkpoint(self) -> Saved:
        book, name = self._book, self._job.new_name()
        # A killed job may have left one open, and this one would be refused until that reached its limit.
        for left in [each async for each in book.checkpoints(metadata=False)]:
            ours = left.name.startswith(self._job.prefix) and left.timeline == await book.timeline()
            if ours and left.state in ("preparing", "prepared", "rolling"):
                await book.abort(left.name, epoch=left.epoch)
        if self._snapshots_at_once:
            return Saved(1, name, await cuts.rolling(book, name, self._tasks, self._snapshots_at_once))
        return Saved(1, name, await cuts.in_one_pause(book, name, self._tasks))

    async def _tidy(self, checkpoint: str) -> None:
        """Drop the checkpoints that no folder names, and the rollouts of failed tries and of killed jobs."""
        book, prefix = self._book, self._job.prefix
        live = {each.rollout async for each in book.checkpoint_rollouts(checkpoint)}
        ended = {each.rollout for each in await book.endings()}
        wanted = {task.progress.rollout for task in self._tasks.values()}
        strays = {rollout for rollout in (live | ended) - wanted if rollout.startswith(prefix)}
        await self._discard(strays - ended, strays & ended)

        in_use = await asyncio.to_thread(saved.checkpoints_in_use, self._directory)
        names = {each.name async for each in book.checkpoints(metadata=False)}
        await book.delete_checkpoints(
            name for name in names - in_use - {checkpoint} if name.startswith(prefix)
        )

    async def _restore(self, folder: Path, step: int) -> None:
        async with self._lock:
            if self._tasks:
                raise RuntimeError("Restore before starting any task.")
            found = await asyncio.to_thread(saved.read, folder)
            if folder.parent == self._directory:
                self._current = folder, step
            if found is None:
                log.warning("%s has no %s, so unfinished tasks start again.", folder, saved.FILE)
                return
            try:
                await self._book.restore(found.checkpoint)
            except RequestRejected as error:
                if error.code != "unknown_checkpoint":
                    raise
                log.warning("The cluster lacks %s, so unfinished tasks start again.", found.checkpoint)
                return
            self._last = found
            self._tasks = {key: Task(self._job, copy(progress)) for key, progress in found.tasks.items()}
            await self._tidy(found.checkpoint)

    async def _close(self) -> None:
        async with self._lock:  # Or a checkpoint under way would leave the gate closed until its limit.
            self._saving.cancel()
            await _stop(self._tasks.values())


async def _stop(tasks: Iterable[Task]) -> None:
    running = [task.running for task in tasks if task.running]
    for each in running:
        each.cancel()
    await asyncio.gather(*running, return_exceptions=True)


def _connect(path: Path) -> AsyncRollbook:
    return AsyncRollbook.from_config(path) if path.suffix == ".toml" else AsyncRollbook.from_dir(path)

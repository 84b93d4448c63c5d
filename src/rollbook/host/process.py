"""Child processes that never outlive their parent."""

import asyncio
import ctypes
import logging
import os
import signal
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any, NoReturn, TypeVar

log = logging.getLogger(__name__)
T = TypeVar("T")

STEADY_S = 10.0
FIRST_DELAY_S = 0.1
MAX_DELAY_S = 5.0

_PR_SET_PDEATHSIG = 1


@asynccontextmanager
async def child(
    command: Sequence[str],
    *,
    grace_s: float,
    own_group: bool = False,
    stop_with: signal.Signals = signal.SIGTERM,
    **options: Any,
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Runs a process. Leaving the block stops it, even if it is frozen, with SIGKILL after `grace_s`."""
    parent = os.getpid()
    prctl = ctypes.CDLL(None).prctl

    def die_with_parent() -> None:
        prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != parent:
            os._exit(1)

    process = await asyncio.create_subprocess_exec(
        *command,
        stdin=asyncio.subprocess.DEVNULL,
        preexec_fn=die_with_parent,
        start_new_session=own_group,
        **options,
    )

    try:
        yield process
    finally:
        send(process, stop_with)
        send(process, signal.SIGCONT, whole_group=own_group)
        try:
            with suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), grace_s)
        finally:
            send(process, signal.SIGKILL, whole_group=own_group)
            await process.wait()


def send(process: asyncio.subprocess.Process, number: signal.Signals, *, whole_group: bool = False) -> None:
    if process.returncode is None:  # Afterwards the id may be another process's.
        with suppress(ProcessLookupError):
            (os.killpg if whole_group else os.kill)(process.pid, number)


def describe_exit(code: int) -> str:
    return f"was killed by signal {-code}" if code < 0 else f"exited with status {code}"


class Backoff:
    """No delay before the first restarts, and a growing one for a process that keeps dying young."""

    def __init__(self) -> None:
        self._early_deaths = 0

    def delay_s(self, lived_s: float) -> float:
        self._early_deaths = min(self._early_deaths + 1, 16) if lived_s < STEADY_S else 0
        if self._early_deaths <= 2:
            return 0
        return min(FIRST_DELAY_S * 2.0 ** (self._early_deaths - 3), MAX_DELAY_S)


async def keep_running(name: str, run: Callable[[], Awaitable[int]]) -> NoReturn:
    """Calls `run`, which gives a process's exit code, again and again until cancelled."""
    clock = asyncio.get_running_loop().time
    backoff = Backoff()
    while True:
        started = clock()
        try:
            outcome = describe_exit(await run())
        except OSError as error:
            outcome = f"could not start: {error}"
        delay_s = backoff.delay_s(clock() - started)
        log.warning("%s %s; starting it again in %.1f s", name, outcome, delay_s)
        await asyncio.sleep(delay_s)


def run_until_signalled(
    main: Coroutine[Any, Any, T],
    hurry: Callable[[], None] = lambda: None,
    give_notice: Callable[[], None] = lambda: None,
) -> T | None:
    """The first SIGINT, SIGTERM or SIGHUP cancels `main`. Later ones only call `hurry`.

    SIGTERM is how a scheduler announces a preemption, so as the first it calls `give_notice` too.
    """

    async def run() -> T | None:
        loop, task = asyncio.get_running_loop(), asyncio.create_task(main)
        numbers = [signal.SIGINT, signal.SIGTERM]
        if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # As under nohup.
            numbers.append(signal.SIGHUP)

        def stop(number: int) -> None:
            if task.cancelling():
                hurry()
                return
            if number == signal.SIGTERM:
                give_notice()
            task.cancel()

        for number in numbers:
            loop.add_signal_handler(number, stop, number)
        with suppress(asyncio.CancelledError):
            return await task
        return None

    return asyncio.run(run())

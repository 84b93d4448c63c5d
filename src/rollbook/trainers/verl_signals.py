"""Passes the SIGTERM of a verl job's own process on to its runner, which is in a Ray actor."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import ray

from rollbook.trainers.verl_actor import ACTOR


@contextmanager
def last_save_at_sigterm() -> Iterator[None]:
    """Ray's handler ends every actor, so it runs only after the runner's last save, or at a second signal."""
    init = ray.init

    def init_and_listen(*arguments: Any, **options: Any) -> Any:
        """`ray.init`, which verl calls, replaces any handler."""
        context = init(*arguments, **options)
        stack.enter_context(_listening())
        return context

    with ExitStack() as stack:
        if ray.is_initialized():
            stack.enter_context(_listening())
        stack.callback(setattr, ray, "init", init)
        ray.init = init_and_listen
        yield


@contextmanager
def _listening() -> Iterator[None]:
    if threading.current_thread() is not threading.main_thread():  # No other can set a handler.
        yield
        return

    def handle(*_: object) -> None:
        signal.signal(signal.SIGTERM, before)
        threading.Thread(target=_save_and_end, name="rollbook-last-save", daemon=True).start()

    before = signal.signal(signal.SIGTERM, handle)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, before)


def _save_and_end() -> None:
    try:
        with suppress(ValueError):  # There is no actor yet.
            ray.get(ray.get_actor(ACTOR).call.remote("leave_for_sigterm"))
    finally:
        os.kill(os.getpid(), signal.SIGTERM)

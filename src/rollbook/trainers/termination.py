"""Gives runners a last save between SIGTERM and the end of the process."""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager
from types import FrameType
from typing import Any

LastSave = Callable[[], Future[None]]

_saves: list[LastSave] = []
_before: Any = signal.SIG_DFL
"""The handler whose place this one has taken."""


def trainer_handles_it() -> bool:
    """It then goes on after the signal, and may yet save a checkpoint of its own."""
    now = signal.getsignal(signal.SIGTERM)
    return callable(_before if now is _handle else now)


def is_heard() -> bool:
    return signal.getsignal(signal.SIGTERM) is _handle


@contextmanager
def before_the_end(save: LastSave) -> Iterator[None]:
    """`save` must not block. Only the main thread can set a handler, so in another this may do nothing."""
    global _before
    now = signal.getsignal(signal.SIGTERM)
    if _in_main_thread() and not _saves and now not in (_handle, signal.SIG_IGN, None):
        _before = signal.signal(signal.SIGTERM, _handle)
    _saves.append(save)
    try:
        yield
    finally:
        if save in _saves:
            _saves.remove(save)
        if _in_main_thread() and not _saves:
            _put_back()


def _in_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def _put_back() -> None:
    if is_heard():
        signal.signal(signal.SIGTERM, _before)


def _handle(number: int, frame: FrameType | None) -> None:
    """It waits for nothing, since the code that it interrupts may hold a lock which a save needs."""
    saving = [save() for save in _saves]
    if callable(_before):
        _before(number, frame)
    elif is_heard():  # Otherwise a later handler has called this one, and decides.
        _put_back()  # A second signal ends the process at once.

        def end() -> None:
            wait(saving)
            os.kill(os.getpid(), number)

        threading.Thread(target=end, name="rollbook-last-save", daemon=True).start()


def _forget() -> None:
    """A forked process, such as a data loader's, has no runner."""
    _saves.clear()
    _put_back()


os.register_at_fork(after_in_child=_forget)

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
_wakeup_fd: int | None = None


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
        _listen()
    _saves.append(save)
    try:
        yield
    finally:
        if save in _saves:
            _saves.remove(save)
        if _in_main_thread() and not _saves:
            _put_back()
            _stop_listening()


def _listen() -> None:
    """Any thread may take the signal, and Python runs the handler only once the main thread next wakes."""
    global _wakeup_fd
    heard, told = os.pipe()
    os.set_blocking(told, False)
    if (other := signal.set_wakeup_fd(told, warn_on_full_buffer=False)) != -1:  # An event loop wakes by that.
        signal.set_wakeup_fd(other)
        os.close(heard)
        os.close(told)
        return
    _wakeup_fd = told
    if signal.getsignal(signal.SIGURG) is signal.SIG_DFL:  # With a handler, it ends the main thread's wait.
        signal.signal(signal.SIGURG, lambda *_: None)

    def listen() -> None:
        with open(heard, "rb", buffering=0) as signals:
            while numbers := signals.read(64):
                if signal.SIGTERM in numbers:
                    for save in list(_saves):  # The main thread may be stuck, or run another handler.
                        save()
                    signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGURG)

    threading.Thread(target=listen, name="rollbook-signals", daemon=True).start()


def _stop_listening() -> None:
    global _wakeup_fd
    if _wakeup_fd is not None:
        if (other := signal.set_wakeup_fd(-1)) != _wakeup_fd:
            signal.set_wakeup_fd(other)
        os.close(_wakeup_fd)
        _wakeup_fd = None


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
    _stop_listening()


os.register_at_fork(after_in_child=_forget)

"""A file that says which timeline a worker has heard of, for the next worker on its port.

Calls wait in the port while that one starts, and it cannot tell when the last restore was. But none of them
came before this one had ended. So if the timeline is still the same, no restore has overtaken them.
"""

from contextlib import suppress
from pathlib import Path

from rollbook.protocol.workers.worker import Worker


def remember(worker: Worker, file: Path) -> None:
    """Call it before the worker runs. A file that is lost, stale or torn costs those calls a retry."""
    view, inherited, written = worker.process.view, b"", b""
    with suppress(OSError):
        inherited = written = file.read_bytes()

    def note() -> None:
        nonlocal written
        if view.run.timeline == 1:
            return
        if (present := f"{view.run.cluster} {view.run.timeline}\n".encode()) == inherited:
            worker.inherit_timeline()
        if present != written:
            written = present
            with suppress(OSError):  # At once and with no sync, so that it is there when the restore answers.
                file.touch(0o600)
                file.write_bytes(present)

    view.listeners.append(note)

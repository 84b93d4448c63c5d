"""Sandboxes that are only a folder and a group of processes."""

import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from rollbook.trainers.sandboxes import host
from rollbook.trainers.sandboxes.contents import OWN_FOLDER, supervised
from rollbook.trainers.sandboxes.local import Launch, Local
from rollbook.trainers.sandboxes.protocol import SandboxLost


class Processes(Local):
    """For tests, and for trying a trainer on Linux without root. It isolates nothing.

    A snapshot stops the command's process group and copies its folder. Of this process's variables, the
    command gets only PATH.
    """

    keeps_memory = False
    own_folder = f"../{OWN_FOLDER}"

    def _boot(self, box: Path, launch: Launch) -> int:
        work, nowhere = self._root(box) / self.workdir, subprocess.DEVNULL
        env = {"PATH": os.environ.get("PATH", os.defpath), "HOME": str(work), **launch.env}
        env["ROLLOUT_FILE"] = str(box / "rollout/caller")
        words = supervised(launch.command, self._root(box) / OWN_FOLDER)
        process = subprocess.Popen(
            words, cwd=work, env=env, stdin=nowhere, stdout=nowhere, stderr=nowhere, start_new_session=True
        )
        threading.Thread(target=_reap, args=(process,), daemon=True).start()
        return process.pid

    @contextmanager
    def _paused(self, box: Path) -> Iterator[None]:
        if not (group := self._process(box)):
            raise SandboxLost(f"The sandbox {box.name} has ended.")
        os.killpg(group, signal.SIGSTOP)
        try:
            host.wait_until(lambda: not _any_runs(group), f"{box.name} to pause")
            yield
        finally:
            os.killpg(group, signal.SIGCONT)

    def _kill(self, box: Path) -> None:
        if group := self._process(box):
            with suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)
            host.wait_until(lambda: not _any_runs(group), f"{box.name} to end")


def _reap(process: subprocess.Popen[bytes]) -> None:
    """As in a container, the others end with the first process. Until it is reaped, its number is its own."""
    with suppress(OSError):
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def _any_runs(group: int) -> bool:
    """Replies wait for this. So it reads only the group's files, and leaves the listing to a program.

    Python gives up its lock for each file and for each entry of a folder, and then queues for it again.
    """
    pids = map(int, host.run("/bin/sh", "-c", "cd /proc && echo [0-9]*").split())
    statuses = (host.status_of(pid) for pid in pids if _group_of(pid) == group)
    return any(fields and fields[0] in "RS" for fields in statuses)


def _group_of(pid: int) -> int | None:
    try:
        return os.getpgid(pid)
    except (ProcessLookupError, PermissionError):
        return None

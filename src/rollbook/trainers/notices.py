"""What a job has heard of preemptions, and so whether it can trust what an agent has just done.

A preemption's signal reaches sandboxes, tools, judges, the trainer and the nodes in any order. So an agent's
outcome, error or snapshot counts only once `GAP_S` has passed since, and the job has then looked for a notice
everywhere. See journal/preemption.md.
"""

import asyncio
import math
import os
import resource
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from time import monotonic

from rollbook.client import AsyncRollbook, Unavailable
from rollbook.system import paths
from rollbook.trainers.sandboxes.host import status_of

GAP_S = 1.0
"""The most by which one preemption's signals may be apart. Every result and every save waits this long."""
NOTICE_S = 30.0
"""How long a notice is taken to be, until the cluster says."""
SILENT_S = 20.0
"""How long a signalled worker waits for its control store. After a longer silence, no notice can come."""


class Notices:
    def __init__(self, book: AsyncRollbook) -> None:
        self._book = book
        self.count = 0
        """It rises at each word of a preemption. An agent that began at a lower count has met one."""
        self.reached_tools = 0
        """The count at the last one whose signal reached this process's children, or others in its group."""
        self._noted = self._looked = self._began = self._answer_due = -math.inf
        self._length_s = NOTICE_S
        self._cluster_has_one = False
        self._looking: asyncio.Task[None] | None = None
        self._witness: _Witness | None = None
        self._gap: tuple[str, asyncio.Task[None]] | None = None
        """The last that `begin_gap` began, after its checkpoint's name."""

    def note(self) -> None:
        """Any thread may call it, and a signal handler."""
        self._noted = monotonic()
        if math.isinf(self.share_used()):
            self._began, self._length_s = self._noted, NOTICE_S
        self.count += 1

    def note_clusters(self, left_s: float) -> None:
        """The cluster has begun a notice, and stops in so many seconds."""
        self._cluster_has_one = True
        self.note()
        self._length_s = max(monotonic() + left_s - self._began, GAP_S)

    def share_used(self) -> float:
        """Of the present notice's time, or infinity if there is none. A short one may be overrun."""
        used_s = monotonic() - self._began
        return used_s / self._length_s if used_s < max(self._length_s, NOTICE_S) else math.inf

    async def passed(self) -> int:
        """Waits until the signals of every known preemption have arrived, and returns the count."""
        while True:
            self._ask_witness()
            count = self.count
            if (left_s := self._noted + GAP_S - monotonic()) <= 0:
                return count
            await asyncio.sleep(left_s)

    async def settle(self) -> None:
        """Returns once `count` has every preemption whose first signal came before this call.

        The gap begins at an answer from the cluster, since the signal may have stopped its control store, and
        no node can note anything until that is back. In a longer outage, only the job's own signals count.
        """
        await self._look()
        await asyncio.sleep(GAP_S)
        await self._look()
        await self.passed()

    def begin_gap(self, checkpoint: str) -> None:
        """Call it once the checkpoint has all of its snapshots, so that the gap overlaps its commit."""
        if self._gap:
            self._gap[1].cancel()
        self._gap = checkpoint, asyncio.create_task(self.settle())
        self._gap[1].add_done_callback(lambda gap: gap.cancelled() or gap.exception())  # Nobody may need it.

    async def settle_after(self, *checkpoints: str) -> None:
        """Returns once `count` has every preemption whose first signal came before their last snapshots."""
        if self._gap and checkpoints == self._gap[:1]:
            (_, gap), self._gap = self._gap, None
            await gap
        else:
            await self.settle()

    def close(self) -> None:
        if self._witness:
            self._witness.close()

    async def _look(self) -> None:
        """All who wait share one request, which began after each of them asked."""
        asked = monotonic()
        while self._looked < asked:
            if not self._looking or self._looking.done():
                self._looking = asyncio.create_task(self._ask_cluster())
                self._answer_due = monotonic() + SILENT_S
            await asyncio.wait([looking := self._looking], timeout=max(self._answer_due - monotonic(), 0))
            if not looking.done():
                return
            looking.result()

    async def _ask_cluster(self) -> None:
        """Until it answers."""
        while True:
            began = monotonic()
            try:
                left_s = (await self._book.claimed()).notice_s
                break
            except Unavailable:
                await asyncio.sleep(GAP_S)
        if left_s is None:
            self._cluster_has_one = False
        elif not self._cluster_has_one:
            self.note_clusters(left_s)
        self._looked = began

    def _ask_witness(self) -> None:
        if (witness := self._witness) and not witness.has_ended():
            return
        if witness and witness.got_sigterm:
            self.note()
            if witness.had_company():
                self.reached_tools = self.count
        self.close()
        self._witness = None
        self._witness = _Witness()


class _Witness:
    """An idle child process. A signal to the job's process group or cgroup ends it, as it ends agents' tools.

    It needs no handler, so it also serves a runner in another thread than the main one.
    """

    def __init__(self) -> None:
        self.got_sigterm = False
        self._faults, self._had_peers = _faults_of_ended_children(), _has_peers()
        self._process = subprocess.Popen(
            ["/bin/sh", "-c", "read rollbook_waits_for_sigterm"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def has_ended(self) -> bool:
        try:
            pid, status, used = os.wait4(self._process.pid, os.WNOHANG)
        except ChildProcessError:  # The trainer has reaped it.
            return True
        if pid:
            self._faults += used.ru_minflt
            self.got_sigterm = os.waitstatus_to_exitcode(status) == -signal.SIGTERM
        return bool(pid)

    def had_company(self) -> bool:
        """Whether the job has had a program that may be a tool. Ask once the witness has ended."""
        if self._had_peers:
            return True
        try:
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        except ChildProcessError:
            return _faults_of_ended_children() != self._faults
        return True

    def close(self) -> None:
        with self._process:
            self._process.kill()


def _has_peers() -> bool:
    """Whether its process group has a program besides it and its ancestors, such as a tool server."""
    statuses = {}
    for each in paths.inside(Path("/proc"), "[0-9]*"):
        with suppress(PermissionError):
            statuses[each.name] = status_of(each.name)
    pid = str(os.getpid())
    while fields := statuses.pop(pid, None):
        pid = fields[1]
    return any(fields and int(fields[2]) == os.getpgrp() for fields in statuses.values())


def _faults_of_ended_children() -> int:
    """Every program causes some page faults, so this rises with each child that is reaped."""
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt

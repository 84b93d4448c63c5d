"""Keeps Python's full cycle collections rare in a job with many agents, and out of its pauses.

A full collection stops every agent while it walks all their objects: half a second, for 4,000 of them. Python
begins one when enough objects have outlived two young collections, which those of every open call do, though
they are no garbage. Only the last of `gc`'s thresholds is raised here, so young garbage goes as soon as ever.
See journal/a-jobs-stall.md.
"""

import gc
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

OBJECTS_PER_TASK = 200
"""A full collection waits for so many more new objects for each task, which is about what a task holds."""
_OUT_OF_REACH = 1_000_000


class _Spacing:
    """The process has one collector, so all its runners share this. It adds to the trainer's threshold."""

    def __init__(self) -> None:
        self._added = 0
        self._begin()
        os.register_at_fork(after_in_child=self._begin)

    def _begin(self) -> None:
        self._lock = threading.Lock()
        self._tasks = self._pauses = self._excused = self._full_ones = 0
        self._apply()

    def count_tasks(self, change: int) -> None:
        with self._lock:
            self._tasks += change
            self._apply()

    @contextmanager
    def put_off(self) -> Iterator[None]:
        """No full collection begins in the block, and the objects that it makes bring the next no closer."""
        with self._lock:
            self._pauses += 1
            self._apply()
            before = gc.get_count()[2]
        try:
            yield
        finally:
            with self._lock:
                self._pauses -= 1
                self._excused += max(gc.get_count()[2] - before, 0)
                self._apply()

    def _apply(self) -> None:
        """The last threshold is a number of collections of the middle generation."""
        young, middle, old = gc.get_threshold()
        if (full_ones := gc.get_stats()[2]["collections"]) != self._full_ones or not self._tasks:
            self._full_ones, self._excused = full_ones, 0
        wanted = self._tasks * OBJECTS_PER_TASK // max(young * middle, 1) + self._excused
        wanted = _OUT_OF_REACH if self._pauses else wanted
        if wanted != self._added:
            own = old - self._added if old >= self._added else old  # The trainer may have set it since.
            gc.set_threshold(young, middle, own + wanted)
            self._added = wanted


_spacing = _Spacing()
count_tasks, put_off = _spacing.count_tasks, _spacing.put_off

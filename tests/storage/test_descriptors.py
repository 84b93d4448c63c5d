"""A thread that works on a segment keeps it open. The number of a closed one may soon be another file's."""

import asyncio
import gc
import os
import threading
from contextlib import contextmanager, suppress
from unittest.mock import patch

from rollbook.adapters.storage.disk import Directory
from tests.support.writing import write


@contextmanager
def held_up(name):
    """Threads wait in that function of `os`. Gives the events that one has come, may go on, and is done."""
    came, go_on, done = (threading.Event() for _ in range(3))
    real, loop_thread = getattr(os, name), threading.get_ident()

    def slow(*given):
        if threading.get_ident() == loop_thread:
            return real(*given)
        came.set()
        go_on.wait()
        try:
            return real(*given)
        finally:
            done.set()

    with patch.object(os, name, slow):
        try:
            yield came, go_on, done
        finally:
            go_on.set()


async def a_segment(path):
    file, _ = await Directory(path).open(0)
    await write(file, 0, b"first", segment=True)
    return (await Directory(path).open(0))[0]


async def test_a_copy_that_is_being_filled_is_measured_as_a_segment_begins(tmp_path):
    file = await a_segment(tmp_path)
    with held_up("fstat") as (came, go_on, _):
        size = asyncio.create_task(file.size())
        await asyncio.to_thread(came.wait)
        await write(file, 5, b"second", segment=True)
        go_on.set()
        assert await size == 5


async def test_a_copy_is_measured_while_it_is_emptied(tmp_path):
    file = await a_segment(tmp_path)
    with held_up("unlink") as (came, go_on, _):
        emptying = asyncio.create_task(file.truncate(0))
        await asyncio.to_thread(came.wait)
        assert await file.size() in (0, 5)
        go_on.set()
        await emptying


async def test_a_mending_that_is_given_up_writes_to_no_other_file(tmp_path):
    file = await a_segment(tmp_path)
    with held_up("pwrite") as (came, go_on, done):
        mending = asyncio.create_task(file.mend(0, b"FIRST"))
        await asyncio.to_thread(came.wait)
        mending.cancel()
        with suppress(asyncio.CancelledError):
            await mending
        del mending
        await asyncio.sleep(1.1)  # The watch for stalls holds what has finished until its next second.
        gc.collect()
        others = [(tmp_path / f"other-{number}").open("wb") for number in range(20)]
        go_on.set()
        await asyncio.to_thread(done.wait)
    for each in others:
        each.close()
    assert not any(path.read_bytes() for path in tmp_path.glob("other-*"))
    assert await file.read(0, 5) == b"FIRST"

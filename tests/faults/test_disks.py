"""The drill's disk faults really reach a keeper's files."""

import os
import subprocess
import sys
from random import Random

import pytest

from rollbook.drill.cluster import shim_environment
from rollbook.drill.matrix.disks import Disk

WRITER = """
import asyncio, os, sys
from pathlib import Path
from rollbook.adapters.storage.disk import Directory
from tests.support.writing import write

async def main():
    path, fault = Path(sys.argv[-2]), sys.argv[-1]
    file, _ = await Directory(path / "h0/ledger").open(0)
    await write(file, 0, b"synced", segment=True)
    (path / "disks/h0/fault").write_text(fault)
    writing = asyncio.ensure_future(write(file, 6, b"unsynced" * 4, segment=False))
    if fault != "inf":
        await writing
    while await file.size() == 6:
        pass
    os._exit(0)

asyncio.run(main())
"""


def write_as_a_keeper(cluster, fault):
    command = [sys.executable, "-c", WRITER, "rollbook.server.keeper", "--host", "h0", cluster, fault]
    done = subprocess.run(command, env=os.environ | shim_environment(cluster), capture_output=True, text=True)
    disk = Disk(str(cluster / "h0"), Random(0))
    return disk, disk.logs()[0], done.stderr


@pytest.mark.parametrize(
    ("fault", "error", "left"),
    [("full", "No space left", b"unsynced" * 2), ("failing", "Input/output error", bytes(32))],
)
def test_a_bad_disk_fails_the_write(tmp_path, fault, error, left):
    _, log, said = write_as_a_keeper(tmp_path, fault)
    assert error in said
    assert log.read_bytes() == b"synced" + left


def test_a_power_cut_takes_only_unsynced_bytes(tmp_path):
    disk, log, _ = write_as_a_keeper(tmp_path, "inf")
    before = log.read_bytes()
    assert disk.drop_unsynced() == 32
    assert log.read_bytes().startswith(b"synced")
    assert log.read_bytes() != before

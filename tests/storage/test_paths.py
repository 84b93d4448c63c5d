"""An error from a disk is never taken to mean that a file is absent, or that a write is done."""

import ast
import errno
import os
from pathlib import Path

import pytest

import rollbook
from rollbook.adapters.storage.disk import Directory, Segments
from rollbook.adapters.storage.space import bytes_under
from rollbook.config import Config, Host
from rollbook.host.etcd_member import has_data
from rollbook.host.etcd_seats import Seats
from rollbook.system import durable, paths
from tests.support.writing import write

SOURCE = Path(rollbook.__file__).parent
HIDING_ERRORS = {
    *("exists", "lexists", "is_dir", "isdir", "is_file", "isfile", "is_symlink", "islink", "is_socket"),
    *("is_mount", "ismount", "access", "glob", "iglob", "rglob", "walk", "fwalk", "ignore_errors"),
}


def hiding_errors(source):
    found = set()
    for node in ast.walk(ast.parse(source)):
        match node:
            case ast.Attribute(value=ast.Name(id="paths")):
                pass
            case ast.Attribute(attr=name) | ast.alias(name=name) | ast.keyword(arg=name):
                found.add(name)
    return found & HIDING_ERRORS


def test_the_product_asks_about_files_only_through_paths():
    product = [
        file for file in SOURCE.rglob("*.py") if file.relative_to(SOURCE).parts[0] not in ("drill", "sim")
    ]
    assert SOURCE / "archive" / "stores.py" in product
    assert {str(file): found for file in product if (found := hiding_errors(file.read_text()))} == {}


def test_the_check_of_paths_sees_each_way_to_ask_about_a_file():
    source = "from os import walk; paths.exists(a); map(Path.is_dir, b); rmtree(c, ignore_errors=True)"
    assert hiding_errors(source) == {"walk", "is_dir", "ignore_errors"}


def test_what_is_not_there_is_absent(tmp_path):
    file = tmp_path / "a.log"
    file.touch()
    asked = (tmp_path, file, tmp_path / "b", file / "below")
    assert [paths.exists(path) for path in asked] == [True, True, False, False]
    assert [paths.is_directory(path) for path in asked] == [True, False, False, False]
    assert [paths.is_file(path) for path in asked] == [False, True, False, False]
    assert [paths.inside(tmp_path, pattern) for pattern in ("*.log", "*.wal")] == [[file], []]
    assert paths.inside(tmp_path / "b") == []


@pytest.mark.parametrize(
    "ask",
    [
        lambda config: paths.exists(config.host_dir("h0")),
        lambda config: Directory(config.host_dir("h0")).shards(),
        lambda config: Segments(config.host_dir("h0") / "shard-0000"),
        lambda config: bytes_under(config.host_dir("h0")),
        lambda config: has_data(config, "h0"),
        lambda config: Seats(config, "h0"),
    ],
    ids=["exists", "shards", "segments", "space", "etcd", "seats"],
)
def test_a_disk_that_cannot_be_read_is_not_blank(tmp_path, ask):
    """A link to itself gives an error that every version of Python hides."""
    (looping := tmp_path / "h0").symlink_to("h0")
    config = Config(
        token="t" * 32, upstreams=["http://127.0.0.1:1/v1"], hosts=[Host("h0", "127.0.0.1", dir=str(looping))]
    )
    with pytest.raises(OSError, match=os.strerror(errno.ELOOP)):
        ask(config)


async def test_a_read_that_stops_at_a_bad_block_is_not_the_end_of_the_log(tmp_path, monkeypatch):
    segments, pread = Segments(tmp_path / "shard-0000"), os.pread
    await write(segments, 0, bytes(10_000), segment=True)
    assert len(await segments.read(0, 20_000)) == 10_000

    def up_to_the_bad_block(fd, length, offset):
        if offset >= 4096:
            raise OSError(errno.EIO, "bad block")
        return pread(fd, min(length, 4096 - offset), offset)

    monkeypatch.setattr(os, "pread", up_to_the_bad_block)
    assert len(await segments.read(0, 20_000)) == 10_000
    assert segments.unreadable_to >= 10_000


def test_a_directory_whose_name_could_not_be_synced_is_made_again(tmp_path, monkeypatch):
    synced = []

    def failing_once(path):
        synced.append(path)
        if len(synced) == 1:
            raise OSError(errno.EIO, "not synced")

    monkeypatch.setattr(durable, "sync_directory", failing_once)
    with pytest.raises(OSError, match="not synced"):
        durable.make_directory(tmp_path / "new")
    durable.make_directory(tmp_path / "new")
    assert synced == [tmp_path, tmp_path]

"""A prune never costs a checkpoint that it was to keep, whatever fails or is suspended."""

import asyncio
import errno
import os
import shutil
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from itertools import count, permutations
from pathlib import Path
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from rollbook import NotSaved
from rollbook.archive import stores, upkeep
from rollbook.archive.files import Archive, Manifest, encode, manifest_file, oldest_first
from rollbook.cli.main import app
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.errors import ApiError
from tests.archives.support import checkpoint as commit
from tests.archives.support import client, files, listing, loaded, rollbook, rot, save
from tests.support.waiting import until


def three_checkpoints(scene):
    taken = []
    for _ in range(3):
        scene.agent().turn()
        taken.append(scene.checkpoint().take())
    return taken


def names(location):
    return [manifest.checkpoint.name for manifest in asyncio.run(Archive(str(location)).manifests())]


def verify(location, name):
    archive = Archive(str(location))
    asyncio.run(upkeep.verify(archive, asyncio.run(archive.manifest(name))))


def fail_one_call(patch, under, nth, number):
    """Returns the list that the failed call's path is put in."""
    calls, failed = count(), []

    def failing(real):
        def call(path, *arguments, **options):
            if str(path).startswith(str(under)) and next(calls) == nth:
                failed.append(path)
                raise OSError(number, os.strerror(number))
            return real(path, *arguments, **options)

        return call

    for name in ("stat", "listdir", "scandir", "open", "unlink", "replace"):
        patch.setattr(os, name, failing(getattr(os, name)))
    return failed


def test_no_single_failed_call_costs_a_kept_checkpoint(new_scene, tmp_path):
    whole, copy = tmp_path / "whole", tmp_path / "copy"
    *_, second, third = taken = three_checkpoints(new_scene())
    for checkpoint in taken:
        save(checkpoint, whole).ok()
    (whole / "data" / f"{'0' * 32}.partial").touch()
    for number in (errno.ESTALE, errno.ENOENT):  # A file system that is being mounted again can say either.
        for nth in count():
            shutil.copytree(whole, copy)
            with pytest.MonkeyPatch.context() as patch, suppress(ApiError):
                failed = fail_one_call(patch, copy, nth, number)
                asyncio.run(upkeep.prune(Archive(str(copy)), 2, ()))
            verify(copy, second.name)
            verify(copy, third.name)
            shutil.rmtree(copy)
            if not failed:
                break
        assert nth > 20


def test_the_newest_is_kept_in_whatever_order_they_were_saved_or_repaired(new_scene, tmp_path):
    location = tmp_path / "archive"
    taken = three_checkpoints(new_scene())
    for lost in ("nothing", "data/*.index", "checkpoints/*"):
        for file in files(location, lost):
            file.unlink()
        for checkpoint in reversed(taken):
            save(checkpoint, location).ok()
        assert names(location) == [checkpoint.name for checkpoint in taken]

    successor = new_scene()
    client(successor).resume(location, fresh=True)
    successor.agent().turn()
    newest = successor.checkpoint().take()
    save(newest, location).ok()
    for file in files(location, "data/*.index"):
        file.unlink()
    save(newest, location).ok()
    for checkpoint in taken:
        assert save(checkpoint, location).error == (409, "run_moved")
    rollbook("archive", "prune", location, "--keep", 1)
    assert rollbook("archive", "verify", location) == f"{newest.name}: sound\n"


def test_a_successor_is_newer_than_what_it_loaded_and_than_what_it_left_behind():
    def manifest(name, epoch, writer, saved_at, loaded_from=None):
        return Manifest(
            Checkpoint(name, "committed", epoch, 1, loaded_from=loaded_from), writer, saved_at, []
        )

    wanted = [
        manifest("saved again by the successor", 5, "b", 90, loaded_from="a"),
        manifest("left behind", 9, "a", 20),
        manifest("the successor's", 7, "b", 30),
    ]
    for some in (wanted, wanted[::2]):
        assert all(oldest_first(order) == some for order in permutations(some))


@pytest.mark.parametrize("suspended_in", ["write doomed/", "entries checkpoints", "delete data/"])
def test_a_prune_that_outlives_its_marker_deletes_nothing_that_was_saved_meanwhile(
    new_scene, location, suspended_in
):
    """The cluster that saves has loaded the checkpoint, so it would reuse both its packs and their names."""
    old, new = new_scene(), new_scene()
    original = three_checkpoints(old)[-1]
    save(original, location).ok()
    checkpoint = loaded(new, original, location)
    archive, (method, prefix) = Archive(location), suspended_in.split()
    store, saves = archive.store, []

    class Suspending:
        def __getattr__(self, name):
            return self.suspend if name == method else getattr(store, name)

        async def suspend(self, name, *arguments):
            if name.startswith(prefix) and (markers := await store.entries("busy")):
                for marker in markers:  # As the save would, once they have lapsed.
                    await store.delete(marker)
                saves.append(save(checkpoint, location).ok())
            return await getattr(store, method)(name, *arguments)

    archive.store = Suspending()
    asyncio.run(upkeep.prune(archive, None, [checkpoint.name]))
    assert len(saves) == 1
    assert not asyncio.run(store.entries("doomed"))
    verify(location, checkpoint.name)
    path = f"{checkpoint.path}/calls?include=reply,tokens"
    new.cluster.request("DELETE", checkpoint.path).ok()
    loaded(new, original, location)
    assert listing(new.cluster, path) == listing(old.cluster, path)


def test_a_deletion_that_arrives_late_spares_what_was_saved_meanwhile(new_scene, tmp_path):
    checkpoint, location = three_checkpoints(new_scene())[-1], tmp_path / "archive"
    save(checkpoint, location).ok()
    archive, late = Archive(str(location)), []
    delete = archive.store.delete

    async def at_the_second_try(name):
        late.append(name)
        return await delete(name) and not name.startswith(("data/", "checkpoints/"))

    archive.store.delete = at_the_second_try
    archive.store.deleting = lambda name: nullcontext(lambda: at_the_second_try(name))
    assert asyncio.run(upkeep.prune(archive, None, [checkpoint.name])).unsure == [checkpoint.name]
    save(checkpoint, location).ok()
    for name in late:
        if name.startswith("data/"):
            asyncio.run(delete(name))
    verify(location, checkpoint.name)


@pytest.mark.parametrize(("method", "nothing"), [("read", None), ("entries", {})])
def test_a_prune_deletes_nothing_while_the_manifests_seem_to_be_absent(new_scene, tmp_path, method, nothing):
    location = tmp_path / "archive"
    save(three_checkpoints(new_scene())[-1], location).ok()
    archive, before = Archive(str(location)), files(location, "data/*")
    real = getattr(archive.store, method)

    async def blind(name):
        return nothing if name.startswith("checkpoints") else await real(name)

    setattr(archive.store, method, blind)
    with pytest.raises(ApiError, match="Cannot use"):
        asyncio.run(upkeep.prune(archive, 3, ()))
    assert files(location, "data/*") == before


def fill_up(archive, location):
    """Its disk takes no more bytes until a data file has gone."""
    write, before = archive.store.write, files(location, "data/*")

    async def if_there_is_room(name, data, **options):
        with pytest.MonkeyPatch.context() as patch:
            if data and before <= files(location, "data/*"):
                patch.setattr(os, "fsync", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
            return await write(name, data, **options)

    archive.store.write = if_there_is_room


def test_a_prune_frees_a_full_disk(new_scene, tmp_path):
    location, scene = tmp_path / "archive", new_scene()
    *dropped, kept = taken = three_checkpoints(scene)
    for checkpoint in taken:
        save(checkpoint, location).ok()
    for number in range(20):
        (location / f"data/{number:032}.pack").write_bytes(b"of an unfinished save")
    fill_up(archive := Archive(str(location)), location)
    asyncio.run(upkeep.prune(archive, 1, ()))
    needed = asyncio.run(archive.manifest(kept.name)).files
    notes = [f"pruned/{checkpoint.name}.note" for checkpoint in dropped]
    assert files(location) == {location / file for file in (*needed, *notes, manifest_file(kept.name))}
    verify(location, kept.name)


async def test_a_disk_with_no_room_for_a_name_can_be_resumed_and_pruned(world, monkeypatch):
    """So it is on a full XFS, and with no inodes left."""
    await (job := await world.job()).resume()
    for name in "first", "second", "third":
        await job.take(name)
    root, real = Path(world.location), {"open": os.open, "mkdir": os.mkdir}
    (root / "data").mkdir(exist_ok=True)
    for number in range(80):
        (root / f"data/{number:032}.pack").write_bytes(b"of an unfinished save")
    most = len(list(root.rglob("*")))

    def making(kind, path, *arguments, **options):
        if (
            not os.path.exists(path)
            and root in Path(path).resolve().parents
            and len(list(root.rglob("*"))) >= most
        ):
            raise OSError(errno.ENOSPC, "No space left")
        return real[kind](path, *arguments, **options)

    for kind in real:
        monkeypatch.setattr(os, kind, partial(making, kind))
    job = await world.job()
    assert await job.resume() == "third"
    with pytest.raises(stores.NoRoom):
        for _ in range(100):
            await job.resume()
    await upkeep.prune(world.archive, 1, ())
    assert await world.names() == {"third"} and not files(root, "data/*")
    assert await job.take("fourth") and len(list(root.glob("reserve/*"))) == 48


def test_a_prune_of_a_full_disk_deletes_nothing_that_was_saved_meanwhile(new_scene, tmp_path):
    location, scene = tmp_path / "archive", new_scene()
    scene.agent().turn()
    save(checkpoint := scene.checkpoint().take(), location).ok()
    fill_up(archive := Archive(str(location)), location)
    delete, saves = archive.store.delete, []

    async def after_a_save(name):
        if name.startswith("data/") and not saves:
            shutil.rmtree(location / "busy")  # As if the prune's marker had lapsed.
            saves.append(save(checkpoint, location).ok())
        return await delete(name)

    archive.store.delete = after_a_save
    asyncio.run(upkeep.prune(archive, None, [checkpoint.name]))
    assert saves
    verify(location, checkpoint.name)


@pytest.mark.parametrize("pattern", ["doomed/*.list", "pruned/*.note"])
def test_verify_names_a_damaged_file_that_a_prune_left(new_scene, tmp_path, pattern):
    location = tmp_path / "archive"
    for checkpoint in (taken := three_checkpoints(new_scene())):
        save(checkpoint, location).ok()
    rollbook("archive", "prune", location, "--keep", 2)
    (location / "doomed").mkdir(exist_ok=True)
    (location / "doomed/0.list").write_bytes(encode([f"data/{0:032}.pack"]))
    rollbook("archive", "verify", location)
    [file] = files(location, pattern)
    rot(file)
    said = rollbook("archive", "verify", location, code=1)
    assert str(file.relative_to(location)) in said and f"{taken[-1].name}: sound" in said
    rollbook("archive", "verify", location, taken[-1].name)
    file.unlink()
    rollbook("archive", "verify", location)


@pytest.mark.parametrize("gone", [False, True])
def test_a_save_gets_past_a_rotted_list_and_uses_no_name_that_was_on_it(new_scene, tmp_path, gone):
    scene, location = new_scene(), tmp_path / "archive"
    scene.agent().turn()
    (checkpoint := scene.checkpoint()).prepare().ok()
    checkpoint.commit(metadata={"bulky": "x" * 2000}).ok()
    save(checkpoint, location).ok()
    doomed = files(location, "data/*")
    (location / "doomed").mkdir()
    (location / "doomed/0.list").write_bytes(encode([f"data/{file.name}" for file in doomed]))
    rot(location / "doomed/0.list")
    if gone:
        rollbook("archive", "prune", location, "--drop", checkpoint.name)
    assert save(checkpoint, location).ok()["new_bytes"]
    assert not save(checkpoint, location).ok()["new_bytes"]
    for file in doomed:  # The prune wakes.
        file.unlink(missing_ok=True)
    verify(location, checkpoint.name)
    [stand_in] = set(files(location, "doomed/*")) - {location / "doomed/0.list"}
    rot(stand_in)
    save(checkpoint, location).ok()
    loaded(new_scene(), checkpoint, location).restore().ok()


def test_a_slow_prune_spares_a_new_checkpoint_of_a_name_that_it_had_chosen(new_scene, tmp_path, monkeypatch):
    book, location = client(new_scene()), tmp_path / "archive"

    def take(name):
        with book.checkpoint(name):
            pass
        book.save(name, location)

    async def meanwhile(*_):
        rollbook("archive", "prune", location, "--keep", 1)
        book.delete_checkpoint("even")
        take("even")

    take("even")
    take("odd")
    monkeypatch.setattr(upkeep, "verify", meanwhile)
    assert not asyncio.run(upkeep.prune(Archive(str(location)), 1, ())).dropped
    assert names(location) == ["odd", "even"]


def test_a_prune_that_is_suspended_before_a_deletion_spares_a_namesake(new_scene, location, monkeypatch):
    book, archive = client(new_scene()), Archive(location)
    deleting, suspensions = archive.store.deleting, [1]

    def take(name):
        with book.checkpoint(name):
            pass
        book.save(name, location)

    @asynccontextmanager
    async def suspended(file):
        async def late():
            if suspensions and suspensions.pop():
                rollbook("archive", "prune", location, "--keep", 1)
                book.delete_checkpoint("even")
                take("even")
            return await delete()

        async with deleting(file) as delete:
            yield late

    take("even")
    take("odd")
    monkeypatch.setattr(archive.store, "deleting", suspended)
    assert not asyncio.run(upkeep.prune(archive, 1, ())).dropped
    assert names(location) == ["odd", "even"]
    verify(location, "even")


def test_a_prune_that_can_only_delete_by_name_keeps_a_namesake_from_counting(
    new_scene, tmp_path, monkeypatch
):
    location = str(tmp_path / "archive")
    book, archive = client(new_scene(options=["--archive", location])), Archive(location)
    for name in "even", "odd":
        commit(book, name, wait_saved=True)
    until(lambda: not book.status().archive.saving, "the saves to end")
    make_directory, delete, suspensions = stores.make_directory, archive.store.delete, [1]

    def on_a_full_disk(path):
        if not path.exists():
            raise OSError(errno.ENOSPC, "No space left")
        make_directory(path)

    async def late(file):
        if file == manifest_file("even") and suspensions and suspensions.pop():
            rollbook("archive", "prune", location, "--keep", 1)
            book.delete_checkpoint("even")
            with pytest.raises(NotSaved, match="may yet delete"):
                commit(book, "even", wait_saved=True)
            commit(book, "next")
            until(lambda: files(location, manifest_file("next")), "a later one to be saved all the same")
        return await delete(file)

    monkeypatch.setattr(stores, "make_directory", on_a_full_disk)
    monkeypatch.setattr(archive.store, "delete", late)
    asyncio.run(upkeep.prune(archive, 1, ()))
    assert not suspensions and not files(location, "checkpoints/*.deleting")
    until(lambda: not book.status().problems(), "the new one to be saved by itself")
    assert names(location) == ["odd", "even", "next"]
    verify(location, "even")


def test_a_prune_of_a_missing_directory_fails(tmp_path):
    assert "no such directory" in rollbook("archive", "prune", tmp_path / "unmounted", "--keep", 1, code=1)


def test_verify_passes_over_what_a_prune_drops_meanwhile(new_scene, tmp_path, monkeypatch):
    location, real = tmp_path / "archive", upkeep.verify
    for checkpoint in three_checkpoints(new_scene()):
        save(checkpoint, location).ok()

    async def after_a_prune(*arguments):
        rollbook("archive", "prune", location, "--keep", 1)
        await real(*arguments)

    monkeypatch.setattr(upkeep, "verify", after_a_prune)
    done = CliRunner().invoke(app, ["archive", "verify", str(location)])
    assert done.exit_code == 0 and f"{checkpoint.name}: sound" in done.output

"""A cluster's id and its epochs recur once its directories are put back from a copy."""

import json
import shutil

from msgspec.structs import replace

from rollbook.archive import files as formats
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.run import Checkpoint as Record
from rollbook.core.commands import ShardSeal
from rollbook.core.tally import Tally
from tests.archives.support import files, load, loaded, rollbook, save
from tests.support.scene import Checkpoint


def copied(cluster):
    """Gives the function that goes back to now."""
    copy = cluster.dir.with_name("copy")
    cluster.stop()
    shutil.copytree(cluster.dir, copy, ignore=shutil.ignore_patterns("*.sock"))
    cluster.start()

    def go_back():
        cluster.stop()
        shutil.rmtree(cluster.dir)
        copy.rename(cluster.dir)
        cluster.start()

    return go_back


def dropped(location, keep):
    return json.loads(rollbook("archive", "prune", location, "--keep", keep, "--json"))["dropped"]


def test_an_abandoned_future_is_never_taken_for_the_present(new_scene, tmp_path):
    scene, location = new_scene(), tmp_path / "archive"
    first = scene.agent().turn()
    go_back = copied(scene.cluster)
    lost = scene.agent().turn()
    abandoned = [scene.checkpoint().take() for _ in range(3)]
    for checkpoint in abandoned:
        save(checkpoint, location).ok()

    go_back()
    kept = scene.agent().turn()
    namesake, newest = abandoned[0].take(), scene.checkpoint().take()
    assert save(namesake, location).error == load(scene, namesake, location).error == (409, "name_taken")
    assert save(newest, location).error == (409, "run_moved")
    newest.restore().ok()

    successor = new_scene()
    successor.rollouts = scene.rollouts
    clones = loaded(successor, abandoned[1], location), loaded(successor, newest, location)
    assert clones[0].show()["epoch"] == clones[1].show()["epoch"]
    assert [set(each.kinds()) for each in clones] == [{first, lost}, {first, kept}]
    save(scene.checkpoint().take(), location).ok()
    assert set(dropped(location, 1)) == {each.name for each in (*abandoned, newest)}


def test_a_repair_does_not_put_a_checkpoint_after_those_of_its_successor(new_scene, tmp_path):
    old, new, location = new_scene(), new_scene(), tmp_path / "archive"
    old.agent().turn()
    save(last := old.checkpoint().take(), location).ok()
    loaded(new, last, location).restore().ok()
    save(Checkpoint(new, "successor").take(), location).ok()
    for file in files(location, f"checkpoints/{last.name}.*"):
        file.unlink()
    save(last, location).ok()
    assert dropped(location, 1) == [last.name]


def test_a_clock_that_is_behind_dates_no_checkpoint_before_what_it_follows():
    def commit(run, at):
        attempt = Record("c", "rolling", run.epoch, run.timeline)
        run = replace(run, rolling=barrier.Rolling(attempt, 1))
        return barrier.advance(run, replace(attempt, state="committed", committed_at=at))[:2]

    run, first = commit(barrier.Run("old", ("h0",), 2), 1000.0)
    _, second = commit(run, 900.0)
    successor = barrier.restore(barrier.Run("new", ("h0",), 2), replace(second, loaded_from="old")).run
    assert 1000 == first.committed_at < second.committed_at < commit(successor, 800.0)[1].committed_at


def test_checkpoints_with_no_id_are_told_apart_by_their_contents():
    record = Record(
        "c", "committed", 7, 1, seals=(ShardSeal(5, Tally(1, 0, 11)),), metadata=b'"%b"' % (b"x" * 2000)
    )
    manifest = formats.Manifest(record, "ours", 0, [])
    assert manifest.describes(formats.slim(record), "ours")
    assert manifest.describes(replace(manifest.loaded, seals=(ShardSeal(9, Tally(1, 0, 11)),)), "successor")
    for other in replace(record, seals=(ShardSeal(5, Tally(1, 0, 12)),)), replace(record, metadata=b"{}"):
        assert not manifest.describes(other, "ours")
        assert formats.Manifest(other, "ours", 0, []).loaded.scope != manifest.loaded.scope

"""A checkpoint's metadata goes through an archive, whether it is in a file of its own or in the manifest."""

import json

from msgspec.structs import replace

from rollbook.archive import files as layout
from rollbook.archive.files import Archive, Manifest
from tests.archives.support import files, load, loaded, rollbook, save
from tests.cluster.support import largest_record, snapshots


def test_it_is_saved_checked_loaded_and_pruned(new_scene, tmp_path):
    old, location, expected = new_scene(hosts=3), tmp_path / "archive", [snapshots(9000, n) for n in range(3)]
    old.agent().turn()
    attached, inline, damaged = checkpoints = [old.checkpoint() for _ in expected]
    for checkpoint, metadata in zip(checkpoints, expected, strict=True):
        checkpoint.prepare().ok()
        checkpoint.commit(metadata=metadata).ok()
        assert save(checkpoint, location).ok()["metadata"] == metadata
    old.cluster.stop()

    def manifest_of(checkpoint):
        path = location / layout.manifest_file(checkpoint.name)
        return path, Archive(str(location)).decode(path.name, path.read_bytes(), Manifest)

    path, manifest = manifest_of(inline)
    assert path.stat().st_size < 2000
    record = replace(manifest.checkpoint, attached=None, metadata=json.dumps(expected[1]).encode(), format=1)
    path.write_bytes(layout.encode(replace(manifest, checkpoint=record, metadata=None)))
    lines = rollbook("archive", "list", location, "--json").splitlines()
    assert [json.loads(line)["metadata"] for line in lines] == expected

    spoilt = location / manifest_of(damaged)[1].metadata[0]
    spoilt.write_bytes(spoilt.read_bytes()[::-1])
    assert spoilt.name in rollbook("archive", "verify", location, code=1)
    new = new_scene(hosts=2)
    assert load(new, damaged, location).error == (422, "archive_damaged")
    assert [loaded(new, each, location).show()["metadata"] for each in (attached, inline)] == expected[:2]
    assert largest_record(new.cluster) < 2000

    rollbook("archive", "prune", location, "--drop", damaged.name)
    assert files(location, "data/*.metadata") == {location / manifest_of(attached)[1].metadata[0]}

"""Archives that are damaged, half written, busy or not there."""

import os
import random
from hashlib import sha256

import pytest

from rollbook.archive import files as formats
from rollbook.archive.turns import STALE_S
from rollbook.core.errors import ApiError
from rollbook.core.facts import SavedRollout
from tests.archives.support import files, listing, load, loaded, rollbook, save


@pytest.fixture
def saved(new_scene, tmp_path):
    """A scene, its one checkpoint, and the archive that has it."""
    scene = new_scene()
    for agent in scene.agents(16):
        agent.turn()
    checkpoint = scene.checkpoint().take()
    save(checkpoint, tmp_path / "archive").ok()
    return scene, checkpoint, tmp_path / "archive"


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def test_any_damaged_file_is_named_and_the_load_works_once_it_is_back(saved, new_scene):
    old, checkpoint, location = saved
    new, rng = new_scene(hosts=2), random.Random(1)
    assert {file.suffix for file in files(location)} == {".manifest", ".index", ".pack"}
    for file in sorted(files(location)):
        assert file.stat().st_mode & 0o077 == 0
        sound = file.read_bytes()
        places = [0, len(sound) - 1, *rng.sample(range(len(sound)), 4)]
        for bad in *(flipped(sound, at) for at in places), sound[:-1], sound + b"\0", b"", None:
            file.unlink() if bad is None else file.write_bytes(bad)
            answer = load(new, checkpoint, location)
            unknown = bad is None and file.suffix == ".manifest"
            assert answer.error == ((404, "unknown_checkpoint") if unknown else (422, "archive_damaged"))
            assert file.name in answer.json["error"]["message"]
            assert new.cluster.post(f"{checkpoint.path}/restore").error == (404, "unknown_checkpoint")
        file.write_bytes(sound)
    loaded(new, checkpoint, location).restore(request_id="at last").ok()
    path = "/v1/calls?include=reply,tokens"
    assert listing(new.cluster, path) == listing(old.cluster, path)


def test_saving_again_replaces_a_file_that_verify_named_and_was_deleted(saved):
    _, checkpoint, location = saved
    for pattern in "data/*.pack", "data/*.index", "checkpoints/*":
        file = min(files(location, pattern))
        file.write_bytes(flipped(file.read_bytes(), 50))
        assert file.name in rollbook("archive", "verify", location, code=1)
        assert file.name in rollbook("export", location.parent / "out.jsonl", "--archive", location, code=1)
        assert not (location.parent / "out.jsonl").exists()
        file.unlink()
        save(checkpoint, location).ok()
        rollbook("archive", "verify", location)


def test_a_save_that_stops_before_its_manifest_is_invisible_and_pruned(saved):
    scene, first, location = saved
    before = {file: file.read_bytes() for file in files(location)}
    scene.agent().turn()
    second = scene.checkpoint().take()
    save(second, location).ok()
    (location / "checkpoints" / f"{second.name}.manifest").rename(location / "data" / f"{'0' * 32}.partial")
    assert second.name not in rollbook("archive", "list", location)
    assert rollbook("archive", "verify", location) == f"{first.name}: sound\n"
    left = files(location)
    assert "Would remove 0 checkpoints and 3 files" in rollbook("archive", "prune", location, "--dry-run")
    assert files(location) == left
    rollbook("archive", "prune", location)
    assert {file: file.read_bytes() for file in files(location)} == before
    save(second, location).ok()
    rollbook("archive", "verify", location, second.name)


def test_a_prune_gives_way_to_a_save_and_never_holds_one_up(saved):
    _, checkpoint, location = saved
    saving, pruning = location / "busy" / "a.save", location / "busy" / "a.prune"
    saving.touch()
    data = files(location, "data/*")
    assert "left to the next prune" in rollbook("archive", "prune", location, "--drop", checkpoint.name)
    assert files(location) == {*data, saving, location / formats.note_file(checkpoint.name)}
    saving.rename(pruning)
    save(checkpoint, location).ok()
    assert pruning.exists()
    long_ago = pruning.stat().st_mtime - STALE_S - 1
    os.utime(pruning, (long_ago, long_ago))
    save(checkpoint, location).ok()
    assert not files(location, "busy/*")


def test_a_prune_deletes_nothing_if_what_it_would_keep_is_broken(saved):
    scene, _, location = saved
    old_files = files(location)
    scene.agent().turn()
    save(scene.checkpoint().take(), location).ok()
    for file in files(location) - old_files:
        sound, before = file.read_bytes(), files(location)
        file.write_bytes(sound[:-1])
        assert file.name in rollbook("archive", "prune", location, "--keep", 1, code=1)
        assert files(location) == before
        file.write_bytes(sound)


def test_a_place_that_cannot_be_used_gets_a_message_with_no_secret(saved, aws):
    scene, checkpoint, location = saved
    answers = [save(checkpoint, to) for to in ("", "relative/path", "s3://me:dummy-secret@runs/x", "/a\0b")]
    answers.append(scene.cluster.post(f"{checkpoint.path}/save"))
    assert [answer.status for answer in answers] == [400] * 5
    answers += [save(checkpoint, to) for to in (min(files(location)) / "below", "s3://no-such-bucket/x")]
    assert [answer.error for answer in answers[5:]] == [(424, "archive_unavailable")] * 2
    assert b"NoSuchBucket" in answers[-1].body
    said = "".join(answer.body.decode() for answer in answers) + scene.cluster.logs()
    assert aws["AWS_SECRET_ACCESS_KEY"] not in said and aws["AWS_ACCESS_KEY_ID"] not in said

    pending = scene.checkpoint()
    pending.prepare().ok()
    assert save(pending, location).error == (409, "not_committed")
    pending.abort().ok()


def test_files_with_a_sound_checksum_and_mangled_contents_are_refused_or_read(saved):
    _, _, location = saved
    archive, rng = formats.Archive(str(location)), random.Random(2)

    def sealed(body):
        return b"RBA" + sha256(body).digest() + body

    for pattern, kind in ("checkpoints/*", formats.Manifest), ("data/*.index", list[SavedRollout]):
        body = max((file.read_bytes() for file in files(location, pattern)), key=len)[35:]
        with pytest.raises(ApiError, match="has format 13, and this release reads up to 12"):
            archive.decode("file", sealed(b"\x0d" + body[1:]), kind)
        plain, refused = formats.zstandard.decompress(body[1:]), 0
        for _ in range(2000):
            source = rng.choice([plain, body[1:]])
            at = rng.randrange(len(source))
            mangled = source[:at] + rng.randbytes(rng.randrange(3)) + source[at + rng.randrange(3) :]
            mangled = formats.zstandard.compress(mangled) if source is plain else mangled
            try:
                archive.decode("file", sealed(b"\1" + mangled), kind)
            except formats.Damaged:
                refused += 1
        assert refused > 500

"""The index on a real file: it answers as a sorted dict would, or raises."""

from collections import Counter
from random import Random

import pytest

from rollbook.adapters.storage import index
from rollbook.adapters.storage.index import Database

PAGE = 4096


def expected(model, start, end, most):
    return sorted(item for item in model.items() if start <= item[0] < end)[:most]


@pytest.mark.parametrize("seed", range(5))
def test_it_answers_as_a_sorted_dict(tmp_path, seed):
    random, model, database = Random(seed), {}, Database(tmp_path / "i")

    def key():
        return bytes(random.choices(b"\0abc", k=random.randint(1, 4)))

    for step in range(60):
        changes = {
            key(): random.choice([None, random.randbytes(5)]) for _ in range(random.choice([1, 9, 99]))
        }
        database.write(changes)
        model = {key: value for key, value in (model | changes).items() if value is not None}
        if step == 30:
            database.clear()
            model.clear()
        if step % 20 == 0:
            database = Database(tmp_path / "i")
        assert database.scan(b"\0", b"z", 999) == sorted(model.items())
        for start, end in [(key(), key()) for _ in range(20)]:
            assert database.get(start) == model.get(start)
            assert database.scan(start, end, 3) == expected(model, start, end, 3)


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    random, path = Random(0), tmp_path_factory.mktemp("index") / "i"
    model = {b"r" + random.randbytes(8): random.randbytes(90) for _ in range(120)}
    database = Database(path)
    database.write(model)
    database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    return model, path.read_bytes()


def outcome(path, data, model):
    """An index that reads as new is harmless: it has no mark, so the log is folded into it afresh."""
    path.write_bytes(data)
    try:
        database = Database(path)
        listed = database.scan(b"r", b"s", 999)
        assert listed in (sorted(model.items()), [])
        assert [database.get(key) for key in model] == [model[key] if listed else None for key in model]
    except OSError as error:
        assert "made again from the log" in str(error)
        assert not path.exists()
        return "noticed"
    return "harmless"


def test_no_flipped_bit_in_a_page_header_or_a_key_hides_an_item(tmp_path, sound):
    model, data = sound
    random, seen = Random(1), Counter()
    places = [page + at for page in range(2 * PAGE, len(data), PAGE) for at in range(16)]
    places += [data.index(key) + random.randrange(9) for key in list(model)[::4]]
    places += random.sample(range(800), 30) + random.sample(range(len(data)), 30)
    for number, at in enumerate(places):
        damaged = bytearray(data)
        damaged[at] ^= 1 << random.randrange(4)
        seen[outcome(tmp_path / str(number), damaged, model)] += 1
    assert seen["noticed"] > 60


def test_no_zeroed_misplaced_or_missing_page_hides_an_item(tmp_path, sound):
    model, data = sound
    seen = Counter()
    for at in range(0, len(data), PAGE):
        before, after = data[:at], data[at + PAGE :]
        for number, rest in enumerate([bytes(PAGE) + after, data[-PAGE:] + after, b""]):
            seen[outcome(tmp_path / f"{at}-{number}", before + rest, model)] += 1
    assert seen["noticed"] > 10


def test_a_write_does_not_paper_over_damage(tmp_path, sound):
    model, data = sound
    keys = sorted(model)
    (tmp_path / "i").write_bytes(data.replace(model[keys[50]], bytes(90)))
    with pytest.raises(OSError, match="made again from the log"):
        Database(tmp_path / "i").write({keys[50] + b"\0": b"new"})


def image(database, path):
    database._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    return path.read_bytes()


@pytest.mark.parametrize("running", [False, True])
def test_no_page_that_missed_a_write_gives_an_old_answer(tmp_path, sound, running):
    """Only a whole earlier index may pass, and only at a start, since its mark says how far it goes."""
    old_model, old = sound
    keys, path = sorted(old_model), tmp_path / "i"
    changes = {keys[20] + b"new": b"locator", keys[60]: bytes(90), keys[100]: None}
    model = {key: value for key, value in (old_model | changes).items() if value}
    path.write_bytes(old)
    (database := Database(path)).write(changes)
    new, noticed = image(database, path), 0
    for at in range(PAGE, min(len(old), len(new)), PAGE):
        (path := tmp_path / str(at)).write_bytes(new)
        database = Database(path) if running else None
        path.write_bytes(new[:at] + old[at : at + PAGE] + new[at + PAGE :])
        try:
            database = database or Database(path)
            database.forget_pages()
            found = dict(database.scan(b"r", b"s", 999))
        except OSError:
            noticed += 1
        else:
            assert found == model or (found == old_model and not running)
    assert noticed


def test_a_read_between_a_commit_and_its_return_is_no_damage(tmp_path, sound):
    model, data = sound
    (tmp_path / "i").write_bytes(data)
    database, key = Database(tmp_path / "i"), min(model)
    before = database._root
    database.write({key: b"new"})
    database._root = before
    assert database.get(key) == b"new"


def test_a_deep_tree_with_items_of_any_size_shrinks_to_nothing(tmp_path):
    random, database = Random(0), Database(tmp_path / "i")
    model = {random.randbytes(200): bytes(random.choice([1] * 50 + [9000])) for _ in range(3000)}
    keys = list(model)
    for at in range(0, 3000, 500):
        database.write({key: model[key] for key in keys[at : at + 500]})
    assert database.scan(b"", b"\xff" * 201, 9999) == sorted(model.items())
    for at in range(0, 3000, 700):
        database.write(dict.fromkeys(keys[at : at + 700]))
        assert [key for key in keys[::7] if database.get(key)] == keys[at + 700 :: 7]
    assert database._writer.execute("SELECT count(*) FROM nodes_3").fetchone() == (1,)


def test_a_full_disk_is_no_reason_to_delete_it(tmp_path, sound, monkeypatch):
    (tmp_path / "i").write_bytes(sound[1])
    with monkeypatch.context() as patch:
        patch.setattr(index, "_SCHEMA", "PRAGMA max_page_count = 1; CREATE TABLE more (data);")
        with pytest.raises(OSError, match="cannot be written: database or disk is full"):
            Database(tmp_path / "i")
    assert dict(Database(tmp_path / "i").scan(b"r", b"s", 999)) == sound[0]

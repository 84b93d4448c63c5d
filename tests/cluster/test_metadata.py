"""A checkpoint's metadata may name a snapshot for every rollout, and the control store does not hold it."""

import json

import pytest
from msgspec import msgpack

from rollbook import Rollbook
from rollbook.adapters.control_store import checksums
from rollbook.adapters.control_store.sqlite import COPIES
from rollbook.core import limits
from tests.cluster.support import control_db, largest_record, snapshots
from tests.support.waiting import until


def listed(cluster, query=""):
    return {row["name"]: row["metadata"] for row in cluster.get(f"/v1/checkpoints{query}").rows()}


def test_every_answer_has_it_unless_asked_not_to(scene):
    checkpoint, metadata = scene.checkpoint(), snapshots(10_000)
    checkpoint.prepare().ok()
    answers = [checkpoint.commit(metadata=metadata), checkpoint.commit()]
    answers += [scene.cluster.get(checkpoint.path), checkpoint.prepare(), checkpoint.abort()]
    assert [(each.status, each.json["metadata"] == metadata) for each in answers] == [
        *3 * [(200, True)],
        *2 * [(409, True)],
    ]
    assert listed(scene.cluster)[checkpoint.name] == metadata
    assert listed(scene.cluster, "?metadata=false")[checkpoint.name] is None
    assert scene.cluster.get(f"{checkpoint.path}?metadata=false").ok() == answers[0].json | {"metadata": None}
    book = Rollbook.from_dir(scene.cluster.dir)
    assert {each.metadata for each in book.checkpoints(metadata=False)} == {None}
    assert largest_record(scene.cluster) < 2000
    book.delete_checkpoints([checkpoint.name])


@pytest.mark.parametrize("control", ["etcd"])
def test_a_hundred_thousand_long_ids_fit_and_a_bad_body_loses_nothing(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    [held] = checkpoint.hold(agent)
    deep = json.loads("[" * limits.NESTING + "]" * limits.NESTING)
    for body, status in [
        ({"metadata": "x" * limits.METADATA_BYTES}, 413),
        ({"metadata": ["x" * 2**20, deep]}, 400),
        ({"metadata": ["x" * 2**20, "\ud83d", "and more after it"]}, 400),
        ({"without": ["r"] * (limits.WITHOUT + 1)}, 413),
    ]:
        assert checkpoint.commit(**body).error[0] == status
    assert not held.has_bytes()
    metadata = snapshots(100_000, width=120)
    assert checkpoint.commit(metadata=metadata).ok()["counts"]["held"] == 1
    assert checkpoint.show()["metadata"] == metadata
    scene.cluster.request("DELETE", checkpoint.path).ok()


def test_what_format_1_kept_in_the_records_is_moved_out_and_outlasts_a_host(own_scene):
    cluster, expected = own_scene.cluster, {}
    for count in 0, 3, 5000, 5000, 2000, 2000:
        name = own_scene.checkpoint().take().name
        expected[name] = snapshots(count, name)
    cluster.stop()
    with control_db(cluster) as db:
        db.execute("DELETE FROM item WHERE key = 'changes/'")
        for key, value in db.execute("SELECT key, value FROM item").fetchall():
            if key == "live/run" or key.startswith("checkpoint/"):
                record = msgpack.decode(checksums.unwrap(key, value, COPIES)) | {"format": 1}
                if "metadata" in record:
                    del record["attached"]
                    record["metadata"] = json.dumps(expected[record["name"]]).encode()
                db.execute("UPDATE item SET value = ? WHERE key = ?", (msgpack.encode(record), key))
    cluster.start()
    assert listed(cluster) == expected
    until(lambda: largest_record(cluster) < 2000, cluster.logs)
    cluster.hosts[0].kill()
    assert listed(cluster) == expected

"""Loading into a cluster whose only copy of an old segment is damaged."""

import shutil
from base64 import b64encode
from contextlib import suppress
from random import Random

import pytest

from rollbook.core.cluster.placement import shard_of
from rollbook.core.facts import Offloaded
from rollbook.core.shard.storage import frames
from tests.archives.support import client, files, listing, loaded, rollbook, save
from tests.support.waiting import until

ROWS = "/calls?include=reply,tokens"


def damaged(new_scene, location, what, **options):
    """A stopped cluster, a saved checkpoint of which it has lost a `row` or a `record`, and its rows."""
    scene, random = new_scene(**options), Random(0)
    shards = len(scene.cluster.status()["shards"])
    agents = (agent for agent in iter(scene.agent, None) if shard_of(agent.rollout, shards) == 0)
    victim, ledger = next(agents), scene.cluster.hosts[0].dir / "ledger"
    victim.tell("finish", last_call=victim.turn()).ok()
    save(checkpoint := scene.checkpoint().take(), location).ok()
    rows, first = listing(scene.cluster, checkpoint.path + ROWS), ledger / "shard-0000.log"

    def offloaded():
        with suppress(frames.BadFrame):  # The log is being written.
            found = (fact for frame in frames.split(first.read_bytes(), 0) for fact in frame.facts)
            return next((fact.locator for fact in found if type(fact) is Offloaded), None)

    locator = until(offloaded, "its record")
    while len(list(ledger.glob("shard-0000*.log"))) < 4:
        (agent := next(agents)).messages[0]["content"] = b64encode(random.randbytes(600_000)).decode()
        agent.turn()
    scene.cluster.stop()
    data = bytearray(shutil.copy(first, scene.cluster.dir.with_name("backup")).read_bytes())
    data[frames.HEADER_SIZE + (locator.record.entry if what == "record" else locator.oldest)] ^= 1
    first.write_bytes(data)
    return scene, checkpoint, rows


@pytest.mark.parametrize("what", ["row", "record"])
def test_a_load_makes_a_damaged_checkpoint_readable(new_scene, tmp_path, what):
    scene, checkpoint, rows = damaged(new_scene, tmp_path / "archive", what)
    scene.cluster.start()
    loaded(scene, checkpoint, tmp_path / "archive").restore().ok()
    assert listing(scene.cluster, checkpoint.path + ROWS) == rows
    assert listing(scene.cluster, scene.checkpoint().take().path + "/calls")[0]["id"] == rows[0]["id"]


def test_a_resume_takes_the_archive_s_copy_of_a_checkpoint_with_a_lost_row(new_scene, tmp_path):
    scene, checkpoint, rows = damaged(new_scene, tmp_path / "archive", "row")
    scene.cluster.start()
    assert b"calls_lost" in scene.cluster.get(checkpoint.path + ROWS).body
    assert client(scene).resume(tmp_path / "archive").source == "archive"
    assert listing(scene.cluster, checkpoint.path + ROWS) == rows
    assert client(scene).resume(tmp_path / "archive").source == "cluster"


def test_a_run_that_goes_on_beside_such_a_load_still_knows_what_it_has_lost(new_scene, tmp_path):
    scene, checkpoint, [row] = damaged(new_scene, tmp_path / "archive", "record")
    cluster, victim = scene.cluster, f"/v1/rollouts/{row['rollout']}"
    cluster.start()
    between = scene.checkpoint().take()
    loaded(scene, checkpoint, tmp_path / "archive")
    assert listing(cluster, checkpoint.path + ROWS) == [row]
    assert cluster.get(f"{victim}/calls").error == (500, "calls_lost")
    between.restore().ok()
    assert cluster.post(f"{victim}/finish").error == (500, "calls_lost")
    assert b"calls_lost" in cluster.get(f"{between.path}/calls").body
    checkpoint.restore().ok()
    assert [each["id"] for each in listing(cluster, f"{victim}/calls")] == [row["id"]]


@pytest.mark.parametrize("after_a_load", [False, True])
def test_deleting_a_lost_rollout_frees_its_segment(new_scene, tmp_path, after_a_load):
    scene, checkpoint, [row] = damaged(new_scene, tmp_path / "archive", "record")
    cluster = scene.cluster
    cluster.start()
    if after_a_load:
        loaded(scene, checkpoint, tmp_path / "archive")
    cluster.request("DELETE", f"/v1/rollouts/{row['rollout']}").ok()
    rows = listing(cluster, scene.checkpoint().take().path + "/calls")
    assert rows and row["rollout"] not in {each["rollout"] for each in rows}
    cluster.request("DELETE", checkpoint.path).ok()
    until(lambda: not (cluster.hosts[0].dir / "ledger/shard-0000.log").exists(), cluster.logs)
    rollbook("verify", "--dir", cluster.dir)


@pytest.mark.parametrize("after_a_load", [False, True])
def test_a_lost_rollout_is_deleted_after_a_restore_of_its_first_checkpoint(new_scene, tmp_path, after_a_load):
    scene, checkpoint, [row] = damaged(new_scene, tmp_path / "archive", "record")
    cluster = scene.cluster
    cluster.start()
    checkpoint.restore().ok()
    if after_a_load:
        between = scene.checkpoint().take()
        loaded(scene, checkpoint, tmp_path / "archive")
        between.restore().ok()
    cluster.request("DELETE", f"/v1/rollouts/{row['rollout']}").ok()
    call = scene.agent().turn()
    save(later := scene.checkpoint().take(), tmp_path / "archive").ok()
    assert [each["id"] for each in listing(cluster, f"{later.path}/calls")] == [call]


def test_a_checkpoint_that_was_given_up_is_saved_once_its_rows_are_back(new_scene, tmp_path):
    scene, checkpoint, [row] = damaged(new_scene, tmp_path / "former", "row")
    cluster, location = scene.cluster, tmp_path / "archive"
    segment = cluster.dir / "h0/ledger/shard-0000.log"

    def wait_for(each):
        until((location / f"checkpoints/{each.name}.manifest").exists, cluster.logs)

    cluster.add_options("--archive", location)
    cluster.start()
    cluster.request("DELETE", f"/v1/rollouts/{row['rollout']}").ok()
    wait_for(scene.checkpoint().take())
    assert not files(location, f"checkpoints/{checkpoint.name}.*")
    cluster.stop()
    shutil.copy(cluster.dir.with_name("backup"), segment)
    cluster.start()
    scene.checkpoint().take()
    wait_for(checkpoint)
    rollbook("archive", "verify", location)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("returns", ["whole", "empty", "thawed"])
def test_a_load_gives_up_no_record_that_an_absent_host_may_have(new_scene, tmp_path, returns):
    location = tmp_path / "archive"
    scene, checkpoint, rows = damaged(new_scene, location, "record", hosts=3, options=["--rebuild-after", 2])
    cluster = scene.cluster
    first, second = (cluster.dir / host / "ledger/shard-0000.log" for host in ("h0", "h1"))
    rotted, sound = first.read_bytes(), cluster.dir.with_name("backup").read_bytes()
    at = next(at for at, byte in enumerate(sound) if byte != rotted[at])
    first.write_bytes(sound)
    cluster.start()
    cluster.wait_until_healthy()
    unsaved, away, worker = scene.checkpoint().take(), cluster.hosts[2], cluster.hosts[0].workers[0]
    away.freeze() if returns == "thawed" else away.kill()
    until(lambda: len(cluster.get("/v1/status", at=worker).ok()["shards"][0]["copies"]) == 2, cluster.logs)
    for segment in first, second:
        with segment.open("r+b") as file:
            file.seek(at)
            file.write(rotted[at : at + 1])

    def refusal():
        answer = cluster.post(f"{checkpoint.path}/load", at=worker, whole=True, **{"from": str(location)})
        return answer.json.get("error", {}).get("message", "")

    assert "Host h2 does not answer" in refusal()
    deletion = cluster.request("DELETE", f"/v1/rollouts/{rows[0]['rollout']}", at=worker)
    assert deletion.error == (500, "calls_lost")
    if returns == "empty":
        shutil.rmtree(away.dir / "ledger")
    away.thaw() if returns == "thawed" else away.restart()
    until(lambda: not refusal(), cluster.logs)
    wanted = checkpoint if returns == "empty" else unsaved
    body = cluster.get(f"{wanted.path}/calls", at=worker).body
    assert rows[0]["id"].encode() in body and b"calls_lost" not in body

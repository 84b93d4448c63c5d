"""Loading into a cluster whose only copy of an old segment is damaged."""

from base64 import b64encode
from contextlib import suppress
from random import Random

import pytest

from rollbook.core.cluster.placement import shard_of
from rollbook.core.facts import Shelved
from rollbook.core.shard import frames
from tests.archives.support import listing, load, loaded, save
from tests.support.waiting import until

ROWS = "/calls?include=reply,tokens"


def damaged(new_scene, location, what):
    """A stopped cluster, a saved checkpoint of which it has lost a `row` or a `record`, and its rows."""
    scene, random = new_scene(), Random(0)
    agents = (agent for agent in iter(scene.agent, None) if shard_of(agent.rollout, 2) == 0)
    victim, ledger = next(agents), scene.cluster.hosts[0].dir / "ledger"
    victim.tell("finish", last_call=victim.turn()).ok()
    save(checkpoint := scene.checkpoint().take(), location).ok()
    rows, first = listing(scene.cluster, checkpoint.path + ROWS), ledger / "shard-0000.log"

    def shelved():
        with suppress(frames.BadFrame):  # The log is being written.
            found = (fact for frame in frames.split(first.read_bytes(), 0) for fact in frame.facts)
            return next((fact.card for fact in found if type(fact) is Shelved), None)

    card = until(shelved, "its record")
    while len(list(ledger.glob("shard-0000*.log"))) < 4:
        (agent := next(agents)).messages[0]["content"] = b64encode(random.randbytes(600_000)).decode()
        agent.turn()
    scene.cluster.stop()
    data = bytearray(first.read_bytes())
    data[frames.HEADER_SIZE + (card.record.entry if what == "record" else card.oldest)] ^= 1
    first.write_bytes(data)
    return scene, checkpoint, rows


@pytest.mark.parametrize(
    "what",
    [
        "row",
        pytest.param("record", marks=pytest.mark.xfail(strict=True, reason="A load replaces no record.")),
    ],
)
def test_a_load_makes_a_damaged_checkpoint_readable(new_scene, tmp_path, what):
    scene, checkpoint, rows = damaged(new_scene, tmp_path / "archive", what)
    scene.cluster.start()
    loaded(scene, checkpoint, tmp_path / "archive").restore().ok()
    assert listing(scene.cluster, checkpoint.path + ROWS) == rows


def test_a_load_that_meets_a_lost_record_says_what_to_do_and_keeps_the_checkpoint(new_scene, tmp_path):
    scene, checkpoint, _ = damaged(new_scene, tmp_path / "archive", "record")
    scene.cluster.start()
    answer = load(scene, checkpoint, tmp_path / "archive")
    assert answer.error == (500, "ledger_damaged")
    assert "into a new cluster" in answer.json["error"]["message"]
    assert checkpoint.show()["state"] == "committed"

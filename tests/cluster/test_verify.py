"""`rollbook verify` on a real cluster whose files are damaged under it."""

import base64
import json
import os
import sqlite3
import subprocess
from contextlib import closing, suppress
from random import Random

import pytest

from rollbook.adapters.storage.index import Database
from rollbook.client import Rollbook
from rollbook.core.cluster.placement import shard_of
from rollbook.core.facts import Offloaded
from rollbook.core.shard.storage import frames
from tests.support.cluster import ROLLBOOK, SHARDS
from tests.support.waiting import until

SHARD = 0


class Ledger:
    """One shard has three segments or more, of which the first is settled, and rollouts in its index."""

    def __init__(self, scene):
        self.cluster, self.book = scene.cluster, Rollbook.from_dir(scene.cluster.dir)
        self.scene, self.agents, random = scene, [], Random(0)
        while len(self.segments(0)) < 3 or not all(map(self.has_locators, range(3))):
            if shard_of((agent := scene.agent()).rollout, SHARDS) == SHARD:
                agent.messages[0]["content"] = base64.b64encode(random.randbytes(600_000)).decode()
                agent.turn()
                agent.tell("finish").ok()
                self.agents.append(agent)
                if len(self.agents) == 1:  # It is indexed only if it is offloaded before the second segment.
                    self._await_offloading(agent.rollout)
        self.checkpoint = scene.checkpoint().take()
        self.rows = self.checkpoint.kinds()

    def _await_offloading(self, rollout):
        def offloaded():
            with suppress(frames.BadFrame):  # The log is being written.
                found = frames.split(self.segments(0)[0].read_bytes(), 0)
                return any(
                    type(f) is Offloaded and f.rollout == rollout for each in found for f in each.facts
                )

        until(offloaded, "a rollout's record")

    def segments(self, host):
        files = (self.cluster.hosts[host].dir / "ledger").glob(f"shard-{SHARD:04}*.log")
        return sorted(files, key=lambda file: int(file.stem.partition(".")[2] or 0))

    def index(self, host):
        return self.cluster.hosts[host].dir / f"ledger/shard-{SHARD:04}.index"

    def has_locators(self, host):
        with closing(sqlite3.connect(self.index(host))) as database:
            return database.execute("SELECT 1 FROM items_3 WHERE key >= x'72'").fetchone()

    def verify(self, *options):
        command = [ROLLBOOK, "verify", "--dir", self.cluster.dir, "--mib-s", "1000", *options]
        return subprocess.run(command, capture_output=True, text=True)

    def findings(self, code):
        done = self.verify("--json")
        assert done.returncode == code, done.stdout + done.stderr
        return json.loads(done.stdout)["findings"]

    def assert_sound(self):
        until(lambda: not self.book.status().problems(), "a whole cluster")
        assert self.findings(0) == []
        assert self.checkpoint.kinds() == self.rows


@pytest.fixture
def ledger(own_scene):
    return Ledger(own_scene)


def flip(path, at):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)


def brief(findings):
    return sorted((each["host"], each["kind"], each["outcome"]) for each in findings)


def test_old_segments_are_mended_while_the_keepers_run(ledger):
    done = ledger.verify()
    assert (done.returncode, done.stderr) == (0, "")
    assert f"{3 * SHARDS} copies of {SHARDS} shards" in done.stdout
    assert "1 checkpoints: no damage" in done.stdout

    first = [ledger.segments(host)[0] for host in range(3)]
    sound = first[0].read_bytes()
    flip(first[0], len(sound) - 9)
    os.truncate(first[1], len(sound) // 2 + 5_000_000)
    assert brief(ledger.findings(0)) == [("h0", "log", "repaired"), ("h1", "log", "repaired")]
    assert [file.read_bytes() == sound for file in first] == [True] * 3

    first[2].unlink()
    assert brief(ledger.findings(0)) == [("h2", "log", "repaired")]
    assert first[2].read_bytes() == sound
    ledger.assert_sound()


def test_the_newest_segment_is_fetched_again(ledger):
    last = ledger.segments(1)[-1]
    sound = last.read_bytes()
    flip(last, len(sound) // 2)
    assert brief(ledger.findings(0)) == [("h1", "log", "repaired")]
    assert last.read_bytes().startswith(sound)
    ledger.assert_sound()

    ledger.segments(2)[-1].unlink()
    assert brief(ledger.findings(0)) == [("h2", "log", "repaired")]
    ledger.assert_sound()


def test_a_copy_that_differs_under_sound_checksums_is_outvoted(ledger):
    file = ledger.segments(2)[0]
    sound = file.read_bytes()
    frame = next(each for each in frames.split(sound, 0) if len(each.rows) > 1000)
    forged = frames.encode(frame.term, frame.start, frame.confirmed, frame.facts, bytes(len(frame.rows)))
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), forged, frame.start)
    assert brief(ledger.findings(0)) == [("h2", "copies", "repaired")]
    assert file.read_bytes() == sound
    ledger.assert_sound()


def test_every_copy_of_an_index_is_made_again_in_turn(ledger):
    ledger.cluster.hosts[0].kill()  # A running keeper would miss its root, and need no `verify`.
    forgetful = Database(ledger.index(0))  # Its digests stay sound.
    forgetful.write({forgetful.scan(b"n", b"o", 1)[0][0]: None})
    del forgetful
    ledger.cluster.hosts[0].restart()
    ledger.cluster.wait_until_healthy()
    until(lambda: not ledger.book.status().problems(), "a whole cluster")
    with closing(sqlite3.connect(ledger.index(1))) as database, database:
        key, locator = database.execute("SELECT key, value FROM items_3 WHERE key >= x'72'").fetchone()
        database.execute(
            "UPDATE items_3 SET value = ? WHERE key = ?", [locator[:-1] + bytes([locator[-1] ^ 1]), key]
        )
    ledger.index(2).unlink()
    found, every = brief(ledger.findings(0)), [(f"h{n}", "index", "repaired") for n in range(3)]
    # Any read meets the flipped bit, so its keeper may have stopped for it before `verify` looked.
    by_itself = "index is unusable" in (ledger.cluster.hosts[1].dir / "node.log").read_text()
    assert found == every or (by_itself and found == every[::2])
    ledger.assert_sound()


def test_damage_to_all_three_copies_is_named(ledger):
    for host in range(3):
        flip(ledger.segments(host)[0], 100_000)
    findings = ledger.findings(1)
    assert brief(findings) == [(f"h{n}", "log", "unrepaired") for n in range(3)]
    for each in findings:
        assert (each["rollouts"], each["checkpoints"]) == (
            [ledger.agents[0].rollout],
            [ledger.checkpoint.name],
        )
    assert f"rollouts with lost rows: {ledger.agents[0].rollout}" in ledger.verify().stdout
    assert ledger.scene.agent().turn()

    flip(ledger.segments(1)[0], 100_000)  # As if from a backup.
    assert all(each["outcome"] == "repaired" for each in ledger.findings(0))
    ledger.assert_sound()


def test_a_host_that_is_down_leaves_the_answer_open(own_scene):
    own_scene.agent().turn()
    own_scene.cluster.hosts[2].kill()
    command = [ROLLBOOK, "verify", "--dir", own_scene.cluster.dir]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 5
    assert done.stdout.count(" on h2: Its keeper does not answer") == SHARDS
    assert f"{2 * SHARDS} copies" in done.stdout

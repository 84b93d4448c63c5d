"""Bytes that were stored once, and what they mean. Every later release must read them the same way."""

import json
import sqlite3
from pathlib import Path

from msgspec import msgpack, structs

from rollbook.adapters.storage.index import Database
from rollbook.core import facts
from rollbook.core.asked import Asked
from rollbook.core.call import DELIVERED, TAKEN, Adoption, Call, Claim, Incarnation, Sighting, Stamp, Stored
from rollbook.core.cluster.placement import Placement
from rollbook.core.lineage import HistoryDigest, Link, Quote
from rollbook.core.saved import Place, SavedCall
from rollbook.core.shard.state import legacy_snapshots, summary
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.disk_index import DiskIndex
from rollbook.core.shard.state.roll import Roll, RolloutHold
from rollbook.core.shard.state.rollout import Rollout, from_record
from rollbook.core.shard.state.summary import Block, Summary, Timeline
from rollbook.core.shard.storage import frames
from rollbook.core.tally import Tally

STORED = json.loads(Path(__file__).with_name("formats.json").read_text())

# Fields go by name and differ in value, so that a change in their order shows.
ENDED = facts.Ended(rollout="r", ending="finished", epoch=5, metadata=b"{}")
LOCATOR = facts.Locator(
    rollout="r", number=1, record=Stored(entry=2, size=3, crc=4), oldest=5, size=6, calls=7,
    places=(8, 9), timeline=10, changed_in=11, pin=(-12, 13),
)  # fmt: skip
SHARED = dict(  # noqa: C408
    id="a", worker="h0/w0", request=b"q", key=b"k", parent=Link("verified", "p"),
    stamp=Stamp(epoch=1, held=True), steps=b"s", history_digest=HistoryDigest(b"c", b"i", b"r"), basis=b"b",
    weight_version="v", acked_in=2, quoted_in=3, delivery=4,
)  # fmt: skip
SAVED = SavedCall(**SHARED, size=5, crc=6, place=Place(pack="0" * 32, offset=7))
FACTS = [
    facts.Deleted(rollout="r", epoch=1),
    facts.Relocated(rollout="r", moves={1: 2}),
    facts.Offloaded(rollout="r", number=1, was=None, locator=LOCATOR),
    facts.Revived(locator=LOCATOR, record=b"record"),
    facts.Released(timeline=1, epoch=2),
    facts.Trimmed(start=3),
    facts.Imported(timeline=-1, rollouts=[facts.SavedRollout(id="r", ended=ENDED, calls=[SAVED])]),
    facts.Frozen(timeline=-1, epoch=2),
    facts.Snapshot(terms=[(1, 0), (3, 90)]),
]
FACTS_2 = [
    facts.Struck(number=1, epoch=2, tally=Tally(rows=3, held=4, digest=5)),
    facts.Stowed(
        timeline=-1,
        locators=[structs.replace(LOCATOR, deletions=((14, 15),))],
        tallies={Stamp(2): Tally(3)},
        delivery=4,
    ),
]
CALL = Call(
    **SHARED, rollout="r", state=DELIVERED, cause="taken", stored=Stored(5, 6, 7), has_child=True,
    claim=Claim(attempt="t", holder=Incarnation("h1/w0", 8), stamp=Stamp(9), permitted=10, retry=11),
    retried=False, restored_leaf=True, loaded_from=("pack", 12), arrived_in=13,
    trail=(Sighting(event=TAKEN, cause="taken", worker="h2/w0", epoch=14, sending=Stamp(15)),),
    troubled_in=14,
)  # fmt: skip
BRANCH = Branch(
    calls={"a": CALL}, other_attempts={"t": "a", "u": None}, ended=ENDED, place=1, deleted_in=6, begun_in=13
)
ROLLOUT = Rollout(
    id="r", number=1, branches={2: BRANCH}, obeyed=("x",), changed_in=3, size=4, oldest=5, resting=True,
    buried=6, obeyed_in=2,
)  # fmt: skip
TIMELINE = Timeline(
    base=facts.Restored(2, 9, 1, 4), tallies={Stamp(1): Tally(rows=-2, held=3, digest=2**64 - 1)},
    seals={4: 5}, dormant=True, released={6}, bare_until=4,
)  # fmt: skip
SUMMARY = Summary(
    cluster="c", serial=1, timeline=2, timelines={2: TIMELINE}, open_epoch=3, numbered=4, endings=5,
    arrivals=6, ticks=7, lost_sends=8, blocks={9: Block(rollouts=10, changed_in=11)}, start=12, live_bytes=13,
)  # fmt: skip


def test_the_facts_of_deletion_compaction_and_loading():
    frame = frames.decode(bytes.fromhex(STORED["frame"]), 0, 100)
    assert frame.facts == FACTS
    assert [fact[0] for fact in msgpack.decode(frame.packed_facts)] == list(range(14, 23))


def test_the_end_of_a_sweep():
    assert msgpack.decode(bytes.fromhex("921803"), type=facts.Fact) == facts.Swept(released=3, pinned=True)
    assert msgpack.decode(bytes.fromhex("931803c2"), type=facts.Fact) == facts.Swept(released=3, pinned=False)


def test_what_a_locator_says_of_a_branch():
    past = facts.Past(
        timeline=1, first=2, tallies=((3, Tally(4, 0, 5)),), ended=(6, "finished"), deleted_in=7
    )
    stored = [1, 2, [[3, [4, 0, 5]]], [6, "finished"], 7]
    locator = [*msgpack.decode(msgpack.encode(LOCATOR))[:12], None, None, [stored]]
    assert msgpack.decode(msgpack.encode(locator), type=facts.Locator) == structs.replace(
        LOCATOR, pasts=(past,)
    )


def test_a_record():
    assert from_record(bytes.fromhex(STORED["record"])) == ROLLOUT


def test_a_snapshot(monkeypatch):
    monkeypatch.setattr(
        legacy_snapshots, "from_format_1", lambda *_: None
    )  # These fields make no history together.
    book = Book(snapshot=bytes.fromhex(STORED["snapshot"]))
    assert (book.summary, book.rollouts, book.unsettled) == (SUMMARY, {"r": ROLLOUT}, {"a": CALL})


def test_a_snapshot_of_format_1_loses_no_rollout_to_resume(monkeypatch):
    monkeypatch.setattr(summary, "BLOCK_ROLLOUTS", 2)
    for stored in json.loads(Path(__file__).with_name("snapshots_1.json").read_text()):
        book = Book(snapshot=bytes.fromhex(stored["snapshot"]))
        assert set(stored["live"]) <= book.present.unended.keys()
        for timeline, epoch, live in stored["checkpoints"]:
            assert set(live) <= set(book.summary.timelines[timeline].resumable_in(epoch))


def test_what_format_2_added():
    assert frames.decode(bytes.fromhex(STORED["frame_2"]), 0, 100).facts == FACTS_2
    timeline = Book(snapshot=bytes.fromhex(STORED["snapshot_2"])).present
    assert (timeline.unended, timeline.resumable_in(4)) == ({1: 2, 3: summary.NEVER}, [5, 6, 300])


EVIDENCE = dict(unconfirmed=(1, 2), left_behind=(3,), tries=((4, 5),))  # noqa: C408
TOMBSTONE = facts.Tombstone(rollout="r", deletions=((1, "finished", 2, 3),), echoes=b"echo")
EVIDENCE_FACTS = [
    facts.Restored(timeline=1, first_epoch=2, base_timeline=-3, base_epoch=4, taken_in=5),
    facts.Sealed(epoch=1, lists_begun=True),
    facts.Moved("r", "a", TAKEN, "taken", DELIVERED, Stamp(1), by="w", sent=2),
    structs.replace(ENDED, named_last_call=True),
    facts.Imported(
        -1, [facts.SavedRollout("r", None, [structs.replace(SAVED, **EVIDENCE)], begun_in=6, without=True)]
    ),
    facts.Began(rollout="r", epoch=1),
    facts.Unconfirmed(rollout="r", call="a", epoch=1, on=True),
    facts.LeftBehind(rollout="r", calls=["a"], epoch=1),
    facts.Used(rollout="r", call="a", epoch=1),
    facts.Counted(rollout="r", call="a", epoch=1, retry=2),
    facts.Displaced(rollout="r", attempt="t"),
    facts.Excluded(rollout="r", epoch=1),
    facts.Buried(tombstone=TOMBSTONE, replaced=4),
    facts.Exhumed(tombstone=TOMBSTONE),
    facts.Reburied(tombstones=[TOMBSTONE], since=4),
]
RECORD_2 = Rollout(
    "r",
    1,
    {2: Branch({"a": structs.replace(CALL, **EVIDENCE, inherited=True, went_back=True)}, begun_in=6)},
    echoes=b"echo",
)


def test_evidence_and_tombstones():
    assert frames.decode(bytes.fromhex(STORED["evidence"]), 0, 100).facts == EVIDENCE_FACTS
    assert from_record(bytes.fromhex(STORED["record_2"])) == RECORD_2


ROLL_FACTS = [
    facts.RollOpened(epoch=1),
    facts.RollEnded(),
    facts.Held(rollout="r", attempts=["a"]),
    facts.Lapsed(rollout="r"),
    facts.RolloutCut(rollout="r", number=2, released=["a"]),
    facts.Doubted(rollout="r", calls=["a"]),
    facts.Dismissed(numbers=[3]),
]
ROLL = Roll(
    epoch=1, uncut={2}, holds={"r": RolloutHold(token=3, attempts=["a"])}, cuts={"s": 4}, released={"b"},
    outside={5}, doubted={"t"}, kept={"c"}, ended=6, lapses=7,
)  # fmt: skip


def test_a_roll():
    stored = "9792320191339334a17291a1619235a1729436a1720291a1619337a17291a16192389103"
    assert msgpack.decode(bytes.fromhex(stored), type=list[facts.Fact]) == ROLL_FACTS
    stored = "9a01910281a172920391a16181a1730491a162910591a17491a1630607"
    assert msgpack.decode(bytes.fromhex(stored), type=Roll) == ROLL
    hold = RolloutHold(token=3, attempts=[], quoted=["a"], acked=["b"])
    assert msgpack.decode(bytes.fromhex("94039091a16191a162"), type=RolloutHold) == hold
    postponed = facts.ProofPostponed(rollout="r", quoted=["a"], acked=["b"], epoch=2)
    assert msgpack.decode(bytes.fromhex("9539a17291a16191a16202"), type=facts.Fact) == postponed


def test_adoption():
    stored = "93943ca172a161c3943da172a162a161933ea172a162"
    assert msgpack.decode(bytes.fromhex(stored), type=list[facts.Fact]) == [
        facts.Orphaned(rollout="r", call="a", on=True),
        facts.Adopted(rollout="r", call="b", source="a"),
        facts.Interrupted(rollout="r", call="b"),
    ]
    assert msgpack.decode(bytes.fromhex("95a161c3a162c2c3"), type=Adoption) == Adoption(
        source="a", orphaned=True, adopter="b", given_up=False, interrupted=True
    )


QUOTE = Quote(call="p", gist=b"g")
KEPT = dict(  # noqa: C408
    quote=QUOTE,
    resent=True,
    superseded_by="b",
    history_digest=HistoryDigest(b"c", b"i", b"r", gist=b"g", tokens=b"t"),
)
UNANSWERED = {b"q": [b"k", None]}
FACTS_4 = [
    facts.Arrived(
        "r", "a", Incarnation("w", 1), 2, b"q", None, Link("root"), None, quote=QUOTE, outdates=("b",)
    ),
    facts.LeftBehind(rollout="r", calls=["a"], epoch=1, by="b"),
    facts.Used(rollout="r", call="a", epoch=1, replayed=True),
    facts.ProofPostponed("r", [], [], 1, read=["a"], behind={"b": True}),
    facts.Joined(rollout="r", attempt="t"),
    facts.Imported(
        -1, [facts.SavedRollout("r", None, [structs.replace(SAVED, **KEPT)], unanswered=UNANSWERED)]
    ),
]
CALLS_3 = {
    "a": structs.replace(CALL, **KEPT, replayed_in=1, went_on=True, went_back=True),
    "b": structs.replace(CALL, id="b", diverged=True, went_on=True),
    "c": structs.replace(CALL, id="c", outdated=True),
}
RECORD_3 = Rollout("r", 1, {2: Branch(CALLS_3, begun_in=6, unanswered=UNANSWERED)}, ("x",), obeyed_in=7)


def test_quotes_and_what_a_restore_keeps():
    assert frames.decode(bytes.fromhex(STORED["frame_4"]), 0, 100).facts == FACTS_4
    assert from_record(bytes.fromhex(STORED["record_3"])) == RECORD_3
    hold = RolloutHold(token=3, attempts=[], read=["a"], behind={"b": True}, discarded=["c"])
    assert msgpack.decode(bytes.fromhex("970390909091a16181a162c391a163"), type=RolloutHold) == hold


def test_late_tries():
    fact = facts.Overtaken(rollout="r", attempt="t", request=b"q", retry=1)
    assert msgpack.decode(bytes.fromhex("9525a172a174c4017101"), type=facts.Fact) == fact
    branch = Branch({"a": structs.replace(CALL, unseen_tries=2)}, begun_in=6, turned_away=((b"q", 1),))
    assert from_record(bytes.fromhex(STORED["late_tries"])) == Rollout("r", 1, {2: branch})


def test_a_requests_proofs_and_an_endings_life():
    def decode(stored, kind=facts.Fact):
        return msgpack.decode(msgpack.encode(stored), type=kind)

    stored = [1, 2, 3, 4, True, "k", ["q"], ["m"], ["e"]]
    asked = Asked(
        epoch=1,
        tick=2,
        timeline=3,
        life=4,
        from_this_life=True,
        key="k",
        quoted=("q",),
        marked=("m",),
        echoed=("e",),
    )
    arrived = [5, "r", "a", ["w", 1], 2, b"q", None, {"link": "root"}, None, b"", None, 0, None, [], False, 0]
    assert decode([*arrived, False, None, stored]).asked == asked
    assert decode([6, "r", "a", "t", ["w", 1], None, 0, stored]).asked == asked
    assert decode(["r", None, [], 0, False, {}, 0, b"", [stored]], facts.SavedRollout).unkept == (asked,)
    assert decode([57, "r", [], [], 1, [], {}, [["a", 2]]]).asked == [("a", 2)]
    assert decode([39, "r"]) == facts.Rekeyed(rollout="r")
    ended = structs.replace(ENDED, timeline=2, life=3, one_agent=True)
    assert decode([12, "r", "finished", 5, b"{}", False, 2, 3, True]) == ended
    named = [12, "r", "finished", 5, b"{}", False, 2, 3, True, None, "k"]
    assert decode(named) == structs.replace(ended, agent="k")
    assert decode([*named, [4, 5]]) == structs.replace(ended, agent="k", made_for=(4, 5))


def test_an_index(tmp_path):
    with sqlite3.connect(tmp_path / "i") as connection:
        connection.executescript("\n".join(STORED["index"]))
    connection.close()
    index = Database(tmp_path / "i")
    index.inherit(True)
    disk_index = DiskIndex(index)
    assert disk_index.locator("r") == LOCATOR
    assert (disk_index.by_number(0, 9), disk_index.by_age(9)) == ([(1, "r")], [(5, "r")])
    assert disk_index.by_ending(0, 9) == [(8, "r"), (9, "r")]


def test_a_placement_of_the_first_version_has_declined_nothing():
    stored = {"voters": ["a", "b"], "term": 2, "leader": "b", "home": "a", "format": 1}
    placement = msgpack.decode(msgpack.encode(stored), type=Placement)
    assert (placement.favourite, placement.leader, placement.is_declined) == ("a", "b", False)

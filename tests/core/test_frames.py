import zlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rollbook.core import facts
from rollbook.core.call import DELIVERED, TAKEN, Incarnation, Stamp
from rollbook.core.lineage import HistoryDigest, Link
from rollbook.core.shard.storage import frames

FACTS = [
    facts.Elected("c"),
    facts.Aligned(2),
    facts.Restored(2, 9, 1, 4),
    facts.Sealed(4),
    facts.Arrived("r", "a", Incarnation("h0/w0", 3), 4, b"q", None, Link("verified", "p"), None),
    facts.Claimed("r", "a", "b", Incarnation("h0/w0", 3), b"k"),
    facts.Recorded("r", "a", HistoryDigest(b"c", b"i", b""), b"b", 3, 7),
    facts.Permitted("r", "a", Stamp(4, held=True)),
    facts.Moved("r", "a", TAKEN, "taken", DELIVERED, Stamp(4)),
    facts.Acked("r", "a", 5),
    facts.Withdrawn("r", "b"),
    facts.Ended("r", "finished", 5, b"{}"),
    facts.Obeyed("r", "x"),
]
FRAME = frames.encode(7, 100, 60, FACTS, b"row")
# Written by the first release. Every later one must read it the same way.
FORMAT_1 = bytes.fromhex(
    "52424c762fcbbd010700000064000000000000003c0000000000000003000000ac000000726f779d9201a163920202950302"
    "0901049204049905a172a16192a568302f77300304c40171c083a46c696e6ba87665726966696564a26964a170a672656173"
    "6f6ec0c09606a172a161a16292a568302f773003c4016b9707a172a16193c40163c40169c400c4016203079408a172a16192"
    "04c39709a172a161a574616b656ea574616b656e029204c2940aa172a16105930ba172a162950ca172a866696e6973686564"
    "05c4027b7d930da172a178"
)


def test_format_1_is_read_as_it_was_written():
    frame = frames.decode(FORMAT_1, 0, 100)
    assert (frame.term, frame.start, frame.end, frame.confirmed) == (7, 100, 100 + len(FORMAT_1), 60)
    assert frame.facts == FACTS


def test_every_flipped_bit_is_noticed():
    for bit in range(8 * len(FRAME)):
        damaged = bytearray(FRAME)
        damaged[bit // 8] ^= 1 << bit % 8
        with pytest.raises(frames.BadFrame):
            frames.decode(bytes(damaged), 0, 100)


def test_a_torn_frame_ends_the_sound_ones():
    second = frames.encode(7, 100 + len(FRAME), 60, [])
    for kept in range(len(second)):
        assert [frame.start for frame in frames.split(FRAME + second[:kept], 100)] == [100]
    assert len(frames.split(FRAME + second, 100)) == 2


def test_a_sound_frame_in_the_wrong_place_is_bad():
    with pytest.raises(frames.BadFrame):
        frames.decode(FRAME, 0, 101)


def test_a_newer_format_is_not_taken_for_damage():
    checked = bytes([frames.FORMAT + 1]) + FRAME[8:]
    with pytest.raises(frames.NewerFormat):
        frames.decode(frames.MAGIC + zlib.crc32(checked).to_bytes(4, "little") + checked, 0, 100)


@settings(derandomize=True)
@given(st.binary())
def test_noise_is_no_frame(noise):
    with pytest.raises(frames.BadFrame):
        frames.split(frames.MAGIC + noise, 0)

"""The native module does what its plain reference does, within its buffers, and frees what it makes."""

import gc
import random
import shutil
import socket
import struct
import sys
from contextlib import suppress
from itertools import pairwise, product

import _rollbook_native as native
import pytest

from tests.native import fuzz, reference, writes
from tests.native.inputs import BROKEN, NUMBERS, SOUND, SURROGATES, case
from tests.support.tools import missing


def test_the_installed_module_agrees_with_the_reference():
    rng = random.Random(0)
    taken = sum(reference.compare(case(rng)) for _ in range(5000))
    assert 2000 < taken < 4000


def test_every_escape_is_read_alike_at_every_place_in_a_block():
    for piece in SOUND + SURROGATES + BROKEN[:10]:
        for before in range(50, 135):
            text = b'"%b%b"]%b' % (b"x" * before, piece, b" " * 130 * (before % 3 > 0))
            assert reference.compare(b"\x00\x01\x01\x00" + text) == (piece in SOUND)


def test_a_column_has_each_objects_value_as_it_was_written():
    text = b'x[{"b":{"a":1},"a":-0.5e-3} , {"a":0,"a": [true,"\\u00e9"],"c":null}],'
    assert native.column(text, 2, 1, b"a") == (b'[-0.5e-3, [true,"\\u00e9"]]', len(text) - 1)
    for broken in (
        b"]",
        b"{}]",
        b'{"a":01}]',
        b'{"a":1.}]',
        b'{"a":1,"\\u0061":2}]',
        b'{"a":[[]]}]',
        b'{"a":1}',
    ):
        with pytest.raises(ValueError, match="not a list of objects"):
            native.column(broken, 0, 1, b"a")


def test_scores_are_ranked_and_are_the_floats_that_were_written():
    first = b'{"i":7,"s":-2.0,"r":2,"l":[{"i":7,"s":-2.0,"r":2}'
    text = first + b',{"i":8,"s":-1.1920928955078125e-07,"r":1},{"i":9,"s":-9999.0,"r":3}]}]'
    arrays = struct.pack("I", 2), struct.pack("2I", 8, 7), struct.pack("2f", -(2**-23), -2)
    assert native.ranked(text, 0, reference.ENTRY, 5, -9999) == (*arrays, first + b"]}", len(text))


def test_integers_of_every_length_come_back_as_they_were():
    text = b"".join(each + b"," for each in NUMBERS)
    assert native.spelled(native.packed(text, 0)) == text


def test_a_sockets_option_is_the_kernels():
    with socket.socket() as sock:
        asked = socket.IPPROTO_TCP, socket.TCP_CONGESTION
        assert native.socket_option(sock.fileno(), *asked) == sock.getsockopt(*asked, 256).ljust(256, b"\0")
        native.set_socket_option(sock.fileno(), socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1234)
        assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 1234
    with pytest.raises(OSError, match="Bad file descriptor"):
        native.set_socket_option(-1, *asked, 0)
    with pytest.raises(OSError, match="Bad file descriptor"):
        native.socket_option(-1, *asked)


async def test_writes_are_whole_and_in_order_on_a_disk_that_is_short_interrupted_or_failing():
    await writes.compare(random.Random(3), 500)


@pytest.mark.parametrize(("offset", "split"), [(-1, 0), (0, -1), (0, 3), (2**63 - 1, 0)])
def test_a_write_outside_its_bytes_is_refused(offset, split):
    with pytest.raises(ValueError, match="out of range"):
        native.hand_in(-1, 1, -1, offset, b"ab", split)


@pytest.mark.parametrize("flags", [[], ["-U__SSE2__"]], ids=["as-built", "portable"])
def test_sanitizers_find_nothing(flags):
    if not shutil.which("cc") or not fuzz.HEADER.exists() or not fuzz.runtime("seeded").startswith("/"):
        missing("It needs cc with libasan, and Python's headers")
    fuzz.sanitized("seeded", 3000, flags)


def test_nothing_is_leaked_whether_the_text_is_taken_or_not():
    rng = random.Random(2)
    texts = [case(rng)[4:].lstrip(b"[") for _ in range(1000)]
    calls = [
        lambda text: native.items(text, 0, 3, 20, reference.PLACES, 9, lambda *both: both, float),
        lambda text: native.column(b'{"a":[%b}]' % text, 0, 9, b"a"),
        lambda text: native.packed(text, 0),
        lambda text: native.lists(b"[%b]]" % text[:-1], 0),
        native.spelled,
    ]

    def blocks_after_all():
        for text, call in product(texts, calls):
            with suppress(ValueError):
                call(text)
        gc.collect()
        return sys.getallocatedblocks(), sys.getrefcount(reference.PLACES["a"])

    blocks_after_all()
    # A leak shows in every pass. Other threads of this process allocate only now and then.
    blocks, references = zip(*(blocks_after_all() for _ in range(6)), strict=True)
    assert min(after - before for before, after in pairwise(blocks)) < 5 and len(set(references)) == 1


@pytest.mark.parametrize(("at", "levels"), [(-1, 9), (3, 9), (0, -1), (0, 100_000)])
def test_arguments_cannot_take_it_out_of_the_text_or_the_stack(at, levels):
    with pytest.raises(ValueError, match="out of range"):
        native.items(b"1]", at, levels, 9, {}, 9, print, int)


def test_a_short_list_of_numbers_is_taken_only_if_it_is_json():
    rng, taken = random.Random(0), 0
    for _ in range(20_000):
        items = rng.choices([b"0", b"7", b"10", b"255", b"", b"01", b"-1", b" 2"], [9] * 4 + [1] * 4, k=20)
        text = b'{"b":[%b],"a":1}]%b' % (b",".join(items[: rng.randrange(21)]), b" " * rng.randrange(50))
        got = reference._outcome(native.column, text, 0, 1, b"a")
        assert got == reference._outcome(reference.column, text, 0, 1, b"a"), text
        taken += got is not None
    assert 5000 < taken < 15_000

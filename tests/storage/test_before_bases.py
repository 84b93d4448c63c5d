"""Requests that were stored with no `base` give the verdicts that they gave then."""

import lzma

from msgspec import msgpack

from rollbook.core.shard.state import verdicts
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.storage import frames
from tests.storage.before_bases import STORED


def trained(found):
    return {id for id, (_, left_out, _) in found.items() if not left_out}


def test_checkpoints_in_frame_format_8_keep_their_verdicts():
    stories = msgpack.decode(lzma.decompress(STORED.read_bytes()))
    assert sum(len(checkpoints) for _, checkpoints in stories) > 1000
    for log, checkpoints in stories:
        book = Book()
        for frame in log:
            for fact in frames.decode(frame, 0, 0).facts:
                book.apply(fact, 0)
        known = book.find("r")
        for timeline, epoch, given in checkpoints if known else ():
            branch = book.derived(known, timeline, epoch)
            found = {id: list(verdict) for id, verdict in verdicts.judge(branch, epoch).items()}
            if found != given:  # That release's restores dropped this flag, and so masked proven replies.
                assert any(call.once_unconfirmed for call in branch.calls.values())
                assert trained(found) > trained(given)

"""The parent of a prompt of token ids, where a cluster would take too long to get there."""

from rollbook.core import limits
from rollbook.core.call import DELIVERED, Call, Stamp
from rollbook.core.commands import ListReplies, Replies
from rollbook.core.lineage import HistoryDigest, Link
from rollbook.core.shard.reads import replies
from rollbook.core.shard.state import tombstones
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.rollout import Rollout
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.fingerprints import token_lineage
from tests.core.story import Story


def rollout_of(*exchanges):
    calls = {}
    for prompt, reply in exchanges:
        made, id = Generation({}, rows.ids_text(prompt), reply, [-1.0] * len(reply)), f"call-{len(calls)}"
        call = calls[id] = Call(id, "r", "w", b"", None, Link("root"), Stamp(1), None, DELIVERED)
        call.history_digest, call.basis = (
            token_lineage.history_digest(made),
            rows.pack(b"{}", b"{}", made, None)[0],
        )
    return Rollout("r", 0, {1: Branch(calls)})


def fingerprint(ids, rollout):
    book = Story().book
    book.rollouts["r"] = rollout
    prompt, known = rows.ids_text(ids), replies.sent(book, ListReplies("r"))
    if known.sizes is not None:
        known = replies.sent(book, ListReplies("r", token_lineage.digests_at(prompt, known.sizes)))
    return token_lineage.read(b"", prompt, known)[0]


def test_a_discarded_reply_is_found_by_its_echo():
    known = Replies([], tombstones.tombstone_of(rollout_of(([1, 2], [30, 4])), set()).echoes)
    quote = token_lineage.read(b"", b"1,2,30,4,5,", known)[0].quote
    assert tombstones.echo(quote.chain) in tombstones.echoes_in(known.echoes)
    assert not token_lineage.read(b"", b"1,2,31,4,5,", known)[0].quote


def test_a_discarded_chat_reply_is_found_by_its_echo():
    rollout, made = rollout_of(([1, 2], [30, 4])), Generation({}, b"1,2,", [30, 4], [-1.0] * 2)
    [call] = rollout.calls()
    call.history_digest = token_lineage.with_tokens(HistoryDigest(b"of messages", b"", b""), made, call.basis)
    known = Replies([], tombstones.tombstone_of(rollout, set()).echoes)
    quote = token_lineage.read(b"", b"1,2,30,4,5,", known)[0].quote
    assert tombstones.echo(quote.chain) in tombstones.echoes_in(known.echoes)


def test_a_reply_of_no_tokens_is_nobodys_parent():
    assert fingerprint([1, 2, 3, 4], rollout_of(([1], [2]), ([1, 2, 3], []))).follows == "call-0"


def test_a_long_rollouts_oldest_reply_is_still_a_parent_and_a_rival(monkeypatch):
    monkeypatch.setattr(limits, "TOKEN_PARENTS", 2)
    exchanges = [([1], [2]), ([1], [3]), *(([1], [n]) for n in range(10, 200)), ([1], [3, 4])]
    assert fingerprint([1, 2, 5], rollout_of(*exchanges)).follows == "call-0"
    assert fingerprint([1, 3, 4, 5], rollout_of(*exchanges)).unresolved.reason == "ambiguous"


def test_a_rollout_with_too_many_calls_still_links_to_its_last(monkeypatch):
    monkeypatch.setattr(limits, "TOKEN_PARENTS", 2)
    exchanges = [([1], [2]), ([1, 2, 3], [4]), ([1, 2, 3, 4, 5], [6])]
    assert fingerprint([1, 2, 3, 4, 5, 6, 7], rollout_of(*exchanges)).follows == "call-2"

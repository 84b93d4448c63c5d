"""What one rollout may ask of its shard."""

import random

from rollbook.core import commands, limits
from rollbook.core.call import RESET, TAKEN, UNKNOWN, UNSENT, Stamp
from rollbook.core.shard.state import call_index
from tests.limits.shard import Shard, history_digest


def test_a_full_rollout_refuses_a_new_call_but_not_a_retry_or_a_replay():
    shard = Shard()
    shard.deliver("first", "first")
    for n in range(limits.ROLLOUT_OPEN_CALLS):
        assert isinstance(shard.arrive(f"c{n}", f"q{n}"), commands.Generate)
    assert shard.arrive("extra", "new").code == "rollout_busy"
    assert shard.arrive("beside", "q1").code == "rollout_busy"
    assert isinstance(shard.arrive("c1", "q1"), commands.Generate)  # The same command, sent twice.
    assert isinstance(shard.arrive("retry", "q0", retry=True), commands.Generate)
    assert len(shard.calls) == limits.ROLLOUT_OPEN_CALLS + 2
    shard.ask(commands.Settle("r", "c1", UNSENT, "client_left"))
    assert isinstance(shard.arrive("later", "new"), commands.Generate)
    assert isinstance(shard.arrive("replay", "first", retry=True), commands.Replay)


def test_a_rollout_has_a_last_call(monkeypatch):
    monkeypatch.setattr(limits, "ROLLOUT_CALLS", 100)
    shard = Shard()
    for n in range(99):
        shard.deliver(f"c{n}", f"q{n}")
    shard.arrive("last", "last")
    assert shard.arrive("extra", "new").code == "too_many_calls"
    assert isinstance(shard.arrive("retry", "last", retry=True), commands.Generate)


def test_a_long_rollout_links_and_finds_an_old_key_among_equal_requests():
    shard = Shard()
    shard.deliver("keyed", "same", key=b"k")
    shard.deliver("parent", "other")
    for n in range(limits.EQUAL_CALLS + 1):
        shard.deliver(f"c{n}", "same")
    assert isinstance(shard.arrive("again", "same", key=b"k"), commands.Replay)
    for child, quote in [("a", "reply to other"), ("b", "reply to same"), ("c", "unknown")]:
        shard.arrive(child, child, quote=quote)
    links = [(shard.calls[child].parent.id, shard.calls[child].parent.reason) for child in "abc"]
    assert links == [("parent", None), (None, "ambiguous"), (None, "no_match")]


def test_the_index_decides_as_a_scan_does(monkeypatch):
    def story(seed, scanned):
        monkeypatch.setattr("rollbook.core.shard.state.branch.SCANNED_CALLS", scanned)
        rng, shard, answers, claims = random.Random(seed), Shard(), [], []
        for n in range(200):
            quote = rng.choice([None, f"reply {rng.randrange(30)}"])
            marks = {"retry": rng.random() < 0.3, "key": rng.choice([None, None, b"%d" % rng.randrange(3)])}
            answers.append(shard.arrive(f"c{n}", f"q{rng.randrange(8)}", quote=quote, **marks))
            claims.append(f"c{n}")
            if len(claims) > 3:
                attempt, event = claims.pop(rng.randrange(4)), rng.choice([TAKEN, RESET, UNKNOWN, UNSENT])
                if event is not UNSENT:
                    draft = commands.Draft(history_digest(f"reply {rng.randrange(30)}"), b"", b"row")
                    shard.ask(commands.Record("r", attempt, draft, Stamp(1)))
                shard.ask(commands.Settle("r", attempt, event, "test"))
        if index := shard.book.branch("r").index:
            assert index.open_calls == sum(bool(call.claim) for call in shard.calls.values())
        links = {id: (c.state, c.parent.id, c.parent.reason, c.retried) for id, c in shard.calls.items()}
        return [type(answer) for answer in answers], links

    for seed in range(20):
        assert story(seed, call_index.SCANNED_CALLS // 8) == story(seed, 10**6)

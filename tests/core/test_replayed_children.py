"""A request keeps only its nearest proofs. A retry's may be others, if an equal reply has come meanwhile."""

import pytest

from rollbook.core.call import RESET, TAKEN, Stamp
from tests.core.shard import proofs


def say(run, id, reply, *, outcome=TAKEN, **request):
    run.arrive(id, **request)
    run.record(id, Stamp(run.epoch), reply=reply)
    run.settle(id, outcome)


@pytest.mark.parametrize("sends_back_the_first", [True, False])
def test_what_both_tries_of_a_call_lead_to_is_trained_on(run, sends_back_the_first):
    run.round_trip()  # From here on, a request with no key may be any agent's.
    run.call("first")
    run.call("second", after="first")
    window = {"request": "window", "key": b"k", "echoes": (b"first",) * sends_back_the_first + (b"second",)}
    say(run, "child", "child", outcome=RESET, retry=0, **window)
    say(run, "equal", "second")
    assert run.arrive("retry", retry=1, **window).stored
    run.record("retry", Stamp(run.epoch), reply="child")
    run.settle("retry", TAKEN)
    run.declare(ack="child")
    for scope in None, run.seal():
        found = proofs(run, scope)
        assert (found["first"], found["second"]) == (
            "quoted" if sends_back_the_first else "unproven",
            "unproven",
        )

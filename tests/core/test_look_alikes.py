"""Pairs of runs that send a shard the very same commands, though their rewarded agents used other replies.

No rule is right for both, so `docs/assumptions.md` says which one is taken to have happened.
"""

import pytest

from rollbook.core.call import TAKEN, UNKNOWN, Stamp
from rollbook.core.request import Receipt
from tests.core.shard import Run


class Recorded(Run):
    def __init__(self):
        super().__init__("ledger")
        self.heard, self.sockets = [], {}

    def ask(self, command, *sender):
        self.heard.append((command, *sender))
        return super().ask(command, *sender)

    def write(self, attempt, *, held=False):
        self.sockets[attempt] = self.book.branch("r").claimed_by(attempt).id
        self.record(attempt, Stamp(self.epoch, held), reply=attempt)


class Client:
    """A request that it sends is in the network until the story lets it arrive."""

    def __init__(self, run, **url):
        self.run, self.url, self.sent, self.used = run, url, {}, []

    def send(self, attempt, **request):
        self.sent[attempt] = request | self.url

    def arrive(self, attempt):
        self.run.arrive(attempt, **self.sent.pop(attempt))

    def read(self, attempt):
        self.used.append(self.run.sockets.pop(attempt))

    def call(self, attempt, *, reads=True, outcome=TAKEN, held=False, **request):
        self.send(attempt, **request)
        self.arrive(attempt)
        self.run.write(attempt, held=held)
        self.run.settle(attempt, outcome)
        if reads:
            self.read(attempt)


def ends_with_latest(given_up, last, *, crossing):
    """With `crossing`, y arrives once x has leave to be sent, and no worker has seen the two overlap."""
    agent = Client(run := Recorded())
    agent.call("first")
    for attempt in given_up, last:
        agent.send(attempt, after="first" if attempt == "y" else None)
    agent.arrive("x")
    run.write("x")
    steps = [lambda: run.settle("x", TAKEN), lambda: agent.arrive("y")]
    for step in reversed(steps) if crossing else steps:
        step()
    run.write("y")
    run.settle("y", TAKEN)
    agent.read(last)
    run.declare(ending="finished", latest=True)
    return run, set(agent.used)


@pytest.mark.parametrize("crossing", [False, True])
def test_a_late_request_that_was_given_up_looks_like_the_last_one(crossing):
    in_turn, used = ends_with_latest(given_up="x", last="y", crossing=crossing)
    late, used_if_late = ends_with_latest(given_up="y", last="x", crossing=crossing)
    assert late.heard == in_turn.heard
    assert in_turn.trained() == used
    assert used & used_if_late == {"first"}


def both_ask(run, old, rewarded):
    run.round_trip()
    new = Client(run, timeline=run.run.timeline)
    old.call("x", request="q", key=b"key", reads=rewarded == "old")
    new.call("replay", request="q", key=b"key", reads=rewarded == "new")
    return new


def both_ask_and_one_sends_a_receipt(run, old, rewarded):
    """A transport sends one for each reply that it gets, even if its agent has stopped waiting."""
    new = both_ask(run, old, rewarded)
    new.call("aside", reads=False, receipts=(Receipt(run.run.timeline, "x"),))
    return new


def sent_before_a_pause_and_after(run, old, rewarded):
    old.call("x", request="q", key=b"key", outcome=UNKNOWN, reads=rewarded == "new")
    snapshot = list(old.used)
    old.call("replay", request="q", key=b"key", held=True, reads=rewarded == "old")
    run.round_trip()
    new = Client(run, timeline=run.run.timeline)
    new.used = snapshot
    return new


def ends_with_an_ack(story, rewarded):
    old = Client(run := Recorded())
    old.call("first")
    new = story(run, old, rewarded)
    agent = old if rewarded == "old" else new
    run.declare(ack=agent.used[-1])
    new.call("new1")
    new.call("new2", after="new1")
    run.declare(ending="finished")
    return run, set(agent.used)


@pytest.mark.parametrize("story", [both_ask, both_ask_and_one_sends_a_receipt, sent_before_a_pause_and_after])
def test_an_ack_of_a_reply_that_either_agent_may_have_looks_the_same_whoever_is_rewarded(story):
    (run, used), (other, used_by_new) = (ends_with_an_ack(story, each) for each in ("old", "new"))
    assert run.heard == other.heard
    assert "new1" in used_by_new - used
    assert run.trained() == {"x"}

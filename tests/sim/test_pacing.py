"""The order and the pace at which held replies leave. Each script fails without its part."""

import asyncio
from unittest.mock import patch

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol.waiting import promised
from rollbook.protocol.workers import pacing
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.pacing import ReplyPacer
from rollbook.protocol.workers.session import Session
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.stage import Scripts, perform
from tests.sim.support import generating_until

script = Scripts()


async def hold(stage, count):
    """Returns the held calls' connections, and how to commit."""
    worker = stage.workers[0]
    session = stage.program(worker).session
    connections = [generating_until(stage, worker, lambda: session.gate.closed) for _ in range(count)]
    await stage.until(lambda: all(each.exchange.call for each in connections))
    prepared = await stage.requests.prepare("c", 0, 28, "cancel")
    await stage.until(lambda: all(each.exchange.ready_at < NEVER for each in connections))
    await stage.until(lambda: {each.state for each in session.attempts.values()} == {"held"})
    for connection in connections:
        connection.address = lambda: "one"

    async def commit():
        checkpoint = await stage.requests.commit("c", prepared.epoch)
        await stage.requests.read_checkpoint(stage.world.history.pauses[prepared.epoch])
        assert checkpoint.counts.held == count

    return connections, commit


def written(connections):
    return sorted(connections, key=lambda each: each.exchange.written_at)


@script(Plant(Attempt.release, "self._caller.resend_s()", "0.02"), "its turn")
async def the_replies_that_would_be_resent_late_go_first_and_all_are_held(stage):
    connections, commit = await hold(stage, 12)
    for place, connection in enumerate(connections):
        connection.lost_s, connection.resend_s = 0.3, lambda place=place: 0.02 + place / 100
    await commit()
    last = written(connections)[-6:]  # The first went as their permissions came.
    times = [each.exchange.written_at for each in connections if each in last]
    assert times == sorted(times, reverse=True), "It waited its turn."


@script(Plant(ReplyPacer._let_go, "moment + _COUNTS_S", "moment"), "at once")
async def replies_wait_for_those_that_are_unacknowledged(stage):
    connections, commit = await hold(stage, 8)
    for connection in connections:
        connection.lost_s = 0.02
    await commit()
    times = [each.exchange.written_at for each in written(connections)]
    assert all(third - first >= 0.02 for first, third in zip(times, times[2:], strict=False)), (
        "Three at once."
    )


@script(Plant(ReplyPacer._let_go, "until > moment and ", ""), "held up")
async def slow_clients_hold_up_the_others_by_little(stage):
    connections, commit = await hold(stage, 8)
    for connection in connections:
        connection.lost_s = 1.0
    await commit()
    first, *_, last = (each.exchange.written_at for each in written(connections))
    assert last - first < 0.9, "It was held up."


@script(Plant(ReplyPacer.expect, "self._window * size / len(crowd)", "self._window"), "the slow machine")
async def a_slow_machine_takes_only_its_share_of_the_window(stage):
    connections, commit = await hold(stage, 12)
    for connection in connections[:6]:
        connection.address, connection.lost_s, connection.resend_s = lambda: "slow", 1.0, lambda: 1.0
    await commit()
    slow, quick = (
        [each.exchange.written_at for each in written(part)] for part in (connections[:6], connections[6:])
    )
    assert quick[-1] < slow[3], "They waited for the slow machine."


@script(Plant(Attempt._write, "if not self._is_fresh():", "if not (self._is_fresh() or True):"), "")
async def a_permission_that_grew_old_in_the_line_is_asked_for_again(stage):
    connections, commit = await hold(stage, 10)
    for connection in connections:
        connection.lost_s = 0.9
    with patch.object(pacing, "_COUNTS_S", 2):
        await commit()


@script(Plant(Session.poll, "not self.attempts[id].is_permitted", "False"), "")
async def no_shard_seals_before_the_last_permission(stage):
    connections, commit = await hold(stage, 3)
    ledger = stage.program(stage.workers[0]).session.ledger

    def late(shard, command, *rest):
        if getattr(command, "stamp", None) and command.attempt == connections[0].exchange.call:
            return asyncio.get_running_loop().call_later(1, tell, shard, command, *rest)
        return tell(shard, command, *rest)

    tell, ledger.tell = ledger.tell, late
    await commit()


@script(Plant(Session.poll, "not self.attempts[id].is_permitted", "True"), "waited for the vote")
async def a_shard_seals_upon_its_last_outcome_and_the_decision_waits_for_the_votes(stage):
    connections, commit = await hold(stage, 3)
    connections[0].lost_s = 0.4
    session = stage.program(stage.workers[0]).session

    async def late(asked):
        polled = await promised(poll(asked))
        if not polled.report.unsettled and not session.gate.unsettled(asked.run.epoch, early=True):
            await asyncio.sleep(0.4)
            book = stage.program(keeper_name(stage.leader)).replicas[0].log.book
            seen.append((asked.run.epoch in book.present.seals, bool(stage.cluster.store.run.pause)))
        return polled

    seen, poll, session.poll = [], session.poll, late
    await commit()
    assert seen[0] == (True, True), "It waited for the vote."


@script.each()
@patch.object(pacing, "WINDOW", 2)
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    shape = {"pause_limit_s": 28, "clock_skew": 0, "small_buffers": False}
    for seed in range(1, 6):
        assert perform(function, seed, **shape) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, **shape) for seed in range(1, 6))
    assert any(failure and symptom in failure.message for failure in failures)

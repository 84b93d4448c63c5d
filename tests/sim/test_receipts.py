"""Sends that wait for a receipt. Each script fails without the rule that it is about."""

import asyncio
import math
from unittest.mock import patch

import pytest

from rollbook.core.call import PAUSED
from rollbook.core.commands import Declare, FindHistory
from rollbook.core.request import Receipt
from rollbook.core.shard import receipts
from rollbook.core.shard.fates import Ruling
from rollbook.core.shard.reads import queries
from rollbook.core.worker.gate import Gate
from rollbook.protocol import timing
from rollbook.protocol.control import records
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.keepers import holds
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.receipt_wait import ReceiptWait
from rollbook.protocol.workers.sending import Send
from rollbook.sim.history import NEVER
from rollbook.sim.plants import PLANTS, Plant, planted
from rollbook.sim.requests import collect
from rollbook.sim.rewinds import rewind
from tests.sim.retrying import Client
from tests.sim.rolling_steps import committed, opened, state_of_hold
from tests.sim.stage import KnownBug, Scripts, perform
from tests.sim.support import generating_until

script = Scripts()
SHARD_TRUSTS_THE_WORKER = Plant(Ruling.end_claim, "cause == PAUSED", "False")
WORKER_FORGETS_THE_UNREAD = Plant(ReceiptWait.look, "self._maybe_unread or ", "")


def by_receipt(connection, *, tunnelled=True, prompt=True):
    connection.is_prompt = prompt
    connection.exchange.by_receipt, connection.exchange.tunnelled = True, tunnelled
    return connection


async def give_receipt(stage, connection, *, elsewhere=False, **word):
    sent = connection.exchange
    worker = next(each for each in stage.workers if (each != sent.worker) == elsewhere)
    shards, receipt = Shards(stage.program(worker).session), Receipt(1, sent.call, **word)
    await stage.start(worker, records.give_receipts(shards, sent.prompt.rollout, [receipt]))


async def prepare(stage):
    """Returns how to commit, which gives the counts of rows and of unconfirmed calls."""
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    assert prepared.state == "prepared", f"Refused: {prepared.detail}"

    async def commit():
        checkpoint = await stage.requests.commit("c", prepared.epoch)
        assert checkpoint.state == "committed", f"Refused: {checkpoint.detail}"
        await stage.requests.read_checkpoint(stage.world.history.pauses[prepared.epoch])
        return checkpoint.counts.delivered + checkpoint.counts.held, checkpoint.counts.unconfirmed

    return commit


async def held(stage, **how):
    worker = stage.workers[0]
    connection = generating_until(stage, worker, lambda: stage.program(worker).session.gate.closed)
    by_receipt(connection, **how)
    await stage.until(lambda: connection.exchange.admitted_at < NEVER)
    commit = await prepare(stage)
    await stage.until(lambda: connection.exchange.ready_at < NEVER)
    return connection, commit


async def timed(stage, work):
    began = stage.world.now
    return await work, stage.world.now - began


@script(PLANTS["socket_speaks_for_receipt"], "is a row")
async def a_sandbox_vanishes_behind_a_tunnel_while_its_reply_is_held(stage):
    connection, commit = await held(stage)
    connection.leave("close")
    assert await commit() == (0, 1), "It is a row."


@script(Plant(Leader._call_in_outcomes, 'state == "sending"', "state is None"), "The rewind waited")
async def a_sandbox_is_rewound_while_a_commit_waits_for_its_receipt(stage):
    first = await stage.requests.prepare("first", 0, 28, "refuse")
    await stage.requests.commit("first", first.epoch)
    await stage.requests.read_checkpoint(base := stage.world.history.pauses[first.epoch])
    connection, commit = await held(stage)
    committing = stage.world.spawn(commit())
    lives = {connection.exchange.prompt.rollout: 1}
    _, took_s = await timed(stage, rewind(stage.world, stage.requests, base, lives))
    assert took_s < timing.REWIND_SENDS, "The rewind waited."
    assert await committing == (0, 1)


@script(Plant(ReceiptWait._deadline, "timing.COMMIT_SILENCE", "timing.CLIENT_SILENCE"), "no row")
async def a_held_replys_receipt_takes_seconds(stage):
    connection, commit = await held(stage)
    committing = asyncio.ensure_future(commit())
    await asyncio.sleep(8)
    await give_receipt(stage, connection)
    assert await committing == (1, 0), "It is no row."


@script(Plant(ReceiptWait._deadline, "math.inf if paused else ", ""), "no row")
async def a_sandbox_is_frozen_for_the_pause_just_before_it_gives_its_receipt(stage):
    await (connection := by_receipt(stage.send(stage.workers[0]))).over
    commit = await prepare(stage)
    await asyncio.sleep(20)
    committing = asyncio.ensure_future(commit())
    await asyncio.sleep(2)
    await give_receipt(stage, connection)
    assert await committing == (1, 0), "It is no row."


@script(Plant(Gate.await_receipt, "self._awaiting.add(attempt)", "pass"), "Refused")
async def a_prepare_waits_for_no_receipt(stage):
    await by_receipt(stage.send(stage.workers[0])).over
    commit, took_s = await timed(stage, prepare(stage))
    assert took_s < 1 and await commit() == (0, 1)


@script(Plant(queries.answer, " and not claim.by_receipt", ""), "second round")
async def nor_does_it_ask_the_shards_again_for_one(stage):
    await by_receipt(stage.send(stage.workers[0])).over
    await asyncio.sleep(1)
    with patch.object(Coordinator, "_conclude", side_effect=AssertionError("It needs a second round.")):
        commit = await prepare(stage)
    assert await commit() == (0, 1)


@script(Plant(ReceiptWait.look, "and may_be_stopped", "and False"), "no row")
async def a_sandbox_with_no_proxy_stays_paused_through_the_commit(stage):
    """Only a probe that its kernel answers after a receipt was due proves that. Probes come every second."""
    connection, commit = await held(stage, tunnelled=False)
    counts, took_s = await timed(stage, commit())
    assert counts == (1, 0) and took_s < 3, "It is no row."
    sent, pause = connection.exchange, stage.world.history.pauses[1]
    proven_at = sent.sent_at + math.ceil(sent.taken_at + 1.55 - sent.sent_at)
    assert pause.ended_at < proven_at + 0.45, "The commit waited for more than that probe."


@script(Plant(ReceiptWait.look, "if heard_at == -math.inf", "if False"), "waited")
async def one_that_dies_as_its_kernel_takes_the_reply_leaves_no_row(stage):
    connection, commit = await held(stage, tunnelled=False)
    connection.at_step["settled"] = lambda: connection.leave("close")
    counts, took_s = await timed(stage, commit())
    assert counts == (0, 1) and took_s < 2, "The commit waited."


@script(Plant(ReceiptWait.look, "if heard_at > due", "if now() > due"), "is a row")
async def nor_does_one_that_vanishes_then(stage):
    connection, commit = await held(stage, tunnelled=False)
    connection.at_step["settled"] = lambda: connection.leave("silent")
    assert await commit() == (0, 1), "It is a row."


@script(Plant(receipts.note, "_note_unread(entry, call)", "pass"), "is a row")
async def nor_does_one_that_tells_another_worker_that_it_left_the_reply_unread(stage):
    connection, commit = await held(stage, tunnelled=False)
    committing = asyncio.ensure_future(commit())
    await connection.over
    await give_receipt(stage, connection, elsewhere=True, read=False)
    assert await committing == (0, 1), "It is a row."


@script(Plant(Ruling.prove, "self.end_wait(call, commands.PROVEN_READ)", "pass"), "waited")
async def a_receipt_goes_to_another_worker(stage):
    connection, commit = await held(stage)
    committing = asyncio.ensure_future(timed(stage, commit()))
    await connection.over
    await give_receipt(stage, connection, elsewhere=True)
    counts, took_s = await committing
    assert counts == (1, 0) and took_s < 2, "The commit waited."


@script(Plant(ReceiptWait._deadline, "own = taken_at + timing.RECEIPT", "own = taken_at"), "no row")
async def a_reply_is_read_and_only_a_reset_and_the_receipt_get_through(stage):
    connection, commit = await held(stage)
    connection._hear_ack = lambda left: connection._hear_close(True)
    committing = asyncio.ensure_future(commit())
    await connection.over
    await asyncio.sleep(timing.RECEIPT / 2)
    await give_receipt(stage, connection)
    assert await committing == (1, 0), "It is no row."


@script(Plant(Attempt.wake, 'why == "outcome"', "False"), "waited")
async def a_retry_in_a_pause_ends_the_wait_for_its_first_trys_receipt(stage):
    client = Client(stage)
    by_receipt(first := client.send()).leave("close")
    await stage.until(lambda: first.exchange.settled_at < NEVER)
    commit, retry = await prepare(stage), client.send()
    await asyncio.sleep(5)
    counts, took_s = await timed(stage, commit())
    assert counts == (0, 1) and took_s < 2, "The retry waited."
    assert await client.generations() == 1 and retry.exchange.call == first.exchange.call


async def a_siblings_receipt_takes_seconds(stage, interruption):
    """A commit waits for two replies of one rollout, and `interruption` is given the other one's client."""
    connection, client = by_receipt(stage.send(stage.workers[0])), Client(stage)
    client.prompt = stage.fleet.first_prompt(connection.exchange.prompt.rollout)
    by_receipt(client.send()).leave("close")
    await stage.until(
        lambda: max(connection.exchange.settled_at, client.tries[0].exchange.settled_at) < NEVER
    )
    committing = asyncio.ensure_future((await prepare(stage))())
    await asyncio.sleep(0.3)
    await interruption(client)
    await asyncio.sleep(2)
    await give_receipt(stage, connection)
    assert (await committing)[0] == 1, "It is no row."


CUTS_EVERY_WAIT = Plant(holds._waits_for, "match command:", "match None:")


@script(CUTS_EVERY_WAIT, "no row")
async def a_retry_leaves_its_siblings_their_wait_for_a_receipt(stage):
    async def retry(client):
        client.send()

    await a_siblings_receipt_takes_seconds(stage, retry)


@script(CUTS_EVERY_WAIT, "no row")
async def so_does_a_fork(stage):
    async def fork(client):
        sent, worker = client.tries[0].exchange, stage.workers[0]
        shards, query = Shards(stage.program(worker).session), FindHistory(sent.prompt.rollout, sent.call)
        await stage.start(worker, shards.ask_about(query.rollout, query))

    await a_siblings_receipt_takes_seconds(stage, fork)


async def replayed_in_a_commit(stage, **how):
    """Returns the replay and the commit, once a receipt has said that one of the two tries was unread."""
    client = Client(stage)
    by_receipt(first := client.send()).leave("close")
    await stage.until(lambda: first.exchange.settled_at < NEVER)
    await (replay := by_receipt(client.send(), **how)).over
    assert replay.exchange.call == first.exchange.call
    await give_receipt(stage, replay, read=False)
    commit = await prepare(stage)
    return replay, asyncio.ensure_future(commit())


@script(Plant(ReceiptWait.hear, "self._replay and not read", "False"), "no row")
async def a_first_trys_late_receipt_does_not_end_the_wait_for_its_replays(stage):
    replay, committing = await replayed_in_a_commit(stage)
    await asyncio.sleep(2)
    await give_receipt(stage, replay)
    assert await committing == (1, 0), "It is no row."


@script(WORKER_FORGETS_THE_UNREAD, "Its worker says")
async def a_replay_that_may_have_been_left_unread_does_not_pass_for_paused(stage):
    causes, end_claim = [], Ruling.end_claim
    with patch.object(Ruling, "end_claim", lambda *given: causes.append(given[3]) or end_claim(*given)):
        _, committing = await replayed_in_a_commit(stage, tunnelled=False)
        assert await committing == (0, 1), "It is a row."
    assert PAUSED not in causes, "Its worker says that it is paused."


@script(SHARD_TRUSTS_THE_WORKER, "is a row")
async def nor_does_its_shard_believe_a_worker_that_says_so(stage):
    with planted(WORKER_FORGETS_THE_UNREAD):
        _, committing = await replayed_in_a_commit(stage, tunnelled=False)
        counts = await committing
    assert counts == (0, 1), "It is a row."


@script(Plant(ReceiptWait.look, "held or send", "send"), "no row")
async def a_released_reply_is_a_row_of_its_roll_though_its_receipt_takes_seconds(stage):
    worker, may_answer = stage.workers[0], []
    sent = (connection := by_receipt(generating_until(stage, worker, lambda: may_answer))).exchange
    await stage.until(lambda: sent.admitted_at < NEVER)
    may_answer.append(await state_of_hold(roll := await opened(stage), sent.prompt.rollout))
    await stage.until(lambda: stage.program(worker).session.gate.withheld)
    await roll.release({sent.prompt.rollout: True})
    await asyncio.sleep(5)
    committing = asyncio.ensure_future(committed(stage, roll))
    await asyncio.sleep(2)
    await give_receipt(stage, connection)
    assert await committing == {sent.call: "held"}, "It is no row."


@script(Plant(records.tell, "if not answer.sending:", "if True:"), "still being sent")
async def a_cancel_is_answered_once_a_frozen_workers_send_is_settled(stage):
    connection = by_receipt(stage.send(worker := stage.workers[0]), tunnelled=False)
    stage.delay_outcomes(worker, 1.5)
    await connection.over
    shards = Shards(stage.program(stage.workers[1]).session)
    word = stage.requests.word("cancel", rollout := connection.exchange.prompt.rollout)
    stage.world.history.words.append(word)
    await stage.start(stage.workers[1], records.tell(shards, Declare(rollout, 0, ending="cancelled")))
    rows = await stage.start(stage.workers[1], collect(records.calls(shards, rollout, with_data=False)))
    assert [row.fate for row in rows] == ["abandoned"], "It is still being sent."


@script(Plant(Attempt.hear_receipt, "client_runs = True", "client_runs = False"), "is a row")
async def a_client_that_says_that_its_agent_has_yet_to_read_does_not_pass_for_paused(stage):
    connection, commit = await held(stage, tunnelled=False)
    committing = asyncio.ensure_future(commit())
    await connection.over
    await give_receipt(stage, connection, read=False, pending=True)
    assert await committing == (0, 1), "It is a row."


@script(Plant(ReceiptWait.__init__, "request.prompt", "True"), "is a row")
async def a_client_that_its_agent_starves_for_seconds_does_not_pass_for_paused(stage):
    connection, commit = await held(stage, tunnelled=False, prompt=False)
    committing = asyncio.ensure_future(commit())
    await asyncio.sleep(8)
    await give_receipt(stage, connection, read=False)
    assert await committing == (0, 1), "It is a row."


@script(Plant(ReceiptWait.look, "now() >= longest", "False"), "no row")
async def such_a_client_has_its_row_if_it_stays_paused_though_its_last_answers_are_lost(stage):
    connection, commit = await held(stage, tunnelled=False, prompt=False)
    committing = asyncio.ensure_future(commit())
    await asyncio.sleep(7)
    connection.exchange.hung_up_at = stage.world.now
    assert await committing == (1, 0), "It is no row."


@script(Plant(Attempt.wake, 'why == "hold"', "False"), "no row")
async def a_sandbox_that_was_paused_as_its_reply_left_has_its_row_in_a_roll_too(stage):
    connection = by_receipt(stage.send(stage.workers[0]), tunnelled=False)
    await connection.over
    roll, sent = await opened(stage), connection.exchange
    assert await state_of_hold(roll, sent.prompt.rollout) == "held"
    await roll.release({sent.prompt.rollout: True})
    assert await committed(stage, roll) == {sent.call: "delivered"}, "It is no row."


@script(Plant(Send._is_given_up, " < self.wanted_at", ""), "The rewind waited")
async def a_rewind_ends_a_commits_patience_with_a_silent_client(stage):
    first = await stage.requests.prepare("first", 0, 28, "refuse")
    await stage.requests.commit("first", first.epoch)
    await stage.requests.read_checkpoint(base := stage.world.history.pauses[first.epoch])
    connection, commit = await held(stage, tunnelled=False)
    connection.at_step["written"] = lambda: connection.leave("silent")
    committing = stage.world.spawn(commit())
    await connection.over
    lives = {connection.exchange.prompt.rollout: 1}
    _, took_s = await timed(stage, rewind(stage.world, stage.requests, base, lives))
    assert took_s < timing.REWIND_SENDS, "The rewind waited."
    await committing


@script.each()
def test_a_script_passes_only_with_its_rule(function, undone, symptom, shape):
    for seed in range(1, 6):
        assert perform(function, seed, pause_limit_s=28, clock_skew=0) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, pause_limit_s=28, clock_skew=0) for seed in range(1, 6))
    assert any(failure and symptom in failure.message for failure in failures)


@pytest.mark.xfail(strict=True, raises=KnownBug, reason="A paused sandbox's kernel sends the same packets.")
def test_a_client_that_cannot_run_for_a_whole_commit_has_no_row_if_it_then_leaves_the_reply():
    counts = []

    async def starved(stage):
        connection, commit = await held(stage, tunnelled=False, prompt=False)
        counts.append(await commit())
        await give_receipt(stage, connection, read=False)

    assert perform(starved, 1, pause_limit_s=28, clock_skew=0) is None
    if counts != [(0, 1)]:
        raise KnownBug(counts)


NAMES_NO_SEND = pytest.mark.xfail(strict=True, raises=KnownBug, reason="The word does not name its send.")


@pytest.mark.parametrize("word_comes", [False, pytest.param(True, marks=NAMES_NO_SEND)])
def test_a_replay_whose_receipt_is_lost_is_not_abandoned_for_a_first_trys_late_word(word_comes):
    fates = []

    async def script(stage):
        client = Client(stage)
        first = by_receipt(client.send(), tunnelled=False)
        first.at_step["written"] = lambda: first.leave("reset")
        await stage.until(lambda: first.exchange.settled_at < NEVER)
        await (replay := by_receipt(client.send())).over
        assert replay.exchange.read and replay.exchange.call == first.exchange.call
        if word_comes:
            await give_receipt(stage, first, read=False)
        await asyncio.sleep(10)
        fates.extend(row.fate for row in await stage.requests.calls(replay.exchange.prompt.rollout))

    assert perform(script, 1, pause_limit_s=28, clock_skew=0) is None
    if fates == ["abandoned"]:
        raise KnownBug(fates)
    assert fates == ["in_doubt"]

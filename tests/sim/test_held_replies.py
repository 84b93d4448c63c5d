"""Held replies whose clients are slow, silent or impatient. Each script fails without its fix."""

import asyncio

from rollbook.core import commands
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.inference import evidence
from rollbook.core.worker.gate import Gate
from rollbook.protocol import timing
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.keepers.hold_clock import HoldClock
from rollbook.protocol.keepers.holds import Waiters
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Evict
from rollbook.protocol.ports import Presence
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.hold import Hold
from rollbook.protocol.workers.sending import Send
from rollbook.sim.history import NEVER
from rollbook.sim.plants import PLANTS, Plant
from tests.sim.rolling_steps import committed, opened, state_of_hold, with_a_held_reply
from tests.sim.stage import Scripts, perform
from tests.sim.support import generating_until

script = Scripts()


async def held_in_a_pause(stage):
    """Returns the connection, and how to commit."""
    worker = stage.workers[0]
    connection = generating_until(stage, worker, lambda: stage.program(worker).session.gate.closed)
    await stage.until(lambda: connection.exchange.call)
    prepared = await stage.requests.prepare("c", 0, 28, "cancel")
    await stage.until(lambda: connection.exchange.ready_at < NEVER)

    async def commit():
        checkpoint = await stage.requests.commit("c", prepared.epoch)
        assert (checkpoint.state, checkpoint.doubted) == ("committed", ()), f"Refused: {checkpoint.detail}"
        await stage.requests.read_checkpoint(stage.world.history.pauses[prepared.epoch])
        counts = checkpoint.counts
        return counts.held, counts.unconfirmed, counts.abandoned

    return connection, commit


def reading_for(connection, seconds):
    connection.stalls_s = 0.5
    connection._unacknowledged = connection._unsent = int(8 * seconds)


@script(
    Plant(evidence.note_outcome, "(entry, call, send.epoch)\n", "(entry, call, send.epoch + 1)\n"),
    "simply out",
)
async def a_held_reply_is_read_and_its_acknowledgement_is_lost(stage):
    connection, commit = await held_in_a_pause(stage)
    connection._hear_ack = lambda left: None
    assert await commit() == (0, 1, 0), "It is simply out."
    [row] = await stage.requests.calls(connection.exchange.prompt.rollout)
    assert connection.exchange.read and row.fate == "in_doubt"


@script(Plant(Send._is_given_up, "+ longer_s", ""), "given up")
async def a_held_replys_acknowledgement_is_lost_for_seconds(stage):
    connection, commit = await held_in_a_pause(stage)
    hear = connection._hear_ack
    connection._hear_ack = lambda left: stage.world.scheduler.after(8, hear, left)
    assert await commit() == (1, 0, 0), "It was given up."


@script(Plant(Send.look, "or self._held_up:", ":"), "ran out")
async def a_held_reply_is_lost_for_longer_than_a_lease(stage):
    connection, commit = await held_in_a_pause(stage)
    connection.lost_s = 2 * timing.SEND_LEASE
    assert await commit() == (1, 0, 0), "Its lease ran out."


@script(Plant(Send._is_given_up, "+ timing.TAKING", ""), "cut off")
async def a_client_takes_long_to_read_its_held_reply(stage):
    connection, commit = await held_in_a_pause(stage)
    reading_for(connection, 5)
    assert await commit() == (1, 0, 0), "It was cut off."


@script(Plant(Coordinator._poll_workers, "or report.awaits_clients", ""), "Refused")
async def a_client_reads_for_longer_than_a_worker_may_take_to_report(stage):
    connection, commit = await held_in_a_pause(stage)
    reading_for(connection, 2 * timing.REPORT)
    assert await commit() == (1, 0, 0)


@script(Plant(Send._is_given_up, "+ timing.TAKING", "+ math.inf"), "Refused")
async def a_client_would_read_for_longer_than_a_commit_may_last(stage):
    connection, commit = await held_in_a_pause(stage)
    reading_for(connection, 2 * timing.DECISION)
    assert (await commit())[0] == 0


@script(Plant(Attempt._probe, "self._caller.unprobed_s()", "0"), "given up")
async def a_thawed_client_is_next_probed_long_after_the_reopening(stage):
    connection, commit = await held_in_a_pause(stage)
    presence, probed_at = connection.presence, stage.world.now + 12
    connection.unprobed_s = lambda: 1.1 * max(0, probed_at - stage.world.now)
    connection.presence = lambda: presence() if stage.world.now > probed_at else type(presence()).SILENT
    assert await commit() == (1, 0, 0), "It was given up."


@script(Plant(Gate.leave, "and not replay", ""), "counted")
async def the_client_of_a_replay_leaves_in_the_pause(stage):
    first = await stage.call(stage.workers[0])
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    again = stage.fleet.send(first.prompt, 1, stage.workers[0], marked=True, pinned=False)
    await asyncio.sleep(1)
    again.leave("close")
    await asyncio.sleep(1)
    counts = (await stage.requests.commit("c", prepared.epoch)).counts
    assert (counts.delivered, counts.abandoned) == (1, 0), "A row is counted as abandoned."


async def release_at_a_look(stage, roll, rollout, then):
    """The hold excuses the client's silence, and is released before the worker takes its next step."""
    [attempt] = stage.program(stage.workers[0]).session.attempts.values()
    excuses_silence, steps = attempt._hold.excuses_silence, []

    async def released_meanwhile():
        if (excused := await excuses_silence()) and not steps:
            steps.append("excused")
            await stage.until(lambda: "released" in steps)
        return excused

    attempt._hold.excuses_silence = released_meanwhile
    await then()
    await stage.until(lambda: steps)
    await roll.release({rollout: True})
    steps.append("released")
    await stage.until(lambda: not stage.program(stage.workers[0]).session.attempts)


@script(Plant(Attempt._excused, "return", "self._there = True; return"), "was sent")
async def a_hold_is_released_just_after_it_excused_a_vanished_client(stage):
    ready = []
    connection = generating_until(stage, stage.workers[0], lambda: ready)
    await stage.until(lambda: connection.exchange.call)
    roll, rollout = await opened(stage), connection.exchange.prompt.rollout
    assert await state_of_hold(roll, rollout) == "held"
    connection.leave("silent")
    await asyncio.sleep(2)

    async def answer():
        ready.append(True)

    await release_at_a_look(stage, roll, rollout, answer)
    assert connection.exchange.written_at == NEVER, "Its reply was sent."
    assert await committed(stage, roll) == {}


@script(Plant(Hold.is_on, "- answer.kept_s", ""), "started again")
async def a_client_times_out_and_retries_in_a_lost_trainers_hold(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since = stage.world.now
    await asyncio.sleep(20)
    first.leave("close")
    await asyncio.sleep(0.5)
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False)
    await retry.over
    assert retry.exchange.read and stage.world.now < kept_since + 30, "The hold's time started again."


@script(Plant(HoldClock._current, "if span and", "if False and"), "started again")
async def its_worker_dies_with_its_shards_leader(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since = stage.world.now
    await asyncio.sleep(12)
    stage.faults.crash(keeper_name(stage.leader), first.exchange.worker)
    await asyncio.sleep(5)
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False)
    await retry.over
    assert retry.exchange.read and stage.world.now < kept_since + 30, "The hold's time started again."


@script(Plant(Hold.is_on, "- answer.kept_s", ""), "started again")
async def its_shard_changes_leader_before_the_retry(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since = stage.world.now
    await asyncio.sleep(12)
    stage.faults.crash(keeper_name(stage.leader))
    await asyncio.sleep(8)
    first.leave("close")
    await asyncio.sleep(0.5)
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False)
    await retry.over
    assert retry.exchange.read and stage.world.now < kept_since + 30, "The hold's time started again."


async def every_keeper_restarts_in_a_hold(stage, down_at_s, up_at_s):
    """The client times out after 20 s."""
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since, keepers = stage.world.now, [keeper_name(host) for host in stage.cluster.store.run.hosts]
    after = stage.world.scheduler.after
    after(down_at_s, lambda: after(up_at_s - down_at_s, stage.faults.crash(*keepers)))
    await asyncio.sleep(20)
    first.leave("close")
    await asyncio.sleep(max(0.5, up_at_s + 2 - 20))
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False)
    await retry.over
    assert retry.exchange.read and stage.world.now < kept_since + 30, "The hold's time started again."


@script(Plant(Waiters.withhold, "now() - kept_s", "now()"), "started again")
async def every_keeper_restarts_before_the_retry(stage):
    await every_keeper_restarts_in_a_hold(stage, 12, 12)


@script(Plant(Attempt._give_up, "if self._met_hold", "if False"), "started again")
async def the_client_times_out_while_every_keeper_is_down(stage):
    await every_keeper_restarts_in_a_hold(stage, 19, 22)


@script(Plant(Hold.note, "now() - answer.kept_s", "now()"), "started again")
async def every_keeper_restarts_once_the_retry_is_waiting(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since = stage.world.now
    for count in 1, 2:
        await asyncio.sleep(11.5)
        if count == 2:
            stage.faults.crash(*(keeper_name(host) for host in stage.cluster.store.run.hosts))()
        first.leave("close")
        await asyncio.sleep(0.5)
        worker, prompt = stage.workers[count], first.exchange.prompt
        first = stage.fleet.send(prompt, 1, worker, marked=True, pinned=False, count=count)
    await first.over
    assert first.exchange.read and stage.world.now < kept_since + 30, "The hold's time started again."


@script(Plant(Waiters.withhold, "told and told.token == answer.token", "told"), "cut short")
async def word_of_one_holds_time_comes_in_the_next(stage):
    roll, first = await with_a_held_reply(stage, stage.workers[0])
    rollout = first.exchange.prompt.rollout
    await asyncio.sleep(27.7)
    leaver = stage.program(stage.workers[0]).session.attempts[first.exchange.call]
    stale = commands.FindHold(rollout, waited=commands.Waited(leaver._hold._token, 27.7, 0))
    await first.over
    assert await state_of_hold(roll, rollout) == "held"
    second = stage.send(stage.workers[0], first.exchange.prompt)
    await stage.start(stage.workers[0], leaver._hold._ask(stale))
    await asyncio.sleep(20)
    assert not second.over.done(), "The hold was cut short."
    await second.over


@script(Plant(Hold.is_on, "if self._attempt else None", ""), "cut short")
async def a_snapshot_drops_a_connection_and_outlasts_a_holds_time(stage):
    first = stage.send(stage.workers[0])
    first.generate_s = 2
    await stage.until(lambda: first.exchange.call)
    roll, prompt = await opened(stage), first.exchange.prompt
    assert await state_of_hold(roll, prompt.rollout) == "held"
    first.drop("reset")
    await asyncio.sleep(30)
    retry = stage.fleet.send(prompt, 1, stage.workers[1], marked=True, pinned=False)
    await asyncio.sleep(20)
    assert not retry.over.done(), "The hold was cut short."
    await retry.over


@script(Plant(Waiters.withhold, "last, now() - left_s", "last, max(left, now() - left_s)"), "cut short")
async def word_of_a_client_that_left_is_slow_to_arrive(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    await asyncio.sleep(12)
    hold, prompt = (
        stage.program(stage.workers[0]).session.attempts[first.exchange.call]._hold,
        first.exchange.prompt,
    )
    first.leave("close")
    await asyncio.sleep(7)
    late = commands.FindHold(prompt.rollout, waited=commands.Waited(hold._token, 13, 1))
    await stage.start(stage.workers[0], hold._ask(late))
    await asyncio.sleep(5)
    other = stage.send(stage.workers[1], prompt._replace(digest=b"other"))
    await asyncio.sleep(20)
    assert not other.over.done(), "The hold was cut short."
    await other.over


async def a_host_is_lost_in_a_hold(stage, first):
    kept_since = stage.world.now
    await asyncio.sleep(20)
    stage.faults.crash(keeper_name(stage.leader), first.exchange.worker)
    await asyncio.sleep(5)
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False, count=2)
    await retry.over
    assert retry.exchange.read and stage.world.now < kept_since + 30, "The hold's time started again."


@script(Plant(HoldClock.note, "facts.RolloutFact", "facts.Recorded"), "started again")
async def a_replay_is_held_and_its_host_is_lost(stage):
    prompt = (await stage.call(stage.workers[0])).prompt
    assert await state_of_hold(await opened(stage), prompt.rollout) == "held"
    replay = stage.fleet.send(prompt, 1, stage.workers[0], marked=True, pinned=False)
    await stage.until(lambda: replay.exchange.replay)
    await a_host_is_lost_in_a_hold(stage, replay)


@script(
    Plant(
        HoldClock.note,
        "if waiting := _waiting(book, rollout)",
        "if waiting := not span and _waiting(book, rollout)",
    ),
    "started again",
)
async def another_held_reply_leaves_and_then_a_host_is_lost(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    other = stage.send(stage.workers[2], first.exchange.prompt._replace(digest=b"other"))
    other.generate_s = 0.01
    stage.world.scheduler.after(1, other.leave, "close")
    await a_host_is_lost_in_a_hold(stage, first)


@script(Plant(Send.look, "self._held_up = True", "pass"), "the earlier")
async def a_reply_is_stuck_for_a_moment_while_an_equal_one_goes_by(stage):
    prompt = stage.fleet.first_prompt()
    stuck = generating_until(stage, stage.workers[0], lambda: True, prompt)
    lookalike = generating_until(stage, stage.workers[1], lambda: stuck.exchange.written_at < NEVER, prompt)
    stuck.generate_s, lookalike.generate_s, stuck.stalls_s = 1, 0.1, 0.8 * timing.DELAYED_ACK
    await asyncio.gather(stuck.over, lookalike.over)
    await asyncio.sleep(1)
    assert (
        lookalike.exchange.taken_at < stuck.exchange.taken_at < stuck.exchange.written_at + timing.DELAYED_ACK
    )
    assert stage.delivery(lookalike.exchange) < stage.delivery(stuck.exchange), "It counts as the earlier."


async def retried_after_a_crash(stage, first, *keepers, restart):
    kept_since = stage.world.now
    await asyncio.sleep(20)
    start_again = stage.faults.crash(first.exchange.worker, *keepers)
    if restart:
        start_again()
    await asyncio.sleep(5)
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False)
    await retry.over
    assert retry.exchange.read and stage.world.now < kept_since + 30, "The hold's time started again."


@script(Plant(Waiters.withhold, "first -= answer.limit_s or timing.HOLD_LAPSE", "pass"), "started again")
async def its_worker_restarts_with_every_keeper(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    await retried_after_a_crash(stage, first, *map(keeper_name, stage.cluster.store.run.hosts), restart=True)


@script(Plant(Replica.append, "log.end < request.goal", "False"), "started again")
async def its_host_is_lost_once_a_copy_has_caught_up(stage):
    successor, other = (host for host in stage.cluster.store.placements[0].voters if host != stage.leader)
    stage.program(keeper_name(other))._process.handed_over.add(0)  # It leaves the lead to the successor.
    stage.world.scheduler.after(12, stage.faults.crash(keeper_name(successor)))
    _, first = await with_a_held_reply(stage, stage.workers[0])
    await retried_after_a_crash(stage, first, keeper_name(stage.leader), restart=False)


@script(Plant(HoldClock.note, "| facts.Held", ""), "started again")
async def a_reply_is_recorded_in_a_pause_and_then_held(stage):
    """Its sandbox is frozen from the pause until the hold has begun."""
    first, _ = await held_in_a_pause(stage)
    presence, first.presence = first.presence, lambda: Presence.SILENT
    await asyncio.sleep(0.5)
    await stage.requests.abort("c", stage.cluster.store.run.epoch)
    assert await state_of_hold(await opened(stage), first.exchange.prompt.rollout) == "held"
    first.presence = presence
    await stage.until(lambda: stage.program(first.exchange.worker).session.gate.withheld)
    await retried_after_a_crash(stage, first, keeper_name(stage.leader), restart=False)


@script(PLANTS["no_second_permission"]._replace(backstop=None), "waited for the reopening")
async def it_is_cancelled_and_the_shards_notice_to_its_worker_is_lost(stage):
    """It has no permission to send before the reopening, so the shard alone can call it off."""
    connection, commit = await held_in_a_pause(stage)
    await asyncio.sleep(0.5)
    endpoint = stage.cluster.lives[connection.exchange.worker].endpoint

    async def lose_notices(request, handle=endpoint.handle):
        return await (asyncio.Event().wait() if isinstance(request, Evict) else handle(request))

    endpoint.handle = lose_notices
    cancelling = stage.world.spawn(stage.requests.declare("cancel", connection.exchange.prompt.rollout))
    await asyncio.sleep(1)
    assert cancelling.done(), "The cancel waited for the reopening."
    await commit()
    await connection.over
    assert connection.exchange.written_at == NEVER


async def a_hold_lasts_its_time(connection, stage, kept_since):
    await connection.over
    assert connection.exchange.read and stage.world.now > kept_since + 27.5, "The hold was cut short."
    assert stage.world.now < kept_since + 30, "The hold's time started again."


@script(Plant(Replica.append, "request.kept is not None", "False"), "cut short")
async def a_host_is_lost_and_is_back_in_the_lead_before_the_retry(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since, home = stage.world.now, stage.leader
    await asyncio.sleep(2)
    start_again = stage.faults.crash(keeper_name(home), first.exchange.worker)
    await stage.until(lambda: stage.leader != home)
    start_again()
    await stage.until(lambda: stage.leader == home)
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False)
    await a_hold_lasts_its_time(retry, stage, kept_since)


@script(Plant(HoldClock.learn, "min(span.until, now() + left_s)", "span.until"), "cut short")
async def a_host_restarts_in_a_break_between_two_waits(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    home, prompt = stage.leader, first.exchange.prompt
    await asyncio.sleep(3)
    first.leave("close")
    break_over = asyncio.ensure_future(asyncio.sleep(12))
    await asyncio.sleep(4)
    start_again = stage.faults.crash(keeper_name(home), first.exchange.worker)
    await stage.until(lambda: stage.leader != home)
    start_again()
    await stage.until(lambda: stage.leader == home and break_over.done())
    other = stage.send(stage.workers[1], prompt._replace(digest=b"other"))
    await a_hold_lasts_its_time(other, stage, stage.world.now)


@script(Plant(HoldClock.is_undated, "earliest < span.since - timing.HEARTBEAT", "False"), "cut short")
async def every_keeper_restarts_once_a_lost_workers_retry_is_waiting(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since = stage.world.now
    stage.faults.crash(first.exchange.worker)
    await asyncio.sleep(5)
    retry = stage.fleet.send(first.exchange.prompt, 1, stage.workers[1], marked=True, pinned=False)
    await asyncio.sleep(5)
    stage.faults.crash(*map(keeper_name, stage.cluster.store.run.hosts))()
    await a_hold_lasts_its_time(retry, stage, kept_since)


@script(
    Plant(HoldClock.is_undated, "not all(map(run.enrols, span.witnesses or ()))", "span.witnesses"),
    "cut short",
)
async def another_reply_is_the_first_to_meet_a_restarted_leader(stage):
    _, first = await with_a_held_reply(stage, stage.workers[0])
    kept_since = stage.world.now
    await asyncio.sleep(2)
    stage.faults.crash(*map(keeper_name, stage.cluster.store.run.hosts))()
    other = stage.send(stage.workers[1], first.exchange.prompt._replace(digest=b"other"))
    other.generate_s = 0.01
    await a_hold_lasts_its_time(first, stage, kept_since)
    await other.over


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in range(1, 6):
        assert perform(function, seed, pause_limit_s=28, clock_skew=0) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, pause_limit_s=28, clock_skew=0) for seed in range(1, 6))
    assert any(failure and symptom in failure.message for failure in failures)

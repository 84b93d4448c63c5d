"""Under a strain, calls go on at the hosts' pace, no wait passes 30 s, and the trouble ends with it."""

import asyncio
from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

import pytest

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.commands import Declare
from rollbook.protocol import timing
from rollbook.protocol.fanout import Fanout
from rollbook.protocol.keepers.feed import Feed
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.quorum import Quorum
from rollbook.protocol.messages import Append, Follow, Poll
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.lanes import Lane
from rollbook.protocol.workers.orphans import Orphans
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.protocol.workers.session import Session
from rollbook.sim.connection import Connection
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.strained import REPEATING, SUSTAINED, UNBOUNDED, perform_strained, slow_keepers, slow_syncs


async def ride_out(strain, per_s, least_per_s, stage, traffic):
    await traffic.offer(10, 2)
    ends, began = strain(stage), stage.world.now
    offering = stage.world.spawn(traffic.offer(per_s, 25))
    await asyncio.sleep(15)
    served_per_s = traffic.replies_per_s(began + 5, began + 15)
    assert served_per_s > least_per_s, f"It lost its goodput, and served {served_per_s} a second."
    checkpoint = stage.world.spawn(traffic.checkpoint("c"))
    await offering
    outcome, took_s = await checkpoint
    for end in ends:
        end()
    eased = stage.world.now
    await traffic.offer(10, 15)
    await traffic.over()
    assert outcome in ("committed", "ledger_unavailable") and took_s < 30
    assert traffic.errors.keys() <= {"ledger_busy", "ledger_unavailable"}
    assert max(each.longest_wait_s for each in traffic.calls) < 30
    after = traffic.sent_after(eased + 10)
    assert all(each.exchange.read and each.longest_wait_s < 1 for each in after), "It did not recover."
    assert (await traffic.checkpoint("d"))[0] == "committed"
    await stage.health()


def test_slow_keepers_carry_what_they_are_taken_to():
    async def script(stage, traffic):
        slow_keepers(stage)
        await traffic.offer(SUSTAINED, 15)
        await traffic.over()
        assert not traffic.errors

    assert not perform_strained(script)


def test_slow_keepers_with_ten_times_the_load_that_they_can_carry():
    script = partial(ride_out, slow_keepers, 10 * SUSTAINED, SUSTAINED / 2)
    assert not perform_strained(script)
    assert "goodput" in str(perform_strained(script, plant=UNBOUNDED))


async def a_burst_on_slow_keepers(stage, traffic):
    ends = slow_keepers(stage)
    traffic.burst(3000)
    began = stage.world.now
    await traffic.offer(10, 25)
    assert traffic.replies_per_s(began, began + 15) > SUSTAINED / 2, "It is jammed."
    assert (await traffic.checkpoint("c"))[0] == "committed"
    await traffic.over()
    assert all(each.exchange.read for each in traffic.sent_after(began + 15))
    assert all(count == 1 for (kind, _), count in traffic.commands.items() if kind != "Record")
    for end in ends:
        end()


def test_a_burst_leaves_no_jam_on_keepers_that_stay_slow():
    assert not perform_strained(a_burst_on_slow_keepers)
    assert "jammed" in str(perform_strained(a_burst_on_slow_keepers, plant=UNBOUNDED))


@pytest.mark.parametrize("hosts", [1, 3])
def test_syncs_of_two_seconds(hosts):
    script = partial(ride_out, slow_syncs, 40, 20)
    assert not perform_strained(script, hosts=hosts)
    awaits_sync = Plant(Leader._carry_out, "parts[0].renews", "False")
    assert "goodput" in str(perform_strained(script, plant=awaits_sync, hosts=hosts))


def test_windows_leave_room_for_slow_syncs():
    async def script(stage, traffic):
        slow_syncs(stage)
        await traffic.offer(150, 20)
        await traffic.over()
        assert not traffic.errors, "Calls were refused."

    assert not perform_strained(script)
    taken_for_a_queue = Plant(Quorum._aim, "sync_s > timing.SLOWEST_ROUND", "False")
    assert "refused" in str(perform_strained(script, plant=taken_for_a_queue))


async def a_crowd_is_held_on_one_shard(stage, traffic):
    worker, waited = stage.workers[0], []
    calls = [stage.send(worker) for _ in range(600)]
    for number, call in enumerate(calls):
        call.generate_s = 2 + number / 500
    await stage.until(lambda: all(call.exchange.admitted_at < NEVER for call in calls))
    prepared = await stage.prepare(worker, "c")
    await asyncio.sleep(5)
    pass_on = Lane._pass_on
    with patch.object(Lane, "_pass_on", lambda lane: waited.append(lane) or pass_on(lane)):
        assert (await stage.requests.commit("c", prepared.epoch)).counts.held == len(calls)
    assert not waited, "The commit waited for a lane."


def test_a_lane_adds_no_round_to_a_commit():
    assert not perform_strained(a_crowd_is_held_on_one_shard, shards=1)
    bounded = Plant(Lane.add, "if urgent and", "if False and")
    assert "waited" in str(perform_strained(a_crowd_is_held_on_one_shard, plant=bounded, shards=1))


def answer_late(stage, name, seconds, kinds):
    """That process does at once what such requests ask. Returns what ends the delay."""
    endpoint = stage.cluster.network.listening[name]
    handle = endpoint.handle

    async def late(request):
        reply = await handle(request)
        if isinstance(request, kinds):
            await asyncio.sleep(seconds)
        return reply

    endpoint.handle = late
    return partial(setattr, endpoint, "handle", handle)


async def a_leader_takes_five_seconds_over_an_arrival(stage, traffic):
    slow = Leader._answer_slowly

    async def slower(self, asked):
        await asyncio.sleep(5)
        return await slow(self, asked)

    with patch.object(Leader, "_answer_slowly", slower):
        await stage.call(stage.workers[0])
    await asyncio.sleep(10)
    assert set(traffic.commands.values()) == {1}, "It was sent again."


def test_a_late_answer_counts_and_its_command_is_sent_once():
    script = a_leader_takes_five_seconds_over_an_arrival
    assert not perform_strained(script)
    assert "sent again" in str(perform_strained(script, plant=REPEATING))


def test_a_message_that_was_lost_is_sent_again():
    async def script(stage, traffic):
        network, lost = stage.cluster.network, []
        travel = network._travel

        def lose_the_first(source, peer, data, answer):
            if source.name == stage.workers[0] and b"Arrive" in data and not lost:
                return lost.append(data)
            return travel(source, peer, data, answer)

        network._travel, began = lose_the_first, stage.world.now
        (call := stage.send(stage.workers[0])).generate_s = 0.1
        await call.over
        assert lost and call.exchange.read and stage.world.now - began < timing.PEER + 0.5

    assert not perform_strained(script)


async def a_worker_reports_after_a_second_and_a_half(stage, traffic):
    answer_late(stage, stage.workers[1], 1.5, Poll)
    assert (outcome := (await traffic.checkpoint("c"))[0]) == "committed", outcome


def test_a_checkpoint_counts_a_report_that_is_always_late():
    script = a_worker_reports_after_a_second_and_a_half
    assert not perform_strained(script)
    deaf = Plant(Fanout._ask_alone, "call_later(timing.REPORT,", "call_later(self._seconds,")
    assert "worker_unreachable" in str(perform_strained(script, plant=deaf))


async def both_followers_answer_after_more_than_two_seconds(stage, traffic):
    ledger = stage.program(worker := stage.workers[0]).session.ledger
    followers = [keeper_name(host) for host in stage.cluster.hosts if host != stage.leader]
    ends, began = [answer_late(stage, each, 2.5, Append | Follow) for each in followers], stage.world.now
    await stage.start(worker, ledger.ask(0, Declare("r", 1), 1))
    assert stage.world.now - began < 3, "Their answers did not count."
    for end in ends:
        end()
    await stage.health()


def test_a_leader_counts_its_followers_late_answers():
    script = both_followers_answer_after_more_than_two_seconds
    assert not perform_strained(script, shards=1)
    deaf = Plant(Feed._tell, "isinstance(reply, _POSITIONS)", "False")
    assert "did not count" in str(perform_strained(script, plant=deaf, shards=1))


async def a_shard_stalls_as_a_reply_is_ready(stage, traffic):
    """The retry comes during the stall, and so may reach the shard before the first try's outcome."""
    worker = f"{stage.leader}/w0"
    calls = [stage.send(worker) for _ in range(8)]
    for call in calls:
        call.generate_s = 2 * timing.PEER
    await stage.until(lambda: all(call.exchange.admitted_at < NEVER for call in calls))
    thaw = stage.faults.freeze(*(keeper_name(host) for host in stage.cluster.hosts if host != stage.leader))
    for call in calls:
        await call.over
        assert call.exchange.error == "ledger_unavailable"
    await asyncio.sleep(timing.ADOPTION)
    again = [stage.fleet.send(call.exchange.prompt, 1, worker, marked=True, pinned=False) for call in calls]
    await asyncio.sleep(2)
    thaw()
    for call in again:
        await call.over
        assert call.exchange.read and not call.exchange.generated, "It was generated again."
    await stage.health()


@pytest.mark.parametrize(
    "undone",
    [
        Plant(Orphans.interruption, 'error.code == "ledger_unavailable"', "False"),
        Plant(Attempt._yield_to_orphan, "self._request.rollout not in", "None not in"),
    ],
    ids=["not kept", "overtaken"],
)
def test_the_retry_of_a_reply_that_the_ledger_failed_generates_nothing(undone):
    run = partial(perform_strained, a_shard_stalls_as_a_reply_is_ready, shards=1)
    assert not any(map(run, range(1, 4)))
    assert any("generated again" in str(run(seed, undone)) for seed in range(1, 9))


async def a_reply_waits_to_be_read_and_then_for_a_pause(stage, traffic):
    (call := stage.send(worker := stage.workers[0])).generate_s = 0.5
    await stage.until(lambda: call.exchange.admitted_at < NEVER)
    (attempt,) = stage.program(worker).session.attempts.values()
    attempt._drawing.unread_s = attempt._drawing.waited_s = 10
    prepared = await stage.prepare(worker, "c")
    await asyncio.wait([call.over], timeout=21)
    assert call.exchange.error == "ledger_unavailable", "It waited for over 30 s."
    again = stage.fleet.send(call.exchange.prompt, 1, worker, marked=True, pinned=False)
    await asyncio.sleep(5)
    assert (await stage.requests.commit("c", prepared.epoch)).counts.held == 0
    await again.over
    assert again.exchange.read and not again.exchange.generated


async def a_retry_waits_for_a_pause_and_then_for_the_ledger(stage, traffic):
    """It is replayed, so no generation comes between the two."""
    prompt, worker = stage.fleet.first_prompt()._replace(key=b"key"), f"{stage.leader}/w0"
    await stage.send(worker, prompt).over
    prepared, began = await stage.prepare(worker, "c"), stage.world.now
    again = stage.fleet.send(prompt, 1, worker, marked=True, pinned=False)
    await asyncio.sleep(25)
    thaw = stage.faults.freeze(*(keeper_name(host) for host in stage.cluster.hosts if host != stage.leader))
    await again.over
    assert again.exchange.replay and stage.world.now - began < 30, "It waited for over 30 s."
    thaw()
    await stage.health()
    assert prepared.state == "prepared"


def test_a_call_that_needs_no_generation_has_one_deadline():
    script = a_retry_waits_for_a_pause_and_then_for_the_ledger
    assert not perform_strained(script, shards=1)
    two = Plant(Attempt._generated, "self.replays or self._adoption", "False")
    assert "over 30 s" in str(perform_strained(script, plant=two, shards=1))


def test_a_finished_replys_waits_share_one_deadline():
    script = a_reply_waits_to_be_read_and_then_for_a_pause
    assert not perform_strained(script)
    endless = Plant(Attempt.give_up_reply, "not self._met_hold", "False")
    assert "over 30 s" in str(perform_strained(script, plant=endless))


async def sit_out_a_long_pause(stage, worker, generate_s):
    """Returns a call that waited for 27 s, and is now at the model."""
    prepared = await stage.prepare(worker, "first")
    (call := stage.send(worker)).generate_s = generate_s
    await asyncio.sleep(27)
    assert (await stage.requests.commit("first", prepared.epoch)).state == "committed"
    await stage.until(lambda: call.exchange.admitted_at < NEVER)
    return call


async def a_call_waits_for_a_pause_and_its_reply_for_the_ledger(stage, traffic):
    call = await sit_out_a_long_pause(stage, worker := f"{stage.leader}/w0", generate_s=3)
    thaw = stage.faults.freeze(*(keeper_name(host) for host in stage.cluster.hosts if host != stage.leader))
    await call.over
    assert stage.world.now - call.exchange.sent_at - call.generate_s < 30, "It waited for over 30 s."
    assert call.exchange.error == "ledger_unavailable"
    again = stage.fleet.send(call.exchange.prompt, 1, worker, marked=True, pinned=False)
    thaw()
    await again.over
    assert again.exchange.read and not again.exchange.generated, "It was generated again."
    await stage.health()


def test_the_waits_before_and_after_the_model_share_one_deadline():
    script = a_call_waits_for_a_pause_and_its_reply_for_the_ledger
    assert not perform_strained(script, shards=1)
    two = Plant(Attempt._generated, "self._drawing.waited_s", "0")
    assert "over 30 s" in str(perform_strained(script, plant=two, shards=1))


async def a_call_waits_for_one_pause_and_is_held_by_the_next(stage, traffic):
    call = await sit_out_a_long_pause(stage, worker := stage.workers[0], generate_s=3)
    prepared = await stage.prepare(worker, "second")
    await asyncio.sleep(27)
    committed = await stage.requests.commit("second", prepared.epoch)
    await call.over
    assert committed.counts.held == 1 and call.exchange.read, "The checkpoint lacks it."


def test_a_held_reply_is_a_row_however_long_its_call_waited_for_the_model():
    script = a_call_waits_for_one_pause_and_is_held_by_the_next
    assert not perform_strained(script)
    given_up = Plant(Attempt.reach_deadline, "self._is_held", "False")
    assert "lacks it" in str(perform_strained(script, plant=given_up))


@contextmanager
def reading_late(scheduler):
    """The simulator's model has no answers to parse, so this adds the turn that a real one's waits for."""
    generate = Connection.generate

    async def generate_and_wait(self, call, basis, drawing):
        draft = await generate(self, call, basis, drawing)
        scheduler.hush(5)
        await scheduler.for_reply(0, drawing)
        return draft

    with patch.object(Connection, "generate", generate_and_wait):
        yield


async def a_held_reply_waits_to_be_read(stage, traffic):
    with reading_late(stage.program(stage.workers[0]).scheduler):
        await a_call_waits_for_one_pause_and_is_held_by_the_next(stage, traffic)


def test_a_held_reply_is_a_row_though_its_worker_is_slow_to_read_it():
    script = a_held_reply_waits_to_be_read
    assert not perform_strained(script)
    charged = Plant(Scheduler._wait_to_read, "drawing.is_held()", "False")
    assert "lacks it" in str(perform_strained(script, plant=charged))


async def a_worker_does_not_get_to_read_a_reply(stage, traffic):
    worker, other = stage.workers[:2]
    with reading_late(stage.program(worker).scheduler):
        call = await sit_out_a_long_pause(stage, worker, generate_s=3)
        await call.over
    assert stage.world.now - call.exchange.sent_at - call.generate_s < 30, "It waited for over 30 s."
    assert call.exchange.error == "worker_starved"
    await asyncio.sleep(40)  # An overloaded worker may refuse two retries.
    again = stage.fleet.send(call.exchange.prompt, 1, other, marked=True, pinned=False)
    await again.over
    assert again.exchange.read and not again.exchange.generated, "It was generated again."


def test_a_reply_that_its_worker_did_not_read_in_time_is_kept_for_the_retry():
    script = a_worker_does_not_get_to_read_a_reply
    assert not perform_strained(script)
    dropped = Plant(Orphans.interruption, "isinstance(error, WorkerStarved)", "False")
    assert "generated again" in str(perform_strained(script, plant=dropped))


async def a_retry_comes_while_its_worker_refuses_calls_for_the_shard(key, stage, traffic):
    """Its first try is generating, on a connection that has been left open."""
    worker, prompt = stage.workers[0], stage.fleet.first_prompt()._replace(key=key)
    (first := stage.send(worker, prompt)).generate_s = 12
    await stage.until(lambda: first.exchange.admitted_at < NEVER)
    ledger = stage.program(worker).session.ledger
    shard = ledger.shard_of(prompt.rollout)
    with patch.object(ledger, "require_room", side_effect=ledger.windows[shard].turn_away(1)):
        retry = stage.fleet.send(prompt, 1, worker, marked=True, pinned=False)
        await stage.until(lambda: retry.over.done() or first.over.done())
    await first.over
    assert not first.exchange.read, "The try that was given up was served."
    await retry.over


@pytest.mark.parametrize("key", [None, b"key"])
def test_an_overloaded_shard_hears_the_retry_of_an_open_try(key):
    script = partial(a_retry_comes_while_its_worker_refuses_calls_for_the_shard, key)
    assert not perform_strained(script)
    refused = Plant(Session.start, "not self._may_replace_one(request)", "True")
    assert "was served" in str(perform_strained(script, plant=refused))

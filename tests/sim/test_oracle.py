"""Scripts for the oracle, which must agree when the protocol is right, and object when it is not."""

import asyncio
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.fates import Ruling
from rollbook.core.shard.inference import parents
from rollbook.core.shard.state import verdicts
from rollbook.protocol import timing
from rollbook.protocol.ports import Presence
from rollbook.protocol.workers.hold import Hold
from rollbook.sim.agents import Fleet
from rollbook.sim.connection import Connection
from rollbook.sim.history import NEVER, Exchange, History, Listing, Prompt, Rewind, Start
from rollbook.sim.oracle import calls, rewinds, samples
from rollbook.sim.oracle.evidence import Evidence, Moment, Violation
from rollbook.sim.plants import Plant
from rollbook.sim.world import digest
from tests.sim.retrying import Client
from tests.sim.rolling_steps import committed, opened, state_of_hold, with_a_held_reply
from tests.sim.stage import CALM, perform
from tests.sim.storage_steps import checkpoint


async def a_worker_holds_a_reply_until_it_hears_of_the_abort(stage):
    late, aborted = stage.workers[0], []
    call = stage.send(late)
    generate = call.generate

    async def until_aborted(*arguments):
        made = await generate(*arguments)
        await stage.until(lambda: aborted)
        call._note_reply()
        return made

    call.generate, call._hear_ack = until_aborted, lambda left: None
    await stage.until(lambda: call.exchange.admitted_at < NEVER)
    session = stage.program(late).session
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    observe, session.observe = session.observe, lambda: None
    aborted.append(await stage.requests.abort("c", prepared.epoch))
    await stage.until(lambda: call.exchange.ready_at < NEVER)
    session.observe = observe
    stage.cluster.lives[late].loop.call_soon(observe)
    await stage.until(lambda: not session.attempts)
    (row,) = await stage.requests.calls(None)
    assert call.exchange.read
    assert row.fate == "in_doubt"
    await stage.send(stage.workers[1], stage.fleet.next_prompt(call.exchange)).over
    await stage.until(lambda: not stage.program(stage.workers[1]).session.attempts)
    stage.world.history.final = Listing(1, await stage.requests.calls(None))


def test_a_held_reply_whose_acknowledgement_is_lost_is_in_doubt():
    for seed in range(1, 6):
        assert perform(a_worker_holds_a_reply_until_it_hears_of_the_abort, seed) is None


async def a_rollout_is_abandoned_while_its_reply_is_held(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0])
    await stage.requests.declare("abandon", rollout := connection.exchange.prompt.rollout)
    await asyncio.sleep(0.1)
    await roll.release({rollout: True})
    await connection.over


def test_a_reply_that_outlasts_the_trainers_word_in_a_hold_is_noticed():
    run = partial(perform, a_rollout_is_abandoned_while_its_reply_is_held, 1, pause_limit_s=28)
    assert run() is None
    spared = Plant(Ruling._call_off, "self.evict(", "self.book.is_held(call.rollout) or self.evict(")
    assert run(spared).check == "abandoned"


async def a_reply_waits_for_room_while_an_equal_one_is_taken(stage):
    slow = stage.send(stage.workers[0])
    slow.generate_s, slow.stalls_s = 0.05, 0.12
    quick = stage.send(stage.workers[1], slow.exchange.prompt)
    quick.generate_s = 0.1
    await slow.over
    await quick.over
    await stage.requests.read_checkpoint(await checkpoint(stage, "c"))
    assert stage.delivery(quick.exchange) < stage.delivery(slow.exchange)


def test_a_reply_that_found_no_room_dates_from_when_it_was_taken():
    script = a_reply_waits_for_room_while_an_equal_one_is_taken
    assert perform(script, 1, latency_s=0.0002, sync_s=0.001, lag_s=0) is None


async def a_reply_is_owed_through_two_restores_beside_an_unconfirmed_one(stage):
    requests, history = stage.requests, stage.world.history
    unsure = stage.send(stage.workers[0])
    held = stage.send(stage.workers[1], prompt := unsure.exchange.prompt)
    unsure._hear_ack, unsure.generate_s, held.generate_s = lambda left: None, 0.05, 6
    await stage.until(lambda: unsure.exchange.settled_at < NEVER)
    epoch = (await requests.prepare("held", 0, 28, "refuse")).epoch
    await stage.until(lambda: held.exchange.ready_at < NEVER)
    await requests.commit("held", epoch)
    await requests.read_checkpoint(base := history.pauses[epoch])
    history.starts[await requests.restore("held")] = Start(base, stage.world.now)
    await requests.read_checkpoint(base := await checkpoint(stage, "owed"))
    history.starts[await requests.restore("owed")] = Start(base, stage.world.now)
    await stage.fleet.send(prompt, 3, stage.workers[0], marked=False, pinned=False).over
    await requests.read_checkpoint(last := await checkpoint(stage, "last"))
    assert list(last.unconfirmed) == [unsure.exchange.call]


def test_the_repeat_of_an_owed_request_discards_no_unconfirmed_call():
    assert perform(a_reply_is_owed_through_two_restores_beside_an_unconfirmed_one, 1) is None


async def a_replay_waits_for_slow_disks_and_then_for_a_hold(stage):
    first, roll = await stage.call(stage.workers[0]), await opened(stage)
    rollout = first.prompt.rollout
    assert await state_of_hold(roll, rollout) == "held"
    for drive in stage.cluster.drives.values():
        drive.slowness_s = 0.3
    with patch.object(stage.world, "about", lambda mean: mean):  # Or a sync may by chance be quick.
        again = stage.fleet.send(first.prompt, 1, stage.workers[0], marked=True, pinned=False)
        await stage.until(lambda: again.exchange.replay)
    for drive in stage.cluster.drives.values():
        drive.slowness_s = 0
    await again.over
    exchange = again.exchange
    assert exchange.sent_at + 27.9 < exchange.written_at < exchange.generated_at + 27.9
    await roll.release({rollout: True})
    assert await state_of_hold(roll, rollout) == "held"
    await roll.release({rollout: True})
    await committed(stage, roll)


def test_a_hold_keeps_a_replay_from_when_its_shard_hears_of_it():
    assert (
        perform(a_replay_waits_for_slow_disks_and_then_for_a_hold, 1, pause_limit_s=28, clock_skew=0) is None
    )


async def a_replays_client_leaves_unanswered_and_another_reply_is_held(stage):
    first, roll = await stage.call(stage.workers[0]), await opened(stage)
    rollout = first.prompt.rollout
    assert await state_of_hold(roll, rollout) == "held"
    for drive in stage.cluster.drives.values():
        drive.slowness_s = 0.3
    again = stage.fleet.send(first.prompt, 1, stage.workers[0], marked=True, pinned=False)
    book = stage.cluster.keeper(stage.leader).replicas[0].log.book
    await stage.until(lambda: book.branch(rollout).calls[first.call].claim)
    again.leave("close")
    for drive in stage.cluster.drives.values():
        drive.slowness_s = 0
    await asyncio.sleep(5)
    other = stage.send(stage.workers[1], first.prompt._replace(digest=b"other"))
    await other.over
    assert not again.exchange.replay
    assert again.exchange.sent_at + 27.9 < other.exchange.written_at < other.exchange.generated_at + 24
    await roll.release({rollout: True})
    assert await state_of_hold(roll, rollout) == "held"
    await roll.release({rollout: True})
    await committed(stage, roll)


def test_a_hold_keeps_a_replay_whose_worker_never_hears_the_answer():
    story = a_replays_client_leaves_unanswered_and_another_reply_is_held
    assert perform(story, 1, pause_limit_s=28, clock_skew=0) is None


async def a_reply_is_held_long_after_an_unsent_one_lost_its_host(stage):
    prompt = (await stage.call(stage.workers[1])).prompt
    old = stage.send(stage.workers[0], prompt._replace(digest=b"old"))
    old.generate_s = 0.5  # A drawn time may end before the script looks.
    await stage.until(lambda: old.exchange.call)
    old.presence = lambda: Presence.GONE
    await old.over
    assert old.exchange.generated_at < old.exchange.written_at == NEVER
    stage.faults.crash(stage.workers[0], keeper_name(stage.leader))()
    await asyncio.sleep(40)
    roll = await opened(stage)
    assert await state_of_hold(roll, prompt.rollout) == "held"
    await stage.send(stage.workers[1], prompt._replace(digest=b"other")).over
    await roll.release({prompt.rollout: True})
    assert await state_of_hold(roll, prompt.rollout) == "held"
    await roll.release({prompt.rollout: True})
    await committed(stage, roll)


def test_faults_from_before_a_hold_excuse_no_early_lapse():
    play = partial(perform, a_reply_is_held_long_after_an_unsent_one_lost_its_host, 1, pause_limit_s=28)
    assert play() is None
    assert play(Plant(Hold.lifted, "self._left_s < _TIMER_ERROR_S", "True")).check == "silence"


def test_a_calm_cluster_is_not_sure_of_an_unanswered_request_to_the_one_before_it():
    exchange = Exchange(1, Prompt("r", b"", None), 1, False, "h0/w0", sent_at=1, admitted_at=1)
    own, inherited = (Evidence(History([exchange], founded_at=at), CALM) for at in (0, 5))
    assert own.surely_arrived(exchange, Moment(1, 2, 3, 4))
    assert not inherited.surely_arrived(exchange, Moment(1, 2, 3, 4))


@pytest.mark.parametrize(
    ("replayed_at", "refusal", "excused"), [(1, None, True), (3, None, False), (1, "agent_replaced", False)]
)
def test_an_old_agents_quote_confirms_an_owed_reply_only_once_its_replay_has_begun(
    replayed_at, refusal, excused
):
    replay = Exchange(1, Prompt("r", b"", None), 2, False, "w", 0, call="owed", admitted_at=replayed_at)
    replay.written_at, replay.seen = 4, "cut"
    quote = Exchange(2, Prompt("r", b"next", None, parent="owed"), 2, False, "w", 0, stale=True)
    quote.arrived_at, quote.admitted_at, quote.refusal = 2, NEVER if refusal else 2, refusal
    evidence = Evidence(History([replay, quote]), CALM)
    assert evidence.old_agent_may_confirm(2, SimpleNamespace(id="owed", rollout="r"), NEVER) == excused


async def the_policy_and_a_judge_speak(stage, order):
    """Nothing proves the policy's reply, and the trainer names the judge's as the last."""
    digests, said = {"policy": bytes(6), "judge": bytes([6] * 6)}, {}
    for who in order:
        await (connection := stage.send(stage.workers[0], Prompt("rm1", digests[who], None))).over
        said[who] = connection.exchange
        await asyncio.sleep(0.5)
    said["judge"].used_at = stage.world.now
    await stage.requests.declare("finish", "rm1", said["judge"].call)
    await asyncio.sleep(0.1)
    stage.world.tends = lambda habit, _: habit == "trains_unproven"
    await stage.requests.read_samples("rm1")


def test_a_risk_may_be_taken_up_to_a_judges_proven_reply_and_no_further():
    before = partial(the_policy_and_a_judge_speak, order=("policy", "judge"))
    after = partial(the_policy_and_a_judge_speak, order=("judge", "policy"))
    assert perform(before, 1) is None
    assert perform(after, 1) is None
    assert perform(before, 1, Plant(samples._check_risked, "is_untrained(each)", "False")).check == "seen"
    assert perform(after, 1, Plant(verdicts._by_proof, "if stopped", "if False")).check == "seen"


async def an_agent_acts_on_a_part_of_a_reply_that_equals_the_one_before(stage):
    """Its harness has rewritten the earlier one's ids."""
    world, worker = stage.world, stage.workers[0]
    world.habits |= {"tools", "equal_replies"}
    world.tends = lambda habit, _: habit == "rewritten_ids"
    while True:
        first = await stage.call(worker)
        await (second := stage.send(worker, stage.fleet.next_prompt(first))).over
        earlier, later = (world.history.calls[each.call] for each in (first, second.exchange))
        if later.acts and earlier.history_digest.whole == later.history_digest.whole:
            break
    await stage.send(worker, stage.fleet.after_a_part(second.exchange)).over
    await stage.requests.calls(None)


def test_a_quote_may_be_unresolved_if_its_last_mark_is_of_an_equal_reply():
    play = partial(perform, an_agent_acts_on_a_part_of_a_reply_that_equals_the_one_before, 1)
    assert play() is None
    assert play(Plant(calls._points_at_an_equal_reply, "if not (", "if True or (")).check == "parent"


async def an_old_agent_quotes_a_discarded_reply(stage, giver):
    """`giver` says which other call has had the same reply."""
    world, worker, history = stage.world, stage.workers[0], stage.world.history
    world.habits |= {"equal_replies"}

    async def call(prompt, timeline):
        await (connection := stage.fleet.send(prompt, timeline, worker, marked=False, pinned=False)).over
        await asyncio.sleep(0.1)
        return connection.exchange

    async def draw(prompt, timeline, same=True):
        """The model's reply depends on the request's digest alone, if that starts with an odd byte."""
        while not prompt.digest[0] % 2 or same == bool(digest(prompt.digest, b"")[2] % 3):
            prompt = stage.fleet.rerun(prompt)
        return await call(prompt, timeline)

    def hang_up(connection, _):
        connection._after(0, connection._end, "gone")
        return False

    first = await draw(stage.fleet.first_prompt(), 1, same=False)
    following = stage.fleet.next_prompt(first)
    changed = following._replace(parent=None, quote=replace(following.quote, chain=digest(b"changed")))
    other = stage.fleet.rerun(first.prompt if giver == "shorter" else changed)
    if giver == "restored":
        await draw(other, 1)
    await stage.requests.read_checkpoint(base := await checkpoint(stage, "c"))
    discarded = await draw(following, 1)
    history.starts[await stage.requests.restore("c")] = Start(base, world.now)
    if giver == "unsent":
        with patch.object(Connection, "write", hang_up):
            assert (await draw(other, 2)).ready_at < NEVER
        await asyncio.sleep(timing.PEER)
    elif giver != "restored":
        given = await draw(other, 2, same=giver != "none")
    if giver == "quoted":
        await draw(stage.fleet.next_prompt(given), 2, same=False)
    await call(stage.fleet.next_prompt(discarded), 2)
    await stage.requests.calls(None)


def test_a_quote_of_a_discarded_reply_may_be_served_if_a_changed_history_ends_in_the_same():
    play = partial(perform, partial(an_old_agent_quotes_a_discarded_reply, giver="changed"), 1)
    assert play() is None
    assert play(Plant(calls._was_given_again, "if not parent", "if True")).check == "parent"


@pytest.mark.parametrize("giver", ["none", "shorter", "restored", "quoted", "unsent"])
def test_no_other_call_excuses_serving_a_quote_of_a_discarded_reply(giver):
    play = partial(perform, partial(an_old_agent_quotes_a_discarded_reply, giver=giver), 1)
    assert play() is None
    assert play(Plant(parents._quoted, "if served else", "if True else")).check == "parent"


def test_only_a_stall_hides_that_a_rewind_has_ended_a_life():
    told = Exchange(1, Prompt("r", b"", None), 1, False, "w", 1, refusal="life_ended")
    unanswered = Rewind("r", 1, 1, None, "id", True, asked_at=2)
    rewinds.check_rewinds(History([told], rewinds=[unanswered], stalled=True))
    for history in History([told], rewinds=[unanswered]), History([told], stalled=True):
        with pytest.raises(Violation, match="its life had ended"):
            rewinds.check_rewinds(history)


async def a_restored_agent_quotes_a_reply_that_it_is_owed(stage):
    """It had read the first send, whose acknowledgement was lost. A stray try took the replay."""
    first, closed = stage.send(stage.workers[0]), []
    first._hear_ack = lambda left: None
    await stage.until(lambda: first.exchange.settled_at < NEVER)
    await asyncio.sleep(0.5)
    stray = stage.send(stage.workers[1], first.exchange.prompt)
    presence = stray.presence
    stray.presence = lambda: presence() if closed else Presence.SILENT
    await stage.until(lambda: stray.exchange.replay)
    closed.append(prepared := await stage.requests.prepare("c", 0, 28, "refuse"))
    await asyncio.sleep(0.5)
    await stage.requests.commit("c", prepared.epoch)
    await stage.requests.read_checkpoint(base := stage.world.history.pauses[prepared.epoch])
    assert base.rows[first.exchange.call].held
    stage.world.history.starts[await stage.requests.restore("c")] = Start(base, stage.world.now)
    quote = stage.fleet.next_prompt(first.exchange)
    await stage.fleet.send(quote, 2, stage.workers[0], marked=False, pinned=False).over
    await asyncio.sleep(0.5)
    stage.world.history.final = Listing(2, await stage.requests.calls(None))
    assert [row.fate for row in stage.world.history.final.rows] == ["delivered"] * 2


def test_an_owed_reply_is_delivered_once_an_agent_that_had_read_it_quotes_it():
    play = partial(perform, a_restored_agent_quotes_a_reply_that_it_is_owed, 1)
    assert play() is None
    assert play(Plant(Evidence.snapshot_had, "(read and", "(False and")).check == "fate"


async def a_retry_reaches_the_ledger_before_the_failure_of_its_first_try(stage):
    stage.delay_outcomes(stage.workers[0], 2)
    client = Client(stage)
    with patch.object(stage.world, "tends", lambda habit, _: habit == "model_errors"):
        await (first := client.send()).over
    first.exchange.refusal = "ledger_unavailable"  # As when its worker cannot ask whether a hold keeps it.
    await client.send().over
    await asyncio.sleep(3)
    row, _ = await stage.requests.calls(None)
    assert (row.cause, row.failure.code) == ("retried", "model_failed")


def test_a_replaced_call_may_keep_a_failure_that_its_client_never_heard():
    assert perform(a_retry_reaches_the_ledger_before_the_failure_of_its_first_try, 1) is None


async def an_id_is_used_again_while_its_ending_is_on_its_way(stage):
    fleet, requests = stage.fleet, stage.requests
    fleet.reuse("r")
    await stage.until(lambda: fleet.sandboxes["r"].has_exited)
    word, ask = requests.word("finish", "r"), requests.ask
    word.latest = fleet.sandboxes["r"].last_call

    async def late(*arguments):
        fleet.reuse("r")
        await stage.until(lambda: not fleet.agents)
        return await ask(*arguments)

    with patch.object(requests, "ask", late):
        await requests.say(word)
    await requests.read_samples("r")
    assert stage.world.history.harvests[-1].rollouts["r"].samples
    fleet.reuse("r")
    await stage.until(lambda: not fleet.agents)
    assert stage.world.history.exchanges[-1].error == "rollout_ended"


def test_the_trainer_starts_no_agent_in_a_sandbox_until_its_latest_is_answered():
    play = partial(perform, an_id_is_used_again_while_its_ending_is_on_its_way, 1, agents=0, think_s=0.01)
    assert play() is None
    assert play(Plant(Fleet.reuse, "self._is_ending_with_latest(sandbox)", "False")).check == "proof"

"""Each script must pass in every seed, and must fail in the way named once its fix is undone."""

import asyncio
from functools import partial
from itertools import product

from rollbook.core import commands
from rollbook.core.cluster import run
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.errors import ApiError
from rollbook.core.request import Receipt
from rollbook.core.shard.inference import repeats
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.book import Book
from rollbook.protocol import news, timing
from rollbook.protocol.control import hosts
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.fanout import Fanout
from rollbook.protocol.keepers import membership
from rollbook.protocol.keepers.election import Candidate
from rollbook.protocol.keepers.keeper import Keeper
from rollbook.protocol.keepers.leader import Leader
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Ask, Enrol, NotLeader
from rollbook.protocol.pace import Pacer
from rollbook.protocol.routes import Routes
from rollbook.protocol.waiting import Signal
from rollbook.protocol.workers.attempt import Attempt
from rollbook.protocol.workers.flow_control import MAX_OVERDUE
from rollbook.protocol.workers.shard_client import ShardClient
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.books import check_books
from rollbook.sim.history import NEVER
from rollbook.sim.plants import PLANTS, Plant
from tests.sim.stage import LONGEST_S, Scripts, perform
from tests.sim.support import SEEDS, SEEDS_WITHOUT_FIX, recover_from

script = Scripts()


@script(Plant(Routes._via, "return route.via if", "return None if"), "ledger_unavailable", shards=3)
async def one_link_stays_cut(stage):
    links = list(product(stage.cluster.on("h0"), stage.cluster.on("h1")))
    stage.cluster.network.cuts.update(links + [(b, a) for a, b in links])
    for coordinator in 2 * stage.workers:
        calls = [stage.world.spawn(stage.call(worker)) for worker in 6 * stage.workers]
        for call in calls:
            await call
        name = f"c{stage.cluster.store.run.epoch}"
        prepared = await stage.prepare(coordinator, name)
        assert prepared.state == "prepared", prepared.detail
        committed = await stage.requests.commit(name, prepared.epoch)
        assert committed.counts.delivered == len(stage.world.history.exchanges), committed.detail
        await asyncio.sleep(4)  # In all, longer than a detour lasts.
    assert not stage.world.counts["worker.fenced"]


def keyed_tries(stage):
    """Senders of one request's first try, which counts 0, and of its retry."""
    prompt = stage.fleet.first_prompt()._replace(key=b"key")
    send = partial(stage.fleet.send, prompt, 1, pinned=False)
    return partial(send, stage.workers[0], marked=False), partial(send, stage.workers[1], marked=True)


@script(Plant(repeats._overtaken, "return not by.sending", "return False"), "call_replaced", generate_s=5)
async def a_first_try_arrives_while_its_retry_is_open(stage):
    first, again = keyed_tries(stage)
    retry = again()
    await stage.until(lambda: retry.exchange.admitted_at < NEVER)
    stale = first()
    await retry.over
    await stale.over
    assert retry.exchange.read, retry.exchange.error


@script(Plant(repeats._overtaken, "and by.has_child and", "and False and"), "a row for nobody")
async def a_first_try_arrives_after_its_client_has_gone_on(stage):
    first, again = keyed_tries(stage)
    await (retry := again()).over
    for _ in range(2):  # Only an odd request counts.
        await stage.send(stage.workers[2], stage.fleet.next_prompt(retry.exchange)).over
    await (stale := first()).over
    assert stale.exchange.error == "overtaken", "It made a row for nobody."


@script(Plant(repeats._overtaken, "and by.has_child and", "and"), "503 overtaken")
async def a_first_try_arrives_after_its_retry_was_answered(stage):
    first, again = keyed_tries(stage)
    await (retry := again()).over
    await (stale := first()).over
    assert stale.exchange.call == retry.exchange.call


@script(Plant(Leader._rows, "if self.deposed:", "if False:"), "while it was deposed")
async def a_leader_is_deposed_and_refolds_while_it_reads_a_page(stage):
    for _ in range(40):
        await stage.call(stage.workers[0])
    host, name = stage.leader, keeper_name(stage.leader)
    keeper, reading = stage.program(name), []
    log, refolding = keeper.replicas[0].log, stage.cluster.lives[name].loop.create_future()
    rows, read, book = log.rows, log._file.read, log.book

    async def slow_rows(wanted):
        reading.append(wanted)
        await refolding
        return await rows(wanted)

    async def slow_read(start, length):
        if log.book is not book and not refolding.done():
            refolding.set_result(None)
            await asyncio.sleep(0.1)
        return await read(start, length)

    def ask(command):
        sender = stage.program(stage.workers[0]).session.incarnation
        return stage.start(name, keeper.handle(Ask(0, sender, 1, 0, command)))

    log.rows, log._file.read = slow_rows, slow_read
    listing = ask(commands.ListCalls(None, None, with_data=True))
    await stage.until(lambda: reading)
    heal = stage.faults.isolate(name)
    ask(commands.ListDoubts())  # An entry that only this copy has.
    await stage.until(lambda: stage.leader != host)
    await asyncio.sleep(0.5)
    heal()
    await stage.until(refolding.done)
    reply = await listing
    assert isinstance(reply, NotLeader), "It listed rows that it read while it was deposed."
    assert all(item.data for item in await stage.requests.calls(None))


@script(Plant(Decision._settle, "call.sending or command.event is UNSENT", "True"), "has no row")
async def a_worker_settles_a_send_whose_permission_recovery_lost(stage):
    cluster, leader = stage.cluster, stage.leader
    other, survivor = (keeper_name(host) for host in cluster.hosts if host != leader)
    cluster.kill(other)  # So the survivor has the call's arrival, and nothing after it.
    leading = stage.program(keeper_name(leader)).replicas[0].leading
    leading._once_seen = leading._once_confirmed  # It has the arrival on disk.
    connection = stage.send(stage.workers[0])
    connection.at_step["ready"] = lambda: (cluster.kill(survivor), cluster.start(other))
    connection.at_step["written"] = lambda: stage.faults.crash(keeper_name(leader), other)
    await connection.over
    assert connection.exchange.read
    await recover_from(stage, survivor.partition("/")[0])
    await stage.until(lambda: not stage.program(stage.workers[0]).session.attempts)
    [row] = await stage.requests.calls(None)
    assert (row.fate, row.cause) == ("abandoned", "ledger_lost")
    assert not stage.world.counts["worker.fenced"]
    await stage.call(stage.workers[0])


@script(Plant(Replica.caught_up, "True, None, 0", "True, None, self.log.floor"), "ledger_unavailable")
async def a_shard_recovered_from_a_damaged_copy_is_taken_over(stage):
    for _ in range(60):
        await stage.call(stage.workers[0])
    await asyncio.sleep(0.5)
    stage.faults.crash(*map(keeper_name, stage.cluster.hosts))
    file = stage.cluster.drives["h2"].files[0]
    file.flips[len(file.data) // 4] = 1
    await recover_from(stage, "h2")
    for _ in range(2):  # In one takeover at least, the damaged copy's keeper has a say.
        thaw = stage.faults.freeze(keeper_name(stage.leader))
        await stage.call(stage.workers[0])
        thaw()
        await asyncio.sleep(1)
        await stage.health()


@script(Plant(ShardClient.require_room, "self.windows[shard].shut", "False"), "pile up")
async def calls_do_not_pile_up_at_a_stalled_shard(stage):
    worker = stage.workers[0]
    attempts = stage.program(worker).session.attempts
    restart = stage.faults.freeze("h1/k", "h2/k")  # If they were dead, it would know, and refuse every call.
    for _ in range(MAX_OVERDUE):
        stage.send(worker)
    await asyncio.sleep(2.5 * timing.LEDGER_PATIENCE)  # Each has failed, and so has its first settling.
    one_more = stage.send(worker).exchange
    await asyncio.sleep(0.1)
    assert len(attempts) == MAX_OVERDUE, "Calls pile up."
    assert one_more.error == "ledger_unavailable"
    restart()
    await stage.until(lambda: not attempts)
    await stage.call(worker)


@script(Plant(Attempt._arrive, "is Presence.GONE", "is None"), "call_replaced", generate_s=2)
async def a_dead_original_arrives_after_its_retry(stage):
    prompt = stage.fleet.first_prompt()._replace(key=b"key")
    thaw = stage.faults.freeze(stage.workers[0])
    original = stage.send(stage.workers[0], prompt)
    await asyncio.sleep(0.1)
    original.leave("close")
    await asyncio.sleep(0.1)
    retry = stage.send(stage.workers[1], prompt)  # With no retry count, nothing shows which came first.
    retry.at_step["admitted"] = thaw
    await retry.over
    assert retry.exchange.read, retry.exchange.error
    assert [row.id for row in await stage.requests.calls(None)] == [retry.exchange.call]


@script(Plant(run.begin, "if attempt.request_id:", "if False:"), "closed the gate again")
async def a_late_copy_of_a_prepare_starts_no_pause(stage):
    first = await stage.prepare(stage.workers[0], "c", "one")
    assert await stage.prepare(stage.workers[1], "c", "one") == first
    aborted = await stage.requests.abort("c", first.epoch)
    late = await stage.prepare(stage.workers[2], "c", "one")
    assert not stage.cluster.store.run.pause, "It closed the gate again."
    assert late == aborted
    assert (await stage.prepare(stage.workers[2], "c", "two")).state == "prepared"


@script(Plant(Coordinator.prepare, "if request_id and", "if False and"), "share an attempt")
async def a_rival_under_the_same_name_is_busy(stage):
    racing = [stage.prepare(worker, "c", f"from {worker}") for worker in stage.workers]
    answers = [await each for each in racing]
    winners = [answer for answer in answers if answer.state == "prepared"]
    assert len(winners) == 1, "Rivals share an attempt."
    assert [answer.reason for answer in answers if answer not in winners] == ["busy", "busy"]
    assert (await stage.requests.commit("c", winners[0].epoch)).state == "committed"


@script(Plant(Coordinator._objection, "await self._roll_call(run)", "pass"), "gate was closed")
async def the_roll_call_refuses_with_the_gate_open(stage):
    stage.faults.freeze(stage.workers[2])
    refused = await stage.prepare(stage.workers[0], "c")
    assert refused.reason == "worker_unreachable"
    assert not stage.world.history.pauses, "The gate was closed."
    assert (await stage.prepare(stage.workers[0], "c")).state == "prepared"


@script(Plant(Coordinator.commit, "self._view.run.epoch == epoch", "True"), "later attempt")
async def a_late_commit_does_not_release_a_later_attempt(stage):
    name, worker = stage.workers[0], stage.program(stage.workers[0])
    coordinator = Coordinator(worker.process, worker.session)
    first = await stage.prepare(name, "c")
    await stage.start(name, coordinator.abort("c", first.epoch))
    await stage.prepare(name, "c")
    await stage.start(name, coordinator.commit("c", first.epoch, b"{}"))
    assert worker.session.gate.closed, "It released the later attempt."


@script(Plant(Coordinator._ask_if_clear, "and answer.sending", "and False"), "counted")
async def a_prepare_waits_for_an_outcome_that_is_late(stage):
    stage.delay_outcomes(stage.workers[1], 2 * timing.EVIDENCE)
    await stage.call(stage.workers[1])
    assert (await stage.prepare(stage.workers[0], "c")).counts.delivered == 1, "It was not counted."


@script(Plant(Coordinator._close, "report.sent_late", "()"), "counted")
async def a_prepare_counts_a_send_that_is_permitted_after_the_shard_has_answered(stage):
    def late(shard, command, *rest):
        if getattr(command, "stamp", None):
            return asyncio.get_running_loop().call_later(1, tell, shard, command, *rest)
        return tell(shard, command, *rest)

    session = stage.program(stage.workers[1]).session
    tell, session.ledger.tell = session.ledger.tell, late
    stage.send(stage.workers[1])
    await stage.until(lambda: session.gate.sending)
    assert (await stage.prepare(stage.workers[0], "c")).counts.delivered == 1, "It was not counted."


@script(
    Plant(Coordinator._conclude, "if any(report.settling", "if False and any(report.settling"),
    "no worker was lost",
)
async def a_commit_does_not_doubt_an_outcome_that_is_late(stage):
    async def end_in_the_pause(generate, *args):
        draft = await generate(*args)
        await stage.until(lambda: stage.program(stage.workers[1]).session.gate.closed)
        return draft

    stage.delay_outcomes(stage.workers[1], 2 * timing.EVIDENCE)
    held = stage.send(stage.workers[1])
    held.generate = partial(end_in_the_pause, held.generate)
    await stage.until(lambda: held.exchange.call)
    prepared = await stage.requests.prepare("c", 0, 28, "cancel")
    await stage.until(lambda: held.exchange.ready_at < NEVER)
    committed = await stage.requests.commit("c", prepared.epoch)
    assert (committed.counts.held, committed.doubted) == (1, ()), "Its rollout was cancelled."


@script(Plant(Leader._fences_hold.fget, "self.confirmed >= self._fenced_at", "True"), "in memory", workers=2)
async def a_prepare_waits_until_a_fence_is_on_disk(stage):
    await prepare_beside_a_slow_fence(stage, lambda: stage.prepare(stage.workers[0], "c"))


@script(Plant(Leader._carry_out, " and self._fences_hold:", ":"), "in memory", workers=2)
async def so_does_one_that_would_go_by_a_look_ahead(stage):
    async def prepare():
        await asyncio.sleep(0.5)
        return await stage.requests.prepare("c", 0, 28, "refuse", naming=True)

    stage.cluster.pick_worker = lambda: stage.workers[0]
    await stage.requests.commit("b", (await stage.requests.prepare("b", 0, 28, "refuse")).epoch)
    await prepare_beside_a_slow_fence(stage, prepare)


async def prepare_beside_a_slow_fence(stage, prepare):
    async def slowly(write, *args, **options):
        await asyncio.sleep(5)
        await write(*args, **options)

    for host in stage.cluster.hosts:
        file = stage.program(keeper_name(host)).replicas[0].log._file
        file.write = partial(slowly, file.write)
    await stage.start(stage.workers[1], stage.program(stage.workers[1]).stop())
    replica, serial = stage.program(keeper_name(stage.leader)).replicas[0], stage.cluster.store.run.serial
    await stage.until(lambda: replica.log.book.summary.serial >= serial)
    fence = replica.log.end
    assert (await prepare()).state == "prepared"
    assert replica.leader.confirmed >= fence, "The fence was only in memory."


@script(PLANTS["vote_after_timer"], "was committed", generate_s=0.5)
async def a_commit_comes_after_the_timers_and_before_their_refusal(stage):
    held = stage.send(stage.workers[0]).exchange
    await stage.until(lambda: held.call)
    prepared = await stage.requests.prepare("c", 0, 5, "refuse")
    restore_control = stage.faults.control_down("")
    await stage.until(
        lambda: held.read and not any(stage.program(w).session.gate.closed for w in stage.workers)
    )
    restore_control()
    assert (await stage.requests.commit("c", prepared.epoch)).reason == "pause_limit", "It was committed."


async def freeze_with_a_permission(stage, worker):
    """Returns how to fence the worker. It wakes in the next pause, if that comes before its 2 s are over."""
    incarnation, witness = stage.program(worker).session.incarnation, stage.workers[0]
    view, thaws = stage.program(witness).process.view, []
    stage.world.traps["Record answered"] = lambda _: thaws.append(stage.faults.freeze(worker))
    stage.world.traps["prepared"] = lambda _: stage.world.scheduler.after(0.01, thaws[0])
    stage.send(worker)
    await stage.until(lambda: thaws)
    stage.cluster.network.cuts.update(product(stage.cluster.processes, [worker]))  # No news reaches it.
    stage.cluster.pick_worker = lambda: witness
    return lambda: stage.start(witness, view.update(lambda now, _: run.evict(now, incarnation, "is slow")))


async def pause_for_a_second(stage):
    prepared = await stage.requests.prepare("next", 0, 28, "refuse")
    await asyncio.sleep(1)
    assert (await stage.requests.commit("next", prepared.epoch)).state == "committed"


@script(
    Plant(Log._keep, "self._cached +=", "self.fold.send_lost_at = -1e9; self._cached +="), "was sent while"
)
async def a_new_leader_waits_out_a_send_that_the_last_one_lost(stage):
    fence = await freeze_with_a_permission(stage, stage.workers[2])
    await fence()
    await stage.requests.declare("abandon", stage.world.history.exchanges[0].prompt.rollout)
    stage.cluster.kill(keeper_name(stage.leader))
    await pause_for_a_second(stage)


@script(
    Plant(Leader.__init__, "self._waiters =", "log.fold.send_lost_at = now(); self._waiters ="), "waited for"
)
async def a_new_leader_does_not_wait_for_a_send_that_was_lost_long_ago(stage):
    fence = await freeze_with_a_permission(stage, stage.workers[2])
    await fence()
    await stage.requests.declare("abandon", stage.world.history.exchanges[0].prompt.rollout)
    await asyncio.sleep(2 * timing.SEND_LEASE)
    stage.cluster.kill(keeper_name(old := stage.leader))
    await stage.until(lambda: stage.leader != old)
    began = stage.world.now
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    assert stage.world.now - began < timing.SEND_LEASE, "The prepare waited for it."
    await stage.requests.commit("c", prepared.epoch)


@script(Plant(Candidate._due_home, "view.run.pause", "view.problem"), "in the pause")
async def a_shard_does_not_go_home_in_a_pause(stage):
    await stage.until(lambda: stage.leader == "h0")
    restart = stage.faults.crash("h0/k")
    await stage.until(lambda: stage.leader != "h0")
    restart()
    await stage.health()
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    await asyncio.sleep(2 * timing.RETURN_HOME)
    assert stage.leader != "h0", "It changed its leader in the pause."
    await stage.requests.commit("c", prepared.epoch)
    await stage.until(lambda: stage.leader == "h0")


@script(Plant(Book._restore, "shard.lost_sends +=", "_ ="), "was sent while")
async def a_send_that_a_restore_gave_up_is_waited_out(stage):
    await stage.requests.commit("c", (await stage.requests.prepare("c", 0, 28, "refuse")).epoch)
    fence = await freeze_with_a_permission(stage, stage.workers[2])
    restore = stage.world.spawn(stage.requests.restore("c"))
    await stage.until(lambda: stage.cluster.store.run.timeline == 2)
    await fence()
    await restore
    await pause_for_a_second(stage)


async def restore_without(stage, worker):
    """Returns how to tell that worker of the restore, and not of its eviction."""
    stage.cluster.pick_worker = lambda: stage.workers[0]  # A coordinator goes on reading the control store.
    await stage.requests.commit("c", (await stage.requests.prepare("c", 0, 28, "refuse")).epoch)
    view = stage.program(worker).process.view
    # A request may get through a cut after all.
    view.refresh = stage.cluster.lives[worker].endpoint.handle = lambda *_: asyncio.sleep(LONGEST_S)
    stage.program(worker).process.reach._decide = lambda *_: None  # Nor does it notice the cut.
    await asyncio.sleep(1)
    stage.cluster.network.cuts.update(product(stage.cluster.processes, [worker]))
    restore = stage.world.spawn(stage.requests.restore("c"))
    await stage.until(lambda: stage.cluster.store.run.timeline == 2)
    between = stage.cluster.store.run
    await restore
    return lambda: stage.cluster.lives[worker].loop.call_soon(view.learn, between)


@script(Plant(Worker.serve, "await self._require_enrolled(session)", "pass"), "timeline_ended")
async def a_fenced_worker_hears_of_a_restore_before_its_own_eviction(stage):
    worker = stage.workers[2]
    tell = await restore_without(stage, worker)
    connection = stage.fleet.send(stage.fleet.first_prompt(), 2, worker, marked=False, pinned=False)
    await stage.until(lambda: stage.program(worker).session.attempts)
    tell()
    await connection.over
    assert connection.exchange.error == "worker_fenced", connection.exchange.error


@script(Plant(Worker._read, "await self._require_enrolled(session)", "pass"), "timeline_ended")
async def a_fenced_worker_hears_of_a_restore_while_it_reads_a_history(stage):
    worker = stage.workers[2]
    earlier = await stage.call(worker)
    tell = await restore_without(stage, worker)
    reading = stage.start(worker, stage.program(worker).ancestry(earlier.prompt.rollout, earlier.call))
    await asyncio.sleep(0.01)
    tell()
    await stage.until(reading.done)
    assert reading.exception().code == "worker_fenced", reading.exception().code


@script(Plant(Worker._look_for_restore, "self._next_look or ", ""), "reads", generate_s=100)
async def the_calls_that_a_restore_ends_share_one_read(stage):
    stage.cluster.pick_worker = lambda: stage.workers[0]
    await stage.requests.commit("c", (await stage.requests.prepare("c", 0, 28, "refuse")).epoch)
    view, reads = stage.program(stage.workers[2]).process.view, []
    read = view.read
    view.read = lambda: reads.append(1) or read()
    exchanges = [stage.send(stage.workers[2]).exchange for _ in range(20)]
    await stage.until(lambda: all(each.call for each in exchanges))
    await stage.requests.restore("c")
    await stage.until(lambda: all(each.error or each.read for each in exchanges))
    assert {each.error for each in exchanges} - {None} == {"timeline_ended"}
    assert len(reads) == 1, f"It took {len(reads)} reads."


@script(
    Plant(Attempt._settled, "isinstance(self._error, TurnedAway)", 'self._outcome.cause == "rollout_busy"'),
    "abandoned 2 calls",
)
async def only_the_ledger_says_that_no_call_was_made(stage):
    async def fail_in_the_pause(*_):
        await pause.wait()
        raise ApiError(503, "rollout_busy", "An engine may use any code.")

    pause, worker, ended = Signal(), stage.workers[0], stage.fleet.first_prompt()
    await stage.requests.declare("cancel", ended.rollout)
    failing = stage.send(worker)
    failing.generate = fail_in_the_pause
    await asyncio.sleep(1)
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    pause.fire()
    for connection in (failing, stage.send(worker, ended), stage.send(worker, ended)):
        await connection.over
    await stage.until(lambda: not stage.program(worker).session.attempts)
    abandoned = (await stage.requests.commit("c", prepared.epoch)).counts.abandoned
    assert abandoned == 1, f"It abandoned {abandoned} calls."


@script(Plant(run.Checkpoint.refused, '"preparing"', '"never"'), "commit sooner", generate_s=1000)
async def a_drain_that_outlasts_the_limit_is_blamed_for_it(stage):
    exchanges = [stage.send(worker).exchange for worker in stage.workers]
    await stage.until(lambda: all(each.call for each in exchanges))
    for round in range(6):  # Either a worker's timer or the coordinator writes the refusal.
        refused = await stage.requests.prepare(f"c{round}", 5, 1, "refuse")
        assert "`drain_s`" in refused.detail and "commit sooner" not in refused.detail, refused.detail


async def prepare_while_workers_leave(stage):
    """Each one starts to leave a little later, from before the `prepare` until its pause."""

    async def drain(name, delay_s):
        await asyncio.sleep(delay_s)
        await stage.start(name, stage.program(name).drain(1))
        stage.cluster.kill(name)

    async def prepare():
        await asyncio.sleep(step_s * len(leavers) / 2)
        return await stage.prepare(stage.workers[0], "c")

    coordinator, *leavers = stage.workers
    stage.cluster.pick_worker = lambda: coordinator
    step_s = stage.world.shape.latency_s
    drains = [stage.world.spawn(drain(name, step_s * at)) for at, name in enumerate(leavers)]
    prepared = await prepare()
    assert prepared.state == "prepared", prepared.detail
    await asyncio.sleep(2)
    committed = await stage.requests.commit("c", prepared.epoch)
    assert committed.state == "committed", committed.detail
    for each in drains:
        await each


@script(Plant(run.leave, "None if patient else ", ""), "stopped during the pause", workers=4)
async def a_worker_that_leaves_too_late_stays_for_the_pause(stage):
    await prepare_while_workers_leave(stage)


@script(Plant(Coordinator._roll_call, "last_loss > run.serial", "serial"), "No answer came", workers=4)
async def a_worker_that_leaves_in_time_is_not_missed(stage):
    await prepare_while_workers_leave(stage)


@script(
    Plant(membership._step, "if host not in new.voters)", "if host == new.learner)"),
    "Of the new voters",
    hosts=4,
)
async def a_swap_lands_late_while_only_the_leaving_copy_can_be_reached(stage):
    store, leader, swapping = stage.cluster.store, stage.leader, []
    leaving = next(host for host in store.placements[0].voters if host != leader)
    await stage.start(f"{leader}/w0", hosts.drain(stage.program(f"{leader}/w0").process.view, leaving))
    await stage.until(lambda: store.placements[0].leaving)
    others = [keeper_name(host) for host in stage.cluster.hosts if host not in (leader, leaving)]
    links, swap = [(keeper_name(leader), other) for other in others], store.swap

    def late(expect, put):
        if "live/shard/0" not in put or store.placements[0].leaving != leaving:
            return swap(expect, put)
        stage.cluster.network.cuts.update(links * (not swapping))
        swapping.append(partial(swap, expect, put))
        return None

    store.swap = late
    await stage.until(lambda: swapping)
    call = stage.world.spawn(stage.call(f"{leader}/w0"))
    await asyncio.sleep(1)
    store.swap = swap
    swapping[0]()
    stage.cluster.network.cuts.subtract(links)
    await call
    assert leaving not in store.placements[0].members


async def drain_slowly_under_load(stage):
    store, leader, rate = stage.cluster.store, stage.leader, stage.world.shape.move_bytes_per_s
    worker, log = f"{leader}/w0", stage.program(keeper_name(leader)).replicas[0].log
    while log.end < 20 * rate:
        await stage.call(worker)
    leaving = next(host for host in store.placements[0].voters if host != leader)
    began, size = stage.world.now, log.end
    await stage.start(worker, hosts.drain(stage.program(worker).process.view, leaving))
    while leaving in store.placements[0].members:
        await stage.call(worker)
        assert stage.world.now < began + 25, "The learner is outrun."
    assert stage.world.now > began + 16, "The copy moved too fast."
    assert log.end - size > rate * (stage.world.now - began), "The load was lighter than the limit."


SLOW_MOVES = {"hosts": 4, "move_bytes_per_s": 1500, "small_buffers": True, "churns": False}


@script(Plant(Pacer.sent, "-= size", "-= 0"), "too fast", **SLOW_MOVES)
async def a_copy_moves_no_faster_than_its_limit(stage):
    await drain_slowly_under_load(stage)


@script(Plant(Pacer._credit_now, "self._free += end - self._end", "pass"), "outrun", **SLOW_MOVES)
async def a_limited_copy_catches_up_with_a_log_that_grows_faster(stage):
    await drain_slowly_under_load(stage)


@script(Plant(news.listen, "hosts = view.run.hosts or (process.host,)", "continue"), "ledger_unavailable")
async def a_worker_whose_keeper_is_frozen_finds_the_next_leader(stage):
    host = stage.leader
    stage.faults.freeze(keeper_name(host))
    await stage.call(f"{host}/w0")


@script(Plant(news.listen, "misses % _MISSES_BEFORE_READING == 0", "True"), "read the control store")
async def workers_leave_the_control_store_alone_while_any_keeper_answers(stage):
    await asyncio.sleep(1)
    reads = []
    for worker in stage.workers[1:]:
        store = stage.program(worker).process.view._store
        store.read = lambda *keys, read=store.read: reads.append(keys) or read(*keys)
    stage.faults.freeze("h2/k")
    stage.cluster.pick_worker = lambda: stage.workers[0]
    await pause_for_a_second(stage)
    await asyncio.sleep(0.1)
    assert not reads, "They read the control store."
    assert not any(stage.program(worker).process.view.run.pause for worker in stage.workers)


@script(Plant(Keeper._handle, "Listen) and view.problem", "Listen) and False"), "read the control store")
@script(Plant(news.listen, "now() < started + timing.WORKER_SILENCE", "False"), "read the control store")
async def workers_start_and_join_without_reading_the_control_store(stage):
    cluster, reads = stage.cluster, []
    for name in cluster.processes:
        cluster.kill(name)
    cluster.store.cut_off.update(cluster.processes)
    for worker in stage.workers:
        cluster.start(worker)
        store = stage.program(worker).process.view._store
        store.read = lambda *keys, read=store.read: reads.append(keys) or read(*keys)
    await asyncio.sleep(1)
    for name in cluster.processes:
        cluster.start(name)
    await asyncio.sleep(10)
    problems = [stage.program(worker).process.view.problem for worker in stage.workers]
    cluster.store.cut_off.clear()
    await stage.health()
    assert not reads, "They read the control store."
    assert all(problems)


@script(Plant(Fanout._gather, "if host in self._leads:", "if True:"), "waited for")
async def a_checkpoint_does_not_wait_for_a_frozen_keeper_that_leads_nothing(stage):
    host = next(host for host in stage.cluster.hosts if host != stage.leader)
    stage.faults.freeze(keeper_name(host))
    began = stage.world.now
    assert (await stage.prepare(f"{stage.leader}/w0", "c")).state == "prepared"
    assert stage.world.now - began < timing.PING_REPLY, "It waited for that keeper."


@script(Plant(run.may_join, "run.roster.get(worker, 0) <= ", ""), "displaced")
async def a_late_copy_of_a_join_displaces_nobody(stage):
    before = stage.cluster.store.run
    await stage.start("h1/k", stage.program("h1/k").handle(Enrol(stage.workers[0], before.cluster, 1)))
    assert stage.cluster.store.run.roster == before.roster, "It displaced the worker."


@script(Plant(Leader._carry_out, "not decision.facts and ", ""), "differ from a fold")
async def a_retry_that_must_wait_for_a_send_brings_a_receipt(stage):
    worker = stage.workers[0]
    read = await stage.call(worker)
    prompt = stage.fleet.rerun(read.prompt)._replace(key=b"key")
    slow = stage.send(worker, prompt)
    slow.stalls_s = 1
    await stage.until(lambda: slow.exchange.written_at < NEVER)
    slow.leave("hidden")
    retry = stage.send(worker, prompt)
    retry.exchange.receipts = (Receipt(1, read.call),)
    await retry.over
    await asyncio.sleep(1)
    check_books(stage.world, stage.cluster)


@script(Plant(Attempt._arrive, "= self._unwritten", "= ()"), "took an unread reply")
async def a_request_that_was_given_up_comes_between_the_last_replys_permission_and_its_write(stage):
    worker, loop = stage.workers[0], stage.cluster.lives[stage.workers[0]].loop
    ledger, permissions = stage.program(worker).session.ledger, []
    tell = ledger.tell

    def keep_permission(shard, command, timeline, then, patience):
        def keep(answer):
            permissions.append(partial(then, answer))

        return tell(shard, command, timeline, keep if type(command) is commands.Record else then, patience)

    await (first := stage.send(worker)).over
    ledger.tell = keep_permission
    last = stage.send(worker, stage.fleet.first_prompt(rollout := first.exchange.prompt.rollout))
    await stage.until(lambda: permissions)
    ledger.tell = tell
    late = stage.send(worker, stage.fleet.next_prompt(first.exchange))
    late.leave("hidden")
    await stage.until(lambda: late.exchange.call)
    loop.call_soon(*permissions)
    await stage.until(lambda: last.exchange.read and late.exchange.written_at < NEVER)
    word = stage.requests.word("finish", rollout)
    word.latest = last.exchange.call
    await stage.requests.say(word)
    assert word.refusal == "latest_unknown", "It took an unread reply for the last."


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in SEEDS:
        assert perform(function, seed, **shape) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, **shape) for seed in SEEDS_WITHOUT_FIX)
    assert any(failure and symptom in failure.message for failure in failures)

"""A shard's part in a pause waits only for the workers that have calls in it."""

import asyncio

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.commands import ListDoubts
from rollbook.core.worker.gate import Gate
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.stakes import Permissions
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.pauses import commit
from tests.sim.stage import Scripts, perform
from tests.sim.support import generating_until

script = Scripts()
SHAPE = {"shards": 3, "pause_limit_s": 28, "clock_skew": 0}


def sealed(stage, epoch):
    def book(shard, placement):
        return stage.program(keeper_name(placement.leader)).replicas[shard].log.book

    placements = stage.cluster.store.placements.items()
    return {shard for shard, placement in placements if epoch in book(shard, placement).present.seals}


def delay_permissions(stage, worker):
    def late(shard, command, *rest):
        if getattr(command, "stamp", None):
            return asyncio.get_running_loop().call_later(1, tell, shard, command, *rest)
        return tell(shard, command, *rest)

    ledger = stage.program(worker).session.ledger
    tell, ledger.tell = ledger.tell, late


def coordinate_on(stage, worker):
    stage.cluster.pick_worker = lambda: worker


async def hold_a_slow_reply(stage, name):
    """It is still generating at the close. Returns the prepared checkpoint, and the call's shard."""
    ready, session = [], stage.program(worker := stage.workers[1]).session
    connection = generating_until(stage, worker, lambda: ready)
    await stage.until(lambda: connection.exchange.call)
    prepared = await stage.requests.prepare(name, 0, 28, "refuse")
    ready.append(True)
    await stage.until(lambda: connection.exchange.ready_at < NEVER)
    await stage.until(lambda: session.attempts[connection.exchange.call].state == "held")
    delay_permissions(stage, worker)
    return prepared, session.attempts[connection.exchange.call].shard


@script(Plant(Permissions.__init__, "if stakes and", "if False and"), "had sealed")
@script(Plant(Gate.of_closed_epoch, "is not Phase.QUEUED", "is Phase.HELD"), "had sealed")
async def only_its_own_shard_waits_for_a_slow_permission(stage):
    coordinate_on(stage, stage.workers[0])
    prepared, shard = await hold_a_slow_reply(stage, "c")
    committing = asyncio.ensure_future(commit(stage, prepared))
    await asyncio.sleep(0.7)
    assert (found := sealed(stage, prepared.epoch)) == {0, 1, 2} - {shard}, f"{found} had sealed."
    assert (await committing).held == 1


@script(Plant(Session.name_unquiet, "self._shards_at_stake()", "[]"), "had sealed")
async def a_prepare_that_names_learns_the_stakes_too(stage):
    async def naming(name, *_):
        worker = stage.program(stage.workers[0])
        work = Coordinator(worker.process, worker.session).prepare(name, 0, 28, "refuse", naming=True)
        prepared = await stage.start(stage.workers[0], work)
        stage.world.history.pauses[prepared.epoch].prepared_at = stage.world.now
        return prepared

    stage.requests.prepare = naming
    await only_its_own_shard_waits_for_a_slow_permission(stage)


@script(Plant(Permissions.__init__, "(run.epoch, run.roster)", "(stakes.epoch, run.roster)"), "had sealed")
async def a_worker_that_prepared_only_an_earlier_pause_waits_for_every_permission(stage):
    coordinate_on(stage, stage.workers[0])
    await commit(stage, await stage.requests.prepare("earlier", 0, 28, "refuse"))
    coordinate_on(stage, stage.workers[1])
    prepared, _ = await hold_a_slow_reply(stage, "c")
    coordinate_on(stage, stage.workers[0])
    committing = asyncio.ensure_future(commit(stage, prepared))
    await asyncio.sleep(0.7)
    assert not (found := sealed(stage, prepared.epoch)), f"{found} had sealed."
    assert (await committing).held == 1


@script(Plant(Coordinator._count_beside, "shard in await", "await"), "were asked")
async def a_prepare_asks_again_only_the_shard_of_a_send_that_overlapped_it(stage):
    def noting(shard, command, *rest):
        asked.extend([shard] * (command == ListDoubts()))
        return tell(shard, command, *rest)

    asked, ledger = [], stage.program(stage.workers[0]).session.ledger
    tell, ledger.tell = ledger.tell, noting
    delay_permissions(stage, stage.workers[1])
    stage.send(stage.workers[1])
    await stage.until(lambda: stage.program(stage.workers[1]).session.gate.sending)
    (attempt,) = stage.program(stage.workers[1]).session.attempts.values()
    assert (await stage.prepare(stage.workers[0], "c")).counts.delivered == 1
    # If the send's outcome is late too, all are asked once or twice more.
    assert asked[3] == attempt.shard and len(asked) % 3 == 1, f"{asked} were asked."


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in range(1, 4):
        assert perform(function, seed, **SHAPE) is None, f"seed {seed}"
    assert symptom in str(perform(function, 1, undone, **SHAPE))

"""The order in which held replies leave. The script fails without it."""

from rollbook.protocol.workers.attempt import Attempt
from rollbook.sim.history import NEVER
from rollbook.sim.plants import Plant
from tests.sim.stage import Scripts, perform
from tests.sim.test_held_replies import generating_until

script = Scripts()


@script(Plant(Attempt.resend_s, "self._caller.resend_s()", "0.02"), "its turn")
async def the_reply_that_would_be_resent_late_goes_first_and_all_are_held(stage):
    worker, probed = stage.workers[0], []
    gate = stage.program(worker).session.gate
    connections = [generating_until(stage, worker, lambda: gate.closed) for _ in range(8)]
    await stage.until(lambda: all(each.exchange.call for each in connections))
    prepared = await stage.requests.prepare("c", 0, 28, "cancel")
    await stage.until(lambda: all(each.exchange.ready_at < NEVER for each in connections))
    await stage.until(
        lambda: {each.state for each in stage.program(worker).session.attempts.values()} == {"held"}
    )

    def watch(connection, resend_s):
        presence = connection.presence
        connection.resend_s = lambda: resend_s
        connection.presence = lambda: probed.append(resend_s) or presence()

    for place, connection in enumerate(connections):
        watch(connection, {3: 0.1, 6: 0.3}.get(place, 0.02))
    checkpoint = await stage.requests.commit("c", prepared.epoch)
    await stage.requests.read_checkpoint(stage.world.history.pauses[prepared.epoch])
    assert probed[:3] == [0.3, 0.1, 0.02], "It waited its turn."
    assert checkpoint.counts.held == 8


@script.each()
def test_a_script_passes_only_with_its_fix(function, undone, symptom, shape):
    for seed in range(1, 6):
        assert perform(function, seed, pause_limit_s=28, clock_skew=0) is None, f"seed {seed}"
    failures = (perform(function, seed, undone, pause_limit_s=28, clock_skew=0) for seed in range(1, 6))
    assert any(failure and symptom in failure.message for failure in failures)

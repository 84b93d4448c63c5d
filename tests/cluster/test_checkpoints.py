"""What a checkpoint holds, and how its requests answer."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import CONTROL_STORES
from tests.support.scene import RETRY
from tests.support.waiting import until

pytestmark = pytest.mark.parametrize("control", CONTROL_STORES)


def outcome(answer):
    return answer.status, answer.json["state"], answer.json.get("reason")


def test_it_holds_exactly_the_delivered_calls_and_the_held_ones_that_stayed(scene):
    done, stays, leaves, carried, late = agents = scene.agents(5)
    firsts = [agent.turn() for agent in agents]
    checkpoint = scene.checkpoint()
    slow = carried.generating()
    held, left = checkpoint.hold(stays, leaves)
    queued = late.send()
    scene.cluster.wait_for_calls("queued", 1)
    left.close()

    assert not held.has_bytes(0.3)
    assert (queued.has_bytes(), late.generated) == (False, 1)
    committed = checkpoint.commit(metadata={"snapshots": ["s-1", "é"]}).ok()
    carried.let_generate()
    seconds = [stays.take(held.answer()), carried.take(slow.answer()), late.take(queued.answer())]

    expected = dict.fromkeys(firsts, "delivered") | {seconds[0]: "held"}
    assert checkpoint.kinds() == expected
    assert (committed["state"], committed["metadata"]) == ("committed", {"snapshots": ["s-1", "é"]})
    assert committed["counts"].items() >= {"held": 1, "abandoned": 1, "carried": 1}.items()
    assert checkpoint.rollouts() == {
        **{agent.rollout: (first, []) for agent, first in zip(agents, firsts, strict=True)},
        stays.rollout: (seconds[0], [seconds[0]]),
    }

    for agent, last in zip(
        [done, leaves, stays, carried, late], [firsts[0], firsts[2], *seconds], strict=True
    ):
        assert agent.link(agent.turn()) == ("verified", last)
    assert (checkpoint.kinds(), checkpoint.show()) == (expected, committed)
    assert scene.checkpoint().take().kinds() == {
        call: "delivered" for agent in agents for call, fate in agent.fates().items() if fate == "delivered"
    }


def test_a_call_that_is_generated_ahead_waits_for_the_reopening_and_is_in_the_next(scene):
    early, late = scene.agents(2)
    checkpoint = scene.checkpoint()
    [held] = checkpoint.hold(early, generate_ahead=True)
    ahead = late.send()
    scene.cluster.wait_for_calls("held", 2)
    assert (ahead.has_bytes(0.3), late.generated) == (False, 1)
    counts = checkpoint.commit().ok()["counts"]
    first, second = early.take(held.answer()), late.take(ahead.answer())

    assert (checkpoint.kinds(), counts["carried"]) == ({first: "held"}, 0)
    assert checkpoint.rollouts().keys() == {early.rollout}
    assert scene.checkpoint().take().kinds() == {first: "delivered", second: "delivered"}


@pytest.mark.parametrize("way", ["close", "reset", "retry", "abandon", "cancel", "finish"])
def test_a_held_call_whose_client_left_is_not_in_it(scene, way):
    leaver, stayer = scene.agents(2)
    first, checkpoint = leaver.turn(), scene.checkpoint()
    left, stayed = checkpoint.hold(leaver, stayer)
    [gone] = set(leaver.rows()) - {first}

    if way in ("close", "reset"):
        getattr(left, way)()
    elif way == "retry":
        retry = leaver.send(RETRY)
        assert left.answer().error == (503, "call_replaced")
    else:
        leaver.tell(way).ok()
    counts = checkpoint.commit().ok()["counts"]

    assert checkpoint.kinds() == {first: "delivered", stayed.answer().id: "held"}
    assert (leaver.fates()[gone], counts["abandoned"]) == ("abandoned", 1)
    if way == "retry":
        assert leaver.link(retry.answer().id) == ("verified", first)
    elif way not in ("close", "reset"):
        assert left.answer().status == 410


def test_a_held_reply_that_is_cut_off_at_the_reopening_is_not_in_it(scene):
    agent, checkpoint = scene.agent(stub={"tokens": 20_000}), scene.checkpoint()
    exchange = agent.generating(narrow=True)
    checkpoint.prepare().ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(checkpoint.commit)
        until(exchange.has_bytes, "the release")
        exchange.reset()
        commit.result().ok()
    assert checkpoint.kinds() == {}
    agent.wait_for_fates("abandoned")


def test_many_clients_leave_at_the_last_moment(scene):
    agents, checkpoint = scene.agents(60), scene.checkpoint()
    exchanges = checkpoint.hold(*agents)
    for close, reset in zip(exchanges[::3], exchanges[1::3], strict=True):
        close.close()
        reset.reset()
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {exchange.answer().id: "held" for exchange in exchanges[2::3]}


def test_a_held_stream_carries_none_of_its_reply(scene):
    agent, checkpoint = scene.agent(stream=True), scene.checkpoint()
    [held] = checkpoint.hold(agent)
    assert not held.has_bytes(0.3)
    checkpoint.commit().ok()
    [call] = checkpoint.kinds()
    assert call.encode() in held.answer().body


def test_a_client_that_leaves_the_queue_never_reaches_the_model(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    checkpoint.prepare().ok()
    queued = agent.send()
    scene.cluster.wait_for_calls("queued", 1)
    queued.close()
    agent.wait_for_fates("abandoned")
    checkpoint.commit().ok()
    assert (agent.generated, checkpoint.kinds(), checkpoint.rollouts().get(agent.rollout, (None, []))) == (
        0,
        {},
        (None, []),
    )


def test_a_carried_call_may_be_held_by_the_next_pause(scene):
    agent, first, second = scene.agent(), scene.checkpoint(), scene.checkpoint()
    exchange = agent.generating()
    first.take()
    second.prepare().ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    second.commit().ok()
    assert (first.kinds(), second.kinds()) == ({}, {exchange.answer().id: "held"})


def test_draining_waits_for_a_generating_call(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    exchange = agent.generating()
    with ThreadPoolExecutor() as pool:
        prepare = pool.submit(checkpoint.prepare, drain_s=20)
        until(
            lambda: {worker["state"] for worker in scene.cluster.status()["workers"]} == {"closed"},
            "the close",
        )
        assert checkpoint.show()["state"] == "preparing"
        agent.let_generate()
        prepare.result().ok()
    assert checkpoint.commit().ok()["counts"]["carried"] == 0
    assert checkpoint.kinds() == {exchange.answer().id: "held"}


def test_abort_reopens_with_no_checkpoint_and_frees_the_name(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    [held] = checkpoint.hold(agent)
    epoch = checkpoint.show()["epoch"]
    assert outcome(checkpoint.abort(epoch=epoch))[:2] == (200, "aborted")
    call = held.answer().id
    assert outcome(checkpoint.abort(epoch=epoch))[:2] == (200, "aborted")
    assert outcome(checkpoint.commit(epoch=epoch))[:2] == (409, "aborted")
    assert checkpoint.restore().status == 409
    assert checkpoint.take().show()["epoch"] > epoch
    assert checkpoint.kinds() == {call: "delivered"}


def test_a_trainer_that_walks_away_is_refused_and_the_gate_reopens(scene):
    early, late = scene.agents(2)
    checkpoint = scene.checkpoint()
    held = early.generating()
    checkpoint.prepare(pause_limit_s=3).ok()
    early.let_generate()
    calls = [late.ask().id, held.answer().id]
    assert outcome(checkpoint.commit()) == (409, "refused", "pause_limit")
    assert checkpoint.take().kinds() == dict.fromkeys(calls, "delivered")


def test_a_second_name_is_busy_and_disturbs_nothing(scene):
    agent, first, second = scene.agent(), scene.checkpoint(), scene.checkpoint()
    [held] = first.hold(agent)
    assert outcome(second.prepare()) == (409, "refused", "busy")
    second.abort()
    assert second.commit().status == 409
    assert not held.has_bytes(0.1)
    first.commit().ok()
    assert first.kinds() == {held.answer().id: "held"}
    assert second.take().show()["state"] == "committed"


def test_requests_may_be_repeated_on_every_worker_at_once(scene):
    agent, checkpoint, workers = scene.agent(), scene.checkpoint(), scene.cluster.workers
    held = agent.generating()
    with ThreadPoolExecutor(len(workers)) as pool:
        [epoch] = set(pool.map(lambda worker: checkpoint.prepare(at=worker).ok()["epoch"], workers))
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 1)
        commits = list(pool.map(lambda at: checkpoint.commit(at=at, epoch=epoch, metadata=[1]).ok(), workers))
    assert commits == [checkpoint.commit(epoch=epoch, metadata=[1]).ok()] * len(workers)
    assert checkpoint.kinds() == {held.answer().id: "held"}
    assert scene.cluster.status()["epoch"] == epoch + 1
    assert commits[0] in scene.cluster.get("/v1/checkpoints").rows()


def test_a_committed_name_is_final(scene):
    checkpoint = scene.checkpoint().take()
    committed = checkpoint.show()
    assert outcome(checkpoint.prepare())[:2] == (409, "committed")
    assert scene.cluster.status()["pause"] is None
    assert checkpoint.abort().status == 409
    checkpoint.commit(metadata="too late")
    assert checkpoint.show() == committed


def test_the_epoch_of_an_earlier_attempt_cannot_touch_a_later_one(scene):
    checkpoint = scene.checkpoint()
    old = checkpoint.prepare().ok()["epoch"]
    checkpoint.abort().ok()
    new = checkpoint.prepare().ok()["epoch"]
    assert (checkpoint.commit(epoch=old).status, checkpoint.abort(epoch=old).status) == (409, 409)
    assert checkpoint.show()["state"] == "prepared"
    checkpoint.commit(epoch=new).ok()
    assert checkpoint.commit(epoch=old).status == 409


def test_checkpoints_under_traffic_lie_between_what_was_received_before_and_after(scene):
    agents, received, running = scene.agents(12), [], True

    def work(agent):
        while running:
            received.append(agent.take(agent.ask()))

    with ThreadPoolExecutor(len(agents)) as pool:
        work_done = pool.map(work, agents)
        try:
            for _ in range(4):
                checkpoint, enough = scene.checkpoint(), len(received) + 30
                until(lambda enough=enough: len(received) >= enough, "traffic")
                before = set(received)
                checkpoint.prepare().ok()
                # Every agent is now held or queued, and so has noted all that it received.
                until(lambda: waiting_calls(scene) == len(agents), "every agent to wait")
                paused = set(received)
                counts = checkpoint.commit().ok()["counts"]
                kinds = checkpoint.kinds()
                assert before <= paused == {call for call, kind in kinds.items() if kind == "delivered"}
                assert (counts["abandoned"], counts["carried"]) == (0, 0)
        finally:
            running = False
        list(work_done)
    assert kinds.keys() <= set(received)


def waiting_calls(scene):
    return sum(worker["queued"] + worker["held"] for worker in scene.cluster.status()["workers"])


def test_a_request_id_ties_a_prepare_to_one_attempt(scene):
    checkpoint = scene.checkpoint()
    epoch = checkpoint.prepare(request_id="mine").ok()["epoch"]
    assert checkpoint.prepare(request_id="mine").ok()["epoch"] == epoch
    rival = checkpoint.prepare(request_id="theirs")
    assert (rival.status, rival.json["reason"], checkpoint.show()["state"]) == (409, "busy", "prepared")

    checkpoint.abort().ok()
    late = checkpoint.prepare(request_id="mine")
    assert (late.status, late.json["state"], scene.cluster.status()["pause"]) == (409, "aborted", None)
    assert checkpoint.prepare(request_id="theirs").json["reason"] == "request_spent"
    assert checkpoint.prepare(request_id="their next").ok()["epoch"] > epoch
    checkpoint.commit().ok()

"""Every cell of the table of repeats. The rows for owed and restored calls are in `test_restore.py`."""

import pytest

from tests.support.scene import RETRY
from tests.support.waiting import until

KEY = {"Idempotency-Key": "turn-1"}
FIRST_TRY = {"x-stainless-retry-count": "0"}
# The headers of the earlier request, and of the repeat.
MARKED = [pytest.param({}, RETRY, id="retry count"), pytest.param(KEY, KEY, id="same key")]
UNMARKED = [
    pytest.param({}, FIRST_TRY, id="unmarked"),
    pytest.param(KEY, {"Idempotency-Key": "turn-2", **RETRY}, id="other key"),
]
marked = pytest.mark.parametrize(("first", "again"), MARKED)
unmarked = pytest.mark.parametrize(("first", "again"), UNMARKED)
either = pytest.mark.parametrize(("first", "again"), MARKED + UNMARKED[:1])


@pytest.mark.parametrize(
    ("first", "again", "error"),
    [
        pytest.param({}, RETRY, (503, "call_replaced"), id="retry count"),
        pytest.param(KEY, KEY, (503, "call_replaced"), id="same key"),
        pytest.param(KEY | FIRST_TRY, KEY | RETRY, (503, "call_replaced"), id="same key and a higher count"),
    ],
)
def test_a_retry_replaces_an_open_call(scene, first, again, error):
    agent = scene.agent()
    earlier = agent.generating(first)
    [earlier_id] = agent.rows()
    retry = agent.generating(again)
    assert earlier.answer().error == error
    until(lambda: scene.upstream.cancelled[agent.rollout], "the first generation to stop")
    agent.let_generate()
    call = retry.answer().id
    agent.wait_for_fate(call, "delivered")
    assert agent.fates() == {earlier_id: "abandoned", call: "delivered"}


@unmarked
def test_an_unmarked_repeat_runs_beside_an_open_call(scene, first, again):
    agent = scene.agent()
    both = [agent.generating(first), agent.generating(again)]
    agent.let_generate()
    assert len({exchange.answer().id for exchange in both}) == 2
    agent.wait_for_fates("delivered", "delivered")


@marked
@pytest.mark.parametrize("outcome", ["answer", "reset"])
def test_a_retry_waits_for_the_outcome_of_a_send_and_replays_it(scene, first, again, outcome):
    agent = scene.agent()
    earlier, call = agent.being_sent(first)
    retry = agent.send(again)
    # The send may also end by itself, in doubt, so an early answer is wrong only while it is still open.
    assert not retry.has_bytes(0.3) or agent.fates()[call] != "open"
    getattr(earlier, outcome)()
    assert retry.answer().id == call
    agent.wait_for_fates("delivered")
    assert agent.generated == 1


@unmarked
def test_an_unmarked_repeat_runs_beside_a_send(scene, first, again):
    agent = scene.agent()
    earlier, call = agent.being_sent(first)
    assert agent.ask(again).id != call
    assert earlier.answer().id == call
    agent.wait_for_fates("delivered", "delivered")


@either
def test_a_repeat_of_an_unsent_abandoned_call_is_new(scene, first, again):
    agent = scene.agent()
    agent.generating(first).close()
    agent.wait_for_fates("abandoned")
    [earlier] = agent.rows()
    agent.let_generate()
    call = agent.delivered(again).id
    assert agent.fates() == {earlier: "abandoned", call: "delivered"}


@marked
def test_a_retry_of_a_childless_delivered_call_is_a_replay(scene, first, again):
    agent = scene.agent()
    earlier = agent.delivered(first)
    replay = agent.ask(again)
    assert (replay.id, replay.message) == (earlier.id, earlier.message)
    assert (agent.generated, list(agent.rows())) == (1, [earlier.id])


@unmarked
def test_an_unmarked_repeat_of_a_delivered_call_is_new(scene, first, again):
    agent = scene.agent()
    earlier, repeat = agent.delivered(first), agent.delivered(again)
    assert repeat.id != earlier.id
    assert repeat.message != earlier.message


@either
def test_a_repeat_of_a_call_with_a_child_is_new_unless_it_has_that_key(scene, first, again):
    agent = scene.agent()
    clone = agent.snapshot()
    earlier = agent.take(agent.delivered(first))
    agent.turn()
    replayed = clone.delivered(again).id == earlier
    assert (replayed, agent.generated) == ((True, 2) if again == KEY else (False, 3))


@either
def test_a_repeat_of_a_cut_off_call_is_a_replay(scene, first, again):
    agent = scene.agent()
    call = agent.cut_off(first)
    assert agent.delivered(again).id == call
    assert (agent.generated, agent.fates()) == (1, {call: "delivered"})


@either
def test_a_repeat_of_a_call_in_doubt_is_a_replay(scene, first, again):
    agent = scene.agent()
    _, call = agent.in_doubt(first)
    assert agent.delivered(again).id == call
    assert (agent.generated, agent.fates()) == (1, {call: "delivered"})


def test_streaming_does_not_make_a_request_different(scene):
    agent = scene.agent()
    call = agent.delivered().id
    assert call.encode() in agent.ask(RETRY, stream=True).body
    assert agent.generated == 1


def test_another_request_is_no_retry(scene):
    agent = scene.agent()
    assert agent.delivered(temperature=0.1).id != agent.delivered(RETRY, temperature=0.9).id


def test_a_key_picks_its_own_call_among_equals(scene):
    agent = scene.agent()
    keys = [{"Idempotency-Key": f"sample-{n}"} for n in range(3)]
    calls = [agent.delivered(key).id for key in keys]
    assert [agent.ask(key).id for key in keys] == calls


def test_a_retry_answers_for_an_abandoned_lookalike_before_a_later_open_one(scene):
    agent = scene.agent()
    leaves, stays = agent.generating(), agent.generating()
    leaves.close()
    agent.wait_for_fates("abandoned", "open")
    retry = agent.generating(RETRY)
    agent.let_generate()
    assert stays.answer().id != retry.answer().id
    agent.wait_for_fates("abandoned", "delivered", "delivered")


def test_a_replay_waits_at_the_gate_and_has_one_claimant(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    call = agent.cut_off()
    checkpoint.prepare().ok()
    repeats = [agent.send(), agent.send()]
    scene.cluster.wait_for_calls("queued", 2)
    assert not any(repeat.has_bytes() for repeat in repeats)
    checkpoint.commit().ok()
    assert [repeat.answer().id for repeat in repeats].count(call) == 1
    agent.wait_for_fates("delivered", "delivered")
    assert checkpoint.kinds() == {}  # It was cut off then, and is delivered only from the next epoch on.

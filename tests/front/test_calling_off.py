"""A worker that is behind neither refuses a retry nor keeps it waiting, if its earlier try is open there."""

import asyncio

import pytest

from rollbook.core import backlog
from rollbook.core.errors import ApiError, WorkerBehind
from rollbook.protocol.workers import scheduler
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.server.http.intake import Intake, Try

BODY = {"model": "m", "messages": [{"role": "user", "content": "Go."}]}
COUNT, KEY = "x-stainless-retry-count", "Idempotency-Key"


@pytest.mark.parametrize("plain", [True, False])
@pytest.mark.parametrize(
    ("first", "later", "rollout", "gets_in"),
    [
        ({COUNT: "0"}, {COUNT: "1"}, "r", True),
        ({KEY: "a"}, {KEY: "a"}, "r", True),
        ({COUNT: "1"}, {COUNT: "1"}, "r", False),
        ({KEY: "a"}, {KEY: "b", COUNT: "1"}, "r", False),
        ({COUNT: "0"}, {COUNT: "1"}, "another", False),
    ],
)
async def test_only_such_a_retry_gets_past_a_standing_queue(
    front, monkeypatch, plain, first, later, rollout, gets_in
):
    async def code_for(rollout, headers):
        headers = headers | {"Authorization": f"Bearer {front.token}"}
        async with front.http.post(
            f"/r/{rollout}/v1/chat/completions", json=BODY, headers=headers, chunked=None if plain else True
        ) as answer:
            return (await answer.json())["error"]["code"]

    front.engine.script.append("hang")
    still_open = asyncio.create_task(code_for("r", first))
    await front.engine.hanging.wait()
    front.worker.error = ApiError(400, "at_the_ledger", "It got that far.")
    monkeypatch.setattr(backlog.Backlog, "refusal_s", lambda *_: 7)
    assert await code_for(rollout, later) == ("at_the_ledger" if gets_in else "worker_busy")
    assert await code_for(rollout, later) == "worker_busy", "An open call lets only one in."
    still_open.cancel()


async def test_it_goes_before_a_crowd_of_replies(monkeypatch):
    monkeypatch.setattr(scheduler, "TURN_S", -1)
    shared, order = Scheduler(), []

    async def take(kind, turn):
        await turn
        order.append(kind)

    replies = [take("reply", shared.for_reply()) for _ in range(100)]
    await asyncio.gather(*replies, take("retry", shared.for_calling_off()))
    assert order.index("retry") < scheduler.MOST_PER_TURN + 2


@pytest.mark.parametrize("from_the_queue", [False, True])
def test_after_a_refusal_only_a_key_shows_that_a_retry_is_of_an_open_call(from_the_queue):
    """Or a rollout with many calls at once would get most of those that were refused in after all."""
    room = Intake()
    for each in Try(), Try(key="a"):
        room.seat_call("r", each)
    if from_the_queue:
        with pytest.raises(WorkerBehind), room.seat_call("r", Try()):
            raise WorkerBehind
    else:
        room.note_refusal("r")
    assert not room.earlier_try("r", Try(1, "b")) and room.earlier_try("r", Try(1, "a"))


def test_it_has_room_in_a_full_buffer():
    room = Intake(most_bytes=8000)
    for number in range(8):
        room.seat_call(f"r{number}", Try()).grow(1000)
    room.seat_call("r0", Try(retries=1)).grow(1000)
    with pytest.raises(ApiError, match="limit"):
        room.seat_call("r1", Try(retries=1)).grow(1000)

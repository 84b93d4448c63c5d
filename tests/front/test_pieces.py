"""Requests that leave out what their rollout has sent before."""

import asyncio
import json
import random
from contextlib import suppress
from hashlib import sha256

import msgspec
import pytest

from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB, PIECES
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.relay.pieces import MISSED_CALLS, WHOLE_CALLS, Sent, Upload, cut
from rollbook.server.calls import recovery
from rollbook.server.calls.pieces import Missing, Pieces
from rollbook.server.http.intake import Intake
from rollbook.wire import rows


class Worker:
    def __init__(self, most_bytes=128 * MIB):
        self.room = Intake(most_bytes)
        self.pieces = Pieces(self.room, MIB)

    def rebuild(self, sent, rollout="r"):
        with self.room.seat(rollout) as seat:
            return self.pieces.rebuild(rollout, sent, seat)().body


def deliver(body, sent, choose, rollout="r"):
    """The size of each request that it took."""
    upload, sizes = Upload(body, sent), []
    while True:
        sizes.append(len(upload.body))
        try:
            assert (choose().rebuild(upload.body, rollout) if upload.in_pieces else upload.body) == body
        except Missing as miss:
            said = json.dumps({"error": {"code": miss.code}, "missing": miss.positions})
            assert upload.again_after(miss.status, said.encode())
        else:
            assert not upload.again_after(200, b"{}")
            return sizes


def spelled(pieces, new):
    digests = b"".join(sha256(piece).digest()[:16] for piece in pieces)
    return len(pieces).to_bytes(4) + digests + b"".join(len(piece).to_bytes(4) + piece for piece in new)


def words(seed, size):
    return random.Random(seed).randbytes(size // 2).hex()


def chat(turns, size=3000, seed=0, edit=lambda messages: None):
    messages = [
        {"role": ("user", "assistant")[(seed + n) % 2], "content": words(seed + n, size)}
        for n in range(turns)
    ]
    edit(messages)
    tools = [{"name": f"tool{n}", "description": words(-n, 1500)} for n in range(20)]
    return json.dumps({"messages": messages, "model": "m", "tools": tools}).encode()


def token_ids(turns):
    ids = random.Random(0).choices(range(150_000), k=400 * turns)
    return json.dumps({"max_tokens": 2**turns, "prompt": ids, "model": "m"}).encode()


HABITS = {
    "tools after the messages": chat,
    "short messages": lambda n: chat(20 * n, 100),
    "a cache marker that moves": lambda n: chat(n, edit=lambda it: it[-2].update(cache_control={"a": 1})),
    "a clock at the start": lambda n: chat(n, edit=lambda it: it[0].update(content="tick " * n)),
    "old results cleared": lambda n: chat(n, edit=lambda it: [each.clear() for each in it[20:-10]]),
    "a sliding window": lambda n: chat(50, seed=n),
    "token ids": token_ids,
    "one growing text": lambda n: json.dumps({"prompt": "".join(words(k, 3000) for k in range(n))}).encode(),
}


@pytest.mark.parametrize("habit", HABITS)
def test_a_turn_costs_a_small_part_of_its_history(habit):
    worker, sent = Worker(), Sent()
    deliver(HABITS[habit](60), sent, lambda: worker)
    for turns in range(61, 80):
        [size] = deliver(body := HABITS[habit](turns), sent, lambda: worker)
        assert size < len(body) / 10


def test_a_restored_agent_sends_only_digests_or_from_a_disk_its_last_turn_too():
    worker, sent, image = Worker(), Sent(), Sent()
    for turns in range(40, 70):
        deliver(chat(turns), sent, lambda: worker)
        if turns == 45:
            image.digests = set(sent.digests)
    assert deliver(chat(45), image, lambda: worker) == [4 + 16 * len(cut(chat(45)))]
    [with_tools] = deliver(chat(45), Sent(), lambda: worker)
    without_tools = json.dumps(json.loads(chat(45)) | {"tools": []}).encode()
    [size] = deliver(without_tools, Sent(), lambda: worker)
    assert 2 * 3000 < size < with_tools < 4 * 3000


def test_what_the_ledger_has_given_is_not_looked_for_again():
    def sought():
        with pytest.raises(Missing) as miss:
            worker.rebuild(spelled([b"one", b"two"], []))
        return miss.value.digests

    worker = Worker()
    assert len(sought()) == 2
    worker.pieces.keep("r", {sha256(b"one").digest()[:16]: b"one"})
    assert not sought()
    worker.rebuild(spelled([b"one"], []))
    assert len(sought()) == 1


@pytest.mark.parametrize("spelling", [{}, {"separators": (",", ":"), "ensure_ascii": False}])
def test_an_agent_with_short_and_long_turns_needs_one_request_beside_the_ledger(spelling):
    def row(request, said):
        reply = msgspec.json.encode({"choices": [{"message": said}]})
        return rows._compressed(rows._Row(json.dumps(request, **spelling).encode(), reply, 0, b"", b"", b""))

    body = json.loads(chat(121))
    for at, message in enumerate(messages := body["messages"]):
        message["content"] = f"→ {message['content'][: 3000 if at % 3 else 800]}"
    stored = [row({"messages": [messages[at - 1]]}, messages[at]) for at in range(119, 1, -2)]
    stored.append(row(body | {"messages": messages[:1]}, messages[1]))
    (worker := Worker()).pieces.keep("r", {digest: bytes(it) for digest, it in recovery.pieces_in(stored)})
    [size] = deliver(whole := json.dumps(body, **spelling).encode(), Sent(), lambda: worker)
    assert size < len(whole) / 5


def test_a_first_call_of_messages_needs_no_second_request():
    assert len(deliver(chat(1), Sent(), Worker)) == 1
    assert deliver(token_ids(9), Sent(), Worker)[0] == 4 + 16 * len(cut(token_ids(9)))


def test_another_worker_asks_once_and_for_only_what_it_lacks():
    first, second, sent = Worker(), Worker(), Sent()
    deliver(chat(60), sent, lambda: first)
    assert len(deliver(chat(61), sent, lambda: second)) == 2
    _, again = deliver(chat(62), sent, lambda: first)
    assert again < 15_000


def test_a_second_miss_sends_the_whole_request_and_the_next_ones_too():
    first, sent, body = Worker(), Sent(), chat(15)
    deliver(chat(10), Sent(), lambda: first)
    assert deliver(body, sent, iter([first, Worker()]).__next__)[2] == len(body)
    for _ in range(WHOLE_CALLS):
        assert deliver(body, sent, Worker) == [len(body)]
    assert Upload(body, sent).in_pieces


def test_a_client_whose_every_call_finds_a_new_worker_stops_asking():
    sent = Sent()
    requests = [len(deliver(chat(2 + turns), sent, Worker)) for turns in range(MISSED_CALLS + 5)]
    assert requests == [2] * MISSED_CALLS + [1] * 5


@pytest.mark.parametrize("seed", range(5))
def test_any_edits_reach_any_forgetful_workers_exactly(seed):
    rng, workers = random.Random(seed), [Worker(2 * MIB) for _ in range(2)]
    bodies, clients = {f"r{n}": chat(5, seed=n) for n in range(12)}, {}
    for _ in range(400):
        body = bodies[rollout := rng.choice(list(bodies))]
        at, extra = rng.randrange(len(body)), rng.choice([b'":', rng.randbytes(2000), body[:3000], b""])
        bodies[rollout] = body = body[:at] + extra + body[at + rng.randrange(2000) :]
        if rollout not in clients or rng.random() < 0.3:
            clients[rollout] = Sent()
        assert len(deliver(body, clients[rollout], lambda: rng.choice(workers), rollout)) <= 3
        assert all(each.room.kept <= MIB // 2 and not each.room.used.bytes for each in workers)


def test_a_damaged_request_is_refused_and_spoils_no_later_one():
    worker, pieces = Worker(), [b"first", b"second", b"third"]
    good = spelled(pieces, pieces)
    for at in range(len(good)):
        for damaged in good[:at], good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :]:
            with pytest.raises(ApiError) as refused:
                worker.rebuild(damaged)
            assert refused.value.status in (400, 412)
    assert worker.room.kept == 0
    assert worker.rebuild(good) == b"firstsecondthird"


def test_a_rollout_cannot_name_the_pieces_of_another():
    worker = Worker()
    worker.rebuild(spelled([b"mine"], [b"mine"]), "one")
    with pytest.raises(Missing):
        worker.rebuild(spelled([b"mine"], []), "other")
    assert worker.rebuild(spelled([b"mine"], []), "one") == b"mine"


def test_the_limits_apply_to_the_rebuilt_request():
    piece = bytes(1024)
    assert len(Worker().rebuild(spelled([piece] * 1024, [piece]))) == MIB
    for worker, pieces, status in [
        (Worker(), [piece] * 1025, 413),
        (Worker(MIB // 2), [piece] * 1024, 503),
        (Worker(), [b"x"] * (PIECES + 1), 400),
    ]:
        with pytest.raises(ApiError) as refused:
            worker.rebuild(spelled(pieces, pieces[:1]))
        assert (refused.value.status, worker.room.kept) == (status, 0)


def test_pieces_make_way_for_requests():
    worker = Worker(8 * MIB)
    for number in range(30):
        deliver(chat(20), Sent(), lambda: worker, f"r{number}")
    assert MIB < worker.room.kept <= 2 * MIB
    with suppress(ApiError):
        for number in range(9):
            worker.room.seat(f"r{number}").grow(MIB)
            assert worker.room.used.bytes + worker.room.kept <= 8 * MIB
    assert (worker.room.used.bytes, worker.room.kept) == (8 * MIB, 0)


def test_a_rollout_whose_requests_share_nothing_keeps_only_a_few():
    worker, sent = Worker(), Sent()
    for number in range(30):
        deliver(body := chat(30, seed=100 * number), sent, lambda: worker)
        assert worker.room.kept < 5 * len(body)


async def test_a_crowd_or_a_failing_ledger_leaves_the_rest_to_the_clients(monkeypatch):
    monkeypatch.setattr(recovery, "_MOST_WAITING", 10)
    monkeypatch.setattr(recovery, "_AT_ONCE", 8)
    asked, answer, room = [], asyncio.Event(), Intake()

    async def latest_rows(rollout, most_bytes):
        asked.append(rollout)
        await answer.wait()
        raise ApiError(503, "ledger_unavailable", "No leader.")

    async def find(rollout):
        with room.seat(rollout) as seat:
            wanted = {bytes([n]) for n in range(recovery.FEWEST_PIECES)}
            return await finder.find(rollout, wanted, seat, Scheduler().parsing(rollout), now() + 600)

    finder = recovery.Recovery(latest_rows)
    crowd = [asyncio.create_task(find(f"r{n}")) for n in range(12)]
    assert await asyncio.gather(*crowd[10:]) == [{}, {}] and len(asked) < 10
    answer.set()
    assert [*await asyncio.gather(*crowd[:10]), await find("later")] == [{}] * 11
    assert asked == [*(f"r{n}" for n in range(10)), "later"]


@pytest.mark.parametrize("chunked", [None, True])
async def test_a_miss_makes_no_call_and_a_rebuilt_request_equals_the_whole(front, chunked):
    body = json.dumps({"model": "m", "messages": [{"role": "user", "content": "Hi"}]}).encode()
    pieces, coded = [body[:30], body[30:]], {"Content-Encoding": "rollbook-pieces"}

    async def post(data, more):
        headers = {"Authorization": f"Bearer {front.token}", "Idempotency-Key": "k"} | more
        path = "/r/r1/v1/chat/completions"
        async with front.http.post(path, data=data, headers=headers, chunked=chunked) as answer:
            return answer.status, (await answer.json()).get("missing")

    assert await post(spelled(pieces, pieces[:1]), coded) == (412, [1])
    assert not front.worker.requests
    for data, more in (spelled(pieces, pieces), coded), (spelled(pieces, []), coded), (body, {}):
        assert await post(data, more) == (200, None)
    assert front.worker.requests == front.worker.requests[-1:] * 3
    assert [asked["messages"] for _, asked in front.engine.seen] == [json.loads(body)["messages"]] * 3

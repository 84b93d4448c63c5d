"""Lost packets excuse a call only on the word of its own socket."""

import asyncio
import socket

import pytest
from msgspec.structs import replace

from rollbook.adapters.net.client_socket import ignore_peer, listen
from rollbook.drill.checks import History, exact
from rollbook.drill.record import Unheard
from rollbook.drill.traffic import losses
from rollbook.drill.traffic.connection import Connection
from tests.drill.story import Story
from tests.drill.support import ANSWER
from tests.front.socket_pairs import SO_DETACH_FILTER, take, until


@pytest.fixture
def story():
    story = Story()
    prompt = story.call("a", stub="s")
    prompt.generated = prompt.arrived
    return story


@pytest.mark.parametrize(
    ("shown", "excused"),
    [
        ({"cut_s": 0.03}, True),
        ({"for_s": 2, "copies": 5}, True),
        ({"cut_s": 3}, False),
        ({"for_s": 0.5, "copies": 1}, False),
        ({"for_s": 2, "heard": True}, False),
        ({"cut_s": 0.03, "call": "a"}, False),
        ({"cut_s": 0.03, "retry": 1}, False),
    ],
)
def test_a_reply_that_was_read_is_unconfirmed_only_if_its_acknowledgement_was_lost(story, shown, excused):
    story.call("b", "a", fate="abandoned")
    story.checkpoint(unconfirmed=["b"])
    story.record.unheard.append(replace(Unheard(1, "b", 0), **shown))
    assert story.violations() == (set() if excused else {"wrongly unconfirmed", "taken but not delivered"})


@pytest.mark.parametrize("lookalikes", [False, True])
def test_a_quote_outranks_a_lost_acknowledgement_unless_it_fits_two_replies(story, lookalikes):
    story.call("lookalike", "a", request="b", reply="b" if lookalikes else "other")
    story.call("b", "a", fate="abandoned")
    story.call("c", "b")
    story.record.unheard.append(Unheard(1, "b", 0, cut_s=0.03))
    assert ("taken but not delivered" in story.violations()) != lookalikes


@pytest.mark.parametrize(
    ("shown", "commit_s", "named", "excused"),
    [
        ({"for_s": 9}, 10.2, True, True),
        ({"cut_s": 0.03}, 1, True, True),
        ({"for_s": 9}, 10.2, False, False),
        ({"for_s": 9}, 3.2, True, False),
        ({"for_s": 3}, 10.2, True, False),
        ({"for_s": 9, "heard": True}, 10.2, True, False),
    ],
)
def test_a_held_reply_is_no_row_only_if_it_went_unheard_throughout(story, shown, commit_s, named, excused):
    held = story.call("b", "a", fate="in_doubt", stub="s")
    pause = story.checkpoint(unconfirmed=["b"] * named)
    held.generated, pause.ended = held.arrived, pause.released + commit_s
    held.arrived = held.ended = pause.released + 0.5
    story.record.unheard.append(replace(Unheard(1, "b", 0), **shown))
    verdict = exact.check(History(story.record))
    assert (not verdict.violations, "missing" not in verdict.violations) == (excused, excused)
    assert len(verdict.excused) == excused


@pytest.mark.parametrize(
    ("stuck_s", "queued_s", "late"), [(20, 14, False), (0, 14, True), (3, 14, True), (20, 31, True)]
)
def test_only_the_time_that_a_request_was_stuck_is_taken_off_its_wait(story, stuck_s, queued_s, late):
    call = story.call("b", "a", stub="s", stuck_s=stuck_s)
    call.arrived = call.ended = call.generated = call.sent + 34 + call.latency_s
    story.rows["b"].arrived_at, story.rows["b"].started_at = 100, 100 + queued_s
    assert ("waited too long" in story.violations()) == late


@pytest.fixture
async def ends(monkeypatch):
    """A client that has sent a request, and the worker's end of its connection."""
    monkeypatch.setattr(losses, "LOOK_S", 0.05)
    with listen("127.0.0.1", 0) as listener:
        client = Connection(socket.AF_INET, listener.getsockname())
        client.send(b"request", lambda: None)
        server, _ = await asyncio.get_running_loop().sock_accept(listener)
    with server:
        await take(server, 7)
        yield client, server
    client.reset()


async def answered(client, server):
    told = []
    server.send(ANSWER)
    await until(lambda: client.done)
    client.watch_reply(Unheard(1, "a", 0), lambda shown: told.append(replace(shown)))
    return told


async def test_a_request_is_stuck_while_its_packets_are_lost(ends):
    client, server = ends
    await answered(client, server)
    ignore_peer(server)
    client.send(bytes(100_000), lambda: None)
    await until(lambda: client.watch.stuck_s > 0.2)
    assert not client.watch.unprobed_s


async def test_a_request_that_its_worker_does_not_read_is_not_stuck(ends):
    client, server = ends
    await answered(client, server)
    client.send(bytes(20_000_000), lambda: None)
    await until(lambda: not losses._info(client._socket).window)
    before = client.watch.stuck_s
    await asyncio.sleep(0.5)
    assert (client.watch.stuck_s, client.watch.unprobed_s) == (before, 0)


@pytest.mark.parametrize("resent", [0, 1])
async def test_a_slow_upload_is_stuck_only_if_packets_are_sent_again(ends, monkeypatch, resent):
    client, looks = ends[0], []
    under_way = losses._info(client._socket)._replace(in_flight=1)

    def info(_):
        looks.append(under_way._replace(acknowledged=len(looks), resent=resent * len(looks)))
        return looks[-1]

    monkeypatch.setattr(losses, "_info", info)
    watch = losses.RequestWatch(client._socket, bool)
    await until(lambda: len(looks) > 6)
    watch.stop()
    assert bool(watch.stuck_s) == bool(resent)


async def test_copies_of_a_reply_show_that_it_is_unheard_until_the_worker_answers(ends):
    client, server = ends
    ignore_peer(server)
    told = await answered(client, server)
    await until(lambda: told and told[-1].copies > 2)
    assert told[-1].for_s and not told[-1].heard
    server.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    client.send(b"next", lambda: None)
    await until(lambda: told[-1].heard)


@pytest.mark.parametrize("lost", [False, True])
async def test_a_reset_hides_an_acknowledgement_only_if_the_next_request_was_lost(ends, lost):
    client, server = ends
    if lost:
        ignore_peer(server)
    told = await answered(client, server)
    client.send(b"next", lambda: None)
    await until(lambda: lost or not losses._info(client._socket).in_flight)
    client.go_silent()
    assert any(each.cut_s for each in told) == lost

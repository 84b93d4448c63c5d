"""Pairs of runs that no server can tell apart, and that need different answers, or one that is safe."""

import asyncio
from functools import partial

import pytest

from rollbook.protocol.ports import Presence
from rollbook.sim.history import NEVER, Prompt, Start
from tests.sim.rolling_steps import committed, opened, state_of_hold
from tests.sim.stage import KnownBug
from tests.sim.storage_steps import checkpoint
from tests.sim.support import play

KNOWN = pytest.mark.xfail(raises=KnownBug, strict=True, reason="The other run looks the same to the ledger.")


def unacknowledged(connection, *, arrives):
    connection._hear_ack = lambda left: None
    if not arrives:
        connection.at_step["written"] = partial(connection.leave, "silent")
    return connection


async def a_reply_is_sent_twice_and_quoted(rolling, arrives, stage):
    """Two equal requests get it, one before the close and one at the reopening."""
    first = unacknowledged(stage.send(stage.workers[0]), arrives=arrives == "first")
    await stage.until(lambda: first.exchange.settled_at < NEVER)
    await asyncio.sleep(0.5)
    prompt, closed = first.exchange.prompt, []
    replay = unacknowledged(stage.send(stage.workers[1], prompt), arrives=arrives == "replay")
    presence = replay.presence
    replay.presence = lambda: presence() if closed else Presence.SILENT
    await stage.until(lambda: replay.exchange.replay)

    async def quote():
        await stage.until(lambda: replay.exchange.written_at < NEVER)
        await asyncio.sleep(0.5)
        await stage.send(stage.workers[2], stage.fleet.next_prompt(first.exchange)).over

    quoting = stage.world.spawn(quote())
    if rolling:
        closed.append(await state_of_hold(roll := await opened(stage), prompt.rollout))
        await asyncio.sleep(0.5)
        await roll.release({prompt.rollout: True})
        rows = await committed(stage, roll)
    else:
        closed.append(prepared := await stage.requests.prepare("c", 0, 28, "refuse"))
        await asyncio.sleep(0.5)
        await stage.requests.commit("c", prepared.epoch)
        await stage.requests.read_checkpoint(pause := stage.world.history.pauses[prepared.epoch])
        rows = pause.rows
    await quoting
    assert list(rows) == [first.exchange.call]


@pytest.mark.parametrize("rolling", [False, True], ids=["pause", "roll"])
@pytest.mark.parametrize("arrives", ["replay", pytest.param("first", marks=KNOWN)])
def test_a_reply_that_was_sent_twice_has_the_kind_of_the_send_that_arrived(rolling, arrives):
    play(partial(a_reply_is_sent_twice_and_quoted, rolling, arrives), "sent_twice")


async def a_turn_is_done_again_with_the_same_reply(agent, stage):
    async def call(prompt, timeline):
        connection = stage.fleet.send(prompt, timeline, stage.workers[0], marked=False, pinned=False)
        await connection.over
        return connection.exchange

    stage.world.habits.add("equal_replies")
    await stage.requests.read_checkpoint(base := await checkpoint(stage, "c"))
    had = {"old": await call(root := Prompt("r", b"\1\1\1\1", None), 1)}
    stage.world.history.starts[await stage.requests.restore("c")] = Start(base, stage.world.now)
    had["restored"] = await call(root, 2)
    quote = await call(stage.fleet.next_prompt(had[agent]), 2)
    rows = await stage.requests.calls("r")
    assert (rows[-1].id, rows[-1].parent.reason) == (quote.call, "ambiguous")


@pytest.mark.parametrize("agent", ["restored", "old"])
def test_a_link_names_neither_of_two_equal_calls_that_its_agent_may_have(agent):
    play(partial(a_turn_is_done_again_with_the_same_reply, agent), "equal_parent")


async def the_same_reply_is_sent_again_and_not_acknowledged(agent, new_url, stage):
    def send(prompt, timeline, pinned=False):
        return stage.fleet.send(prompt, timeline, stage.workers[0], marked=False, pinned=pinned)

    stage.world.habits.add("equal_replies")
    await stage.requests.read_checkpoint(base := await checkpoint(stage, "c"))
    await (old := send(root := Prompt("r", b"\1\1\1\1", None), 1)).over
    stage.world.history.starts[await stage.requests.restore("c")] = Start(base, stage.world.now)
    again = unacknowledged(send(root, 2, new_url), arrives=agent == "restored")
    await stage.until(lambda: again.exchange.settled_at < NEVER)
    had = old if agent == "old" else again
    quote = send(stage.fleet.next_prompt(had.exchange), 2)
    quote.exchange.home = had.exchange.timeline, 1
    await quote.over
    await stage.requests.read_checkpoint(later := await checkpoint(stage, "d"))
    assert again.exchange.call in (later.unconfirmed if new_url else later.rows)


def test_a_quote_of_a_discarded_reply_makes_no_row_of_an_equal_one_that_went_to_another_url():
    play(partial(the_same_reply_is_sent_again_and_not_acknowledged, "old", True), "equal_parent")


@pytest.mark.parametrize("agent", ["restored", pytest.param("old", marks=KNOWN)])
def test_a_redone_turn_in_doubt_is_a_row_just_if_its_own_client_quotes_it(agent):
    play(partial(the_same_reply_is_sent_again_and_not_acknowledged, agent, False), "equal_parent")


async def one_of_two_open_tries_is_abandoned_and_a_retry_comes(clients, stage):
    """One client gave up the first and lost the second in a snapshot. Or the second is another's."""
    prompt = stage.fleet.first_prompt()

    async def ask(count):
        sent = stage.fleet.send(
            prompt, 1, stage.workers[count], marked=bool(count), pinned=False, count=count
        )
        sent.generate_s = 5
        await asyncio.sleep(0.3)
        return sent

    first = await ask(0)
    if clients == 1:
        first.exchange.dropped_at = stage.world.now
        await asyncio.sleep(0.01)
    second = await ask(0)
    first.leave("close")
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    await asyncio.sleep(0.3)
    if clients == 1:
        second.exchange.dropped_at = stage.world.now
        await asyncio.sleep(0.01)
    retry = await ask(1)
    if clients == 1:
        second.leave("reset")  # Only now does its worker find out.
    await stage.requests.commit("c", prepared.epoch)
    await asyncio.gather(second.over, retry.over)
    assert retry.exchange.read and second.exchange.read == (clients == 2)


@pytest.mark.parametrize("clients", [2, pytest.param(1, marks=KNOWN)])
def test_a_retry_takes_the_place_of_its_own_clients_try(clients):
    script = partial(one_of_two_open_tries_is_abandoned_and_a_retry_comes, clients)
    play(script, "anothers_retry", weather="calm")

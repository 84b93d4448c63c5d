"""Calls that outlast the real keep-alive interval. Each test waits 30 s for that."""

import time

import pytest

from tests.front.socket_pairs import deafen
from tests.support.dialects import DIALECTS, Speaker, events_in
from tests.support.scene import RETRY
from tests.support.waiting import PATIENCE_S, until

PROBED_S = 2.5
"""A worker probes a quiet client every second. One that vanishes later than that is in doubt instead."""


def test_calls_that_were_kept_alive_are_held_abandoned_and_failed_like_any_other(scene):
    stay, vanish, cancelled = ([Speaker(scene, dialect, True) for dialect in DIALECTS] for _ in range(3))
    exchanges = {agent: agent.generating() for agent in (*stay, *vanish, *cancelled)}
    for exchange in exchanges.values():
        assert exchange.has_bytes(2 * PATIENCE_S)

    checkpoint = scene.checkpoint()
    checkpoint.prepare().ok()
    for agent in exchanges:
        agent.let_generate()
    scene.cluster.wait_for_calls("held", len(exchanges))
    for agent in cancelled:
        agent.tell("cancel").ok()
        stream = exchanges[agent].read()
        assert any(event.get("error", {}).get("code") == "call_abandoned" for event in events_in(stream))
    for agent in vanish:
        deafen(exchanges[agent].socket)
    time.sleep(PROBED_S)
    checkpoint.commit().ok()

    calls = [agent.take(exchanges[agent].answer()) for agent in stay]
    assert checkpoint.kinds() == dict.fromkeys(calls, "held")
    for agent, call in zip(stay, calls, strict=True):
        assert agent.link(agent.turn()) == ("verified", call)
    for agent in (*vanish, *cancelled):
        assert list(agent.fates().values()) == ["abandoned"]


LATEST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Its own client sends the same if a proxy kept its events."
)


@pytest.mark.parametrize("spared", [3, pytest.param(4, marks=LATEST)])
def test_another_clients_retry_spares_the_streams_that_no_sdk_would_retry(scene, spared):
    agent = Speaker(scene, DIALECTS[0], True)
    streams = [agent.generating() for _ in range(4)]
    for stream in streams:
        assert stream.has_bytes(2 * PATIENCE_S)
    retry = agent.send(RETRY)
    until(lambda: len(agent.rows()) == 5, "the retry to arrive")
    scene.checkpoint().take()  # The shard has told the workers by then.
    agent.let_generate()
    retry.answer()
    for stream in streams[:spared]:
        assert not any("error" in event for event in events_in(stream.read()))

"""The relay's side of the line to a command that has stayed behind."""

import os
import signal
import socket

import pytest

from rollbook.relay.outlasting import AGENT_ENDED, AGENT_STOPPED, Parent


@pytest.mark.parametrize(
    ("since", "passed_on"), [(b"", [signal.SIGTSTP]), (AGENT_STOPPED, [])], ids=["running", "stopped since"]
)
def test_a_late_relay_does_not_stop_the_agent_a_second_time(monkeypatch, since, passed_on):
    sent, (ours, parents) = [], socket.socketpair()
    monkeypatch.setattr(os, "kill", lambda pid, number: sent.append(number))
    with ours, parents:
        parents.sendall(bytes([signal.SIGTSTP]) + since + AGENT_ENDED)
        Parent(ours, "/proc/self/stat").pass_signals_on(os.getpid())
    assert sent == passed_on

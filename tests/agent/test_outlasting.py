"""The line between the relay and a command that has stayed behind."""

import os
import signal
import socket

import pytest

from rollbook.relay.outlasting import AGENT_ENDED, AGENT_STOPPED, Parent, wait_for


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


@pytest.mark.parametrize("stop", [signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN])
def test_a_late_parent_does_not_follow_its_agent_into_a_stop_that_is_over(monkeypatch, stop):
    """SIGCHLD is taken before a SIGCONT that is pending too, and a stop of its own would wipe that out."""
    sent, (ours, relays) = [], socket.socketpair()
    signals = iter([signal.SIGCHLD, signal.SIGCONT, signal.SIGCHLD])
    children = iter([(7, stop << 8 | 0x7F), (0, 0), (0, 0), (7, 0)])
    with ours, relays, monkeypatch.context() as patch:
        patch.setattr(signal, "sigwait", lambda _: next(signals))
        patch.setattr(signal, "sigpending", lambda: {signal.SIGCONT})
        patch.setattr(os, "waitpid", lambda *_: next(children))
        patch.setattr(os, "kill", lambda pid, number: sent.append(number))
        assert wait_for(7, ours, {stop}) == 0
        assert not sent and relays.recv(9) == bytes([signal.SIGCONT])

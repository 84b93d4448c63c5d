"""Keeping a container or a virtual machine alive until the agent's last receipts have left.

Its first process ends once the command has, and takes the relay with it. So there the command stays behind as
the agent's parent, and passes for the agent. The relay helps it, over a line between the two.
"""

import fcntl
import os
import resource
import select
import signal
import socket
import sys
from contextlib import suppress

from rollbook.relay.last_reply import note_sigterm
from rollbook.relay.messages import ready
from rollbook.relay.retrying import FLUSH_S
from rollbook.relay.workers import TICK_S

AGENT_ENDED, AGENT_STOPPED = b"\0", b"\xff"
"""Any other byte on the line is the number of a signal."""
SIGNALS = {*signal.Signals, *range(getattr(signal, "SIGRTMIN", 1), getattr(signal, "SIGRTMAX", 1))}
OF_JOB_CONTROL = {signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU}


def was_started_by_process_one() -> bool:
    """Directly, or through shells and the like. A login, a service or `docker exec` has its own session."""
    with suppress(OSError):
        return sys.platform == "linux" and os.getsid(0) == os.getsid(1)
    return False


def let_go_of_descriptors(kept: "set[int]") -> None:
    """Whoever reads the agent's output must not wait for this process."""
    nowhere = os.open(os.devnull, os.O_RDWR)
    inherited = {0, 1, 2}
    with suppress(OSError):
        inherited.update(map(int, os.listdir("/dev/fd")))
    for descriptor in inherited - kept:
        os.dup2(nowhere, descriptor)


def above_the_streams(sock: socket.socket) -> socket.socket:
    """With a closed stdin, it was 0."""
    with sock:
        return socket.socket(fileno=fcntl.fcntl(sock.fileno(), fcntl.F_DUPFD_CLOEXEC, 3))


def is_stopped(status_file: str) -> bool:
    with open(status_file, "rb") as file:
        return file.read().rpartition(b")")[2].startswith(b" T")


class Parent:
    """The process that has stayed behind, as the relay sees it. It is made in the agent's process."""

    def __init__(self, line: socket.socket, status_file: str) -> None:
        self.line, self._status_file, self._pid = line, status_file, os.getppid()
        self._agents_status_file = os.path.realpath("/proc/self/stat")

    def pass_signals_on(self, agent: int) -> None:
        """Until the agent has ended. The two that no process can catch are seen from here."""
        stopped, said = False, b""
        while True:
            with suppress(OSError):
                if not ready({self.line: select.POLLIN}, TICK_S):
                    if said == AGENT_STOPPED:  # The parent has only followed it, so it goes on with it too.
                        if is_stopped(self._status_file) and not is_stopped(self._agents_status_file):
                            os.kill(self._pid, signal.SIGCONT)
                    elif not stopped and is_stopped(self._status_file):
                        stopped = True
                        os.kill(agent, signal.SIGSTOP)
                    continue
                said, stopped = self.line.recv(1), False
                if said == AGENT_ENDED:
                    return
                if not said:
                    break
                if said == AGENT_STOPPED:
                    continue
                if said[0] == signal.SIGTERM:
                    note_sigterm()
                # The relay has had it too if it was sent to the whole group. Then so has the agent.
                has_it = signal.sigtimedwait([said[0]], 0) and os.getpgid(agent) == os.getpgrp()
                # Unless a SIGCONT to the group has since wiped it out, and it would stop the agent anew.
                has_it = has_it or (said[0] in OF_JOB_CONTROL and self._has_stopped_since())
                if not has_it or said[0] == signal.SIGCONT:
                    os.kill(agent, said[0])
        with suppress(OSError):
            os.kill(agent, signal.SIGKILL)

    def _has_stopped_since(self) -> bool:
        """Whether the parent has already said that the agent stopped, further down the line."""
        try:
            return AGENT_STOPPED in self.line.recv(4096, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return False


def stay_behind() -> Parent:
    """Returns in the child, which is to become the agent. Signals must be blocked."""
    line, relays_end = map(above_the_streams, socket.socketpair())
    status_file = os.path.realpath("/proc/self/stat")
    inherited = signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    agent = os.fork()
    if not agent:
        line.close()
        signal.signal(signal.SIGCHLD, inherited)
        return Parent(relays_end, status_file)
    # A shell must see its job suspended. On a terminal, some agents do that to themselves by SIGSTOP.
    stops = {*OF_JOB_CONTROL, signal.SIGSTOP} if os.isatty(0) else OF_JOB_CONTROL
    let_go_of_descriptors({line.fileno()})
    status = wait_for(agent, line, stops)
    with suppress(OSError):
        line.send(AGENT_ENDED)
        ready({line: select.POLLIN}, FLUSH_S)  # The relay's end closes it.
    if os.WIFSIGNALED(status):
        die_of(os.WTERMSIG(status))
    os._exit(os.WEXITSTATUS(status))


def wait_for(agent: int, line: socket.socket, stops: "set[signal.Signals]") -> int:
    """Returns its status. As process 1, this inherits every orphan, and reaps those too."""
    while True:
        number = signal.sigwait(SIGNALS)
        if number != signal.SIGCHLD:
            try:
                line.send(bytes([number]), socket.MSG_NOSIGNAL)
            except OSError:  # The relay has died.
                os.kill(agent, number)
        for child, status in iter(lambda: os.waitpid(-1, os.WNOHANG | os.WUNTRACED), (0, 0)):
            if child == agent and not os.WIFSTOPPED(status):
                return status
            if child == agent and os.WSTOPSIG(status) in stops:
                if signal.SIGCONT in {number, *signal.sigpending()}:
                    continue  # The relay passed on a stop that is over. Stopping would wipe out that SIGCONT.
                with suppress(OSError):
                    line.send(AGENT_STOPPED, socket.MSG_NOSIGNAL)
                os.kill(os.getpid(), signal.SIGSTOP)


def die_of(number: int) -> None:
    """Process 1 cannot, so it gives the code that a shell would."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with suppress(OSError):  # SIGKILL has no handler to reset.
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [number])
    os.kill(os.getpid(), number)
    os._exit(128 + number)

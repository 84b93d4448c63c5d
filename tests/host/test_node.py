import os
import resource
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from rollbook.adapters.kill_timer import BEAT_S, STILL_S
from rollbook.host.process import MAX_DELAY_S, STEADY_S, Backoff
from tests.host.support import ROLLBOOK, group_members, is_listening, make_config, running_in, until


@pytest.fixture
def command(tmp_path, port):
    config = make_config(tmp_path, port, 1, control="sqlite", sqlite=str(tmp_path / "control.db"))
    (tmp_path / "config.toml").write_bytes(msgspec.toml.encode(config))
    return [ROLLBOOK, "node", "--config", str(tmp_path / "config.toml"), "--host", "h0"]


@pytest.fixture
def node(command, groups, port, tmp_path):
    def lower_limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))

    process = groups.start(*command, "--log", tmp_path / "h0" / "log", preexec_fn=lower_limit)
    until(lambda: is_listening(port) and is_listening(port + 1))
    return process


def child_of(node, words):
    return next((pid for pid, command in group_members(node.pid).items() if words in command), None)


def refusal(command, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=60, **options)
    assert done.returncode == 1
    assert "Traceback" not in done.stderr
    return done.stderr


@pytest.mark.parametrize("words", ["server.keeper", "--index 1"])
def test_a_dead_child_is_replaced_and_the_others_are_left(node, words):
    victim, bystander = child_of(node, words), child_of(node, "--index 0")
    os.kill(victim, signal.SIGKILL)
    until(lambda: child_of(node, words) not in (None, victim))
    assert child_of(node, "--index 0") == bystander


def test_a_frozen_worker_is_replaced_and_its_clients_find_out(node, port):
    bystander, frozen = child_of(node, "--index 0"), child_of(node, "--index 1")
    with socket.create_connection(("127.0.0.1", port + 1), timeout=3 * STILL_S) as client:
        client.sendall(b"GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n")
        assert client.recv(2**16)
        time.sleep(4 * BEAT_S)
        os.kill(frozen, signal.SIGSTOP)
        with suppress(ConnectionError):
            while client.recv(2**16):
                pass
    until(lambda: child_of(node, "--index 1") not in (None, frozen))
    assert child_of(node, "--index 0") == bystander


def test_a_wholly_frozen_hosts_clients_find_out_and_it_comes_back(node, port):
    frozen = [node.pid, *(child_of(node, words) for words in ("server.keeper", "--index 0", "--index 1"))]
    with socket.create_connection(("127.0.0.1", port + 1), timeout=3 * STILL_S) as client:
        client.sendall(b"GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n")
        assert client.recv(2**16)
        time.sleep(4 * BEAT_S)
        try:
            for pid in frozen:
                os.kill(pid, signal.SIGSTOP)
            with suppress(ConnectionError):
                while client.recv(2**16):
                    pass
        finally:
            for pid in frozen[::-1]:
                os.kill(pid, signal.SIGCONT)
    until(lambda: child_of(node, "--index 1") not in (None, *frozen))


def test_a_host_is_private_roomy_and_frank_about_one_copy(node, tmp_path):
    assert (tmp_path / "h0").stat().st_mode & 0o777 == 0o700
    assert "one copy" in (tmp_path / "h0" / "log").read_text()
    limits = Path(f"/proc/{child_of(node, '--index 0')}/limits").read_text()
    soft, hard = limits.partition("Max open files")[2].split()[:2]
    assert soft == hard


@pytest.mark.parametrize(("number", "code"), [(signal.SIGTERM, 0), (signal.SIGINT, 0), (signal.SIGKILL, -9)])
def test_no_child_outlives_the_node_even_if_frozen(node, tmp_path, number, code):
    os.kill(child_of(node, "server.keeper"), signal.SIGSTOP)
    node.send_signal(number)
    assert node.wait(60) == code
    until(lambda: not running_in(tmp_path))


def test_a_second_node_on_one_directory_is_refused(node, command):
    assert "in use by another `rollbook node`" in refusal(command)
    assert node.poll() is None


def test_a_busy_port_is_named(command, port):
    with socket.create_server(("127.0.0.1", port + 1)):
        assert f"port {port + 1} " in refusal(command)


def test_the_default_host_is_this_machine(command):
    assert f"No host is named {socket.gethostname()!r}" in refusal(command[:-2])


def test_a_missing_etcd_says_how_to_get_it(command, tmp_path, port):
    (tmp_path / "config.toml").write_bytes(msgspec.toml.encode(make_config(tmp_path, port, 3)))
    assert "apt-get install etcd-server" in refusal(command, env=os.environ | {"PATH": str(tmp_path)})


def test_restarts_slow_down_only_while_a_child_keeps_dying():
    backoff = Backoff()
    delays = [backoff.delay_s(0.5) for _ in range(2000)]
    assert delays[0] == 0
    assert delays == sorted(delays)
    assert delays[-1] == MAX_DELAY_S
    assert backoff.delay_s(STEADY_S) == 0

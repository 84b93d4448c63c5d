"""What a host needs of the kernel and of etcd's command line."""

import errno
import fcntl
from pathlib import Path

import pytest
from msgspec.structs import replace

from rollbook.adapters.net import client_socket
from rollbook.adapters.net import kernel_check as kernel
from rollbook.config import ConfigError
from rollbook.doctor.machine import sockets
from rollbook.host import etcd_command, machine
from tests.host.support import make_config


def test_this_kernel_will_do():
    assert kernel.problem() is None


def test_a_kernel_that_cannot_measure_a_send_queue_is_refused(monkeypatch):
    def unsupported(*_):
        raise OSError(errno.ENOPROTOOPT, "Protocol not available")

    monkeypatch.setattr(fcntl, "ioctl", unsupported)
    with pytest.raises(ConfigError, match=r"Protocol not available.*gVisor"):
        machine.require_kernel()
    assert sockets().level == "fail"


@pytest.mark.parametrize("figure", ["acknowledged", "window", "most_in_flight", "packet_size", "state"])
def test_a_kernel_that_leaves_a_figure_at_zero_is_refused(monkeypatch, figure):
    real = client_socket._tcp_info
    monkeypatch.setattr(client_socket, "_tcp_info", lambda sock: replace(real(sock), **{figure: 0}))
    monkeypatch.setattr(kernel, "_PATIENCE_S", 0.05)
    with pytest.raises(ConfigError, match="gVisor"):
        machine.require_kernel()


@pytest.mark.parametrize(
    ("version", "prefix"),
    {"3.4.23": "experimental-", "3.5.30": "experimental-", "3.6.0": "", "3.7.1": ""}.items(),
)
def test_etcd_gets_the_flags_of_its_own_release(tmp_path, version, prefix):
    """3.6 has both spellings of this flag, and 3.7 has nothing that is experimental."""
    program = tmp_path / "etcd"
    program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Go Version: go1.26.5'\n")
    program.chmod(0o700)
    config = replace(make_config(tmp_path, 8400, 3), certificates="tls")
    flags = etcd_command.standing_flags(config, "h0", Path("data"), etcd_command.version_of(str(program)))
    odd = [flag for flag in flags if "experimental" in flag or "-san-" in flag]
    assert odd == [f"--{prefix}peer-skip-client-san-verification=true"]

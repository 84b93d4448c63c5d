"""Machines as network namespaces. They have no names, end with their processes, and reach nothing outside.

    agents -- rack ==uplink== switch -- hosts and the trainer

The uplink has a rate, and a queue that drops what does not fit. It is not the agents' own interface, because
TCP would be told of a drop there.
"""

import ctypes
import fcntl
import os
import struct
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from rig.checkouts import running

_NEWNET, _TUNSETIFF, _BARE_TUN = 0x40000000, 0x400454CA, 0x1001
_libc = ctypes.CDLL(None, use_errno=True)


def address(number):
    return f"10.88.{number}.2"


def _sh(script):
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


class Network:
    def __init__(self, stack, folder, mtu):
        self._stack, self._delay, self._mtu = stack, folder / "delay", mtu
        self._home = self._open("/proc/self/ns/net")
        self._switch, self._rack = self._namespace(), self._namespace()
        self._join(self._rack, self._switch, 254)

    def _open(self, path, flags=os.O_RDONLY):
        self._stack.callback(os.close, descriptor := os.open(path, flags))
        return descriptor

    def _enter(self, namespace):
        if _libc.setns(namespace, _NEWNET) if namespace else _libc.unshare(_NEWNET):
            sys.exit(f"This needs to make network namespaces: {os.strerror(ctypes.get_errno())}.")

    @contextmanager
    def inside(self, namespace):
        self._enter(namespace)
        try:
            yield
        finally:
            self._enter(self._home)

    def _namespace(self):
        with self.inside(None):
            _sh("ip link set lo up; cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 | tee conf/*/rp_filter")
            return self._open("/proc/self/ns/net")

    def _join(self, lower, upper, number):
        with self.inside(upper):
            peer = f"peer name uplink mtu {self._mtu} netns /proc/{os.getpid()}/fd/{lower}"
            _sh(f"ip link add name to{number} mtu {self._mtu} up type veth {peer}")
            _sh(f"ip address add 10.88.{number}.1/24 dev to{number}")
        with self.inside(lower):
            _sh(f"ip address add {address(number)}/24 dev uplink; ip link set dev uplink up")
            _sh(f"ip route add default via 10.88.{number}.1")

    def machine(self, number, delay_ms):
        """All that it sends is late by `delay_ms`."""
        self._join(machine := self._namespace(), self._switch, number)
        if delay_ms:
            if not self._delay.exists():
                subprocess.run(
                    ["cc", "-O2", Path(__file__).with_name("delay.c"), "-o", self._delay], check=True
                )
            ends = [self._tun(namespace, f"late{number}") for namespace in (machine, self._switch)]
            with self.inside(machine):
                _sh(f"ip route replace default dev late{number} src {address(number)}")
            words = map(str, (self._delay, round(1000 * delay_ms), *ends))
            self._stack.enter_context(running([*words], pass_fds=ends))
        return machine

    def _tun(self, namespace, name):
        with self.inside(namespace):
            tun = self._open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(tun, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _BARE_TUN))
            _sh(f"ip link set dev {name} mtu {self._mtu} txqueuelen 10000 up")
        return tun

    def agents(self, mbit_s, packets):
        self._join(machine := self._namespace(), self._rack, 253)
        with self.inside(self._switch):
            _sh(f"ip route add {address(253)} via {address(254)}")
        for namespace, device in ((self._rack, "uplink"), (self._switch, "to254")) if mbit_s else ():
            with self.inside(namespace):
                _sh(f"tc qdisc add dev {device} root handle 1: tbf rate {mbit_s}mbit burst 256k limit 1")
                _sh(f"tc qdisc add dev {device} parent 1:1 pfifo limit {packets}")
        return machine

    def cut_off(self, number):
        with self.inside(self._switch):
            _sh(f"ip route add blackhole {address(number)}; ip link set late{number} down")

    def uplink_counts(self):
        with self.inside(self._rack):
            return _sh("tc -s qdisc show dev uplink").splitlines()[1].strip()

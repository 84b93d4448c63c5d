"""A real cluster with a network namespace for each host, and firewall rules to put in one of them.

The calling thread moves into a private namespace too, with the bridge and the model. So nothing here touches
the machine's own network, and no port can be taken.
"""

import ctypes
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tomllib
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from rollbook.config import load, tls
from rollbook.drill.processes import running
from tests.support.cluster import ROLLBOOK, health
from tests.support.http import TRUSTED, Exchange, bearer, fetch
from tests.support.waiting import until

_CLONE_NEWNET, _PR_SET_PDEATHSIG = 0x40000000, 1
_LIBC = ctypes.CDLL(None, use_errno=True)
_ENV = os.environ | {"PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}
BRIDGE = "10.90.0.1"
PEERS = "10.90.0.128/25"
PORT = 8400
_NEW = "tcp flags & (syn | ack) == syn"
_FROM, _TO = f'iifname "eth0" ip saddr {PEERS}', f'oifname "eth0" ip daddr {PEERS}'
_PORTS = f"tcp dport {PORT}-{PORT + 99}"

# Packets count as large at 600 bytes, so that this small cluster's etcd entries are dropped too.
# The hook, the rule, the process that it cuts off, and words of the reason.
FAULTS = {
    "undialable": ("input", f"{_FROM} {_PORTS} drop", "w0", "cannot connect to its peer port"),
    "undialable_afresh": ("input", f"{_FROM} {_NEW} drop", "w0", "cannot connect to its peer port"),
    "undialable_by_reset": ("input", f"{_FROM} {_PORTS} reject with tcp reset", "w0", "are refused"),
    "cannot_dial": ("output", f"{_TO} {_PORTS} drop", "w0", "it cannot connect"),
    "cannot_dial_afresh": ("output", f"{_TO} {_NEW} drop", "w0", "it cannot connect"),
    "cannot_dial_by_reset": (
        "output",
        f"{_TO} {_PORTS} reject with tcp reset",
        "w0",
        "refuse its connections",
    ),
    "keeper_port": ("input", _FROM + " tcp dport {keeper} drop", "k", "cannot connect to its peer port"),
    "worker_port": ("input", _FROM + " tcp dport {worker} drop", "w0", "cannot connect to its peer port"),
    "large_in": ("input", f"{_FROM} meta length > 600 drop", "w0", "large packets to it"),
    "large_out": ("output", f"{_TO} meta length > 600 drop", "w0", "large packets from it"),
    "isolated": ("input", f"{_FROM} drop", "w0", "it cannot connect"),
}


def why_not():
    """Why this machine cannot run these clusters, if it cannot."""
    if missing := [
        name for name in ("ip", "nft", "unshare", "nsenter") if not shutil.which(name, path=_ENV["PATH"])
    ]:
        return f"It needs {', '.join(missing)}."
    trial = [
        "unshare",
        "--net",
        "sh",
        "-ec",
        "ip link add type veth; ip link add type bridge; nft add table t",
    ]
    if subprocess.run(trial, env=_ENV, capture_output=True).returncode:
        return "It needs root, for network namespaces with bridges and nftables."
    return None


@contextmanager
def private_network():
    """Threads and processes that are started inside stay in it."""
    with open("/proc/thread-self/ns/net") as home:
        assert not _LIBC.unshare(_CLONE_NEWNET), os.strerror(ctypes.get_errno())
        try:
            _shell("ip link set lo up")
            yield
        finally:
            assert not _LIBC.setns(home.fileno(), _CLONE_NEWNET)


def _shell(script, inside=(), text=None):
    subprocess.run([*inside, "sh", "-ec", script], env=_ENV, check=True, input=text, text=True)


def set_rule(hook, rule, inside=()):
    _shell(
        "nft -f -",
        inside,
        f"table ip cut {{\nchain c {{\ntype filter hook {hook} priority 0\n{rule}\n}}\n}}\n",
    )


def clear_rules(inside=()):
    _shell("nft delete table ip cut", inside)


def _die_with_us():
    _LIBC.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


@contextmanager
def process(command, **options):
    child = subprocess.Popen(command, env=_ENV, start_new_session=True, preexec_fn=_die_with_us, **options)
    try:
        yield child
    finally:
        if child.returncode is None:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()


class Host:
    def __init__(self, index):
        self.name, self.address = f"h{index}", f"10.90.0.{200 + index}"
        self.worker = f"http://{self.address}:{PORT}"
        self.inside, self.node = [], None

    def kill(self):
        """Its kernel lives on, and refuses connections."""
        os.killpg(self.node.pid, signal.SIGKILL)

    def freeze(self):
        os.killpg(self.node.pid, signal.SIGSTOP)

    def lose_power(self):
        for hook in "output", "input":
            chain = f"ip off {hook} {{ type filter hook {hook} priority 0; policy drop; }}"
            _shell(f"nft add table ip off; nft 'add chain {chain}'", self.inside)
        self.kill()

    def plug_in(self, stack):
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = stack.enter_context(process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        holder.stdout.readline()
        self.inside = ["nsenter", "--target", str(holder.pid), "--net"]
        _shell(f"ip link add {self.name} type veth peer name eth0 netns {holder.pid}")
        _shell(f"ip link set {self.name} master bridge0 up")
        _shell(f"ip link set lo up; ip addr add {self.address}/24 dev eth0; ip link set eth0 up", self.inside)


class Rig:
    def __init__(self, directory, hosts):
        self.dir = Path(directory)
        self.hosts = [Host(index) for index in range(hosts)]
        self._numbers = itertools.count()

    def start(self, stack, workers, options=(), stub_options=()):
        """`options` are for `rollbook init`."""
        _shell(
            f"ip link add bridge0 type bridge; ip addr add {BRIDGE}/24 dev bridge0; ip link set bridge0 up"
        )
        log = stack.enter_context((self.dir / "all.log").open("ab"))
        stub = [ROLLBOOK, "stub", "--listen", BRIDGE, *map(str, stub_options)]
        stack.enter_context(process(stub, stdout=log, stderr=log))
        file, data = self.dir / "rollbook.toml", self.dir / "data"
        names = ",".join(f"{host.name}={host.address}" for host in self.hosts)
        init = [ROLLBOOK, "init", "--config", file, "--host", names, "--dir", data, "--workers", workers]
        init += ["--port", PORT, "--upstream", f"http://{BRIDGE}:8000/v1", "--no-https", *options]
        subprocess.run(list(map(str, init)), check=True, stdout=log)
        self.config, self._key = load(file), bearer(tomllib.loads(file.read_text())["token"])
        if ca := tls.https_ca(self.config):
            TRUSTED.load_verify_locations(ca)
        for host in self.hosts:
            host.worker = self.config.worker_urls(host.name)[0]
            host.plug_in(stack)
            own = self.dir / f"{host.name}.toml"
            own.touch(0o600)
            own.write_text(file.read_text().replace(str(data), str(self.dir / host.name)))
            node = [*host.inside, ROLLBOOK, "node", "--config", str(own), "--host", host.name]
            host.node = stack.enter_context(process(node, stdout=log, stderr=log))
        self.wait_until_whole()

    def wait_until_whole(self):
        """Every host is healthy and leads a shard, and no earlier test's fault counts against it."""

        def whole():
            self._restart_resting_keepers()
            for host in self.hosts:
                with suppress(OSError, HTTPException):
                    fetch("POST", f"{self.hosts[0].worker}/v1/hosts/{host.name}/release", None, self._key)
            if not all(health(host.worker) for host in self.hosts):
                return False
            status = self.status(self.hosts[0])
            leaders = {shard["leader"] for shard in status["shards"] if not shard["problem"]}
            return leaders == {host.name for host in self.hosts} and not status["cut_off"]

        until(whole, lambda: f"a whole cluster\n{self.log()[-4000:]}")

    def _restart_resting_keepers(self):
        """One that was cut off thrice in quick succession leads nothing for minutes, and has no release."""
        pids, resting = {}, set()
        for name, message in re.findall(
            r'"process": "([^"]+)", "logger": "[^"]+", "msg": "([^"]*)', self.log()
        ):
            if started := re.fullmatch(r"keeper (\d+) has pid (\d+)", message):
                pids[f"{name}/k{int(started[1]) or ''}"] = int(started[2])
            elif message.endswith("Others will lead."):
                resting.add(pids[name])
        for pid in resting.intersection(pids.values()):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def log(self):
        return (self.dir / "all.log").read_text(errors="replace")

    def etcd_leader(self):
        def ask():
            for host in self.hosts[:3]:
                url = self.config.etcd_urls(host.name)[0]
                connection = HTTPSConnection(
                    url.removeprefix("https://"), context=tls.for_etcd(self.config), timeout=5
                )
                with closing(connection):
                    connection.request("POST", "/v3/maintenance/status", "{}")
                    status = json.load(connection.getresponse())
                if status.get("leader") == status["header"]["member_id"]:
                    return host
            return None

        return until(ask, "etcd to have a leader")

    def etcd_is_frozen(self, host):
        data = f"--data-dir={self.dir / host.name}/"
        pid = next(each.pid for each in running() if any(word.startswith(data) for word in each.command))
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("T")

    def fault(self, name, host):
        return self.rule(*FAULTS[name][:2], host)

    @contextmanager
    def rule(self, hook, rule, host):
        keeper, worker = (self.config.peer_endpoint(f"{host.name}/{role}")[1] for role in ("k", "w0"))
        set_rule(hook, rule.format(keeper=keeper, worker=worker), host.inside)
        try:
            yield
        finally:
            clear_rules(host.inside)

    def status(self, host):
        return fetch("GET", f"{host.worker}/v1/status", None, self._key).ok()

    def engines(self, host, upstreams=None):
        method, body = ("PUT", {"upstreams": upstreams}) if upstreams else ("GET", None)
        return fetch(method, f"{host.worker}/v1/engines", body, self._key)

    def call(self, host):
        return self.send(host).answer()

    def send(self, host, headers=None, **fields):
        """The first call of a new rollout, with a row of several packets."""
        body = {"model": "m", "messages": [{"role": "user", "content": os.urandom(2000).hex()}]} | fields
        return Exchange(
            "POST",
            f"{host.worker}/r/r{next(self._numbers)}/v1/chat/completions",
            body,
            self._key | (headers or {}),
        )

    def pause(self, host):
        fetch("POST", f"{host.worker}/v1/checkpoints/c{next(self._numbers)}/prepare", None, self._key).ok()

    def checkpoint(self, host):
        """Whether one try commits."""
        url = f"{host.worker}/v1/checkpoints/c{next(self._numbers)}"
        if (answer := fetch("POST", f"{url}/prepare", {"on_doubt": "keep"}, self._key)).status == 200:
            answer = fetch("POST", f"{url}/commit", None, self._key)
        if answer.status == 503:  # It may have left a pause behind.
            until(lambda: fetch("POST", f"{url}/abort", None, self._key).status != 503, "an abort")
        return answer.status == 200 and answer.json["state"] == "committed"


@contextmanager
def running_rig(directory, hosts=3, workers=1, **options):
    with private_network(), ExitStack() as stack:
        rig = Rig(directory, hosts)
        rig.start(stack, workers, **options)
        yield rig
